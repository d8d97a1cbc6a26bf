"""A reader that a majority answers at once does not flood the remaining replica."""

import asyncio
from unittest.mock import Mock

from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaView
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
