"""How a launcher learns that a worker exited with a ConfigError, without reading its output."""

import sys

import pytest

from pullpush.launcher.processes import ManagedProcess

PRELUDE = """
import contextlib, multiprocessing, os, sys
from pullpush import ConfigError
from pullpush.config_error_file import suspend_recording

def raise_error():
    raise ConfigError("two ranks share index 0")
"""
HANDLE = "with contextlib.suppress(ConfigError): raise_error()\n"


def run_script(process, script):
    process.command = [sys.executable, "-c", PRELUDE + script]
    process.start()
    assert process.wait() != 0
    process.kill()
    return process.read_config_error()


@pytest.fixture
def process(tmp_path):
    process = ManagedProcess("worker-0", [], None)
    process.collect_config_errors(tmp_path)
    return process


@pytest.mark.parametrize(
    "script",
    [
        pytest.param("raise_error()", id="uncaught"),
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
    assert run_script(process, script) == "two ranks share index 0"
    assert run_script(process, "sys.exit('pullpush.errors.ConfigError: text')") is None


@pytest.mark.parametrize(
    "script",
    [
        HANDLE + "raise MemoryError",
        HANDLE + "os.kill(os.getpid(), 9)",
        "with suspend_recording(), contextlib.suppress(ConfigError): raise_error()\nsys.exit(1)",
    ],
)
def test_handled_config_error_is_not_the_cause_of_a_later_crash(process, script):
    assert run_script(process, script) is None


def test_config_error_before_a_contribution_is_not_the_cause_of_a_later_exit(process):
    contribute = "from pullpush.config_error_file import record_contribution; record_contribution()\n"
    assert run_script(process, contribute + HANDLE + contribute + "sys.exit(1)") is None
    assert run_script(process, HANDLE + contribute + "raise_error()") == "two ranks share index 0"
