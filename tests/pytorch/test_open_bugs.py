"""Known bugs of the PyTorch worker. Each test states the expected behavior."""

import subprocess
import sys

import pytest
import torch

from harness.torch_training import create_batches, create_classifier, run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.launcher.topology import get_worker_environment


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
