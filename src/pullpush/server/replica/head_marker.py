"""Keeps the position of a replica's head outside its data directory. See journal/loss-28-missing-data-directory.md."""

import contextlib

import msgspec

from pullpush.config import Config
from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.records import Record
from pullpush.storage.data_origin import RUN_ID_FILE_NAME


class HeadMarker:
    """A file beside the cluster file. It needs the run id of a bundle, and a missing or damaged file says nothing."""

    def __init__(self, config: Config, name: str) -> None:
        self._path = config.resolve_path(f"{name}.head")
        self._run_id: bytes | None = None
        self.position: tuple[int, int] | None = None
        with contextlib.suppress(OSError, IntegrityError):
            self._run_id = (config.credentials_directory / RUN_ID_FILE_NAME).read_bytes()
            content = read_checked(self._path).data
            run_id, position = msgspec.json.decode(content, type=tuple[bytes, tuple[int, int] | None])
            if run_id == self._run_id:
                self.position = position

    def is_current(self, head: Record | None) -> bool:
        """Returns whether `head` needs no recording."""
        return not self._run_id or self.position == (head.position if head else None)

    def record_head(self, head: Record | None) -> None:
        """Stores the position of `head`, if the directory is writable."""
        self.position = head.position if head else None
        with contextlib.suppress(OSError):
            write_checked(self._path, [msgspec.json.encode((self._run_id, self.position))])
