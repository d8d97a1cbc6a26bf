"""`status` while processes neither answer nor close their connections, as behind a cut link."""

import json
import signal
import sys

import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush.client import Client
from pullpush.config import RunSettings
from pullpush.inspection.overview import read_overview
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.processes import stop_processes
from pullpush.launcher.topology import create_worker_processes
from pullpush.protocol.messages import WorkerReport
from pullpush.server.coordinator import fleet
from pullpush.server.coordinator.fleet import Fleet
from pullpush.transport.client import Transport
from tests.cli.commands import run_pullpush, wait_until

ENDLESS_ROUND = """
import time, numpy as np, pullpush
with pullpush.ArrayWorker({"weight": np.zeros(4, np.float32)}) as worker:
    worker.begin_round()
    while not worker.is_round_over(0):
        time.sleep(0.05)
"""


def wait_for_status(cluster, state, reason=""):
    def read_matching_status():
        status = json.loads(run_pullpush("status", cluster.config.path, "--json").stdout)
        return status if status["state"] == state and reason in status["reason"] else None

    return wait_until(read_matching_status)


@pytest.fixture
def running(tmp_path):
    """A cluster and its processes by name, in a round that neither ends nor becomes overdue."""
    run = RunSettings(rounds=5, quorum=2, deadline_seconds=1e5)
    with start_array_cluster(
        tmp_path, {"weight": np.zeros(4, np.float32)}, run, worker_count=2, site_count=2
    ) as cluster:
        command = [sys.executable, "-c", ENDLESS_ROUND]
        workers = create_worker_processes(cluster.config, range(2), command, cluster.log_directory)
        try:
            for worker in workers:
                worker.start()
            wait_for_status(cluster, "collecting")
            yield cluster, cluster.processes | {worker.name: worker for worker in workers}
        finally:
            stop_processes(workers)


def test_each_cause_of_a_pause_is_named_before_the_round_reaches_it(running):
    cluster, processes = running
    for names, state, reason in [
        (["replica-0", "replica-1"], "paused", "majority of replicas: replica-0: unreachable; replica-1: unreachable"),
        (["aggregator-0", "aggregator-1"], "paused", "no aggregator is reachable"),
        (["worker-1"], "paused", "site b has 0 of 1 workers connected"),
        (["coordinator-0"], "no-leader", "coordinator-0 at 127.0.0.1"),
    ]:
        for name in names:
            processes[name].send_signal(signal.SIGSTOP)
        wait_for_status(cluster, state, reason)
        if names == ["worker-1"]:
            wait_until(
                lambda: "Absent      worker 1 on 127.0.0.1" in run_pullpush("status", cluster.config.path).stdout
            )
        for name in names:
            processes[name].send_signal(signal.SIGCONT)
        wait_for_status(cluster, "collecting")


def test_silent_replica_is_asked_only_once(running, monkeypatch):
    cluster, processes = running
    processes["replica-0"].send_signal(signal.SIGSTOP)
    servers = []
    request = Transport.request

    def record_request(transport, server, *arguments, **options):
        servers.append(server)
        return request(transport, server, *arguments, **options)

    monkeypatch.setattr(Transport, "request", record_request)
    with Client(cluster.config.path) as client:
        overview, _ = read_overview(client, RunFiles.locate(cluster.config.path))
    assert overview.committed_at is not None
    assert not overview.servers["replica-0"]
    assert servers.count("replica-0") == 1


def test_worker_is_silent_once_its_heartbeats_stop_although_it_is_connected(monkeypatch):
    now = 0.0
    monkeypatch.setattr(fleet.time, "monotonic", lambda: now)
    workers = Fleet({0, 1}, lambda: 2)
    now = fleet.SILENCE_SECONDS
    workers.add_report(0, WorkerReport("heartbeat", 0, waited_seconds=7.0), open_round=1)
    assert (workers.connected, workers.get_responsive(), workers.get_stalled()) == ({0, 1}, {0}, {0: 7.0})
    workers.add_report(0, WorkerReport("heartbeat", 0), open_round=1)
    assert workers.get_stalled() == {}
