"""A run that `finish_by` ends early."""

from datetime import UTC, datetime

import numpy as np

import pullpush
from pullpush.cli.local.local_cluster import LocalCluster
from pullpush.config import RunSettings


def test_final_round_is_a_plain_average_when_finish_by_has_passed(tmp_path):
    tensors = {"weight": np.zeros(512, np.float32)}
    run = RunSettings(rounds=100, local_steps=10, finish_by=datetime.now(UTC))
    with LocalCluster.create(tmp_path, run, worker_count=1) as cluster:
        pullpush.save_model(cluster.config.initial_model_path, tensors)
        cluster.start()
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            worker.begin_round()
            worker.parameters += 1
            worker.finish_round(10, 1.0)
            commit = worker.verified_commit
    assert (commit.round, commit.is_final, commit.outer_rate, commit.outer_momentum) == (1, True, 1.0, 0.0)
