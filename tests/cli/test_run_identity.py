"""No command presents an earlier run, initial model, failure or setting as the one that the user asked for."""

import json
import os
import re
import shutil
import signal
import threading
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import LARGE_RUN_SETTINGS, start_array_cluster
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import Config, RunSettings
from pullpush.errors import ConfigError, OverdueError, RunFailedError
from pullpush.inspection.outcome import check_run_outcome
from pullpush.launcher.local.default_directory import select_default_directory
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.revocation_files import record_revocations
from pullpush.storage.failure_file import write_failure_file
from pullpush.storage.model_file import load_model
from pullpush.storage.store import Store
from tests.cli.commands import SCRIPT, run_pullpush, start_pullpush, wait_for_stored_round, wait_until
from tests.inspection.commands import read_json, run_command

TENSORS = {"weight": np.zeros(4, np.float32)}
TRAINING_SCRIPT = """
import time
import numpy as np
import pullpush

with pullpush.ArrayWorker({{"body": np.full(4, {value}, "f"), "head": np.ones(4, "f")}}) as worker:
    while current := worker.begin_round():
        if current.number == {failing_round}:
            raise pullpush.ConfigError("the script is wrong")
        worker.finish_round(1, 1.0)
time.sleep({exit_seconds})
"""
BLOCKING_SCRIPT = """
import os, time
import numpy as np
import pullpush

with pullpush.ArrayWorker({"weight": np.zeros(4, "f")}) as worker:
    while current := worker.begin_round():
        if current.number == 2 and os.environ.get("BLOCK"):
            time.sleep(600)
        worker.finish_round(1, 1.0)
"""
RUN_ARGUMENTS = ["run", "--workers", 1, "--rounds", 3, "--local-steps", 1, "--no-etcd", "--json", SCRIPT[0], "train.py"]


def write_script(directory, value=0, failing_round=None, exit_seconds=0):
    text = TRAINING_SCRIPT.format(value=value, failing_round=failing_round, exit_seconds=exit_seconds)
    (directory / "train.py").write_text(text)


@pytest.fixture
def init_options(tmp_path):
    pullpush.save_model(tmp_path / "start.safetensors", TENSORS)
    hosts = ["--servers", "a=127.0.0.1", "--workers", "a=gpu-1", "--rounds", 3]
    return [*hosts, "--initial-model", tmp_path / "start.safetensors"]


def test_corrected_script_does_not_resume_from_the_initial_model_of_the_refused_one(tmp_path):
    write_script(tmp_path, failing_round=1)
    run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2)
    write_script(tmp_path, value=7)
    directory = tmp_path / json.loads(run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path).stdout)["output_directory"]
    np.testing.assert_allclose(load_model(directory / "model.safetensors")[0]["body"], 7)
    assert max(Store(path).find_last_round() for path in directory.glob("untrained-*/data/replica-*")) == 0


def test_run_that_was_interrupted_before_its_export_is_exported_by_the_same_command(tmp_path):
    write_script(tmp_path, exit_seconds='0 if __import__("os").path.exists("stopped") else 600')
    with start_pullpush(*RUN_ARGUMENTS, cwd=tmp_path) as launcher:
        directory = wait_until(lambda: next(tmp_path.glob("runs/*"), None))
        wait_for_stored_round(directory, 3)
        launcher.send_signal(signal.SIGTERM)
        assert launcher.wait() == 143
    (tmp_path / "stopped").touch()
    assert "they are started again" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path).stderr
    assert list(tmp_path.glob("runs/*/model.safetensors")) == [directory / "model.safetensors"]


def test_second_cluster_file_in_a_directory_is_refused(tmp_path, init_options):
    first, second = tmp_path / "nights" / "monday.toml", tmp_path / "nights" / "tuesday.toml"
    run_command("init", first, *init_options)
    with pytest.raises(ConfigError, match="belongs to an earlier run"):
        run_command("init", second, *init_options)
    assert not second.exists()
    shutil.copy(first, second)
    with pytest.raises(ConfigError, match=r"belongs to the run of monday\.toml"):
        run_command("init", second)
    run_command("init", first, *init_options)


def test_defaults_that_the_first_release_wrote_out_do_not_pin_a_new_run(tmp_path, init_options):
    path = tmp_path / "old" / "cluster.toml"
    run_command("init", path, *init_options)
    replace(Config.load(path).document, algorithm=LARGE_RUN_SETTINGS).save(path)
    assert Config.load(path).algorithm == LARGE_RUN_SETTINGS
    path.write_text(path.read_text().replace('batch_norm = "fleet"', "freeze_batch_norm_at = 0.5"))
    run_command("init", path, *init_options)  # The batch script of that release repeats its options to resume.
    path.write_text(path.read_text().replace("[run]", "[run]\nrevoked_workers = []"))
    run_command("init", tmp_path / "new", "--template", path, *init_options[-2:])
    assert Config.load(tmp_path / "new" / "cluster.toml").algorithm == AlgorithmSettings()
    path.write_text(path.read_text().replace("outer_rate = 1.3", "outer_rate = 1.0"))
    assert Config.load(path).algorithm == AlgorithmSettings(outer_rate=1.0, outer_momentum=0.85)


def test_missed_deadline_is_no_failure_once_it_is_moved(tmp_path):
    run = RunSettings(rounds=4, finish_by=datetime(2020, 1, 1, tzinfo=UTC))
    with LocalCluster.create(tmp_path, run, worker_count=1) as cluster:
        path = cluster.config.path
        with pytest.raises(OverdueError):
            check_run_outcome(
                {"is_final": False, "rounds": 0, "paused_seconds": 0, "gate": {"state": "unchecked", "reason": ""}},
                tmp_path,
            )
        with pullpush.Client(path) as client:
            assert "finish_by passed" in client.get_failure()
        path.write_text(path.read_text().replace("2020-01-01", "2120-01-01"))
        with pullpush.Client(path) as client:
            assert client.get_failure() is None


def test_failure_stands_until_a_later_round_commits(tmp_path, monkeypatch):
    monkeypatch.setattr("pullpush.inspection.monitor._SERVER_START_SECONDS", 0)
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9, local_steps=1)) as cluster:
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            while worker.begin_round().number <= 2:
                worker.finish_round(1, 1.0)
        cluster.stop()
        write_failure_file(tmp_path, "training diverged", 2)
        earlier_threads = set(threading.enumerate())
        with pytest.raises(RunFailedError, match="training diverged"):
            run_command("wait", tmp_path)
        wait_until(
            lambda: all("_run_reader" not in thread.name for thread in {*threading.enumerate()} - earlier_threads)
        )
        assert read_json("status", tmp_path)["reason"] == "training diverged"
        write_failure_file(tmp_path, "training diverged", 1)
        assert read_json("status", tmp_path)["state"] == "no-leader"
        write_failure_file(tmp_path, "training diverged", 1)
        with pullpush.Client(cluster.config.path) as client:
            assert client.get_failure() is None


@pytest.mark.parametrize("is_mount_point", [False, True])
def test_run_whose_data_directory_is_not_mounted_is_refused(tmp_path, is_mount_point):
    (tmp_path / "train.py").write_text(BLOCKING_SCRIPT)
    with start_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, env=os.environ | {"BLOCK": "1"}) as launcher:
        directory = wait_until(lambda: next(tmp_path.glob("runs/*/launch.json"), None)).parent
        wait_until(lambda: json.loads((directory / "launch.json").read_text())["has_trained"])
        launcher.send_signal(signal.SIGTERM)
        assert launcher.wait() == 143
    (directory / "data").rename(tmp_path / "unmounted")
    if is_mount_point:
        (directory / "data").mkdir()
    assert "mount or restore" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2).stderr
    (tmp_path / "unmounted").replace(directory / "data")
    assert "Resuming the run" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path).stderr


def test_deleted_cluster_file_is_restored_from_a_bundle_as_the_refusal_advises(tmp_path, init_options):
    path = tmp_path / "night" / "cluster.toml"
    run_command("init", path, *init_options)
    run_id = (path.parent / "credentials" / "run.id").read_text()
    path.unlink()
    with pytest.raises(ConfigError, match="copy that back from a bundle"):
        run_command("init", path, *init_options)
    shutil.copy(path.parent / "bundles" / "gpu-1" / "cluster.toml", path)
    run_command("init", path)
    assert (path.parent / "bundles" / "127.0.0.1" / "credentials" / "run.id").read_text() == run_id


def test_time_of_day_after_an_exported_template_means_the_next_night(tmp_path, init_options):
    def create_run(name, *options):
        run_command("init", tmp_path / name, *options, "--finish-by", time_of_day)
        return Config.load(tmp_path / name / "cluster.toml").run.finish_by

    time_of_day = f"{datetime.now() + timedelta(hours=5):%H:%M}"
    deadline = create_run("night", *init_options)
    options = ["--template", tmp_path / "night" / "cluster.toml", *init_options[-2:]]
    assert create_run("second-attempt", *options) == deadline
    (tmp_path / "night" / "summary.json").write_text('{"revoked": []}')
    assert create_run("next-night", *options) > deadline


def test_failed_run_that_is_repeated_after_its_deadline_is_not_exported(tmp_path):
    options = ["--workers", 1, "--rounds", 3, "--no-etcd", "--output-directory", tmp_path]
    command = [*SCRIPT, "--fault", "diverge"]
    run_pullpush("run", *options, *command, expected_code=4)
    assert "diverged" in run_pullpush("run", *options, "--finish-by", "0.1s", *command, expected_code=4).stderr
    assert "diverged" in (tmp_path / "failure.txt").read_text()
    assert not (tmp_path / "model.safetensors").exists()


def test_advice_to_copy_a_template_names_its_revocations(tmp_path, init_options):
    path = tmp_path / "night" / "cluster.toml"
    run_command("init", path, *init_options, "--workers", "a=gpu-2", "--quorum", 1)
    path.write_text(path.read_text().replace('data_directory = "data"', f'data_directory = "{tmp_path / "disk"}"'))
    record_revocations(Config.load(path), ["gpu-2"])
    with pytest.raises(ConfigError, match=re.escape("a [[revoked]] entry for gpu-2 in the copy")):
        run_command("init", tmp_path / "next-night", "--template", path)


def test_last_round_that_committed_during_an_overdue_export_is_exported_with_a_later_deadline(tmp_path, monkeypatch):
    write_script(tmp_path)
    monkeypatch.chdir(tmp_path)
    run_pullpush("run", "--finish-by", "1h", *RUN_ARGUMENTS[1:])
    [path] = tmp_path.glob("runs/*/summary.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"is_final": False}))
    config = Config.load(path.with_name("cluster.toml"))
    replace(config.document, run=replace(config.run, finish_by=datetime(2020, 1, 1, tzinfo=UTC))).save(config.path)
    assert select_default_directory("run", LaunchRecord.load(path.parent).options, "1h").name == f"{path.parent.name}-2"
    run_pullpush("run", "--finish-by", "2h", *RUN_ARGUMENTS[1:])
    assert json.loads(path.read_text())["is_final"]


def test_exported_run_gets_a_successor_after_its_rounds_were_deleted(tmp_path, monkeypatch):
    write_script(tmp_path)
    monkeypatch.chdir(tmp_path)
    directory = tmp_path / json.loads(run_pullpush(*RUN_ARGUMENTS).stdout)["output_directory"]
    for name in ("data/replica-0", "data/replica-1", "data", "summary.json"):
        shutil.move(directory / name, tmp_path)
        assert select_default_directory("run", LaunchRecord.load(directory).options, None).name == f"{directory.name}-2"


def test_pending_export_does_not_replace_the_next_run_once_its_deadline_has_passed(tmp_path, monkeypatch):
    write_script(tmp_path)
    monkeypatch.chdir(tmp_path)
    run_pullpush("run", "--finish-by", "1h", *RUN_ARGUMENTS[1:])
    [directory] = tmp_path.glob("runs/*")
    record = replace(LaunchRecord.load(directory), is_export_pending=True)
    record.save(directory)
    assert select_default_directory("run", record.options, "1h").name == directory.name
    config = Config.load(directory / "cluster.toml")
    replace(config.document, run=replace(config.run, finish_by=datetime(2020, 1, 1, tzinfo=UTC))).save(config.path)
    assert select_default_directory("run", record.options, "1h").name == f"{directory.name}-2"


def test_template_for_new_server_hosts_gives_a_run_without_former_hosts(tmp_path, init_options):
    """HANG-141"""
    first, second = tmp_path / "first" / "cluster.toml", tmp_path / "second" / "cluster.toml"
    run_command("init", first, *init_options)
    run_command("init", second, "--template", first, "--servers", "a=new-host", *init_options[-2:])
    config = Config.load(second)
    assert {server.host for server in config.servers.values()} == {"new-host"}
    assert (config.run.rounds, config.document.workers) == (3, Config.load(first).document.workers)
    assert not list(second.parent.rglob("former-hosts.json"))
