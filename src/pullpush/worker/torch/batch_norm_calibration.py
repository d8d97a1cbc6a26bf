"""The length of a calibration, whose steps measure a worker's statistics under the committed model and are undone."""

from dataclasses import dataclass

from pullpush.algorithm.kernels import Doubles
from pullpush.worker.round_arrays import Round

MIN_STEP_COUNT = 4
"""If the first batch is an outlier, the fourth batch is the first that counts."""
MAX_SKIPPED_BATCH_COUNT = 64
"""A calibration round ends after this many skipped batches: unfit buffers can make a scaler skip every step."""


@dataclass
class Calibration:
    """The part of a calibration that outlasts a round."""

    moments: Doubles
    """The moments that the last round measured if it was a calibration round, and otherwise NaN."""
    step_count: int = 0
    """The undone steps of the calibration in progress, which can be longer than a round."""


def count_calibration_steps(current: Round, window: int) -> int:
    """Returns a calibration's steps, independently of any clock. The last round trains for at least half its steps."""
    step_count = max(window, min(MIN_STEP_COUNT, current.local_steps // 2))
    return min(step_count, current.local_steps // 2) if current.is_last else step_count
