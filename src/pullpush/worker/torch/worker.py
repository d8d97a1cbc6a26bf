"""The worker API for a PyTorch training loop."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from os import PathLike
from typing import Self

import numpy as np
import torch
from torch import nn

from pullpush.errors import ConfigError
from pullpush.worker.array_worker import ArrayWorker, Round
from pullpush.worker.environment import load_worker_config
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.batch_norm_calls import check_redirectable, is_batch_norm
from pullpush.worker.torch.batches import Batch, repeat_batches
from pullpush.worker.torch.bypass_detector import BypassDetector
from pullpush.worker.torch.distributed import check_single_process
from pullpush.worker.torch.drift_correction import DriftCorrection
from pullpush.worker.torch.gradient_scalers import GradientScalers
from pullpush.worker.torch.model_checks import check_initial_values, check_ownership, sample_parameters
from pullpush.worker.torch.optimizer_state import (
    GroupStateTracker,
    OptimizerStates,
    copy_states,
    list_state_tensors,
    restore_states,
)
from pullpush.worker.torch.schedule import Schedule
from pullpush.worker.torch.schedule_checks import (
    Scheduler,
    SchedulerUnit,
    check_other_schedulers,
    check_scheduler,
    select_unit,
)
from pullpush.worker.torch.second_moment import average_second_moments, find_linear_weight, select_averaged_parameters
from pullpush.worker.torch.stall import StallDetector
from pullpush.worker.torch.start_marker import StartMarker
from pullpush.worker.torch.tensors import (
    convert_to_arrays,
    describe_tensors,
    get_learning_rate,
    get_tensors,
    load_start,
    store_local_model,
)
from pullpush.worker.torch.weight_copies import check_optimizer
from pullpush.worker.torch.write_back import WriteBackDetector

_MAX_WEIGHT_GROWTH = 100
"""Finite weights have diverged if a round multiplies the largest, or 1 if that is more, by this factor."""


class Worker:
    """Joins a run with the caller's module and optimizer. Blocks until joined; use it as a context manager.

    The optimizer's state is local. It is kept from round to round, also after a refusal, and is reset to its state at
    construction when local training gives NaN or infinity.

    Args:
        model: Its state dict must match the run's; ConfigError names the first difference.
        optimizer: Its steps are the local steps.
        cluster_file: Ignored under a launcher, which sets PULLPUSH_CLUSTER_FILE.
        scheduler: A torch scheduler, or a function from the number of completed rounds to a learning-rate factor.
        scheduler_unit: What the scheduler counts. By default optimizer steps if the loop steps it after each of
            them, and otherwise rounds. Either way the worker positions it, and the loop's calls have no effect.
        index: This worker's identity; by default PULLPUSH_WORKER_INDEX.
        on_round_end: Called when the local model is in the flat arrays, before the upload.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        cluster_file: str | PathLike[str] | None = None,
        *,
        scheduler: Scheduler | None = None,
        scheduler_unit: SchedulerUnit | None = None,
        index: int | None = None,
        on_round_end: Callable[[ArrayWorker], None] | None = None,
    ) -> None:
        # These checks precede ArrayWorker, at which the launcher's first run of the script exits.
        check_single_process(model)
        tensors = get_tensors(model)
        specs = describe_tensors(tensors)
        check_optimizer(optimizer)
        check_ownership(model, optimizer)
        check_scheduler(optimizer, scheduler, scheduler_unit)
        check_other_schedulers(model, optimizer)
        config = load_worker_config(cluster_file)
        select_unit(scheduler, scheduler_unit, config.run.rounds, config.run.local_steps)
        self._batch_norm: FleetBatchNorm | None = None
        if config.algorithm.batch_norm == "fleet":
            check_redirectable(model)
            if any(map(is_batch_norm, model.modules())):
                self._batch_norm = FleetBatchNorm(model, config.run.local_steps, optimizer)
        arrays = convert_to_arrays(tensors)
        self.array_worker = ArrayWorker(arrays, cluster_file, specs=specs, index=index)
        if self._batch_norm and (state := self.array_worker.statistics_file.load_state()) is not None:
            self._batch_norm.statistics.import_state(state)
        self.config = self.array_worker.config
        self.index = self.array_worker.index
        self.round: Round | None = None
        """The round in progress; None before the first batch and after the run."""
        self.step_count = 0
        """Optimizer steps taken in this round."""
        self._model = model
        self._optimizer = optimizer
        self._on_round_end = on_round_end
        self._initial_state = copy_states(optimizer)
        self._round_start_state: OptimizerStates | None = None
        self._bypass_detector: BypassDetector | None = None
        self._initial_samples: dict[str, torch.Tensor] | None = sample_parameters(model)
        run = self.config.run
        self._start_marker = StartMarker(self.config, self.index)
        self._schedule = Schedule(
            optimizer,
            scheduler,
            scheduler_unit,
            run.rounds,
            run.local_steps,
            has_started=self._start_marker.has_started,
            rates_file=self.array_worker.rates_file,
        )
        self._correction: DriftCorrection
        self._averaged_parameters: set[torch.Tensor] = set()
        self._linear_weight: torch.Tensor | None = None
        self._has_begun = False
        self._is_stepping = False
        self._batch_step_count = 0
        self._excess_step_count = 0
        """The steps that a warm start has undone, less those that rounds have lacked since."""
        self._stall_detector = StallDetector(optimizer, self.index)
        self._scalers = GradientScalers()
        self._has_overflowed = False
        """Whether this attempt has diverged, although its weights may be finite."""
        self._group_state = GroupStateTracker(optimizer)
        self._write_back_detector = WriteBackDetector(optimizer)
        self._hooks = [
            optimizer.register_step_pre_hook(self._begin_step),
            optimizer.register_step_post_hook(self._record_step),
        ]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Leaves the run and detaches from the optimizer and the scheduler."""
        for hook in self._hooks:
            hook.remove()
        self._schedule.close()
        if self._batch_norm:
            self._batch_norm.close()
        self.array_worker.close()

    def iterate(self, loader: Iterable[Batch]) -> Iterator[Batch]:
        """Yields batches until the run ends, restarting `loader` as needed, and synchronizes between batches.

        Afterwards the module holds the final committed model. Raises RunFailedError if the run cannot continue.
        """
        is_first_call = not self._has_begun
        if is_first_call:
            check_single_process(self._model)
            if self._initial_samples and self.array_worker.verified_commit.round == 0:
                check_initial_values(self._model, self._initial_samples)
            self._has_begun = True
            self._begin_round()
        past_step_count = 0
        if self.round:
            past_step_count = (self.round.number - 1) * self.config.run.local_steps + self.step_count
        with closing(repeat_batches(loader, self.index, past_step_count, is_first_call=is_first_call)) as batches:
            while self._prepare_batch():
                yield next(batches)

    def _begin_step(self, *arguments: object) -> None:
        if self._has_begun and self.round is None:
            raise ConfigError(
                "optimizer.step() after the run has ended would change the final model; put a prefetcher inside "
                "iterate(), not around it, or close the Worker before training further"
            )
        self._is_stepping = True
        if self._schedule.has_new_groups:
            self._schedule.adopt_new_groups()
        self._group_state.begin_step()
        if not self._has_begun:
            self._initial_samples = None  # A trial step, as before timing or compiling, is meant to be discarded.

    def _record_step(self, optimizer: torch.optim.Optimizer, *arguments: object) -> None:
        # The hooks can run twice for an optimizer that calls `super().step()`.
        is_stepping = self._is_stepping
        self._is_stepping = False
        self._group_state.finish_step()
        # A scaler calls a fused optimizer even for a skipped step, and signals the skip through `found_inf`.
        if is_stepping and self.round and not getattr(optimizer, "found_inf", None):
            if self._bypass_detector:
                self._check_bypass(self._bypass_detector)
            self._correction.apply_step()
            average_second_moments(optimizer, self._averaged_parameters, self.step_count, self._linear_weight)
            self.step_count += 1
            self._batch_step_count += 1
            self._write_back_detector.record_weights()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _check_bypass(self, detector: BypassDetector) -> None:
        detector.check_buffers(self._batch_norm.list_called_layers() if self._batch_norm else [])
        self._bypass_detector = None

    def _prepare_batch(self) -> bool:
        """Ends the round if it is over, and sets the learning rate. Returns False when the run has ended."""
        if self.round is None:
            return False
        self._schedule.check_rates()
        batch_step_count = self._batch_step_count
        if batch_step_count > 0:
            self._batch_step_count = 0
            self._stall_detector.reset()
            self._write_back_detector.record_batch()
            has_unit_changed = self._schedule.infer_unit(batch_step_count)
            has_wrong_rate = has_unit_changed and self.round.schedule_round > 0
            was_calibrating = self._batch_norm is not None and self._batch_norm.is_calibrating
            if not has_wrong_rate and self._needs_calibration_step():
                self._undo_steps()
                return True
            has_unfit_buffers = self._batch_norm is not None and self._batch_norm.record_steps(self.step_count)
            if has_wrong_rate or has_unfit_buffers:  # Either shows only after a worker's first step.
                self._undo_steps()
                self._prepare_round(self.round)
                return True
            if was_calibrating and self._batch_norm and self._batch_norm.list_called_layers():
                self._undo_steps()  # It used the committed statistics alone, on which a deep network can diverge.
                return True
            self._round_start_state = None
        elif self._batch_norm and self._batch_norm.discard_overflowed_buffers():
            self._undo_steps()
            self._prepare_round(self.round)
            return True
        elif self._scalers.count_batch() and self.step_count > 0:  # Without a step, the data is at fault.
            self._has_overflowed = True
        elif not self._stall_detector.count_batch():
            return True
        else:
            self._scalers.invalidate_cache()
            self._has_overflowed = self._has_excessive_weights()
        if self._has_overflowed:
            # The loop skips every step from here on. The servers refuse this update, which resets the worker.
            self.step_count = self.round.local_steps
        if self.array_worker.is_round_over(self.step_count) or self._has_used_step_budget(self.round):
            self._finish_round(self.round, is_stalled=batch_step_count == 0)
            self._begin_round()
        else:
            self._schedule.begin_step(self.step_count)
            if self._batch_norm:
                self._batch_norm.set_learning_rates(self._get_learning_rates())
        return self.round is not None

    def _has_used_step_budget(self, current: Round) -> bool:
        """Undone steps count toward the last rounds, since a loop may stop after `rounds * local_steps` steps."""
        run = self.config.run
        later_round_count = run.rounds - current.schedule_round - 1
        is_used = self.step_count + self._excess_step_count >= run.local_steps + later_round_count * (
            run.local_steps - 1
        )
        # A short round 1 would lower the next deadline, so it is shortened only if it is the last and that suffices.
        can_shorten = current.number > 1 or (later_round_count == 0 and self._excess_step_count < run.local_steps)
        return is_used and self.step_count > 0 and can_shorten

    def _needs_calibration_step(self) -> bool:
        if not self._batch_norm or not self._batch_norm.count_calibration_step():
            return False
        # A slow worker that went on would miss the next round too, and would then have to calibrate again.
        return not self.array_worker.is_round_over(min(self.config.min_local_steps, self.config.run.local_steps - 1))

    def _get_learning_rates(self) -> list[float]:
        return [get_learning_rate(group) for group in self._optimizer.param_groups]

    def _begin_round(self) -> None:
        is_first_round = self.round is None
        self.round = self.array_worker.begin_round()
        self._round_start_state = None
        if self.round:
            self._load_start()
            self._prepare_round(self.round)
            if is_first_round or (self._batch_norm and self._batch_norm.is_calibrating):
                self._round_start_state = copy_states(self._optimizer)
        else:
            load_start(self._model, self.array_worker)
            if self._batch_norm:
                self._batch_norm.close()
        self._start_marker.record_round(is_first=self.round is not None and self.round.number == 1)

    def _load_start(self) -> None:
        load_start(self._model, self.array_worker)
        self._write_back_detector.record_weights()
        self._correction = DriftCorrection(self._model, self._optimizer, self.array_worker)
        self.step_count = 0

    def _prepare_round(self, current: Round) -> None:
        self._averaged_parameters = select_averaged_parameters(self._model, self.array_worker.algorithm.second_moment)
        self._linear_weight = find_linear_weight(self._model)
        self._schedule.begin_round(current.schedule_round)
        if self._batch_norm:
            self._batch_norm.begin_round(current.number, self._get_learning_rates())
        if self.config.algorithm.batch_norm == "fleet":
            self._bypass_detector = BypassDetector(self._model)

    def _undo_steps(self) -> None:
        if self.round and self.round.number == 1:
            self._excess_step_count += self.step_count
        restore_states(self._optimizer, self._round_start_state or self._initial_state, self._group_state.keys)
        self._load_start()

    def _finish_round(self, current: Round, *, is_stalled: bool) -> None:
        check_ownership(self._model, self._optimizer)
        self._write_back_detector.check_weights()
        if self._batch_norm:
            self._batch_norm.finish_round(self.step_count, current.outer_momentum)
        store_local_model(self._model, self.array_worker)
        if self._on_round_end:
            self._on_round_end(self.array_worker)
            self._schedule.check_rates()
        if self._has_overflowed:
            self.array_worker.parameters[0] = np.nan
        step_count = self.step_count
        if self._has_used_step_budget(current):  # The undone steps make up for any that are below the minimum.
            step_count = max(step_count, self.array_worker.min_local_steps)
        missing_count = max(self.config.run.local_steps - self.step_count, 0)
        self._excess_step_count = max(self._excess_step_count - missing_count, 0)
        rate_sums = self._correction.get_learning_rate_sums()
        outcome = self.array_worker.finish_round(step_count, rate_sums, schedule_digest=self._schedule.compute_digest())
        # No server checks the update of a worker that is late.
        if outcome.reason == "non-finite" or (not outcome.is_included and self._has_diverged()):
            self._has_overflowed = False
            self._reset_optimizer()
            self._scalers.invalidate_cache()
            self._scalers.reset_scales(min_scale=1)
            if self._batch_norm:
                self._batch_norm.statistics.reset()
        elif not _are_finite(tensor for tensor in list_state_tensors(self._optimizer) if tensor.ndim > 0):
            self._reset_optimizer()  # A squared gradient overflowed, but no weight did.
        elif is_stalled and self.step_count > 0 and not outcome.is_included:
            self._reset_optimizer()  # A large momentum could make every later round stall after its first steps.
        if self._batch_norm and (state := self._batch_norm.statistics.export_state()) is not None:
            self.array_worker.statistics_file.save_state(state)

    def _reset_optimizer(self) -> None:
        restore_states(self._optimizer, self._initial_state, self._group_state.keys)

    def _has_excessive_weights(self) -> bool:
        """The loss overflows before the weights do, so a loop that skips such losses keeps them finite."""
        limit = _MAX_WEIGHT_GROWTH * float(np.abs(self.array_worker.start).max(initial=1))
        weights = [weight.detach() for weight in self._model.parameters() if weight.requires_grad and weight.numel()]
        return not all(float(weight.abs().max()) < limit for weight in weights)

    def _has_diverged(self) -> bool:
        if self._has_overflowed or self._has_excessive_weights():
            return True
        return not _are_finite([*get_tensors(self._model).values(), *list_state_tensors(self._optimizer)])


def _are_finite(tensors: Iterable[torch.Tensor]) -> bool:
    return all(tensor.isfinite().all() for tensor in tensors)
