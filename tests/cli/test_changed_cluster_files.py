"""Servers that run with another cluster file than their peers do not hold up the run."""

import asyncio
import shutil
import time

from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.inspection.server_health import probe_servers
from pullpush.launcher.deploy.file_submission import record_cluster_file, submit_cluster_file
from pullpush.launcher.deploy.member_check import find_member_problems
from pullpush.launcher.deploy.preflight import run_checks
from pullpush.launcher.etcd.command import get_peer_url
from pullpush.launcher.topology import create_server_process
from pullpush.protocol.server_list import ServerList
from pullpush.server.replica.peer_discovery import DISCOVERY_SECONDS
from pullpush.storage.store import Store
from pullpush.transport.certificate_authority import create_credentials
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import (
    TENSORS,
    check_run_continues,
    cluster,  # noqa: F401
    commit_round,
    read_head,
    start_all_except,
    wait_for_message,
)
from tests.cli.test_stale_servers import save_variant, start_variant, wait_for_leader

# ruff: noqa: F811


def test_leader_with_an_outdated_cluster_file_reaches_an_added_replica(cluster):
    for server in cluster.config.get_servers("coordinator"):
        cluster.processes[server.name].kill()
    old_run = replace(cluster.config.run, data_directory="old-data")
    start_variant(cluster, save_variant(cluster, "old.toml", run=old_run), "coordinator-0")
    wait_for_leader(cluster, lambda status: status.head)
    added = replace(cluster.config.servers["replica-2"], name="replica-3", port=cluster._ports.allocate_port())
    config = save_variant(cluster, "cluster.toml", servers=(*cluster.config.document.servers, added))
    assert submit_cluster_file(config).membership
    create_credentials(config)
    cluster.processes[added.name] = create_server_process(config, added.name, config.resolve_path("added.log"))
    cluster.processes[added.name].start()
    wait_until(lambda: commit_round(cluster) and added.name in read_head(cluster).membership.replicas)
    cluster.processes["replica-0"].kill()
    check_run_continues(cluster, read_head(cluster))


def test_check_reports_etcd_voters_and_replicas_that_the_cluster_file_lacks(cluster):
    def list_errors(config):
        return " ".join(finding.message for finding in run_checks(config) if finding.level == "error")

    assert not list_errors(cluster.config)
    servers = tuple(spec for spec in cluster.config.document.servers if spec.name not in ("etcd-2", "replica-2"))
    errors = list_errors(save_variant(cluster, "operator.toml", servers=servers))
    assert f"etcd's quorum still counts {get_peer_url(cluster.config.servers['etcd-2'])}" in errors
    assert "membership differs" in errors
    assert "stores its rounds on replica-0, replica-1, replica-2" in errors


def test_check_reports_another_membership_before_the_replicas_have_adopted_its_servers(cluster):
    health = asyncio.run(probe_servers(cluster.config))
    for name, status in health.replicas.items():
        health.replicas[name] = replace(status, server_list=ServerList(authority=status.server_list.authority))
    servers = tuple(spec for spec in cluster.config.document.servers if spec.name != "replica-2")
    problems = find_member_problems(save_variant(cluster, "operator.toml", servers=servers), health)
    assert "membership differs" in " ".join(problems)
    assert not list(find_member_problems(cluster.config, health))


def test_old_disks_and_the_replaced_host_follow_the_replacement_that_holds_later_rounds(tmp_path):
    """LOSS-22"""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9)) as cluster:
        commit_round(cluster)
        cluster.stop()
        for name in ("data", "credentials"):
            shutil.copytree(tmp_path / name, tmp_path / f"{name}-image")
        old_document = cluster.config.document
        moved = replace(cluster.config.servers["replica-0"], port=cluster._ports.allocate_port())
        servers = tuple(moved if spec.name == moved.name else spec for spec in old_document.servers)
        run = replace(cluster.config.run, data_directory="new-data", credentials_directory="new-credentials")
        record_cluster_file(save_variant(cluster, "cluster.toml", servers=servers))
        shutil.copytree(tmp_path / "credentials", tmp_path / "new-credentials")
        start_variant(cluster, save_variant(cluster, "new.toml", servers=servers, run=run), "replica-0")
        start_all_except(cluster, "replica-0")
        commit_round(cluster)
        head = read_head(cluster)
        wait_until(lambda: Store(tmp_path / "new-data/replica-0").find_last_round() == head.round)

        for name in cluster.config.servers:
            cluster.processes[name].kill()
        for name in ("data", "credentials"):
            shutil.rmtree(tmp_path / name)
            (tmp_path / f"{name}-image").rename(tmp_path / name)
        old_document.save(cluster.config.path)
        cluster.processes["replica-0"].start()
        wait_for_message(cluster, "replica-0", "waiting for replica-1")
        time.sleep(DISCOVERY_SECONDS)  # The replacement does not know this host's address.
        start_all_except(cluster)
        assert read_head(cluster) == head
        wait_for_message(cluster, "replica-0", "has another address for replica-0")
        check_run_continues(cluster, head)


def test_check_uses_the_default_quorum_that_the_run_keeps_after_workers_were_added(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9), worker_count=8) as cluster:
        read_head(cluster)
        [group] = cluster.config.document.workers
        workers = (group, replace(group, site="b", count=1), replace(group, site="c", count=1))
        for quorum, expected_quorum in ((None, 6), (4, 4)):
            run = replace(cluster.config.run, quorum=quorum)
            config = save_variant(cluster, "operator.toml", workers=workers, run=run)
            assert config.quorum == 4
            messages = " ".join(finding.message for finding in run_checks(config))
            assert f"2 workers for a quorum of {expected_quorum}" in messages
