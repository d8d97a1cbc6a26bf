"""A worker keeps exactly the states that an audit, or its own next round, can need."""

import asyncio
import logging
import os
import queue
import resource
import threading
from unittest.mock import Mock

import numpy as np
import pytest

from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT
from pullpush.concurrency import LoopThread, Signal
from pullpush.worker.audit.link import AuditLink
from pullpush.worker.audit.state_file import read_safetensors_pieces
from pullpush.worker.audit.state_store import StateStore
from pullpush.worker.state import CarriedState


def create_state(value):
    columns = np.asfortranarray(np.arange(6.0).reshape(2, 3) + value)
    return CarriedState({"consensus.correction": columns, "consensus.residual": np.ones(2)})


def list_rounds(store):
    return [stored.round for stored in store.list_states()]


def test_newest_and_retained_states_are_kept(tmp_path):
    store = StateStore(tmp_path, "run")
    for number in range(2, 20):
        store.save_state(create_state(number), number, f"n{number - 1}", retained_rounds={4})
    assert list_rounds(store) == [4, *range(20 - RETAINED_STATE_COUNT, 20)]
    store.save_state(create_state(20), 20, "n19", retained_rounds=())
    assert list_rounds(store) == list(range(21 - RETAINED_STATE_COUNT, 21))


def test_missed_rounds_displace_no_contribution(tmp_path):
    store = StateStore(tmp_path, "run")
    for number in range(2, 20):
        store.save_state(create_state(number), number, f"n{min(number - 1, 4)}", retained_rounds=())
    assert list_rounds(store) == [2, 3, 4, 19]


def test_successor_survives_a_restart_and_loses_its_offset_after_a_gap(tmp_path):
    state_hash = StateStore(tmp_path, "run").save_state(create_state(1), 5, "n4", ())
    store = StateStore(tmp_path, "run")
    assert store.load_successor("n4", 5).compute_hash() == state_hash
    assert list(store.load_successor("n4", 6).arrays) == ["consensus.correction"]
    assert store.load_successor("n5", 6) is None
    assert [store.register_restart(nonce) for nonce in ("n4", "n4", "n5")] == [True, False, True]


def read_sent_state(stored):
    with stored.path.open("rb") as file:
        content = b"".join(read_safetensors_pieces(file))
    assert len(content) == stored.path.stat().st_size
    return CarriedState.from_bytes(content)


def test_staged_arrays_are_stored_with_the_values_that_they_had_then(tmp_path):
    store = StateStore(tmp_path, "run")
    arrays = {"optimizer.0": np.arange(7, dtype=np.uint8), "optimizer.1": np.zeros(0), "data.flag": np.array(True)}
    state = CarriedState(arrays | create_state(1).arrays)
    expected_hash = state.compute_hash()
    store.stage_arrays(arrays | {"consensus.residual": np.zeros(900)})  # That one is not in the state.
    arrays["optimizer.0"] += 1  # as the next round's first step does
    assert store.save_state(state, 5, "n4", ()) == expected_hash
    assert store.load_successor("n4", 5).compute_hash() == expected_hash
    assert read_sent_state(store.list_states()[0]).compute_hash() == expected_hash


def test_shorter_state_overwrites_the_file_of_a_deleted_one(tmp_path):
    store = StateStore(tmp_path, "run")
    for number in range(2, 20):
        state = CarriedState({"optimizer.0": np.full(20 - number, number)})
        store.save_state(state, number, f"n{number - 1}", retained_rounds={4})
        assert all(read_sent_state(stored).compute_hash() == stored.state_hash for stored in store.list_states())


@pytest.mark.parametrize("index", [0, -20, -8, -1], ids=["data", "header", "length", "huge-length"])
def test_damaged_state_and_another_runs_are_not_loaded(tmp_path, index):
    store = StateStore(tmp_path, "run")
    store.save_state(create_state(1), 5, "n4", ())
    (stored,) = store.list_states()
    content = bytearray(stored.path.read_bytes())
    content[index] ^= 0x40
    stored.path.write_bytes(content)
    assert store.load_successor("n4", 5) is None
    StateStore(tmp_path, "next-run")
    assert not stored.path.exists()


def test_unwritable_directory_keeps_the_states_in_memory(tmp_path, caplog):
    (tmp_path / "file").touch()
    store = StateStore(tmp_path / "file", "run")
    for number in range(2, 20):
        state_hash = store.save_state(create_state(number), number, f"n{number - 1}", retained_rounds={4})
    assert list_rounds(store) == [4, *range(20 - RETAINED_STATE_COUNT, 20)]
    assert state_hash == create_state(19).compute_hash() == store.load_successor("n18", 19).compute_hash()
    assert "stay in memory" in caplog.text and not store.register_restart("n4")


@pytest.mark.parametrize("max_size", [0, 1000, 20_000, 80_100])
def test_state_is_complete_wherever_the_disk_fills(tmp_path, max_size):
    """WRONG-1311"""
    store, arrays = StateStore(tmp_path, "run"), {"optimizer.0": np.arange(2000.0)}
    state = CarriedState(arrays | {"consensus.correction": np.arange(8000.0)})
    expected_hash, limits = state.compute_hash(), resource.getrlimit(resource.RLIMIT_FSIZE)
    logging.disable()  # The limit applies to the captured output too.
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_size, limits[1]))
    try:
        store.stage_arrays(arrays)
        arrays["optimizer.0"] += 1
        store.save_state(state, 5, "n4", ())
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        logging.disable(logging.NOTSET)
    (stored,) = store.list_states()
    assert stored.content and stored.read_state().compute_hash() == expected_hash


def test_saved_state_is_synced_without_delaying_its_hash(tmp_path, monkeypatch):
    """WRONG-1312"""
    may_sync, synced_paths = threading.Event(), queue.Queue()
    monkeypatch.setattr(
        os, "fsync", lambda number: may_sync.wait() and synced_paths.put(os.readlink(f"/dev/fd/{number}"))
    )
    connection, store = Mock(announcement=None, changed=Signal()), StateStore(tmp_path, "run")
    thread = LoopThread()
    try:
        AuditLink(thread, connection, store).start_saving(create_state(1), 5, "n4").result(60)
        may_sync.set()
        path = store.list_states()[0].path
        assert [synced_paths.get(timeout=60) for _ in range(2)] == [str(path), str(path.parent)]
    finally:
        may_sync.set()
        thread.close(lambda: asyncio.sleep(0))
