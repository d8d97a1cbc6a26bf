"""Ranks are one worker only if they average their gradients, and a single process gets a group of one rank."""

import json
import os
import subprocess
import sys

import pytest
import torch
from torch import nn

from harness.torch_training import create_classifier, read_state_dict, start_cluster
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.topology import get_worker_environment

RANK_SCRIPT = """
import json, os, sys, torch
from pullpush.errors import ConfigError
from pullpush.worker.torch.distributed import connect_ranks

def get_refusal(model, **variables):
    os.environ.update({f"PULLPUSH_WORKER_{name}": value for name, value in variables.items()})
    try:
        connect_ranks(model, None)
    except ConfigError as error:
        return str(error)

torch.distributed.init_process_group("gloo", f"file://{sys.argv[1]}", rank=int(sys.argv[2]), world_size=2)
plain, wrapped = torch.nn.Linear(2, 2), torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
print(json.dumps({
    "no launcher": get_refusal(plain),
    "wrapper": get_refusal(wrapped),
    "wrapped module": get_refusal(wrapped.module),
    "one rank per worker": get_refusal(plain, INDEX=sys.argv[2], COUNT="2"),
    "gradients across workers": get_refusal(wrapped),
    "one index": get_refusal(plain, INDEX="0", COUNT="4"),
}))
torch.distributed.barrier()
torch.distributed.destroy_process_group()
"""


def test_every_rank_refuses_a_shared_index_without_ddp_and_gradients_across_workers(tmp_path):
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    command = [sys.executable, "-c", RANK_SCRIPT, tmp_path / "store"]
    processes = [subprocess.Popen([*command, rank], stdout=subprocess.PIPE, env=environment) for rank in "01"]
    for process in processes:
        refusals = json.loads(process.communicate()[0])
        assert refusals["no launcher"] is refusals["one rank per worker"] is None
        assert refusals["wrapper"] is refusals["wrapped module"] is None
        assert "the ranks of DistributedDataParallel are workers 0, 1" in refusals["gradients across workers"]
        assert "the 2 ranks of the process group would all join as worker 0" in refusals["one index"]


def test_torchrun_under_the_launcher_is_refused_without_a_process_group(monkeypatch):
    variables = {"PULLPUSH_WORKER_INDEX": "0", "PULLPUSH_WORKER_COUNT": "2", "WORLD_SIZE": "2", "RANK": "0"}
    for name, value in (variables | {"TORCHELASTIC_RUN_ID": "none"}).items():
        monkeypatch.setenv(name, value)
    model = nn.Linear(2, 2)
    with pytest.raises(ConfigError, match="the 2 ranks of torchrun would all join as worker 0"):
        Worker(model, torch.optim.SGD(model.parameters()), "missing.toml")


def test_script_that_starts_a_process_group_is_refused_with_the_cause_before_round_0(tmp_path, monkeypatch):
    monkeypatch.delenv("MASTER_ADDR", raising=False)
    command = [sys.executable, "-c", "import torch; torch.distributed.init_process_group('gloo')"]
    with (
        start_cluster(tmp_path, create_classifier(), worker_count=2, rounds=1, local_steps=1) as cluster,
        pytest.raises(ConfigError, match="import pullpush before"),
    ):
        write_initial_model(cluster.config, command, None)


def run_as_second_worker(tmp_path, script):
    with start_cluster(tmp_path, create_classifier(), worker_count=2, rounds=1, local_steps=1) as cluster:
        environment = get_worker_environment(cluster.config, 1, [0, 1]) | {"GLOO_SOCKET_IFNAME": "lo"}
    return subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("imports", ["pullpush, torch", "torch, pullpush"])
def test_script_that_enables_distributed_training_by_world_size_gets_one_rank(tmp_path, imports):
    script = f"""
import os, {imports}
os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="0")
for options in {{}}, dict(init_method="env://", rank=1, world_size=2):
    torch.distributed.init_process_group("gloo", **options)
    torch.distributed.barrier()
    print(torch.distributed.get_rank(), torch.distributed.get_world_size(), *map(os.getenv, ["RANK", "WORLD_SIZE"]))
    torch.distributed.destroy_process_group()
torch.distributed.init_process_group("gloo", rank=0, world_size=4)
"""
    result = run_as_second_worker(tmp_path, script)
    assert result.stdout.splitlines() == ["0 1 1 2"] * 2
    assert "start it with `torchrun --standalone --nproc-per-node 4`" in result.stderr


@pytest.fixture
def single_rank_group():
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    yield
    torch.distributed.destroy_process_group()


def test_nested_wrappers_of_one_rank_keep_the_tensor_names_and_allow_unfreezing(tmp_path, single_rank_group):
    """WRONG-1108, HANG-1102"""
    model = nn.Sequential(nn.Sequential(backbone := nn.Linear(2, 2), nn.Linear(2, 2)), nn.Linear(2, 2))
    wrappers = nn.Sequential(*map(nn.parallel.DistributedDataParallel, model))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    has_gradient = []
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=2) as cluster,
        Worker(wrappers, optimizer, cluster.config.path, index=0, unfreeze={backbone: 1}) as worker,
    ):
        for inputs in worker.iterate([torch.ones(1, 2)]):
            optimizer.zero_grad()
            wrappers(inputs).sum().backward()
            has_gradient.append(backbone.weight.grad is not None)
            optimizer.step()
        torch.testing.assert_close(read_state_dict(cluster), model.state_dict(), atol=0, rtol=0)
    assert has_gradient == [False, False, True, True]
