"""Exact coordinate-wise rules: the `median` and `trimmed_mean` baselines, and the rule for buffers."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Floats

_CHUNK_VALUES = 1 << 17


def compute_trimmed_mean(rows: Floats, trim_count: int) -> Floats:
    """Returns each column's mean without its `trim_count` lowest and highest values. Full trimming gives the median."""
    trim_count = min(trim_count, (len(rows) - 1) // 2)
    result = np.empty(rows.shape[1], np.float32)
    width = max(_CHUNK_VALUES // len(rows), 1)
    for first in range(0, len(result), width):
        columns = rows[:, first : first + width].T.copy()
        columns.sort(axis=1)
        result[first : first + width] = columns[:, trim_count : len(rows) - trim_count].mean(axis=1)
    return result


def _sort_columns(rows: NDArray[Any]) -> NDArray[Any]:
    columns = rows.T.astype(np.float32 if rows.dtype.kind == "V" else rows.dtype, order="C")  # bfloat16 has kind V
    columns.sort(axis=1)
    return columns.T


def select_order_statistics(rows: NDArray[Any], stride: int) -> NDArray[Any]:
    """Returns every `stride`-th value of each sorted column: a site's summary, from which a median is still taken."""
    return _sort_columns(rows)[(stride - 1) // 2 :: stride].astype(rows.dtype)


def aggregate_buffer(rows: NDArray[Any]) -> NDArray[Any]:
    """Returns each column's lower median: a value that a worker sent, so it is exact in every dtype."""
    median: NDArray[Any] = _sort_columns(rows)[(len(rows) - 1) // 2]
    return median.astype(rows.dtype)
