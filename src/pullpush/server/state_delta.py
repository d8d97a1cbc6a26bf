"""Encodes the aggregation rule's state as a delta from the previous round's. See journal/rule-state-delta.md.

Most of a state is decayed sums of sketches. Their delta is rounded to 8 bits per value, and the leader continues from
the rounded sums, so the replicas reproduce its state bit for bit without running the rule. The rest of the state is
exact, and compressed against the previous state.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterator

import numpy as np

from pullpush.algorithm.kernels import Bytes, Floats, compile_block_function, compile_kernel
from pullpush.algorithm.threads import PASS_OPERATIONS, join_arrays, run_in_parts, start_call
from pullpush.protocol.messages import StateDelta, SumTable
from pullpush.protocol.records import AttemptId

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_MAX_WINDOW_BITS = 30
_GROUP_SIZE = 32
"""The number of values that share a scale, which is the size of one tensor's sketch."""
_GROUP_BYTES = 2 + _GROUP_SIZE
"""A bfloat16 scale and an int8 code per value. A negative scale means that the codes replace the parent's values."""
_MAX_CODE = 127


@compile_block_function
def _decode_group(group: Bytes, parent: Floats, values: Floats) -> None:
    scale = np.uint32((group[0] << 16) | (group[1] << 24)).view(np.float32)
    is_replaced = group[1] >= 128
    for j in range(_GROUP_SIZE):
        values[j] = (np.float32(0) if is_replaced else parent[j]) + scale * np.float32(np.int8(group[2 + j]))


@compile_block_function
def _encode_group(group: Bytes, parent: Floats, values: Floats) -> None:
    """Encodes `values - parent`, or `values` if smaller, so that a sum that the rule has cleared becomes exactly 0."""
    max_value = max_change = np.int32(0)
    for j in range(_GROUP_SIZE):  # Compares the bit patterns, since float comparisons do not vectorize.
        max_value = max(max_value, np.int32(np.float32(values[j]).view(np.int32) & 0x7FFFFFFF))
        max_change = max(max_change, np.int32(np.float32(values[j] - parent[j]).view(np.int32) & 0x7FFFFFFF))
    is_replaced = max_value < max_change
    step = np.int32(min(max_value, max_change)).view(np.float32) / np.float32(_MAX_CODE)
    bits = (np.float32(step).view(np.uint32) + 0xFFFF) >> 16 & 0x7FFF | is_replaced << 15
    group[0], group[1] = bits & 255, bits >> 8
    scale = np.uint32(bits << 16).view(np.float32)
    inverse = np.float32(1) / scale if abs(scale) > 1e-30 else np.float32(0)
    for j in range(_GROUP_SIZE):
        group[2 + j] = np.int32(np.rint((values[j] - (np.float32(0) if is_replaced else parent[j])) * inverse))


@compile_kernel()
def _advance_rows(parent: Bytes, state: Bytes, groups: Bytes, row_bytes: int, sum_bytes: int, is_new: bool) -> None:
    """Decodes `groups` into the first `sum_bytes` of each row of `state`. If `is_new`, encodes `groups` first."""
    position = 0
    for start in range(0, len(state), row_bytes):
        parent_row = parent[start : start + sum_bytes].view(np.float32)
        row = state[start : start + sum_bytes].view(np.float32)
        for first in range(0, len(row), _GROUP_SIZE):
            group = groups[position : position + _GROUP_BYTES]
            previous, values = parent_row[first : first + _GROUP_SIZE], row[first : first + _GROUP_SIZE]
            if is_new:
                _encode_group(group, previous, values)
            _decode_group(group, previous, values)
            position += _GROUP_BYTES


def _get_rows(state: Bytes, offset: int, table: SumTable) -> Bytes:
    """Returns the bytes from the first sum to the end of the last."""
    return state[offset : offset + (table.row_count - 1) * table.row_bytes + table.sum_bytes]


def _advance_table(parent: Bytes, state: Bytes, table: SumTable, *, is_new: bool) -> None:
    parent_rows, rows = _get_rows(parent, table.parent_offset, table), _get_rows(state, table.offset, table)
    groups = np.frombuffer(table.groups, np.uint8).reshape(table.row_count, -1)

    def advance_part(part: slice) -> None:
        span = slice(part.start * table.row_bytes, part.stop * table.row_bytes)
        _advance_rows(parent_rows[span], rows[span], groups[part].ravel(), table.row_bytes, table.sum_bytes, is_new)

    run_in_parts(advance_part, table.row_count, PASS_OPERATIONS * groups.size)


def _iterate_exact_parts(state: Bytes, tables: list[SumTable], *, is_parent: bool = False) -> Iterator[Bytes]:
    """Yields views of the bytes of `state` that are outside the sums of `tables`."""
    position = 0
    tables_by_offset = {table.parent_offset if is_parent else table.offset: table for table in tables}
    for offset, table in sorted(tables_by_offset.items()):
        rows = _get_rows(state, offset, table)
        yield state[position:offset]
        yield rows[: -table.sum_bytes].reshape(-1, table.row_bytes)[:, table.sum_bytes :]
        position = offset + len(rows)
    yield state[position:]


def _join_exact_parts(state: Bytes, tables: list[SumTable], *, is_parent: bool = False) -> memoryview:
    return join_arrays(list(_iterate_exact_parts(state, tables, is_parent=is_parent))).data


def _create_prefix(parent: Bytes, tables: list[SumTable]) -> tuple[zstd.ZstdDict, int]:
    """Returns the parent's exact parts as a zstd prefix, since an audited run's state repeats much of them."""
    content = _join_exact_parts(parent, tables, is_parent=True)
    # zstd needs at least 8 bytes.
    return zstd.ZstdDict(content if len(content) >= 8 else bytes(content).ljust(8), is_raw=True).as_prefix


def create_delta(
    parent_id: AttemptId | None, parent: Bytes, state: Bytes, list_sums: Callable[[Bytes], list[Floats]]
) -> StateDelta:
    """Rounds the sums of `state` in place, and returns the delta from `parent` (the state of `parent_id`) to `state`.

    `list_sums` returns views of the sums in a state. A sum whose shape has changed is not rounded.
    """
    tables = []
    for previous, sums in zip(list_sums(parent), list_sums(state), strict=False):
        if sums.size and (previous.shape, previous.strides) == (sums.shape, sums.strides):
            table = SumTable(
                offset=sums.ctypes.data - state.ctypes.data,
                parent_offset=previous.ctypes.data - parent.ctypes.data,
                row_count=len(sums),
                row_bytes=sums.strides[0],
                sum_bytes=sums[0].nbytes,
                groups=bytearray(sums.size // _GROUP_SIZE * _GROUP_BYTES),
            )
            tables.append(table)
    if not tables:
        return StateDelta(state.tobytes())
    options: dict[int, int] = {
        zstd.CompressionParameter.compression_level: 1,
        zstd.CompressionParameter.enable_long_distance_matching: 1,
        zstd.CompressionParameter.window_log: _MAX_WINDOW_BITS,
    }
    operation_count = PASS_OPERATIONS * len(state) // 4
    get_prefix = start_call(lambda: _create_prefix(parent, tables), operation_count)
    get_exact = start_call(
        lambda: zstd.compress(_join_exact_parts(state, tables), options=options, zstd_dict=get_prefix()),
        operation_count,
    )
    for table in tables:
        _advance_table(parent, state, table, is_new=True)
    return StateDelta(get_exact(), parent_id, tables)


def apply_delta(parent: Bytes, delta: StateDelta) -> Bytes:
    """Returns the state that `delta` encodes, equal to the rounded `state` of `create_delta`."""
    if not delta.tables:
        return np.frombuffer(delta.exact, np.uint8)
    options: dict[int, int] = {zstd.DecompressionParameter.window_log_max: _MAX_WINDOW_BITS}
    exact = np.frombuffer(zstd.decompress(delta.exact, _create_prefix(parent, delta.tables), options), np.uint8)
    state = np.empty(len(exact) + sum(table.row_count * table.sum_bytes for table in delta.tables), np.uint8)
    for part in _iterate_exact_parts(state, delta.tables):
        part[...], exact = exact[: part.size].reshape(part.shape), exact[part.size :]
    for table in delta.tables:
        _advance_table(parent, state, table, is_new=False)
    return state
