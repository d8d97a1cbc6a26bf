"""Array types and the decorator shared by the Numba kernels."""

import contextlib
import inspect
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

BLOCK_SIZE = 256
"""Values per quantization block. Every tensor is padded to whole blocks, so a block belongs to one tensor."""

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]
Bytes = NDArray[np.uint8]
Halves = NDArray[np.uint16]
"""The bits of bfloat16 values."""
Indices = NDArray[np.int64]
Matrix = NDArray[np.float32]
ByteGroup = tuple[Bytes, ...]
GROUP_SIZE = 16
"""The length of a ByteGroup. A kernel that takes a group needs the GIL once for all of its arrays."""
_CACHE_LINE_BYTES = 64

_Function = TypeVar("_Function", bound=Callable[..., Any])


def create_aligned_zeros(value_count: int) -> Floats:
    """Returns an array that starts on a cache line. A vector store that spans two lines takes twice as long."""
    values = np.zeros(value_count + _CACHE_LINE_BYTES // 4, np.float32)
    return values[-values.ctypes.data % _CACHE_LINE_BYTES // 4 :][:value_count]


def _hash_source_files(function: Callable[..., Any]) -> int:
    """Returns a checksum of this file and of the files of `function` and the compiled functions that it calls."""
    callees: list[Any] = [function.__globals__.get(name) for name in function.__code__.co_names]
    functions = [function, *(callee.py_func for callee in callees if hasattr(callee, "py_func"))]
    return zlib.crc32(b"".join(Path(path).read_bytes() for path in (__file__, *map(inspect.getfile, functions))))


def compile_block_function(function: _Function) -> _Function:
    """Compiles a function that kernels call for each block. The result cannot allocate, and uses plain IEEE operations.

    It has no reference counting for arrays, which would take as long as decoding the block.
    """
    import numba

    options: dict[str, Any] = {"forceinline": True, "_nrt": False, "error_model": "numpy", "fastmath": False}
    return cast(_Function, numba.njit(**options)(function))


def compile_kernel(*, reassociate: bool = False, inline: bool = False) -> Callable[[_Function], _Function]:
    """Compiles a function at import, for the types in its (postponed) annotations. The kernel releases the GIL.

    Arrays are contiguous, writable and, but for a Matrix, one-dimensional; `float` means float32. Operations are plain
    IEEE, with no fused multiply-add. `reassociate` lets sums vectorize, so their last bits depend on the CPU: never use
    it on the path that replays committed rounds.
    """
    import numba  # Imported here, so that a reader of records can use this module's types without loading Numba.

    argument_types = {
        "Floats": numba.float32[::1],
        "Bytes": numba.uint8[::1],
        "Halves": numba.uint16[::1],
        "ByteGroup": numba.types.UniTuple(numba.uint8[::1], GROUP_SIZE),
        "Matrix": numba.float32[:, ::1],
        "Indices": numba.int64[::1],
        "Doubles": numba.float64[::1],
        "float": numba.float32,
        "int": numba.int64,
        "bool": numba.boolean,
    }

    def decorate(function: _Function) -> _Function:
        if inline:
            return cast(_Function, numba.njit(inline="always")(function))
        signature = tuple(argument_types[kind] for name, kind in function.__annotations__.items() if name != "return")
        fastmath = {"reassoc"} if reassociate else False
        options: dict[str, Any] = {"nogil": True, "error_model": "numpy", "fastmath": fastmath}
        # Numba names cache files after the function. Without the hash, it would reuse the machine code of an earlier
        # release's callee.
        function.__qualname__ += f"_{_hash_source_files(function):x}"
        with contextlib.suppress(Exception):  # A damaged cache file can raise anything while it is unpickled.
            return cast(_Function, numba.njit([signature], cache=True, **options)(function))
        with contextlib.suppress(Exception):  # The cache directory may be unwritable or full.
            numba.njit(cache=True)(function).recompile()  # Empties the cache's index.
            return cast(_Function, numba.njit([signature], cache=True, **options)(function))
        return cast(_Function, numba.njit([signature], **options)(function))

    return decorate
