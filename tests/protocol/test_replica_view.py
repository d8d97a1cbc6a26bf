"""No clock decides between two records of one round."""

from pathlib import Path

import pytest

from pullpush.config import Config
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.replica_view import ReplicaView

NAMES = ("replica-0", "replica-1", "replica-2")


def create_record(attempt, committed_at):
    commit = Commit(round=5, attempt=attempt, parent_hash="parent", model_hash=attempt)
    membership = Membership(site_runs=(("a", 4),), quorum=3, replicas=NAMES)
    return Record(commit=commit, config_hash="", committed_at=committed_at, membership=membership)


def create_view(heads, logged=None):
    config = Config.load(Path(__file__).parents[1] / "inspection/stored_run/cluster.toml")
    statuses = {name: ReplicaStatus(head, False, None, 0) for name, head in zip(NAMES, heads, strict=True)}
    return ReplicaView(config, statuses, logged)


@pytest.mark.parametrize("orphan_time", [0.0, 2.0])
def test_majority_and_then_the_log_decide_between_rival_records(orphan_time):
    committed = create_record("committed", 1.0)
    orphan = create_record("orphan", orphan_time)
    for view in (
        create_view([orphan, committed, committed], orphan),
        create_view([orphan, committed, None], committed),
    ):
        assert view.newest_head == committed
        assert not view.has_rival_heads
    assert create_view([orphan, committed, None]).has_rival_heads
