"""HANG-1136: the removal of an added replica on a second host that never starts."""

import threading

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.launcher.deploy.file_submission import record_cluster_file, submit_cluster_file
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, commit_round
from tests.cli.test_stale_servers import SPARE_HOST, read_status, save_variant


class PendingEditError(Exception):
    """No leader has confirmed the edit."""


@pytest.mark.xfail(strict=True, raises=PendingEditError, reason="HANG-1136: recovery waits for the second host")
def test_added_replica_is_removed_after_a_restart_of_the_leader(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9), use_etcd=True) as cluster:
        record_cluster_file(cluster.config)
        assert commit_round(cluster) == 1
        servers = cluster.config.document.servers
        added = replace(cluster.config.servers["replica-0"], name="replica-9", host=SPARE_HOST, port=1)
        config = save_variant(cluster, "cluster.toml", servers=(*servers, added))
        wait_until(lambda: submit_cluster_file(config).membership)
        threading.Thread(target=commit_round, args=(cluster,), daemon=True).start()
        wait_until(lambda: (status := read_status(cluster)) and "replica-9 to store round 2" in status.reason)
        for spec in cluster.config.get_servers("coordinator"):
            cluster.processes[spec.name].kill()
            cluster.processes[spec.name].start()
        if submit_cluster_file(save_variant(cluster, "cluster.toml", servers=servers)).membership is None:
            raise PendingEditError
