"""Fleet BatchNorm after a worker's restart, on inputs whose mean is far from zero."""

import pytest
import torch

from harness.torch_training import (
    create_batches,
    create_classifier,
    measure_accuracy,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings


def measure_min_accuracy(directory, batch_norm, seed):
    def train_worker(index, stop_round):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        with Worker(model, optimizer, cluster.config.path, index=index) as worker:
            for batch in worker.iterate(create_batches(2 * seed + index)):
                if worker.round.number == stop_round:
                    break
                take_step(model, optimizer, batch)

    def train_with_restart(index):
        if index == 1:
            train_worker(index, stop_round=3)
        train_worker(index, stop_round=None)

    options = {"worker_count": 2, "rounds": 8, "local_steps": 20, "algorithm": AlgorithmSettings(batch_norm=batch_norm)}
    with start_cluster(directory, create_classifier(), **options) as cluster:
        run_workers(train_with_restart, 2)
        return min(measure_accuracy(read_state_dict(cluster, round_number)) for round_number in range(3, 9))


@pytest.mark.parametrize("batch_norm", ["local", "fleet"])
def test_every_commit_after_a_restart_is_accurate_at_a_constant_rate(tmp_path, batch_norm):
    for seed in range(3):
        assert measure_min_accuracy(tmp_path / str(seed), batch_norm, seed) > 0.95
