"""The `trimmed_mean` and `median` baselines.

Yin et al., Byzantine-Robust Distributed Learning: Towards Optimal Statistical Rates (arXiv:1803.01498).
"""

from __future__ import annotations

import numpy as np

from pullpush.algorithm.kernels import Floats, Matrix, compile_block_function, compile_kernel
from pullpush.algorithm.rules.mean import MeanRule
from pullpush.algorithm.threads import run_in_parts

_TILE_WIDTH = 64


class TrimmedMeanRule(MeanRule):
    """Drops the f lowest and the f highest values of each coordinate. The weights are not used."""

    is_coordinate_wise = True

    def combine_coordinates(self, rows: Floats, byzantine_count: int) -> Floats:
        return compute_trimmed_mean(rows, byzantine_count)


class MedianRule(TrimmedMeanRule):
    """Takes the median of each coordinate."""

    def combine_coordinates(self, rows: Floats, byzantine_count: int) -> Floats:
        return compute_trimmed_mean(rows, len(rows))


@compile_block_function
def _find_threshold(column: Floats, sign: np.float32, trim_count: int) -> tuple[np.float32, int]:
    """Returns a threshold and the number of values of `sign` x `column` below it, at most `trim_count`.

    Bisects the bits of the threshold, since counting vectorizes better than sorting.
    """
    key, threshold, below_count = 0, np.float32(-np.inf), 0
    for bit in range(31, -1, -1):
        candidate_key = key | 1 << bit
        candidate = np.uint32(candidate_key ^ (1 << 31 if candidate_key >> 31 else -1)).view(np.float32)
        count = np.int32(0)
        for i in range(len(column)):
            count = np.int32(count + np.int32(sign * column[i] < candidate))
        if count <= trim_count:
            key, threshold, below_count = candidate_key, candidate, int(count)
            if count == trim_count:
                break
    return threshold, below_count


@compile_kernel()
def _average_columns(rows: Matrix, first_column: int, trim_count: int, means: Floats) -> None:
    columns = np.empty((_TILE_WIDTH, len(rows) + 16), np.float32)  # Strides of a power of two would share cache sets.
    lows, highs, totals = np.empty(_TILE_WIDTH, np.float32), np.empty(_TILE_WIDTH, np.float32), np.empty(_TILE_WIDTH)
    for first in range(0, len(means), _TILE_WIDTH):
        width = min(_TILE_WIDTH, len(means) - first)
        for i in range(len(rows)):
            row = rows[i, first_column + first :]
            for j in range(width):
                columns[j, i] = row[j]
        for j in range(width):
            low, below_count = _find_threshold(columns[j, : len(rows)], np.float32(1), trim_count)
            high, above_count = _find_threshold(columns[j, : len(rows)], np.float32(-1), trim_count)
            lows[j], highs[j] = low, -high
            totals[j] = (below_count - trim_count) * np.float64(low) - (above_count - trim_count) * np.float64(high)
        for i in range(len(rows)):
            row = rows[i, first_column + first :]
            for j in range(width):
                totals[j] += row[j] if (lows[j] <= row[j]) & (row[j] <= highs[j]) else np.float32(0)
        for j in range(width):
            means[first + j] = totals[j] / (len(rows) - 2 * trim_count)


def compute_trimmed_mean(rows: Floats, trim_count: int) -> Floats:
    """Returns each column's mean without its `trim_count` lowest and highest values. Full trimming gives the median.

    The magnitudes must be below 1e38.
    """
    means = np.empty(rows.shape[1], np.float32)
    matrix, trim_count = np.require(rows, np.float32, ("C", "W")), min(trim_count, (len(rows) - 1) // 2)
    run_in_parts(lambda part: _average_columns(matrix, part.start, trim_count, means[part]), len(means), 40 * rows.size)
    return means
