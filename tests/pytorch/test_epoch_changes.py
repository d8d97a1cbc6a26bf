"""WRONG-1057: a restart on the same host has the settings that earlier epochs assigned, or is refused."""

import argparse
import contextlib
import weakref
from functools import partial

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, Dataset

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import ConfigError, Worker
from pullpush.worker.torch.epoch_changes import EpochChanges

is_augmenting = True


class Killed(Exception):
    pass


class Samples(Dataset):
    size = 32

    def __init__(self):
        self.noise, self.transforms = 0.5, [abs]

    def __len__(self):
        return 4

    def __getitem__(self, index):
        return self.noise, self.size, len(self.transforms)


def create_model():
    model = nn.Sequential(nn.Linear(1, 1), nn.Dropout(0.5))
    model.length, model.history = 4, []
    model.register_buffer("table", torch.zeros(4), persistent=False)
    return model


class Host:
    """Calls `EpochChanges` as a worker does. Each loop stands for a process that begins in the run's epoch."""

    def __init__(self):
        self.epoch, self.record = 0, ({}, None)

    def iterate_epochs(self, model, loader):
        def generate_batches():
            if name := changes.finish_top(loader):
                raise ConfigError(name)
            self.record = changes.list_stored_changes(), self.epoch
            yield from loader

        with contextlib.closing(EpochChanges(model, *self.record)) as changes:
            for self.epoch in range(self.epoch, 4):  # noqa: B020
                changes.begin_top(self.epoch, loader)
                yield self.epoch, generate_batches()


@pytest.fixture
def host():
    return Host()


def train(host, run_top=None, run_bottom=None, *, kill_epoch=None, kills_in_top=False):
    """Returns the model, and each epoch's dropout and sample. A kill in the top leaves the previous epoch's record."""
    model, dataset, settings = create_model(), Samples(), {}
    with contextlib.suppress(Killed), contextlib.ExitStack() as stack:
        optimizer, loader = torch.optim.SGD(model.parameters()), DataLoader(dataset, None)
        if isinstance(host, Host):
            epochs = stack.enter_context(contextlib.closing(host.iterate_epochs(model, loader)))
        else:
            epochs = stack.enter_context(Worker(model, optimizer, host, index=0, epochs=4)).iterate_epochs(loader)
        for epoch, batches in epochs:
            if epoch == kill_epoch and kills_in_top:
                raise Killed
            if run_top:
                run_top(epoch, model, dataset)
            for sample in batches:
                settings[epoch] = model[1].p, *sample
                if epoch == kill_epoch:
                    raise Killed
                optimizer.step()
            if run_bottom:
                run_bottom(epoch, model, dataset)
    assert "__getattribute__" not in vars(Samples) | vars(nn.Dropout)
    return model, settings


AFTER_BATCHES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1057: only the top is recorded")


def end_augmentation(epoch, model, dataset):
    if epoch == 0:
        model[1].p, dataset.noise, dataset.size = 0.0, 0.0, 64


@pytest.mark.parametrize("kills_in_top", [False, True])
@pytest.mark.parametrize("hook", ["run_top", pytest.param("run_bottom", marks=AFTER_BATCHES)])
def test_attributes_that_one_epoch_assigns_survive_two_restarts(host, hook, kills_in_top):
    hooks = {hook: end_augmentation}
    train(host, **hooks, kill_epoch=2, kills_in_top=kills_in_top)
    assert train(host, **hooks, kill_epoch=3, kills_in_top=kills_in_top)[1][2] == (0, 0, 64, 1)
    assert train(host, **hooks)[1] == {3: (0, 0, 64, 1)}


@pytest.mark.parametrize("kills_in_top", [False, True])
@pytest.mark.parametrize("is_guarded", [False, True])
def test_epoch_that_returns_to_the_initial_value_keeps_it(host, is_guarded, kills_in_top):
    def run_top(epoch, _, dataset):
        if epoch < 2:
            dataset.noise, dataset.transforms = 1.0, [abs, abs]
        elif not is_guarded or (dataset.noise == 1, len(dataset.transforms)) == (True, 2):
            dataset.noise, dataset.transforms = 0.5, [abs]

    train(host, run_top, kill_epoch=2, kills_in_top=kills_in_top)
    assert train(host, run_top)[1] == dict.fromkeys((2, 3), (0.5, 0.5, 32, 1))


@pytest.mark.parametrize("kills_in_top", [False, True])
def test_restart_runs_the_code_under_a_test_of_an_attribute(host, kills_in_top):
    def run_top(epoch, _, dataset):
        if epoch >= 1 and dataset.noise:
            dataset.noise = 0.0
            dataset.transforms.append(abs)

    train(host, run_top, kill_epoch=2, kills_in_top=kills_in_top)
    assert train(host, run_top)[1][2] == (0.5, 0, 32, 2)


@pytest.mark.parametrize("hook", ["run_top", "run_bottom"])
@pytest.mark.parametrize("name", ["cache", "_cache", "table"])
def test_length_is_not_restored_without_its_cache(host, hook, name):
    """WRONG-1356. `table` is a buffer."""

    def extend_cache(epoch, model, _):
        if epoch == 0:
            model.length = 8
            setattr(model, name, torch.zeros(8))

    train(host, **{hook: extend_cache}, kill_epoch=2)
    assert train(host, **{hook: extend_cache})[0].length == 4


def test_guard_after_the_batches_runs_again(host):
    """WRONG-1356"""

    def run_bottom(_, model, dataset):
        if model.length == 4:
            model.length, dataset.transforms = 8, []

    train(host, None, run_bottom, kill_epoch=2)
    assert train(host, None, run_bottom)[1][3][3] == 0


def test_list_that_grows_in_each_epoch_prevents_no_restoration(host):
    def run_top(epoch, model, _):
        if epoch == 1:
            model.length = 5

    train(host, run_top, lambda epoch, model, _: model.history.append(epoch), kill_epoch=2)
    assert train(host, run_top)[0].length == 5


@pytest.mark.parametrize("last_probability", [0.5, 0.75])
def test_restart_is_refused_only_if_its_part_differs_from_the_replaced_one(host, last_probability):
    """WRONG-1356"""

    def run_top(epoch, model, _):
        if epoch < 2:
            model[1] = nn.Dropout([0.25, last_probability][epoch])

    train(host, run_top, kill_epoch=2)
    with contextlib.nullcontext() if last_probability == 0.5 else pytest.raises(ConfigError, match=r"model\.1"):
        train(host, run_top)


@pytest.mark.parametrize("kills_in_top", [False, True])
def test_worker_gets_the_values_and_is_refused_without_a_replaced_transform(tmp_path, kills_in_top):
    def run_top(epoch, model, dataset, is_repeated=False):
        if epoch == 1:
            model[1].p = 0.0
        if epoch == 1 or is_repeated:
            dataset.transforms = [abs, abs]

    with start_cluster(tmp_path, create_model(), rounds=4, local_steps=2, algorithm=PLAIN_AVERAGE) as cluster:
        train(path := cluster.config.path, run_top, kill_epoch=2, kills_in_top=kills_in_top)
        with pytest.raises(ConfigError, match=r"replaced loader\.dataset\.transforms in epoch 1.*`epoch >= N`"):
            train(path, run_top)
        assert train(path, partial(run_top, is_repeated=True))[1][2] == (0, 0.5, 32, 2)


LATER_EPOCH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1057: a variable's reads are unknown")


@pytest.mark.parametrize("kills_in_top", [False, pytest.param(True, marks=LATER_EPOCH)])
def test_variables_that_one_epoch_assigns_are_restored(host, kills_in_top):
    def train_until(kill_epoch):
        global is_augmenting
        is_augmenting, weight, options, step_count, first_step = True, 0.0, argparse.Namespace(mixup=0.2), 0, 0
        with contextlib.closing(host.iterate_epochs(create_model(), [None])) as epochs:
            for epoch, batches in epochs:
                if epoch == kill_epoch and kills_in_top:
                    return
                losses, first_step = [], step_count
                if epoch == 1:
                    is_augmenting, weight, options.mixup = False, 1.0, None
                for _ in batches:
                    assert (is_augmenting, weight, options.mixup) == ((False, 1, None) if epoch else (True, 0, 0.2))
                    assert step_count - first_step == len(losses)
                    if epoch == kill_epoch:
                        return
                    losses.append(step_count := step_count + 1)

    train_until(2)
    train_until(None)


def test_search_keeps_no_value_alive(host):
    for _, batches in host.iterate_epochs(create_model(), [None]):
        reference = weakref.ref(tensor := torch.zeros(3))
        for _ in batches:
            tensor = None
            assert reference() is tensor


def test_search_leaves_the_scripts_own_locals(host):
    """WRONG-1356"""
    settings = locals()
    for _, batches in host.iterate_epochs(create_model(), [None]):
        assert list(batches) and settings["host"] is host
