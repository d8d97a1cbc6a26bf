"""A model with many slices does not make a server open a connection for each."""

import numpy as np
import psutil
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from tests.cli.commands import wait_until
from tests.cli.test_stale_servers import read_status

SLICE_COUNT = 64


@pytest.mark.parametrize("role", ["replica", "coordinator", "aggregator"])
def test_many_slices_share_few_connections(tmp_path, monkeypatch, role):
    """HANG-90"""
    (tmp_path / "sitecustomize.py").write_text(
        "from pullpush.server.coordinator import placement\n"
        "placement.MIN_SLICE_VALUES = placement.MAX_SLICE_VALUES = 1024\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    tensors = {"weight": np.zeros(1024 * SLICE_COUNT, np.float32)}
    run = RunSettings(rounds=1, local_steps=1, quorum=1)
    site_count = 2 if role == "aggregator" else 1
    with start_array_cluster(tmp_path / "run", tensors, run, worker_count=site_count, site_count=site_count) as cluster:
        # An aggregator that starts late would get no slice.
        wait_until(lambda: (status := read_status(cluster)) and status.head and not status.unreachable_servers)
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.finish_round(1, 1.0)
        port = cluster.config.servers["aggregator-0"].port
        connection_counts = [
            sum(bool(connection.raddr) and connection.raddr.port == port for connection in process.net_connections())
            for process in (
                psutil.Process(cluster.processes[spec.name].pid) for spec in cluster.config.get_servers(role)
            )
        ]
    assert 0 < max(connection_counts) <= SLICE_COUNT // 4
