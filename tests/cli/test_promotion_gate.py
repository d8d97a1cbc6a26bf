"""The promotion gate at the end of `run` and `wait`. The workers move the weights from 0 to 0.5."""

import contextlib
import json
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.storage.model_file import load_model
from tests.cli.commands import SCRIPT, run_pullpush, start_pullpush, wait_until


def get_evaluator_option(*arguments):
    command = [sys.executable, Path(__file__).with_name("flat_evaluator.py"), *arguments]
    return ["--evaluator", shlex.join(map(str, command))]


def get_arguments(directory, *options, script_options=()):
    common = ["--workers=2", "--rounds=4", "--no-etcd", "--json", "--output-directory", directory]
    return ["run", *common, *options, "--", *SCRIPT, *script_options]


def test_run_waits_for_an_evaluator_that_lags_and_crashes(tmp_path):
    evaluator = get_evaluator_option(0.5, "--seconds", 1, "--crash-marker", tmp_path / "crashed")
    summary = json.loads(run_pullpush(*get_arguments(tmp_path / "run", *evaluator)).stdout)
    assert (summary["gate"]["state"], summary["gate"]["best_round"]) == ("passed", 4)
    assert summary["metrics"]["distance"]["value"] < 0.45
    assert (tmp_path / "crashed").exists()
    assert not (tmp_path / "run" / "best.safetensors").exists()


def test_regression_alerts_during_the_run_and_ends_run_wait_and_export_with_code_9(tmp_path):
    directory = tmp_path / "run"
    log_path = tmp_path / "launcher.log"
    arguments = get_arguments(directory, *get_evaluator_option(0), script_options=["--gate", tmp_path / "gate"])
    with log_path.open("w") as log, start_pullpush(*arguments, stderr=log) as launcher:
        wait_until(lambda: "Warning: distance is" in log_path.read_text())
        assert "Gate        regressed: distance is" in run_pullpush("status", directory).stdout
        with start_pullpush("wait", directory) as waiter:
            (tmp_path / "gate").touch()
            assert launcher.wait() == waiter.wait() == 9
    assert "the best round is in" in log_path.read_text()
    assert not load_model(directory / "best.safetensors")[0]["weight"].any()
    assert "but was 0 in round 0" in run_pullpush(*arguments, expected_code=9).stderr
    run_pullpush("export", directory, expected_code=9, cwd=tmp_path)
    assert "round 0 to best.safetensors" in run_pullpush("export", directory, "--best", cwd=tmp_path).stdout


def test_evaluator_that_never_attaches_rejects_the_model_until_another_one_has_run(tmp_path):
    broken = ["--evaluator", shlex.join([sys.executable, "-c", "import missing_module"])]
    messages = run_pullpush(*get_arguments(tmp_path, *broken), expected_code=9).stderr
    assert "missing_module" in messages
    assert "no round has been evaluated" in messages
    run_pullpush(*get_arguments(tmp_path, *get_evaluator_option(0.5)))


@pytest.mark.parametrize(("target", "expected_code"), [(100, 0), (-100, 9)])
def test_every_command_waits_for_a_slow_evaluator_on_another_host_and_applies_its_verdict(
    tmp_path, target, expected_code
):
    tensors = {"weight": np.zeros(300, np.float32)}
    other_host = tmp_path / "other-host"
    command = shlex.split(get_evaluator_option(target, "--seconds", 2)[1])
    with start_array_cluster(tmp_path / "run", tensors, RunSettings(rounds=4, local_steps=1)) as cluster:
        shutil.copytree(cluster.config.credentials_directory, other_host / "credentials")
        shutil.copy(cluster.config.path, other_host)
        environment = os.environ | {"PULLPUSH_CLUSTER_FILE": str(cluster.config.path)}
        with (
            start_pullpush("archive", other_host, tmp_path / "remote", "--follow") as remote_follower,
            start_pullpush("archive", cluster.config.path, tmp_path / "local", "--follow") as local_follower,
            contextlib.ExitStack() as stack,
        ):
            stack.callback(stack.enter_context(subprocess.Popen(command, env=environment)).kill)
            wait_until(lambda: "Gate        passing" in run_pullpush("status", other_host).stdout)
            with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
                while worker.begin_round():
                    worker.parameters += 5
                    worker.finish_round(1, 1.0)
            with start_pullpush("wait", other_host) as waiter:
                run_pullpush("export", other_host, expected_code=expected_code, cwd=tmp_path)
                assert waiter.wait() == expected_code
            assert remote_follower.wait() == local_follower.wait() == 0
    for name in ("remote", "local"):
        gate = json.loads(run_pullpush("status", tmp_path / name, "--json").stdout)["gate"]
        assert gate["state"] == ("regressed" if expected_code else "passed")


def test_replica_stores_repeated_evaluations_once(tmp_path):
    with (
        start_array_cluster(tmp_path, {"weight": np.zeros(300, np.float32)}, RunSettings(rounds=4)) as cluster,
        pullpush.Client(cluster.config.path) as client,
    ):
        assert client.get_stored_evaluations() is None
        cluster.processes["replica-2"].kill()
        assert client.store_evaluations([b"first"])
        cluster.processes["replica-1"].kill()
        assert not client.store_evaluations([b"first", b"second"])
        path = cluster.config.get_data_directory("replica-0") / "evaluations.jsonl"
        assert path.read_bytes().split() == [b"first", b"second"]


@pytest.mark.parametrize("text", ["", "no-such-program x", "python 'unclosed"])
def test_bad_evaluator_is_refused_before_the_run(tmp_path, text):
    assert "--evaluator" in run_pullpush(*get_arguments(tmp_path, "--evaluator", text), expected_code=2).stderr
    assert not list(tmp_path.iterdir())
