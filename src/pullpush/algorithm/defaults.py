"""Derives the settings that the cluster file leaves at "auto" from the size of the run.

journal/outer-gain.md has the evidence for each constant, and journal/compression.md for the encodings.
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
"""The steps of all workers in the whole run up to which it is a plain average."""
_LOCAL_STEPS_WITHOUT_MOMENTUM = 20
_HORIZON_EXPONENT = 0.4
_SMALL_FLEET_WORKER_COUNT = 32
_MAX_DRIFT_GAIN = 0.3
_DRIFT_GAIN_PER_HORIZON = 3.0
_DRIFT_GAIN_PER_DECAY = 5.0
"""`drift_gain / (1 - drift_decay)`. The correction multiplies a persistent error of the aggregate by 1 + this."""
_MIN_GAIN_FOR_TENSOR_MOMENTS = 4.0
_MAX_STEP_DAMPING = 0.85
# Short codes save time only in a large fleet, and a 2-bit upload costs a small or short run 0.2 points.
_MIN_WORKERS_FOR_SHORT_DOWNLOAD = 32
_MIN_WORKERS_FOR_SHORT_UPLOAD = 128
_MIN_ROUNDS_FOR_SHORT_UPLOAD = 200


def _compute_max_horizon(round_count: int) -> float:
    """Returns the most rounds that the momentum may average, `1 / (1 - momentum)`, so that its oscillation decays."""
    return math.pow(round_count, _HORIZON_EXPONENT)


def _count_effective_workers(settings: AlgorithmSettings, shard_sizes: Sequence[float]) -> float:
    """Returns the number of equal weights that would divide the updates' noise by as much as these shards' do."""
    weights = compute_shard_weights(settings, np.array(shard_sizes, np.float64))
    return round(1 / float(np.square(weights).sum()), 4)


def compute_outer_gain(worker_count: float, round_count: int, local_steps: int) -> float:
    """Returns `outer_rate / (1 - outer_momentum)`, the factor by which the outer step multiplies the learning rate."""
    # The gain multiplies the noise that averaging has divided by worker_count.
    fleet_limit = worker_count / 2
    # A short run from a good model has no time to undo that noise.
    length_limit = math.sqrt(worker_count * round_count * local_steps / _STEP_COUNT_AT_UNIT_GAIN)
    # The inner optimizer's momentum outlasts a short round, and two momenta in series oscillate.
    relative_length = local_steps / _LOCAL_STEPS_WITHOUT_MOMENTUM
    if relative_length >= 1:  # A large fleet has less noise to excite that oscillation.
        relative_length *= max(worker_count / _SMALL_FLEET_WORKER_COUNT, 1.0)
    horizon = min(_compute_max_horizon(round_count), relative_length**2)
    stability_limit = _MAX_OUTER_RATE * max(horizon, 1.0)
    return max(1.0, min(fleet_limit, length_limit, stability_limit))


def resolve_settings(
    settings: AlgorithmSettings,
    *,
    worker_count: int,
    round_count: int,
    local_steps: int,
    shard_sizes: Sequence[float] | None = None,
) -> ResolvedSettings:
    """Returns `settings` with a value for each "auto". Without `shard_sizes`, the shards are equal."""
    effective_worker_count = _count_effective_workers(settings, shard_sizes or [1.0] * worker_count)
    outer_gain = compute_outer_gain(effective_worker_count, round_count, local_steps)
    outer_rate = min(outer_gain, _MAX_OUTER_RATE)
    # The correction and the momentum are two integrators in series, so a longer horizon needs a slower correction.
    drift_gain = min(_MAX_DRIFT_GAIN, _DRIFT_GAIN_PER_HORIZON / _compute_max_horizon(round_count))
    has_short_upload = worker_count >= _MIN_WORKERS_FOR_SHORT_UPLOAD and round_count >= _MIN_ROUNDS_FOR_SHORT_UPLOAD
    # Rounding keeps the stored values short, and the same under every math library.
    defaults: dict[str, Any] = {
        "outer_rate": round(outer_rate, 4),
        "outer_momentum": round(1 - outer_rate / outer_gain, 4),
        "drift_gain": round(drift_gain, 4),
        "drift_decay": round(1 - drift_gain / _DRIFT_GAIN_PER_DECAY, 4),
        "second_moment": "tensor" if outer_gain >= _MIN_GAIN_FOR_TENSOR_MOMENTS else "output",
        "upload_bits": 2 if has_short_upload else 4,
        "download_bits": 3 if worker_count >= _MIN_WORKERS_FOR_SHORT_DOWNLOAD else 8,
    }
    values = msgspec.structs.asdict(settings)
    values |= {name: value for name, value in defaults.items() if values[name] == AUTO}
    if settings.step_damping == AUTO:
        # The outer gain more than makes up for this. A stronger damping would also resist an attacker's shift less.
        step_damping = 1 - math.sqrt((1 - values["outer_momentum"]) / values["outer_rate"])
        values["step_damping"] = round(min(max(step_damping, 0.0), _MAX_STEP_DAMPING), 4)
    return ResolvedSettings(**values)
