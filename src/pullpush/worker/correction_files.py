"""Keeps a worker's drift correction across restarts. See journal/bugs/accuracy-17-late-restart.md.

Two files are overwritten in turn, so a kill during a write leaves the other file intact. They are not fsynced: a
correction is only an estimate, and a correction that is COPY_INTERVAL rounds old serves as well as the last round's.
"""

import contextlib
import logging
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from pullpush.algorithm.kernels import Bytes, Floats
from pullpush.files import write_in_place
from pullpush.protocol.correction_copy import (
    COPY_INTERVAL,
    ROUND_SIZE,
    decode_correction,
    encode_correction,
    get_copy_period,
    parse_copy_round,
)
from pullpush.worker.correction_copies import CorrectionCopies

_logger = logging.getLogger(__name__)


class CorrectionFiles:
    """The files of one worker on this host, with `copies` on the aggregators for a worker on a new host.

    No method raises OSError: without its files, a worker only has to learn its correction again after a restart.
    """

    def __init__(
        self, directory: Path, run_id: str, index: int, correction: Floats, copies: CorrectionCopies | None = None
    ) -> None:
        self._paths = [directory / f"worker-{index}.{slot}" for slot in range(2)]
        """The two files; the first is overwritten next."""
        self._loaded_path = directory / f"worker-{index}.loaded"
        self._run_id = run_id
        self._correction = correction
        self._copies = copies
        self._index = index
        self._saved_period: int | None = None
        self._unsaved_round: int | None = None
        self._has_warned = False
        with contextlib.suppress(OSError):  # `save_correction` reports the error.
            directory.mkdir(parents=True, exist_ok=True)

    def restore_correction(self, head_round: int) -> None:
        """Loads the correction for a worker that starts: from its files, or from an aggregator's newer copy."""
        is_repeated_start = decode_correction(_read_file(self._loaded_path), self._run_id, self._correction)
        self._correction[:] = 0
        loaded_round = self.load_correction(head_round)
        # The files of a host that gets its index back from a spare can be of any age.
        is_recent = loaded_round > 0 and loaded_round >= head_round - COPY_INTERVAL
        if is_recent or is_repeated_start or not self._copies or head_round == 0:
            return
        for content in self._copies.download_copies(range(loaded_round + 1, head_round + 1)):
            if decode_correction(content, self._run_id, self._correction):
                self._write_file(self._loaded_path, [content])
                return
        decode_correction(_read_file(self._loaded_path), self._run_id, self._correction)

    def load_correction(self, head_round: int) -> int:
        """Loads this run's newest intact correction of `head_round` or earlier. Returns its round, or 0.

        Renames its file until the next save, since a correction on which the script diverges would end every restart.
        """
        self._saved_period = self._unsaved_round = None
        with contextlib.suppress(OSError):
            self._loaded_path.unlink()
        round_numbers = [parse_copy_round(_read_file(path, ROUND_SIZE).tobytes()) for path in self._paths]
        for round_number, path in sorted(zip(round_numbers, self._paths, strict=True), reverse=True):
            if 0 < round_number <= head_round and decode_correction(_read_file(path), self._run_id, self._correction):
                self._paths.sort(key=lambda other: other == path)
                with contextlib.suppress(OSError):
                    path.replace(self._loaded_path)
                return round_number
        return 0

    def record_round(self, round_number: int) -> None:
        """Records that the correction has absorbed `round_number`. Saves it after a load, and then once per period."""
        self._unsaved_round = round_number
        is_upload_due = self._copies and self._copies.is_upload_due(round_number)
        if is_upload_due or get_copy_period(round_number, self._index) != self._saved_period:
            self.save_correction(round_number)

    def close(self) -> None:
        """Stores the correction on this host, unless the newest file has it."""
        self._copies = None
        if self._unsaved_round is not None:
            self.save_correction(self._unsaved_round)

    def save_correction(self, round_number: int) -> None:
        """Stores the correction, which has absorbed the aggregate of `round_number`."""
        self._saved_period, self._unsaved_round = get_copy_period(round_number, self._index), None
        with contextlib.suppress(OSError):
            self._loaded_path.replace(self._paths[1])
        pieces: Iterable[Bytes] = encode_correction(self._correction, self._run_id, round_number)
        if self._copies and self._copies.is_upload_due(round_number):
            pieces = list(pieces)
            self._copies.start_upload(round_number, pieces)
        if self._write_file(self._paths[0], pieces):
            self._paths.reverse()

    def remove_files(self) -> None:
        """Deletes all files on this host."""
        self._saved_period = self._unsaved_round = None
        for path in (*self._paths, self._loaded_path):
            with contextlib.suppress(OSError):
                path.unlink()

    def _write_file(self, path: Path, pieces: Iterable[Bytes]) -> bool:
        try:
            write_in_place(path, pieces)
        except OSError as error:
            if not self._has_warned:
                _logger.warning("cannot store the drift correction, so a restart will cost accuracy: %s", error)
            self._has_warned = True
            return False
        return True


def _read_file(path: Path, size: int = -1) -> Bytes:
    """Returns up to `size` bytes of `path`, or an empty array if it is missing or unreadable."""
    with contextlib.suppress(OSError):
        return np.fromfile(path, np.uint8, count=size)
    return np.zeros(0, np.uint8)
