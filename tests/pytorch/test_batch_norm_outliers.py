"""A batch that is far larger than the others should harm neither the weights nor the BatchNorm buffers."""

import msgspec
import pytest
import torch

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    measure_accuracy,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker

ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-240: a rare, large class looks the same")
def test_one_unscaled_batch_does_not_change_the_export(tmp_path):
    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9)
        with Worker(model, optimizer, cluster.config.path, scheduler=lambda count: 0.5**count, index=index) as worker:
            for step, (inputs, labels) in enumerate(worker.iterate(create_batches(index))):
                factor = 1000 if (index, step) == (0, 50) else 1
                take_step(model, optimizer, (factor * inputs, labels))

    options = {"worker_count": 2, "rounds": 3, "local_steps": 20, "algorithm": ALGORITHM}
    with start_cluster(tmp_path, create_classifier(), deadline_seconds=600, **options) as cluster:
        run_workers(train_worker, 2)
        previous, final = read_state_dict(cluster, 2), read_state_dict(cluster)
    assert (final["0.weight"] - previous["0.weight"]).abs().max() < 0.1
    assert (final["1.running_var"] / previous["1.running_var"]).max() < 2
    assert measure_accuracy(final) > 0.95
