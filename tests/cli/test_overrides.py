"""`--set`, and `init` on a host that lacks a GPU, torch or matplotlib."""

import os
import sys
from datetime import UTC, datetime

import pytest
import torch

from pullpush import Client
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.overrides import apply_overrides, parse_overrides
from pullpush.storage.model_file import load_model
from tests.cli.commands import SCRIPT, run_pullpush

DOCUMENT = ClusterFile(
    run=RunSettings(rounds=1), servers=(), workers=tuple(WorkerGroup(host=host, site="a") for host in "xy")
)
HOSTS = "--servers", "a=server", "--workers", "a=gpu", "--rounds", 3
TORCHRUN = "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"
GPU_SCRIPT = """
import os, pullpush, torch
if "TORCHELASTIC_RUN_ID" in os.environ:
    torch.distributed.init_process_group("nccl")
torch.manual_seed(0)
torch.cuda.set_device(0 % torch.cuda.device_count())
assert torch.cuda.is_available()
torch.randn(1, generator=torch.Generator("cuda"), device="cuda")
model = torch.nn.Sequential(torch.nn.Linear(3, 2, device="cuda:0"), torch.nn.Linear(2, 1).cuda(), torch.nn.ReLU())
model.to(torch.device("cuda", 0)).to(0)
if "TORCHELASTIC_RUN_ID" in os.environ:
    model = torch.nn.parallel.DistributedDataParallel(model, device_ids=[0])
pullpush.Worker(model, torch.optim.SGD(model.parameters(), lr=0.1))
"""


def apply_settings(*texts):
    return apply_overrides(DOCUMENT, parse_overrides(texts))


def test_the_type_of_the_key_decides_how_a_value_is_read():
    document = apply_settings(
        "algorithm.push = 0.1",
        "run.data_directory=2030",
        "run.clip_gradients=false",
        "run.finish_by=2030-01-31T06:00:00Z",
        'gate.mode="off"',
        "workers.*.shard_sizes=[5]",
        "workers[1].site=b",
    )
    run = document.run
    assert (document.algorithm.push, document.gate.mode) == (0.1, "off")
    assert (run.data_directory, run.clip_gradients) == ("2030", False)
    assert run.finish_by == datetime(2030, 1, 31, 6, tzinfo=UTC)
    assert [(group.site, group.shard_sizes) for group in document.workers] == [("a", (5,)), ("b", (5,))]


@pytest.mark.parametrize(
    ("texts", "message"),
    [
        (["push=0.1"], "expected TABLE.KEY=VALUE"),
        (["algorithm.push="], "expected TABLE.KEY=VALUE"),
        (["algorithm.psh=0.1"], "did you mean `push`"),
        (["algorithm.push=0,1"], "Expected `float`, got `str`"),
        (["algorithm.push=2"], "<= 1"),
        (["run.quorum=1\nrounds=5"], "got `str`"),
        (["workers.2.count=1"], "there are 2 entries"),
        (["run.quorum=1", "run.quorum=2"], "two values"),
    ],
)
def test_bad_setting_is_refused_with_its_cause(texts, message):
    with pytest.raises(ConfigError, match=message):
        apply_settings(*texts)


def test_run_trains_with_a_setting_and_resumes_only_with_the_same(tmp_path):
    options = "run", "--workers", 1, "--rounds", 1, "--no-etcd", "--output-directory", tmp_path
    run_pullpush(*options, "--set", "algorithm.push=0.1", "--", *SCRIPT)
    with Client(tmp_path / "cluster.toml") as client:
        assert client.get_manifest().settings["algorithm.push"] == 0.1
    assert "--set algorithm.push = '0.1'" in run_pullpush(*options, "--", *SCRIPT, expected_code=2).stderr
    arguments = "--quorum", 1, "--set", "run.quorum=2", "--", *SCRIPT
    assert "repeats --quorum" in run_pullpush(*options, *arguments, expected_code=2).stderr
    assert "derives" in run_pullpush(*options, "--set", "workers.0.count=3", "--", *SCRIPT, expected_code=2).stderr


@pytest.mark.skipif(torch.cuda.is_available(), reason="the script would use the GPU")
@pytest.mark.parametrize("wrapper", [[], [*TORCHRUN, "--nproc-per-node", "gpu"]])
def test_init_takes_the_model_of_a_gpu_script_on_the_cpu(tmp_path, wrapper):
    (tmp_path / "train.py").write_text(GPU_SCRIPT)
    run_pullpush("init", tmp_path, *HOSTS, "--", sys.executable, *wrapper, tmp_path / "train.py")
    torch.manual_seed(0)
    expected = torch.nn.Linear(3, 2).weight.detach().numpy()
    assert (load_model(tmp_path / "initial.safetensors")[0]["0.weight"] == expected).all()


def test_a_run_needs_neither_torch_nor_matplotlib_and_other_commands_name_the_extra(tmp_path):
    for name in ("torch", "matplotlib"):
        (tmp_path / f"{name}.py").write_text(f"raise ModuleNotFoundError('not installed', name={name!r})")
    options = {"env": os.environ | {"PYTHONPATH": str(tmp_path)}, "cwd": tmp_path}
    run_pullpush("init", "night", *HOSTS, "--set", "run.takeover_seconds=5", "--", *SCRIPT, **options)
    assert Config.load(tmp_path / "night" / "cluster.toml").run.takeover_seconds == 5
    run_pullpush("run", "--rounds", 1, "--no-etcd", "--output-directory", "run", "--", *SCRIPT, **options)
    for command in ("status", "metrics", "verify", "export", "wait"):
        run_pullpush(command, "run", **options)
    for arguments in (["report", "run"], ["demo"]):
        assert "pip install '.[train]'" in run_pullpush(*arguments, expected_code=2, **options).stderr
