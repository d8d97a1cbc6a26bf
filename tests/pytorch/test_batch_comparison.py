"""HANG-102 and HANG-107: for batches of any type, a restart skips a fixed order and no queue."""

import collections
import itertools
import math
import threading
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler

from pullpush.worker.torch.batches import repeat_batches

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class SlotBatch:
    __slots__ = ("parent", "values")

    def __init__(self, values):
        self.values, self.parent = values, self

    def __eq__(self, other):
        raise NotImplementedError

    __hash__ = None


class UnreadableBatch(collections.UserDict):
    def __getitem__(self, key):
        raise OSError


class CountingStream:
    def __init__(self, convert_values, is_queue):
        self.convert_values, self.is_queue = convert_values, is_queue
        self.index = -1

    def __iter__(self):
        for index in range(self.index + 1 if self.is_queue else 0, 20):
            self.index = index
            yield self.convert_values(torch.arange(4.0).view(2, 2) + index)


READABLE_TYPES = {
    "sparse": torch.Tensor.to_sparse,
    "csr": torch.Tensor.to_sparse_csr,
    "nested": lambda values: torch.nested.nested_tensor([values, values[:1]]),
    "jagged": lambda values: torch.nested.nested_tensor([values, values[:1]], layout=torch.jagged),
    "bfloat16": torch.Tensor.bfloat16,
    "gradient": torch.Tensor.requires_grad_,
    "conjugate": lambda values: (values * 1j).conj(),
    "nan": lambda values: (values.fill_diagonal_(math.nan), float("nan")),
    "ragged": lambda values: np.array([values[0].numpy(), values[0, :1].numpy()], dtype=object),
    "records": lambda values: np.array([(values.sum().item(), "a")], [("sum", "f4"), ("name", "O")]),
    "scalar": lambda values: values.numpy().sum(),
    "object": lambda values: SimpleNamespace(values=values, dtype=values.dtype, device=values.device, convert=len),
    "slots": SlotBatch,
    "deque": collections.deque,
    "set": lambda values: set(values[0].tolist()),
    "bytearray": lambda values: bytearray(values.numpy().tobytes()),
    "reused-buffer": torch.zeros(2, 2).copy_,
    "labels-and-lock": lambda values: (threading.Lock(), values),
}
UNREADABLE_TYPES = {
    "generator": lambda values: ((row for row in values), "constant"),
    "meta": lambda values: values.to("meta"),
    "mapping": lambda values: UnreadableBatch(values=values),
}


@pytest.mark.parametrize("name", READABLE_TYPES)
def test_stream_in_fixed_order_is_skipped(name):
    stream = CountingStream(READABLE_TYPES[name], is_queue=False)
    next(repeat_batches(stream, 0, 15))
    assert stream.index == 15


@pytest.mark.parametrize("name", READABLE_TYPES | UNREADABLE_TYPES)
def test_queue_is_not_skipped(name):
    stream = CountingStream((READABLE_TYPES | UNREADABLE_TYPES)[name], is_queue=True)
    assert sum(1 for _ in itertools.islice(repeat_batches(stream, 0, 15), 20)) == 20


@pytest.mark.parametrize("limit", ["_TIMEOUT_SECONDS", "_MAX_ARRAY_BYTES"])
def test_batch_above_a_limit_is_no_evidence_of_a_fixed_order(monkeypatch, limit):
    monkeypatch.setattr(f"pullpush.worker.torch.batch_fingerprint.{limit}", -1)
    stream = CountingStream(torch.clone, is_queue=True)
    assert next(repeat_batches(stream, 0, 15))[0, 0] == 0


def test_shuffling_sampler_of_numpy_integers_loads_one_batch():
    class Sampler:
        def __iter__(self):
            return iter(generator.permutation(200))

        def __len__(self):
            return 200

    generator = np.random.default_rng(0)
    loaded_batches = []
    next(repeat_batches(DataLoader(range(200), 10, sampler=Sampler(), collate_fn=loaded_batches.append), 0, 15))
    assert len(loaded_batches) == 1


@pytest.mark.parametrize(("draw_values", "expected_count"), [(torch.rand, 6), (np.random.rand, 206)])
def test_stream_of_independent_draws_is_skipped_only_if_its_generator_keeps_its_seed(draw_values, expected_count):
    class RandomStream:
        count = 0

        def __iter__(self):
            while True:
                self.count += 1
                yield SimpleNamespace(values=draw_values(4))

    stream = RandomStream()
    next(repeat_batches(stream, 0, 200))
    assert stream.count == expected_count


@pytest.mark.parametrize("batch_size", [None, 1])
def test_sampler_inside_a_batch_sampler_gets_each_epoch(batch_size):
    """WRONG-106"""
    orders = set()
    for past_step_count in (0, 5):
        sampler = BatchSampler(DistributedSampler(range(50), 1, 0), 50, drop_last=False)
        batches = repeat_batches(DataLoader(torch.arange(50), batch_size, sampler=sampler), 0, past_step_count)
        orders |= {tuple(batch.flatten().tolist()) for batch in itertools.islice(batches, 2)}
    assert len(orders) == 4
