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
            step_flags = {}
            flags.append(model[0].weight.requires_grad)
            for _ in batches:
                step_flags[worker.step_count] = model[0].weight.requires_grad
                optimizer.step()
            assert step_flags[0] == step_flags[1] == flags[-1]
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


@pytest.mark.parametrize("assigns_flag", [False, True])
def test_first_batch_of_a_restart_has_the_recorded_flags_and_modes(cluster, assigns_flag):
    """WRONG-1261. With the initial flags, `backward` raises."""

    def train_until(stop_epoch):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters())
        with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
            model[1].requires_grad_(False).eval()
            for epoch, batches in worker.iterate_epochs([torch.ones(1)]):
                if epoch == stop_epoch:
                    break
                if assigns_flag:
                    model[1].requires_grad_(epoch >= 1)
                if epoch == 1:
                    model[1].requires_grad_(True).train()
                for inputs in batches:
                    assert model[1].training == (epoch >= 1)
                    model[min(epoch, 1)](inputs).backward()
                    optimizer.step()

    train_until(2)
    train_until(None)


RESTORED_FLAGS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1157: it sees the restored flags")


@pytest.mark.parametrize(
    ("guard", "has_taken_batch"),
    [
        ("epoch", True),
        ("assignment", True),
        pytest.param("batch", True, marks=RESTORED_FLAGS),
        *(pytest.param(guard, False, marks=RESTORED_FLAGS) for guard in ("epoch", "batch", "assignment")),
    ],
)
def test_restart_runs_the_code_under_a_test_of_a_flag(cluster, guard, has_taken_batch):
    """WRONG-1157. Without `has_taken_batch`, the record is from the epoch before the restart's."""

    def train_until(stop_epoch):
        model, has_run = create_model(), False
        optimizer = torch.optim.SGD(model.parameters())

        def unfreeze_layer():
            if epoch < 1 or model[0].weight.requires_grad:
                return False
            for parameter in model[0].parameters():
                setattr(parameter, "requires_grad", True) if guard == "assignment" else parameter.requires_grad_()
            return True

        with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
            model[0].requires_grad_(False)
            for epoch, batches in worker.iterate_epochs([None]):
                if epoch == stop_epoch and not has_taken_batch:
                    return
                has_run |= guard != "batch" and unfreeze_layer()
                for step_count, _ in enumerate(batches):
                    if epoch == stop_epoch:
                        return
                    has_run |= unfreeze_layer()
                    assert has_run == (epoch >= 1) and step_count == worker.step_count
                    optimizer.step()

    train_until(2)
    train_until(None)


def test_restart_keeps_a_flag_that_its_first_epoch_assigns(cluster):
    def begin_epoch(epoch, model, _):
        if epoch in (1, 2):
            model[0].requires_grad_(epoch == 1)

    assert train_epochs(cluster, begin_epoch, 2) == [False, True]
    assert train_epochs(cluster, begin_epoch) == [False, False]


@pytest.mark.parametrize("is_guarded", [False, True])
def test_restarts_in_and_after_the_unfreezing_epoch_keep_the_layer_trainable(tmp_path, is_guarded):
    """WRONG-1267. The first restart finds a record from the frozen epoch."""

    def train_until(stop_epoch):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters())
        with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
            for epoch, batches in worker.iterate_epochs([None]):
                if epoch == stop_epoch:
                    break
                if epoch == 0:
                    model[0].requires_grad_(False)
                elif not model[0].weight.requires_grad if is_guarded else epoch == 1:
                    model[0].requires_grad_(True)
                for _ in batches:
                    assert model[0].weight.requires_grad == (epoch >= 1)
                    optimizer.step()

    with start_cluster(tmp_path, create_model(), rounds=4, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster:
        for stop_epoch in (1, 2, None):
            train_until(stop_epoch)


@pytest.mark.parametrize("is_guarded", [False, True])
def test_restarts_within_each_epoch_have_the_flags_and_modes_of_its_first_batch(cluster, is_guarded):
    """The triggers of WRONG-1261 and WRONG-1267, for a record from the restart's own epoch."""

    def train_until(stop_epoch):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters())
        with Worker(model, optimizer, cluster.config.path, index=0, epochs=4) as worker:
            for epoch, batches in worker.iterate_epochs([None]):
                if epoch == 0:
                    model[0].requires_grad_(False).eval()
                elif epoch >= 2 and not model[0].weight.requires_grad if is_guarded else epoch == 2:
                    model[0].requires_grad_(True).train()
                for _ in batches:
                    assert model[0].weight.requires_grad == model[0].training == (epoch >= 2)
                    if epoch == stop_epoch:
                        return
                    optimizer.step()

    for stop_epoch in (0, 1, 1, 2, 2, 3, None):
        train_until(stop_epoch)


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


def test_fixed_order_continues_under_undeclared_accumulation(cluster):
    """WRONG-1055"""
    values = []
    read_values(cluster, range(100), values, batches_per_step=3, stop_round=3)
    read_values(cluster, range(100), values, batches_per_step=3)
    assert values == list(range(24))


@pytest.mark.parametrize(("batches_per_step", "skipped_count"), [(3, 0), (3, 2), (1, 2)])
def test_new_host_trains_on_no_batch_twice_under_undeclared_accumulation(tmp_path, batches_per_step, skipped_count):
    """WRONG-1055. Each weight counts the uses of one batch. The restart first skips steps, as a new scaler does."""

    def train_until(stop_round, skipped_count):
        model = nn.ParameterList([torch.zeros(40)])
        optimizer = torch.optim.SGD(model.parameters(), 1)
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch_count, index in enumerate(worker.iterate(range(40)), 1):
                if worker.round.number == stop_round:
                    return None
                (-model[0][index]).backward()
                if batch_count % batches_per_step == 0:
                    if batch_count > skipped_count * batches_per_step:
                        optimizer.step()
                    optimizer.zero_grad()
        return model[0].round().tolist()

    model = nn.ParameterList([torch.zeros(40)])
    with start_cluster(tmp_path, model, rounds=4, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster:
        train_until(3, 0)
        shutil.rmtree(select_worker_state_directory(cluster.config) / "loops", ignore_errors=True)
        use_counts = train_until(None, skipped_count)
    assert max(use_counts) == 1 and sum(use_counts) == 8 * batches_per_step
    assert batches_per_step == 1 or use_counts[:24] == [1] * 24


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
