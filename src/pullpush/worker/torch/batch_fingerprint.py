"""Compares batches of any type by value. A value that cannot be read equals no other, and raises no exception."""

import hashlib
import time
import types
from collections import deque
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

# A batch can refer to its whole dataset.
_TIMEOUT_SECONDS = 5.0
_MAX_ARRAY_BYTES = 2**31


class Leaf(NamedTuple):
    """One value of a batch. `is_varying` marks an array that varies over the samples, as labels do."""

    value: object
    is_varying: bool = False


Fingerprint = dict[tuple[int, ...], Leaf]
"""The leaves of a batch by their index paths."""


def compute_fingerprint(batch: object) -> Fingerprint:
    """Reads `batch` breadth first. The result stays valid if the loader then reuses the batch's memory."""
    fingerprint: Fingerprint = {}
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    visited: dict[int, tuple[tuple[int, ...], object]] = {}  # Holds each object, so that its id is not reused.
    pending: deque[tuple[tuple[int, ...], Iterable[object]]] = deque([((), [batch])])
    while pending:
        parent_path, members = pending.popleft()
        for index, member in enumerate(members):
            path = (*parent_path, index)
            if time.monotonic() > deadline:
                return fingerprint | {path: Leaf(object())}
            try:
                content = Leaf(visited[id(member)][0]) if id(member) in visited else _read_content(member)
            except Exception:
                content = Leaf(object())
            if isinstance(content, Leaf):
                fingerprint[path] = content
            else:
                visited[id(member)] = path, member
                pending.append((path, content))
    return fingerprint


def find_equal_arrays(first: Fingerprint, second: Fingerprint) -> set[tuple[int, ...]]:
    """Returns the paths of the arrays that two batches share and that vary over the samples."""
    return {path for path, leaf in first.items() if leaf.is_varying and leaf == second.get(path)}


def _read_content(value: Any) -> Leaf | list[object]:
    """Returns `value` as a leaf, or its members. Raises any exception if it cannot be read."""
    if isinstance(value, torch.Tensor):
        return _read_tensor(value.detach())
    if isinstance(value, np.ndarray | np.generic):
        return _read_array(np.asarray(value))
    if value is None or isinstance(value, str | bytes | int | type | types.FunctionType | types.BuiltinFunctionType):
        return Leaf(value)
    if isinstance(value, float):
        return Leaf(value.hex())  # NaN must equal NaN.
    if isinstance(value, Mapping):
        return [member for item in value.items() for member in item]
    if isinstance(value, list | tuple):
        return list(value)
    # The pickle protocol gives the state of any other object, including its slots and native memory.
    reduction = value.__reduce_ex__(4)
    if isinstance(reduction, str):
        return Leaf(reduction)
    return [*reduction[1:3], *(list(items or ()) for items in reduction[3:5])]


def _read_tensor(tensor: torch.Tensor) -> Leaf | list[object]:
    if tensor.is_nested:
        return list(tensor.unbind())
    if tensor.layout != torch.strided:
        sparse = (tensor.to_dense() if tensor.is_mkldnn else tensor).to_sparse().coalesce()
        return Leaf((sparse.shape, _read_tensor(sparse.indices()), _read_tensor(sparse.values())))
    if tensor.nbytes > _MAX_ARRAY_BYTES:
        return Leaf(object())
    if tensor.is_quantized:
        tensor = tensor.dequantize()
    elif tensor.is_floating_point() and tensor.itemsize < 4:  # NumPy lacks bfloat16 and float8.
        tensor = tensor.cpu().float()
    return _read_array(tensor.numpy(force=True))


def _read_array(array: np.ndarray[Any, Any]) -> Leaf | list[object]:
    if array.nbytes > _MAX_ARRAY_BYTES:
        return Leaf(object())
    if array.dtype.hasobject:
        return [array.tolist()]
    is_varying = array.ndim > 0 and array[1:].tobytes() != array[:-1].tobytes()
    return Leaf((array.dtype.str, array.shape, hashlib.sha256(array.tobytes()).digest()), is_varying)
