"""Known bugs of the PyTorch worker. Each test states the expected behavior."""

import copy
import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import create_batches, create_classifier, run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.fleet_statistics import FleetStatistics
from pullpush.errors import ConfigError
from pullpush.launcher.topology import get_worker_environment
from pullpush.worker.torch.batch_norm import FleetBatchNorm


@pytest.mark.xfail(strict=True, reason="WRONG-12: the workers' schedules are not compared")
def test_worker_with_another_schedule_is_refused(tmp_path):
    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 4 if index else 6)
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            for batch in worker.iterate(create_batches(index)):
                take_step(model, optimizer, batch)

    with (
        start_cluster(tmp_path, create_classifier(), worker_count=3, rounds=4, local_steps=2) as cluster,
        pytest.raises(ConfigError),
    ):
        run_workers(train_worker, 3)


@pytest.mark.xfail(strict=True, reason="HANG-31: WORLD_SIZE makes a script start a process group across workers")
def test_script_that_enables_distributed_training_by_world_size_starts(tmp_path):
    script = "import os, torch\nif int(os.getenv('WORLD_SIZE', 1)) > 1: torch.distributed.init_process_group('gloo')"
    with start_cluster(tmp_path, create_classifier(), worker_count=2, rounds=1, local_steps=1) as cluster:
        environment = get_worker_environment(cluster.config, 0, [0, 1])
    subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, timeout=120, check=True)


@pytest.mark.xfail(strict=True, reason="WRONG-37: a round of under ten steps takes its statistics from one batch")
def test_short_rounds_of_tiny_batches_give_buffers_as_precise_as_plain_batch_norm():
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(64)
    plain_layer = copy.deepcopy(layer)
    batch_norm = FleetBatchNorm(layer, local_steps=5)
    for round_number in range(1, 20):
        batch_norm.begin_round(round_number, 0.1)
        for step_count, batch in enumerate(torch.randn(5, 4, 64), start=1):
            layer(batch)
            plain_layer(batch)
            batch_norm.record_steps(step_count)
        batch_norm.finish_round(5, outer_momentum=0)
    batch_norm.close()
    assert layer.running_mean.norm() < 2 * plain_layer.running_mean.norm()


@pytest.mark.xfail(strict=True, reason="WRONG-32: the committed variance lacks the variance between workers")
def test_committed_variance_includes_the_differences_between_workers():
    means = -6.0, 0.0, 6.0
    workers = [FleetStatistics([1], [1e-5], local_steps=1) for _ in means]
    buffers = np.array([[0.0], [1.0]])
    for round_number in range(1, 20):
        for worker, mean in zip(workers, means, strict=True):
            worker.begin_round(round_number, buffers, 0.1)
            worker.record(1, np.array([[mean], [1.0]]), batch_counts=1)
        buffers = np.median([worker.finish_round(0) for worker in workers], axis=0)
    assert buffers[1, 0] > np.var(means) / 4
