"""The ranks of DistributedDataParallel are one worker."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch

from harness.audited_runs import create_config
from harness.clusters import LARGE_RUN_SETTINGS
from harness.torch_training import create_classifier, create_samples, start_cluster
from pullpush import Client
from pullpush.auditor.self_test import check_replay
from tests.cli.commands import run_pullpush
from tests.pytorch import rank_script
from tests.pytorch.rank_script import DIVERGED_ROUND, KILLED_ROUND

TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
ENVIRONMENT = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "PYTHONPATH": str(Path(__file__).parents[2])}

REFUSALS_SCRIPT = """
import json, sys, torch, pullpush
from torch import distributed, nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

rank = int(sys.argv[2])
distributed.init_process_group("gloo", f"file://{sys.argv[1]}", rank=rank, world_size=2)

def get_refusal(model, calls_wrapper=True, is_skipping=False, create_optimizer=torch.optim.SGD, **options):
    optimizer = create_optimizer(model.parameters(), lr=0.1)
    try:
        with pullpush.Worker(model, optimizer, **options) as worker:
            for inputs in worker.iterate([torch.full((1, 2), rank + 1.0)]):
                optimizer.zero_grad()
                (model if calls_wrapper else model.module)(inputs).tanh().sum().backward()
                if not (is_skipping and rank == 1):
                    optimizer.step()
                if worker.round.number > 1:
                    break
    except pullpush.ConfigError as error:
        return str(error)

def wrap(**options):
    return DistributedDataParallel(nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2)), **options)

def clamp_weights(*_):
    hooked.module[0].weight.data.mul_(0.99)

hooked = wrap()
frozen, unused, synchronized = wrap(), wrap(find_unused_parameters=True), wrap()
synchronized.module.append(nn.SyncBatchNorm(2, affine=False))
print(json.dumps({
    "module": get_refusal(wrap(), calls_wrapper=False),
    "skip": get_refusal(wrap(), is_skipping=True),
    "partial": get_refusal(nn.Sequential(wrap(), nn.Linear(2, 2))),
    "zero": get_refusal(wrap(), create_optimizer=lambda p, lr: ZeroRedundancyOptimizer(p, torch.optim.SGD, lr=lr)),
    "frozen": get_refusal(frozen, unfreeze={frozen.module[0]: 1}),
    "unused": get_refusal(unused, unfreeze={unused.module[0]: 1}),
    "hook": get_refusal(hooked, on_round_start=clamp_weights),
    "sync": get_refusal(synchronized, cluster_file=sys.argv[3]),
}))
distributed.destroy_process_group()
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ranks")
    options = ["--no-etcd", "--workers=2", "--quorum=2", "--rounds=8", "--local-steps=20", "--output-directory"]
    command = [*TORCHRUN, "--nproc-per-node=2", rank_script.__file__, directory]
    run_pullpush("run", *options, directory / "run", "--", *command, env=ENVIRONMENT)
    return directory


def read_steps(directory, index, rank):
    return list(map(json.loads, (directory / f"steps-{index}-{rank}").read_text().splitlines()))


def check_equal_steps(directory):
    """The ranks have equal weights before every step, also after a divergence and a clipped step."""
    for index in range(2):
        first, second = (read_steps(directory, index, rank) for rank in range(2))
        if index == 1:  # Rank 0 may have begun the step before which rank 1 was killed.
            pids = [step["pid"] for step in first]
            first = first[: [step["pid"] for step in second].count(second[0]["pid"])] + first[pids.count(pids[0]) :]
        assert [(step["position"], step["checksum"]) for step in first] == [
            (step["position"], step["checksum"]) for step in second
        ]
    positions = [step["position"] for step in read_steps(directory, 1, 0)]
    assert "nan" in [step["checksum"] for step in read_steps(directory, 1, 0)]
    assert positions.count([DIVERGED_ROUND, 1]) >= 2


def check_different_samples(directory):
    steps = {(index, rank): read_steps(directory, index, rank) for index in range(2) for rank in range(2)}
    first, second = ({sample for step in steps[0, rank] for sample in step["samples"]} for rank in range(2))
    assert len(first) == 8 * len(steps[0, 0]) and first.isdisjoint(second)
    assert steps[0, 0][0]["samples"] != steps[1, 0][0]["samples"]
    assert len({own[0]["draw"] for own in steps.values()}) == 4


def check_restart(directory):
    for rank in range(2):
        steps = read_steps(directory, 1, rank)
        restarted = [step for step in steps if step["pid"] != steps[0]["pid"]]
        assert restarted[0]["position"] == [KILLED_ROUND, 0]
        assert len({step["pid"] for step in read_steps(directory, 0, rank)}) == 1


def check_final_model(directory):
    exported = safetensors.torch.load_file(directory / "run" / "model.safetensors")
    for path in [directory / f"final-{index}-{rank}" for index in range(2) for rank in range(2)]:
        torch.testing.assert_close(dict(torch.load(path)), exported, rtol=0, atol=0)
    model = create_classifier().eval()
    model.load_state_dict(exported)
    inputs, labels = create_samples(1000)
    assert (model(inputs - 10).argmax(1) == labels).float().mean() > 0.97
    # The ranks' inputs are shifted by -0.5 and 0.5, and BatchNorm has measured both.
    error = model[1].running_mean - model[0](inputs - 10).mean(0)
    shift = 0.5 * model[0].weight.sum(1)
    assert abs(error @ shift) < 0.5 * shift @ shift
    with Client(directory / "run" / "cluster.toml") as client:
        assert [len(record.sealed) for record in client.get_records(1)] == [2] * 8


def test_ranks_train_as_one_worker_through_a_kill_a_divergence_and_an_outlier(directory):
    check_equal_steps(directory)
    check_different_samples(directory)
    check_restart(directory)
    check_final_model(directory)


def test_every_rank_refuses_what_would_make_the_ranks_differ(tmp_path):
    with start_cluster(tmp_path, create_classifier(), rounds=1, local_steps=1, algorithm=LARGE_RUN_SETTINGS) as cluster:
        cluster_file = cluster.config.path
    commands = [[sys.executable, "-c", REFUSALS_SCRIPT, tmp_path / "store", rank, cluster_file] for rank in "01"]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE, env=ENVIRONMENT) for command in commands]
    try:
        # In torch 2.10, gloo writes to stdout too.
        first, second = (json.loads(process.communicate()[0].splitlines()[-1]) for process in processes)
    finally:
        for process in processes:
            process.kill()
    assert first == second
    assert "parameter '0.weight' differs between ranks 0 and 1" in first["module"]
    assert "one rank has taken 1 optimizer steps in this round, and another 0" in first["skip"]
    assert "no DistributedDataParallel averages the gradient of '1.weight'" in first["partial"]
    assert "ZeroRedundancyOptimizer divides its state" in first["zero"]
    assert "find_unused_parameters=True" in first["frozen"]
    assert first["unused"] is None
    assert first["hook"] is None  # WRONG-1352
    assert "SyncBatchNorm cannot use the fleet's statistics" in first["sync"]


def test_three_ranks_replay_bit_for_bit(tmp_path, monkeypatch):
    """From three ranks on, an all-reduce depends on DDP's buckets, which differ in a process's first step."""
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    script = Path(__file__).parents[2] / "examples" / "frameworks" / "train_ddp.py"
    assert check_replay(create_config(tmp_path), [*TORCHRUN, "--nproc-per-node=3", str(script)])["rank count"] == "3"
