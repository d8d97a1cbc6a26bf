"""A host's certificate opens only the indices that the roster gives it, and its slices count only meanwhile."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.client.operations import call_leader
from pullpush.config import Config, RunSettings, SpareSpec, WorkerGroup
from pullpush.errors import RefusedError, RunFailedError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol import roster_changes, routes
from pullpush.protocol.messages import ContributionHeader
from pullpush.protocol.roster import Roster
from pullpush.server.coordinator.host_presence import CHECK_SECONDS, HostPresence
from pullpush.transport.budget import BASE_LIMITS
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.client import CONTRIBUTION_HEADER, Transport
from pullpush.transport.credentials import HOST_VARIABLE, Identity, get_host_identity
from pullpush.transport.peer_connection import WorkerAccounts
from tests.cli.commands import wait_until

TENSORS = {"weight": np.zeros(8, np.float32)}
LONG_HOST = "a" * 63 + "." + "b" * 63


@pytest.fixture
def config(tmp_path):
    """Workers 0 and 1 are on LONG_HOST, and worker 2 on host `2`. Each also has a certificate of release 0.2.3."""
    run = RunSettings(rounds=5, local_steps=1, quorum=2)
    algorithm = AlgorithmSettings(rule="mean", upload_bits=32, download_bits=32, outer_rate=1.0, outer_momentum=0.0)
    with LocalCluster.create(tmp_path, run, worker_count=3, algorithm=algorithm) as cluster:
        workers = WorkerGroup(host=LONG_HOST, site="a", count=2), WorkerGroup(host="2", site="a")
        document = replace(cluster.config.document, workers=workers, spares=(SpareSpec(host="spare"),))
        document.save(cluster.config.path)
        create_credentials(config := Config(document, cluster.config.path))
        pullpush.save_model(config.initial_model_path, TENSORS)
        cluster.start()
        yield config


def read_refusal(config, identity):
    async def call():
        transport = Transport(config, identity)
        try:
            await call_leader(transport, routes.ANNOUNCEMENT, None)
        except RefusedError as error:
            return error.reason
        finally:
            await transport.close()

    return asyncio.run(call())


def hand_over(client, index, host):
    client.change_membership(lambda old: replace(old, roster=roster_changes.hand_over_index(old.roster, index, host)))


def test_certificate_opens_only_the_indices_of_its_host(config):
    identities = [get_host_identity(LONG_HOST, 1), get_host_identity("2", 2), Identity("worker", "2")]
    with pullpush.Client(config, timeout_seconds=180) as client:
        client.get_membership()
        assert [read_refusal(config, identity) for identity in identities] == [None] * 3
        for host, index in ((LONG_HOST, 2), ("2", 0), ("spare", 2), ("2", 3)):
            assert read_refusal(config, get_host_identity(host, index)) == "unknown-worker"
        assert client.revoke("2") == {"2": [2]}
        assert [read_refusal(config, identity) for identity in identities] == [None, "revoked", "revoked"]
        hand_over(client, 2, "spare")
        assert read_refusal(config, get_host_identity("spare", 2)) is None
        assert [read_refusal(config, identity) for identity in identities] == [None, "revoked", "revoked"]


def test_bundle_with_only_the_certificates_of_indices_still_trains(config, tmp_path):
    ignored = shutil.ignore_patterns("host-*", "data")
    bundle = shutil.copytree(config.path.parent, tmp_path.with_name(f"{tmp_path.name}-bundle"), ignore=ignored)
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(contribute, pullpush.ArrayWorker(TENSORS, bundle / "cluster.toml", index=index), 1)
            for index in range(3)
        ]
        assert all(future.result() for future in futures)


def contribute(worker, value):
    with worker:
        worker.begin_round()
        worker.parameters += value
        return worker.finish_round(1, 1.0)


def test_update_of_the_former_host_is_replaced_in_the_open_round(config, monkeypatch):
    with pullpush.Client(config, timeout_seconds=180) as client, ThreadPoolExecutor() as pool:
        former = pool.submit(contribute, pullpush.ArrayWorker(TENSORS, config.path, index=2), 1000)
        wait_until(lambda: client.get_status().contribution_count == 1)
        hand_over(client, 2, "spare")
        assert client.get_status().contribution_count == 0
        with pytest.raises(RunFailedError, match="has moved from host 2 to host spare"):
            former.result()
        first = pool.submit(contribute, pullpush.ArrayWorker(TENSORS, config.path, index=0), 1)
        monkeypatch.setenv(HOST_VARIABLE, "spare")
        contribute(pullpush.ArrayWorker(TENSORS, config.path, index=2), 3)
        first.result()
        np.testing.assert_allclose(client.get_model(1)["weight"], 2, rtol=0.01)


def test_absence_counts_neither_reported_nor_frozen_time():
    roster = Roster(listed_hosts=("a", "a", "b"), takeover_seconds=10)
    presence = HostPresence(0)
    assert presence.count_absences(roster, {0, 1, 2}, 0) == presence.count_absences(roster, {0, 1, 2}, 1000) == set()
    for now in np.arange(1000, 1011, CHECK_SECONDS):
        presence.add_report(roster, ["a"], 0b101, now)
        vacant = presence.count_absences(roster, {0, 1, 2}, now)
    assert vacant == {1, 2}
    assert presence.count_absences(roster_changes.hand_over_index(roster, 1, "c"), {0, 1, 2}, 1012) == {2}
    assert (presence.list_reporting_hosts(1012), presence.list_reporting_hosts(1020)) == ({"a"}, set())


def test_budget_of_a_host_grows_with_its_indices():
    index_counts = {"gpu": 8}
    accounts = WorkerAccounts(lambda host: index_counts.get(host, 0))
    budget, spare_budget = (accounts.update_budget(get_host_identity(host)) for host in ("gpu", "spare"))
    for other in (budget, spare_budget):
        other.spend("log lines", 4 * BASE_LIMITS["log lines"].capacity)
    assert (budget.is_exhausted("log lines"), spare_budget.is_exhausted("log lines")) == (False, True)
    index_counts["gpu"] = 2
    assert accounts.update_budget(get_host_identity("gpu")).is_exhausted("log lines")


def test_host_cannot_add_a_refusal_to_another_index(config):
    async def upload_as_worker_0():
        transport = Transport(config, get_host_identity("spare", 0))
        fields = {"run_id": "", "parent_hash": "", "nonce": "", "train_seconds": 0, "projected_seconds": 0}
        headers = {CONTRIBUTION_HEADER: msgspec.json.encode(ContributionHeader(round=1, steps=1, **fields)).decode()}
        try:
            async with transport.request("aggregator-0", routes.CONTRIBUTE.get_path(0), b"x", headers=headers):
                pass
        finally:
            await transport.close()

    with pullpush.Client(config, timeout_seconds=180) as client, ThreadPoolExecutor() as pool:
        first = pool.submit(contribute, pullpush.ArrayWorker(TENSORS, config.path, index=1), 1)
        wait_until(lambda: client.get_status().contribution_count == 1)
        with pytest.raises(RefusedError, match="worker 0 belongs to host"):
            asyncio.run(upload_as_worker_0())
        contribute(pullpush.ArrayWorker(TENSORS, config.path, index=2), 1)
        first.result()
        assert client.get_head().refusals == {}
