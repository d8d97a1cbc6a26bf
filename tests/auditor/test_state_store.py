"""A worker keeps exactly the states that an audit, or its own next round, can need."""

import numpy as np

from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT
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


def test_damaged_state_and_another_runs_are_not_loaded(tmp_path):
    store = StateStore(tmp_path, "run")
    store.save_state(create_state(1), 5, "n4", ())
    (stored,) = store.list_states()
    stored.path.write_bytes(stored.path.read_bytes()[:-1] + b"x")
    assert store.load_successor("n4", 5) is None
    StateStore(tmp_path, "next-run")
    assert not stored.path.exists()


def test_unwritable_directory_still_gives_the_hash(tmp_path, caplog):
    (tmp_path / "file").touch()
    store = StateStore(tmp_path / "file", "run")
    assert store.save_state(create_state(1), 5, "n4", ()) == create_state(1).compute_hash()
    assert "will fail audits" in caplog.text and not store.register_restart("n4")
