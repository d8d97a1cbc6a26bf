"""Remembers that a worker has begun round 1, since only then can its script hold a checkpoint from that round."""

import contextlib

from pullpush.config import Config
from pullpush.protocol.records import Commit
from pullpush.worker.environment import select_worker_state_directory


class StartMarker:
    """A file with the attempt id of round 0, which is unique to a run. No method raises OSError."""

    def __init__(self, config: Config, index: int, head: Commit) -> None:
        self._path = select_worker_state_directory(config) / f"worker-{index}.started"
        self._attempt = head.attempt.encode()
        self.has_started = False
        """Whether an earlier `Worker` with this index began the open round 1."""
        with contextlib.suppress(OSError):
            self.has_started = self._path.read_bytes() == self._attempt

    def record_round(self, round_number: int) -> None:
        """Call when a round begins, after its rates have been accepted."""
        with contextlib.suppress(OSError):
            if round_number > 1:
                self._path.unlink()
            elif not self.has_started:
                self._path.write_bytes(self._attempt)
