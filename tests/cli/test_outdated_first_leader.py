"""WRONG-201: an outdated cluster file does not fix the settings of a new run."""

from msgspec.structs import replace

from pullpush import Client, save_model
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.topology import create_server_process
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, start_all_except
from tests.cli.test_stale_servers import read_status, save_variant


def test_coordinator_with_an_older_revision_leaves_round_0_to_another(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=6, revision=2), worker_count=1, use_etcd=True) as cluster:
        config = cluster.config
        save_model(config.initial_model_path, TENSORS)
        outdated = save_variant(cluster, "outdated.toml", run=replace(config.run, rounds=3, revision=1))
        name, *other_names = (server.name for server in config.get_servers("coordinator"))
        cluster.processes[name] = create_server_process(outdated, name, cluster.log_directory / "outdated.log")
        start_all_except(cluster, *other_names)
        status = wait_until(
            lambda: (status := read_status(cluster)) and (status.head or "run.revision = 1" in status.reason) and status
        )
        assert status.head is None
        cluster.processes[other_names[0]].start()
        with Client(config.path, timeout_seconds=180) as client:
            assert client.get_head().manifest.settings["run.rounds"] == 6
