"""Moves a module's tensors to and from the flat arrays."""

from collections.abc import Iterable, Mapping
from typing import Any

import ml_dtypes
import numpy as np
import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array, Kind, Layout, TensorSpec, remove_compile_prefixes
from pullpush.worker.round_arrays import RoundArrays


class _TensorsByName(dict[str, Tensor]):
    """Also finds a tensor under a stored name that has compile prefixes."""

    def __missing__(self, stored_name: str) -> Tensor:
        if (name := remove_compile_prefixes(stored_name)) not in self:
            raise ConfigError(
                f"state dict entry {name!r} was removed or renamed after Worker(), so it cannot be synchronized; apply "
                "torch.nn.utils.prune and parametrizations before creating the Worker"
            )
        return self[name]


def get_tensors(model: nn.Module) -> dict[str, Tensor]:
    """Returns the live entries of the state dict, under the names that they have without `torch.compile`."""
    entries = model.state_dict(keep_vars=True).items()
    return _TensorsByName({remove_compile_prefixes(name): tensor for name, tensor in entries})


def is_parameter(tensor: Tensor) -> bool:
    """Returns whether `tensor` is a Parameter, or a leaf that requires a gradient as after `torch.jit.load`."""
    return isinstance(tensor, nn.Parameter) or (tensor.requires_grad and tensor.is_leaf)


def describe_tensors(tensors: Mapping[str, Tensor], as_buffers: Iterable[Tensor] = ()) -> tuple[TensorSpec, ...]:
    """Returns the specs of a state dict. Raises ConfigError for an entry that cannot be synchronized."""
    specs = []
    buffer_ids = set(map(id, as_buffers))
    specs_by_storage: dict[object, TensorSpec] = {}
    for name, tensor in tensors.items():
        if not isinstance(tensor, Tensor) or tensor.layout != torch.strided or tensor.is_meta:
            raise ConfigError(f"state dict entry {name!r} is not a dense tensor with data, so it cannot be averaged")
        if nn.parameter.is_lazy(tensor):
            raise ConfigError(f"{name!r} is uninitialized; run one forward pass before creating the Worker")
        kind: Kind = "buffer"
        if is_parameter(tensor) and id(tensor) not in buffer_ids:
            kind = "parameter" if tensor.requires_grad else "constant"
        dtype = str(tensor.dtype).removeprefix("torch.")
        shape = tuple(tensor.shape)
        storage_key: object = name  # Empty tensors share a data pointer without being tied.
        if tensor.numel() > 0:
            storage_key = (tensor.device, tensor.data_ptr(), dtype, shape, tensor.stride())
        first_spec = specs_by_storage.setdefault(storage_key, TensorSpec(name, dtype, shape, kind))
        if first_spec.name == name:
            specs.append(first_spec)
        else:
            specs.append(TensorSpec(name, dtype, shape, first_spec.kind, tied_to=first_spec.name))
    return Layout(specs).specs


def list_optimizer_parameters(optimizer: torch.optim.Optimizer) -> list[Tensor]:
    """Returns the parameters of all of the optimizer's groups."""
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def get_learning_rate(group: Mapping[str, Any]) -> float:
    """Returns the learning rate of a parameter group, or zero if its optimizer has none."""
    return float(group.get("lr") or 0)


def convert_to_array(tensor: Tensor) -> Array:
    """Returns the tensor's values as an array, which shares the memory of a CPU tensor."""
    if tensor.dtype == torch.bfloat16:
        array: Array = tensor.detach().view(torch.int16).numpy(force=True).view(ml_dtypes.bfloat16)
        return array
    return tensor.numpy(force=True)


def convert_to_arrays(tensors: Mapping[str, Tensor]) -> dict[str, Array]:
    """Applies `convert_to_array` to each entry of a state dict."""
    return {name: convert_to_array(tensor) for name, tensor in tensors.items()}


def convert_to_tensor(array: Array) -> Tensor:
    """Returns a tensor that shares the memory of a writable array."""
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)


def _copy_values(target: Tensor, source: Tensor) -> None:
    if not (_is_flat(target) and _is_flat(source) and target.data_ptr() == source.data_ptr()):
        target.copy_(source)


def _is_flat(tensor: Tensor) -> bool:
    """Returns whether `tensor` could be a view of a flat array."""
    return tensor.is_cpu and tensor.dtype == torch.float32 and tensor.is_contiguous()


def _owns_memory(parameter: Tensor) -> bool:
    """Returns whether no other tensor or process uses its storage. One use is the storage's Python object."""
    storage = parameter.untyped_storage()
    return torch._C._storage_Use_Count(storage._cdata) == 2 and not storage.is_shared()


@torch.no_grad()
def load_start(model: nn.Module, arrays: RoundArrays, *, shares_memory: bool = False) -> None:
    """Copies the flat arrays into the module, in place, so that ties and the optimizer's references hold.

    With `shares_memory`, a parameter becomes a view of `arrays.parameters` if nothing else can notice that.
    """
    tensors = get_tensors(model)
    for spec in arrays.layout.specs:
        if spec.tied_to is not None:
            continue
        tensor, values = tensors[spec.name], convert_to_tensor(arrays.tensors[spec.name])
        _copy_values(tensor, values)
        if spec.kind != "parameter":
            continue
        if tensor.element_size() < 4:  # Rounding to a narrow dtype must not count as an update.
            convert_to_tensor(arrays.layout.get_view(spec, arrays.consensus.start)).copy_(tensor)
        elif shares_memory and type(tensor) is nn.Parameter and _is_flat(tensor):
            torch.autograd.graph.increment_version(tensor)  # The shared array may have changed.
            if tensor.data_ptr() != values.data_ptr() and _owns_memory(tensor):
                tensor.data = values.as_strided(tensor.shape, tensor.stride())


@torch.no_grad()
def store_local_model(model: nn.Module, arrays: RoundArrays) -> None:
    """Copies the module's parameters and buffers into the flat arrays."""
    tensors = get_tensors(model)
    synchronized_ids = {id(tensors[spec.name]) for spec in arrays.layout.specs}
    for name, tensor in tensors.items():
        if id(tensor) in synchronized_ids:
            continue
        kind, advice = "buffer", "or register it with persistent=False"
        if is_parameter(tensor):
            kind, advice = "parameter", "with lr=0 until it should train"
        raise ConfigError(
            f"{kind} {name!r} was added after Worker(), so it would be neither averaged nor exported; create it before "
            f"the Worker, {advice}"
        )
    for spec in arrays.layout.get_specs("parameter") + arrays.layout.get_specs("buffer"):
        _copy_values(convert_to_tensor(arrays.tensors[spec.name]), tensors[spec.name])
    for spec in arrays.layout.get_specs("constant"):
        if not torch.equal(tensors[spec.name].cpu(), convert_to_tensor(arrays.tensors[spec.name])):
            raise ConfigError(
                f"frozen parameter {spec.name!r} changed, but the run keeps its value of round 0; pass its module "
                "to Worker in unfreeze={module: epoch} or moving_averages={module: source}, or register it as a buffer"
            )
