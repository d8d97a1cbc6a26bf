"""The filter of single tensors never removes a contributor from a tensor."""

import numpy as np

from pullpush.algorithm.rules.tensor_filter import filter_tensors


def test_honest_worker_at_the_limit_keeps_a_measurable_weight():
    """OTHER-21"""
    generator = np.random.default_rng(0)
    min_factors = []
    for _ in range(20):
        sums = np.zeros((10, 2, 32), np.float32)
        rounds = generator.standard_normal((60, *sums.shape), np.float32) * np.float32([[1], [1e-6]])
        factors = [filter_tensors(sums, np.arange(10), sketches, np.ones(10), np.ones(10), 1) for sketches in rounds]
        min_factors.append(np.min(factors))
    assert np.count_nonzero(np.array(min_factors) < 1e-3) == 0
