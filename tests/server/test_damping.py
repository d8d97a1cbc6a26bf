"""The servers commit the damped outer rate, and a run that never settles is degraded."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import DegradedRunError
from pullpush.inspection.outcome import check_run_outcome
from pullpush.inspection.summary import write_run_outputs

TENSORS = {"weight": np.ones(512, np.float32)}


def test_run_whose_updates_keep_reversing_is_damped_and_degraded(tmp_path):
    def run_worker(index):
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=index) as worker:
            while current := worker.begin_round():
                worker.parameters += 0.1 * (-1) ** current.schedule_round
                worker.finish_round(10, 1.0)

    run = RunSettings(rounds=40, local_steps=10, quorum=2)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster, ThreadPoolExecutor(2) as pool:
        list(pool.map(run_worker, range(2)))
        with pullpush.Client(cluster.config.path) as client:
            rates = [record.commit.outer_rate for record in client.get_records() if record.round]
            summary = write_run_outputs(client, tmp_path, {})
    assert (rates[0], rates[-2], rates[-1]) == (1.3, 0.26, 1.0)
    with pytest.raises(DegradedRunError, match="training oscillated"):
        check_run_outcome(summary, tmp_path)
