"""Derives the settings that the cluster file leaves at "auto" from the size of the run.

journal/outer-gain.md and journal/short-rounds.md have the evidence for each constant.
"""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from pullpush.algorithm.settings import AUTO, AlgorithmSettings, ResolvedSettings
from pullpush.algorithm.shard_weights import compute_shard_weights

_MAX_OUTER_RATE = 1.3
"""Above 4 / 3, a high momentum diverges in a direction in which the workers converge within a round."""
_STEP_COUNT_AT_UNIT_GAIN = 12_800
"""The total number of steps of all workers in the run up to which the outer gain is 1, so that the outer step is a
plain average.
"""
_HORIZON_EXPONENT = 0.4
_MAX_DRIFT_GAIN = 0.3
_DRIFT_GAIN_PER_HORIZON = 3.0
_DRIFT_GAIN_PER_DECAY = 5.0
"""The ratio `drift_gain / (1 - drift_decay)`. The correction multiplies a persistent error of the aggregate by 1 plus
this ratio.
"""
_MIN_GAIN_FOR_TENSOR_MOMENTS = 4.0
_MIN_WORKERS_FOR_SHORT_DOWNLOAD = 32
"""A smaller fleet would save little time with 3 bits. With 8 bits, no server fault changes its bytes: see
journal/compression.md.
"""


def _compute_max_horizon(round_count: int) -> float:
    """Returns the largest horizon `1 / (1 - momentum)`, in rounds, whose oscillation decays within the run."""
    return math.pow(round_count, _HORIZON_EXPONENT)


def _count_effective_workers(settings: AlgorithmSettings, shard_sizes: Sequence[float]) -> float:
    """Returns the number of equal shards that would reduce the updates' noise as much as `shard_sizes` do."""
    weights = compute_shard_weights(settings, np.array(shard_sizes, np.float64))
    return round(1 / float(np.square(weights).sum()), 4)


def compute_outer_gain(worker_count: int, effective_count: float, round_count: int, local_steps: int) -> float:
    """Returns `outer_rate / (1 - outer_momentum)`, the factor by which the outer step multiplies the learning rate."""
    # The gain multiplies the noise that averaging has divided by effective_count.
    fleet_limit = effective_count / 2
    # A short run from a good model has no time to undo that noise.
    length_limit = math.sqrt(worker_count * round_count * local_steps / _STEP_COUNT_AT_UNIT_GAIN)
    horizon_limit = _MAX_OUTER_RATE * _compute_max_horizon(round_count)
    # The inner optimizer's momentum outlasts a round of a few steps, and two momenta in series oscillate.
    return max(1.0, min(fleet_limit, length_limit, horizon_limit, float(local_steps)))


def resolve_settings(
    settings: AlgorithmSettings,
    *,
    worker_count: int,
    round_count: int,
    local_steps: int,
    shard_sizes: Sequence[float] = (),
) -> ResolvedSettings:
    """Returns `settings` with a value for each "auto". Without `shard_sizes`, the shards are equal."""
    effective_count = _count_effective_workers(settings, shard_sizes) if len(set(shard_sizes)) > 1 else worker_count
    outer_gain = compute_outer_gain(worker_count, effective_count, round_count, local_steps)
    outer_rate = min(outer_gain, _MAX_OUTER_RATE)
    # The correction and the momentum are two integrators in series, so a longer horizon needs a slower correction.
    drift_gain = min(_MAX_DRIFT_GAIN, _DRIFT_GAIN_PER_HORIZON / _compute_max_horizon(round_count))
    # Rounding keeps the stored values short, and the same under every math library.
    defaults: dict[str, Any] = {
        "outer_rate": round(outer_rate, 4),
        "outer_momentum": round(1 - outer_rate / outer_gain, 4),
        "drift_gain": round(drift_gain, 4),
        "drift_decay": round(1 - drift_gain / _DRIFT_GAIN_PER_DECAY, 4),
        "second_moment": "feature" if outer_gain >= _MIN_GAIN_FOR_TENSOR_MOMENTS else "output",
        "download_bits": 3 if worker_count >= _MIN_WORKERS_FOR_SHORT_DOWNLOAD else 8,
    }
    values = msgspec.structs.asdict(settings)
    return ResolvedSettings(**{name: defaults[name] if value == AUTO else value for name, value in values.items()})
