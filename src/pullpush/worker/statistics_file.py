"""Keeps a worker's `FleetStatistics` or learning rates across restarts. See journal/wrong-160-restart-off-center.md."""

import contextlib
from pathlib import Path

import numpy as np
from blake3 import blake3

from pullpush.algorithm.kernels import Doubles

_DIGEST_SIZE = 32


class StatisticsFile:
    """Holds float64 values and a digest of those and the run's id. It is not synced, and no method raises OSError."""

    def __init__(self, directory: Path, run_id: str, index: int, suffix: str = "statistics") -> None:
        self._path = directory / f"worker-{index}.{suffix}"
        self._temporary_path = directory / f"worker-{index}.{suffix}.tmp"
        self._run_id = run_id.encode()

    def load_state(self) -> Doubles | None:
        """Returns None if the file is missing, damaged or of another run."""
        with contextlib.suppress(OSError):
            content = self._path.read_bytes()
            if blake3(self._run_id + content[_DIGEST_SIZE:]).digest() == content[:_DIGEST_SIZE]:
                return np.frombuffer(content, "<f8", offset=_DIGEST_SIZE)
        return None

    def save_state(self, state: Doubles) -> None:
        """Replaces the file atomically."""
        payload = state.astype("<f8").tobytes()
        with contextlib.suppress(OSError):
            self._temporary_path.write_bytes(blake3(self._run_id + payload).digest() + payload)
            self._temporary_path.replace(self._path)

    def remove_files(self) -> None:
        """Deletes the file and any partial copy."""
        for path in (self._path, self._temporary_path):
            with contextlib.suppress(OSError):
                path.unlink()
