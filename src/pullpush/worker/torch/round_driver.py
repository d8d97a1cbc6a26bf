"""Connects a `LocalRound` to the run: what happens before and after each round's steps."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from pullpush.protocol.audit import ReplayClaim
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.round_arrays import Round
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.local_round import LocalRound, LocalWork
from pullpush.worker.torch.logged_metrics import LoggedMetrics


class RoundHooks(NamedTuple):
    """The script's `on_round_start` and `on_round_end`."""

    on_start: Callable[[Round, CarriedState], None] | None = None
    on_end: Callable[[ArrayWorker], None] | None = None


class RoundDriver:
    """`Worker.iterate` calls `begin_round`, `is_round_over` between batches, and `finish_round`."""

    def __init__(self, array_worker: ArrayWorker, local_round: LocalRound, hooks: RoundHooks) -> None:
        self._array_worker = array_worker
        self._local_round = local_round
        self._hooks = hooks
        self.metrics = LoggedMetrics()

    def begin_round(self) -> None:
        """Waits for the open round, or for the end of the run, and prepares the model."""
        self._begin_steps(self._array_worker.wait_for_round())

    def is_round_over(self, step_count: int) -> bool:
        """Returns whether the round ends after `step_count` steps."""
        return self._array_worker.is_round_over(step_count)

    def finish_round(self) -> None:
        """Contributes the local model, and blocks until the round is committed."""
        self._contribute(self._finish_steps())

    def close(self) -> None:
        """Ends any background work."""

    def _begin_steps(self, current: Round | None) -> None:
        if current and self._hooks.on_start:
            self._hooks.on_start(current, self._local_round.export_state(current))
        self._local_round.begin(current)

    def _finish_steps(self) -> LocalWork:
        return self._local_round.finish(partial(self._hooks.on_end, self._array_worker) if self._hooks.on_end else None)

    def _prepare_next_round(self) -> None:
        """Prepares the next round. It runs between the upload and the commit."""
        self._local_round.prepare_outcome()

    def _contribute(self, work: LocalWork, claim: ReplayClaim | None = None) -> None:
        outcome = self._array_worker.finish_round(
            work.step_count,
            work.learning_rate_sums,
            schedule_digest=work.schedule_digest,
            batch_norm=work.batch_norm,
            clipped_step_count=work.clipped_step_count,
            replay=claim,
            metrics=self.metrics.take_means(work.actual_rate_sums, work.step_count),
            last_round_setup_seconds=work.last_round_setup_seconds,
            on_encoded=self._prepare_next_round,
        )
        self._local_round.apply_outcome(outcome)
