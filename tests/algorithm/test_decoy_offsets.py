"""Attackers add offsets along honest principal components to a common shift. The offsets sum to zero."""

import numpy as np
import pytest

from pullpush.algorithm.rules.group_filter import filter_groups, find_groups
from pullpush.algorithm.sketch import SKETCH_SIZE

WORKER_COUNT = 256
GROUP_SIZE = 25
DISPLACEMENT_DIRECTIONS = np.eye(4, SKETCH_SIZE, dtype=np.float32)
UNUSED_COORDINATE = 4


def draw_honest_rows(seed):
    """Returns the long sums of workers that hold a few of 20 classes, in units of the median group's bias."""
    generator = np.random.default_rng(seed)
    class_shares = generator.dirichlet(np.full(20, 0.1), WORKER_COUNT - GROUP_SIZE)
    rows = class_shares @ generator.standard_normal((20, SKETCH_SIZE))
    rows += 0.5 * generator.standard_normal(rows.shape)
    rows -= rows.mean(axis=0)
    members, projections = find_groups(rows, GROUP_SIZE)
    return rows * GROUP_SIZE / np.median((members * projections).sum(axis=1))


def measure_applied_shift(seed, *, coordinate, shift, component_count, gain):
    """Returns the part of the attackers' shift along `coordinate` that the filter lets through."""
    honest_rows = draw_honest_rows(seed)
    components = np.linalg.svd(honest_rows, full_matrices=False).Vh[:component_count]
    components[:, : UNUSED_COORDINATE + 1] = 0
    subgroups = np.arange(GROUP_SIZE) * 2 * component_count // GROUP_SIZE
    attacker_rows = gain * np.concatenate([components, -components])[subgroups]
    attacker_rows -= attacker_rows.mean(axis=0)
    attacker_rows[:, coordinate] = shift
    rows = np.concatenate([attacker_rows, honest_rows]).astype(np.float32)
    is_sealed = np.ones(WORKER_COUNT, bool)
    trust = filter_groups(
        rows, DISPLACEMENT_DIRECTIONS, is_sealed, GROUP_SIZE, max_supported_ratio=1.1, is_short_sum=False
    )
    assert trust[GROUP_SIZE:].mean() > 0.9
    return shift * trust[:GROUP_SIZE].mean()


@pytest.mark.parametrize("component_count", [1, 2])
def test_offsets_in_most_groups_do_not_raise_the_bias_limit(component_count):
    for seed in range(3):
        options = {"coordinate": UNUSED_COORDINATE, "component_count": component_count}
        assert measure_applied_shift(seed, shift=2.0, gain=3.1, **options) < 1.75


def test_offsets_in_most_groups_do_not_raise_the_projection_limit():
    for seed in range(3):
        assert measure_applied_shift(seed, coordinate=0, shift=0.5, component_count=2, gain=3.0) < 0.4


def test_offsets_do_not_hide_the_attackers_group_from_the_search():
    for seed in range(3):
        assert measure_applied_shift(seed, coordinate=0, shift=0.4, component_count=12, gain=4.0) < 0.3


def test_bounds_against_decoys_spare_three_honest_workers_of_twelve():
    generator = np.random.default_rng(0)
    for _ in range(300):
        rows = generator.standard_normal((12, SKETCH_SIZE)) / 320 * generator.uniform(0.5, 2, (12, 1))
        rows[:3] *= generator.choice([1, 10])
        directions = np.linalg.qr(generator.standard_normal((SKETCH_SIZE, 4)))[0].T
        trust = filter_groups(
            rows.astype(np.float32),
            directions.astype(np.float32),
            np.arange(12) < 3,
            1,
            max_supported_ratio=8,
            is_short_sum=False,
        )
        assert trust.min() > 0.3
