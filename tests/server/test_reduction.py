"""The two-stage reduction against the same arithmetic done in one place."""

import numpy as np
import pytest

from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import ReducePlan
from pullpush.protocol.records import resolve_algorithm
from pullpush.server.aggregator.reduction import create_reduction
from tests.server.builders import SPECS, create_config, create_slicing

STATISTICS_NAMES = "running_mean", "running_var"
LARGE_SPECS = (TensorSpec("large", "float32", (300_000,)), TensorSpec("small", "float32", (10,)))
LARGE_BUFFER_SPECS = (
    *SPECS,
    *(TensorSpec(name, "float32", (5_000,), "buffer") for name in ("table", *STATISTICS_NAMES)),
)


def reduce_over_sites(config, slicing, index, payloads, weights, source_count, statistics=None):
    sources = [f"source-{number}" for number in range(source_count)]
    reductions = []
    for rows in np.array_split(np.arange(len(payloads)), source_count):
        fields = {"round": 1, "attempt": "a", "owner": sources[0], "sources": sources, "tokens": rows.tolist()}
        plan = ReducePlan(
            slice_index=index,
            contributor_count=len(payloads),
            byzantine_count=config.byzantine_count,
            weights=weights[rows].tobytes(),
            statistics=statistics and statistics.select_rows(rows),
            **fields,
        )
        reductions.append(create_reduction(resolve_algorithm(config), slicing, plan, [payloads[row] for row in rows]))
    owner = reductions[0]
    summing = [
        (name, source) for name, source in zip(sources, reductions, strict=True) if name in owner.summing_sources
    ]
    segments = []
    for number in range(len(owner.segment_sizes)):
        site_segments = [reduction.sum_segment(name, number) for name, reduction in summing]
        assert list(map(len, site_segments)) == [
            source.split_site_sum(source.site_sum_size)[number] for _, source in summing
        ]
        segments.append(owner.combine_segment(number, site_segments))
    received = np.empty(slicing.get_aggregate_size(index), np.uint8)
    views = slicing.order_by_segment(index, received)
    for view, piece in zip(views, np.split(np.concatenate(segments), np.cumsum(list(map(len, views)))), strict=False):
        view[:] = piece
    np.testing.assert_array_equal(received, np.concatenate(owner.order_for_storage(segments)))
    return received


@pytest.mark.parametrize(("bits", "tolerance"), [(32, 1e-6), (8, 0.02), (4, 0.2), (3, 0.3)])
def test_site_sums_add_up_to_the_weighted_sum(bits, tolerance):
    config = create_config(algorithm=AlgorithmSettings(upload_bits=32, download_bits=bits))
    slicing = create_slicing(LARGE_SPECS, 1, bits)
    generator = np.random.default_rng(0)
    rows = generator.standard_normal((9, slicing.layout.value_count), np.float32)
    weights = generator.random((9, 2), np.float32)
    payload = reduce_over_sites(config, slicing, 0, [encode(row.copy(), 32) for row in rows], weights, 4)
    expected = (weights[:, np.repeat(slicing.layout.block_tensors, 256)] * rows).sum(axis=0)
    error = decode(payload, bits, np.empty_like(expected)) - expected
    assert np.linalg.norm(error) < tolerance * np.linalg.norm(expected)
    assert np.linalg.norm(error[-256:]) < 1.5 * tolerance * np.linalg.norm(expected[-256:])


@pytest.mark.parametrize("rule", ["median", "trimmed_mean"])
def test_coordinate_wise_rules_are_exact(rule):
    config = create_config(20, algorithm=AlgorithmSettings(rule=rule, upload_bits=32, download_bits=32))
    slicing = create_slicing(LARGE_SPECS, 1, 32)
    rows = np.random.default_rng(0).standard_normal((20, slicing.layout.value_count), np.float32)
    payload = reduce_over_sites(config, slicing, 0, [encode(row.copy(), 32) for row in rows], np.ones((20, 2)), 1)
    expected = np.median(rows, axis=0) if rule == "median" else np.sort(rows, axis=0)[2:-2].mean(axis=0)
    np.testing.assert_allclose(payload.view(np.float32), expected, atol=1e-6)


@pytest.mark.parametrize(("worker_count", "rank_tolerance"), [(4, 0), (64, 0), (65, 4), (256, 8), (1000, 32)])
def test_buffers_get_a_value_near_the_median_with_attackers_in_one_site(worker_count, rank_tolerance):
    slicing = create_slicing(LARGE_BUFFER_SPECS)
    generator = np.random.default_rng(worker_count)
    layout = slicing.layout
    payloads = np.zeros((worker_count, slicing.layout.buffer_size), np.uint8)
    columns = {}
    for spec in layout.get_specs("buffer"):
        values = np.sort(generator.integers(1, 10**6, (worker_count, spec.size)), axis=0)  # Sites differ the most.
        values[: worker_count // 10] = -(10**7)
        columns[spec] = values + (2**60 if spec.dtype == "int64" else 0)
        for payload, row in zip(payloads, columns[spec], strict=True):
            layout.get_view(spec, payload)[...] = row.reshape(spec.shape)
    result = reduce_over_sites(create_config(), slicing, slicing.indices[-1], payloads, np.ones(worker_count), 4)
    middle = (worker_count - 1) // 2
    for spec, values in columns.items():
        actual = layout.get_view(spec, result).reshape(-1)
        if "running" not in spec.name:
            assert (values[middle - rank_tolerance : middle + rank_tolerance + 1] == actual).any(axis=0).all()
        else:
            midpoints = (values[:-1] + values[1:]) / 2 if worker_count % 2 == 0 else values
            assert (midpoints[middle - rank_tolerance] <= actual).all()
            assert (actual <= midpoints[middle + rank_tolerance]).all()


@pytest.mark.parametrize("rule", ["spectral", "median"])
def test_aggregator_without_contributions_has_an_empty_site_sum(rule):
    config = create_config(algorithm=AlgorithmSettings(rule=rule))
    slicing = create_slicing()
    for index in slicing.indices:
        fields = {"round": 1, "attempt": "a", "owner": "own", "sources": ["other"], "tokens": [], "weights": b""}
        reduction = create_reduction(
            resolve_algorithm(config),
            slicing,
            ReducePlan(slice_index=index, contributor_count=9, byzantine_count=0, **fields),
            [],
        )
        numbers = range(len(reduction.split_site_sum(reduction.site_sum_size)))
        assert reduction.site_sum_size == sum(len(reduction.sum_segment("own", number)) for number in numbers) == 0


@pytest.mark.parametrize(("worker_count", "site_count"), [(128, 16), (256, 4), (96, 3)])
def test_median_of_the_sites_summaries_has_no_bias(worker_count, site_count):
    """ACCURACY-45"""
    slicing = create_slicing((SPECS[0], *(TensorSpec(name, "float32", (128,), "buffer") for name in STATISTICS_NAMES)))
    generator = np.random.default_rng(0)
    errors = []
    for _ in range(50):
        rows = generator.standard_normal((worker_count, 256), np.float32)
        arguments = slicing.indices[-1], rows.view(np.uint8), np.ones(worker_count), site_count
        errors.append(reduce_over_sites(create_config(), slicing, *arguments).view(np.float32) - np.median(rows, 0))
    assert abs(np.mean(errors)) < 0.4 * site_count / worker_count


@pytest.mark.parametrize("source_count", [1, 2], ids=["in one site", "in two sites"])
@pytest.mark.parametrize("bits", [3, 4])
def test_small_contribution_keeps_its_weight_beside_a_large_one(bits, source_count):
    """WRONG-1002"""
    config = create_config(algorithm=AlgorithmSettings(download_bits=bits))
    slicing = create_slicing(LARGE_SPECS, 1, bits)
    rows = np.random.default_rng(0).standard_normal((2, slicing.layout.value_count), np.float32)
    payloads = [encode(row.copy(), 4) for row in rows]
    large, small = (decode(payload, 4, row) for payload, row in zip(payloads, rows, strict=True))
    weights = np.array([[1, 1], [0.01, 0.01]], np.float32)
    aggregate = decode(reduce_over_sites(config, slicing, 0, payloads, weights, source_count), bits, large.copy())
    assert (aggregate - large) @ small / (small @ small) == pytest.approx(0.01, rel=0.2)
