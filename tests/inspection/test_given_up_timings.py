"""The timings of rounds that `resume` gave up do not pass for those of the committed rounds. WRONG-83."""

import shutil

from harness.clusters import start_array_cluster
from pullpush import Client
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import list_replica_stores
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, commit_round


def test_timings_of_a_given_up_round_are_left_out(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1)) as cluster:
        first, second, absent = list_replica_stores(cluster.config)
        commit_round(cluster)
        [given_up] = wait_until(first.read_timings)
        cluster.stop()
        for store in (first, second):
            shutil.rmtree(store.directory)
        for name in cluster.processes.keys() - {absent.directory.name}:
            cluster.processes[name].start()
        with Client(cluster.config.path) as client:
            wait_until(
                lambda: sum(status.is_loaded for status in client.get_replica_statuses().values() if status) == 2
            )
            client.resume(0)
            commit_round(cluster)
            [committed] = wait_until(second.read_timings)
            for store in (first, second):  # As if copied from the absent replica.
                store.append_timings(given_up)
            assert client.get_timings() == [committed]
