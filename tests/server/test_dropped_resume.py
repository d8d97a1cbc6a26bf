"""The run goes on by itself after the replicas drop a `resume` that a leader was already following. HANG-96."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.protocol.membership import NO_BALLOT
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Resumption
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.commit_log.sqlite import SqliteLog
from pullpush.server.coordinator.replica_watch import ReplicaWatch
from pullpush.server.replica.decisions import OperatorDecisions
from tests.cli.test_etcd_member import TENSORS, check_run_continues, commit_round, read_head
from tests.cli.test_stale_servers import wait_for_leader
from tests.inspection.histories import truncate_history
from tests.server.test_history_order import RECORDS, cluster  # noqa: F401

# ruff: noqa: F811

RESUMPTION = Resumption(7, 1, 0, frozenset())


def create_statuses(count):
    status = ReplicaStatus(RECORDS[1], True, None, 0, dropped_generations=frozenset({RESUMPTION.generation}))
    return {f"replica-{index}": status for index in range(count)}


def test_logged_round_of_a_dropped_decision_does_not_stall_the_run(tmp_path):
    async def log_successor(head):
        log = SqliteLog(tmp_path / "data/log.sqlite")
        epoch = await log.acquire_leadership("coordinator-0", set())
        record = replace(head, commit=replace(head.commit, attempt="2-dropped"), generation=RESUMPTION.generation)
        assert await log.swap_head(epoch, head, record)

    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9)) as cluster:
        assert [commit_round(cluster), commit_round(cluster)] == [1, 2]
        head = read_head(cluster)
        cluster.stop()
        directory = cluster.config.get_data_directory("replica-0")
        truncate_history(directory, RESUMPTION.last_round)
        OperatorDecisions(directory).merge_decisions(set(), RESUMPTION)
        asyncio.run(log_successor(head))
        cluster.start()
        wait_for_leader(cluster, lambda status: status.head == head.commit)
        check_run_continues(cluster, head)


def test_logged_round_is_kept_while_a_replica_is_absent_or_still_has_the_decision(cluster):
    logged = replace(RECORDS[2], generation=RESUMPTION.generation)
    statuses = {name: replace(status, head=RECORDS[3]) for name, status in create_statuses(2).items()}
    for third in ({}, {"replica-2": ReplicaStatus(RECORDS[1], True, None, 0, resumption=RESUMPTION)}):
        with pytest.raises(UnavailableError, match="the commit log has round 2"):
            ReplicaView(cluster.config, statuses | third, logged).check_history(logged)


def test_leader_of_a_dropped_decision_steps_down(cluster):
    watch = Mock()
    watch._term.replicas.ballot = NO_BALLOT
    watch._term.run = Mock(resumption=RESUMPTION, generation=RESUMPTION.generation)
    watch._term.source.read_view = AsyncMock(side_effect=[ReplicaView(cluster.config, create_statuses(2))])
    with pytest.raises(DeposedError, match="dropped"):
        asyncio.run(ReplicaWatch._check_replicas(watch))
