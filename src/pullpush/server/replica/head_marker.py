"""Keeps the position of a replica's head outside its data directory. See journal/loss-28-missing-data-directory.md."""

import contextlib

import msgspec

from pullpush.config import Config
from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.records import Record
from pullpush.storage.data_origin import RUN_ID_FILE_NAME


def _get_position(head: Record | None) -> tuple[int, int]:
    return head.position if head else (0, -1)


class HeadMarker:
    """A file beside the cluster file. It needs the run id of a bundle, and a missing or damaged file says nothing."""

    def __init__(self, config: Config, name: str) -> None:
        self._path = config.resolve_path(f"{name}.head")
        self._data_directory = config.get_data_directory(name)
        self._run_id: bytes | None = None
        self._position = _get_position(None)
        with contextlib.suppress(OSError, IntegrityError):
            self._run_id = (config.credentials_directory / RUN_ID_FILE_NAME).read_bytes()
            run_id, position = msgspec.json.decode(read_checked(self._path).data, type=tuple[bytes, tuple[int, int]])
            if run_id == self._run_id:
                self._position = position

    def is_current(self, head: Record | None) -> bool:
        """Returns whether `head` is the recorded one."""
        return _get_position(head) == self._position

    def record_head(self, head: Record | None) -> None:
        """Stores the position of `head`, if the directory is writable."""
        self._position = _get_position(head)
        if self._run_id:
            with contextlib.suppress(OSError):
                write_checked(self._path, [msgspec.json.encode((self._run_id, self._position))])

    def describe_missing_rounds(self, head: Record | None) -> str | None:
        """Returns None unless the replica has held a later round than `head`."""
        if _get_position(head) >= self._position:
            return None
        return (
            f"{self._data_directory} lacks round {self._position[1]}, which this replica has stored; if its disk is "
            "not mounted or run.data_directory has changed, stop `pullpush server`, correct that and start it again"
        )
