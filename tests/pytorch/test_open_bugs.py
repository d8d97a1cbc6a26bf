"""Known bugs of the PyTorch worker. Each test states the expected behavior."""

import subprocess
import sys

import pytest
import safetensors.torch
from torch import nn

from harness.torch_training import create_classifier, start_cluster
from pullpush import Client
from pullpush.launcher.topology import get_worker_environment


@pytest.mark.xfail(strict=True, reason="HANG-31: before `import pullpush`, a process group spans the workers")
def test_script_that_starts_a_process_group_before_importing_pullpush_starts(tmp_path):
    script = "import os, torch\nif int(os.getenv('WORLD_SIZE', 1)) > 1: torch.distributed.init_process_group('gloo')"
    with start_cluster(tmp_path, create_classifier(), worker_count=2, rounds=1, local_steps=1) as cluster:
        environment = get_worker_environment(cluster.config, 0, [0, 1])
    subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, timeout=120, check=True)


@pytest.mark.xfail(strict=True, reason="OTHER-5: load_model expects one name for tied tensors, load_state_dict all")
def test_safetensors_loads_an_export_with_tied_tensors_strictly(tmp_path):
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    model[1].weight = model[0].weight
    with start_cluster(tmp_path, model, rounds=1, local_steps=1) as cluster, Client(cluster.config.path) as client:
        client.export(tmp_path / "export.safetensors", 0)
    safetensors.torch.load_model(model, tmp_path / "export.safetensors")
