"""The round count that the comparison with peers reads from simulated gaps."""

import pytest

from benchmarks.peers.methods import compute_decay_factor
from benchmarks.peers.rounds_to_accuracy import create_suites, estimate_round_count, resize_run


@pytest.mark.parametrize(
    ("gaps", "expected"),
    [
        ({100: 3.0, 200: 1.5, 800: 0.5}, "400"),
        ({100: 0.9, 200: 1.1}, "under 100"),
        ({100: 3.0, 200: 1.1, 400: 1.05}, "over 400"),
    ],
)
def test_round_count_is_never_extrapolated(gaps, expected):
    assert estimate_round_count(gaps, 1.0) == expected


@pytest.mark.parametrize("suite", ["diloco-mixture", "pullpush-mixture"])
def test_resized_run_keeps_its_total_decay(suite):
    options = create_suites()[suite]["H = 50"]
    resized = resize_run(options, 300)
    expected_decay = options["weight_decay"] * compute_decay_factor(options)
    assert resized["weight_decay"] * compute_decay_factor(resized) == pytest.approx(expected_decay, rel=0.01)
