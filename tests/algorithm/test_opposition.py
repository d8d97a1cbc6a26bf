"""Workers 0 to 3 of 40 attack. Honest updates share a direction that changes every round."""

import numpy as np

from harness.sketch_fleet import Fleet


def compute_trusts(agreements):
    """Takes the attackers' multiple of the shared direction by round. Returns the trust by [round, worker]."""
    fleet = Fleet(40)
    trusts = []
    for agreement in agreements:
        shared = np.repeat([agreement, 1], [4, 36])[:, None] * 0.15 * fleet.draw_sketches(1)
        trusts.append(fleet.compute_weights(fleet.draw_sketches() + shared).weight_fractions)
    return np.array(trusts)


def test_updates_that_are_reversed_mid_run_lose_their_trust_within_three_rounds():
    """ACCURACY-8"""
    trusts = compute_trusts(np.repeat([1, -1], [60, 20]))
    assert trusts[62:, :4].max() == 0 and trusts[:, 4:].mean() > 0.95


def test_one_reversed_update_costs_no_trust():
    assert compute_trusts(np.repeat([1, -1, 1], [30, 1, 5]))[30:, :4].mean() > 0.95


def test_workers_that_reverse_half_of_their_updates_regain_no_trust():
    """ACCURACY-4. This is the attack `on-off`, whose honest updates agree more, since the model lacks their data."""
    assert compute_trusts(np.tile(np.repeat([-1, 1.1], 5), 6))[1:, :4].max() == 0


def test_updates_that_undo_the_previous_aggregate_lose_their_trust():
    """ACCURACY-9"""
    fleet = Fleet(40)
    aggregate = fleet.draw_sketches(1)
    for _ in range(20):
        sketches = fleet.draw_sketches() + 0.15 * fleet.draw_sketches(1)
        sketches[:4] = 0.7 * (sketches[:4] - aggregate / np.linalg.norm(aggregate))
        result = fleet.compute_weights(sketches)
        aggregate = result.weights[:, 0] @ sketches
    assert result.weight_fractions[:4].max() == 0 and result.weight_fractions[4:].mean() > 0.9
