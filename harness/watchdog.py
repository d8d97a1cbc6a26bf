"""A pytest plugin that ends a hung process with the stacks of all its threads. See journal/bugs/test-1-suite-hangs.md.

pytest-timeout raises one exception in the test, which a `finally` that joins a blocked thread outlasts. It also drops
its timer at the first failure, and covers neither collection nor the interpreter's exit.
"""

import faulthandler
import os
import time

import pytest
from pytest_timeout import Settings

TIMEOUT_FACTOR = 1.25
"""Of a test's timeout. The excess lets a test that pytest-timeout interrupted clean up and report."""

_STDERR_KEY = pytest.StashKey[int]()
_DEADLINE_KEY = pytest.StashKey[float]()


def _start_timer(config: pytest.Config, seconds: float) -> None:
    if not config.getoption("usepdb"):
        faulthandler.dump_traceback_later(seconds, exit=True, file=config.stash[_STDERR_KEY])


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addini("watchdog_timeout", "Seconds allowed for collection, and for the exit", default="600")


def pytest_configure(config: pytest.Config) -> None:
    config.stash[_STDERR_KEY] = os.dup(2)  # Descriptor 2 is captured while a test runs.


@pytest.hookimpl(tryfirst=True)
def pytest_collectstart(collector: pytest.Collector) -> None:
    _start_timer(collector.config, float(collector.config.getini("watchdog_timeout")))


def pytest_collection_finish() -> None:
    faulthandler.cancel_dump_traceback_later()


@pytest.hookimpl(tryfirst=True)
def pytest_timeout_set_timer(item: pytest.Item, settings: Settings) -> None:
    item.stash[_DEADLINE_KEY] = time.monotonic() + TIMEOUT_FACTOR * settings.timeout


def _start_test_timer(item: pytest.Item) -> None:
    if _DEADLINE_KEY in item.stash:
        _start_timer(item.config, max(item.stash[_DEADLINE_KEY] - time.monotonic(), 1))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    _start_test_timer(item)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_teardown(item: pytest.Item) -> None:
    _start_test_timer(item)  # pytest cancels the timer when a test fails.


def pytest_runtest_logfinish() -> None:
    faulthandler.cancel_dump_traceback_later()


@pytest.hookimpl(tryfirst=True)
def pytest_sessionfinish(session: pytest.Session) -> None:
    _start_timer(session.config, float(session.config.getini("watchdog_timeout")))
