"""How long the leader waits for a late worker. The leader applies these limits, and workers plan with them."""

GRACE_FRACTION = 0.03
MIN_GRACE_SECONDS = 0.25
MAX_MISS_COUNT = 2
"""The consecutive rounds that a worker may miss before the leader stops waiting for it."""


def compute_grace_seconds(deadline_seconds: float) -> float:
    """Returns the grace period of a round whose deadline is `deadline_seconds` after its start."""
    return max(MIN_GRACE_SECONDS, GRACE_FRACTION * deadline_seconds)
