import ml_dtypes
import numpy as np
import pytest

from pullpush.algorithm.rules.coordinate_wise import compute_trimmed_mean
from pullpush.protocol.channels.buffers import BufferChannel
from pullpush.protocol.layout import Layout, TensorSpec


def aggregate_buffer(rows, names=("buffer",)):
    specs = [TensorSpec(name, rows.dtype.name, (rows.shape[1] // len(names),), "buffer") for name in names]
    channel = BufferChannel(Layout([TensorSpec("weight", "float32", (1,)), *specs]))
    segment = slice(0, rows[0].nbytes)
    summary = channel.summarize_rows(rows.view(np.uint8), segment, len(rows), 1)
    return channel.combine_rows(summary, segment).view(rows.dtype)


@pytest.mark.parametrize("row_count", [1, 2, 9, 10])
def test_trimmed_mean_matches_its_definition_across_chunks(row_count):
    rows = np.random.default_rng(0).standard_normal((row_count, 140_000), np.float32)
    trim_count = row_count // 4
    expected = np.sort(rows, axis=0)[trim_count : row_count - trim_count].mean(axis=0)
    np.testing.assert_allclose(compute_trimmed_mean(rows, trim_count), expected, atol=1e-6)
    np.testing.assert_allclose(compute_trimmed_mean(rows, row_count), np.median(rows, axis=0), atol=1e-6)


def test_trimmed_mean_drops_extreme_rows_and_keeps_its_input():
    rows = np.array([[1e30], [1], [2], [3], [-1e30]], np.float32)
    assert compute_trimmed_mean(rows, 1) == [2]
    assert rows[0, 0] == np.float32(1e30)


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.float16, ml_dtypes.bfloat16, np.int64, np.uint8, bool])
def test_buffer_on_which_a_majority_agrees_is_exact(dtype):
    value = np.array([1.1, 0, 113]).astype(dtype)
    rows = np.stack([np.zeros_like(value), value, value, np.full_like(value, 127), value])
    assert aggregate_buffer(rows).tobytes() == value.tobytes()


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.float16, ml_dtypes.bfloat16])
def test_even_number_of_workers_commits_the_midpoint_of_statistics_and_keeps_equal_values_exact(dtype):
    """WRONG-77"""
    limits = ml_dtypes.finfo(dtype)
    equal_values = [limits.max, limits.smallest_subnormal, -0.0, 1.1, 0, 0]
    rows = np.array([[1, -limits.max, *equal_values], [2, limits.max, *equal_values]], dtype)
    statistics = aggregate_buffer(rows, ("running_mean", "running_var"))
    assert statistics.tobytes() == np.array([1.5, 0, *equal_values], dtype).tobytes()
    assert aggregate_buffer(rows).tobytes() == rows[0].tobytes()  # So a mask never commits as 0.5.


def test_large_integer_buffer_is_not_rounded():
    assert aggregate_buffer(np.array([[2**60 + 1], [2**60 + 3], [0]])) == [2**60 + 1]


@pytest.mark.parametrize(("site_count", "site_size"), [(4, 64), (42, 24), (64, 3), (125, 8), (256, 1)])
def test_tenth_of_the_workers_cannot_set_a_buffer_however_small_the_sites(site_count, site_size):
    """ACCURACY-18"""
    worker_count = site_count * site_size
    channel = BufferChannel(Layout([TensorSpec("weight", "float32", (1,)), TensorSpec("b", "float32", (1,), "buffer")]))
    segment = slice(0, 4)
    for attackers_per_site in range(1, site_size + 1):
        values = np.random.default_rng(0).uniform(size=(site_count, site_size)).astype(np.float32)
        values[:, :attackers_per_site].flat[: worker_count // 10] = 9
        summaries = [
            channel.summarize_rows(site[:, None].view(np.uint8), segment, worker_count, site_count) for site in values
        ]
        [median] = channel.combine_rows(np.concatenate(summaries), segment).view(np.float32)
        assert 0.375 <= np.mean(values <= median) <= 0.625


@pytest.mark.parametrize("trim_count", [0, 1, 7, 20])
def test_trimmed_mean_counts_each_tie_once(trim_count):
    values = np.array([-1e15, -2, -1e-40, -0.0, 0, 1, 1 + 2**-23, 1e15], np.float32)
    rows = np.random.default_rng(0).choice(values, (41, 300))
    kept = np.sort(rows, axis=0)[trim_count : 41 - trim_count].astype(np.float64)
    errors = np.abs(compute_trimmed_mean(rows, trim_count) - kept.mean(axis=0))
    assert (errors <= 1e-7 * np.abs(kept).max(axis=0) + 1e-44).all()
