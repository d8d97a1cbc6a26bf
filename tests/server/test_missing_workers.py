"""A round that lacks its quorum fails, or names the workers that it waits for."""

import contextlib
import time

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import RunFailedError

TENSORS = {"weight": np.zeros(512, np.float32)}


def test_revoked_worker_does_not_hide_a_divergence(tmp_path):
    """HANG-6"""
    run = RunSettings(rounds=2, local_steps=10, quorum=1)
    with (
        start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster,
        contextlib.closing(pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0)) as worker,
        pullpush.Client(cluster.config.path) as client,
    ):
        client.revoke(1)
        deadline = time.monotonic() + 30
        with pytest.raises(RunFailedError, match="training diverged"):
            while time.monotonic() < deadline:
                worker.begin_round()
                worker.parameters[:] = np.nan
                worker.finish_round(10, 1.0)


def test_status_names_connected_workers_that_do_not_deliver(tmp_path):
    """HANG-22"""
    run = RunSettings(rounds=2, local_steps=10, quorum=1, deadline_seconds=0.1)
    with (
        start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster,
        contextlib.closing(pullpush.ArrayWorker(TENSORS, cluster.config.path, index=1)),
        pullpush.Client(cluster.config.path) as client,
    ):
        deadline = time.monotonic() + 30
        while "yet to deliver" not in (reason := client.get_status().reason) and time.monotonic() < deadline:
            time.sleep(0.1)
        assert reason.endswith("connected workers yet to deliver: 1")
