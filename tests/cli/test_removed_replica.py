"""WRONG-115: `status` and `check` name a removed replica for as long as the run counts it."""

import json

import pytest

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from tests.cli.commands import run_pullpush, wait_until
from tests.cli.test_etcd_member import TENSORS, commit_round
from tests.cli.test_stale_servers import remove_server


@pytest.mark.parametrize("is_finished", [False, True])
def test_removed_replica_is_listed_until_its_removal_commits(tmp_path, is_finished):
    def is_listed():
        return "replica-2" in json.loads(run_pullpush("status", path, "--json").stdout)["replicas"]

    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1 if is_finished else 1000)) as cluster:
        path = cluster.config.path
        commit_round(cluster)
        remove_server(cluster, "replica-2")
        assert is_listed()
        assert "stores its rounds on" in run_pullpush("check", path, expected_code=1).stdout
        cluster.processes["replica-2"].kill()
        text = run_pullpush("status", path).stdout
        assert "Unreachable replica-2" in text
        assert "the run still counts replica-2" in text
        if not is_finished:
            wait_until(lambda: commit_round(cluster) and not is_listed())
