"""A failed local run whose command is repeated."""

import subprocess
import sys

import pytest

from tests.cli.commands import run_pullpush, start_pullpush, wait_until
from tests.inspection.commands import read_json

SCRIPT = """
import pathlib, sys, time, numpy, pullpush
directory = pathlib.Path(sys.argv[1])
def block_while_exists(name):
    while (directory / name).exists():
        (directory / "blocked").touch()
        time.sleep(0.05)
block_while_exists("capture")
initial_value = float((directory / "changed").exists())
with pullpush.ArrayWorker({"weight": numpy.full(300, initial_value, "float32")}) as worker:
    block_while_exists("training")
    while current := worker.begin_round():
        if current.number == 3:
            raise pullpush.ConfigError("the data set is missing")
        worker.finish_round(worker.config.run.local_steps, 0.1)
"""


@pytest.fixture
def failed_arguments(tmp_path):
    options = ["--workers", 1, "--rounds", 5, "--no-etcd", "--output-directory", tmp_path / "run"]
    arguments = [*options, "--", sys.executable, "-c", SCRIPT, tmp_path]
    run_pullpush("run", *arguments, expected_code=2)
    return arguments


def test_run_is_not_failed_while_its_inputs_are_compared_but_is_after_a_refusal(tmp_path, failed_arguments):
    """WRONG-122"""
    (tmp_path / "capture").touch()
    (tmp_path / "training").touch()  # So that only a refusal can end the second launch.
    with start_pullpush("run", *failed_arguments, stderr=subprocess.DEVNULL) as launcher:
        wait_until((tmp_path / "blocked").exists)
        assert read_json("status", tmp_path / "run")["state"] == "no-leader"
        (tmp_path / "capture").rename(tmp_path / "changed")
        assert launcher.wait(120) == 2
    assert "the data set is missing" in read_json("status", tmp_path / "run")["reason"]


def test_failure_outlasts_a_retry_that_is_stopped_before_its_first_commit(tmp_path, failed_arguments):
    """WRONG-170"""
    (tmp_path / "training").touch()
    with start_pullpush("run", *failed_arguments) as launcher:
        wait_until((tmp_path / "blocked").exists)
        launcher.terminate()
        launcher.wait(120)
    result = run_pullpush("run", "--finish-by", "0.1s", *failed_arguments, expected_code=4)
    assert "the data set is missing" in result.stderr
    assert not (tmp_path / "run" / "model.safetensors").exists()


def test_failure_outlasts_a_retry_that_is_killed_while_its_inputs_are_compared(tmp_path, failed_arguments):
    """WRONG-221"""
    (tmp_path / "capture").touch()
    with start_pullpush("run", "--finish-by", "0.1s", *failed_arguments):
        wait_until((tmp_path / "blocked").exists)
    assert "the data set is missing" in run_pullpush("wait", tmp_path / "run", expected_code=4).stderr
    assert not (tmp_path / "run" / "model.safetensors").exists()
