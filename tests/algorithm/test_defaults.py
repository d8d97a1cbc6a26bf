import itertools

import msgspec
import pytest

from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.settings import AUTO, AlgorithmSettings


def resolve_size(worker_count, round_count, local_steps, **options):
    size = {"worker_count": worker_count, "round_count": round_count, "local_steps": local_steps}
    return resolve_settings(AlgorithmSettings(**options), **size)


@pytest.mark.parametrize("size", [(1, 2000, 500), (2, 2000, 500), (4, 20, 20), (4, 100, 4), (32, 20, 20)], ids=str)
def test_small_run_is_a_plain_average(size):
    settings = resolve_size(*size)
    assert (settings.outer_rate, settings.outer_momentum, settings.second_moment) == (1, 0, "output")


@pytest.mark.parametrize(("local_steps", "expected_gain"), [(1, 1), (4, 4), (20, 20), (50, 24.2)])
def test_only_rounds_of_a_few_steps_limit_the_gain_of_a_large_run(local_steps, expected_gain):
    settings = resolve_size(256, 1500, local_steps)
    assert settings.outer_rate / (1 - settings.outer_momentum) == pytest.approx(expected_gain, abs=0.1)


@pytest.mark.parametrize(
    ("size", "expected"),
    [
        ((256, 300, 500), (1.3, 0.90, 0.30, 0.94)),
        ((256, 1500, 100), (1.3, 0.946, 0.161, 0.968)),
        ((256, 1900, 500), (1.3, 0.951, 0.146, 0.971)),
    ],
    ids=["stress", "short", "night"],
)
def test_large_fleet_gets_the_measured_settings(size, expected):
    settings = resolve_size(*size)
    actual = (settings.outer_rate, settings.outer_momentum, settings.drift_gain, settings.drift_decay)
    assert actual == pytest.approx(expected, abs=0.003)
    assert settings.second_moment == "feature"


def test_every_derived_value_is_valid_in_a_cluster_file():
    for size in itertools.product((1, 3, 64, 4096), (1, 2, 1000, 10**9), (1, 21, 10**6)):
        values = msgspec.to_builtins(resolve_size(*size))
        assert AUTO not in values.values()
        assert values.pop("quantizer") == "fitted"  # Only a stored run has another.
        assert msgspec.to_builtins(msgspec.convert(values, AlgorithmSettings)) == values


def test_explicit_values_are_kept():
    options = {"outer_rate": 0.7, "outer_momentum": 0, "drift_gain": 0, "drift_decay": 1, "second_moment": "element"}
    assert options.items() <= msgspec.to_builtins(resolve_size(256, 1500, 100, **options)).items()


def test_dominant_shard_lowers_the_outer_gain():
    """A shard with a third of the data leaves the noise of 8.4 equal workers."""
    settings = resolve_settings(
        AlgorithmSettings(), worker_count=64, round_count=1500, local_steps=100, shard_sizes=[31.5] + [1.0] * 63
    )
    assert settings.outer_rate / (1 - settings.outer_momentum) == pytest.approx(4.2, abs=0.1)
