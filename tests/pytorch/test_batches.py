"""The stream of batches restarts the loader, and does not replay it for a restarted worker."""

import contextlib
import dataclasses
import fcntl
import itertools
import random
import threading

import numpy as np
import pytest
import torch
from torch.utils.data import BatchSampler, ChainDataset, DataLoader, DistributedSampler, IterableDataset

from pullpush.errors import ConfigError
from pullpush.worker.torch.batches import repeat_batches

VALUES = list(range(200))


class ShuffledStream(IterableDataset):
    def __iter__(self):
        return iter(torch.randperm(200).tolist())


class OrderedStream(IterableDataset):
    def __iter__(self):
        return iter(VALUES)


class EpochStream(IterableDataset):
    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return iter(torch.randperm(200, generator=torch.Generator().manual_seed(self.epoch)).tolist())


class Prefetcher:
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        return iter(self.loader)

    def __len__(self):
        return len(self.loader)


class Concatenation:
    def __init__(self, **loaders):
        self.loaders = loaders

    def __iter__(self):
        return itertools.chain(*self.loaders.values())


def take_values(loader, past_step_count, batch_count):
    batches = itertools.islice(repeat_batches(loader, 0, past_step_count), batch_count)
    return [value for batch in batches for value in torch.as_tensor(batch).tolist()]


@pytest.mark.parametrize(
    "create_loader",
    [
        lambda: DataLoader(VALUES, 10, shuffle=True),
        lambda: DataLoader(VALUES, 10, shuffle=True, generator=torch.Generator().manual_seed(1)),
        lambda: DataLoader(VALUES, 10, sampler=DistributedSampler(VALUES, 1, 0)),
        lambda: DataLoader(VALUES, batch_sampler=BatchSampler(DistributedSampler(VALUES, 1, 0), 10, False)),
        lambda: Prefetcher(Prefetcher(DataLoader(VALUES, 10, sampler=DistributedSampler(VALUES, 1, 0)))),
        lambda: Concatenation(first=DataLoader(VALUES, 10, sampler=DistributedSampler(VALUES, 1, 0))),
        lambda: DataLoader(EpochStream(), 10, num_workers=1, persistent_workers=True),
    ],
)
def test_shuffled_loader_gets_a_new_order_in_each_epoch_and_after_each_restart(create_loader):
    orders = []
    for past_step_count in (0, 5, 10):
        torch.manual_seed(0)
        values = take_values(create_loader(), past_step_count, batch_count=40)
        orders += [tuple(values[:200]), tuple(values[200:])]
    assert len(set(orders)) == 6
    assert all(sorted(order) == VALUES for order in orders)


@pytest.mark.parametrize(
    "loader",
    [
        DataLoader(VALUES, 10),
        DataLoader(VALUES, 10, sampler=DistributedSampler(VALUES, 1, 0, shuffle=False)),
        torch.arange(200).split(10),
        DataLoader(VALUES, 10, sampler=VALUES),
        DataLoader(OrderedStream(), 10),
        Prefetcher(DataLoader(OrderedStream(), 10)),
    ],
)
def test_ordered_loader_continues_at_its_position(loader):
    assert take_values(loader, past_step_count=25, batch_count=20) == VALUES[50:] + VALUES[:50]


def test_first_start_keeps_the_seed_of_the_script():
    torch.manual_seed(0)
    expected = torch.cat(list(DataLoader(VALUES, 10, shuffle=True))).tolist()
    torch.manual_seed(0)
    assert take_values(DataLoader(VALUES, 10, shuffle=True), 0, batch_count=20) == expected


@pytest.mark.parametrize("past_step_count", [0, 7])
def test_loader_without_batches_is_an_error(past_step_count):
    for loader in ([], DataLoader(VALUES, 500, drop_last=True), iter([[1], [2]])):
        with pytest.raises(ConfigError, match="gave no batch"):
            take_values(loader, past_step_count, batch_count=5)


@pytest.mark.parametrize("get_attribute", [dict.get, dict.__getitem__])
def test_wrapper_may_hold_a_dict_with_attribute_access(get_attribute):
    loader = Prefetcher(DataLoader(VALUES, 10))
    loader.config = type("AttributeDict", (dict,), {"__getattr__": get_attribute})(device="cpu")
    assert take_values(loader, past_step_count=5, batch_count=1) == VALUES[50:60]


class CustomSampler:
    def __init__(self, create_indices):
        self.create_indices = create_indices

    def __iter__(self):
        return iter(self.create_indices())

    def __len__(self):
        return 200


def test_custom_sampler_that_shuffles_loads_no_batch_to_skip_it():
    loaded_batches = []
    sampler = CustomSampler(lambda: torch.randperm(200).tolist())
    next(repeat_batches(DataLoader(VALUES, 10, sampler=sampler, collate_fn=loaded_batches.append), 0, 15))
    assert len(loaded_batches) == 1


def test_custom_sampler_in_fixed_order_skips_until_the_timeout(monkeypatch):
    loader = DataLoader(VALUES, 10, sampler=CustomSampler(lambda: VALUES))
    assert take_values(loader, past_step_count=35, batch_count=1) == VALUES[150:160]
    monkeypatch.setattr("pullpush.worker.torch.batches._MAX_SKIP_SECONDS", 0)
    assert take_values(loader, past_step_count=35, batch_count=1) == VALUES[10:20]


def test_shuffled_stream_skips_within_a_new_order_after_each_restart():
    orders = []
    for past_step_count in (0, 5, 10):
        torch.manual_seed(0)
        values = take_values(DataLoader(ShuffledStream(), 10), past_step_count, batch_count=40 - past_step_count)
        assert len(set(values[:-200])) == 200 - 10 * past_step_count
        assert sorted(values[-200:]) == VALUES
        orders += [tuple(values[-300:-200]), tuple(values[-100:])]
    assert len(set(orders)) == 6


class AugmentedStream(IterableDataset):
    def __init__(self, draw_noise):
        self.draw_noise = draw_noise

    def __iter__(self):
        return (value + self.draw_noise() / 2 for value in VALUES)


@pytest.mark.parametrize(
    "options", [{}, {"num_workers": 1, "persistent_workers": True}, {"num_workers": 1, "generator": torch.Generator()}]
)
@pytest.mark.parametrize("draw_noise", [lambda: torch.rand(()).item(), random.random, np.random.rand])
def test_restarted_worker_does_not_replay_an_augmented_stream(draw_noise, options):
    """WRONG-22"""
    loader = DataLoader(AugmentedStream(draw_noise), 10, **options)
    assert list(map(int, take_values(loader, 5, 1))) == VALUES[50:60]


@pytest.mark.xfail(strict=True, reason="WRONG-22: with a private generator and no labels, a stream looks like a queue")
def test_restarted_worker_does_not_replay_a_stream_that_a_private_generator_augments():
    loader = DataLoader(AugmentedStream(random.SystemRandom().random), 10)
    assert list(map(int, take_values(loader, 5, 1))) == VALUES[50:60]


def test_later_call_does_not_skip_a_shuffled_stream():
    batches = repeat_batches(DataLoader(ShuffledStream(), 10), 0, 15, is_first_call=False)
    assert sorted(torch.cat(list(itertools.islice(batches, 1, 21))).tolist()) == VALUES


class LabeledStream(IterableDataset):
    def __init__(self, values):
        self.values = values

    def __iter__(self):
        return (
            {"image": np.random.default_rng().random(3), "label": value, "mask": torch.ones(3)} for value in self.values
        )


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "persistent_workers": True}])
def test_labels_show_the_fixed_order_of_an_augmented_stream(options):
    """WRONG-22"""
    loader = DataLoader(LabeledStream(VALUES), 10, **options)
    assert next(repeat_batches(loader, 0, 5))["label"].tolist() == VALUES[50:60]


@dataclasses.dataclass
class LabeledBatch:
    inputs: torch.Tensor
    labels: torch.Tensor
    noise: torch.Tensor


@pytest.mark.parametrize("batch_type", [dict, LabeledBatch])
@pytest.mark.parametrize("class_count", [2, 4, 200])
def test_stream_that_consumes_a_queue_loses_no_batch(class_count, batch_type):
    """WRONG-91"""
    queue = iter(torch.arange(200).split(10))

    class QueueStream:
        def __iter__(self):
            return (batch_type(inputs=values, labels=values % class_count, noise=torch.rand(10)) for values in queue)

    batches = itertools.islice(repeat_batches(QueueStream(), 0, 15), 20)
    inputs = [batch["inputs"] if batch_type is dict else batch.inputs for batch in batches]
    assert torch.cat(inputs).tolist() == VALUES


def test_stream_of_sparse_batches_resumes():
    """HANG-95"""

    class SparseStream:
        def __iter__(self):
            yield torch.eye(3).to_sparse(), torch.rand(3)

    assert next(repeat_batches(SparseStream(), 0, 5))[0].is_sparse


@pytest.mark.filterwarnings("ignore:The PyTorch API of nested")
@pytest.mark.parametrize(
    "create_batch", [torch.nested.nested_tensor, lambda rows: np.array([row.numpy() for row in rows], object)]
)
@pytest.mark.parametrize(("create_source", "expected"), [(list, 5), (iter, 0)])
def test_stream_of_ragged_batches_is_skipped_unless_it_consumes_a_queue(create_batch, create_source, expected):
    """HANG-102"""
    source = create_source(VALUES)

    class RaggedStream:
        def __iter__(self):
            return (create_batch([torch.full((2,), value), torch.full((3,), value)]) for value in source)

    assert next(repeat_batches(RaggedStream(), 0, 5))[0][0] == expected


def test_restart_releases_the_lock_of_a_probed_epoch():
    class LockingStream(IterableDataset):
        def __init__(self):
            self.lock = threading.Lock()
            self.counter = itertools.count()

        def __iter__(self):
            assert not self.lock.locked()
            with self.lock:
                yield from VALUES

    assert take_values(DataLoader(LockingStream(), 10), 5, batch_count=3) == VALUES[50:80]


def test_restart_does_not_close_a_generator_that_the_stream_delegates_to():
    class DelegatingStream(IterableDataset):
        def __init__(self):
            self.samples = (value for value in VALUES)

        def __iter__(self):
            yield from self.samples

    assert take_values(DataLoader(DelegatingStream(), 10), 5, batch_count=20) == VALUES


def test_stream_whose_loaded_position_holds_for_one_epoch_is_not_replayed():
    class ResumableStream(IterableDataset):
        start = 50

        def __iter__(self):
            start, self.start = self.start, 0
            return iter(VALUES[start:])

    assert take_values(DataLoader(ResumableStream(), 10), 5, batch_count=3) == VALUES[50:80]


def test_loader_with_a_loaded_state_continues_from_that_state():
    class StatefulLoader(DataLoader):
        next_iter_state = 7

        def __iter__(self):
            start, self.next_iter_state = self.next_iter_state, None
            return itertools.islice(super().__iter__(), start, None)

    for dataset in (VALUES, OrderedStream()):
        assert take_values(StatefulLoader(dataset, 10), 5, batch_count=2) == VALUES[70:90]


def test_restart_releases_a_lock_that_is_not_an_attribute():
    """HANG-134"""
    lock = threading.Lock()

    class LockingStream(IterableDataset):
        def __init__(self):
            self.counter = itertools.count()

        def __iter__(self):
            assert not lock.locked()
            with lock:
                samples = (value for value in VALUES)
                yield from samples

    assert take_values(DataLoader(LockingStream(), 10), 5, batch_count=3) == VALUES[50:80]


def test_restart_continues_a_nested_stream_that_delegates_under_a_lock():
    class DelegatingStream(IterableDataset):
        def __init__(self):
            self.lock = threading.Lock()
            self.samples = (value for value in VALUES)

        def __iter__(self):
            assert not self.lock.locked()
            with self.lock:
                yield from self.samples

    assert take_values(DataLoader(ChainDataset([DelegatingStream()]), 10), 5, batch_count=20) == VALUES


@pytest.mark.parametrize(("is_recreated", "expected_start"), [(False, 0), (True, 50)])
def test_restart_does_not_close_a_generator_that_an_epoch_has_stored(is_recreated, expected_start):
    class LazyStream(IterableDataset):
        samples = None

        def __iter__(self):
            if is_recreated or self.samples is None:
                self.samples = (value for value in VALUES)
            yield from self.samples

    assert take_values(DataLoader(LazyStream(), 10), 5, batch_count=10) == VALUES[expected_start:][:100]


def test_restart_does_not_run_the_cleanup_of_an_epoch_that_reads_a_stored_generator():
    """HANG-142"""

    class ClosingStream(IterableDataset):
        def __init__(self):
            self.samples = (value for value in VALUES)

        def __iter__(self):
            try:
                for value in self.samples:
                    yield int(value)
            finally:
                self.samples.close()

    assert take_values(DataLoader(ClosingStream(), 10), 5, batch_count=20) == VALUES


def test_stream_in_fixed_order_is_skipped_although_it_also_reads_a_stored_generator():
    class NumberedStream(IterableDataset):
        def __init__(self):
            self.numbers = (number for number in itertools.count())

        def __iter__(self):
            for value, _ in zip(VALUES, self.numbers, strict=False):
                yield value

    assert take_values(DataLoader(NumberedStream(), 10), 5, batch_count=1) == VALUES[50:60]


def test_restart_releases_the_lock_of_an_epoch_that_reads_a_stored_generator():
    class LockingStream(IterableDataset):
        def __init__(self):
            self.lock = threading.Lock()
            self.samples = (value for value in VALUES)

        def __iter__(self):
            assert not self.lock.locked()
            with self.lock:
                for value in self.samples:
                    yield int(value)

    assert take_values(DataLoader(LockingStream(), 10), 5, batch_count=20) == VALUES


@contextlib.contextmanager
def hold_file_lock(path):
    with path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield


@pytest.mark.parametrize("is_delegating", [True, False], ids=["HANG-134", "HANG-142"])
@pytest.mark.parametrize(
    "has_file_lock",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=BlockingIOError, reason="HANG-134: file lock")),
    ],
)
def test_restart_releases_an_external_lock_of_an_epoch_that_reads_a_stored_generator(
    tmp_path, has_file_lock, is_delegating
):
    lock = threading.Lock()

    class LockingStream(IterableDataset):
        def __init__(self):
            self.samples = (value for value in VALUES)

        def __iter__(self):
            assert not lock.locked()
            with hold_file_lock(tmp_path / "lock") if has_file_lock else lock:
                if is_delegating:
                    self.samples = (value for value in VALUES)
                    yield from self.samples
                for value in self.samples:
                    yield int(value)

    assert take_values(DataLoader(LockingStream(), 10), 5, batch_count=10) == VALUES[50 * is_delegating :][:100]


@pytest.mark.parametrize("attribute", ["shuffle", "generator", "source"])
@pytest.mark.parametrize(
    "create_generator",
    [lambda _: random, lambda _: np.random, random.Random, np.random.RandomState, np.random.default_rng],
)
def test_sampler_that_shuffles_without_torch_gets_a_new_order_after_each_restart(create_generator, attribute):
    """WRONG-245"""

    def read_order(past_step_count):
        random.seed(0)
        np.random.seed(0)
        generator = create_generator(0)
        sampler = CustomSampler(lambda: sorted(VALUES, key=lambda _: generator.random()))
        setattr(sampler, attribute, generator)
        return tuple(take_values(DataLoader(VALUES, 10, sampler=sampler), past_step_count, batch_count=20))

    orders = {read_order(past_step_count) for past_step_count in (0, 5, 10)}
    assert [sorted(order) for order in orders] == [VALUES] * 3
