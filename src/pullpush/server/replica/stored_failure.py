"""A run's failure on a replica's disk. See journal/wrong-180-forgotten-failure.md."""

import contextlib
import time
from pathlib import Path

import msgspec

from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.replica_view import ReplicaView


class _Content(msgspec.Struct, frozen=True):
    failure: RunFailure
    stored_at: float


class StoredFailure:
    """Keeps a failure across a restart, in case the only replicas that keep running have missed it."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "failure"
        self._started_at = time.monotonic()
        self._inherited: _Content | None = None
        with contextlib.suppress(IntegrityError):
            self._inherited = msgspec.json.decode(read_checked(self._path).data, type=_Content)

    def find_inherited_failure(self, view: ReplicaView) -> RunFailure | None:
        """Returns the failure that an earlier process stored, if some replica has been ready ever since."""
        if self._inherited is None:
            return None
        age_seconds = max(time.time() - self._inherited.stored_at, time.monotonic() - self._started_at)
        statuses = [status for name, status in view.ready.items() if name in view.replica_sets.names]
        return self._inherited.failure if any(status.ready_seconds > age_seconds for status in statuses) else None

    def write_failure(self, failure: RunFailure | None) -> None:
        """Stores `failure`, or removes the file. A full disk must not keep the leader from announcing a failure."""
        self._inherited = None
        with contextlib.suppress(OSError):
            if failure:
                write_checked(self._path, [msgspec.json.encode(_Content(failure, time.time()))])
            else:
                self._path.unlink(missing_ok=True)
