import numpy as np
import pytest

from pullpush.algorithm.adjusted_loss import compute_logit_offsets


def test_shard_with_the_fleet_prior_gets_equal_offsets():
    assert np.ptp(compute_logit_offsets([900, 90, 10], [0.9, 0.09, 0.01])) < 1e-6


def test_offsets_follow_the_counts_and_are_finite_for_absent_classes():
    offsets = compute_logit_offsets([900, 100, 0])
    assert offsets[0] > offsets[1] > offsets[2] > -5
    assert not compute_logit_offsets([900, 100, 0], strength=0).any()


@pytest.mark.parametrize(
    ("counts", "fleet_counts", "message"),
    [
        ([0, 0], None, "no sample"),
        ([1, -1], None, "not negative"),
        ([1, 2], [1], "shapes"),
        ([1, 2], [1, 0], "positive"),
    ],
)
def test_bad_counts_are_refused(counts, fleet_counts, message):
    with pytest.raises(ValueError, match=message):
        compute_logit_offsets(counts, fleet_counts)
