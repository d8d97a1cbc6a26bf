"""Drops the calls after which the loop restores a layer's buffers.

A redirected call writes no buffer, so restoring one would change nothing. In a watched batch, each call therefore
raises one variance by its last bit. A compiled call cannot, so its restoration is refused if the layer's counter shows
it. See journal/bugs/wrong-1050-momentum-between-batches.md.
"""

import inspect
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn.modules.batchnorm import _BatchNorm

from pullpush.errors import ConfigError
from pullpush.worker.torch.normalizer import Normalizer
from pullpush.worker_status import record_error


class RestorationWatcher:
    """Watches a round's first batch, and all batches after one with a restoration.

    After a batch with another number of calls, it also watches until that number has occurred again.
    """

    def __init__(self, modules: Sequence[Any], normalizers: Sequence[Normalizer]) -> None:
        self._normalizers = normalizers
        self._layers = [_WatchedLayer(*pair) for pair in zip(modules, normalizers, strict=True)]
        self._has_restoration = False
        self._checked_counts = {0, 1}
        self._unchecked_counts: set[int] = set()
        self._set_watching(True)
        # A subclass's own `forward` need not count its calls.
        self._counted_layers = [
            (module, normalizer)
            for module, normalizer in zip(modules, normalizers, strict=True)
            if inspect.getattr_static(type(module), "forward") is _BatchNorm.forward
            and module.num_batches_tracked is not None
        ]
        self._first_counts = self._read_counters()
        self._count_versions = [normalizer.batch_count._version for _, normalizer in self._counted_layers]

    def finish_batch(self) -> None:
        """Call after each batch, before its moments are taken from the normalizers."""
        if self._counted_layers:
            self._check_compiled_calls()
        call_count = max([normalizer.eager_batch_count for normalizer in self._normalizers])
        if self._is_watching:
            self._has_restoration |= sum(layer.finish_batch() for layer in self._layers) > 0
            self._checked_counts.add(call_count)
            self._set_watching(self._has_restoration or not self._unchecked_counts <= self._checked_counts)
        elif call_count not in self._checked_counts:
            self._unchecked_counts.add(call_count)
            self._set_watching(True)

    def _read_counters(self) -> Tensor:
        counters = [module._buffers["num_batches_tracked"] for module, _ in self._counted_layers]
        return torch.stack([counter.to(counters[0].device) for counter in counters]) if counters else torch.empty(0)

    def _check_compiled_calls(self) -> None:
        """Raises ConfigError if the round's first batch has more measured calls than a layer's counter has gained."""
        call_counts = [normalizer.batch_count for _, normalizer in self._counted_layers]
        if [count._version for count in call_counts] != self._count_versions:
            gains = self._read_counters() - self._first_counts
            if ((gains >= 0) & (gains < torch.stack([count[0].to(gains.device) for count in call_counts]))).any():
                error = ConfigError(
                    "the loop restored the buffers of a compiled BatchNorm layer after a forward pass, but the worker "
                    "cannot remove a compiled call from the fleet's statistics; set the layers' momentum to 0 during "
                    "that pass instead, or call the uncompiled model for it"
                )
                record_error(error)  # A trainer's loop receives it.
                raise error
        self._counted_layers = []

    def _set_watching(self, is_watching: bool) -> None:
        self._is_watching = is_watching
        for normalizer, layer in zip(self._normalizers, self._layers, strict=True):
            normalizer.before_measurement = layer.record_call if is_watching else None


class _WatchedLayer:
    def __init__(self, module: Any, normalizer: Normalizer) -> None:
        self._module = module
        self._normalizer = normalizer
        self._snapshots: dict[float, tuple[Tensor, int]] = {}
        """The eager averages and their call count, by the first variance at that time."""
        self._marker = 0.0
        self._has_restoration = False

    def record_call(self) -> None:
        """Call before a measured eager call. It waits for the device."""
        variance, normalizer = self._review_variance(), self._normalizer
        self._snapshots[float(variance)] = torch.stack(normalizer.eager_averages), normalizer.eager_batch_count
        self._marker = float(variance.nextafter_(torch.full_like(variance, torch.inf)))

    def finish_batch(self) -> bool:
        """Removes the marker, and returns whether the loop has restored the buffers in this round."""
        if self._snapshots:
            if float(variance := self._review_variance()) == self._marker:
                variance.fill_(next(iter(self._snapshots)))
            self._snapshots = {}
        return self._has_restoration

    def _review_variance(self) -> Tensor:
        """Returns a view of the first variance. If it has an earlier value, the averages return to that time."""
        variance: Tensor = self._module._buffers["running_var"].data[:1]
        if self._snapshots and (value := float(variance)) != self._marker and value in self._snapshots:
            averages, self._normalizer.eager_batch_count = self._snapshots[value]
            for target, source in zip(self._normalizer.eager_averages, averages, strict=True):
                target.copy_(source)
            self._marker, self._has_restoration = value, True
        return variance
