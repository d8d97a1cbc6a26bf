"""Stores nested containers of tensors and numbers as named arrays, without a pickle."""

import json
from collections import deque
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array

_STRUCTURE_NAME = "structure"
_MAX_STRUCTURE_BYTES = 2**25
"""Limits the JSON, which can take 20 times its size when decoded. The largest model, with five states per tensor, needs
13 MB.
"""
_CONTAINER_CLASSES = {"list": list, "tuple": tuple}
_CPU = torch.device("cpu")


def flatten_state(state: Any, *, copy: bool = True) -> dict[str, Array]:
    """Returns each tensor's bytes, and the rest as JSON. Raises ConfigError for a value of another type."""
    tensors: list[Tensor] = []
    arrays: dict[str, Array] = {
        _STRUCTURE_NAME: np.frombuffer(json.dumps(_encode_value(state, tensors)).encode(), np.uint8)
    }
    for index, tensor in enumerate(tensors):
        values = tensor.to("cpu", copy=copy).resolve_conj().resolve_neg().contiguous()
        arrays[str(index)] = values.as_strided([values.numel()], [1]).view(torch.uint8).numpy()
    return arrays


def unflatten_state(arrays: Mapping[str, Array], device: torch.device = _CPU) -> Any:
    """Inverts `flatten_state`. `arrays` may be a hostile worker's.

    A state stores only each tensor's device type. The tensor goes to `device` if that has this type.
    """
    if (size := arrays[_STRUCTURE_NAME].nbytes) > _MAX_STRUCTURE_BYTES:
        raise ValueError(f"the structure has {size} bytes; the limit is {_MAX_STRUCTURE_BYTES}")
    return _decode_value(json.loads(arrays[_STRUCTURE_NAME].tobytes()), dict(arrays), device)


def _encode_value(value: Any, tensors: list[Tensor]) -> Any:
    if value is None or isinstance(value, bool | int | float | str):
        return value
    if isinstance(value, Tensor) and value.is_sparse:
        return ["sparse", _encode_value([value._indices(), value._values(), [*value.shape]], tensors)]
    if isinstance(value, Tensor):
        # The order of the dimensions in memory decides the order in which a kernel sums.
        order = sorted(range(value.dim()), key=value.stride().__getitem__, reverse=True)
        name = str(len(tensors))
        tensors.append(values := value.detach().permute(order))
        return ["tensor", name, str(value.dtype).removeprefix("torch."), [*values.shape], order, value.device.type]
    if isinstance(value, dict):
        return ["dict", _encode_value(list(value.items()), tensors)]
    if isinstance(value, deque):
        return ["deque", _encode_value(list(value), tensors), value.maxlen]
    if type(value) in _CONTAINER_CLASSES.values():
        return [type(value).__name__, *(_encode_value(member, tensors) for member in value)]
    raise ConfigError(f"the optimizer's state holds a value of type {type(value).__name__}, which needs a pickle")


def _decode_value(value: Any, arrays: dict[str, Array], device: torch.device) -> Any:
    """Decodes `value`, and removes each used array so that repeated references cannot multiply a state's size."""
    match value:
        case ["tensor", name, dtype, shape, order, device_type]:
            content = torch.empty(arrays[name].shape, dtype=torch.uint8)
            content.numpy()[:] = arrays.pop(name)
            tensor = content.view(vars(torch)[dtype]).view(shape)
            return tensor.permute(np.argsort(order).tolist()).to(device if device.type == device_type else device_type)
        case ["sparse", parts]:
            return torch.sparse_coo_tensor(*_decode_value(parts, arrays, device), check_invariants=True)
        case ["dict", items]:
            return dict(_decode_value(items, arrays, device))
        case ["deque", members, max_length]:
            return deque(_decode_value(members, arrays, device), max_length)
        case [class_name, *members]:
            return _CONTAINER_CLASSES[class_name](_decode_value(member, arrays, device) for member in members)
    return value
