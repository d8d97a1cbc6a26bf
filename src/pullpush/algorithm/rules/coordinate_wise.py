"""The `trimmed_mean` and `median` baselines.

Yin et al., Byzantine-Robust Distributed Learning: Towards Optimal Statistical Rates (arXiv:1803.01498).
"""

import numpy as np

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules.mean import MeanRule

_CHUNK_VALUES = 1 << 17


class TrimmedMeanRule(MeanRule):
    """Drops the f lowest and the f highest values of each coordinate. The weights are not used."""

    is_coordinate_wise = True

    def combine_coordinates(self, rows: Floats, byzantine_count: int) -> Floats:
        return compute_trimmed_mean(rows, byzantine_count)


class MedianRule(TrimmedMeanRule):
    """Takes the median of each coordinate."""

    def combine_coordinates(self, rows: Floats, byzantine_count: int) -> Floats:
        return compute_trimmed_mean(rows, len(rows))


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
