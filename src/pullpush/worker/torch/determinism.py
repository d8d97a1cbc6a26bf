"""Makes a round's exact result depend only on its inputs and on the result of `describe_environment`."""

import contextlib
import functools
import importlib.metadata
import itertools
import os
import platform
import sys
from collections.abc import Iterator
from typing import Any

import torch
from numba.core.registry import cpu_target
from torch import nn
from torch._dynamo.callback import callback_handler
from torch.utils.data import DataLoader

from pullpush.files import compute_hash
from pullpush.protocol.audit import ReplayEnvironment

_PACKAGES = (
    *("albumentations", "kornia", "numba", "numpy", "opencv-python", "opencv-python-headless", "pillow", "pullpush"),
    *("scipy", "timm", "torchaudio", "torchvision", "transformers", "triton"),
)
_ONEDNN_OPTIONS = "CPU_ISA_HINTS", "DEFAULT_FPMATH_MODE", "MAX_CPU_ISA"
_INDUCTOR_OPTIONS = (
    *("COORDINATE_DESCENT_TUNING", "CPP_DYNAMIC_THREADS", "CPP_ENABLE_FLOATING_POINT_CONTRACT_FLAG"),
    *("CPP_ENABLE_UNSAFE_MATH_OPT_FLAG", "EMULATE_PRECISION_CASTS", "FORCE_LAYOUT_OPT", "FREEZING"),
    *("LAYOUT_OPTIMIZATION", "MAX_AUTOTUNE", "MAX_AUTOTUNE_GEMM", "MAX_AUTOTUNE_POINTWISE", "SHAPE_PADDING"),
)
_VARIABLES = (
    *("MKL_CBWR", "MKL_DEBUG_CPU_TYPE", "MKL_DOMAIN_NUM_THREADS", "MKL_DYNAMIC", "MKL_ENABLE_INSTRUCTIONS"),
    *(f"{prefix}_{option}" for prefix in ("ONEDNN", "DNNL", "MKLDNN") for option in _ONEDNN_OPTIONS),
    *("NPY_DISABLE_CPU_FEATURES", "NPY_ENABLE_CPU_FEATURES", "OPENBLAS_CORETYPE", "OPENCV_CPU_DISABLE", "OPENCV_IPP"),
    *("NUMBA_DISABLE_INTEL_SVML", "NUMBA_DISABLE_JIT", "NUMBA_LOOP_VECTORIZE", "NUMBA_OPT", "NUMBA_SLP_VECTORIZE"),
    *("OMP_DYNAMIC", "OMP_THREAD_LIMIT", "TIMM_FUSED_ATTN"),
    *("PYTORCH_JIT", "TORCH_COMPILE_DISABLE", "TORCHDYNAMO_DISABLE", "TORCHDYNAMO_SUPPRESS_ERRORS"),
    *("TORCH_LINEAR_FLATTEN_3D", "TORCH_MKLDNN_MATMUL_MIN_DIM", "TORCH_MKLDNN_MATMUL_MIN_SIZE"),
    *(f"TORCHINDUCTOR_{option}" for option in _INDUCTOR_OPTIONS),
)
"""The variables that select kernels. Prefixes would also match those for caches and logs."""
_CUDA_VARIABLES = (
    *("CUBLAS_WORKSPACE_CONFIG", "CUBLASLT_WORKSPACE_SIZE", "CUDNN_CONV_WSCAP_DBG", "DISABLE_ADDMM_CUDA_LT"),
    *("NCCL_ALGO", "NVIDIA_TF32_OVERRIDE", "PYTORCH_TUNABLEOP_ENABLED", "TORCH_ALLOW_TF32_CUBLAS_OVERRIDE"),
    *("TORCH_BLAS_PREFER_CUBLASLT", "TORCH_CUDNN_USE_HEURISTIC_MODE_B", "TORCH_CUDNN_V8_API_DISABLED"),
)

_ASSUMED_SIZE = 64
"""The value of each dynamic dimension when Inductor decides which loops run in parallel."""

_create_loader_iterator = DataLoader._get_iterator
_iterator_counters: dict[int, Iterator[int]] = {}
"""Counts this round's iterators for each state of torch's global generator, which its next number identifies."""


def _create_iterator_without_draws(loader: DataLoader[Any]) -> Any:
    """Leaves the global generator as it is. Iterators that are created from the same state still get other seeds."""
    with torch.random.fork_rng(devices=[]):
        seed = int(torch.randint(2**62, (), device="cpu"))
        torch.default_generator.manual_seed(seed + next(_iterator_counters.setdefault(seed, itertools.count())))
        return _create_loader_iterator(loader)


@functools.cache
def _discard_compiled_graphs() -> None:
    """Discards, once, the graphs of the code before the loop, some of which a replay may skip."""
    torch.compiler.reset()
    callback_handler.register_start_callback(lambda *_: _pin_parallel_loops())  # Importing Inductor takes seconds.


@functools.cache
def _pin_parallel_loops() -> None:
    """Makes Inductor divide the sums of a graph with dynamic shapes among threads regardless of its first inputs."""
    from torch._inductor.codegen.cpp import CppKernel

    decide_depth: Any = CppKernel.decide_parallel_depth

    def decide_with_fixed_sizes(kernel: Any, *arguments: Any) -> Any:
        sizes = kernel.call_ranges
        kernel.call_ranges = [
            size if isinstance(size, int) else size.subs(dict.fromkeys(size.free_symbols, _ASSUMED_SIZE))
            for size in sizes
        ]
        try:
            return decide_depth(kernel, *arguments)
        finally:
            kernel.call_ranges = sizes

    CppKernel.decide_parallel_depth = decide_with_fixed_sizes  # type: ignore[method-assign]


def _pin_compiled_graphs() -> None:
    """Makes the graph that `torch.compile` runs depend only on the call's inputs, and not on earlier calls."""
    _discard_compiled_graphs()
    config = torch._dynamo.config
    # By default, a second shape gives a graph with dynamic shapes, which then also serves the first shape.
    config.automatic_dynamic_shapes = False
    # Beyond these limits, a new shape runs in eager mode, although a replay would compile it.
    config.cache_size_limit = config.accumulated_cache_size_limit = sys.maxsize


def enable_determinism() -> None:
    """Call before each round, because a trainer may set these options by itself."""
    # Each pass over a DataLoader draws a seed, so a validation that replays skip would shift the next step's dropout.
    DataLoader._get_iterator = _create_iterator_without_draws  # type: ignore[method-assign,assignment]
    _iterator_counters.clear()
    _pin_compiled_graphs()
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
        **{name: os.environ[name][:200] for name in (*_VARIABLES, *cuda_variables) if os.environ.get(name)},
    }


@functools.cache
def _read_versions() -> dict[str, str]:
    """Returns the installed versions, not the imported ones, since a replay can import fewer modules than a worker."""
    versions = {}
    for name in _PACKAGES:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            versions[name] = importlib.metadata.version(name)
    return versions
