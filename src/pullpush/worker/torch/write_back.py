"""Refuses a wrapper or a loop that moves the weights toward an earlier value of theirs, after `optimizer.step()`.

A decay toward earlier weights, as in FedProx, is allowed up to MAX_UNDONE_FRACTION of the distance per step.
"""

import torch
from torch import Tensor
from torch.optim import Optimizer

from pullpush.errors import ConfigError
from pullpush.worker.torch.tensors import list_optimizer_parameters
from pullpush.worker.torch.weight_copies import MAX_UNDONE_FRACTION, WRITE_BACK_CONSEQUENCE

_SAMPLE_SIZE = 48
_HISTORY_LENGTH = 8192
"""The number of samples kept. An older copy is nearly equal on all workers, so it keeps them synchronized."""
_MAX_CHECKED_COUNT = 16
"""The changes to check per round. A write-back is among the largest, and a loop that clamps makes a change in every
step.
"""
_MIN_CHANGED_COUNT = 8
_MAX_RELATIVE_ERROR = 1e-3
_MAX_ROUNDING_FRACTION = 0.14
"""If the rounding error exceeds this fraction of a change, the change's direction is unknown."""
_MIN_ROLLBACK_FRACTION = 0.95


class WriteBackDetector:
    """Samples the weights after each step and each batch. The samples stay on the device until the round's end.

    Clamps, normalization and weight decay move in other directions, and a rollback moves the whole way, so they pass.
    So does a decay toward earlier weights (L2-SP, FedProx), which moves at most MAX_UNDONE_FRACTION of the way.
    """

    def __init__(self, optimizer: Optimizer) -> None:
        trainable = [parameter for parameter in list_optimizer_parameters(optimizer) if parameter.requires_grad]
        # The last large tensor has dense gradients, unlike an embedding. More tensors would cost time in every step.
        candidates = [*reversed(trainable), torch.zeros(1)]
        self._parameter = max(candidates, key=lambda parameter: min(parameter.numel(), _SAMPLE_SIZE))
        count = min(self._parameter.numel(), _SAMPLE_SIZE)
        self._indices = torch.arange(count) * self._parameter.numel() // count
        self._history = torch.zeros(0, count, dtype=torch.float32, device="cpu")
        self._samples: list[Tensor] = []
        self._batch_samples: dict[int, Tensor] = {}
        """The weights at the end of a batch, by the index of its last step's sample."""
        self.record_weights()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def record_weights(self) -> None:
        """Call after each step, and after the worker has replaced the weights."""
        self._samples.append(self._sample_weights())

    def record_batch(self) -> None:
        """Call after each batch that had a step."""
        self._batch_samples[len(self._samples) - 1] = self._sample_weights()

    def check_weights(self) -> None:
        """Call at a round's end. Raises ConfigError if a change after one of its steps was a write-back."""
        if not self._batch_samples:
            return
        history = torch.cat([self._history, _join_samples(self._samples)])
        step_indices = [len(self._history) + index for index in self._batch_samples]
        changes = _join_samples(list(self._batch_samples.values())) - history[step_indices]
        sizes = changes.norm(dim=1) * (changes.count_nonzero(dim=1) >= _MIN_CHANGED_COUNT)
        epsilon = torch.finfo(self._parameter.dtype).eps
        for index in sizes.argsort(descending=True)[:_MAX_CHECKED_COUNT].tolist():
            if sizes[index] > 0:
                _check_change(changes[index], history[: step_indices[index] + 1], epsilon)
        self._history = history[-_HISTORY_LENGTH:]
        self._samples = []
        self._batch_samples = {}

    def _sample_weights(self) -> Tensor:
        if self._indices.device != self._parameter.device:
            self._indices = self._indices.to(self._parameter.device)
        return self._parameter.detach().take(self._indices)


def _join_samples(samples: list[Tensor]) -> Tensor:
    """Returns a row for each sample, on the CPU. The script may have moved or cast the model after the first."""
    return torch.stack([sample.to(samples[-1]) for sample in samples]).to("cpu", torch.float32)


def _check_change(change: Tensor, history: Tensor, epsilon: float) -> None:
    """Raises ConfigError if `change`, added to the last row of `history`, interpolates toward an earlier row."""
    rounding_error = epsilon / 2 * history[-1].norm()
    if rounding_error > _MAX_ROUNDING_FRACTION * change.norm():
        return
    # The first path leads to zero, where weight decay points.
    paths = torch.cat([torch.zeros_like(history[:1]), history[:-1]]) - history[-1]
    fractions = paths @ change / paths.square().sum(dim=1)
    errors = (fractions[:, None] * paths - change).norm(dim=1)
    is_match = (fractions > 0) & (errors < _MAX_RELATIVE_ERROR * change.norm() + rounding_error)
    if not is_match.any() or is_match[0]:
        return
    if fractions[is_match].min() > MAX_UNDONE_FRACTION and fractions[is_match].max() < _MIN_ROLLBACK_FRACTION:
        fraction = fractions[is_match][errors[is_match].argmin()]
        raise ConfigError(
            f"after optimizer.step(), the loop or a wrapper moved the weights {fraction:.0%} of the way back to an "
            f"earlier copy, {WRITE_BACK_CONSEQUENCE}"
        )
