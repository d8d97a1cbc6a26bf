"""Keeps a worker's drift correction across restarts. See journal/accuracy-17-late-restart.md.

Two files are overwritten in turn, so a kill during a write leaves the previous round's. They are not synced: a
correction is only an estimate, and the kernel then writes a file back once for many short rounds.
"""

import contextlib
import logging
import os
from pathlib import Path

import numpy as np
from blake3 import blake3

from pullpush.algorithm.codec import decode, encode, get_encoded_size, list_segments
from pullpush.algorithm.consensus import get_value_range
from pullpush.algorithm.kernels import Floats

_logger = logging.getLogger(__name__)

_BITS = 8
_ROUND_SIZE = 8


class CorrectionFiles:
    """A file holds a round number, each encoded segment of `correction`, and a digest of those and the run's id.

    No method raises OSError: without its files, a worker only has to learn its correction again after a restart.
    """

    def __init__(self, directory: Path, run_id: str, index: int, correction: Floats) -> None:
        self._paths = [directory / f"worker-{index}.{slot}" for slot in range(2)]
        """The first is overwritten next."""
        self._loaded_path = directory / f"worker-{index}.loaded"
        self._run_id = run_id.encode()
        self._segments = [correction[get_value_range(blocks)] for blocks in list_segments(len(correction))]
        self._has_warned = False
        with contextlib.suppress(OSError):  # `save_correction` reports it.
            directory.mkdir(parents=True, exist_ok=True)

    def load_correction(self, head_round: int) -> None:
        """Sets the correction to the newest intact one of this run, if there is one of `head_round` or earlier.

        Sets its file aside until the next save: a correction on which the script diverges would end every restart.
        """
        with contextlib.suppress(OSError):
            self._loaded_path.unlink()
        for round_number, path in sorted(((_read_round_number(path), path) for path in self._paths), reverse=True):
            if 0 < round_number <= head_round and self._decode_file(path):
                self._paths.sort(key=lambda other: other == path)
                with contextlib.suppress(OSError):
                    path.replace(self._loaded_path)
                return

    def save_correction(self, round_number: int) -> None:
        """Stores the correction, which has absorbed the aggregate of `round_number`."""
        with contextlib.suppress(OSError):
            self._loaded_path.replace(self._paths[1])
        header = round_number.to_bytes(_ROUND_SIZE, "little")
        digest = blake3(self._run_id + header)
        try:
            with open(os.open(self._paths[0], os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(header)
                for segment in self._segments:
                    payload = encode(segment.copy(), _BITS).data
                    digest.update(payload)
                    file.write(payload)
                file.write(digest.digest())
                file.truncate()
        except OSError as error:
            if not self._has_warned:
                _logger.warning("cannot store the drift correction, so a restart will cost accuracy: %s", error)
            self._has_warned = True
        else:
            self._paths.reverse()

    def remove_files(self) -> None:
        """Deletes all files."""
        for path in (*self._paths, self._loaded_path):
            with contextlib.suppress(OSError):
                path.unlink()

    def _decode_file(self, path: Path) -> bool:
        """Returns whether the file was intact and of this run. Otherwise the correction is unchanged."""
        try:
            content = np.fromfile(path, np.uint8)
        except OSError:
            return False
        sizes = [_ROUND_SIZE, *(get_encoded_size(len(segment), _BITS) for segment in self._segments)]
        _, *payloads, stored_digest = np.split(content, np.cumsum(sizes))
        if blake3(self._run_id).update(content[: sum(sizes)].data).digest() != stored_digest.tobytes():
            return False
        for payload, segment in zip(payloads, self._segments, strict=True):
            decode(payload, _BITS, segment)
        return True


def _read_round_number(path: Path) -> int:
    """Returns 0 if the file is missing or unreadable."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        return int.from_bytes(file.read(_ROUND_SIZE), "little")
    return 0
