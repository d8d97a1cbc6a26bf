"""No command reports success while an earlier round is on a minority of the replicas."""

import subprocess

import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import list_replica_stores
from tests.cli.commands import run_pullpush, start_pullpush, wait_until
from tests.inspection.commands import read_json, run_command
from tests.server.test_repair import TENSORS


@pytest.fixture
def cluster(tmp_path):
    """A finished run with stopped servers, whose head needs no file of round 2."""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=7, local_steps=1, snapshot_interval=4)) as cluster:
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            while worker.begin_round():
                worker.parameters += 1
                worker.finish_round(1, 1.0)
        wait_until(lambda: all(store.find_last_round() == 7 for store in list_replica_stores(cluster.config)))
        cluster.stop()
        yield cluster


def remove_aggregate(cluster, *indices):
    """Returns the path and the content of the last copy that it removes."""
    for index in indices:
        (path,) = list_replica_stores(cluster.config)[index].rounds_directory.glob("00000002.*.aggregate")
        content = path.read_bytes()
        path.unlink()
    return path, content


def test_verify_and_wait_pass_only_once_a_majority_has_every_round(cluster, tmp_path):
    remove_aggregate(cluster, 0, 1)
    with pytest.raises(pullpush.UnavailableError, match="only a minority of the replicas' directories has round 2"):
        run_command("verify", cluster.config.path)
    path, content = remove_aggregate(cluster, 2)
    path.write_bytes(bytes(len(content)))  # So that the other replicas cannot copy it yet.
    cluster.start()
    with start_pullpush("wait", cluster.config.path, stdout=subprocess.DEVNULL) as process:
        wait_until((tmp_path / "summary.json").exists)
        status = run_command("status", cluster.config.path)
        assert "still copying round 2" in status
        assert "only a minority of the replicas has round 2 so far; keep replica-2 running" in status
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(2)
        path.write_bytes(content)
        assert process.wait(120) == 0
    assert read_json("verify", cluster.config.path)["round"] == 7


def test_wait_exports_the_model_and_reports_a_lost_round_that_any_copy_restores(cluster, tmp_path):
    path, content = remove_aggregate(cluster, 0, 1, 2)
    cluster.start()
    assert "no replica has round 2" in run_pullpush("wait", cluster.config.path, expected_code=5).stderr
    assert (tmp_path / "model.safetensors").exists()
    path.write_bytes(content)
    stores = list_replica_stores(cluster.config)
    wait_until(lambda: all((store.rounds_directory / path.name).exists() for store in stores))
