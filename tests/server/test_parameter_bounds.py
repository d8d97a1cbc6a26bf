"""WRONG-1104: which of the reported bounds a commit stores."""

import math

import pytest

from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.protocol.parameter_bounds import select_bounds

LAYOUT = Layout([TensorSpec("weight", "float32", (4,)), TensorSpec("scale", "float32", ())])
BOUND = 1, 0.0, 2.0


@pytest.mark.parametrize(
    ("reports", "byzantine_count", "expected"),
    [
        ([[BOUND]] * 2 + [[(1, 0.0, 0.0)]], 1, (BOUND,)),
        ([[BOUND] * 9, [], []], 1, ()),
        ([[BOUND]] * 2 + [[]], 2, ()),
        ([[BOUND]] * 2 + [[]] * 2, 0, ()),
        ([[(2, 0.0, 1.0), (-1, 0.0, 1.0), (0, 1.0, 0.0), (0, math.nan, 1.0), (0, 1e39, 1e40), BOUND]], 0, (BOUND,)),
    ],
)
def test_only_a_valid_bound_of_most_workers_and_an_honest_one_is_stored(reports, byzantine_count, expected):
    assert select_bounds(reports, byzantine_count, LAYOUT) == expected
