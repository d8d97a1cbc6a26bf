"""How many slices a new run gets."""

import pytest

from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.server.coordinator.placement import choose_slice_count
from tests.server.builders import create_config


@pytest.mark.parametrize(
    ("worker_count", "aggregators_per_site", "parameter_count", "expected"),
    [
        (1000, 1, 200_000, 1),
        (1000, 2, 200_000, 2),
        (8, 1, 200_000, 2),
        (32, 1, 5_000_000, 4),
        (1000, 1, 25_000_000, 4),
        (256, 8, 25_000_000, 8),
        (256, 8, 300_000_000, 40),
    ],
)
def test_slices_outnumber_aggregators_only_if_their_bytes_outweigh_their_requests(
    worker_count, aggregators_per_site, parameter_count, expected
):
    layout = Layout([TensorSpec("weight", "float32", (parameter_count,))])
    assert choose_slice_count(create_config(worker_count, 4, aggregators_per_site), layout) == expected
