"""All that a round does for BatchNorm: the fleet's statistics, calibration, undone steps and their budget."""

from collections.abc import Callable
from typing import Literal

import torch
from torch import nn

from pullpush.algorithm.kernels import Doubles
from pullpush.config import Config
from pullpush.worker.array_worker import Round
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.batch_norm_calls import check_redirectable, is_batch_norm
from pullpush.worker.torch.bypass_detector import BypassDetector
from pullpush.worker.torch.tensors import get_learning_rate

Verdict = Literal["keep", "undo", "restart"]
"""What happens to the round's steps so far. "restart" undoes them and calls `begin_round` again."""


class BatchNormControl:
    """`LocalRound` calls this for any model, with or without BatchNorm. The constructor raises ConfigError."""

    def __init__(self, model: nn.Module, optimizer: torch.optim.Optimizer, config: Config) -> None:
        self._model = model
        self._optimizer = optimizer
        self._config = config
        self._fleet: FleetBatchNorm | None = None
        if config.algorithm.batch_norm == "fleet":
            check_redirectable(model)
            if any(map(is_batch_norm, model.modules())):
                self._fleet = FleetBatchNorm(model, config.run.local_steps, optimizer)
        self._bypass_detector: BypassDetector | None = None
        self._excess_step_count = 0
        """The steps that a warm start has undone, less those that rounds have lacked since."""

    @property
    def may_undo_steps(self) -> bool:
        """Whether the optimizer's state must be copied after `begin_round`."""
        return self._fleet is not None and self._fleet.is_calibrating

    def begin_round(self, current: Round) -> None:
        """Call when the model holds the round's start, and the optimizer the rates of its first step."""
        if self._fleet:
            self._fleet.begin_round(current.number, self._get_learning_rates())
        if self._config.algorithm.batch_norm == "fleet":
            self._bypass_detector = BypassDetector(self._model)

    def record_step(self) -> None:
        """Call after each optimizer step. It can run inside a compiled function."""
        if self._bypass_detector:
            self._check_bypass(self._bypass_detector)

    def review_steps(self, step_count: int, is_round_over: Callable[[int], bool], *, must_restart: bool) -> Verdict:
        """Call after a batch with an optimizer step. `must_restart` says that the steps had a wrong rate."""
        if not self._fleet:
            return "restart" if must_restart else "keep"
        was_calibrating = self._fleet.is_calibrating
        # A slow worker that went on would miss the next round too, and would then have to calibrate again.
        min_step_count = min(self._config.min_local_steps, self._config.run.local_steps - 1)
        if not must_restart and self._fleet.count_calibration_step() and not is_round_over(min_step_count):
            return "undo"
        if self._fleet.record_steps(step_count) or must_restart:
            return "restart"
        if was_calibrating and self._fleet.list_called_layers():
            return "undo"  # It used the committed statistics alone, on which a deep network can diverge.
        return "keep"

    def review_skipped_batch(self) -> Verdict:
        """Call after a batch without an optimizer step."""
        return "restart" if self._fleet and self._fleet.discard_overflowed_buffers() else "keep"

    def record_undone_steps(self, current: Round, step_count: int) -> None:
        """Call before `step_count` steps are undone."""
        if current.number == 1:
            self._excess_step_count += step_count

    def has_used_step_budget(self, current: Round, step_count: int) -> bool:
        """Undone steps count toward the last rounds, since a loop may stop after `rounds * local_steps` steps."""
        run = self._config.run
        later_round_count = run.rounds - current.schedule_round - 1
        is_used = step_count + self._excess_step_count >= run.local_steps + later_round_count * (run.local_steps - 1)
        # A short round 1 would lower the next deadline, so it is shortened only if it is the last and that suffices.
        can_shorten = current.number > 1 or (later_round_count == 0 and self._excess_step_count < run.local_steps)
        return is_used and step_count > 0 and can_shorten

    def prepare_step(self) -> None:
        """Call between batches, when the optimizer has the rates of the next step."""
        if self._fleet:
            self._fleet.set_learning_rates(self._get_learning_rates())

    def finish_round(self, current: Round, step_count: int, min_local_steps: int) -> int:
        """Sets the buffers to this worker's contribution. Returns the step count to report."""
        if self._fleet:
            self._fleet.finish_round(step_count, current.outer_momentum)
        reported_count = step_count
        if self.has_used_step_budget(current, step_count):  # The undone steps make up for any below the minimum.
            reported_count = max(step_count, min_local_steps)
        missing_count = max(self._config.run.local_steps - step_count, 0)
        self._excess_step_count = max(self._excess_step_count - missing_count, 0)
        return reported_count

    def reset(self) -> None:
        """Forgets the earlier rounds, after local training diverged."""
        if self._fleet:
            self._fleet.statistics.reset()

    def export_statistics(self) -> Doubles | None:
        """Returns what a restarted worker loads from its `StatisticsFile`."""
        return self._fleet.statistics.export_state() if self._fleet else None

    def import_statistics(self, state: Doubles | None) -> None:
        """Adopts a result of `export_statistics`."""
        if self._fleet and state is not None:
            self._fleet.statistics.import_state(state)

    def close(self) -> None:
        """Gives the layers their own behavior back. It can be called again."""
        if self._fleet:
            self._fleet.close()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _check_bypass(self, detector: BypassDetector) -> None:
        detector.check_buffers(self._fleet.list_called_layers() if self._fleet else [])
        self._bypass_detector = None

    def _get_learning_rates(self) -> list[float]:
        return [get_learning_rate(group) for group in self._optimizer.param_groups]
