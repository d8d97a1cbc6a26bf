"""Finds the rows of an output layer that are logits, since only those may share a second moment.

The gradients of a softmax's logits sum to zero. See journal/bugs/wrong-1106-outputs-of-different-scales.md.
"""

import math
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

_PROJECTED_COLUMN_COUNT = 16
_MAX_RELATIVE_SUM = 0.02
"""The largest norm of a sum of rows that counts as zero, relative to the rows' norm. The rounding error of bfloat16 is
about 0.002, and unrelated rows give about 1.
"""
_MAX_LOGIT_GRADIENT = 1.0
"""The bound of a bias's gradient under a sigmoid's cross-entropy that is averaged over the batch."""


class LogitRows:
    """One round's division of the output layer, whose weight is the first of `parameters`."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = tuple(parameters)
        self.is_pending = bool(parameters) and parameters[0].dim() > 1
        """Whether `find_indices` has yet to see a second moment of the weight."""
        self.softmax_parameters: tuple[Tensor, ...] = ()
        """The weight and the bias, if some or all of their rows form a softmax."""
        self.indices: dict[Tensor, Tensor] = {}
        """The row indices of the logits, by parameter; empty if the layer is not divided."""

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    @torch.no_grad()
    def find_indices(self, optimizer: torch.optim.Optimizer, moment_name: str, group: dict[str, Any]) -> None:
        """Call after a step, with the state's key of the second moment in `group`. It waits for the device."""
        weight = self._parameters[0]
        state = optimizer.state.get(weight, {})
        if (second_moment := state.get(moment_name)) is None or not any(part is weight for part in group["params"]):
            return
        self.is_pending = False
        parameters = tuple(part for part in self._parameters if part.shape[:1] == weight.shape[:1])
        # A masked loss can be absent from the gradient, and the first moment can include a weight decay.
        for gradient in state.get("exp_avg"), weight.grad:
            if gradient is None or gradient.is_sparse or not gradient.shape == second_moment.shape == weight.shape:
                continue
            if (indices := _find_zero_sum_rows(gradient.flatten(1), second_moment.flatten(1))) is not None:
                self.softmax_parameters = parameters
                break
        else:
            bias_state = optimizer.state.get(parameters[-1], {})
            if (bias_moment := bias_state.get("exp_avg_sq")) is None or bias_moment.shape != weight.shape[:1]:
                return
            correction = 1 - float(group["betas"][1]) ** float(bias_state.get("step", math.inf))
            indices = (bias_moment <= correction * _MAX_LOGIT_GRADIENT**2).nonzero()[:, 0]
        if len(indices) < len(weight):
            self.indices = dict.fromkeys(parameters, indices)


def _find_zero_sum_rows(gradient: Tensor, second_moment: Tensor) -> Tensor | None:
    """Returns the rows with a nonzero gradient if those sum to zero, or else the fewest of lowest `second_moment`."""
    generator = torch.Generator().manual_seed(0)
    projection = torch.randn(gradient.shape[1], _PROJECTED_COLUMN_COUNT, generator=generator, device="cpu")
    order = second_moment.mean(1).cpu().argsort(stable=True)
    rows = (gradient.float() @ projection.to(gradient.device, torch.float32)).cpu().double()[order]
    order, rows = order[rows.any(1)], rows[rows.any(1)]
    is_zero = rows.cumsum(0).square().sum(1) < _MAX_RELATIVE_SUM**2 * rows.square().sum(1).cumsum(0)
    if not is_zero.any():
        return None
    return (order if is_zero[-1] else order[: int(is_zero.nonzero()[0]) + 1]).to(gradient.device)
