"""`status` follows the committed state, and never shows an older round than was committed before it was called."""

import pytest
from msgspec.structs import replace

from harness.faults import defects
from harness.faults.cluster import FaultCluster
from pullpush import Client, UnavailableError
from pullpush.config import Config
from pullpush.inspection.overview import read_overview
from pullpush.inspection.run_files import RunFiles
from pullpush.launcher.local.local_cluster import has_stored_final_round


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


@pytest.mark.xfail(strict=True, reason="WRONG-20: `status` counts the majority by the cluster file")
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
