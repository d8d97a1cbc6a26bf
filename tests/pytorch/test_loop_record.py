"""A worker that restarts on its host continues with its frozen parameters and its true position in the data."""

import contextlib
import shutil

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import ConfigError, Worker
from pullpush.worker.environment import select_worker_state_directory

NEW_HOST = pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="WRONG-1057: a new host has no loop record"))


def create_model():
    return nn.Sequential(nn.Linear(1, 1), nn.Linear(1, 1))


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, create_model(), rounds=4, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster:
        yield cluster


def remove_records(cluster):
    shutil.rmtree(select_worker_state_directory(cluster.config) / "loops")


def train_epochs(cluster, begin_epoch, stop_epoch=None, *, has_backbone=True):
    """Returns whether the first layer was trainable in each epoch."""
    model = create_model()
    optimizer = torch.optim.SGD((model if has_backbone else model[1]).parameters())
    flags = []
    with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
        model[0].requires_grad_(not has_backbone)
        for epoch, batches in worker.iterate_epochs([None]):
            if epoch == stop_epoch:
                break
            begin_epoch(epoch, model, optimizer)
            flags.append(model[0].weight.requires_grad)
            for _ in batches:
                optimizer.step()
    return flags


@pytest.mark.parametrize("is_new_host", [False, NEW_HOST])
def test_layer_that_one_epoch_unfreezes_stays_trainable_after_a_restart(cluster, is_new_host):
    def begin_epoch(epoch, model, _):
        if epoch in (1, 3):
            model[0].requires_grad_(epoch == 1)

    assert train_epochs(cluster, begin_epoch, 2) == [False, True]
    if is_new_host:
        remove_records(cluster)
    assert train_epochs(cluster, begin_epoch) == [True, False]


def test_mode_that_changed_with_the_flags_is_restored(cluster):
    """WRONG-1157"""

    def train_until(stop_epoch):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters())
        with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
            model[0].requires_grad_(False).eval()
            for epoch, batches in worker.iterate_epochs([None]):
                if epoch == stop_epoch:
                    break
                if epoch >= 1 and not model[0].weight.requires_grad:
                    model[0].requires_grad_(True).train()
                for _ in batches:
                    assert model[0].training == (epoch >= 1)
                    optimizer.step()

    train_until(2)
    train_until(None)


def test_restart_that_lacks_an_added_group_is_refused(cluster):
    def add_group(epoch, model, optimizer):
        if epoch == 1:
            optimizer.add_param_group({"params": model[0].parameters()})

    def add_missing_group(epoch, model, optimizer):
        add_group(int(epoch >= 1 and len(optimizer.param_groups) == 1), model, optimizer)

    train_epochs(cluster, add_group, 2, has_backbone=False)
    with pytest.raises(ConfigError, match=r"the loop added 0\.weight to the optimizer.*`epoch >= N`"):
        train_epochs(cluster, add_group, has_backbone=False)
    assert len(train_epochs(cluster, add_missing_group, has_backbone=False)) == 2


def read_values(cluster, loader, values, *, batches_per_step=1, stop_round=None):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters())
    with Worker(model, optimizer, cluster.config.path, index=0) as worker:
        for batch_count, value in enumerate(worker.iterate(loader), 1):
            if worker.round.number == stop_round:
                return
            values.append(value)
            if batch_count % batches_per_step == 0:
                optimizer.step()


@pytest.mark.parametrize("is_new_host", [False, NEW_HOST])
def test_fixed_order_continues_under_undeclared_accumulation(cluster, is_new_host):
    """WRONG-1055"""
    values = []
    read_values(cluster, range(100), values, batches_per_step=3, stop_round=3)
    if is_new_host:
        remove_records(cluster)
    read_values(cluster, range(100), values, batches_per_step=3)
    assert values == list(range(24))


@pytest.mark.parametrize(("failure_count", "expected"), [(1, [2, 3, 4, 5, 6, 7]), (2, [4, 5, 6, 7, 8, 9])])
def test_restart_continues_after_a_batch_that_has_failed_twice(cluster, failure_count, expected):
    """HANG-1051"""

    def fail_on_three(value):
        if value == 3:
            raise OSError("the sample is truncated")
        return value

    for _ in range(failure_count):
        with contextlib.suppress(OSError):
            read_values(cluster, DataLoader(range(100), None, collate_fn=fail_on_three), [])
    read_values(cluster, DataLoader(range(100), None), values := [])
    assert values == expected


@pytest.mark.xfail(strict=True, raises=ZeroDivisionError, reason="HANG-1051: a stream loads the batches that it skips")
def test_stream_continues_after_a_batch_that_has_failed_twice(cluster):
    class Stream:
        def set_epoch(self, epoch):
            pass

        def __iter__(self):
            return (1 / (value - 3) for value in range(100))

    for _ in range(2):
        with contextlib.suppress(ZeroDivisionError):
            read_values(cluster, Stream(), [])
    read_values(cluster, Stream(), [])
