"""Limits the two parts of a state that go straight into the next round: the offset and the quantization residual.

A worker resets when its own state exceeds the limits, so an honest worker never hands such a state to an auditor.
"""

import math

from pullpush.algorithm.consensus import measure_norm
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.worker.state import CarriedState

MAX_DEVIATION_SPREADS = 30.0
"""A deviation of about this many spreads makes a worker count as diverged in any run."""
MAX_RESIDUAL_SPREADS = 4.0
"""About the 4-bit rounding error of an update of 30 spreads."""
_AUDITOR_TOLERANCE = 1.01
"""The auditor's extra tolerance, since it sums the norms in another order than the worker."""


def find_bound_violation(state: CarriedState, settings: ResolvedSettings, spread: float, *, is_own: bool) -> str | None:
    """Returns which bound `state` exceeds, or None. `spread` is the parent commit's; 0 disables the check."""
    if "consensus.squared_deviation" not in state.arrays or spread == 0:
        return None
    claimed_distance = math.sqrt(state.arrays["consensus.squared_deviation"])
    factor = 1 - settings.pull + (settings.push * spread / claimed_distance if claimed_distance else 0)
    offset = factor * (claimed_distance if is_own else measure_norm(state.arrays["consensus.deviation"])) / spread
    tolerance = 1 if is_own else _AUDITOR_TOLERANCE
    residual = measure_norm(state.arrays["consensus.residual"]) / spread
    if not offset <= tolerance * (MAX_DEVIATION_SPREADS * (1 - settings.pull) + 2 * settings.push):
        return f"its offset is {offset:.3g} spreads long"
    if not residual <= tolerance * MAX_RESIDUAL_SPREADS:
        return f"its quantization residual is {residual:.3g} spreads long"
    return None
