"""Applies algorithm/damping.py to the optimizer's steps, on the module's device."""

from dataclasses import dataclass

import torch
from torch import Tensor

from pullpush.algorithm.damping import get_damping_interval, select_damped_means
from pullpush.protocol.layout import Layout
from pullpush.worker.torch.drift_correction import DriftCorrection, ParameterGroup


@dataclass
class _DampedTensor:
    parameter: Tensor
    first_dimension: int
    group: ParameterGroup
    correction_means: Tensor
    kept_means: Tensor
    """The means at the round's start, plus the kept part of the optimizer's changes to them."""


class StepDamping:
    """One round's damping. It undoes a part of the steps afterwards, so it works with any optimizer.

    The drift correction is not damped, since it is measured on updates that are damped already.
    """

    @torch.no_grad()
    def __init__(self, correction: DriftCorrection, layout: Layout, step_damping: float, local_steps: int) -> None:
        dimensions = select_damped_means({spec.name: spec.shape for spec in layout.get_specs("parameter")})
        self._step_damping = step_damping
        self._interval = get_damping_interval(local_steps)
        self._damped_step_count = 0
        self._tensors = []
        for group in correction.groups:
            for name, parameter, values in zip(group.names, group.parameters, group.corrections, strict=True):
                if step_damping > 0 and (dimension := dimensions.get(name)):
                    means = _compute_means(values, dimension), _compute_means(parameter, dimension)
                    self._tensors.append(_DampedTensor(parameter, dimension, group, *means))

    @torch.no_grad()
    def damp_steps(self, step_count: int, *, is_round_over: bool = False) -> None:
        """Call between batches. Damps the steps since the last damping, if they fill an interval or end the round."""
        if step_count - self._damped_step_count < self._interval and not is_round_over:
            return
        self._damped_step_count = step_count
        for tensor in self._tensors:
            changes = _compute_means(tensor.parameter, tensor.first_dimension).sub_(tensor.kept_means)
            changes.sub_(tensor.correction_means, alpha=tensor.group.learning_rate_sum)
            tensor.kept_means.add_(changes, alpha=1 - self._step_damping)
            tensor.parameter.sub_(changes, alpha=self._step_damping)


def _compute_means(tensor: Tensor, first_dimension: int) -> Tensor:
    """Returns a new tensor of at least 32 bits, which broadcasts to `tensor`."""
    dtype = torch.promote_types(tensor.dtype, torch.float32)
    if first_dimension == tensor.dim():
        return tensor.to(dtype, copy=True)
    return tensor.mean(list(range(first_dimension, tensor.dim())), keepdim=True, dtype=dtype)
