"""A reader whose servers stop while it reads."""

import numpy as np
import pytest
import torch

import pullpush
from pullpush.cli.inspection.monitor import write_failure_file
from pullpush.cli.local.local_cluster import LocalCluster
from pullpush.config import RunSettings


def test_verify_survives_the_servers_and_an_evaluator_ends_with_the_failure(tmp_path):
    tensors = {"weight": np.zeros((2, 4), np.float32)}
    with LocalCluster.create(tmp_path, RunSettings(rounds=99, local_steps=1), worker_count=1) as cluster:
        pullpush.save_model(cluster.initial_model_path, tensors)
        cluster.start()
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while worker.begin_round().number <= 40:
                worker.parameters += 1
                worker.finish_round(1, 1.0)
        with pullpush.Client(cluster.config.path) as client:
            records = client.verify()
            assert [next(records).round for _ in range(2)] == [0, 1]
            cluster.stop()
            assert [record.round for record in records] == list(range(2, 41))

    write_failure_file(tmp_path, "training diverged")
    loader = [(torch.ones(3, 4), torch.zeros(3, dtype=torch.long))]
    evaluations = pullpush.evaluate_commits(torch.nn.Linear(4, 2, bias=False), loader, tmp_path)
    assert next(evaluations).round == 40
    with pytest.raises(pullpush.RunFailedError, match="training diverged"):
        next(evaluations)
