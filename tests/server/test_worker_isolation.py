"""HANG-193: when a leader yields to a coordinator that more workers reach."""

import pytest

from pullpush.server.coordinator.worker_isolation import is_peer_preferable
from tests.server.builders import create_config


@pytest.mark.parametrize(
    ("own_count", "peer_count", "revoked", "expected"),
    [
        (0, 20, set(), True),
        (9, 12, set(), True),
        (10, 12, set(), False),  # f workers withhold their subscriptions from the leader.
        (10, 13, {12}, False),
        (12, 20, set(), False),
        (0, 11, set(), False),
    ],
)
def test_peer_needs_a_quorum_and_more_than_f_additional_workers(own_count, peer_count, revoked, expected):
    config = create_config(worker_count=20, quorum=12)
    assert config.byzantine_count == 2
    assert is_peer_preferable(config, set(range(own_count)), set(range(peer_count)), revoked) == expected
