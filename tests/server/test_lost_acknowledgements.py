"""A record or an acknowledgement that was delayed across a loss of the log or of a disk does not count."""

import asyncio
import errno
import shutil
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from pullpush.config import RunSettings
from pullpush.errors import RefusedError, UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.log_id import NO_LOG_ID
from pullpush.protocol.membership import Ballot
from pullpush.protocol.messages import Acknowledgement, CommitRequest
from pullpush.protocol.records import Resumption
from pullpush.server.commit_log.sqlite import SqliteLog
from pullpush.server.coordinator.commit import commit_record
from pullpush.server.coordinator.recovery import recover_run
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.replica import membership_register
from pullpush.server.replica.service import Replica
from pullpush.storage.store import Store

STORED_RUN = Store(Path(__file__).parents[1] / "inspection" / "stored_run")
PARENT, RECORD = map(STORED_RUN.read_record, (5, 6))


@pytest.fixture
def config(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=20) as cluster:
        yield cluster.config


def run_with_replica(config, scenario):
    """Gives `scenario` a ready replica that has stored PARENT and prepared RECORD. Returns its last stored round."""
    store = Store(config.get_data_directory("replica-0"))
    shutil.copytree(STORED_RUN.directory, store.directory)
    store.get_path(RECORD.round, "record").unlink()

    async def run_scenario():
        replica = Replica(config, "replica-0")
        await replica._chain.load()
        replica._state.is_ready = True
        try:
            await scenario(replica)
        finally:
            await replica.transport.close()

    asyncio.run(run_scenario())
    return store.find_last_round()


def test_restored_head_does_not_confirm_a_paused_leaders_record_that_the_log_lost(config):
    async def deliver_late_commit(replica):
        await replica._handle_log_outage(None, None)
        epoch = await replica._log.acquire_leadership("coordinator-1", set())
        await replica._log.swap_head(epoch, None, PARENT)
        await replica._handle_commit(None, CommitRequest(PARENT, NO_LOG_ID))
        with pytest.raises(RefusedError, match="no longer has round 6"):
            await replica._handle_commit(None, CommitRequest(RECORD, NO_LOG_ID))

    assert run_with_replica(config, deliver_late_commit) == PARENT.round


def test_replica_does_not_store_a_head_that_it_read_before_the_log_was_rolled_back(config):
    async def synchronize_across_outage(replica):
        async def read_head_before_outage():
            await replica._handle_log_outage(None, None)
            return RECORD

        replica._log.read_head = read_head_before_outage
        with pytest.raises(UnavailableError, match="may have lost round 6"):
            await replica._follower._synchronize_chain()

    assert run_with_replica(config, synchronize_across_outage) == PARENT.round


@pytest.mark.parametrize("loss_count", [1, 2, 3])
def test_acknowledgement_of_a_replica_that_then_loses_its_disk_does_not_make_a_majority(config, loss_count):
    """In each of `loss_count` passes, one replica loses its disk after its acknowledgement and before the other's."""
    holders = set()
    call_counts = Counter()
    restart_counts = Counter()

    class Transport:
        async def call(self, name, *arguments, **options):
            if name == "replica-2":
                raise UnavailableError("replica-2 is unreachable")
            pass_index = call_counts[name]
            lost_name = f"replica-{pass_index % 2}"
            if pass_index < loss_count and name != lost_name:
                while call_counts[lost_name] == pass_index:
                    await asyncio.sleep(0)
                holders.remove(lost_name)
                restart_counts[lost_name] += 1
            holders.add(name)
            call_counts[name] += 1
            return Acknowledgement(f"{name}-{restart_counts[name]}")

    async def commit():
        log = SqliteLog(config.resolve_path("log.sqlite"))
        epoch = await log.acquire_leadership("coordinator-0", set())
        await commit_record(config, log, ReplicaGroup(Transport()), epoch, None, RECORD)

    asyncio.run(commit())
    assert holders == {"replica-0", "replica-1"}


def test_cancelled_recovery_ends_although_a_read_fails_at_the_same_time(config):
    """A coordinator whose lease has ended would otherwise go on recovering, and lead without one."""

    async def cancel_recovery():
        has_started = asyncio.Event()

        async def fail_when_cancelled(**options):
            has_started.set()
            try:
                await asyncio.Future()
            except asyncio.CancelledError:
                raise UnavailableError("the connection was closed") from None

        log = SimpleNamespace(read_state=fail_when_cancelled)
        task = asyncio.create_task(recover_run(config, log, None, SimpleNamespace(read_view=fail_when_cancelled), 1))
        await has_started.wait()
        task.cancel()
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(cancel_recovery())


@pytest.mark.parametrize("is_hold_first", [True, False])
def test_hold_that_is_delayed_past_its_release_is_not_stored(config, is_hold_first):
    async def deliver_during_catch_up(replica):
        resumption = Resumption(7, PARENT.round, 0, frozenset())
        handlers = [replica._handle_hold_head, replica._handle_release_head][:: 1 if is_hold_first else -1]
        async with replica._chain.lock:
            tasks = []
            for handler in handlers:
                tasks.append(asyncio.create_task(handler(None, resumption)))
                await asyncio.sleep(0.2)
        await asyncio.gather(*tasks, return_exceptions=True)
        assert replica._state.get_status().held_generations == ()

    run_with_replica(config, deliver_during_catch_up)


def test_promise_on_a_full_disk_holds_in_memory_and_leaves_the_problem_in_the_status(config, monkeypatch):
    async def promise_twice(replica):
        monkeypatch.setattr(membership_register, "write_checked", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        replica._state.problem = "cannot write"
        await replica._handle_promise(None, Ballot(2, 1, 0))
        with pytest.raises(RefusedError, match="has taken over"):
            await replica._handle_promise(None, Ballot(1, 9, 0))
        assert replica._state.get_status().problem == "cannot write"

    run_with_replica(config, promise_twice)
