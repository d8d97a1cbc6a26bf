"""Lets the launcher's first run of a script train a few batches, if that may give empty buffers their shapes."""

import os
from collections.abc import Mapping

import torch
from torch import Tensor

from pullpush.worker.environment import INITIAL_MODEL_VARIABLE
from pullpush.worker.torch.tensors import is_parameter

_MAX_BATCH_COUNT = 8


class ShapeTrial:
    """Quantization observers, for one, start empty. Round 0 must already have their final shapes."""

    def __init__(self, tensors: Mapping[str, Tensor]) -> None:
        self._initial_values = {name: tensor.detach().to("cpu", copy=True) for name, tensor in tensors.items()}
        self._call_count = 0

    @staticmethod
    def is_needed(tensors: Mapping[str, Tensor]) -> bool:
        """Returns whether this is the launcher's first run, and the model has an empty buffer."""
        return bool(os.environ.get(INITIAL_MODEL_VARIABLE)) and _has_empty_buffer(tensors)

    @torch.no_grad()
    def count_batch(self, tensors: Mapping[str, Tensor]) -> bool:
        """Call before each batch. Returns True at the end, when each tensor that kept its shape has its first value."""
        self._call_count += 1
        if _has_empty_buffer(tensors) and self._call_count <= _MAX_BATCH_COUNT:
            return False
        for name, value in self._initial_values.items():
            if tensors[name].shape == value.shape:
                tensors[name].copy_(value)
        return True


def _has_empty_buffer(tensors: Mapping[str, Tensor]) -> bool:
    return any(tensor.numel() == 0 and not is_parameter(tensor) for tensor in tensors.values())
