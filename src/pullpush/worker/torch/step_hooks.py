"""What the worker does before and after each `optimizer.step()` of the script."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, Literal

from torch import nn
from torch.optim import Optimizer

from pullpush.algorithm.consensus import MIN_RATE_FRACTION
from pullpush.errors import ConfigError
from pullpush.worker.round_arrays import RoundArrays
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.drift_correction import DriftCorrection
from pullpush.worker.torch.logit_rows import LogitRows
from pullpush.worker.torch.master_weights import MasterWeightDetector
from pullpush.worker.torch.optimizer_group import list_members
from pullpush.worker.torch.optimizer_state import OptimizerRollback
from pullpush.worker.torch.parameter_bounds import ParameterBounds
from pullpush.worker.torch.preconditioner import Preconditioner, compute_gradient_scale
from pullpush.worker.torch.schedule_group import ScheduleGroup
from pullpush.worker.torch.second_moment import (
    average_second_moments,
    find_feature_axes,
    find_linear_weight,
    list_output_parameters,
    select_averaged_parameters,
)
from pullpush.worker.torch.tensors import get_tensors
from pullpush.worker.torch.write_back import WriteBackDetector
from pullpush.worker_status import record_config_errors

_Call = tuple[tuple[Any, ...], dict[str, Any]]


class StepHooks:
    """Counts the steps of the first optimizer, and corrects those of each. The hooks can run in a compiled function."""

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        arrays: RoundArrays,
        schedule: ScheduleGroup,
        batch_norm: BatchNormControl,
        rollback: OptimizerRollback,
        preconditioner: Preconditioner | None,
        bounds: ParameterBounds,
    ) -> None:
        self.phase: Literal["before", "training", "ended"] = "before"
        self.step_count = 0
        self.has_trial_step = False
        self.write_back_detector = WriteBackDetector(optimizer)
        self._master_weights = MasterWeightDetector(model)
        self._model = model
        self._members = list_members(optimizer)
        self._arrays = arrays
        self._schedule = schedule
        self._batch_norm = batch_norm
        self._rollback = rollback
        self._preconditioner = preconditioner
        self._gradient_scale = compute_gradient_scale(arrays.algorithm)
        self._bounds = bounds
        self._corrections: list[DriftCorrection]
        self._average_second_moments: Callable[..., None]
        self._is_stepping = False
        self._batch_step_count = 0
        self._hooks = []
        for index, member in enumerate(self._members):
            self._hooks.append(member.register_step_pre_hook(partial(self._begin_step, index)))
            self._hooks.append(member.register_step_post_hook(partial(self._record_step, index)))

    @property
    def has_stepped(self) -> bool:
        """Whether there was a step since `take_batch_step_count`."""
        return self._batch_step_count > 0

    def close(self) -> None:
        """Detaches from the optimizers."""
        self._bounds.close()
        if self._preconditioner:
            self._preconditioner.masks.observe_weights(())
        for hook in self._hooks:
            hook.remove()

    def reset(self) -> None:
        """Call when the model holds the round's start, also after undoing steps."""
        self.write_back_detector.record_weights()
        self._master_weights.record_start()
        self._bounds.is_pending = True
        if self._preconditioner:
            self._preconditioner.masks.observe_weights(self._preconditioner.bases)
        self._corrections = [DriftCorrection(self._model, member, self._arrays) for member in self._members]
        self._average_second_moments = partial(
            average_second_moments,
            parameters=select_averaged_parameters(self._model, self._arrays.algorithm.second_moment),
            linear_weight=find_linear_weight(self._model),
            feature_axes=find_feature_axes(self._model, self._arrays.algorithm.second_moment),
            logit_rows=LogitRows(list_output_parameters(self._model)),
        )

    def check_weights(self) -> None:
        """Call at a round's end. Raises ConfigError if the loop has written earlier weights back."""
        self.write_back_detector.check_weights()
        self._master_weights.record_end()

    def take_batch_step_count(self) -> int:
        """Call after a batch with a step. Returns its number of steps."""
        if self._bounds.is_pending:
            self._bounds.finish_observation()
        self.write_back_detector.record_batch()
        if self._master_weights.is_tracing:
            self._master_weights.record_batch()
        count, self._batch_step_count = self._batch_step_count, 0
        return count

    def get_learning_rate_sums(self) -> dict[str, float]:
        """Returns each parameter's learning rate, summed over the steps since `reset`."""
        sums = Counter[str]()
        for correction in self._corrections:
            sums.update(correction.get_learning_rate_sums())
        return dict(sums)

    def floor_rate_sums(self, sums: dict[str, float]) -> dict[str, float]:
        """Returns `sums` as if no rate had been below MIN_RATE_FRACTION of the schedule's later peak.

        The drift correction is divided by these sums, and multiplied by later rates: see journal/low-rate-rounds.md.
        """
        factors: dict[int, float] = {}
        for member, schedule in zip(self._members, self._schedule.members, strict=True):
            ratios = schedule.get_rate_ratios(self._arrays.algorithm.drift_decay)
            for group, ratio in zip(member.param_groups, ratios, strict=False):
                if (factor := MIN_RATE_FRACTION * ratio) > 1:
                    factors |= dict.fromkeys(map(id, group["params"]), factor)
        if not factors:
            return sums
        tensors = get_tensors(self._model)
        return {name: total * factors.get(id(tensors[name]), 1) for name, total in sums.items()}

    def _begin_step(
        self, index: int, _: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> _Call | None:
        if self.phase == "ended":
            with record_config_errors():
                raise ConfigError(
                    "optimizer.step() after the run has ended would change the final model; put a prefetcher inside "
                    "iterate(), not around it, or close the Worker before training further"
                )
        call = None
        if self.phase == "training" and not self._is_stepping:
            call = self._prepare_gradients(index, arguments, options)
        self._is_stepping = True
        if self._schedule.has_new_groups:
            self._schedule.adopt_new_groups()
        if self.phase == "training" and self._corrections[index].has_new_groups:
            self._corrections[index].adopt_new_groups()
        self._rollback.begin_step()
        if self.phase == "before":
            self.has_trial_step = True
        return call

    def _prepare_gradients(self, index: int, arguments: tuple[Any, ...], options: dict[str, Any]) -> _Call | None:
        """Transforms the gradients now or, with a closure as in Lightning, after the closure's first call."""
        closure = options.get("closure", arguments[1] if len(arguments) > 1 else None)
        if not callable(closure):
            self._transform_gradients(index)
            return None
        call_count = 0

        def compute_loss(*arguments: Any, **options: Any) -> Any:
            nonlocal call_count
            if (call_count := call_count + 1) > 1:
                with self._batch_norm.ignore_trial():
                    return closure(*arguments, **options)
            loss = closure(*arguments, **options)
            self._transform_gradients(index)
            return loss

        if "closure" in options:
            return arguments, options | {"closure": compute_loss}
        return (arguments[0], compute_loss, *arguments[2:]), options

    def _transform_gradients(self, index: int) -> None:
        if self._master_weights.is_tracing:
            self._master_weights.check_step()
        if self._master_weights.is_waiting:
            self._master_weights.check_first_step()
        self._batch_norm.begin_step(index)
        if self._preconditioner:
            self._preconditioner.transform_gradients(self._members[index], self._gradient_scale)

    def _record_step(self, index: int, optimizer: Optimizer, *arguments: object) -> None:
        # The hooks can run twice for an optimizer that calls `super().step()`.
        is_stepping = self._is_stepping
        self._is_stepping = False
        self._rollback.finish_step()
        # A scaler calls a fused optimizer even for a skipped step, and signals the skip through `found_inf`.
        if is_stepping and self.phase == "training" and not getattr(optimizer, "found_inf", None):
            self._batch_norm.record_step()
            self._corrections[index].apply_step()
            self._average_second_moments(optimizer, step_index=self.step_count)
            if index == 0:
                self.step_count += 1
                self._batch_step_count += 1
            if self._master_weights.is_tracing:
                self._master_weights.record_step()
            self.write_back_detector.record_weights()
            if self._bounds.is_pending:
                self._bounds.begin_observation()
