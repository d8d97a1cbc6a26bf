"""All that a round does for BatchNorm: the fleet's statistics, calibration, the gradient clip and the refusals."""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.protocol.batch_norm import BatchNormReport, unpack_mask
from pullpush.protocol.layout import Array
from pullpush.worker.round_arrays import Round
from pullpush.worker.state_fields import export_fields, import_fields
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.batch_norm_calls import check_redirectable, is_batch_norm
from pullpush.worker.torch.bypass_detector import BypassDetector
from pullpush.worker.torch.gradient_clip import GradientClip
from pullpush.worker.torch.optimizer_group import list_members
from pullpush.worker.torch.parameter_change import ParameterChange
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.tensors import get_learning_rate

_MAX_UNMEASURED_ROUND_COUNT = 3
"""The rounds that a called layer may stay unmeasured. Its other callers can be late, or unfreeze it a round later."""
_PREFIX = "control."
_RARE_NORMS_NAME = "rare_gradient_norms"
"""Absent from a state while all are zero."""


@dataclass
class _ControlState:
    call_round_counts: NDArray[np.int64]
    """By layer index: the consecutive commits that have included this worker's measurement of it."""
    average_gradient_norms: NDArray[np.float64]
    """The running average of the gradient's norm for each optimizer."""


class BatchNormControl:
    """The BatchNorm hooks that `LocalRound` calls for any model. The constructor raises ConfigError."""

    def __init__(self, model: nn.Module, optimizer: torch.optim.Optimizer, config: Config) -> None:
        self._model = model
        self._optimizer = optimizer
        self._config = config
        self._fleet: FleetBatchNorm | None = None
        if config.algorithm.batch_norm == "fleet":
            check_redirectable(model)
            if any(map(is_batch_norm, model.modules())):
                self._fleet = FleetBatchNorm(model, config.run.local_steps, optimizer)
        self._clips = list(map(GradientClip, list_members(optimizer)))
        self._bypass_detector: BypassDetector | None = None
        self._call_round_counts = np.zeros(len(self._fleet.catalog.layers) if self._fleet else 0, np.int64)
        self._callers = b""
        self._parameter_change: ParameterChange

    @property
    def may_undo_steps(self) -> bool:
        """Whether the optimizer's state of the round's start must be kept."""
        return self._fleet is not None and self._fleet.may_undo_steps

    def begin_round(self, current: Round, peak_learning_rates: list[float]) -> None:
        """Call when the model holds the round's start, and the optimizer the rates of its first step."""
        if self._fleet:
            self._check_callers(self._fleet, current)
            self._fleet.statistics.rate_factor.raise_peak_rates(peak_learning_rates)
            self._fleet.begin_round(current, self._get_learning_rates())
            self._parameter_change = ParameterChange(self._model)
            self._fleet.layers.averages.take_outlier_flags()
            for clip in self._clips:
                clip.finish_round([])
            self._take_clipped_count()

    def watch_buffers(self) -> None:
        """Call after `begin_round`, once nothing but a forward pass can change the buffers."""
        if self._config.algorithm.batch_norm == "fleet":
            self._bypass_detector = BypassDetector(self._model)

    def begin_step(self, optimizer_index: int = 0) -> None:
        """Call once before each optimizer step of a round. It can run inside a compiled function."""
        if self._fleet and self._fleet.centering.fleet_mean is not None:
            self._fleet.centering.center_gradient(list_members(self._optimizer)[optimizer_index])
        if self._fleet and self._config.run.clip_gradients is not False:
            self._clips[optimizer_index].clip_gradients()

    def ignore_trial(self) -> AbstractContextManager[None]:
        """Enter for each repeated call of a step's closure, whose weights a line search may set to any size."""
        return self._fleet.layers.averages.ignore_further_calls() if self._fleet else nullcontext()

    def record_step(self) -> None:
        """Call after each optimizer step. It can run inside a compiled function."""
        if self._fleet:
            self._fleet.layers.end_pass()
        if self._bypass_detector:
            self._check_bypass(self._bypass_detector)

    def review_batch(self, step_count: int, has_stepped: bool, ranks: Ranks | None = None) -> bool:
        """Call after each batch. Returns whether to undo the steps so far, which still count toward the round."""
        must_undo = self._fleet is not None and self._fleet.review_batch(step_count, has_stepped, ranks)
        for clip in self._clips:
            clip.batch_count += 1
        if must_undo:
            self._take_clipped_count()
        return must_undo

    def is_round_over(self, current: Round, step_count: int, is_due: Callable[[int], bool]) -> bool:
        """Returns the result of `is_due`, except in a calibration, whose length does not depend on time."""
        is_over = is_due(step_count)
        if self._fleet and self._fleet.is_calibrating:
            return step_count >= current.local_steps
        has_calibrated = self._fleet is not None and self._fleet.has_ended_round
        return (
            is_over or has_calibrated or self.count_claimed_steps(current, step_count) >= self._config.run.local_steps
        )

    def count_claimed_steps(self, current: Round, step_count: int) -> int:
        """Returns the steps for the contribution's header. The last round's count includes the calibration steps."""
        if self._fleet and self._fleet.has_ended_round:
            return max(step_count, current.min_local_steps)
        undone_count = current.batch_norm.undone_step_count % self._config.run.local_steps
        return step_count + undone_count if current.is_last and step_count > 0 else step_count

    def prepare_step(self) -> None:
        """Call between batches, when the optimizer has the rates of the next step."""
        if self._fleet:
            self._fleet.set_learning_rates(self._get_learning_rates())

    def finish_round(self, step_count: int) -> tuple[BatchNormReport | None, int]:
        """Sets the buffers to this worker's contribution. Returns its report, and the number of clipped steps."""
        if not self._fleet:
            return None, 0
        report = self._fleet.finish_round(step_count, self._parameter_change.measure_significance())
        self._callers = report.callers
        outlier_flags = self._fleet.layers.averages.take_outlier_flags()
        for clip in self._clips:
            clip.finish_round(outlier_flags)
        return report, self._take_clipped_count()

    def record_inclusion(self) -> None:
        """Call if the commit has included the contribution."""
        is_called = unpack_mask(self._callers, len(self._call_round_counts))
        self._call_round_counts = (self._call_round_counts + 1) * is_called

    def reset(self) -> None:
        """Forgets the earlier rounds, after local training diverged."""
        if self._fleet:
            self._fleet.reset()
        for clip in self._clips:
            clip.rare_norm = 0.0

    def export_state(self) -> dict[str, Array]:
        """See `StateHolder`."""
        if not self._fleet:
            return {}
        own = _ControlState(self._call_round_counts, np.array([float(clip.average_norm) for clip in self._clips]))
        rare_norms = np.array([clip.rare_norm for clip in self._clips])
        state = self._fleet.export_state() | export_fields({"control": own})
        return state | ({_RARE_NORMS_NAME: rare_norms} if rare_norms.any() else {})

    def import_state(self, state: Mapping[str, Array]) -> None:
        """See `StateHolder`."""
        if not self._fleet:
            return import_fields({}, state)
        state = dict(state)
        rare_norms = state.pop(_RARE_NORMS_NAME, np.zeros(len(self._clips)))
        own = _ControlState(self._call_round_counts, np.zeros(len(self._clips)))
        import_fields({"control": own}, {name: array for name, array in state.items() if name.startswith(_PREFIX)})
        self._fleet.import_state({name: array for name, array in state.items() if not name.startswith(_PREFIX)})
        self._call_round_counts = own.call_round_counts
        for clip, norm, rare_norm in zip(self._clips, own.average_gradient_norms.tolist(), rare_norms, strict=True):
            clip.average_norm.fill_(norm)
            clip.rare_norm = float(rare_norm)

    def close(self) -> None:
        """Restores the layers' original behavior until the next `begin_round`. It is idempotent."""
        if self._fleet:
            self._fleet.close()

    def _take_clipped_count(self) -> int:
        return max([clip.take_clipped_count() for clip in self._clips])

    def _check_callers(self, fleet: FleetBatchNorm, current: Round) -> None:
        """Raises ConfigError if a layer that this worker calls stays unmeasured.

        Other workers' claims cannot cause that.
        """
        for index in current.batch_norm.unmeasured_layers:
            if self._call_round_counts[index] >= _MAX_UNMEASURED_ROUND_COUNT:
                raise ConfigError(
                    f"BatchNorm layer {fleet.catalog.layers[index].name!r} gets no statistics, because at most "
                    f"2f = {2 * self._config.byzantine_count} workers have called it in each of the last "
                    f"{_MAX_UNMEASURED_ROUND_COUNT} rounds; call it on more workers, lower "
                    "algorithm.byzantine_fraction, or replace it by GroupNorm or LayerNorm"
                )

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _check_bypass(self, detector: BypassDetector) -> None:
        detector.check_buffers(self._fleet.list_called_layers() if self._fleet else [])
        self._bypass_detector = None

    def _get_learning_rates(self) -> list[float]:
        return [get_learning_rate(group) for group in self._optimizer.param_groups]
