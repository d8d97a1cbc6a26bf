"""The launcher's decisions, without servers."""

import contextlib
import socket
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from pullpush.errors import ConfigError
from pullpush.launcher.finish_by import parse_finish_by
from pullpush.launcher.local.local_cluster import plan_worker_groups
from pullpush.launcher.local.ports import LOOPBACK, PortReservations
from pullpush.launcher.supervisor import Supervisor
from pullpush.protocol.layout import TensorSpec
from pullpush.storage.model_file import conform_tensors

NOW = datetime(2030, 3, 30, 21, 0, tzinfo=UTC)
SPECS = [
    TensorSpec("embedding", "float16", (2,)),
    TensorSpec("head", "float16", (2,), tied_to="embedding"),
    TensorSpec("count", "int32", (), "buffer"),
]
VALUES = {"head": np.array([1, 2], np.float32), "count": np.array(3)}


@pytest.fixture
def central_european_time():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    ("text", "expected_hours"),
    [("7h30m", 7.5), ("90m", 1.5), ("23:30", 1.5), ("6:00", 7), ("2030-03-31T06:00", 7), ("2030-03-31T06:00Z", 9)],
)
def test_finish_by_across_a_change_to_summer_time(central_european_time, text, expected_hours):
    assert parse_finish_by(text, NOW) - NOW == timedelta(hours=expected_hours)


@pytest.mark.parametrize(
    ("now", "text", "expected"),
    [
        ("2030-03-30T21:00Z", "02:30", "2030-03-31T01:00Z"),
        ("2030-03-30T21:00Z", "2030-03-31T02:30", "2030-03-31T01:00Z"),
        ("2030-10-27T00:10Z", "02:30", "2030-10-27T00:30Z"),
        ("2030-10-27T00:45Z", "02:30", "2030-10-27T01:30Z"),
        ("2030-10-27T01:10Z", "02:30", "2030-10-27T01:30Z"),
        ("2030-10-27T01:10Z", "2030-10-27 02:30:00.5", "2030-10-27T01:30:00.5Z"),
    ],
)
def test_finish_by_inside_a_change_of_daylight_saving(central_european_time, now, text, expected):
    assert parse_finish_by(text, datetime.fromisoformat(now)) == datetime.fromisoformat(expected)


@pytest.mark.parametrize(
    "text", ["", "8", "25:00", "0s", "2020-01-01T00:00Z", "99999999999999h", "2031-01-31T06.30", "2031-01-31+01:00"]
)
def test_bad_finish_by_is_refused(text):
    with pytest.raises(ConfigError, match="--finish-by"):
        parse_finish_by(text, NOW)


def test_warm_start_converts_dtypes_and_fills_in_tied_entries():
    tensors = conform_tensors(VALUES, SPECS, "file")
    np.testing.assert_array_equal(tensors["embedding"], np.array([1, 2], np.float16), strict=True)
    assert tensors["head"] is tensors["embedding"]
    assert tensors["count"].dtype == np.int32


@pytest.mark.parametrize(
    ("values", "expected_text"),
    [
        (VALUES | {"extra": np.zeros(1)}, "'extra', which the model does not have"),
        ({"head": VALUES["head"]}, "no values for the model's buffer 'count'"),
        (VALUES | {"head": np.array([1, 2])}, "has int64"),
        (VALUES | {"head": np.array([1, 1e9])}, "outside the range"),
        (VALUES | {"count": np.array(2**40)}, "outside the range"),
        (VALUES | {"embedding": np.array([1.0, 3.0])}, "different values"),
    ],
)
def test_warm_start_refuses_a_mismatch(values, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        conform_tensors(values, SPECS, "file")


@pytest.mark.parametrize(("worker_count", "site_count"), [(1, 1), (5, 4), (10, 4), (1000, 7)])
def test_worker_groups_match_the_sites_of_the_tasks(worker_count, site_count):
    groups = plan_worker_groups(worker_count, site_count, range(1, worker_count + 1))
    sites = [index for index, group in enumerate(groups) for _ in range(group.count)]
    assert sites == [index * site_count // worker_count for index in range(worker_count)]
    assert [size for group in groups for size in group.shard_sizes] == list(range(1, worker_count + 1))


def test_a_port_is_reserved_once_and_never_while_in_use():
    with contextlib.closing(PortReservations()) as first, contextlib.closing(PortReservations()) as second:
        port = first.allocate_port()
        assert not second.reserve_port(port)
        with socket.create_server((LOOPBACK, port)):
            first.close()
            assert not second.reserve_port(port)


def test_log_on_a_full_disk_does_not_raise():
    with open("/dev/full", "wb") as file:
        code = "from pullpush.logs import log_event; log_event('started')"
        assert subprocess.run([sys.executable, "-c", code], stderr=file).returncode == 0


class ExitingProcess:
    def __init__(self, name, exit_code):
        self.name = name
        self.exit_code = exit_code
        self.restart_count = 0

    def start(self):
        self.restart_count += 1

    def get_exit_code(self):
        return self.exit_code

    def read_log_tail(self):
        return "the cause"


def test_supervisor_backs_off_and_forgets_failures_after_a_stable_period(monkeypatch):
    clock = [0.0]
    messages = []
    monkeypatch.setattr("pullpush.launcher.supervisor.time", type("Clock", (), {"monotonic": lambda: clock[0]}))
    finished = ExitingProcess("finished", 0)
    failing = ExitingProcess("failing", 3)
    supervisor = Supervisor([finished, failing], messages.append)
    while len(messages) < 9:
        assert bool(supervisor.get_crash_loops()) == (len(messages) >= 5)
        clock[0] += 0.05
        supervisor.poll()
    assert [float(message.split()[-2]) for message in messages] == [0.1, 0.2, 0.4, 0.8, 1.6, 3.2, 6.4, 10, 10]
    assert supervisor.get_crash_loops() == {"failing": "failing exited with code 3\nthe cause"}
    assert (supervisor.get_finished_names(), finished.restart_count, failing.restart_count) == ({"finished"}, 0, 8)

    failing.exit_code = None
    for _ in range(2):
        clock[0] += 61
        supervisor.poll()
    assert not supervisor.get_crash_loops()
