"""Refuses a model with tensors that would not be synchronized, or whose initial values the run would discard."""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.protocol.layout import TensorSpec
from pullpush.worker.torch.tensors import describe_tensors, get_tensors, is_parameter

_SAMPLE_SIZE = 64


def check_ownership(model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
    """Raises ConfigError for a tensor that would not be synchronized, although it is trained or saved."""
    tensors = get_tensors(model)
    registered_ids = {id(tensor) for tensor in [*model.parameters(), *model.buffers()]}
    for name, tensor in tensors.items():
        if id(tensor) not in registered_ids:
            raise ConfigError(f"state dict entry {name!r} is not a parameter or a buffer; register it as a buffer")
    state_dict_ids = {id(tensor) for tensor in tensors.values()}
    for group_index, group in enumerate(optimizer.param_groups):
        for parameter in group["params"]:
            if id(parameter) not in state_dict_ids:
                raise ConfigError(
                    f"optimizer group {group_index} holds a parameter of shape {list(parameter.shape)} that is not in "
                    "the model, so it would not be averaged; pass a module that contains it, such as an nn.ModuleDict"
                )


def check_ties(tensors: Mapping[str, Tensor]) -> None:
    """Raises ConfigError if a parameter starts at the address of another view, which would be averaged separately."""
    first_specs: dict[tuple[torch.device, int], TensorSpec] = {}
    for spec in describe_tensors(tensors):
        if spec.tied_to is None and spec.size > 0:
            first = first_specs.setdefault((tensors[spec.name].device, tensors[spec.name].data_ptr()), spec)
            if first is not spec and "parameter" in (first.kind, spec.kind):
                raise ConfigError(
                    f"{first} and {spec} are different views of the same values, as in a transposed tie, so the "
                    "commits would hold two copies that differ; register one of them, and take the view in forward, "
                    "as in F.linear(inputs, weight.t())"
                )


def _select_values(tensor: Tensor) -> Tensor:
    stride = max(1, (count := tensor.numel()) // _SAMPLE_SIZE)
    if type(tensor) is nn.Parameter and tensor.is_contiguous():  # One operator in place of two.
        return tensor.as_strided([-(-count // stride)], [stride])
    return tensor.flatten()[::stride]


def sample_values(tensor: Tensor) -> Tensor:
    """Returns a copy of about _SAMPLE_SIZE evenly spaced values, in float64 on the CPU."""
    return _select_values(tensor.detach()).to("cpu", torch.float64, copy=True)


@torch.no_grad()
def sample_parameters(model: nn.Module) -> dict[str, Tensor]:
    """Returns a sample of each parameter's values, by name."""
    parameters = {name: tensor for name, tensor in get_tensors(model).items() if is_parameter(tensor)}
    if len({(tensor.device, tensor.dtype) for tensor in parameters.values()}) != 1:
        return {name: sample_values(tensor) for name, tensor in parameters.items()}
    samples = list(map(_select_values, parameters.values()))
    joined = torch.cat(samples).to("cpu", torch.float64)  # One transfer, and one wait for the device.
    # The pickle of a view would hold all of `joined`.
    copies = torch.ops.aten.split_with_sizes_copy.default(joined, [sample.numel() for sample in samples])
    return dict(zip(parameters, copies, strict=True))


def check_initial_values(model: nn.Module, samples: Mapping[str, Tensor]) -> None:
    """Raises ConfigError if a parameter differs from its `samples` by more than a conversion of its dtype would."""
    for name, values in sample_parameters(model).items():
        expected = samples.get(name)
        if (
            expected is None
            or expected.shape != values.shape
            or not torch.allclose(values, expected, rtol=1e-2, atol=1e-6)
        ):
            raise ConfigError(
                f"parameter {name!r} changed between Worker() and iterate(), but the run starts from the model as it "
                "was at Worker(); load or initialize the weights before creating the Worker"
            )
