"""A fresh process repeats any round of a continuous worker bit for bit, from the commit and the carried state."""

import json
import subprocess
import sys

import pytest
import torch

from harness.clusters import LARGE_RUN_SETTINGS
from harness.torch_training import start_cluster
from pullpush.worker.state import CarriedState
from tests.pytorch import replayed_script
from tests.pytorch.replayed_script import LOCAL_STEPS, MIN_LOCAL_STEPS, ROUNDS, SHORT_ROUND, create_model


def run_scripts(mode, scenario, cluster, directories):
    commands = [
        [sys.executable, replayed_script.__file__, mode, scenario, cluster.config.path, str(index), directory]
        for index, directory in directories.items()
    ]
    processes = [subprocess.Popen(command) for command in commands]
    try:
        assert [process.wait() for process in processes] == [0] * len(processes)
    finally:
        for process in processes:
            process.kill()


@pytest.mark.parametrize(
    ("scenario", "is_warm_start"), [("sgd", False), ("sgd", True), ("adam", False), ("added-group", False)]
)
def test_each_round_is_replayed_bit_for_bit(tmp_path, scenario, is_warm_start):
    torch.manual_seed(0)
    model = create_model()
    for _ in range(30 * is_warm_start):
        model(1.4 * torch.randn(64, 3, 6, 6))
    directories = {index: tmp_path / f"worker-{index}" for index in (1, 0)}
    for directory in directories.values():
        directory.mkdir()
    run = {"rounds": ROUNDS, "local_steps": LOCAL_STEPS, "min_local_steps": MIN_LOCAL_STEPS, "deadline_seconds": 2}
    options = {"worker_count": 2, "site_count": 2, "algorithm": LARGE_RUN_SETTINGS, "seed": 5}
    with start_cluster(tmp_path / "run", model, **options, **run) as cluster:
        run_scripts("train", scenario, cluster, directories)
    directory = directories[1]
    run_scripts("replay", scenario, cluster, {1: directory})

    expected = json.loads((directory / "expected.json").read_text())
    assert expected[str(SHORT_ROUND)]["step_count"] == MIN_LOCAL_STEPS
    for number in range(1, ROUNDS):
        assert json.loads((directory / f"{number}.replay").read_text()) == expected[str(number)], f"round {number}"
    assert len(expected["1"]["upload"]) == 2, "one slice of parameters and one of buffers"

    state = CarriedState.from_bytes((directory / f"{ROUNDS}.safetensors").read_bytes())
    assert state.resets == (1, 0, 0)
    assert all(state.arrays[f"consensus.{name}"].any() for name in ("correction", "deviation", "residual"))
    assert any(name.startswith("batch_norm.") for name in state.arrays)
