"""Keeps the position of a replica's head outside its data directory.

See journal/bugs/loss-28-missing-data-directory.md.
"""

import contextlib

import msgspec

from pullpush.config import Config
from pullpush.files import create_directory, write_checked
from pullpush.protocol.records import Record
from pullpush.storage.data_origin import RUN_ID_FILE_NAME, get_head_marker_path, read_marked_position
from pullpush.storage.store import Store


class HeadMarker:
    """A file in the host's state directory. It needs a bundle's run id. A missing or damaged file proves nothing."""

    def __init__(self, config: Config, name: str) -> None:
        self._path = get_head_marker_path(config, name)
        self._rounds_directory = Store(config.get_data_directory(name)).rounds_directory
        self._run_id: bytes | None = None
        self._is_stored = True
        self.position = read_marked_position(config, name)
        with contextlib.suppress(OSError):
            self._run_id = (config.credentials_directory / RUN_ID_FILE_NAME).read_bytes()

    def is_current(self, head: Record | None) -> bool:
        """Returns whether the marker already records `head`, or is disabled."""
        return not self._run_id or (self._is_stored and self.position == (head.position if head else None))

    def record_head(self, head: Record | None) -> None:
        """Stores the position of `head`. Raises OSError if the file cannot be written."""
        self.position = head.position if head else None
        self._is_stored = False
        self._write_position()
        self._is_stored = True

    def check_new_directory(self) -> None:
        """Raises OSError if `rounds/` is missing and the marker is unwritable, and so may omit stored rounds."""
        if self._run_id and not self._rounds_directory.is_dir():
            try:
                self._write_position()
            except OSError as error:
                raise OSError(
                    error.errno,
                    f"{self._rounds_directory} is missing, and {self._path}, which tells a new disk from an unmounted "
                    f"one, cannot be written ({error.strerror}); mount the disk if it has rounds, or else create "
                    f"{self._rounds_directory}, make {self._path.parent} writable or, for a read-only bundle, set "
                    "XDG_STATE_HOME to a writable directory",
                ) from None

    def _write_position(self) -> None:
        create_directory(self._path.parent)
        write_checked(self._path, [msgspec.json.encode((self._run_id, self.position))])
