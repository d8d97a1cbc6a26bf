"""A loop keeps its epochs under `iterate_epochs`."""

import copy

import pytest
import torch
from torch.utils.data import DataLoader, TensorDataset

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    create_samples,
    read_records,
    read_state_dict,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.errors import ConfigError


def train_epochs(cluster, *, last_epoch=None, batch_limit=None):
    """Returns each epoch's number and batch count, and the checkpoint of the last."""
    loader = DataLoader(TensorDataset(*create_samples(0, count=7 * 8)), batch_size=8)
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    batch_counts = {}
    checkpoint = None
    with Worker(model, optimizer, cluster.config.path, index=0) as worker:
        for epoch, batches in worker.iterate_epochs(loader):
            assert (len(batches), batches.dataset) == (7, loader.dataset)
            for batch_count, batch in enumerate(batches, start=1):
                take_step(model, optimizer, batch)
                batch_counts[epoch] = batch_count
                if batch_count == batch_limit:
                    break
            checkpoint = copy.deepcopy(model.state_dict())
            if epoch == last_epoch:
                break
    return batch_counts, checkpoint


def test_epochs_continue_after_a_restart_and_the_last_sees_the_final_model(tmp_path):
    with start_cluster(tmp_path, create_classifier(), rounds=5, local_steps=5, algorithm=PLAIN_AVERAGE) as cluster:
        assert train_epochs(cluster, last_epoch=1)[0] == {0: 7, 1: 7}
        batch_counts, checkpoint = train_epochs(cluster)
        assert batch_counts == {1: 4, 2: 7, 3: 4}
        torch.testing.assert_close(checkpoint, read_state_dict(cluster), atol=0, rtol=0)
        assert train_epochs(cluster) == ({}, None)


def test_loop_may_leave_each_epoch_early(tmp_path):
    with start_cluster(tmp_path, create_classifier(), rounds=2, local_steps=3) as cluster:
        assert train_epochs(cluster, batch_limit=3)[0] == {0: 3, 1: 3}
        assert read_state_dict(cluster)["1.num_batches_tracked"] == 6


def test_loop_over_the_loader_instead_of_the_batches_is_refused_before_round_1_commits(tmp_path):
    loader = create_batches(0, count=7)
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with start_cluster(tmp_path, model, rounds=2, local_steps=3) as cluster:
        with (
            Worker(model, optimizer, cluster.config.path, index=0) as worker,
            pytest.raises(ConfigError, match="epoch 1 took 7 optimizer steps without the batches"),
        ):
            for epoch, _ in worker.iterate_epochs(loader):
                if epoch == 0:
                    continue  # Skipping an epoch is allowed.
                for batch in loader:
                    take_step(model, optimizer, batch)
        assert read_records(cluster) == []
