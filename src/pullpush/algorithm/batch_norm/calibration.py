"""A warm start's pooled statistics, its rebase and its checks: see journal/batch-norm-warm-start.md."""

import numpy as np

from pullpush.algorithm.batch_norm.offsets import MAX_APPLIED_OFFSET
from pullpush.algorithm.kernels import Doubles, Floats

MAX_DEVIATION_FACTOR = 1.5
MAX_MEAN_ERROR = 0.5
"""The first layer's buffers fit the inputs within this factor of the deviation, and this many deviations of the mean.
No exact test exists: the buffers are averages over another sample of the data, and have drifted in training.
journal/bugs/accuracy-500-small-input-shift.md has the errors in both directions."""
MAX_KEPT_MEAN_ERROR = 0.25
"""Between this error and MAX_MEAN_ERROR the buffers are reset, as plain BatchNorm does. Other class shares have given
errors of up to 0.2, and a kept shift of 0.4 has cost 29 points.
"""
MAX_HIDDEN_ERROR = 3.0
"""Both limits for a later layer. The buffers of such a layer have drifted by up to 2 on unchanged inputs."""


def pool_moments(means: Doubles, variances: Doubles, hostile_count: int) -> Doubles:
    """Returns the mean and the variance of the workers' pooled data.

    `means` and `variances` are [worker, channel], with NaN for no value. Each column is first clipped to the range that
    `hostile_count` rows cannot leave. The rows of the two arrays need not correspond, so a site can send sorted
    columns.
    """
    means, variances = (_winsorize(rows, hostile_count) for rows in (means, variances))
    return np.stack([np.nanmean(means, axis=0), np.nanmean(variances, axis=0) + np.nanvar(means, axis=0)])


def _winsorize(rows: Doubles, count: int) -> Doubles:
    last_ranks = len(rows) - np.isnan(rows).sum(axis=0) - 1
    first_ranks = np.minimum(count, last_ranks // 2)
    lowest, highest = np.take_along_axis(np.sort(rows, axis=0), np.stack([first_ranks, last_ranks - first_ranks]), 0)
    clipped: Doubles = np.clip(rows, lowest, highest)
    return clipped


def rebase_layer(weight: Floats, bias: Floats, old: Doubles, new: Doubles, epsilon: float) -> None:
    """Changes `weight` and `bias` so that the layer computes the same function with the buffers `new` as with `old`.

    This is part of the stored format: it uses only elementwise IEEE operations, in the order of docs/storage.md.
    """
    old_deviation, new_deviation = (np.sqrt(np.maximum(buffers[1], 0) + epsilon) for buffers in (old, new))
    slope = weight.astype(np.float64) / old_deviation
    bias[...] = bias.astype(np.float64) + slope * (new[0] - old[0])
    weight[...] = slope * new_deviation


def describe_misfit(
    means: Doubles, deviations: Doubles, hostile_count: int, is_hidden: bool = False, mean_limit: float = MAX_MEAN_ERROR
) -> str | None:
    """Returns why a layer's buffers do not fit its data, or None.

    `means` and `deviations` describe the layer's normalized outputs, as [worker, channel]. Buffers hold the median
    worker's moments after a cold start, and otherwise those of the pooled data; both kinds count as fitting.
    """
    mean, variance = pool_moments(means, np.square(deviations), hostile_count)
    mean_size = float(np.median(np.minimum(np.abs(mean), np.abs(np.median(means, axis=0)))))
    own_deviation, pooled_deviation = float(np.median(deviations)), float(np.sqrt(np.median(variance)))
    max_factor, max_mean_error = (MAX_HIDDEN_ERROR,) * 2 if is_hidden else (MAX_DEVIATION_FACTOR, mean_limit)
    is_scaled = own_deviation > max_factor or pooled_deviation < 1 / max_factor
    if not is_scaled and mean_size <= max_mean_error * max(pooled_deviation, 1):
        return None
    return f"a typical channel has mean {mean_size:.3g} and deviation {pooled_deviation:.3g}, not 0 and 1"


def describe_excessive_spread(means: Doubles, deviations: Doubles) -> str | None:
    """Returns why offsets cannot represent the workers' means, or None.

    `means` and `deviations` describe a layer's inputs, as [worker, channel].
    """
    distances = np.abs(means - np.median(means, axis=0)) / np.maximum(np.median(deviations, axis=0), 1e-38)
    distance = float(np.median(np.median(distances, axis=1)))
    if distance <= MAX_APPLIED_OFFSET:
        return None
    return f"a typical worker's mean is {distance:.3g} deviations from the fleet's; the limit is {MAX_APPLIED_OFFSET:g}"
