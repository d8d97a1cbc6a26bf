"""Finds groups of workers that deviate from the others in a common direction, and lowers their trust.

A group's bias is the norm of its members' mean deviation. A group of f workers shifts the aggregate by f / n times its
bias, whatever the members do individually, so this is the quantity to bound. Honest groups have a bias too, such as
the holders of one class, so the limit is a multiple of the median group's bias. See journal/filter.md.
"""

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats

BIAS_THRESHOLD = 1.2
"""The largest bias that is left alone, as a multiple of the median group's."""
_PENALTY_EXPONENT = 4
_SEED_COUNT = 64
_POWER_ITERATION_COUNT = 3
_MAX_PASS_COUNT = 6
KAPPA = 0.0


def _find_groups(gram: Floats, scales: Floats, shares: Floats, group_size: int) -> tuple[Floats, Floats]:
    """Runs a truncated power iteration from each seed row, on the rows `scales[i] * (row[i] - shares @ rows)`.

    Returns `members[group, worker]`, 0 or 1, and every worker's projection on each group's direction.
    """
    center = gram @ shares
    squared_norms = scales**2 * (gram.diagonal() - 2 * center + shares @ center)
    seeds = np.argsort(-squared_norms, kind="stable")[:: -(-len(gram) // _SEED_COUNT)]
    members = np.zeros((len(seeds), len(gram)), np.float32)
    members[np.arange(len(seeds)), seeds] = 1
    for iteration in range(_POWER_ITERATION_COUNT + 1):
        coefficients = members * scales
        products = (coefficients - coefficients.sum(axis=1, keepdims=True) * shares) @ gram
        products = (products - (products @ shares)[:, None]) * scales
        if iteration < _POWER_ITERATION_COUNT:
            members[:] = 0
            np.put_along_axis(members, np.argpartition(products, -group_size)[:, -group_size:], 1, axis=1)
    norms = np.sqrt(np.maximum((products * members).sum(axis=1, keepdims=True), 1e-12))
    return members, products / norms


def filter_groups(rows: Floats, trust: Doubles, group_size: int) -> Doubles:
    """Returns `trust`, lowered for the members of every group of `group_size` rows whose bias exceeds the limit."""
    rows = rows / (np.abs(rows).max() or np.float32(1))
    gram = rows @ rows.T
    for _ in range(_MAX_PASS_COUNT):
        scales = trust.astype(np.float32)
        members, projections = _find_groups(gram, scales, scales / scales.sum(), group_size)
        member_projections = members * projections
        biases = member_projections.sum(axis=1) / group_size
        # At least one of the group_size + 1 largest projections is honest, so attackers cannot raise this cap.
        cap = np.sort(projections.max(axis=0))[-group_size - 1]
        discount = KAPPA * np.sqrt(((1 - members) * projections**2).sum(1) / (len(rows) - group_size))
        typical_bias = np.median(np.minimum(member_projections, cap).sum(axis=1) / group_size - discount)
        limit = max(BIAS_THRESHOLD * typical_bias, 1e-4)
        scores = biases - discount
        if scores.max() <= limit:
            break
        flagged = scores > max(limit, 0.7 * scores.max())
        penalties = 1 - (limit / scores[flagged, None]) ** _PENALTY_EXPONENT
        involvement = np.clip(member_projections[flagged] / biases[flagged, None], 0, 1) ** 2
        trust = np.maximum(trust * (1 - (penalties * involvement).max(axis=0)), 1e-6)
    return trust
