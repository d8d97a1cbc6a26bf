"""How a replica derives a candidate model, and which ones it refuses as diverged."""

import asyncio
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush.algorithm.codec import encode
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.errors import RefusedError
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import PrepareRequest
from pullpush.protocol.records import Commit, Record
from pullpush.server.replica import next_model
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.head_model import write_snapshot
from pullpush.storage.model_state import ModelState, compute_model_hash
from pullpush.storage.store import Store
from tests.server.builders import create_slicing


def create_run(directory, dtype, initial_value, size, bits=32):
    """Stores round 0, and returns the store and a request to prepare round 1."""
    specs = (TensorSpec("mask", "float32", (1,), "constant"), TensorSpec("weight", dtype, (size,)))
    store = Store(directory)
    state = ModelState(create_slicing(specs, slice_count=1, download_bits=bits))
    state.load_tensors({"mask": -np.inf, "weight": initial_value})
    commit = Commit(round=0, attempt="1-a", parent_hash="", model_hash=compute_model_hash(state.get_tensors()))
    record = Record(commit=commit, config_hash="", committed_at=0, manifest=state.slicing.manifest)
    store.create()
    write_snapshot(store, state, commit)
    store.write_record(record)
    request = PrepareRequest(
        parent=record,
        attempt="1-b",
        aggregators=[],
        outer_coefficients=OuterCoefficients(1, 0),
    )
    return store, request


def prepare_round(directory, dtype, initial_value, update):
    store, request = create_run(directory, dtype, initial_value, 256)

    async def prepare():
        chain = Chain(store, None)
        await chain.load()
        return await chain.prepare_candidate(request, [encode(np.full(256, update, np.float32), 32)])

    return asyncio.run(prepare())


@pytest.mark.parametrize(
    ("dtype", "initial_value", "update", "message"),
    [
        ("float32", 1, np.nan, "'weight' would hold NaN"),
        ("float32", 3e38, 3e38, "'weight' would hold NaN"),
        ("float16", 60_000, 10_000, "'weight' would hold NaN"),
        ("float32", 1, 20_000, "RMS would grow"),
        ("float32", 1, 1e30, "RMS would grow"),
    ],
)
def test_diverged_candidate_is_refused(tmp_path, dtype, initial_value, update, message):
    with pytest.raises(RefusedError, match=message):
        prepare_round(tmp_path, dtype, initial_value, update)


@pytest.mark.parametrize(("initial_value", "update"), [(1, 9000), (20_000, 20_000), (0, 20_000), (1e30, 1)])
def test_large_but_steady_candidate_is_stored(tmp_path, initial_value, update):
    expected = {"mask": np.full(1, -np.inf, np.float32), "weight": np.full(256, initial_value + update, np.float32)}
    assert prepare_round(tmp_path, "float32", initial_value, update).model_hash == compute_model_hash(expected)


@pytest.mark.parametrize("bits", [3, 8, 32])
def test_hash_in_batches_is_that_of_the_applied_aggregate(monkeypatch, bits):
    monkeypatch.setattr(next_model, "BATCH_VALUES", 2 * BLOCK_SIZE)
    specs = (
        TensorSpec("z", "float32", (3, 700)),
        TensorSpec("frozen", "float16", (1500,), "constant"),
        TensorSpec("b", "bfloat16", (5,)),
        TensorSpec("empty", "float32", (0, 3)),
        TensorSpec("count", "int64", (), "buffer"),
        TensorSpec("c", "bfloat16", (5,), tied_to="b"),
        TensorSpec("a", "float32", (3, 700), tied_to="z"),
        TensorSpec("d", "float64", ()),
        TensorSpec("mean", "float32", (600,), "buffer"),
    )
    state = ModelState(slicing := create_slicing(specs, slice_count=3, download_bits=bits))
    generator = np.random.default_rng(0)
    state.load_tensors({spec.name: generator.standard_normal(spec.shape) for spec in specs})
    model = next_model.NextModel(state)
    for bounds in (), (), ((0, -0.5, 0.25), (2, 0.0, 1.0), (3, 7.0, 8.0)):
        coefficients = OuterCoefficients(0.7, 0.9, bounds=bounds)
        updates = (generator.standard_normal(slicing.get_value_count(i), np.float32) for i in slicing.parameter_indices)
        payloads = [encode(update, bits) for update in updates]
        payloads.append(generator.integers(64, size=slicing.layout.buffer_size, dtype=np.uint8))
        previous_hash = state.compute_hash()
        next_hash = model.compute_hash(payloads, coefficients, is_committed=False)
        assert state.compute_hash() == previous_hash
        state.apply_aggregate(payloads, coefficients)
        assert state.compute_hash() == next_hash
    tensors = state.get_tensors()
    assert (tensors["a"].min(), tensors["a"].max(), tensors["d"]) == (-0.5, 0.25, 7) and tensors["b"].min() < -1


def test_replica_holds_one_copy_of_the_state(tmp_path):
    size = 2**24
    store, request = create_run(tmp_path, "float32", 1, size, bits=8)
    payloads = [encode(np.ones(size, np.float32), 8)]

    async def commit_round():
        await (chain := Chain(store, SimpleNamespace())).load()
        tracemalloc.reset_peak()
        reply = await chain.prepare_candidate(request, payloads)
        parent = request.parent.commit
        ids = {"attempt": request.attempt, "parent_hash": parent.model_hash, "parent_attempt": parent.attempt}
        commit = Commit(round=1, model_hash=reply.model_hash, outer_rate=1, outer_momentum=0, **ids)
        await chain.advance_head(record := Record(commit=commit, config_hash="", committed_at=0))
        second_reply = await chain.prepare_candidate(replace(request, parent=record), payloads)
        assert second_reply.model_hash != reply.model_hash
        return tracemalloc.get_traced_memory()[1]

    tracemalloc.start()
    try:
        assert asyncio.run(commit_round()) < 12 * size
    finally:
        tracemalloc.stop()


def test_model_is_reloaded_after_a_failed_skip(tmp_path):
    store, request = create_run(tmp_path, "float32", 1, 256)
    payloads = [encode(np.ones(256, np.float32), 32)]

    async def prepare():
        await (chain := Chain(store, None)).load()
        expected = await chain.prepare_candidate(request, payloads)
        chain._replace_model(request.parent)  # As `_skip_rounds` does before it loads the snapshot.
        assert await chain.prepare_candidate(request, payloads) == expected

    asyncio.run(prepare())
