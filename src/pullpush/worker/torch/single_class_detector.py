"""Detects a shard that one class dominates, without its labels: see journal/wrong-32-site-brightness.md."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

_MIN_SAMPLE_CORRELATION = 0.3
"""Between the gradients of two samples. It is about 0.6 for one class, 0.1 for two, and 0.02 for ten."""
_MAX_UPDATE_COSINE = 0.97
"""Between the worker's update and the fleet's. IID samples also share a gradient while a large bias is learned."""
_MIN_COSINE_COUNT = 8


class SingleClassDetector:
    """Observes a BatchNorm layer's bias for one round, from its current value until `close`."""

    def __init__(self, bias: Tensor) -> None:
        self._bias = bias
        self._start = self._copy_bias()
        self._update = torch.zeros_like(self._start)
        self._previous_gradient: Tensor | None = None
        self._cosines: list[Tensor] = []
        register_hook: Callable[..., Any] = bias.register_hook
        self._hook = register_hook(self._record_gradient)

    def close(self) -> None:
        """Stops observing the gradients."""
        self._hook.remove()

    def discard_gradients(self) -> None:
        """Call after calibration, in which an error of the committed buffers gives all samples one gradient."""
        self._previous_gradient = None
        self._cosines.clear()

    def finish_round(self) -> bool:
        """Call on the local model. Returns whether the round had enough batches, and has changed the bias."""
        self.close()
        self._update = self._copy_bias() - self._start
        return len(self._cosines) >= _MIN_COSINE_COUNT and bool(self._update.any() and self._update.isfinite().all())

    def has_single_class(self, batch_size: float) -> bool:
        """Call on the next round's start. Returns whether the samples share a gradient that the fleet does not."""
        cosines = torch.stack(self._cosines) if self._cosines else torch.empty(0)
        cosines = cosines[cosines.isfinite()]
        # A batch that opposes the previous one has another class, however rare.
        if len(cosines) < _MIN_COSINE_COUNT or cosines.min() < 0:
            return False
        shared_variance = batch_size * _MIN_SAMPLE_CORRELATION
        min_batch_cosine = shared_variance / (shared_variance + 1 - _MIN_SAMPLE_CORRELATION)
        update_cosine = _compute_cosine(self._update, self._copy_bias() - self._start)
        return bool(cosines.mean() > min_batch_cosine and update_cosine < _MAX_UPDATE_COSINE)

    def _copy_bias(self) -> Tensor:
        return self._bias.detach().to("cpu", torch.float32, copy=True)

    def _record_gradient(self, gradient: Tensor | None) -> None:
        if gradient is None:
            return
        gradient = gradient.detach().to(torch.float32, copy=True)
        if self._previous_gradient is not None:
            self._cosines.append(_compute_cosine(gradient, self._previous_gradient))
        self._previous_gradient = gradient


def _compute_cosine(first: Tensor, second: Tensor) -> Tensor:
    """Returns NaN if either vector is zero."""
    cosine: Tensor = (first * second).sum() / (first.norm() * second.norm())
    return cosine
