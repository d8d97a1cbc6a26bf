"""A worker's batches follow from the run's seed, its index and its position, so that a restart repeats nothing."""

import contextlib
import fcntl
import itertools
import random
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import (
    BatchSampler,
    ConcatDataset,
    DataLoader,
    Dataset,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    Subset,
    SubsetRandomSampler,
    WeightedRandomSampler,
    get_worker_info,
)

from pullpush.config import RunSettings
from pullpush.errors import ConfigError, EmptyShardError
from pullpush.worker.round_arrays import Round
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.seeding import Seeds

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create")

VALUES = list(range(200))
LOCAL_STEPS = 5


def create_order(loader, *, seed=0, index=0, **options):
    order = DataOrder(Seeds(seed, index), RunSettings(rounds=100, local_steps=LOCAL_STEPS))
    order.select_loader(loader, **options)
    return order


def read_rounds(order, first_round, batch_counts):
    """Returns the batches as tuples. The generators begin in another state on each call, as in a new process."""
    torch.seed(), np.random.seed(), random.seed()
    batches = []
    for round_number, batch_count in enumerate(batch_counts, first_round):
        order.begin_round(Round(round_number, round_number - 1, "", LOCAL_STEPS, 0))
        for batch_index in range(batch_count):
            batch = order.get_next_batch(batch_index // max(batch_count // LOCAL_STEPS, 1))
            batches.append(tuple(torch.as_tensor(batch).tolist()))
    return batches


def read_batches(loader, first_round, round_count, batch_count=LOCAL_STEPS, **options):
    with contextlib.closing(create_order(loader, **options)) as order:
        return read_rounds(order, first_round, [batch_count] * round_count)


def list_values(batches):
    return [int(value) for batch in batches for value in batch]


class AugmentedValues(Dataset):
    def __init__(self):
        self.generator = np.random.default_rng()

    def __len__(self):
        return len(VALUES)

    def __getitem__(self, index):
        return index + (torch.rand(()).item() + np.random.rand() + random.random() + self.generator.random()) / 5


class ShufflingSampler:
    def __init__(self, generator):
        self.source = generator

    def __iter__(self):
        remaining = list(VALUES)
        while remaining:
            yield remaining.pop(int(self.source.random() * len(remaining)))

    def __len__(self):
        return len(VALUES)


class EpochValues(Dataset):
    def set_epoch(self, epoch):
        self.order = np.random.default_rng(epoch).permutation(len(VALUES))

    def __len__(self):
        return len(VALUES)

    def __getitem__(self, index):
        return self.order[index]


class Noise:
    def __init__(self):
        self.generator = random.Random(0)

    def __call__(self, value):
        return value + self.generator.random() / 2


class TransformedValues(Dataset):
    def __init__(self):
        self.transforms = [float, Noise()]

    def __len__(self):
        return len(VALUES)

    def __getitem__(self, index):
        return self.transforms[1](self.transforms[0](index))


SHUFFLED_LOADERS = {
    "nested": lambda: DataLoader(Subset(ConcatDataset([TransformedValues()]), VALUES), 10, shuffle=True),
    "shuffle": lambda: DataLoader(AugmentedValues(), 10, shuffle=True),
    "workers": lambda: DataLoader(AugmentedValues(), 10, shuffle=True, num_workers=2),
    "persistent": lambda: DataLoader(AugmentedValues(), 10, shuffle=True, num_workers=2, persistent_workers=True),
    "generator": lambda: DataLoader(VALUES, 10, shuffle=True, generator=torch.Generator().manual_seed(1)),
    "distributed": lambda: DataLoader(VALUES, 10, sampler=DistributedSampler(VALUES, 1, 0)),
    "batch sampler": lambda: DataLoader(
        VALUES, batch_sampler=BatchSampler(DistributedSampler(VALUES, 1, 0), 10, False)
    ),
    "list indices": lambda: DataLoader(torch.arange(200), None, sampler=BatchSampler(RandomSampler(VALUES), 10, False)),
    "subset": lambda: DataLoader(VALUES, 10, sampler=SubsetRandomSampler(VALUES)),
    "weighted": lambda: DataLoader(VALUES, 10, sampler=WeightedRandomSampler([1, 3] * 100, 200, replacement=False)),
    "global Python": lambda: DataLoader(VALUES, 10, sampler=ShufflingSampler(random), num_workers=1),
    "global NumPy": lambda: DataLoader(VALUES, 10, sampler=ShufflingSampler(np.random)),
    "own Python": lambda: DataLoader(VALUES, 10, sampler=ShufflingSampler(random.Random(0))),
    "own RandomState": lambda: DataLoader(VALUES, 10, sampler=ShufflingSampler(np.random.RandomState(0))),
    "own Generator": lambda: DataLoader(VALUES, 10, sampler=ShufflingSampler(np.random.default_rng(0))),
    "dataset's set_epoch": lambda: DataLoader(EpochValues(), 10, num_workers=1, persistent_workers=True),
}


@pytest.mark.parametrize("create_loader", SHUFFLED_LOADERS.values(), ids=SHUFFLED_LOADERS)
def test_restarted_worker_gets_the_batches_of_an_uninterrupted_one(create_loader):
    """WRONG-22, WRONG-245"""
    batches = read_batches(create_loader(), 1, 12)
    epochs = [list_values(batches[start : start + 20]) for start in (0, 20, 40)]
    assert [sorted(epoch) for epoch in epochs] == [VALUES] * 3
    assert len(set(map(tuple, epochs))) == 3
    for first_round in (2, 7):
        assert read_batches(create_loader(), first_round, 4) == batches[5 * first_round - 5 :][:20]


def test_batches_depend_on_the_seed_and_the_index_but_not_on_the_loader_workers():
    expected = read_batches(SHUFFLED_LOADERS["shuffle"](), 1, 5)
    assert read_batches(SHUFFLED_LOADERS["persistent"](), 1, 5) == expected
    for options in ({"seed": 1}, {"index": 1}):
        assert list_values(read_batches(SHUFFLED_LOADERS["shuffle"](), 1, 5, **options)) != list_values(expected)


@pytest.mark.parametrize("name", ["shuffle", "workers", "distributed"])
def test_early_deadlines_skip_no_sample_and_a_restart_repeats_none(name):
    with contextlib.closing(create_order(SHUFFLED_LOADERS[name]())) as order:
        batches = read_rounds(order, 1, [2, 5, 1, 3, 5, 4])
    assert sorted(list_values(batches)) == VALUES
    assert set(list_values(batches[:8])).isdisjoint(list_values(read_batches(SHUFFLED_LOADERS[name](), 4, 1)))


@pytest.mark.parametrize("name", ["workers", "generator", "distributed", "own Python"])
def test_restart_repeats_no_batch_under_undeclared_accumulation(name):
    batches = []
    for first_round, round_count in [(1, 3), (4, 1), (5, 6), (11, 2)]:
        batches += read_batches(SHUFFLED_LOADERS[name](), first_round, round_count, 4 * LOCAL_STEPS)
    assert len({tuple(map(int, batch)) for batch in batches}) == len(batches)
    assert len(set(list_values(batches[1:20]))) == 190, "only the first batch precedes the shift of the epochs"
    assert sorted(list_values(batches[20:40])) == VALUES


@pytest.mark.parametrize("create_loader", [SHUFFLED_LOADERS["shuffle"], lambda: torch.arange(200).split(10)])
def test_declared_accumulation_continues_exactly(create_loader):
    batches = read_batches(create_loader(), 1, 4, 15, batches_per_step=3)
    assert sorted(list_values(batches[:20])) == VALUES
    assert read_batches(create_loader(), 3, 2, 15, batches_per_step=3) == batches[30:]


def test_repeated_round_gets_new_batches():
    order = create_order(SHUFFLED_LOADERS["generator"]())
    assert set(read_rounds(order, 3, [5])).isdisjoint(read_rounds(order, 3, [5]))


class UnsizedSampler:
    def __iter__(self):
        return iter(VALUES)


class EndlessSampler:
    def __iter__(self):
        return itertools.cycle(VALUES)


class SizedEndlessSampler(EndlessSampler):
    """HANG-1051"""

    def __len__(self):
        return 70


class OverstatedSampler(UnsizedSampler):
    def __len__(self):
        return 10**9


@pytest.mark.parametrize(
    "create_loader",
    [
        lambda **options: DataLoader(VALUES, 10, **options),
        lambda **options: DataLoader(VALUES, 10, sampler=DistributedSampler(VALUES, 1, 0, shuffle=False), **options),
        lambda **options: DataLoader(VALUES, 10, sampler=VALUES, **options),
        lambda **options: DataLoader(VALUES, 10, sampler=UnsizedSampler(), **options),
        lambda **options: DataLoader(VALUES, 10, sampler=EndlessSampler(), **options),
        lambda **options: DataLoader(VALUES, 10, sampler=SizedEndlessSampler(), **options),
        lambda **options: DataLoader(VALUES, 10, sampler=OverstatedSampler(), **options),
    ],
)
def test_fixed_order_continues_at_its_position_without_loading_earlier_batches(create_loader):
    loaded = []
    loader = create_loader(collate_fn=lambda samples: loaded.append(samples) or samples)
    assert list_values(read_batches(loader, 6, 4)) == VALUES[50:] + VALUES[:50]
    assert len(loaded) == 20


@pytest.mark.parametrize("convert", [list, tuple, torch.stack, np.stack])
def test_sequence_continues_at_its_position(convert):
    assert list_values(read_batches(convert(torch.arange(200).split(10)), 6, 4)) == VALUES[50:] + VALUES[:50]


@pytest.mark.parametrize("create_loader", [SHUFFLED_LOADERS["workers"], lambda: [[0]] * 3])
def test_step_draws_the_same_numbers_after_a_restart_and_after_a_validation(create_loader):
    def draw_numbers(first_round, has_validation):
        numbers = []
        loader = create_loader()
        with contextlib.closing(create_order(loader)) as order:
            for round_number in range(first_round, 4):
                order.begin_round(Round(round_number, round_number - 1, "", LOCAL_STEPS, 0))
                for step_count in range(LOCAL_STEPS):
                    batch = torch.as_tensor(order.get_next_batch(step_count)).tolist()
                    numbers.append((batch, torch.rand(()).item(), np.random.rand(), random.random()))
                    if has_validation:
                        next(iter(loader))
        return numbers

    numbers = draw_numbers(1, has_validation=False)
    assert len({number for _, *step_numbers in numbers for number in step_numbers}) == 3 * len(numbers)
    assert draw_numbers(3, has_validation=True) == numbers[10:]


@pytest.mark.parametrize("is_recreated", [False, True])
def test_later_call_continues_the_epoch(is_recreated):
    loader = SHUFFLED_LOADERS["workers"]()
    batches = []
    with contextlib.closing(create_order(loader)) as order:
        for round_number in range(1, 7):
            batches += read_rounds(order, round_number, [3])
            order.suspend()
            order.select_loader(SHUFFLED_LOADERS["workers"]() if is_recreated else loader)
    assert batches == read_batches(loader, 1, 6, 3)


@pytest.mark.parametrize("is_queue", [False, True])
def test_later_call_continues_after_a_batch_that_raised(is_queue):
    def convert_batch(value):
        return [value + 0 // (value - 3)]

    loader = map(convert_batch, VALUES) if is_queue else DataLoader(VALUES, None, collate_fn=convert_batch)
    order = create_order(loader, allow_repeats=True)
    with pytest.raises(ZeroDivisionError):
        read_rounds(order, 1, [5])
    assert list_values(read_rounds(order, 2, [2])) == [4, 5]


class WorkerValues(Dataset):
    def __len__(self):
        return 2

    def __getitems__(self, indices):
        assert get_worker_info().dataset is self
        return [self.worker_id + 10 * index for index in indices]


def store_worker_id(worker_id):
    get_worker_info().dataset.worker_id = worker_id + 1


def test_loader_workers_find_the_dataset_of_the_script():
    loader = DataLoader(WorkerValues(), num_workers=2, worker_init_fn=store_worker_id)
    assert read_batches(loader, 1, 1, 2) == [(1,), (12,)]


def test_loader_without_batches_is_an_error():
    for first_round, loader in itertools.product([1, 3], [[], DataLoader(VALUES, 500, drop_last=True)]):
        with pytest.raises(EmptyShardError, match="gave no batch; its shard is empty"):
            read_batches(loader, first_round, 1)
    with pytest.raises(ConfigError, match="iterator that cannot restart"):
        read_batches(iter([[1], [2]]), 1, 1, allow_repeats=True)


class OrderedStream(IterableDataset):
    def __iter__(self):
        return (value + random.SystemRandom().random() / 2 for value in VALUES)


class Prefetcher:
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        return iter(self.loader)

    def __len__(self):
        return len(self.loader)


class PrefetchingLoader(DataLoader):
    def __iter__(self):
        yield from super().__iter__()


@pytest.mark.parametrize(
    "loader",
    [
        DataLoader(OrderedStream(), 10),
        OrderedStream(),
        Prefetcher(DataLoader(VALUES, 10)),
        PrefetchingLoader(VALUES, 10),
        iter(VALUES),
    ],
    ids=lambda loader: type(loader).__name__,
)
def test_loader_that_a_restart_would_repeat_is_refused(loader):
    """WRONG-22"""
    with pytest.raises(
        ConfigError, match=rf"{type(loader).__name__}.*create_batches\(start_step\).*allow_repeats=True"
    ):
        create_order(loader)


@pytest.mark.parametrize(("loader", "options"), [(None, {}), ([0], {"batches_per_step": 0})])
def test_invalid_argument_is_refused(loader, options):
    with pytest.raises(ConfigError, match=r"not None|batches_per_step = 0"):
        create_order(loader, **options)


@pytest.mark.parametrize("batches_per_step", [1, 2])
def test_function_is_called_with_the_step_at_which_the_worker_continues(batches_per_step):
    """WRONG-22"""
    start_steps = []

    def create_batches(start_step):
        start_steps.append(start_step)
        return itertools.islice(DataLoader(OrderedStream(), 10), start_step * batches_per_step % 20, None)

    batches = read_batches(create_batches, 2, 4, 5 * batches_per_step, batches_per_step=batches_per_step)
    assert list_values(batches) == (3 * VALUES)[50 * batches_per_step : 250 * batches_per_step]
    assert start_steps == {1: [5, 20], 2: [5, 10, 20]}[batches_per_step]


def test_function_that_ignores_the_step_still_gets_a_new_shuffle():
    loader = Prefetcher(DataLoader(VALUES, 10, shuffle=True))
    batches = read_batches(lambda _: loader, 1, 6) + read_batches(lambda _: loader, 7, 6)
    assert len(set(batches)) == 60


def test_function_without_batches_is_an_error():
    with pytest.raises(ConfigError, match=r"create_batches\(7\) gave no batch"):
        read_batches(lambda start_step: [[0]] * (7 - start_step), 1, 2)


class EpochStream(IterableDataset):
    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return (value + random.random() / 2 for value in np.random.default_rng(self.epoch).permutation(200))


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "persistent_workers": True}], ids=str)
def test_stream_with_set_epoch_gets_a_new_order_in_each_epoch_and_after_each_restart(options):
    values = []
    for first_round in (1, 5, 9):  # A restart skips its position within an epoch, which is 0 in these rounds.
        values += list_values(read_batches(DataLoader(EpochStream(), 10, **options), first_round, 8))
    epochs = {tuple(values[start : start + 200]) for start in range(0, 1200, 200)}
    assert [sorted(epoch) for epoch in epochs] == [VALUES] * 6


@pytest.mark.parametrize(
    "create_loader",
    [
        SHUFFLED_LOADERS["persistent"],
        lambda: DataLoader(EpochStream(), 10, num_workers=1),
        lambda: DataLoader(EpochStream(), 10),
        lambda: lambda start_step: ([value, random.random()] for value in range(2 * start_step % 14, 14)),
    ],
)
@pytest.mark.parametrize("earlier_counts", [[3], [10, 10], [3, 30]])
def test_cursor_continues_in_another_instance(create_loader, earlier_counts):
    order, other = (create_order(create_loader(), batches_per_step=2) for _ in range(2))
    read_rounds(order, 1, earlier_counts)
    other.import_state(order.export_state())
    assert read_rounds(other, 3, [25]) == read_rounds(order, 3, [25])
    assert other.export_state() == order.export_state()
    order.close(), other.close()


@pytest.mark.parametrize("shuffle", [False, True])
def test_subclass_with_set_epoch_continues_a_fixed_order_and_shuffles_anew(shuffle):
    """Accelerate's DataLoaderShard has a `set_epoch` whatever its sampler."""
    loader = PrefetchingLoader(VALUES, 10, shuffle=shuffle)
    loader.set_epoch = lambda _: None
    first, restarted = read_batches(loader, 1, 2), read_batches(loader, 3, 2)
    assert set(first).isdisjoint(restarted)
    assert (list_values(first + restarted) == VALUES) != shuffle


class CountingSampler:
    epoch = 0

    def __iter__(self):
        self.epoch += 1
        return iter(np.random.default_rng(self.epoch).permutation(VALUES)[:50].tolist())

    def __len__(self):
        return 50


class UnshuffledStream(OrderedStream):
    def set_epoch(self, epoch):
        pass


class LateCountingSampler:
    epoch = 0

    def __iter__(self):
        yield from np.random.default_rng(self.epoch).permutation(VALUES)[:70].tolist()
        self.epoch += 1


@pytest.mark.parametrize("first_round", [2, 4, 11])
@pytest.mark.parametrize(
    "create_loader",
    [
        lambda: DataLoader(UnshuffledStream(), 10),
        lambda: DataLoader(VALUES, 10, sampler=CountingSampler()),
        lambda: DataLoader(VALUES, 10, sampler=LateCountingSampler()),
    ],
    ids=["stream", "sampler", "sampler-without-length"],
)
def test_restart_repeats_nothing_if_the_order_ignores_the_epoch_number(create_loader, first_round):
    """WRONG-260"""
    expected = read_batches(create_loader(), 1, first_round + 1)[-2 * LOCAL_STEPS :]
    assert list_values(read_batches(create_loader(), first_round, 2)) == list_values(expected)


def test_stream_that_consumes_a_queue_loses_no_batch():
    """WRONG-91"""
    queue = iter(torch.arange(200).split(10))
    order = create_order(queue, allow_repeats=True)
    batches = read_rounds(order, 4, [5])
    order.suspend()
    order.select_loader(queue, allow_repeats=True)
    assert list_values(batches + read_rounds(order, 5, [5, 5, 5])) == VALUES


@pytest.mark.parametrize("is_delegating", [True, False], ids=["HANG-134", "HANG-142"])
@pytest.mark.parametrize("kind", ["allow_repeats", "set_epoch", "function"])
def test_restart_opens_only_one_epoch_of_a_stream_that_holds_a_file_lock(tmp_path, kind, is_delegating):
    class LockingStream(IterableDataset):
        def __init__(self):
            self.samples = (value for value in VALUES)

        def __iter__(self):
            with (tmp_path / "lock").open("w") as file, contextlib.closing(self.samples):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if is_delegating:
                    yield from self.samples
                for value in self.samples:
                    yield int(value)

    loader = DataLoader(LockingStream(), 10)
    if kind == "set_epoch":
        loader.dataset.set_epoch = lambda _: None
    source = (lambda _: loader) if kind == "function" else loader
    expected = VALUES[50:] if kind == "set_epoch" else VALUES
    batches = read_batches(source, 2, len(expected) // 50, allow_repeats=kind == "allow_repeats")
    assert list_values(batches) == expected


class StatefulLoader(DataLoader):
    """Has the interface of torchdata's StatefulDataLoader."""

    next_iter_state = None

    def __iter__(self):
        state, self.next_iter_state = self.next_iter_state, None
        return itertools.islice(super().__iter__(), state and state.batch_count, None)


@pytest.mark.parametrize("dataset", [VALUES, OrderedStream()], ids=["map-style", "stream"])
@pytest.mark.parametrize(("state", "expected"), [(SimpleNamespace(batch_count=7), 70), (None, 50)])
def test_stateful_loader_continues_from_its_loaded_state_or_else_at_its_position(dataset, state, expected):
    loader = StatefulLoader(dataset, 10)
    loader.next_iter_state = state
    assert list_values(read_batches(loader, 6, 4)) == VALUES[expected:] + VALUES[:expected]
