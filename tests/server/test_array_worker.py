"""Arguments of `ArrayWorker` that would otherwise stall a run."""

import time

import numpy as np
import pytest

import pullpush
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.worker.environment import WORKER_INDEX_VARIABLE

TENSORS = {"weight": np.zeros(512, np.float32)}


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1, local_steps=10), worker_count=1) as cluster:
        pullpush.save_model(cluster.config.initial_model_path, TENSORS)
        yield cluster


@pytest.mark.parametrize(("step_count", "expected"), [(12, 10), (np.int64(9), 9)])
def test_step_count_is_sent_as_an_int_up_to_local_steps(cluster, step_count, expected):
    cluster.start()
    with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        worker.begin_round()
        worker.parameters += 1
        assert worker.finish_round(step_count, 1.0).is_included
    with pullpush.Client(cluster.config.path) as client:
        assert [member.steps for member in client.get_head().sealed] == [expected]


def test_index_that_differs_from_the_launchers_is_refused(cluster, monkeypatch):
    monkeypatch.setenv(WORKER_INDEX_VARIABLE, "3")
    with pytest.raises(ConfigError, match=f"`index` is 0, but {WORKER_INDEX_VARIABLE} is 3"):
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0)


def test_work_for_the_next_round_starts_after_the_upload(cluster):
    cluster.start()
    with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        worker.begin_round()
        call_times = []
        worker.finish_round(10, 1.0, on_encoded=lambda: call_times.append(time.monotonic()))
        assert len(call_times) == 1 and call_times[0] >= worker.milestones["delivered"]
