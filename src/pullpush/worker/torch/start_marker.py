"""Remembers that a worker has begun round 1, since only then can its script hold a checkpoint from that round."""

import contextlib
import os

from pullpush.config import Config
from pullpush.worker.environment import select_worker_state_directory


class StartMarker:
    """An empty file that exists while the worker is in round 1. No method raises OSError."""

    def __init__(self, config: Config, index: int) -> None:
        # `run` replaces the data directory of an untrained run, and the cluster file's directory may be read-only.
        directories = select_worker_state_directory(config), config.path.parent
        self._paths = [directory / f".worker-{index}.started" for directory in directories]
        self.has_started = any(map(os.path.exists, self._paths))
        """Whether an earlier `Worker` with this index stopped in round 1."""
        self._is_present = self.has_started

    def record_round(self, *, is_first: bool) -> None:
        """Call after a round's rates have been accepted, and when the run ends."""
        if is_first == self._is_present:
            return
        self._is_present = is_first
        for path in self._paths:
            with contextlib.suppress(OSError):
                if is_first:
                    path.touch()
                else:
                    path.unlink()
