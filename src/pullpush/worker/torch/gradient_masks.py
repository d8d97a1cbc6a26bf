"""Finds the weights whose gradients the script masks. See journal/bugs/wrong-1330-gradient-mask.md."""

from collections.abc import Iterable
from functools import partial

import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle, unserializable_hook


class GradientMasks:
    """Compares each weight's gradient with autograd's, in the first step of a round in which that is not zero."""

    def __init__(self) -> None:
        self.unmasked_weights: set[Tensor] = set()
        """The weights whose gradient the script has left without further zeros."""
        self.hooks: dict[Tensor, RemovableHandle] = {}
        """The hook of each weight that awaits `compare_gradient`."""
        self._nonzero_masks: dict[Tensor, Tensor] = {}

    def observe_weights(self, weights: Iterable[Tensor]) -> None:
        """Forgets the earlier results. A weight that is frozen now, or has a hook of the script, counts as masked."""
        for hook in self.hooks.values():
            hook.remove()
        self.unmasked_weights, self._nonzero_masks = set(), {}
        self.hooks = {
            weight: weight.register_hook(unserializable_hook(partial(self._record_gradient, weight)))
            for weight in weights
            if weight.requires_grad and not weight._backward_hooks
        }

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def compare_gradient(self, weight: Tensor, gradient: Tensor) -> None:
        """Call before the step of a weight in `hooks`. It waits for the device."""
        is_nonzero = self._nonzero_masks.pop(weight, None)
        if is_nonzero is not None and not is_nonzero.any():  # It shows no mask, as behind a head that starts at zero.
            return
        self.hooks.pop(weight).remove()
        if is_nonzero is not None and not (is_nonzero > gradient.bool()).any():
            self.unmasked_weights.add(weight)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _record_gradient(self, weight: Tensor, gradient: Tensor | None) -> None:
        if gradient is not None and not torch._C._are_functorch_transforms_active():
            is_nonzero = gradient.detach().bool()
            self._nonzero_masks[weight] = is_nonzero | self._nonzero_masks.get(weight, is_nonzero)
