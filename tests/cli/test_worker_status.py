"""How a launcher learns that a worker exited with a ConfigError, without reading its output."""

import errno
import sys

import pytest

from pullpush import ConfigError
from pullpush.launcher import status_file
from pullpush.launcher.processes import ManagedProcess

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
