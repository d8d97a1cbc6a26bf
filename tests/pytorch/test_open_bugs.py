"""Known bugs of the PyTorch worker. Each test states the expected behavior."""

import subprocess
import sys

import pytest

from harness.torch_training import create_classifier, start_cluster
from pullpush.launcher.topology import get_worker_environment


@pytest.mark.xfail(strict=True, reason="HANG-31: WORLD_SIZE makes a script start a process group across workers")
def test_script_that_enables_distributed_training_by_world_size_starts(tmp_path):
    script = "import os, torch\nif int(os.getenv('WORLD_SIZE', 1)) > 1: torch.distributed.init_process_group('gloo')"
    with start_cluster(tmp_path, create_classifier(), worker_count=2, rounds=1, local_steps=1) as cluster:
        environment = get_worker_environment(cluster.config, 0, [0, 1])
    subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, timeout=120, check=True)
