"""Puts CUDA tensors on the CPU, while `pullpush init` takes the initial model from a script on a host with no GPU."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel
from torch.overrides import TorchFunctionMode

_CUDA_RESULTS = {
    "is_available": True,
    "device_count": 1,
    "current_device": 0,
    "get_device_name": "CPU",
    "get_device_capability": (8, 0),
    "is_bf16_supported": True,
    "get_rng_state_all": (),
    **dict.fromkeys(("set_device", "synchronize", "empty_cache", "set_rng_state_all")),
}
"""The result of each function of `torch.cuda` on a host with one GPU."""


def _replace_device(value: object) -> object:
    is_cuda = isinstance(value, str | torch.device) and str(value).partition(":")[0] == "cuda"
    return "cpu" if is_cuda else value


class _CpuGenerator(torch.Generator):
    def __new__(cls, device: object = None) -> "_CpuGenerator":
        return super().__new__(cls)


class _CpuMode(TorchFunctionMode):
    def __torch_function__(
        self, function: Callable[..., Any], types: object, arguments: Sequence[Any] = (), options: Any = None
    ) -> Any:
        options = {name: _replace_device(value) for name, value in (options or {}).items()}
        if function in (torch.Tensor.cuda, torch.Tensor.pin_memory):
            return arguments[0]
        if isinstance(options.get("device"), int):
            options["device"] = "cpu"
        if function in (torch.Tensor.to, torch._C._nn._parse_to):
            arguments = ["cpu" if type(value) is int else _replace_device(value) for value in arguments]
        return function(*arguments, **options)


def redirect_cuda() -> None:
    """Maps CUDA to the CPU for the rest of the process, which ends at the construction of its Worker."""
    _CpuMode().__enter__()  # type: ignore[no-untyped-call]
    for name, result in _CUDA_RESULTS.items():
        setattr(torch.cuda, name, lambda *_, result=result, **__: result)
    setattr(torch, "Generator", _CpuGenerator)  # noqa: B010
    torch.serialization.register_package(0, lambda _: None, lambda storage, _: storage)  # For `torch.load`.
    create_group, wrap_module = distributed.init_process_group, DistributedDataParallel.__init__

    def create_gloo_group(backend: object = None, *arguments: Any, device_id: object = None, **options: Any) -> None:
        create_group("gloo", *arguments, **options)

    def wrap_on_cpu(
        self: Any, module: Any, device_ids: object = None, output_device: object = None, **options: Any
    ) -> None:
        wrap_module(self, module, **options)

    setattr(distributed, "init_process_group", create_gloo_group)  # noqa: B010
    setattr(DistributedDataParallel, "__init__", wrap_on_cpu)  # noqa: B010
