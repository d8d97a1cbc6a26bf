"""Detects a shard that one class dominates, without its labels: see journal/bugs/wrong-32-site-brightness.md."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch import Tensor

from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask
from pullpush.algorithm.kernels import Doubles

_MIN_SAMPLE_CORRELATION = 0.3
"""The correlation between two samples' gradients that indicates one class. It is about 0.6 for one class, 0.1 for two,
and 0.02 for ten.
"""
_MAX_UPDATE_COSINE = 0.97
"""The largest cosine between the worker's update and the fleet's, since IID samples also share a gradient while a large
bias is learned.
"""
_MIN_COSINE_COUNT = 8


@dataclass
class Observation:
    """One round of the BatchNorm layers' biases."""

    start: Doubles
    update: Doubles
    has_shared_gradient: Mask
    """For each layer, whether the samples shared a gradient."""
    round_number: int = -1
    """The observed round, or -1 until a round has had enough batches and has changed a bias."""


class SingleClassDetector:
    """Observes one round, and decides at the start of the next. `biases` has None for a layer without a bias."""

    def __init__(self, channels: ChannelMap) -> None:
        self._channels = channels
        start, update = np.zeros((2, channels.total_count))
        self.observation = Observation(start, update, np.zeros(len(channels.counts), np.bool_))
        self._recorders: dict[int, _CosineRecorder] = {}

    def begin_round(self, round_number: int, biases: Sequence[Tensor | None]) -> bool | None:
        """Returns whether the last round's samples shared a gradient that the fleet did not, or None if unobserved."""
        self.close()
        observation = self.observation
        values = self._read_biases(biases)
        if observation.round_number == round_number - 1:
            updates = self._channels.split_layers(np.stack([observation.update, values - observation.start]))
            cosines = np.array([float(_compute_cosine(*torch.from_numpy(pair))) for pair in updates])
            return bool((observation.has_shared_gradient & (cosines < _MAX_UPDATE_COSINE)).any())
        observation.start, observation.round_number = values, -1
        for index, bias in enumerate(biases):
            if bias is not None and bias.requires_grad:
                self._recorders[index] = _CosineRecorder(bias)
        return None

    def discard_gradients(self) -> None:
        """Call after calibration, in which an error of the committed buffers gives all samples one gradient."""
        for recorder in self._recorders.values():
            recorder.previous_gradient = None
            recorder.cosines.clear()

    def finish_round(self, round_number: int, biases: Sequence[Tensor | None], batch_sizes: Doubles) -> None:
        """Completes the observation. Call it while `biases` hold the local model."""
        if not self._recorders:
            return
        observation = self.observation
        observation.update = self._read_biases(biases) - observation.start
        observation.has_shared_gradient[:] = False
        updates = self._channels.split_layers(observation.update)
        for index, recorder in self._recorders.items():
            if (
                len(recorder.cosines) >= _MIN_COSINE_COUNT
                and updates[index].any()
                and np.isfinite(updates[index]).all()
            ):
                observation.round_number = round_number
                observation.has_shared_gradient[index] = recorder.has_shared_gradient(float(batch_sizes[index]))
        self.close()

    def close(self) -> None:
        """Stops observing the gradients."""
        while self._recorders:
            self._recorders.popitem()[1].hook.remove()

    def _read_biases(self, biases: Sequence[Tensor | None]) -> Doubles:
        values = np.zeros(self._channels.total_count)
        for part, bias in zip(self._channels.split_layers(values), biases, strict=True):
            if bias is not None:
                part[:] = bias.detach().cpu().double().numpy()
        return values


class _CosineRecorder:
    """Records the cosine between each two consecutive gradients of a bias."""

    def __init__(self, bias: Tensor) -> None:
        self.previous_gradient: Tensor | None = None
        self.cosines: list[Tensor] = []
        register_hook: Callable[..., Any] = bias.register_hook
        self.hook = register_hook(self._record_gradient)

    def has_shared_gradient(self, batch_size: float) -> bool:
        cosines = torch.stack(self.cosines)
        cosines = cosines[cosines.isfinite()]
        # A batch that opposes the previous one has another class, however rare.
        if len(cosines) < _MIN_COSINE_COUNT or cosines.min() < 0:
            return False
        shared_variance = batch_size * _MIN_SAMPLE_CORRELATION
        return bool(cosines.mean() > shared_variance / (shared_variance + 1 - _MIN_SAMPLE_CORRELATION))

    def _record_gradient(self, gradient: Tensor | None) -> None:
        if gradient is None:
            return
        gradient = gradient.detach().to(torch.float32, copy=True)
        if self.previous_gradient is not None:
            self.cosines.append(_compute_cosine(gradient, self.previous_gradient))
        self.previous_gradient = gradient


def _compute_cosine(first: Tensor, second: Tensor) -> Tensor:
    """Returns NaN if either vector is zero."""
    cosine: Tensor = (first * second).sum() / (first.norm() * second.norm())
    return cosine
