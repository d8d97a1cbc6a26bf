import numpy as np
import pytest

from pullpush.algorithm.adjusted_loss import compute_adjustment


def test_shard_with_the_reference_prior_is_not_adjusted():
    offsets, margin = compute_adjustment([900, 90, 10], [0.9, 0.09, 0.01], worker_count=256)
    assert np.ptp(offsets) < 1e-6
    assert margin == pytest.approx(0, abs=1e-9)


def test_offsets_follow_the_counts_and_are_finite_for_absent_classes():
    offsets, margin = compute_adjustment([900, 100, 0], worker_count=256)
    assert offsets[0] > offsets[1] > offsets[2] > -5
    assert 0 < margin < offsets[0] - offsets[2]
    assert not compute_adjustment([900, 100, 0], strength=0).offsets.any()


def test_margin_rises_with_a_large_fleet():
    margins = [compute_adjustment([9, 1, 0], worker_count=count).margin for count in (20, 40, 64, 1000)]
    assert 0 < margins[0] < margins[1] < margins[2] == margins[3]


@pytest.mark.parametrize("worker_count", [1, 5, 16])
def test_margin_of_a_small_fleet_cancels_the_advantage_of_the_shards_own_classes(worker_count):
    """ACCURACY-1332"""
    offsets, margin = compute_adjustment([5, 5, 0, 0, 0], [1] * 5, worker_count=worker_count)
    assert offsets[0] > offsets[2] and offsets[0] - margin == pytest.approx(offsets.mean())


def test_small_fleet_without_a_reference_balances_the_classes_as_a_large_one_does():
    small, large = (compute_adjustment([50, 1], worker_count=count) for count in (4, 64))
    assert np.array_equal(small.offsets, large.offsets) and small.margin == 0


def test_reference_may_lack_a_class_that_the_shard_lacks():
    offsets, margin = compute_adjustment([9, 1, 0, 0], [10, 10, 10, 0], worker_count=256)
    assert offsets[2] == offsets[3] and np.isfinite(margin)


@pytest.mark.parametrize(
    ("counts", "reference_counts", "message"),
    [
        ([0, 0], None, "no sample"),
        ([1, -1], None, "not negative"),
        ([1, 2], [1], "shapes"),
        ([1, 2], [1, 0], "positive"),
    ],
)
def test_bad_counts_are_refused(counts, reference_counts, message):
    with pytest.raises(ValueError, match=message):
        compute_adjustment(counts, reference_counts)
