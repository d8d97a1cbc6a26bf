"""Where each tensor of a model lives in the flat arrays, and how the arrays are cut into slices."""

import math
from collections.abc import Container, Iterable, Mapping
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import Any, Literal

import ml_dtypes
import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Indices
from pullpush.errors import ConfigError

MAX_PARAMETER_COUNT = 2**32
MAX_TENSOR_COUNT = 20_000
MAX_BUFFER_BYTES = 64 * 2**20

Array = NDArray[Any]
Kind = Literal["parameter", "buffer", "constant"]
_FLOAT_DTYPES = {
    name: np.dtype(getattr(ml_dtypes, name, name)) for name in ("bfloat16", "float16", "float32", "float64")
}
DTYPES = _FLOAT_DTYPES | {name: np.dtype(name) for name in ("bool", "uint8", "int8", "int16", "int32", "int64")}


class TensorSpec(Struct, frozen=True, omit_defaults=True):
    """One entry of a state dict.

    A `parameter` gets the whole algorithm, in float32. A `buffer` gets a coordinate-wise median in its own dtype. A
    `constant` (a frozen parameter) keeps its value of round 0. `tied_to` names an earlier entry whose storage this
    entry shares.
    """

    name: str
    dtype: str
    shape: tuple[int, ...]
    kind: Kind = "parameter"
    tied_to: str | None = None

    @property
    def size(self) -> int:
        """The number of elements."""
        return math.prod(self.shape)

    def __str__(self) -> str:
        tie = f" tied to {self.tied_to!r}" if self.tied_to else ""
        return f"{self.kind} {self.name!r} ({self.dtype} {list(self.shape)}{tie})"


def describe_arrays(arrays: Mapping[str, Array]) -> tuple[TensorSpec, ...]:
    """Returns specs in which floating-point arrays are parameters and all others are buffers."""
    return tuple(
        TensorSpec(name, array.dtype.name, array.shape, "parameter" if is_floating(array) else "buffer")
        for name, array in arrays.items()
    )


@lru_cache(MAX_TENSOR_COUNT)
def remove_compile_prefixes(name: str) -> str:
    """Returns a tensor's name without the parts that `torch.compile` adds for each compiled module."""
    return ".".join(part for part in name.split(".") if part != "_orig_mod")


def resolve_name(stored_name: str, names: Container[str]) -> str:
    """Returns the name that a run's tensor has among a model's `names`. A stored name may have compile prefixes."""
    return stored_name if stored_name in names else remove_compile_prefixes(stored_name)


def is_floating(array: Array) -> bool:
    """Returns whether `array` has one of the supported floating-point dtypes."""
    return array.dtype.name in _FLOAT_DTYPES


class Layout:
    """The flat layout of a model: float32 parameters in whole blocks, and buffers (by dtype) and constants as bytes."""

    def __init__(self, specs: Iterable[TensorSpec]) -> None:
        self.specs = tuple(specs)
        self._offsets: dict[str, int] = {}
        ends = {"parameter": 0, "buffer": 0, "constant": 0}
        for spec in sorted(self.specs, key=lambda spec: spec.dtype if spec.kind == "buffer" else ""):
            if spec.dtype not in (_FLOAT_DTYPES if spec.kind == "parameter" else DTYPES):
                raise ConfigError(f"{spec} has an unsupported dtype")
            if spec.tied_to is not None:
                self._offsets[spec.name] = self._offsets[spec.tied_to]
                continue
            self._offsets[spec.name] = ends[spec.kind]
            if spec.kind == "parameter":
                ends[spec.kind] += math.ceil(spec.size / BLOCK_SIZE) * BLOCK_SIZE
            else:
                ends[spec.kind] += math.ceil(_get_byte_count(spec) / 8) * 8
        self.value_count: int = ends["parameter"]
        self.buffer_size: int = ends["buffer"]
        self.constant_size: int = ends["constant"]
        for label, count, minimum, limit in (
            ("trainable parameters", self.value_count, 1, MAX_PARAMETER_COUNT),
            ("tensors", len(self.specs), 1, MAX_TENSOR_COUNT),
            ("bytes of buffers", self.buffer_size, 0, MAX_BUFFER_BYTES),
        ):
            if not minimum <= count <= limit:
                raise ConfigError(f"the model has {count:,} {label}; the supported range is {minimum} to {limit:,}")

    def get_specs(self, kind: Kind) -> list[TensorSpec]:
        """Returns the tensors of one kind that own their storage, in layout order."""
        return [spec for spec in self.specs if spec.kind == kind and spec.tied_to is None]

    @cached_property
    def block_tensors(self) -> Indices:
        """For each block, the index of its tensor in `get_specs("parameter")`."""
        counts = [math.ceil(spec.size / BLOCK_SIZE) for spec in self.get_specs("parameter")]
        return np.repeat(np.arange(len(counts), dtype=np.int64), counts)

    def get_offset(self, spec: TensorSpec) -> int:
        """Returns a tensor's offset in the flat array of its kind: in values for a parameter, otherwise in bytes."""
        return self._offsets[spec.name]

    def get_view(self, spec: TensorSpec, storage: Array) -> Array:
        """Returns a tensor as a view of the flat array of its kind. A parameter's view is always float32."""
        offset = self._offsets[spec.name]
        if spec.kind == "parameter":
            return storage[offset : offset + spec.size].reshape(spec.shape)
        return storage[self.get_byte_range(spec)].view(DTYPES[spec.dtype]).reshape(spec.shape)

    def get_byte_range(self, spec: TensorSpec) -> slice:
        """Returns where a buffer or a constant is in the flat array of its kind."""
        return slice(self._offsets[spec.name], self._offsets[spec.name] + _get_byte_count(spec))

    def get_views(self, parameters: Array, buffers: Bytes, constants: Bytes) -> dict[str, Array]:
        """Returns every tensor by name, as a view of the three flat arrays."""
        storage = {"parameter": parameters, "buffer": buffers, "constant": constants}
        return {spec.name: self.get_view(spec, storage[spec.kind]) for spec in self.specs}

    @cached_property
    def buffer_runs(self) -> list[tuple[np.dtype[Any], slice]]:
        """Consecutive byte ranges, one per dtype, that cover the buffers and their padding."""
        starts: dict[str, int] = {}
        for spec in self.get_specs("buffer"):
            starts.setdefault(spec.dtype, self._offsets[spec.name])
        bounds = pairwise([*sorted(starts.values()), self.buffer_size])
        return [(DTYPES[name], slice(*span)) for name, span in zip(sorted(starts), bounds, strict=True)]

    def find_non_finite_buffer(self, buffers: Bytes) -> str | None:
        """Returns the name of the first buffer that holds NaN or infinity."""
        if all(np.isfinite(buffers[span].view(dtype)).all() for dtype, span in self.buffer_runs):
            return None
        specs = self.get_specs("buffer")
        return next((spec.name for spec in specs if not np.isfinite(self.get_view(spec, buffers)).all()), None)

    def split_blocks(self, slice_count: int) -> list[slice]:
        """Returns the block range of each slice."""
        bounds = [len(self.block_tensors) * index // slice_count for index in range(slice_count + 1)]
        return [slice(bounds[index], bounds[index + 1]) for index in range(slice_count)]

    def check_specs(self, specs: Iterable[TensorSpec]) -> None:
        """Raises ConfigError, naming the first difference, unless `specs` describes this layout's tensors."""
        actual = {spec.name: spec for spec in specs}
        expected = {}
        for spec in self.specs:
            name = resolve_name(spec.name, actual)
            expected[name] = replace(spec, name=name, tied_to=spec.tied_to and resolve_name(spec.tied_to, actual))
        for name in expected | actual:
            if expected.get(name) != actual.get(name):
                found = actual.get(name, f"no tensor {name!r}")
                required = expected.get(name, f"no tensor {name!r}")
                raise ConfigError(f"this model differs from the run's: it has {found} where the run has {required}")


def _get_byte_count(spec: TensorSpec) -> int:
    return spec.size * DTYPES[spec.dtype].itemsize
