"""The rule's state travels as a delta, from which a replica reproduces the leader's state."""

import asyncio

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.corrections import apply_aggregate_sketch
from pullpush.algorithm.audit.state import decode_state, encode_state
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.filter_state import FilterState, list_sums
from pullpush.errors import IntegrityError, RefusedError
from pullpush.protocol.messages import StateDelta
from pullpush.protocol.records import AttemptId, Commit, Record
from pullpush.server.coordinator.audits import history
from pullpush.server.replica.filter_files import FilterFiles
from pullpush.server.state_delta import apply_delta, create_delta
from pullpush.storage.store import Store

FIRST, SECOND, THIRD = (AttemptId(number, "1-a") for number in (1, 2, 3))


def create_state(seed, worker_count=5):
    state = FilterState(np.zeros(0, np.float32), worker_count, 3)
    for values in (*list_sums(state.values), state.tensor_cosines, state.lead_rows):
        values[:] = np.random.default_rng(seed).standard_normal(values.shape)
    return state.values


def send_state(parent, state, parent_id=FIRST):
    """Rounds `state`, checks that a replica gets the same bytes, and returns the delta."""
    parent, state = parent.view(np.uint8), state.view(np.uint8)
    delta = create_delta(parent_id, parent, state, lambda stored: list_sums(stored.view(np.float32)))
    received = msgspec.msgpack.decode(msgspec.msgpack.encode(delta), type=StateDelta)
    assert apply_delta(parent, received).tobytes() == state.tobytes()
    return delta


@pytest.mark.parametrize("scale", [1e-20, 1, 1e30])
def test_only_the_sums_are_rounded_and_by_under_a_percent_of_their_change(scale):
    parent, exact = create_state(0), create_state(1)
    for previous, sums in zip(list_sums(parent), list_sums(exact), strict=True):
        previous *= 100 * scale
        sums[:] = previous + scale * sums
    rounded = exact.copy()
    assert len(msgspec.msgpack.encode(send_state(parent, rounded))) < 0.5 * exact.nbytes
    for actual, expected in zip(list_sums(rounded), list_sums(exact), strict=True):
        errors = (actual - expected) / scale
        assert errors.std() < 0.007
        assert abs(errors.mean()) < 0.001
        actual[:] = expected
    assert rounded.tobytes() == exact.tobytes()


def test_cleared_and_unchanged_sums_are_exact():
    parent = create_state(0)
    list_sums(parent)[0][1, 0] = np.nan
    state = parent.copy()
    list_sums(state)[0][1] = 0
    expected = state.copy()
    send_state(parent, state)
    np.testing.assert_array_equal(state, expected)


@pytest.mark.parametrize("parent", [np.zeros(0, np.float32), np.zeros(7 * 2049, np.float32), create_state(0, 4)])
def test_state_is_sent_whole_after_one_of_another_shape(parent):
    assert send_state(parent, create_state(1)) == StateDelta(create_state(1).tobytes())


def test_rounding_does_not_change_the_mean_weights_of_the_filter():
    fleet = AuditFleet(40, 6)
    rule = create_rule(fleet.settings)
    exact = rounded = np.zeros(0, np.float32)
    fractions = []
    for _ in range(40):
        inputs = fleet.create_inputs(dict.fromkeys(range(4), 0.3)).sealed
        expected, actual = rule.compute_weights(inputs, exact), rule.compute_weights(inputs, rounded)
        send_state(rounded, actual.state)
        exact, rounded = expected.state, actual.state
        fractions.append((actual.weight_fractions, expected.weight_fractions))
    actual_means, expected_means = np.mean(fractions, axis=0)  # An attacker's weight oscillates in either run.
    np.testing.assert_allclose(actual_means, expected_means, atol=0.02)
    assert actual_means[:4].max() < 0.5 < actual_means[4:].min()


def test_leader_continues_from_the_audit_history_that_it_has_stored():
    fleet = AuditFleet(10, 6)
    fleet.run_rounds(2)
    parent = history.AuditHistory(fleet.state).encode(0, 2)
    fleet.run_rounds(1)
    content = history.AuditHistory(fleet.state).encode(0, 3)
    delta = create_delta(SECOND, parent, content, history.list_sums)
    assert len(msgspec.msgpack.encode(delta)) < 0.35 * len(content)
    restored = history.load_history(apply_delta(parent, delta), 0, 3, 6)
    assert (
        restored.encode(0, 3).tobytes() == history.AuditHistory(fleet.state).adopt_sums(content).encode(0, 3).tobytes()
    )


def test_delta_has_each_correction_once_and_audits_get_the_same_bits():
    fleet, tensor_count = AuditFleet(20, 200), 200
    fleet.run_rounds(3)
    parent, evidence = history.AuditHistory(fleet.state).encode(0, 3), fleet.state.newest_evidence
    fleet.state = apply_aggregate_sketch(fleet.state, fleet.generator.standard_normal((tensor_count, 32), np.float32))
    expected = fleet.state.histories.corrections
    fleet.run_rounds(1)
    content = history.AuditHistory(fleet.state).encode(0, 4)
    delta = create_delta(THIRD, parent, content, history.list_sums)
    assert len(delta.exact) < 2 * expected.nbytes
    fleet.state = history.load_history(apply_delta(parent, delta), 0, 4, tensor_count).state
    audit_id = fleet.assign_audit(7)
    assert fleet.state.running_audits[audit_id].correction.tobytes() == expected[7].tobytes()

    # Format 5 has the error inside `corrections`.
    fleet.state = replace(fleet.state, revealable_evidence=replace(evidence, corrections=expected), pins={})
    fields = msgspec.msgpack.decode(encode_state(fleet.state))
    del fields["revealable_evidence"]["aggregate_error"]
    fleet.state = decode_state(msgspec.msgpack.encode(fields))
    audit_id = fleet.assign_audit(8)
    assert fleet.state.running_audits[audit_id].correction.tobytes() == expected[8].tobytes()


async def store_two_rounds(store):
    """Returns the files and the state of round 2, which is committed and not merged."""
    store.create()
    files, first, second = FilterFiles(store), create_state(1), create_state(2)
    for attempt_id, delta in ((FIRST, StateDelta(first.tobytes())), (SECOND, send_state(first, second))):
        await files.write_delta(attempt_id, delta)
        commit = Commit(round=attempt_id.round, attempt=attempt_id.attempt, parent_hash="", model_hash="")
        store.write_record(Record(commit=commit, config_hash="", committed_at=0))
        files.mark_committed(attempt_id)
    return files, second


def test_state_survives_a_restart_before_its_merge(tmp_path):
    async def check():
        _, expected = await store_two_rounds(store := Store(tmp_path))
        await (files := FilterFiles(store)).load(2)
        assert files.newest == SECOND
        assert (await files.read_state(SECOND)).tobytes() == expected.tobytes()
        await files.write_delta(THIRD, send_state(expected, create_state(3), SECOND))
        names = sorted(path.name for path in tmp_path.rglob("*.filter"))
        assert names == ["00000002.1-a.filter", "00000003.1-a.delta.filter"]

    asyncio.run(check())


def test_delta_is_refused_if_its_parent_is_lost(tmp_path):
    async def check():
        files, second = await store_two_rounds(Store(tmp_path))
        (tmp_path / "rounds" / "00000001.1-a.filter").write_bytes(b"damaged")
        with pytest.raises(RefusedError, match="lacks the rule's state"):
            await files.write_delta(THIRD, send_state(second, create_state(3), SECOND))
        with pytest.raises(IntegrityError):
            await files.read_state(SECOND)
        await files.write_delta(THIRD, StateDelta(b"whole"))
        assert (await files.read_state(THIRD)).tobytes() == b"whole"

    asyncio.run(check())
