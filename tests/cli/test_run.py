"""`pullpush run` with real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
from datetime import UTC, datetime

import numpy as np
import psutil
import pytest
import safetensors.numpy

from pullpush.client import Client
from pullpush.config import Config, RunSettings
from pullpush.errors import ConfigError
from pullpush.launcher.local.default_directory import select_default_directory
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.local.ports import LOOPBACK
from pullpush.storage.model_file import load_model
from tests.cli.commands import (
    SCRIPT,
    find_child,
    is_alive,
    read_rounds,
    run_pullpush,
    start_pullpush,
    wait_for_stored_round,
    wait_until,
)


def get_arguments(directory, *options, script_options=()):
    common = ["--workers", 2, "--rounds", 4, "--no-etcd", "--output-directory", directory]
    return ["run", *common, *options, "--", *SCRIPT, *script_options]


def test_run_writes_outputs_and_repeating_it_starts_no_second_run(tmp_path):
    directory = tmp_path / "café runs"
    arguments = get_arguments(directory, "--seed", 7, "--json")
    summary = json.loads(run_pullpush(*arguments).stdout)
    rounds = read_rounds(directory)
    assert [line["round"] for line in rounds] == [1, 2, 3, 4]
    assert [line["parent_hash"] for line in rounds[1:]] == [line["model_hash"] for line in rounds[:-1]]
    assert summary["model_hash"] == rounds[-1]["model_hash"]
    assert {"quorum", "wall_seconds", "utilization", "sync_seconds_median", "sync_seconds_p99"} <= summary.keys()
    assert (load_model(directory / "model.safetensors")[0]["weight"] > 0).all()
    log = (directory / "logs" / "worker-1.log").read_text()
    assert log == f"rank 1 of 2, seed 7, niceness {min(os.nice(0) + 10, 19)}\nfinished\n"

    repeated = run_pullpush(*arguments)
    assert "finished earlier" in repeated.stderr
    assert json.loads(repeated.stdout) == summary
    assert (directory / "logs" / "worker-1.log").read_text() == log

    assert "--seed = 7, not 8" in run_pullpush(*get_arguments(directory, "--seed", 8), expected_code=2).stderr
    shutil.rmtree(directory / "data")
    assert "no run to resume" in run_pullpush(*arguments, expected_code=2).stderr
    assert read_rounds(directory) == rounds


def test_edited_script_does_not_get_the_model_of_its_earlier_version(tmp_path):
    script = tmp_path / "train.py"
    shutil.copy(SCRIPT[1], script)
    arguments = [
        "run",
        "--workers",
        1,
        "--rounds",
        1,
        "--no-etcd",
        "--output-directory",
        "run",
        "--",
        SCRIPT[0],
        script,
    ]
    run_pullpush(*arguments, cwd=tmp_path)
    script.write_text(script.read_text().replace("0.1", "0.2"))
    for _ in range(2):
        assert "earlier version of" in run_pullpush(*arguments, expected_code=2, cwd=tmp_path).stderr


def test_default_directory_resumes_an_unfinished_run_and_never_returns_a_finished_one(tmp_path):
    gate = tmp_path / "gate"
    arguments = ["run", "--workers", 1, "--rounds", 4, "--no-etcd", "--json", "--", *SCRIPT, "--gate", gate]
    gate.touch()
    first = tmp_path / json.loads(run_pullpush(*arguments, cwd=tmp_path).stdout)["output_directory"]
    first_rounds = read_rounds(first)
    second = first.with_name(f"{first.name}-2")
    gate.unlink()
    with start_pullpush(*arguments, cwd=tmp_path) as launcher:
        wait_for_stored_round(second, 2)
        launcher.terminate()
        launcher.wait()
    gate.touch()
    assert "after round 2" in run_pullpush(*arguments, cwd=tmp_path).stderr
    assert sorted(first.parent.iterdir()) == [first, second]
    assert read_rounds(first) == first_rounds
    assert read_rounds(second)[0]["committed_at"] > first_rounds[-1]["committed_at"]


def test_default_directory_of_a_missed_deadline_is_resumed_only_with_another_deadline(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    directory = select_default_directory("run", {}, "8h")
    directory.mkdir(parents=True)
    LaunchRecord(options={}, started_at=0, finish_by="8h").save(directory)
    run = RunSettings(rounds=4, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    with LocalCluster.create(directory, run, worker_count=1):
        assert select_default_directory("run", {}, "9h") == directory
        assert select_default_directory("run", {}, "8h").name == f"{directory.name}-2"


def test_config_error_of_one_worker_ends_the_run_at_once(tmp_path):
    script_options = ["--fault", "config-error", "--gate", tmp_path / "gate"]  # The other worker keeps the run open.
    arguments = get_arguments(tmp_path, "--quorum", 1, script_options=script_options)
    messages = run_pullpush(*arguments, expected_code=2).stderr
    assert "worker-1 exited with ConfigError: the loop assigns the learning rate" in messages
    assert "restarting" not in messages
    assert not (tmp_path / "model.safetensors").exists()
    assert "the loop assigns" in run_pullpush("log", tmp_path, "--follow", expected_code=4).stderr


@pytest.mark.parametrize(
    ("number", "expected_code", "etcd_option"),
    [(signal.SIGINT, 130, "--no-etcd"), (signal.SIGTERM, 143, "--no-etcd"), (signal.SIGKILL, -9, "--etcd")],
)
def test_signal_leaves_no_process_and_the_same_command_resumes(tmp_path, number, expected_code, etcd_option):
    directory = tmp_path / "run"
    gate = tmp_path / "gate"
    arguments = get_arguments(directory, etcd_option, script_options=["--gate", gate, "--with-child"])
    with start_pullpush(*arguments) as launcher:
        wait_for_stored_round(directory, 2)
        assert "already running" in run_pullpush(*arguments, expected_code=2).stderr
        descendants = psutil.Process(launcher.pid).children(recursive=True)
        assert sum(process.name() == "sleep" for process in descendants) == 2
        launcher.send_signal(number)
        assert launcher.wait() == expected_code
        wait_until(lambda: not any(map(is_alive, descendants)))
    with Client(directory / "cluster.toml") as client:
        head, _ = client.find_last_committed()
    gate.touch()
    assert "after round 2" in run_pullpush(*arguments).stderr
    assert read_rounds(directory)[1]["model_hash"] == head.commit.model_hash
    assert len(read_rounds(directory)) == 4


@pytest.mark.parametrize(
    ("etcd_option", "name", "field"), [("--no-etcd", "replica-1", "port"), ("--etcd", "etcd-0", "peer_port")]
)
def test_run_resumes_although_another_process_took_a_port(tmp_path, etcd_option, name, field):
    directory = tmp_path / "run"
    gate = tmp_path / "gate"
    arguments = get_arguments(directory, etcd_option, script_options=["--gate", gate])
    with start_pullpush(*arguments) as launcher:
        wait_for_stored_round(directory, 2)
        config = Config.load(directory / "cluster.toml")
        descendants = psutil.Process(launcher.pid).children(True)
        with LocalCluster.resume(config) as duplicate, pytest.raises(ConfigError, match="in use by another process"):
            duplicate.start()
    wait_until(lambda: not any(map(is_alive, descendants)))
    gate.touch()
    with socket.create_server((LOOPBACK, getattr(config.servers[name], field))):
        run_pullpush(*arguments)
    assert [line["round"] for line in read_rounds(directory)] == [1, 2, 3, 4]


def test_dead_servers_and_workers_are_restarted(tmp_path):
    directory = tmp_path / "run"
    gate = tmp_path / "gate"
    arguments = get_arguments(directory, script_options=["--gate", gate, "--fault", "crash-once"])
    with start_pullpush(*arguments, stderr=subprocess.PIPE, text=True) as launcher:
        wait_for_stored_round(directory, 2)
        for name in ("coordinator-0", "aggregator-0"):
            find_child(launcher, name).kill()
        gate.touch()
        messages = launcher.communicate()[1]
    assert launcher.returncode == 0, messages
    assert "worker-1 exited with code 1; restarting" in messages
    assert "coordinator-0 was ended by signal 9" in messages
    assert len(read_rounds(directory)) == 4


@pytest.mark.parametrize(
    ("fault", "expected_code", "expected_text"),
    [("crash", 6, "the data set is missing"), ("exit", 6, "exited before the run ended"), ("diverge", 4, "diverged")],
)
def test_failure_ends_with_its_cause_and_no_model(tmp_path, fault, expected_code, expected_text):
    result = run_pullpush(*get_arguments(tmp_path, script_options=["--fault", fault]), expected_code=expected_code)
    assert expected_text in result.stderr
    assert not (tmp_path / "model.safetensors").exists()
    reason = result.stderr.rpartition("pullpush: ")[2].splitlines()[0]
    assert reason in run_pullpush("log", tmp_path, "--follow", expected_code=4).stderr
    assert json.loads(run_pullpush("status", tmp_path, "--json").stdout)["state"] == "failed"


def test_missed_deadline_exports_the_newest_round_and_a_later_one_resumes(tmp_path):
    directory = tmp_path / "run"
    gate = tmp_path / "gate"
    arguments = get_arguments(directory, "--finish-by", "1h", script_options=["--gate", gate])
    with start_pullpush(*arguments):
        wait_for_stored_round(directory, 2)
    deadline = Config.load(directory / "cluster.toml").run.finish_by
    wait_until(
        lambda: not any(str(directory) in " ".join(p.info["cmdline"] or []) for p in psutil.process_iter(["cmdline"]))
    )

    late_arguments = get_arguments(directory, "--finish-by", "0.1s", script_options=["--gate", gate])
    assert "the model is that of round 2" in run_pullpush(*late_arguments, expected_code=7).stderr
    assert Config.load(directory / "cluster.toml").run.finish_by < deadline
    assert len(read_rounds(directory)) == 2
    assert run_pullpush("log", directory, "--follow", expected_code=4).stdout.count("\n") == 2
    gate.touch()
    run_pullpush(*arguments)
    assert not (directory / "failure.txt").exists()
    assert read_rounds(directory)[-1]["is_final"]


def test_warm_start_from_a_plain_file_and_after_a_failed_start(tmp_path):
    directory = tmp_path / "run"
    path = tmp_path / "plain.safetensors"
    arguments = get_arguments(directory, "--initial-model", path)
    safetensors.numpy.save_file({"weight": np.ones(7, np.float32)}, path)
    assert "float32 [7] where the model has" in run_pullpush(*arguments, expected_code=2).stderr
    safetensors.numpy.save_file({"weight": np.full(300, 0.25, np.float16)}, path)
    run_pullpush(*arguments)
    with Client(directory / "cluster.toml") as client:
        np.testing.assert_array_equal(client.get_model(0)["weight"], np.full(300, 0.25, np.float32), strict=True)
    shutil.copy(directory / "model.safetensors", path)
    assert f"earlier version of {path}" in run_pullpush(*arguments, expected_code=2).stderr


def test_unfinished_run_is_not_resumed_for_another_initial_model_in_the_same_file(tmp_path):
    path = tmp_path / "latest.safetensors"
    arguments = get_arguments(tmp_path / "run", "--initial-model", path, script_options=["--fault", "exit"])
    for value, expected_code, expected_text in ((1, 6, "exited before"), (2, 2, f"earlier version of {path}")):
        safetensors.numpy.save_file({"weight": np.full(300, value, np.float32)}, path)
        assert expected_text in run_pullpush(*arguments, expected_code=expected_code).stderr


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--quorum", 5, "true"], "exceeds the 4 workers"),
        (["--sites", 5, "true"], "--sites 5"),
        (["--finish-by", "soon", "true"], "expected a form like"),
        (["--initial-model", "missing.safetensors", "true"], "No such file"),
        (["no-such-program"], "cannot start 'no-such-program'"),
        (["sh", "-c", "echo no data; exit 3"], "exited with code 3 before it constructed a pullpush.Worker"),
    ],
)
def test_bad_input_names_its_cause(tmp_path, arguments, expected_text):
    assert expected_text in run_pullpush("run", *arguments, expected_code=2, cwd=tmp_path).stderr


def test_run_never_overwrites_foreign_files(tmp_path):
    (tmp_path / "model.safetensors").write_text("precious")
    assert "has model.safetensors" in run_pullpush(*get_arguments(tmp_path), expected_code=2).stderr
    assert (tmp_path / "model.safetensors").read_text() == "precious"


def test_backup_with_a_numeric_suffix_is_not_a_successor(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    directory = select_default_directory("run", {}, "8h")
    directory.mkdir(parents=True)
    LaunchRecord(options={}, started_at=0, finish_by="8h").save(directory)
    run = RunSettings(rounds=4, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    with LocalCluster.create(directory, run, worker_count=1):
        shutil.copytree(directory, f"{directory}-20270109")
        assert select_default_directory("run", {}, "9h") == directory
        assert select_default_directory("run", {}, "8h").name == f"{directory.name}-2"
        shutil.copytree(directory, f"{directory}-2")
        assert select_default_directory("run", {}, "8h").name == f"{directory.name}-3"
