"""Lets SyncBatchNorm use the fleet's statistics, with the batch of all ranks of a worker as its batch."""

from collections.abc import Callable

from torch import Tensor, distributed, nn
from torch.nn.modules import _functions
from torch.nn.modules.batchnorm import _BatchNorm


class _RedirectableSyncBatchNorm(nn.SyncBatchNorm):
    """Calls `functional.batch_norm`, which can be redirected; the handler then synchronizes the ranks."""

    forward = _BatchNorm.forward


def get_redirectable_bases(layer_class: type[nn.Module]) -> tuple[type[nn.Module], ...]:
    """Returns the bases of a class that acts as `layer_class`, but normalizes through `functional.batch_norm`."""
    if layer_class is nn.SyncBatchNorm:
        return (_RedirectableSyncBatchNorm,)
    if issubclass(layer_class, nn.SyncBatchNorm):
        return layer_class, _RedirectableSyncBatchNorm  # A subclass's `super().forward` reaches the second.
    return (layer_class,)


def create_synchronized_function(layer: nn.Module) -> Callable[..., Tensor] | None:
    """Returns a replacement of `functional.batch_norm` in training mode, if `layer` spans several ranks."""
    if not (isinstance(layer, nn.SyncBatchNorm) and distributed.is_available() and distributed.is_initialized()):
        return None
    group = layer.process_group or distributed.group.WORLD
    rank_count = distributed.get_world_size(group)

    def normalize(
        inputs: Tensor, mean: Tensor, variance: Tensor, gain: Tensor, bias: Tensor, _: bool, rate: float, epsilon: float
    ) -> Tensor:
        apply: Callable[..., Tensor] = _functions.SyncBatchNorm.apply
        return apply(inputs, gain, bias, mean, variance, epsilon, rate, group, rank_count)

    return normalize if rank_count > 1 else None
