"""Once a replica on a second host is confirmed, it stays in the membership, and no round commits without it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from pullpush.config import Config, RunSettings
from pullpush.file_versions import read_file_versions
from pullpush.launcher.deploy.file_submission import record_cluster_file
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.membership import Membership
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.service import Coordinator
from pullpush.server.coordinator.term import Term


@pytest.fixture
def config(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=1, use_etcd=True) as cluster:
        record_cluster_file(cluster.config)
        yield cluster.config


@pytest.fixture
def store_on_majority(monkeypatch):
    monkeypatch.setattr(ReplicaGroup, "store_on_majority", mock := AsyncMock())
    return mock


def run_with_term(config, scenario):
    async def run_scenario():
        service = Coordinator(config, "coordinator-0")
        membership = service.transport.known_servers.apply_moves(replace(Membership.from_config(config), version=1))
        run = SimpleNamespace(membership=membership, head=SimpleNamespace(membership=membership, previous_replicas=()))
        run.generation = 0
        term = Term(service=service, log=None, replicas=ReplicaGroup(service.transport), source=None, epoch=1, run=run)
        try:
            await term.start(membership)
            await scenario(term)
        finally:
            await service.transport.close()
            await service._log._client.aclose()

    asyncio.run(run_scenario())


def add_host(membership):
    replica = next(spec for spec in membership.servers if spec.role == "replica")
    return replace(membership, servers=(*membership.servers, replace(replica, name="replica-9", host="127.0.0.9")))


def test_attempt_that_was_sealed_before_the_addition_is_not_committed(config, store_on_majority):
    async def add_during_attempt(term):
        sealed = term.membership
        await term.change_membership(lambda old: replace(old, has_default_quorum=not old.has_default_quorum))
        assert term.begin_commit(sealed)
        term.end_commit()

        async def check_refusal(*arguments):
            assert not term.begin_commit(sealed)

        store_on_majority.side_effect = check_refusal
        await term.change_membership(add_host)
        assert not term.begin_commit(sealed)
        assert term.begin_commit(term.membership)

    run_with_term(config, add_during_attempt)


def test_addition_waits_for_the_commit_in_progress_and_delays_no_other_change(config, store_on_majority):
    async def add_during_commit(term):
        assert term.begin_commit(term.membership)
        addition = asyncio.create_task(term.change_membership(add_host))
        await asyncio.sleep(0)
        other = await term.change_membership(lambda old: replace(old, has_default_quorum=not old.has_default_quorum))
        assert "replica-9" not in other.list_replica_servers()
        assert not addition.done()
        term.end_commit()
        assert "replica-9" in (await addition).list_replica_servers()

    run_with_term(config, add_during_commit)


def test_coordinator_does_not_submit_a_cluster_file_that_has_changed_since_it_was_loaded(config, store_on_majority):
    async def submit_outdated_file(term):
        replace(config.document, servers=add_host(config.document).servers).save(config.path)
        record_cluster_file(Config.load(config.path))
        versions = read_file_versions(config)
        known = term.service.transport.known_servers
        known.reload_files(known.file_config)  # The versions are reloaded independently of the cluster file.
        await term.service._membership_requests._submit_own_file(AsyncMock())
        assert read_file_versions(config) == versions

    run_with_term(config, submit_outdated_file)
