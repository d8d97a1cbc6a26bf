"""The ranks of a process group are one worker."""

import contextlib
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import psutil
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    measure_accuracy,
    read_records,
    read_state_dict,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import ConfigError
from pullpush.launcher.topology import create_worker_processes
from tests.cli.commands import is_alive, run_pullpush, wait_until

SCRIPT = Path(__file__).with_name("rank_script.py")
TORCHRUN = [
    sys.executable,
    "-m",
    "torch.distributed.run",
    "--standalone",
    "--local-addr=127.0.0.1",
    "--nproc-per-node=2",
]


@pytest.fixture(autouse=True)
def set_environment(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


def create_model():
    model = create_classifier()
    model.frozen = nn.Parameter(torch.ones(3), requires_grad=False)
    return model


@contextlib.contextmanager
def start_ranks(cluster, directory, scenario, worker_indices="00"):
    with contextlib.ExitStack() as stack:
        processes = []
        for rank, worker_index in enumerate(worker_indices):
            variables = {"RANK": str(rank), "STORE_URL": f"file://{directory}/store"}
            variables |= {"PULLPUSH_WORKER_INDEX": worker_index, "PULLPUSH_CLUSTER_FILE": str(cluster.config.path)}
            options = {"env": os.environ | variables, "stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
            process = stack.enter_context(subprocess.Popen([sys.executable, SCRIPT, directory, scenario], **options))
            stack.callback(process.kill)
            processes.append(process)
        yield processes


def test_ranks_stop_at_the_same_step_at_a_deadline_and_load_each_commit(tmp_path):
    options = {"rounds": 4, "local_steps": 1000, "min_local_steps": 5, "deadline_seconds": 0.3}
    with start_cluster(tmp_path, create_model(), algorithm=AlgorithmSettings(), **options) as cluster:
        with start_ranks(cluster, tmp_path, "slow") as processes:
            assert [process.wait() for process in processes] == [0, 0]
        committed = read_state_dict(cluster)
        step_counts = [member.steps for record in read_records(cluster) for member in record.sealed]
    first_log, second_log = ((tmp_path / f"steps-0-{rank}").read_text() for rank in range(2))
    assert first_log == second_log
    assert list(Counter(line.split()[0] for line in first_log.splitlines()).values()) == step_counts
    assert len(step_counts) == 4 and max(step_counts) < 1000
    assert committed["frozen"].tolist() == [1, 1, 1]
    for rank in range(2):
        torch.testing.assert_close(torch.load(tmp_path / f"model-0-{rank}.pt"), committed, atol=0, rtol=0)


@pytest.mark.parametrize("scenario", ["same-batches", "sync-batch-norm"])
def test_two_ranks_with_fleet_batch_norm_equal_one_process(tmp_path, scenario):
    """With SyncBatchNorm each rank has half of the batch."""
    options = {"rounds": 4, "local_steps": 10, "algorithm": replace(PLAIN_AVERAGE, batch_norm="fleet")}
    model = create_model()
    with start_cluster(tmp_path / "ranks", model, **options) as cluster:
        with start_ranks(cluster, tmp_path, scenario) as processes:
            for process in processes:
                errors = process.communicate()[1]
                assert process.returncode == 0, errors
        actual = read_state_dict(cluster)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    with (
        start_cluster(tmp_path / "single", model, **options) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for batch in worker.iterate(create_batches(0)):
            take_step(model, optimizer, batch)
    torch.testing.assert_close(actual, model.state_dict(), atol=1e-3, rtol=1e-3)


def test_launcher_restarts_all_ranks_of_a_worker_after_one_dies(tmp_path):
    options = ["--no-etcd", "--workers=2", "--rounds=8", "--local-steps=20", "--set=run.min_local_steps=20"]
    run_pullpush("run", *options, "--output-directory", tmp_path / "run", "--", *TORCHRUN, SCRIPT, tmp_path, "crash")
    exported = safetensors.torch.load_file(tmp_path / "run" / "model.safetensors")
    assert (tmp_path / "crashed").exists()
    for name in ("0-0", "0-1", "1-0", "1-1"):
        torch.testing.assert_close(torch.load(tmp_path / f"model-{name}.pt"), exported, atol=0, rtol=0)
    assert (tmp_path / "steps-0-0").read_text() == (tmp_path / "steps-0-1").read_text()
    assert exported["1.num_batches_tracked"] == 8 * 20
    del exported["frozen"]
    assert measure_accuracy(exported) > 0.95


def test_ranks_do_not_outlive_torchrun(tmp_path):
    # The second worker never comes, so the ranks would wait for ever.
    with start_cluster(tmp_path, create_model(), worker_count=2, rounds=2, local_steps=2) as cluster:
        variables = {"PULLPUSH_WORKER_INDEX": "0", "PULLPUSH_CLUSTER_FILE": str(cluster.config.path)}
        with subprocess.Popen([*TORCHRUN, SCRIPT, tmp_path, "plain"], env=os.environ | variables) as torchrun:
            try:
                paths = [tmp_path / f"pid-0-{rank}" for rank in range(2)]
                wait_until(lambda: all(path.exists() and path.read_text() for path in paths))
                processes = [psutil.Process(int(path.read_text())) for path in paths]
            finally:
                torchrun.kill()
        wait_until(lambda: not any(map(is_alive, processes)))


@pytest.mark.parametrize(
    ("scenario", "worker_indices", "message"),
    [
        ("plain", "01", "ConfigError: the ranks of the process group are workers 0, 1"),
        ("no-wrapper", "00", "ConfigError: the weights of rank 1 differ from those of rank 0"),
        ("changed-constant", "00", "ConfigError: frozen parameter 'frozen' changed"),
    ],
)
def test_every_rank_gets_the_refusal_before_round_1_commits(tmp_path, scenario, worker_indices, message):
    with start_cluster(tmp_path, create_model(), worker_count=2, quorum=2, rounds=2, local_steps=5) as cluster:
        with start_ranks(cluster, tmp_path, scenario, worker_indices) as processes:
            for process in processes:
                assert message in process.communicate()[1]
        assert read_records(cluster) == []


def test_ranks_with_their_own_indices_and_gradients_are_separate_workers(tmp_path):
    with start_cluster(tmp_path, create_model(), worker_count=2, rounds=2, local_steps=5) as cluster:
        with start_ranks(cluster, tmp_path, "no-wrapper", "01") as processes:
            assert [process.wait() for process in processes] == [0, 0]
        assert [record.contributors for record in read_records(cluster)] == [(0, 1), (0, 1)]


def test_worker_on_rank_0_alone_is_refused(tmp_path):
    with (
        start_cluster(tmp_path, create_model(), rounds=2, local_steps=5) as cluster,
        start_ranks(cluster, tmp_path, "only-rank-0") as processes,
    ):
        assert "ConfigError: not all 2 ranks created a Worker" in processes[0].communicate()[1]


def test_torchrun_under_the_launcher_is_refused_without_a_process_group(monkeypatch):
    for name, value in {"PULLPUSH_WORKER_INDEX": "0", "WORLD_SIZE": "2", "TORCHELASTIC_RUN_ID": "none"}.items():
        monkeypatch.setenv(name, value)
    model = nn.Linear(2, 2)
    with pytest.raises(ConfigError, match="the 2 ranks of torchrun would all join as worker 0"):
        Worker(model, torch.optim.SGD(model.parameters()), "missing.toml")


def test_worker_gets_no_variable_that_starts_ddp_even_under_a_job_scheduler(tmp_path, monkeypatch):
    names = ["WORLD_SIZE", "LOCAL_RANK", "SLURM_NTASKS", "OMPI_COMM_WORLD_SIZE"]
    for name in names:
        monkeypatch.setenv(name, "4")
    with start_cluster(tmp_path, create_model(), worker_count=3, rounds=1, local_steps=1) as cluster:
        _, process = create_worker_processes(cluster.config, [1, 2], ["env"], tmp_path)
        process.start()
        process.wait()
        process.kill()
    variables = dict(line.partition("=")[::2] for line in process.log_path.read_text().splitlines())
    assert variables.keys().isdisjoint(names)
    assert (variables["RANK"], variables["PULLPUSH_LOCAL_WORKER_INDEX"]) == ("2", "1")
