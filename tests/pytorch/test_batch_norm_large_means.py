"""BatchNorm on inputs with a large mean, with one class per worker and with restarts."""

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.fleet_statistics import MAX_OFFSET_AGE, FleetStatistics
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.worker.statistics_file import StatisticsFile
from pullpush.worker.torch.single_class_detector import SingleClassDetector

ROUND_COUNT = 20
WORKER_COUNT = 4


def measure_final_accuracy(directory, class_count, mean, create_optimizer, restart_round=None):
    torch.manual_seed(2)
    labels = torch.randint(class_count, (24_000,))
    features = 2 * torch.randn(class_count, 8)[labels] + torch.randn(len(labels), 8)
    inputs = mean + torch.cat([features, torch.randn(len(labels), 12)], dim=1)
    models = [
        nn.Sequential(nn.Linear(20, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, class_count))
        for _ in range(WORKER_COUNT)
    ]

    def train_until(index, stop_round):
        model = models[index]
        shard = (labels[:20_000] % WORKER_COUNT == index).nonzero()[:, 0]
        optimizer = create_optimizer(model.parameters())
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, ROUND_COUNT)
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            for indices in worker.iterate(shard.split(32)[:-1]):
                if worker.round.number == stop_round:
                    break
                take_step(model, optimizer, (inputs[indices], labels[indices]))

    algorithm = AlgorithmSettings(rule="mean", upload_bits=32, download_bits=32)
    options = {"rounds": ROUND_COUNT, "local_steps": 40, "deadline_seconds": 600, "algorithm": algorithm}
    with start_cluster(directory, models[0], worker_count=WORKER_COUNT, **options) as cluster:
        if restart_round:
            run_workers(lambda index: train_until(index, restart_round), WORKER_COUNT)
        run_workers(lambda index: train_until(index, None), WORKER_COUNT)
        assert not list(cluster.config.get_data_directory("corrections").iterdir())
    with torch.no_grad():
        return (models[0].eval()(inputs[20_000:]).argmax(1) == labels[20_000:]).float().mean().item()


def test_adam_learns_one_class_per_worker_at_a_mean_of_ten_deviations(tmp_path):
    """WRONG-32"""
    assert measure_final_accuracy(tmp_path, 4, 10, lambda parameters: torch.optim.AdamW(parameters, 0.003)) > 0.75


def test_restart_before_the_last_round_keeps_the_accuracy(tmp_path):
    """WRONG-160"""
    options = {"create_optimizer": lambda parameters: torch.optim.SGD(parameters, 0.1, 0.9), "restart_round": 20}
    assert measure_final_accuracy(tmp_path, 8, 60, **options) > 0.75


@pytest.mark.parametrize(
    ("correlation", "fleet_deviation", "rare_class_step", "expected"),
    [(0.6, 1, None, True), (0.1, 1, None, False), (0.6, 0.1, None, False), (0.9, 1, 50, False)],
    ids=["one class", "two classes", "gradient of the whole fleet", "rare class"],
)
def test_single_class_detector(correlation, fleet_deviation, rare_class_step, expected):
    torch.manual_seed(0)
    bias = torch.zeros(64, requires_grad=True)
    detector = SingleClassDetector(bias)
    for step in range(200):
        gradients = correlation**0.5 + (1 - correlation) ** 0.5 * torch.randn(32, 64)
        (bias * (-gradients if step == rare_class_step else gradients)).sum().backward()
    bias.data -= 1
    assert detector.finish_round()
    bias.data += fleet_deviation * torch.randn(64)
    assert detector.has_single_class(batch_size=32) == expected


@pytest.mark.parametrize(("age", "is_kept"), [(1, True), (MAX_OFFSET_AGE + 1, False)])
def test_restarted_worker_prefers_recent_offsets_to_a_calibration_against_a_large_mean(age, is_kept):
    """WRONG-160"""
    first, restarted = (FleetStatistics([1], [1e-5], local_steps=1) for _ in range(2))
    first.begin_round(5, np.array([[50], [1.0]]), 0.1)
    first.record(1, np.array([[50.8], [1.0]]), batch_counts=1)
    first.finish_round(outer_momentum=0)
    restarted.import_state(first.export_state())
    restarted.begin_round(5 + age, np.array([[50], [1.0]]), 1e-4)
    restarted.record(1, np.array([[53], [1.0]]), batch_counts=1)
    assert restarted.compute_coefficients()[:, 0] == pytest.approx([1, 0, 0.8 * is_kept], abs=1e-3)


def test_statistics_file_of_another_run_or_with_damage_is_ignored(tmp_path):
    file = StatisticsFile(tmp_path, "run", 0)
    assert file.load_state() is None
    file.save_state(np.arange(3.0))
    assert file.load_state().tolist() == [0, 1, 2]
    assert StatisticsFile(tmp_path, "other run", 0).load_state() is None
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-1])
    assert file.load_state() is None


def test_round_that_the_deadline_cuts_short_does_not_decide_on_a_single_class():
    bias = torch.zeros(4, requires_grad=True)
    detector = SingleClassDetector(bias)
    for _ in range(4):
        bias.sum().backward()
    bias.data -= 1
    assert not detector.finish_round()
