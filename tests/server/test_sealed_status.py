"""WRONG-20: the state of a round between its seal and its attempt."""

import time
from unittest import mock

import pytest

from pullpush.server.coordinator.status import _describe_state


@pytest.mark.parametrize(("seconds_since_seal", "expected_state"), [(0, "collecting"), (100, "paused")])
def test_stalled_round_is_no_longer_paused_once_it_is_sealed(seconds_since_seal, expected_state):
    term = mock.MagicMock(attempt_id=None, **{"replicas.pending": set(), "config.quorum": 1})
    term.run.head.commit.is_final = False
    collector = mock.MagicMock(failure=None, abandoned_count=0, **{"fleet.connected": {0}, "state.contributions": {}})
    collector.state.deadline_at = time.monotonic() - 50
    collector.sealed_at = time.monotonic() - seconds_since_seal
    assert _describe_state(term, collector, is_finished=False)[0] == expected_state


@pytest.mark.parametrize(("has_replica_majority", "expected_state"), [(True, "committing"), (False, "paused")])
def test_storage_outage_from_before_the_seal_is_named_at_once(has_replica_majority, expected_state):
    """OTHER-1200."""
    term = mock.MagicMock(attempt_id="a", **{"replicas.pending": {"replica-0", "replica-1"}, "replicas.errors": {}})
    term.run.head.commit.is_final = False
    collector = mock.MagicMock(failure=None, abandoned_count=0, sealed_at=time.monotonic() + 100)
    state, reason = _describe_state(term, collector, False, has_replica_majority)
    assert state == expected_state
    assert reason is (collector.wait_reason if has_replica_majority else term.replicas.describe_wait())
