"""A slow replica is neither flooded nor made to start its work again for good."""

import asyncio
from unittest.mock import Mock

from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol import routes
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.server.coordinator import replica_group
from pullpush.storage.replica_source import ReplicaSource


def test_unanswered_status_calls_to_one_replica_are_bounded(tmp_path):
    slow_calls = []

    async def call(name, *arguments):
        if name == "replica-0":
            slow_calls.append(name)
            await asyncio.Future()
        return ReplicaStatus(None, True, None, 0)

    async def read_views(config):
        replicas = {spec.name: spec for spec in config.get_servers("replica")}
        source = ReplicaSource(Mock(config=config, call=call, reported_replicas={}, get_replicas=lambda: replicas))
        for _ in range(50):
            assert (await source.read_view(is_enough=ReplicaView.has_majority)).has_majority()

    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=2) as cluster:
        asyncio.run(read_views(cluster.config))
    assert len(slow_calls) < 10


def test_preparation_that_takes_longer_than_the_call_timeout_completes(monkeypatch):
    monkeypatch.setattr(replica_group, "CALL_TIMEOUT_SECONDS", 0.05)
    timeouts = []

    async def call(name, route, message, idle_seconds):
        if idle_seconds >= 0.15:
            return "prepared"
        timeouts.append(idle_seconds)
        assert len(timeouts) < 10
        await asyncio.sleep(idle_seconds + 0.01)
        raise UnavailableError(f"{name} is unreachable: Timeout on reading data from socket")

    async def prepare_twice():
        group = replica_group.ReplicaGroup(Mock(call=call))
        return [await group.call_majority(ReplicaSets.from_names(["replica-0"]), routes.PREPARE, str) for _ in range(2)]

    assert asyncio.run(asyncio.wait_for(prepare_twice(), 20)) == ["prepared"] * 2
    assert timeouts == [0.05, 0.1]
