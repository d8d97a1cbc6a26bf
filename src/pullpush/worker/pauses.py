"""Separates a loop's pauses, such as validation or a checkpoint, from its step rate."""

import statistics
from collections import deque
from itertools import pairwise

MIN_PAUSE_SECONDS = 0.25
MIN_PAUSE_FACTOR = 10
"""A pause is at least this many times as long as the usual step."""
_MIN_STEP_SAMPLE_COUNT = 3
_STEP_SAMPLE_COUNT = 32
_PAUSE_SAMPLE_COUNT = 6
_FIRST_STEP_SAMPLE_COUNT = 3


class PauseTracker:
    """Finds pauses in the times between steps, and predicts those of the next round. Times are monotonic."""

    def __init__(self) -> None:
        self.paused_seconds = 0.0
        """The total of the pauses in the open round."""
        self._step_seconds = deque[float](maxlen=_STEP_SAMPLE_COUNT)
        self._pause_seconds = deque[float](maxlen=_PAUSE_SAMPLE_COUNT)
        self._pause_positions = deque[int](maxlen=_PAUSE_SAMPLE_COUNT)
        self._first_step_pauses = deque[float](maxlen=_FIRST_STEP_SAMPLE_COUNT)
        """The pauses in each round's first step, which preparing the round can cause whatever its step count."""
        self._position = 0
        """The steps of all rounds so far."""
        self._was_slow = False
        self.start_round(0.0)

    def predict_step_seconds(self) -> float:
        """Returns the usual duration of a step, or 0 before there are enough samples."""
        return statistics.median(self._step_seconds) if len(self._step_seconds) >= _MIN_STEP_SAMPLE_COUNT else 0.0

    def start_round(self, now: float) -> None:
        """Records that the local steps begin."""
        self.paused_seconds = 0.0
        self._step_count = 0
        self._stepped_at = now
        self._paused_until = float("-inf")

    def record_steps(self, step_count: int, now: float) -> None:
        """Records that the open round has had `step_count` steps so far."""
        added_count = step_count - self._step_count
        self._step_count = step_count
        if added_count <= 0:
            return
        seconds = now - self._stepped_at
        self._stepped_at = now
        self._position += added_count
        is_slow = False
        pause_seconds = 0.0
        if seconds > MIN_PAUSE_SECONDS and len(self._step_seconds) >= _MIN_STEP_SAMPLE_COUNT:
            usual_seconds = added_count * statistics.median(self._step_seconds)
            is_slow = seconds > MIN_PAUSE_FACTOR * usual_seconds
            if is_slow and not self._was_slow:  # Several slow steps in a row are a new step rate.
                pause_seconds = seconds - usual_seconds
                self.paused_seconds += pause_seconds
                self._paused_until = now
        if step_count == added_count:
            self._first_step_pauses.append(pause_seconds)
            pause_seconds -= self._predict_first_step_pause()
        if pause_seconds > MIN_PAUSE_SECONDS * (1 - 1 / MIN_PAUSE_FACTOR):
            self._pause_seconds.append(pause_seconds)
            self._pause_positions.append(self._position)
        self._was_slow = is_slow
        self._step_seconds.append(seconds / added_count)

    def extend_deadline(self, due_at: float) -> float:
        """Returns `due_at`, extended by a pause past it: if the round is still open, the other workers paused too."""
        return due_at + self.paused_seconds if self._paused_until > due_at + MIN_PAUSE_SECONDS else due_at

    def predict_paused_seconds(self, step_count: int) -> float:
        """Returns the expected pause time in a next round of `step_count` steps, if the pauses keep their period."""
        return self._predict_first_step_pause() + self._predict_periodic_pauses(step_count)

    def _predict_first_step_pause(self) -> float:
        return statistics.median_low(self._first_step_pauses or [0.0])

    def _predict_periodic_pauses(self, step_count: int) -> float:
        if len(self._pause_positions) < 2:
            return 0.0
        period = statistics.median_low(later - earlier for earlier, later in pairwise(self._pause_positions))
        elapsed_count = self._position - self._pause_positions[-1]
        if elapsed_count > 2 * period:
            return 0.0
        pause_count = (elapsed_count + step_count) // period - elapsed_count // period
        if pause_count == 0:
            return 0.0
        # A loop can have pauses of several lengths, and too low a prediction would cut every worker short.
        return max(self._pause_seconds) + (pause_count - 1) * statistics.fmean(self._pause_seconds)
