"""The batches come from the script's loader as it is at an epoch's start, and its generators keep their relations."""

import copy
import random
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import (
    DataLoader,
    Dataset,
    DistributedSampler,
    IterableDataset,
    WeightedRandomSampler,
    get_worker_info,
)

from pullpush import ConfigError, Worker
from pullpush.config import RunSettings
from pullpush.worker import alone
from pullpush.worker.torch.determinism import enable_determinism
from tests.pytorch.test_data_order import VALUES, create_order, list_values, read_batches, read_rounds

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create")

GENERATOR_FACTORIES = {
    "Python": random.Random,
    "RandomState": np.random.RandomState,
    "Generator": np.random.default_rng,
    "torch": lambda seed: torch.Generator().manual_seed(seed),
}


@pytest.fixture(autouse=True)
def shorten_run(monkeypatch):
    monkeypatch.setattr(alone, "_RUN", RunSettings(rounds=4, local_steps=3))


def draw_number(generator):
    return torch.rand((), generator=generator).item() if isinstance(generator, torch.Generator) else generator.random()


class RandomTransform(nn.Module):
    def __init__(self, generator):
        super().__init__()
        self.generator = generator

    def forward(self, _):
        return draw_number(self.generator)


class Draws(Dataset):
    """A sample has one number from each transform."""

    def __init__(self, *transforms):
        self.first, self.others = transforms[0], dict(enumerate(transforms[1:]))

    def __len__(self):
        return 7

    def __getitem__(self, index):
        return [transform(index) for transform in (self.first, *self.others.values())]


@pytest.mark.parametrize("num_workers", [0, 1])
@pytest.mark.parametrize("create_generator", GENERATOR_FACTORIES.values(), ids=GENERATOR_FACTORIES)
def test_equal_generators_stay_equal_and_others_stay_different(create_generator, num_workers):
    """WRONG-1053"""

    def create_loader():
        first, equal, other = (RandomTransform(create_generator(seed)) for seed in (47, 47, 48))
        dataset = Draws(first, nn.Sequential(equal), partial(copy.deepcopy(first)), other)
        return DataLoader(dataset, None, num_workers=num_workers)

    batches = read_batches(create_loader(), 1, 3)
    assert all(first == equal == copied != other for first, equal, copied, other in batches)
    assert len(set(batches)) == 15
    assert read_batches(create_loader(), 3, 1) == batches[10:]


def test_generator_in_a_closure_stays_equal_to_its_partner():
    """WRONG-1053"""
    first, second = (RandomTransform(random.Random(0)) for _ in range(2))
    batches = read_batches(DataLoader(Draws(first, lambda index: second(index + 1)), None), 1, 1)
    assert all(one == other for one, other in batches)


GLOBAL_SETTINGS = SimpleNamespace(generator=None)
GLOBAL_SETTING = -1


def create_hidden_transform(holder, generator, monkeypatch):
    class Transform:
        def __call__(self, _):
            return draw_number(self.helper.generator)

    transform = Transform()
    if holder == "closure":
        return lambda _: draw_number(generator)
    if holder == "default":
        return lambda _, generator=generator: draw_number(generator)
    if holder == "method":
        return RandomTransform(generator).forward
    if holder == "global":
        monkeypatch.setattr(GLOBAL_SETTINGS, "generator", generator)
        return lambda _: draw_number(GLOBAL_SETTINGS.generator)
    (Transform if holder == "class" else transform).helper = SimpleNamespace(generator=generator)
    return transform


@pytest.mark.parametrize("num_workers", [0, 1])
@pytest.mark.parametrize("holder", ["closure", "default", "method", "global", "class", "helper"])
def test_generator_outside_the_attributes_stays_equal_to_its_partner(holder, num_workers, monkeypatch):
    """WRONG-1053"""
    second = create_hidden_transform(holder, np.random.default_rng(0), monkeypatch)
    dataset = Draws(RandomTransform(np.random.default_rng(0)), second)
    batches = read_batches(DataLoader(dataset, None, num_workers=num_workers), 1, 3)
    assert all(one == other for one, other in batches) and len(set(batches)) == 15


def test_validation_that_draws_from_one_generator_changes_no_batch():
    loaders = [DataLoader(Draws(*(RandomTransform(random.Random(0)) for _ in range(2))), None) for _ in range(2)]
    order = create_order(loaders[0])
    batches = read_rounds(order, 1, [5])
    order.end_run_epoch()
    loaders[0].dataset.first(0)
    assert batches + read_rounds(order, 2, [5]) == read_batches(loaders[1], 1, 2)


def replace_generators(_):
    dataset = get_worker_info().dataset
    for transform in dataset.first, dataset.others[0]:
        transform.generator = np.random.default_rng(0)


def test_generators_of_worker_init_fn_repeat_nothing_in_a_new_loader_process():
    dataset = Draws(*(RandomTransform(None) for _ in range(2)))
    order = create_order(DataLoader(dataset, None, num_workers=1, worker_init_fn=replace_generators))
    batches = read_rounds(order, 1, [3])
    order.end_run_epoch()
    batches += read_rounds(order, 2, [3])
    order.close()
    assert len(set(batches)) == 6 and all(first == second for first, second in batches)


def test_loaders_of_an_audited_script_get_different_orders(monkeypatch):
    """WRONG-1039"""
    monkeypatch.setattr(DataLoader, "_get_iterator", DataLoader._get_iterator)
    monkeypatch.setattr(torch, "use_deterministic_algorithms", lambda _: None)
    monkeypatch.setattr(torch.utils.deterministic, "fill_uninitialized_memory", True)
    loaders = [DataLoader(VALUES, 200, shuffle=True, num_workers=count) for count in (1, 1, 0, 0)]

    def read_orders():
        enable_determinism()
        torch.manual_seed(0)
        return [tuple(batch.tolist()) for batch in next(zip(*loaders, strict=True))]

    orders = read_orders()
    assert len(set(orders)) == 4 and read_orders() == orders


class Settings(Dataset):
    """A sample is its index and the dataset's `setting`."""

    setting = -1

    def __len__(self):
        return 100

    def __getitem__(self, index):
        return index, self.setting


class SettingsStream(IterableDataset):
    setting = -1
    opening_count = 0

    def set_epoch(self, epoch):
        pass

    def __iter__(self):
        self.opening_count += 1
        return zip(range(100), [self.setting] * 100, strict=True)


def read_epochs(loader, begin_epoch, *, epochs=2, on_round_start=None, **options):
    """Returns the batches of each epoch of a script that trains alone."""
    model = nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    epoch_batches = {}
    with Worker(model, optimizer, epochs=epochs, on_round_start=on_round_start) as worker:
        for epoch, batches in worker.iterate_epochs(loader, **options):
            begin_epoch(epoch)
            for batch in batches:
                epoch_batches.setdefault(epoch, []).append(batch)
                optimizer.step()
    return epoch_batches


@pytest.mark.parametrize("kind", ["processes", "persistent", "stream", "persistent stream", "function"])
def test_change_of_the_dataset_at_the_top_of_an_epoch_takes_effect(kind):
    """WRONG-1054"""
    dataset = SettingsStream() if "stream" in kind else Settings()
    loader = DataLoader(dataset, None, num_workers=1, persistent_workers="persistent" in kind)

    def create_batches(start_step):
        return DataLoader(dataset, None, sampler=range(start_step, 100), num_workers=1)

    epochs = read_epochs(create_batches if kind == "function" else loader, partial(setattr, dataset, "setting"))
    assert epochs[0] + epochs[1] == [[index, index // 6] for index in range(12)]


@pytest.mark.parametrize("allow_repeats", [False, True])
def test_stream_stays_open_until_the_script_changes_it(allow_repeats):
    stream = SettingsStream()
    epochs = read_epochs(
        stream, lambda epoch: setattr(stream, "setting", 1000.0 * (epoch >= 3)), epochs=4, allow_repeats=allow_repeats
    )
    # With `allow_repeats`, the stale setting is the open part of WRONG-1054; its fix must change that value to 1000.
    assert epochs[2][0] == (6, 0) and epochs[3][0] == (9, 0 if allow_repeats else 1000)
    assert stream.opening_count == (1 if allow_repeats else 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1054: the stream cannot return to its position")
def test_change_of_a_stream_with_allow_repeats_takes_effect_within_its_pass():
    stream = SettingsStream()
    assert read_epochs(stream, partial(setattr, stream, "setting"), allow_repeats=True)[1][0] == (6, 1)


def test_change_of_a_stream_with_allow_repeats_reaches_persistent_workers_in_the_next_pass():
    class ShortStream(IterableDataset):
        def __iter__(self):
            return zip(range(8), [self.setting] * 8, strict=True)

    loader = DataLoader(ShortStream(), None, num_workers=1, persistent_workers=True)
    epochs = read_epochs(loader, partial(setattr, loader.dataset, "setting"), allow_repeats=True)
    assert epochs[0] + epochs[1] == [[index % 8, index // 8] for index in range(12)]


class SeededStream(SettingsStream):
    def set_epoch(self, epoch):
        self.epoch, self.generator = epoch, random.Random(epoch)


@pytest.mark.parametrize("allow_repeats", [False, True])
def test_set_epoch_of_the_script_does_not_reopen_a_stream(allow_repeats):
    """WRONG-1151"""
    stream = SeededStream()
    epochs = read_epochs(
        DataLoader(stream, None),
        lambda epoch: stream.set_epoch(epoch),
        on_round_start=lambda current, _: stream.set_epoch(current.number),
        allow_repeats=allow_repeats,
    )
    assert stream.opening_count == 1 and [index for index, _ in epochs[0] + epochs[1]] == list(range(12))


def test_script_that_opens_a_persistent_stream_does_not_rewind_it():
    """WRONG-1354"""
    loader = DataLoader(SettingsStream(), None, num_workers=1, persistent_workers=True)
    epochs = read_epochs(loader, lambda _: next(iter(loader)))
    assert [index for index, _ in epochs[0] + epochs[1]] == list(range(12))


def test_first_use_of_a_streams_class_is_no_change():
    """WRONG-1266"""

    class Stream(SettingsStream):
        def set_epoch(self, epoch):
            pass

    read_epochs(stream := Stream(), lambda _: None, epochs=3)
    assert stream.opening_count == 1


def test_set_epoch_hides_no_other_change_of_a_stream():
    stream = SeededStream()

    def begin_epoch(epoch):
        stream.setting = epoch
        stream.set_epoch(epoch)

    assert read_epochs(stream, begin_epoch)[1][0] == (6, 1)


@pytest.mark.parametrize("holder", ["global", "object", "dict"])
def test_change_of_a_value_that_a_stream_reads_takes_effect(holder, monkeypatch):
    """WRONG-1054"""

    class Stream(SettingsStream):
        def __iter__(self):
            return zip(
                range(100), [max(GLOBAL_SETTING, self.options.setting, self.table["setting"])] * 100, strict=True
            )

    stream = Stream()
    stream.options, stream.table = SimpleNamespace(setting=-1), {"setting": -1}
    assign_setting = {
        "global": partial(monkeypatch.setitem, globals(), "GLOBAL_SETTING"),
        "object": partial(setattr, stream.options, "setting"),
        "dict": partial(stream.table.__setitem__, "setting"),
    }
    assert read_epochs(stream, assign_setting[holder])[1][0] == (6, 1)


def test_change_of_a_streams_class_attribute_takes_effect(monkeypatch):
    """WRONG-1054"""
    epochs = read_epochs(SettingsStream(), partial(monkeypatch.setattr, SettingsStream, "setting"))
    assert epochs[1][0] == (6, 1)


def test_assigned_collate_function_and_sampler_weights_take_effect():
    """WRONG-1054"""
    loader = DataLoader(VALUES, 1, sampler=WeightedRandomSampler([1] * 200, 200))

    def begin_epoch(epoch):
        loader.collate_fn = lambda samples: (epoch, *samples)
        loader.sampler.weights = torch.eye(200)[epoch]

    assert read_epochs(loader, begin_epoch) == {0: [(0, 0)] * 6, 1: [(1, 1)] * 6}


class Curriculum(Settings):
    def __len__(self):
        return 4

    def set_epoch(self, epoch):
        self.setting = epoch


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "persistent_workers": True}], ids=str)
def test_dataset_keeps_the_epoch_that_the_script_sets(options):
    loader = DataLoader(Curriculum(), None, **options)
    epochs = read_epochs(loader, lambda epoch: loader.dataset.set_epoch(epoch + 10))
    assert [setting for _, setting in epochs[0] + epochs[1]] == [10] * 6 + [11] * 6
    epochs = read_epochs(DataLoader(Curriculum(), None, **options), lambda _: None)
    assert [setting for _, setting in epochs[0] + epochs[1]] == [0] * 4 + [1] * 4 + [2] * 4


class CurriculumSampler(DistributedSampler):
    def __iter__(self):
        return iter([self.epoch] * 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1054: a sampler's epoch is the pass number")
def test_sampler_of_the_script_keeps_the_epoch_that_the_script_sets():
    loader = DataLoader(VALUES, 1, sampler=CurriculumSampler(VALUES[:4], 1, 0))
    epochs = read_epochs(loader, lambda epoch: loader.sampler.set_epoch(epoch + 10))
    assert [int(batch) for batch in epochs[0] + epochs[1]] == [10] * 6 + [11] * 6


def test_order_does_not_depend_on_an_earlier_call_of_the_samplers_set_epoch():
    """WRONG-1262. An auditor's process has not made the calls of earlier rounds."""

    def read_values(has_call):
        loader = DataLoader(VALUES, 1, sampler=CurriculumSampler(VALUES[:4], 1, 0))
        epochs = read_epochs(loader, lambda epoch: has_call and epoch == 0 and loader.sampler.set_epoch(65))
        return [int(batch) for batch in epochs[1]]

    assert read_values(True) == read_values(False)


@pytest.mark.parametrize("sampler_class", [DistributedSampler, type("OwnSampler", (DistributedSampler,), {})])
def test_shuffling_sampler_gets_another_seed_in_each_pass(sampler_class):
    loader = DataLoader(VALUES, 100, sampler=sampler_class(VALUES, 1, 0))
    epochs = read_epochs(loader, lambda epoch: loader.sampler.set_epoch(epoch))
    assert len({tuple(batch.tolist()) for batch in epochs[0] + epochs[1]}) == 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1054: a stream's epoch is its position")
def test_stream_keeps_the_epoch_that_the_script_sets():
    class CurriculumStream(SettingsStream):
        def set_epoch(self, epoch):
            self.setting = epoch

    stream = CurriculumStream()
    assert read_epochs(stream, lambda epoch: stream.set_epoch(epoch + 10))[1][0][1] == 11


def test_change_of_the_dataset_in_on_round_start_takes_effect():
    loader = DataLoader(Settings(), None, num_workers=1)
    epochs = read_epochs(
        loader, lambda _: None, on_round_start=lambda current, _: setattr(loader.dataset, "setting", current.number)
    )
    assert epochs[0] + epochs[1] == [[index, index // 3 + 1] for index in range(12)]


def test_restart_finds_its_position_in_the_loader_of_its_epoch():
    values = VALUES[:4]
    order = create_order(DataLoader(values, 1))
    read_rounds(order, 3, [0])
    values += VALUES[4:]
    assert list_values(read_rounds(order, 3, [2])) == [10, 11]


def test_script_that_trains_alone_gets_each_epoch():
    """WRONG-1057"""
    assert read_epochs([0], lambda _: None, epochs=6) == {epoch: [0, 0] for epoch in range(6)}


@pytest.mark.parametrize("batch_count", [1, 6])
def test_loop_that_leaves_an_epoch_early_is_refused(batch_count):
    """WRONG-1057"""
    model = nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    with Worker(model, optimizer, epochs=2) as worker, pytest.raises(ConfigError, match="left epoch 0 before its last"):
        for _, batches in worker.iterate_epochs([0]):
            for _ in zip(range(batch_count), batches, strict=False):
                optimizer.step()
