"""One worker's local steps on a PyTorch model, with no network. Read `LocalRound.iterate` first."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import nn

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError
from pullpush.protocol.batch_norm import BatchNormReport
from pullpush.worker.round_arrays import Outcome, Round, RoundArrays
from pullpush.worker.state import CarriedState, StateHolder
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.divergence import DivergenceMonitor
from pullpush.worker.torch.drift_correction import DriftCorrection
from pullpush.worker.torch.model_checks import check_ownership
from pullpush.worker.torch.optimizer_state import OptimizerRollback
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.second_moment import average_second_moments, find_linear_weight, select_averaged_parameters
from pullpush.worker.torch.tensors import load_start, store_local_model
from pullpush.worker.torch.write_back import WriteBackDetector


@dataclass(frozen=True)
class LocalWork:
    """The arguments of `ArrayWorker.finish_round`. The local model is in the flat arrays."""

    step_count: int
    learning_rate_sums: dict[str, float]
    schedule_digest: str
    batch_norm: BatchNormReport | None
    clipped_step_count: int


class LocalRound:
    """Runs round after round: `begin`, `iterate`, `finish`, `apply_outcome`. The script's loop takes the steps.

    A round's upload and the next `CarriedState` are a function of the committed model, the `Round`, the state and
    `batch_count`. A worker keeps its state in place between rounds, so only `export_state` copies it.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        arrays: RoundArrays,
        worker_index: int,
        schedule: Schedule,
        batch_norm: BatchNormControl,
        data: DataOrder,
    ) -> None:
        self.round: Round | None = None
        """The round in progress; None before the first and after the run."""
        self.step_count = 0
        self.batch_count = 0
        """The batches of this round, with which a replay ends it at the same point."""
        self.has_begun = False
        self.has_trial_step = False
        """Whether the script took a step before the first round, as for timing or compiling."""
        self._model = model
        self._optimizer = optimizer
        self._arrays = arrays
        self._schedule = schedule
        self._batch_norm = batch_norm
        self._data = data
        self._rollback = OptimizerRollback(model, optimizer)
        self._divergence = DivergenceMonitor(model, optimizer, arrays.start, worker_index)
        self._write_back_detector = WriteBackDetector(optimizer)
        self._correction: DriftCorrection
        self._average_second_moments: Callable[[int], None]
        self._is_stepping = False
        self._batch_step_count = 0
        self._hooks = [
            optimizer.register_step_pre_hook(self._begin_step),
            optimizer.register_step_post_hook(self._record_step),
        ]

    def close(self) -> None:
        """Detaches from the model, the optimizer and the scheduler."""
        for hook in self._hooks:
            hook.remove()
        self._data.close()
        self._schedule.close()
        self._batch_norm.close()

    def export_state(self, current: Round) -> CarriedState:
        """Call before `begin`. Returns a copy of the state from which round `current` starts."""
        self._data.set_round(current)
        return CarriedState.from_holders(self._get_state_holders())

    def begin(self, current: Round | None, state: CarriedState | None = None) -> None:
        """Prepares round `current` from the committed model, and from `state` or else the previous round's state.

        If `current` is None, the run has ended, and the module gets the committed model.
        """
        if state:
            state.load_into(self._get_state_holders())
        self._arrays.load_start(current)
        is_first_round = not self.has_begun
        self.has_begun = True
        self.round = current
        self.batch_count = 0
        self._rollback.discard_round_start()
        if current is None:
            load_start(self._model, self._arrays)
            self._data.close()
            self._batch_norm.close()
            return
        self._data.begin_round(current)
        self._load_start()
        self._prepare_round(current)
        if is_first_round or self._batch_norm.may_undo_steps:
            self._rollback.save_round_start()

    def iterate(self, is_round_over: Callable[[int], bool]) -> Iterator[Any]:
        """Yields the round's remaining batches, until `is_round_over` accepts the step count."""
        assert self.round is not None
        while self.batch_count == 0 or self._review_batch(self.round, is_round_over):
            batch = self._data.get_next_batch(self.step_count)
            self.batch_count += 1
            yield batch

    def finish(self, on_stored: Callable[[], None] | None = None) -> LocalWork:
        """Stores the local model in the flat arrays, and then calls `on_stored`."""
        assert self.round is not None
        check_ownership(self._model, self._optimizer)
        self._write_back_detector.check_weights()
        report, clipped_step_count = self._batch_norm.finish_round(self.step_count)
        store_local_model(self._model, self._arrays)
        if on_stored:
            on_stored()
            self._schedule.check_rates()
        if self._divergence.has_overflowed:
            self._arrays.parameters[0] = np.nan
        step_count = self._batch_norm.count_claimed_steps(self.round, self.step_count)
        rate_sums = self._correction.get_learning_rate_sums()
        return LocalWork(step_count, rate_sums, self._schedule.compute_digest(), report, clipped_step_count)

    def encode_upload(self, work: LocalWork) -> list[Bytes]:
        """Returns the slices that `ArrayWorker.finish_round` would upload, for a caller that has no `ArrayWorker`."""
        assert self.round is not None
        self._arrays.record_work(self.round, work.step_count, work.learning_rate_sums)
        return [self._arrays.encode_slice(index) for index in self._arrays.slicing.indices]

    def apply_outcome(self, outcome: Outcome) -> None:
        """Resets whatever a diverged round has left behind."""
        if outcome.is_included:
            self._batch_norm.record_inclusion()
        reason = self._divergence.find_reset_reason(outcome, self.step_count)
        if reason:
            self._rollback.reset()
        if reason == "diverged":
            self._divergence.reset()
            self._batch_norm.reset()

    def _get_state_holders(self) -> dict[str, StateHolder]:
        return {
            "consensus": self._arrays.consensus,
            "optimizer": self._rollback,
            "divergence": self._divergence,
            "schedule": self._schedule,
            "batch_norm": self._batch_norm,
            "data": self._data,
        }

    def _begin_step(self, *arguments: object) -> None:
        if self.has_begun and self.round is None:
            raise ConfigError(
                "optimizer.step() after the run has ended would change the final model; put a prefetcher inside "
                "iterate(), not around it, or close the Worker before training further"
            )
        if self.round and not self._is_stepping:
            self._batch_norm.begin_step()
        self._is_stepping = True
        if self._schedule.has_new_groups:
            self._schedule.adopt_new_groups()
        if self.round and self._correction.has_new_groups:
            self._correction.adopt_new_groups()
        self._rollback.begin_step()
        if not self.has_begun:
            self.has_trial_step = True

    def _record_step(self, optimizer: torch.optim.Optimizer, *arguments: object) -> None:
        # The hooks can run twice for an optimizer that calls `super().step()`.
        is_stepping = self._is_stepping
        self._is_stepping = False
        self._rollback.finish_step()
        # A scaler calls a fused optimizer even for a skipped step, and signals the skip through `found_inf`.
        if is_stepping and self.round and not getattr(optimizer, "found_inf", None):
            self._batch_norm.record_step()
            self._correction.apply_step()
            self._average_second_moments(self.step_count)
            self.step_count += 1
            self._batch_step_count += 1
            self._write_back_detector.record_weights()

    def _review_batch(self, current: Round, is_round_over: Callable[[int], bool]) -> bool:
        """Returns whether the round needs another batch, and then sets the learning rate for it."""
        self._schedule.check_rates()
        has_stepped = self._batch_step_count > 0
        if has_stepped and self._has_used_wrong_rate(current):
            self._undo_steps()
            self._prepare_round(current)
            return True
        if self._batch_norm.review_batch(self.step_count, has_stepped):
            self._undo_steps()
        elif has_stepped:
            self._rollback.discard_round_start()
        elif not self._divergence.record_skipped_batch(self.step_count):
            return True
        if self._divergence.has_overflowed:
            # The loop skips every step from here on. The servers refuse this update, which resets the worker.
            self.step_count = current.local_steps
        if self._batch_norm.is_round_over(current, self.step_count, is_round_over):
            return False
        self._schedule.begin_step(self.step_count)
        self._batch_norm.prepare_step()
        return True

    def _has_used_wrong_rate(self, current: Round) -> bool:
        batch_step_count, self._batch_step_count = self._batch_step_count, 0
        self._divergence.record_stepped_batch()
        self._write_back_detector.record_batch()
        # The scheduler's unit shows only after a worker's first step.
        return self._schedule.infer_unit(batch_step_count) and current.schedule_round > 0

    def _undo_steps(self) -> None:
        self._rollback.restore_round_start()
        self._load_start()

    def _load_start(self) -> None:
        load_start(self._model, self._arrays)
        self._write_back_detector.record_weights()
        self._correction = DriftCorrection(self._model, self._optimizer, self._arrays)

    def _prepare_round(self, current: Round) -> None:
        self.step_count = 0
        parameters = select_averaged_parameters(self._model, self._arrays.algorithm.second_moment)
        self._average_second_moments = partial(
            average_second_moments, self._optimizer, parameters, linear_weight=find_linear_weight(self._model)
        )
        self._schedule.begin_round(current.schedule_round)
        self._batch_norm.begin_round(current, self._schedule.get_peak_rates())
