"""Views a slice of the parameters as matrices, one for each tensor that it overlaps."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from pullpush.algorithm.kernels import BLOCK_SIZE

_MIN_VECTOR_COLUMN_COUNT = 32
_MIN_SIDE = 64
_MAX_NARROW_SIZE = 2**17
"""A larger matrix with a side under _MIN_SIDE counts as a vector, since its probes would be as large as itself."""


class Tile(NamedTuple):
    """The rows of one tensor that a slice overlaps. Offsets count values from the start of the slice."""

    tensor: int
    first_block: int
    """Counted from the start of the model, so no two tiles have the same."""
    row_count: int
    column_count: int
    first_row_offset: int
    """Negative if the first row begins in an earlier slice."""
    start: int
    stop: int
    """The tensor's blocks in this slice are [start, stop). The values of a row outside them count as zero."""
    value_count: int
    """The tensor's values in this slice, without padding."""
    is_matrix: bool
    """False for a vector, whose rows and columns are arbitrary."""


def _count_matrix_columns(shape: Sequence[int]) -> int | None:
    """Returns the number of inputs of a weight tensor, or None for a vector."""
    sizes = [size for size in shape if size > 1]
    if len(sizes) < 2:
        return None
    column_count = math.prod(sizes[1:])
    if min(sizes[0], column_count) < _MIN_SIDE and sizes[0] * column_count > _MAX_NARROW_SIZE:
        return None
    return column_count


def list_tiles(shapes: Sequence[Sequence[int]], blocks: slice) -> list[Tile]:
    """Returns the tiles of `blocks`, given the shapes of all parameters in layout order."""
    slice_size = (blocks.stop - blocks.start) * BLOCK_SIZE
    tiles = []
    offset = -blocks.start * BLOCK_SIZE
    for tensor, shape in enumerate(shapes):
        size = math.prod(shape)
        next_offset = offset + math.ceil(size / BLOCK_SIZE) * BLOCK_SIZE
        start = max(offset, 0)
        stop = min(next_offset, slice_size)
        if start < stop:
            value_count = min(offset + size, stop) - start
            matrix_column_count = _count_matrix_columns(shape)
            column_count = matrix_column_count or max(math.isqrt(value_count), _MIN_VECTOR_COLUMN_COUNT)
            first_row_offset = start - (start - offset) % column_count
            tile = Tile(
                tensor=tensor,
                first_block=blocks.start + start // BLOCK_SIZE,
                row_count=math.ceil((start + value_count - first_row_offset) / column_count),
                column_count=column_count,
                first_row_offset=first_row_offset,
                start=start,
                stop=stop,
                value_count=value_count,
                is_matrix=matrix_column_count is not None,
            )
            tiles.append(tile)
        offset = next_offset
    return tiles
