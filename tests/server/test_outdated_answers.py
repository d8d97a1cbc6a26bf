"""A refusal or an announcement that the run has overtaken is not the last word."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import Announcement, Placement
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.service import Coordinator
from pullpush.worker.connection import Connection
from pullpush.worker.uploader import Uploader
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS
from tests.server.test_history_order import RECORDS, cluster  # noqa: F401

# ruff: noqa: F811

BLOCKED_COMMIT = """
import asyncio, pathlib
from pullpush.server.coordinator import leader
commit_record, marker = leader.commit_record, pathlib.Path(__file__).with_name("blocked")
async def commit_when_released(*arguments):
    marker.touch()
    while marker.exists():
        await asyncio.sleep(0.05)
    await commit_record(*arguments)
leader.commit_record = commit_when_released
"""


def test_deposed_leader_refuses_no_revocation(cluster):
    """WRONG-95: its successor may have added the worker."""

    async def revoke_added_worker():
        coordinator = Coordinator(cluster.config, "coordinator-0")
        coordinator._leader = Mock(term=Mock(epoch=99))
        coordinator._leader.roster_keeper.revoke_hosts = AsyncMock(side_effect=RefusedError("unknown-worker", ""))
        try:
            await coordinator._roster_requests._handle_revoke(None, {"added"})
        finally:
            await coordinator.transport.close()

    with pytest.raises(UnavailableError, match="epoch 99 has ended"):
        asyncio.run(revoke_added_worker())


@pytest.mark.parametrize(("round_number", "is_confirmed"), [(2, False), (5, False), (2, True)])
def test_worker_follows_a_leader_from_before_a_resume_only_if_it_is_confirmed(cluster, round_number, is_confirmed):
    """WRONG-96"""

    async def follow_leaders():
        connection = Connection(cluster.config, 0)
        connection._call_join = AsyncMock(side_effect=None if is_confirmed else UnavailableError("epoch 1 has ended"))
        for name, generation, record in (("new", 7, RECORDS[3]), ("old", 0, RECORDS[round_number])):
            announcement = Announcement(epoch=1, generation=generation, head=record.commit, placement=Placement())
            connection._leaders = {name: (announcement, Mock())}
            connection._follow_leader(name)
        await asyncio.sleep(0.05)
        await connection.transport.close()
        return connection

    connection = asyncio.run(follow_leaders())
    assert connection.announcement.head == RECORDS[3].commit
    assert isinstance(connection.error, IntegrityError) == is_confirmed


@pytest.mark.parametrize("has_joined", [False, True])
@pytest.mark.parametrize("is_discarded", [False, True])
def test_worker_that_learns_late_of_a_resume_stops_only_if_its_round_was_given_up(cluster, is_discarded, has_joined):
    """HANG-137"""

    async def answer_join(name, route, known, **options):
        if is_discarded and known == RECORDS[3].commit.id:
            raise RefusedError("forked", "another history")
        return Mock(commits=[RECORDS[5].commit])

    async def follow_leader():
        connection = Connection(cluster.config, 0)
        connection.transport.call = answer_join
        for generation, record in ((0, RECORDS[3]), (7, RECORDS[5])):
            announcement = Announcement(epoch=1, generation=generation, head=record.commit, placement=Placement())
            connection._leaders = {"leader": (announcement, Mock())}
            connection._follow_leader("leader")
            if has_joined and generation == 0:
                await connection.join_run()
        await asyncio.sleep(0.05)
        await connection.transport.close()
        return connection.error

    assert isinstance(asyncio.run(follow_leader()), IntegrityError) == (is_discarded and has_joined)


def test_sealed_contribution_is_included_although_its_second_upload_has_too_few_steps(tmp_path, monkeypatch):
    """WRONG-97"""
    (tmp_path / "sitecustomize.py").write_text(BLOCKED_COMMIT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    marker = tmp_path / "blocked"

    def refuse_second_upload():
        wait_until(marker.exists)
        try:
            path = cluster.config.path
            path.write_text(path.read_text().replace("min_local_steps = 1", "min_local_steps = 8"))
            wait_until(
                lambda: any(
                    status and status.accepted and status.accepted.membership.pacing.min_local_steps == 8
                    for status in client.get_replica_statuses().values()
                )
            )
            cluster.processes["aggregator-0"].kill()
            cluster.start()
            wait_until(lambda: worker._uploader.refusal == "wrong-steps")
            time.sleep(0.5)
        finally:
            marker.unlink()

    run = RunSettings(rounds=9, local_steps=10, min_local_steps=1)
    with (
        start_array_cluster(tmp_path / "run", TENSORS, run) as cluster,
        Client(cluster.config.path) as client,
        ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
        ThreadPoolExecutor() as pool,
    ):
        fault = pool.submit(refuse_second_upload)
        worker.begin_round()
        outcome = worker.finish_round(2, 1.0)
        fault.result()
        assert outcome.is_included
        assert client.get_head().contributors == (0,)


def test_retry_of_a_held_slice_succeeds_after_min_local_steps_is_raised(tmp_path, monkeypatch):
    """WRONG-203: worker 0 repeats its upload, as after a lost acknowledgement, while the round waits for worker 1."""
    send_slice = Uploader._send_slice
    refusals = []

    async def send_twice(uploader, name, header, index, payload):
        await send_slice(uploader, name, header, index, payload)
        if header.steps == 2 and not refusals:
            path.write_text(path.read_text().replace("min_local_steps = 1", "min_local_steps = 8"))
            # Another contribution is a `duplicate`, and is retried, until the aggregator has the new minimum.
            await send_slice(Uploader(uploader._connection), name, replace(header, nonce="other"), index, payload)
            await send_slice(uploader, name, header, index, payload)
            refusals.append(uploader.refusal)

    def train_round(worker, step_count):
        worker.begin_round()
        return worker.finish_round(step_count, 1.0)

    monkeypatch.setattr(Uploader, "_send_slice", send_twice)
    run = RunSettings(rounds=9, local_steps=10, min_local_steps=1, quorum=2)
    with (
        ThreadPoolExecutor() as pool,
        start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster,
        ArrayWorker(TENSORS, path := cluster.config.path, index=0) as first,
        ArrayWorker(TENSORS, path, index=1) as second,
    ):
        outcome = pool.submit(train_round, first, 2)
        wait_until(lambda: refusals or outcome.done())
        assert train_round(second, 10).is_included
        assert outcome.result().is_included


def test_worker_prefers_the_leader_of_a_new_etcd_cluster_to_a_higher_epoch(cluster):
    """HANG-191"""

    async def follow_leaders():
        connection = Connection(cluster.config, 0)
        for sequence, (name, epoch) in enumerate([("old", 900), ("new", 2)]):
            collector = MagicMock(failure=None, **{"state.deadline_at": None})
            collector._term.configure_mock(epoch=epoch, run=MagicMock(head=RECORDS[3], generation=0))
            collector._term.log.registered_id = LogId(0, sequence, name)
            connection._leaders[name] = Collector.get_announcement(collector, 0), Mock()
            connection._follow_leader(name)
        await connection.transport.close()
        return connection.announcement

    assert asyncio.run(follow_leaders()).epoch == 2
