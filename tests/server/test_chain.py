"""How a replica derives a candidate model, and which ones it refuses as diverged."""

import asyncio

import numpy as np
import pytest

from pullpush.algorithm.codec import SEGMENT_BLOCKS, encode
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.errors import RefusedError
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import PrepareRequest, StateDelta
from pullpush.protocol.records import Commit, Record
from pullpush.server.replica.chain import Chain, write_snapshot
from pullpush.storage.model_state import ModelState, compute_model_hash
from pullpush.storage.store import Store
from tests.server.builders import create_slicing


def create_run(directory, dtype, initial_value, size):
    """Stores round 0, and returns the store and a request to prepare round 1."""
    specs = (TensorSpec("mask", "float32", (1,), "constant"), TensorSpec("weight", dtype, (size,)))
    store = Store(directory)
    state = ModelState(create_slicing(specs, slice_count=1, download_bits=32))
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
        rule_state=StateDelta(b""),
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


@pytest.mark.parametrize("rival_segment_count", [None, 1, 3])
def test_candidate_that_was_derived_in_parts_has_the_same_hash(tmp_path, rival_segment_count):
    """A rival attempt, as from a deposed leader, overwrites the parts that were derived before it."""
    size = 3 * SEGMENT_BLOCKS * BLOCK_SIZE
    store, request = create_run(tmp_path, "float32", 1, size)
    update = np.arange(size, dtype=np.float32) / size
    payloads = [encode(update.copy(), 32)]

    async def prepare():
        chain = Chain(store, None)
        await chain.load()
        await chain.derive_segments(request, payloads, [1])
        await chain.derive_segments(request, payloads, [2])
        if rival_segment_count:
            await chain.derive_segments(request, [encode(-update, 32)], [rival_segment_count])
        return await chain.prepare_candidate(request, payloads)

    expected = {"mask": np.full(1, -np.inf, np.float32), "weight": 1 + update}
    assert asyncio.run(prepare()).model_hash == compute_model_hash(expected)
