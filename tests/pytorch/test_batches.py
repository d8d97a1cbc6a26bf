"""The stream of batches restarts the loader, and does not replay it for a restarted worker."""

import itertools

import pytest
import torch
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler, IterableDataset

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
        lambda: DataLoader(ShuffledStream(), 10),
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


@pytest.mark.xfail(strict=True, reason="WRONG-22: random augmentation makes a stream in fixed order look shuffled")
def test_restarted_worker_does_not_replay_an_augmented_stream():
    class AugmentedStream(IterableDataset):
        def __iter__(self):
            return (value + torch.rand(()).item() / 2 for value in VALUES)

    assert list(map(int, take_values(DataLoader(AugmentedStream(), 10), 5, 1))) == VALUES[50:60]


class LabeledStream(IterableDataset):
    def __init__(self, values):
        self.values = values

    def __iter__(self):
        return ({"image": torch.rand(3), "label": value, "mask": torch.ones(3)} for value in self.values)


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "persistent_workers": True}])
def test_labels_show_the_fixed_order_of_an_augmented_stream(options):
    """WRONG-22"""
    loader = DataLoader(LabeledStream(VALUES), 10, **options)
    assert next(repeat_batches(loader, 0, 5))["label"].tolist() == VALUES[50:60]


def test_stream_that_consumes_a_queue_is_not_skipped():
    loader = DataLoader(LabeledStream(iter(VALUES)), 10)
    assert next(repeat_batches(loader, 0, 15))["label"].tolist() == VALUES[20:30]


def test_stream_of_sparse_batches_resumes():
    """HANG-95"""

    class SparseStream:
        def __iter__(self):
            yield torch.eye(3).to_sparse(), torch.rand(3)

    assert next(repeat_batches(SparseStream(), 0, 5))[0].is_sparse
