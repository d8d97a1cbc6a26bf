"""A run's failure on a replica's disk. See journal/bugs/wrong-180-forgotten-failure.md."""

import contextlib
from pathlib import Path

import msgspec

from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.messages import RunFailure


class _Content(msgspec.Struct, frozen=True):
    failure: RunFailure


class StoredFailure:
    """The stored failure, which is None if its file is missing or damaged. The peers and the commit log have copies."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "failure"
        self.failure: RunFailure | None = None
        with contextlib.suppress(IntegrityError):
            self.failure = msgspec.json.decode(read_checked(self._path).data, type=_Content).failure

    def is_new(self, failure: RunFailure) -> bool:
        """Returns whether `failure` belongs to another round than the stored failure, or supersedes it."""
        stored = self.failure
        if stored is None or (stored.head_id, stored.generation) != (failure.head_id, failure.generation):
            return True
        return failure.version > stored.version

    def merge_failure(self, failure: RunFailure) -> None:
        """Stores `failure` durably if it is new."""
        if self.is_new(failure):
            write_checked(self._path, [msgspec.json.encode(_Content(failure))])
            self.failure = failure
