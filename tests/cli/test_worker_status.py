"""How a launcher learns that a worker exited with a ConfigError, without reading its output."""

import errno
import sys

import pytest
import torch

from pullpush import ConfigError, Worker, worker_status
from pullpush.config import RunSettings
from pullpush.launcher import status_file
from pullpush.launcher.processes import ManagedProcess
from pullpush.worker import alone
from tests.cli.commands import run_pullpush

PRELUDE = """
import contextlib, multiprocessing, os, sys
from pullpush import ArrayWorker, ConfigError

def raise_error():
    ArrayWorker({}, "missing.toml")
"""
HANDLE = "with contextlib.suppress(ConfigError): raise_error()\n"


def run_script(process, script):
    process.command = [sys.executable, "-c", PRELUDE + script]
    process.start()
    assert process.wait() != 0
    message = process.read_config_error()
    process.kill()
    assert process.read_config_error() == message
    return message


@pytest.fixture
def process(tmp_path):
    process = ManagedProcess("worker-0", [], None)
    process.attach_status_file(tmp_path)
    return process


@pytest.mark.parametrize(
    "script",
    [
        pytest.param("raise_error()", id="uncaught"),
        pytest.param("raise ConfigError('missing.toml')", id="raised-by-the-script"),
        pytest.param("raise ConfigError('missing.toml\\udcff' + 10**6 * '\\0')", id="long"),
        pytest.param("sys.excepthook = print; raise_error()", id="another-hook"),
        pytest.param("try: raise_error()\nexcept Exception: sys.exit(1)", id="caught-as-by-hydra"),
        pytest.param("try: raise_error()\nexcept Exception as error: raise RuntimeError from error", id="chained"),
        pytest.param(
            "child = multiprocessing.get_context('fork').Process(target=raise_error); child.start(); child.join()\n"
            "raise RuntimeError('ChildFailedError')",
            id="in-a-child-as-with-torchrun",
        ),
    ],
)
def test_config_error_is_reported_for_its_own_start_only(process, script):
    assert "missing.toml" in run_script(process, script)
    assert run_script(process, "sys.exit('pullpush.errors.ConfigError: text')") is None


@pytest.mark.parametrize(
    "script",
    [
        HANDLE + "raise MemoryError",
        HANDLE + "os.kill(os.getpid(), 9)",
        "ConfigError('constructed only'); sys.exit(1)",
    ],
)
def test_handled_config_error_is_not_the_cause_of_a_later_crash(process, script):
    assert run_script(process, script) is None


def test_config_error_before_a_contribution_is_not_the_cause_of_a_later_exit(process):
    contribute = "from pullpush.worker_status import record_contribution; record_contribution()\n"
    assert run_script(process, contribute + HANDLE + contribute + "sys.exit(1)") is None
    assert "missing.toml" in run_script(process, HANDLE + contribute + "raise_error()")


def test_constructing_a_config_error_writes_nothing(process, monkeypatch, tmp_path):
    run_script(process, "sys.exit(1)")
    monkeypatch.setenv("PULLPUSH_STATUS_FILE", process.environment["PULLPUSH_STATUS_FILE"])
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    ConfigError("unused")
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_start_on_a_full_disk_has_no_status_and_not_that_of_an_earlier_start(process, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    assert run_script(process, "raise_error()")
    monkeypatch.setattr(status_file, "write_atomically", fail_write)
    assert run_script(process, "raise_error()") is None
    assert process.read_status() is None and process.get_exit_code() == 1


@pytest.mark.parametrize("rotation", ["os.unlink(path)", "os.truncate(path, 0)"])
def test_status_that_the_worker_can_no_longer_update_is_unknown(process, rotation):
    process.command = [sys.executable, "-c", f"import os; path = os.environ['PULLPUSH_STATUS_FILE']; {rotation}"]
    process.start()
    assert process.wait() == 0 and process.read_status() is None
    process.kill()


@pytest.mark.parametrize("origin", ["constructor", "loop", "hook"])
def test_config_error_of_the_pytorch_worker_is_reported_although_hydra_catches_it(tmp_path, origin):
    script = """
import sys, torch, pullpush
model = torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD((torch.nn.Linear(2, 1) if sys.argv[1] == "constructor" else model).parameters(), lr=0.1)
try:
    worker = pullpush.Worker(model, optimizer)
    for inputs in worker.iterate([] if sys.argv[1] == "loop" else [torch.ones(2, 2)]):
        with worker:
            raise pullpush.ConfigError("from a hook")
except Exception:
    sys.exit(1)
"""
    options = ["--workers", 1, "--rounds", 1, "--no-etcd", "--output-directory", tmp_path]
    assert (
        "ConfigError: " in run_pullpush("run", *options, sys.executable, "-c", script, origin, expected_code=2).stderr
    )


@pytest.mark.parametrize(
    ("handler", "statement", "expected_code"),
    [
        ("lambda *_: sys.exit(0)", "", -15),
        ("print", "", -15),
        ("print", "raise ConfigError('the loop left its epoch')", -15),
        ("print", "worker_status.record_final_model()", 0),
    ],
)
def test_handled_signal_is_the_cause_of_an_exit_without_the_final_model(process, handler, statement, expected_code):
    """HANG-1050, HANG-1101"""
    script = f"""
import signal
from pullpush import worker_status
worker_status.record_start()
signal.signal(signal.SIGTERM, {handler})
with worker_status.record_wait("training"):
    pass
signal.raise_signal(signal.SIGTERM)
{statement}
"""
    process.command = [sys.executable, "-c", PRELUDE + script]
    process.start()
    process.wait()
    assert process.get_exit_code() == expected_code and process.read_config_error() is None
    process.kill()


@pytest.mark.parametrize("origin", ["added group", "argument", "late step"])
def test_config_error_of_a_hook_is_recorded_without_a_with_block(tmp_path, monkeypatch, origin):
    """WRONG-1064"""
    monkeypatch.setattr(alone, "_RUN", RunSettings(rounds=2, local_steps=2))
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.SGD([model.weight], 0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.9)
    worker = Worker(model, optimizer, scheduler=scheduler)
    (file := status_file.StatusFile(tmp_path / "status")).begin_start("token")
    monkeypatch.setenv("PULLPUSH_STATUS_FILE", str(file.path))
    monkeypatch.setattr(worker_status, "_STOP_SIGNALS", ())
    with pytest.raises(ConfigError) as error:
        for _ in worker.iterate([None]):
            if origin == "added group":
                optimizer.add_param_group({"params": [model.bias]})
            optimizer.step()
            scheduler.step(*[1] * (origin == "argument"))
        optimizer.step()
    worker.close()
    assert file.read_status().config_error == str(error.value)
