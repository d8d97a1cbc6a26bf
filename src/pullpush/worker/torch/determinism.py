"""Makes a round's exact result depend only on its inputs and on the result of `describe_environment`."""

import contextlib
import functools
import importlib.metadata
import itertools
import os
import platform
from collections.abc import Iterator
from typing import Any

import torch
from numba.core.registry import cpu_target
from torch import nn
from torch.utils.data import DataLoader

from pullpush.files import compute_hash
from pullpush.protocol.audit import ReplayEnvironment

_PACKAGES = "pullpush", "numba", "numpy", "pillow", "timm", "torchvision", "transformers"
_CUDA_VARIABLES = "CUBLAS_WORKSPACE_CONFIG", "NVIDIA_TF32_OVERRIDE"

_create_loader_iterator = DataLoader._get_iterator
_iterator_counters: dict[int, Iterator[int]] = {}
"""Counts this round's iterators for each state of torch's global generator, which its next number identifies."""


def _create_iterator_without_draws(loader: DataLoader[Any]) -> Any:
    """Leaves the global generator as it is. Iterators that are created from the same state still get other seeds."""
    with torch.random.fork_rng(devices=[]):
        seed = int(torch.randint(2**62, (), device="cpu"))
        torch.default_generator.manual_seed(seed + next(_iterator_counters.setdefault(seed, itertools.count())))
        return _create_loader_iterator(loader)


def enable_determinism() -> None:
    """Call before each round, because a trainer may set these options by itself."""
    # Each pass over a DataLoader draws a seed, so a validation that replays skip would shift the next step's dropout.
    DataLoader._get_iterator = _create_iterator_without_draws  # type: ignore[method-assign,assignment]
    _iterator_counters.clear()
    torch.use_deterministic_algorithms(True)
    torch.backends.cudnn.benchmark = False
    # Filling each new tensor costs a pass over it, and helps only code that reads uninitialized memory.
    torch.utils.deterministic.fill_uninitialized_memory = False  # type: ignore[attr-defined]


def describe_environment(model: nn.Module) -> ReplayEnvironment:
    """Returns the properties that select a round's kernels and their order of summation."""
    devices = {parameter.device for parameter in model.parameters()}
    names = {torch.cuda.get_device_name(device) if device.type == "cuda" else device.type for device in devices}
    cuda_variables = _CUDA_VARIABLES if any(device.type == "cuda" for device in devices) else ()
    _, cpu_name, cpu_features = cpu_target.target_context.codegen().magic_tuple()
    return {
        "device": ", ".join(sorted(names))[:200],
        "CPU": f"{platform.machine()} {cpu_name}",
        "instruction set": f"{torch.backends.cpu.get_cpu_capability()} {compute_hash(cpu_features.encode())[:8]}",
        "thread count": str(torch.get_num_threads()),
        "Python": ".".join(platform.python_version_tuple()[:2]),
        "libc": " ".join(platform.libc_ver()),
        "torch": str(torch.__version__),
        **_read_versions(),
        **{name: os.environ.get(name, "unset")[:200] for name in cuda_variables},
    }


@functools.cache
def _read_versions() -> dict[str, str]:
    """Returns the installed versions, not the imported ones, since a replay can import fewer modules than a worker."""
    versions = {}
    for name in _PACKAGES:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            versions[name] = importlib.metadata.version(name)
    return versions
