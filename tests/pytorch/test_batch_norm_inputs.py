"""An MLP on raw features, or on tiny batches, ends no worse with the fleet's statistics than with plain BatchNorm."""

import copy
import math

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.fleet_statistics import FleetStatistics
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import RunFailedError
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from tests.pytorch.batch_norm_rounds import create_round, run_round

FEATURE_COUNT = 64
PROTOTYPES = 0.5 * torch.randn(10, FEATURE_COUNT, generator=torch.Generator().manual_seed(0))


def create_mlp():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(FEATURE_COUNT, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 10))


def create_samples(count, mean, seed):
    generator = torch.Generator().manual_seed(seed)
    labels = torch.randint(10, (count,), generator=generator)
    return mean + PROTOTYPES[labels] + torch.randn(count, FEATURE_COUNT, generator=generator), labels


def create_sgd(parameters):
    return torch.optim.SGD(parameters, 0.05, momentum=0.9, foreach=True)


def measure_final_accuracy(
    directory, batch_norm, means, rounds=12, local_steps=40, batch_size=32, create_optimizer=create_sgd
):
    """Trains a worker for each of `means`, and evaluates on all of their distributions."""
    models = [create_mlp() for _ in means]

    def train_worker(index):
        model = models[index]
        inputs, labels = create_samples(rounds * local_steps * batch_size, means[index], seed=index + 1)
        optimizer = create_optimizer(model.parameters())

        def get_factor(completed_rounds):
            return (1 + math.cos(math.pi * completed_rounds / rounds)) / 2

        with Worker(model, optimizer, cluster.config.path, scheduler=get_factor, index=index) as worker:
            for batch in worker.iterate(list(zip(inputs.split(batch_size), labels.split(batch_size), strict=True))):
                take_step(model, optimizer, batch)

    algorithm = AlgorithmSettings(batch_norm=batch_norm, rule="mean", upload_bits=32, download_bits=32)
    options = {"rounds": rounds, "local_steps": local_steps, "deadline_seconds": 600, "algorithm": algorithm}
    with start_cluster(directory / batch_norm, models[0], worker_count=len(means), **options) as cluster:
        run_workers(train_worker, len(means))
    inputs, labels = map(torch.cat, zip(*(create_samples(1000, mean, seed=100) for mean in means), strict=True))
    with torch.no_grad():
        return (models[0].eval()(inputs).argmax(1) == labels).float().mean().item()


@pytest.mark.parametrize("means", [(30,), (100, 100), (-6, 0, 6), (8, 10, 12)], ids=str)
def test_inputs_that_are_not_centered(tmp_path, means):
    expected = measure_final_accuracy(tmp_path, "local", means)
    assert measure_final_accuracy(tmp_path, "fleet", means) > expected - 0.02 > 0.3


def test_shards_whose_means_no_offset_can_represent_are_refused_in_round_1(tmp_path):
    """WRONG-32"""
    with pytest.raises(RunFailedError, match=r"round 1: the inputs of BatchNorm layer '1' differ too much.*\"local\""):
        measure_final_accuracy(tmp_path, "fleet", (-30, 0, 30))


@pytest.mark.parametrize("local_steps", [1, 5])
def test_short_rounds_of_tiny_batches_give_buffers_as_precise_as_plain_batch_norm(local_steps):
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(64)
    plain_layer = copy.deepcopy(layer)
    batch_norm = FleetBatchNorm(layer, local_steps)

    def take_forward_step(_):
        layer(batch := torch.randn(4, 64))
        plain_layer(batch)

    for round_number in range(1, 100 // local_steps):
        run_round(batch_norm, layer, create_round(round_number, local_steps), take_forward_step)
    batch_norm.close()
    assert 0 < layer.running_mean.norm() < 2 * plain_layer.running_mean.norm()


def test_restarted_worker_measures_its_offsets_on_enough_tiny_batches():
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(64)
    layer.running_var.fill_(1.01)
    batch_norm = FleetBatchNorm(layer, local_steps=5)
    for round_number in range(7, 11):  # The 16 steps of the calibration take more than three rounds.
        run_round(batch_norm, layer, create_round(round_number, 5), lambda _: layer(torch.randn(4, 64)))
        assert batch_norm.statistics.lacks_offsets.all() == (round_number < 10)
    channel_means = layer(torch.randn(10_000, 64)).mean(0)
    batch_norm.close()
    assert channel_means.std() < 0.2


@pytest.mark.parametrize(("divergence_count", "expected_rounds"), [(1, [1]), (2, [1, 2, 3, 4])])
def test_worker_that_has_diverged_normalizes_by_its_batches_for_a_while(divergence_count, expected_rounds):
    statistics = FleetStatistics([1], [1e-5], local_steps=1)
    buffers = np.array([[0.0], [1.0]])
    for _ in range(divergence_count):
        statistics.begin_round(1, buffers, 0.1)
        statistics.reset()
    actual_rounds = []
    for round_number in range(1, 10):
        statistics.begin_round(round_number, buffers, 0.1 / round_number)
        if statistics.compute_coefficients()[1, 0] == 0:
            actual_rounds.append(round_number)
        statistics.record(1, buffers, batch_counts=1)
        statistics.finish_round(outer_momentum=0)
    assert actual_rounds == expected_rounds


def test_layer_that_has_diverged_twice_centers_its_outputs_in_the_next_round():
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(2)
    batch_norm = FleetBatchNorm(layer, local_steps=5)
    for _ in range(2):
        batch_norm.begin_round(create_round(1, 5), 0.1)
        batch_norm.reset()
    run_round(batch_norm, layer, create_round(1, 5), lambda _: layer(torch.randn(1000, 2)))
    batch_norm.begin_round(create_round(2, 5), 0.1 / 16)
    outputs = layer(100 + torch.randn(1000, 2))
    batch_norm.close()
    assert outputs.mean().abs() < 0.1


def test_buffers_fit_the_training_function_after_a_persistent_error_of_the_median():
    """WRONG-77"""
    statistics = FleetStatistics([1], [1e-5], local_steps=1)
    buffers = own_statistics = np.array([[0.0], [1.0]])
    for round_number in range(1, 111):
        statistics.begin_round(round_number, buffers, 0.1)
        statistics.record(1, own_statistics, batch_counts=1)
        training_mean = statistics.compute_coefficients()[2, 0]
        evaluation_mean = -buffers[0, 0]
        buffers = statistics.finish_round(0) - [[1.0 * (round_number <= 100)], [0]]
    assert evaluation_mean == pytest.approx(training_mean, abs=0.5)  # The anchor accounts for up to 0.3.


def test_small_last_batch_does_not_widen_the_window():
    """ACCURACY-24"""
    layer = nn.BatchNorm1d(4)
    batch_norm = FleetBatchNorm(layer, local_steps=10)
    batches = torch.randn(9 * 32 + 2, 4).split(32)
    for round_number in (1, 2):
        run_round(batch_norm, layer, create_round(round_number, 10), lambda index: layer(batches[index]))
    batch_norm.close()
    assert batch_norm.statistics.window == 2


def test_adam_learns_one_class_per_worker_from_inputs_that_are_not_centered(tmp_path):
    """ACCURACY-23"""
    models = [create_mlp() for _ in range(4)]

    def select_samples(count, classes, seed):
        inputs, labels = create_samples(count, 2, seed)
        is_selected = torch.isin(labels, torch.tensor(classes))
        return inputs[is_selected], labels[is_selected]

    def train_worker(index):
        model = models[index]
        inputs, labels = select_samples(20_000, [index], seed=index + 1)
        optimizer = torch.optim.AdamW(model.parameters(), 0.002)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 30)
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            for batch in worker.iterate(list(zip(inputs.split(32), labels.split(32), strict=True))[:-1]):
                take_step(model, optimizer, batch)

    algorithm = AlgorithmSettings(rule="mean", upload_bits=32, download_bits=32)
    options = {"rounds": 30, "local_steps": 40, "deadline_seconds": 600, "algorithm": algorithm}
    with start_cluster(tmp_path, models[0], worker_count=4, **options) as cluster:
        run_workers(train_worker, 4)
    inputs, labels = select_samples(5000, [0, 1, 2, 3], seed=100)
    with torch.no_grad():
        assert (models[0].eval()(inputs).argmax(1) == labels).float().mean() > 0.9


def test_adam_on_inputs_that_are_far_from_zero(tmp_path):
    options = {"means": (100, 100), "create_optimizer": lambda parameters: torch.optim.AdamW(parameters, 0.003)}
    expected = measure_final_accuracy(tmp_path, "local", **options)
    assert measure_final_accuracy(tmp_path, "fleet", **options) > expected - 0.02


@pytest.mark.parametrize(("mean", "offset", "is_negligible"), [(50, 3, True), (5, 0, True), (5, 1, False)])
def test_restarted_adam_worker_does_not_take_the_error_of_a_large_mean_for_skew(mean, offset, is_negligible):
    """WRONG-32"""
    statistics = FleetStatistics([1], [1e-5], local_steps=1)
    statistics.mean_limits.has_adaptive_steps = True
    statistics.begin_round(5, np.array([[mean], [1.0]]), 0.1)
    statistics.record(1, np.array([[mean + offset], [1.0]]), batch_counts=1)
    is_plain = np.allclose(statistics.compute_coefficients()[:, 0], [1, 0, 0])
    assert is_plain == is_negligible


@pytest.mark.parametrize(("is_data", "offset"), [(True, 3), (False, 0.5)])
def test_restarted_worker_keeps_an_offset_that_is_small_or_of_the_data_itself(is_data, offset):
    statistics = FleetStatistics([1], [1e-5], local_steps=1)
    statistics.roles.is_data[:] = is_data
    statistics.begin_round(5, np.array([[50], [1.0]]), 0.1)
    statistics.record(1, np.array([[50 + offset], [1.0]]), batch_counts=1)
    assert statistics.compute_coefficients()[2, 0] == pytest.approx(offset, rel=1e-3)


def test_training_computes_the_committed_function_although_its_variance_omits_that_between_workers():
    """WRONG-32. A cold start commits the variance within a worker, which is then the unit of the offsets too."""
    means = -5.0, 0.0, 5.0
    workers = [FleetStatistics([1], [1e-5], local_steps=1) for _ in means]
    buffers = np.array([[0.0], [1.0]])
    for round_number in range(1, 30):
        for worker, mean in zip(workers, means, strict=True):
            worker.begin_round(round_number, buffers, 0.1)
            worker.record(1, np.array([[mean], [2.0]]), batch_counts=1)
        buffers = np.median([worker.finish_round(0) for worker in workers], axis=0)
    for worker, mean in zip(workers, means, strict=True):
        worker.begin_round(30, buffers, 0.1)
        batch_scale, input_scale, shift = worker.compute_coefficients()[:, 0]
        inputs = mean + 2**0.5 * np.array([-1, 1])
        expected = (inputs - buffers[0]) / np.sqrt(buffers[1])
        assert batch_scale * np.array([-1, 1]) + input_scale * inputs + shift == pytest.approx(expected, abs=0.01)
