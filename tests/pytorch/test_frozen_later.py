"""A parameter that the loop freezes stays where it is, whatever its momentum and its drift correction."""

import torch

from harness.torch_training import (
    create_batches,
    create_classifier,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings


def test_frozen_backbone_keeps_its_committed_values(tmp_path):
    """WRONG-1103"""

    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        worker = Worker(model, optimizer, cluster.config.path, index=index, epochs=2)
        for epoch, batches in worker.iterate_epochs(create_batches(index)):
            model[0].requires_grad_(epoch == 0)
            for batch in batches:
                model[3].requires_grad_(True)
                take_step(model, optimizer, batch)
                model[3].requires_grad_(False)  # As a GAN's discriminator is between its steps.

    options = {"worker_count": 2, "rounds": 6, "local_steps": 5, "deadline_seconds": 600}
    algorithm = AlgorithmSettings(outer_momentum=0.5, drift_gain=0.5)
    with start_cluster(tmp_path, create_classifier(), algorithm=algorithm, **options) as cluster:
        run_workers(train_worker, 2)
        frozen, final = read_state_dict(cluster, 3), read_state_dict(cluster)
    assert torch.equal(final["0.weight"], frozen["0.weight"])
    assert not torch.equal(final["3.weight"], frozen["3.weight"])
