"""WRONG-240: a batch that is far larger than the others harms neither the weights nor the BatchNorm buffers."""

import msgspec
import numpy as np
import pytest
import torch

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    measure_accuracy,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.algorithm.outlier_batches import MAX_CONSECUTIVE_WINDOWS, OutlierDetector
from pullpush.worker.torch.normalizer import Normalizer

ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")
WINDOW = 10


@pytest.mark.parametrize(
    ("outlier_steps", "is_compiled"),
    [
        ([40], False),
        ([50], False),
        ([59], False),
        ([50], True),
        pytest.param(
            range(41, 58),
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-240: a long burst"),
        ),
    ],
)
def test_unscaled_batches_do_not_change_the_export(tmp_path, outlier_steps, is_compiled):
    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9)
        forward = torch.compile(model, backend="aot_eager", fullgraph=True) if is_compiled else model
        with Worker(model, optimizer, cluster.config.path, scheduler=lambda count: 0.5**count, index=index) as worker:
            for step, (inputs, labels) in enumerate(worker.iterate(create_batches(index))):
                factor = 1000 if index == 0 and step in outlier_steps else 1
                take_step(forward, optimizer, (factor * inputs, labels))

    torch.compiler.reset()
    worker_count = 1 if is_compiled else 2  # The compiler is not thread-safe.
    options = {"worker_count": worker_count, "rounds": 3, "local_steps": 20, "algorithm": ALGORITHM}
    with start_cluster(tmp_path, create_classifier(), deadline_seconds=600, **options) as cluster:
        run_workers(train_worker, worker_count)
        previous, final = read_state_dict(cluster, 2), read_state_dict(cluster)
    assert (final["0.weight"] - previous["0.weight"]).abs().max() < 0.1
    assert (final["1.running_var"] / previous["1.running_var"]).max() < 2
    assert measure_accuracy(final) > 0.95


def list_usable_step_counts(variances):
    """Takes the batch variances as [step, channel], and returns the detector's result for each window."""
    detector = OutlierDetector([variances.shape[1]], [1e-5])
    history = np.zeros((len(variances) + 1, 3, variances.shape[1]))
    for step, values in enumerate(variances, 1):
        history[step, 1] = 0.8 * history[step - 1, 1] + 0.2 * values
        history[step, 2] = step
    starts = range(0, len(variances), WINDOW)
    return [detector.count_usable_steps(history[start : start + WINDOW + 1], 0.2) for start in starts]


def test_lasting_change_is_accepted_and_a_later_outlier_is_not():
    variances = np.ones((100, 8))
    variances[13:] = 100
    variances[95] = 1e4
    expected = [WINDOW, 3] + [0] * (MAX_CONSECUTIVE_WINDOWS - 1) + [WINDOW] * (8 - MAX_CONSECUTIVE_WINDOWS) + [5]
    assert list_usable_step_counts(variances) == expected


def test_growth_alternating_sources_and_a_rare_feature_are_not_outliers():
    variances = np.outer(1.2 ** np.arange(100), np.ones(8))
    variances[3::4] *= 1000
    variances[50, 0] *= 1e6
    assert list_usable_step_counts(variances) == [WINDOW] * 10


def test_gradual_growth_within_a_window_keeps_the_committed_statistics():
    normalizer = Normalizer(torch.zeros(8), 1e-5, 0.2, torch.zeros(1))
    normalizer.coefficients[1] = 1
    normalizer.square_limits.fill_(25)
    inputs = torch.randn(64, 8, generator=torch.Generator().manual_seed(0))
    for factor in (1, 3, 9, 27):
        torch.testing.assert_close(normalizer.normalize(factor * inputs, None, None), factor * inputs)
    assert not normalizer.normalize(1000 * inputs, None, None).any()
