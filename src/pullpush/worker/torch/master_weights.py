"""Refuses a loop that restores its own copy of the weights before `optimizer.step()`, as BinaryConnect's does."""

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.worker.torch.model_checks import sample_parameters
from pullpush.worker.torch.weight_copies import WRITE_BACK_CONSEQUENCE

_MIN_COMPARED_COUNT = 8
"""Fewer values of a narrow dtype can be equal by chance."""


class MasterWeightDetector:
    """Samples all parameters at a round's start, before its first step, and at its end."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._start: dict[str, Tensor] = {}
        self._first_step: dict[str, Tensor] = {}
        self._end: dict[str, Tensor] = {}
        self.is_waiting = False
        """Whether `check_first_step` is due."""

    def record_start(self) -> None:
        """Call after the worker has replaced the weights."""
        self._start, self.is_waiting = sample_parameters(self._model), True

    def record_end(self) -> None:
        """Call after a round's last step."""
        self._end = sample_parameters(self._model)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def check_first_step(self) -> None:
        """Raises ConfigError if a tensor is back at exactly the local weights that the round's start has replaced.

        Values that did not change in the last round are ignored, since a mask or a clamp also restores those.
        """
        previous, self._first_step, self.is_waiting = self._first_step, sample_parameters(self._model), False
        ends, self._end = self._end, {}
        for name, values in self._first_step.items():
            if name in ends and name in previous and name in self._start:
                end = ends[name]
                is_compared = (end != previous[name]) & (end != self._start[name])
                if (values == end)[is_compared].all() and len(end[is_compared].unique()) >= _MIN_COMPARED_COUNT:
                    raise ConfigError(
                        f"before optimizer.step(), the loop set parameter {name!r} back to its value before the "
                        f"commit, {WRITE_BACK_CONSEQUENCE}; take any copy from the parameter in each batch"
                    )
