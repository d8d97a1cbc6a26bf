"""Runs that the released revisions stored resume, and get a committed membership.

Each archive has the cluster file, the initial model and the data directory of `pullpush run --workers 2 --rounds 9`,
which was stopped. The credentials and etcd's disks are left out. That of f832a16 used etcd. That of 744cd1b started
on SQLite with a quorum of 1, and got etcd and a quorum of 2 after round 1.
"""

import contextlib
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from pullpush import ArrayWorker, Client
from pullpush.config import Config
from pullpush.launcher.local.local_cluster import LocalCluster, list_replica_stores
from pullpush.transport.certificate_authority import create_credentials
from tests.cli.commands import run_pullpush
from tests.cli.test_etcd_member import TENSORS
from tests.cli.test_former_hosts import rename_hosts
from tests.cli.test_unlisted_rounds import check_waiting, start_bundle


def extract_run(revision, directory):
    with tarfile.open(Path(__file__).with_name("released_runs") / f"{revision}.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    config = Config.load(directory / "cluster.toml")
    create_credentials(config)
    return config


def commit_round(config):
    def contribute(index):
        with ArrayWorker(TENSORS, config.path, index=index) as worker:
            worker.begin_round()
            worker.parameters += 1
            assert worker.finish_round(500, 1.0).is_included

    with ThreadPoolExecutor() as pool:
        list(pool.map(contribute, range(config.worker_count)))


@pytest.mark.parametrize(
    ("revision", "last_round"),
    [("0028d99", 2), ("f832a16", 2), ("744cd1b", 3), ("1dbcb5c", 2), ("881f67f", 2), ("9d8ada15", 2), ("e61b7881", 2)],
)
def test_stored_run_resumes_and_takes_a_change(tmp_path, revision, last_round):
    config = extract_run(revision, tmp_path)
    stored_files = {path: path.read_bytes() for path in tmp_path.glob("data/*/rounds/*.record")}
    stored_head = list_replica_stores(config)[0].read_record(last_round)
    with LocalCluster.resume(config) as cluster, Client(config.path, timeout_seconds=180) as client:
        cluster.start()
        membership = client.get_membership()
        assert (membership.quorum, membership.roster.hosts) == (2, ("worker-0", "worker-1"))
        assert [spec.address for spec in membership.servers] == [
            spec.address for spec in cluster.config.servers.values()
        ]
        commit_round(config)
        document = cluster.config.document
        replace(document, run=replace(document.run, min_local_steps=7)).save(config.path)
        assert "The run has applied this file" in run_pullpush("init", config.path).stdout
        commit_round(config)
        records = list(client.verify())
    assert records[last_round] == stored_head
    assert [record.membership.pacing.min_local_steps for record in records[last_round + 1 :]] == [None, 7]
    assert {path: path.read_bytes() for path in stored_files} == stored_files


@pytest.mark.parametrize("was_moved_earlier", [False, True])
def test_stored_run_that_moves_waits_for_its_directories(tmp_path, was_moved_earlier):
    """LOSS-30, for a move that comes with the upgrade, and for one that the earlier release's `init` recorded."""
    with LocalCluster.resume(extract_run("0028d99", tmp_path / "run")) as cluster, contextlib.ExitStack() as stack:
        path = cluster.config.path
        (path.parent / "credentials/versions").unlink()
        data_directory = (path.parent / "data").rename(tmp_path / "disk")
        if was_moved_earlier:
            (path.parent / "credentials/former-hosts.json").write_text('[["127.0.0.1"]]')
        else:
            (path.parent / "credentials/run.id").write_text("of the earlier release")
        rename_hosts(path, "127.0.0.1", "127.0.0.2")
        bundle = path.parent / "bundles/127.0.0.2"
        client = stack.enter_context(Client(path, timeout_seconds=180))
        with start_bundle(bundle):
            check_waiting(client, "may have rounds on")
        shutil.rmtree(bundle / "data")
        data_directory.rename(bundle / "data")
        with start_bundle(bundle):
            assert client.get_head().round == 2
