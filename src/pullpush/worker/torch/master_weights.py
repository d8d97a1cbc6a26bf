"""Refuses a loop that restores its own copy of the weights before `optimizer.step()`, as BinaryConnect's does."""

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.worker.torch.model_checks import sample_parameters
from pullpush.worker.torch.weight_copies import WRITE_BACK_CONSEQUENCE

_MIN_COMPARED_COUNT = 8
"""Fewer values of a narrow dtype can be equal by chance."""


class MasterWeightDetector:
    """Samples all parameters at a round's start, before its first step, and at its end.

    In a process's first round, and if the loop has changed a parameter before a round's first step, it also samples
    them after that step, after its batch, and before the next batch's steps.
    """

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._start: dict[str, Tensor] = {}
        self._first_step: dict[str, Tensor] = {}
        self._end: dict[str, Tensor] = {}
        self.is_waiting = False
        """Whether `check_first_step` is due."""
        self.is_tracing = False
        """Whether `record_step`, `record_batch` and `check_step` are due."""
        self._after_step: dict[str, Tensor] = {}
        self._after_batch: dict[str, Tensor] = {}
        self._traced_start: dict[str, Tensor] = {}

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
        if not self.is_tracing:
            self._traced_start = self._first_step
            self.is_tracing = not previous or not all(map(torch.equal, self._first_step.values(), self._start.values()))
        for name, values in self._first_step.items():
            if name in ends and name in previous and name in self._start:
                end = ends[name]
                is_compared = (end != previous[name]) & (end != self._start[name])
                if (values == end)[is_compared].all() and len(end[is_compared].unique()) >= _MIN_COMPARED_COUNT:
                    raise _create_error(name, "its value before the commit")

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def record_step(self) -> None:
        """Call after each optimizer step."""
        if not self._after_batch:
            self._after_step = sample_parameters(self._model)

    def record_batch(self) -> None:
        """Call after each batch that had a step."""
        self._after_batch = {} if self._after_batch else sample_parameters(self._model)
        self.is_tracing = bool(self._after_batch)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def check_step(self) -> None:
        """Call before each step. Raises ConfigError if a tensor has returned to a value from an earlier batch."""
        for name, values in sample_parameters(self._model).items() if self._after_batch else ():
            if (stepped := self._after_step.get(name)) is not None and name in self._traced_start:
                is_compared = (stepped != self._traced_start[name]) & (stepped != self._after_batch[name])
                restored = stepped[is_compared & (values == stepped)]  # The loop may clamp the others.
                if len(restored.unique()) >= _MIN_COMPARED_COUNT and 2 * len(restored) > is_compared.sum():
                    raise _create_error(name, "a copy from an earlier batch")


def _create_error(name: str, origin: str) -> ConfigError:
    return ConfigError(
        f"before optimizer.step(), the loop set parameter {name!r} back to {origin}, {WRITE_BACK_CONSEQUENCE}; take "
        "any copy from the parameter in each batch"
    )
