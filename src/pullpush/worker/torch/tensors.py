"""Lists and describes a module's tensors, and converts them to arrays."""

from collections.abc import Mapping
from typing import Any

import ml_dtypes
import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.utils.weak import WeakTensorKeyDictionary

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array, Kind, Layout, TensorSpec, remove_compile_prefixes

_device_numbers = WeakTensorKeyDictionary()
"""The version and the value of each tensor that `read_number` has read."""


class TensorsByName(dict[str, Tensor]):
    """Also finds a tensor under a stored name that has compile prefixes."""

    def __missing__(self, stored_name: str) -> Tensor:
        if (name := remove_compile_prefixes(stored_name)) not in self:
            raise KeyError(stored_name)
        return self[name]


def get_tensors(model: nn.Module) -> dict[str, Tensor]:
    """Returns the live entries of the state dict, under the names that they have without `torch.compile`."""
    entries = model.state_dict(keep_vars=True).items()
    return TensorsByName({remove_compile_prefixes(name): tensor for name, tensor in entries})


def is_parameter(tensor: Tensor) -> bool:
    """Also accepts a plain leaf tensor that requires a gradient, as in a module from `torch.jit.load`."""
    return isinstance(tensor, nn.Parameter) or (tensor.requires_grad and tensor.is_leaf)


def describe_tensors(tensors: Mapping[str, Tensor]) -> tuple[TensorSpec, ...]:
    """Returns the specs of a state dict. Raises ConfigError for an entry that cannot be synchronized."""
    specs = []
    specs_by_storage: dict[object, TensorSpec] = {}
    for name, tensor in tensors.items():
        if not isinstance(tensor, Tensor) or tensor.layout != torch.strided or tensor.is_meta:
            raise ConfigError(f"state dict entry {name!r} is not a dense tensor with data, so it cannot be averaged")
        if hasattr(tensor, "device_mesh"):
            raise ConfigError(f"{name!r} is sharded (FSDP or tensor parallelism); use DistributedDataParallel")
        if nn.parameter.is_lazy(tensor):
            raise ConfigError(f"{name!r} is uninitialized; run one forward pass before creating the Worker")
        kind: Kind = "buffer"
        if is_parameter(tensor):
            kind = "parameter" if tensor.requires_grad else "constant"
        dtype = str(tensor.dtype).removeprefix("torch.")
        shape = tuple(tensor.shape)
        storage_key: object = id(tensor)  # Empty tensors share a data pointer without being tied.
        if tensor.numel() > 0:
            storage_key = (tensor.device, tensor.data_ptr(), dtype, shape, tensor.stride())
        allows_infinity = kind == "buffer" and tensor.is_floating_point() and bool(tensor.isinf().any())
        spec = TensorSpec(name, dtype, shape, kind, allows_infinity=allows_infinity)
        first_spec = specs_by_storage.setdefault(storage_key, spec)
        specs.append(spec if first_spec is spec else replace(first_spec, name=name, tied_to=first_spec.name))
    return Layout(specs).specs


def list_optimizer_parameters(optimizer: torch.optim.Optimizer) -> list[Tensor]:
    """Returns the parameters of all of the optimizer's groups."""
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def read_number(value: float | Tensor) -> float:
    """Reads a tensor on a device only after it has changed, because each read makes the host wait for the device."""
    if not isinstance(value, Tensor) or value.is_cpu:
        return float(value)
    if value not in _device_numbers or _device_numbers[value][0] != value._version:
        _device_numbers[value] = value._version, float(value)
    return float(_device_numbers[value][1])


def get_learning_rate(group: Mapping[str, Any]) -> float:
    """Returns the learning rate of a parameter group, or zero if its optimizer has none."""
    rate = group.get("lr")
    return 0.0 if rate is None else read_number(rate)


def convert_to_array(tensor: Tensor) -> Array:
    """Returns the tensor's values as an array, which shares the memory of a CPU tensor."""
    if tensor.dtype == torch.bfloat16:
        array: Array = tensor.detach().view(torch.int16).numpy(force=True).view(ml_dtypes.bfloat16)
        return array
    return tensor.numpy(force=True)


def convert_to_arrays(tensors: Mapping[str, Tensor]) -> dict[str, Array]:
    """Applies `convert_to_array` to each entry of a state dict. Buffers are copied, or they could not be resized."""
    return {
        name: convert_to_array(tensor if is_parameter(tensor) else tensor.clone()) for name, tensor in tensors.items()
    }


def convert_to_tensor(array: Array) -> Tensor:
    """Returns a tensor that shares the memory of a writable array."""
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)
