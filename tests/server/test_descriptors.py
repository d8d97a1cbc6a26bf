"""HANG-20: the leader needs one file descriptor per worker, and refuses a limit below that."""

import contextlib
import subprocess
import sys
import time

import numpy as np
import psutil

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster

TENSORS = {"weight": np.zeros(8, np.float32)}
RUN = RunSettings(rounds=2, local_steps=10)


def test_joined_worker_keeps_one_connection_to_the_leader(tmp_path):
    with (
        start_array_cluster(tmp_path, TENSORS, RUN) as cluster,
        contextlib.closing(pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0)),
    ):
        port = cluster.config.servers["coordinator-0"].port

        def count_connections():
            return sum(entry.raddr[1:] == (port,) for entry in psutil.Process().net_connections())

        deadline = time.monotonic() + 20
        while count_connections() != 1 and time.monotonic() < deadline:
            time.sleep(0.05)
        assert count_connections() == 1


def test_hard_limit_below_the_worker_count_is_refused(tmp_path):
    script = """
import resource, sys
from pullpush.config import Config
from pullpush.server.process import run_server
resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
run_server(Config.load(sys.argv[1]), "coordinator-0")
"""
    with LocalCluster.create(tmp_path, RUN, worker_count=100) as cluster:
        command = [sys.executable, "-c", script, cluster.config.path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert "file descriptors, but the hard limit is 100" in result.stderr
