"""Averages the values of `Worker.log_metrics` over a round, and reads the device only at its end."""

import math
from collections import defaultdict
from collections.abc import Mapping
from numbers import Real

import torch
from torch import Tensor

from pullpush.errors import ConfigError
from pullpush.protocol.training_metrics import LEARNING_RATE, MAX_METRIC_COUNT, MAX_NAME_BYTES, is_valid_name

_MAX_PENDING_COUNT = 1024


class _Mean:
    """The mean of the finite values of one name. A skipped step under mixed precision can have an infinite loss."""

    def __init__(self) -> None:
        self._pending = defaultdict[torch.device, list[Tensor]](list)
        self._totals: dict[torch.device, Tensor] = {}
        """The sum and the count on each device."""

    def add_value(self, value: Tensor) -> None:
        pending = self._pending[value.device]
        pending.append(value)
        if len(pending) >= _MAX_PENDING_COUNT:
            self._reduce_pending(value.device)

    def _reduce_pending(self, device: torch.device) -> None:
        values = torch.stack(self._pending.pop(device))
        is_finite = values.isfinite()
        totals = torch.stack([values.where(is_finite, 0).sum(), is_finite.sum()])
        self._totals[device] = self._totals.get(device, 0) + totals

    def compute_mean(self) -> float:
        for device in list(self._pending):
            self._reduce_pending(device)
        total, count = map(sum, zip(*(totals.tolist() for totals in self._totals.values()), strict=True))
        return float(total / count) if count else math.nan


class LoggedMetrics:
    """The values logged since the last `take_means`."""

    def __init__(self) -> None:
        self._means: dict[str, _Mean] = {}

    def add_values(self, values: Mapping[str, Tensor | float]) -> None:
        """Copies each value on its device. Raises ConfigError for a bad name or value, or for too many names."""
        for name, value in values.items():
            if name not in self._means:
                self._check_name(name)
            if isinstance(value, Real):
                value = torch.tensor(float(value), dtype=torch.float32, device="cpu")
            if not isinstance(value, Tensor) or value.numel() != 1:
                found = f"shape {list(value.shape)}" if isinstance(value, Tensor) else f"type {type(value).__name__}"
                raise ConfigError(f"log_metrics: {name!r} has {found}; expected a number or a tensor of one element")
            self._means.setdefault(name, _Mean()).add_value(value.detach().reshape(()).to(torch.float32, copy=True))

    def _check_name(self, name: str) -> None:
        if not is_valid_name(name):
            raise ConfigError(f"log_metrics: the name {name!r} is not printable text of 1 to {MAX_NAME_BYTES} bytes")
        if len({*self._means, name, LEARNING_RATE}) > MAX_METRIC_COUNT:
            raise ConfigError(f"log_metrics: {name!r} exceeds the limit of {MAX_METRIC_COUNT - 1} names in one round")

    def take_means(self, learning_rate_sums: Mapping[str, float], step_count: int) -> dict[str, float]:
        """Returns the finite means and, if anything was logged, the highest mean learning rate. Reads the device."""
        means = {name: mean.compute_mean() for name, mean in self._means.items()}
        self._means = {}
        if means and step_count:
            means.setdefault(LEARNING_RATE, max(learning_rate_sums.values(), default=0.0) / step_count)
        return {name: float(f"{mean:.6g}") for name, mean in means.items() if math.isfinite(mean)}
