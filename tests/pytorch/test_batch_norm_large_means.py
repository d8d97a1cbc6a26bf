"""BatchNorm on inputs with a large mean, with one class per worker and with restarts."""

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.batch_norm.channel_map import ChannelMap
from pullpush.algorithm.settings import AlgorithmSettings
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
    detector = SingleClassDetector(ChannelMap([64], [1e-5]))
    assert detector.begin_round(1, [bias]) is None
    for step in range(200):
        gradients = correlation**0.5 + (1 - correlation) ** 0.5 * torch.randn(32, 64)
        (bias * (-gradients if step == rare_class_step else gradients)).sum().backward()
    bias.data -= 1
    detector.finish_round(1, [bias], batch_sizes=np.array([32]))
    bias.data += fleet_deviation * torch.randn(64)
    assert detector.begin_round(2, [bias]) is expected


def test_round_that_the_deadline_cuts_short_does_not_decide_on_a_single_class():
    bias = torch.zeros(4, requires_grad=True)
    detector = SingleClassDetector(ChannelMap([4], [1e-5]))
    detector.begin_round(1, [bias])
    for _ in range(4):
        bias.sum().backward()
    bias.data -= 1
    detector.finish_round(1, [bias], batch_sizes=np.array([32]))
    assert detector.begin_round(2, [bias]) is None
