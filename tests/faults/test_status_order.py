"""`status` follows the committed state, and never shows an older round than was committed before it was called."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from harness.faults import defects
from harness.faults.cluster import FaultCluster
from pullpush import Client, UnavailableError
from pullpush.config import Config
from pullpush.inspection.overview import read_overview
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.local.local_cluster import has_stored_final_round
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.coordinator.service import Coordinator


def test_deposed_leader_reports_no_old_round(tmp_path):
    with (
        FaultCluster(tmp_path, workers_per_site=1, defects=[defects.delay_stepping_down]) as cluster,
        Client(cluster.config.path) as client,
    ):
        cluster.start("coordinator-0", *cluster.get_names("etcd", "replica", "aggregator", "reader"))
        cluster.get_leader()
        cluster.pause("coordinator-0")
        cluster.start("coordinator-1", *cluster.get_names("worker"))
        cluster.wait_for_rounds(3)
        cluster.kill("coordinator-1")
        cluster.start("coordinator-0")
        with pytest.raises(UnavailableError, match="no coordinator leads"):
            client.get_status()


def test_finished_run_stays_finished_when_the_file_lists_replicas_that_never_joined(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, rounds=2) as cluster:
        cluster.start(*cluster.processes)
        cluster.wait_for_run_end()
        cluster.kill(*cluster.get_names("coordinator"))
        document = cluster.config.document
        path = cluster.config.resolve_path("edited.toml")
        replace(document, servers=(*document.servers, *map(cluster.create_replica, "abc"))).save(path)
        assert has_stored_final_round(Config.load(path))
        with Client(path) as client:
            assert read_overview(client, RunFiles(path, path))[0].state == "finished"


def test_leader_that_nothing_confirms_reports_no_head(tmp_path):
    async def read_status(config, is_leading):
        coordinator = Coordinator(config, "coordinator-0")
        coordinator._is_elected = True
        status = replace(await coordinator._handle_status(None, None), head="old head")
        leader = coordinator._leader = Mock(get_status=lambda: status, wait_for_exposed_head=AsyncMock())
        leader.term.config = config
        leader.term.source.read_view = AsyncMock(return_value=ReplicaView(config, {}))
        leader.term.log.is_leading = AsyncMock(side_effect=[is_leading])
        try:
            return await coordinator._handle_status(None, None)
        finally:
            await coordinator.transport.close()

    with FaultCluster(tmp_path, use_etcd=False) as cluster:
        assert asyncio.run(read_status(cluster.config, True)).head is None  # WRONG-82: the log may be a replaced one.
        assert asyncio.run(read_status(cluster.config, UnavailableError("no quorum"))).head is None
        with pytest.raises(UnavailableError, match="has ended"):
            asyncio.run(read_status(cluster.config, False))
