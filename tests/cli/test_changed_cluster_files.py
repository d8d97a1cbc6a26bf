"""Servers that run with another cluster file than their peers do not hold up the run."""

import shutil
import time

from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.launcher.deploy.preflight import run_checks
from pullpush.launcher.etcd.command import get_peer_url
from pullpush.launcher.topology import create_server_process
from pullpush.protocol import routes
from pullpush.server.replica.introductions import INTRODUCTION_SECONDS
from pullpush.storage.store import Store
from tests.cli.commands import wait_until
from tests.cli.test_etcd_identity import call_server
from tests.cli.test_etcd_member import (
    MEMBER_NAMES,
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


def test_servers_on_sqlite_restart_on_etcd_once_the_cluster_file_has_it(cluster):
    document = cluster.config.document
    names = [server.name for server in document.servers if server.role in ("coordinator", "replica")]
    cluster.stop()
    save_variant(cluster, "cluster.toml", servers=tuple(spec for spec in document.servers if spec.role != "etcd"))
    start_all_except(cluster, *MEMBER_NAMES)
    commit_round(cluster)
    head = read_head(cluster)
    document.save(cluster.config.path)
    wait_until(lambda: not any(cluster.processes[name].is_running for name in names))
    start_all_except(cluster)
    check_run_continues(cluster, head)


def test_leader_with_an_outdated_cluster_file_gives_up_the_lead(cluster):
    for server in cluster.config.get_servers("coordinator"):
        cluster.processes[server.name].kill()
    old_run, new_run = (replace(cluster.config.run, revision=revision) for revision in (1, 2))
    start_variant(cluster, save_variant(cluster, "old.toml", run=old_run), "coordinator-0")
    save_variant(cluster, "cluster.toml", run=new_run)
    assert commit_round(cluster) == 2
    cluster.processes["coordinator-1"].start()
    wait_for_leader(cluster, lambda status: status.leader == "coordinator-1")
    assert commit_round(cluster) == 3


def test_check_reports_etcd_voters_and_replicas_that_the_cluster_file_lacks(cluster):
    def list_errors(config):
        return " ".join(finding.message for finding in run_checks(config) if finding.level == "error")

    assert not list_errors(cluster.config)
    servers = tuple(spec for spec in cluster.config.document.servers if spec.name not in ("etcd-2", "replica-2"))
    errors = list_errors(save_variant(cluster, "operator.toml", servers=servers))
    assert f"etcd's quorum still counts {get_peer_url(cluster.config.servers['etcd-2'])}" in errors
    assert "lists other etcd members" in errors
    assert "stores its rounds on replica-0, replica-1, replica-2" in errors


def test_old_disks_and_the_replaced_host_wait_for_the_replacement_that_holds_later_rounds(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9)) as cluster:
        commit_round(cluster)
        cluster.stop()
        shutil.copytree(tmp_path / "data", tmp_path / "image")
        old_document = cluster.config.document
        moved = replace(cluster.config.servers["replica-0"], port=cluster._ports.allocate_port())
        servers = tuple(moved if spec.name == moved.name else spec for spec in old_document.servers)
        run = replace(cluster.config.run, data_directory="new-data")
        new_document = save_variant(cluster, "cluster.toml", servers=servers).document
        start_variant(cluster, save_variant(cluster, "new.toml", servers=servers, run=run), "replica-0")
        start_all_except(cluster, "replica-0")
        commit_round(cluster)
        head = read_head(cluster)
        wait_until(lambda: Store(tmp_path / "new-data/replica-0").find_last_round() == head.round)

        for name in cluster.config.servers:
            cluster.processes[name].kill()
        shutil.rmtree(tmp_path / "data")
        (tmp_path / "image").rename(tmp_path / "data")
        old_document.save(cluster.config.path)
        cluster.processes["replica-0"].start()
        wait_for_message(cluster, "replica-0", "waiting for replica-1")
        time.sleep(INTRODUCTION_SECONDS)  # The replacement does not know this host's address.
        start_all_except(cluster)

        def list_decided_statuses():
            statuses = [call_server(cluster, f"replica-{index}", routes.REPLICA_STATUS) for index in range(3)]
            has_decided = all(
                status and (status.is_ready or str(moved.port) in (status.problem or "")) for status in statuses
            )
            return has_decided and statuses

        assert not any(status.is_ready for status in wait_until(list_decided_statuses))
        cluster.processes["replica-0"].kill()
        new_document.save(cluster.config.path)
        check_run_continues(cluster, head)


def test_outdated_leader_leads_again_if_the_coordinator_with_the_newer_file_cannot(cluster):
    for server in cluster.config.get_servers("coordinator"):
        cluster.processes[server.name].kill()
    old_run, new_run = (replace(cluster.config.run, revision=revision) for revision in (1, 2))
    start_variant(cluster, save_variant(cluster, "old.toml", run=old_run), "coordinator-0")
    save_variant(cluster, "cluster.toml", run=new_run)
    assert commit_round(cluster) == 2
    edited = save_variant(cluster, "edited.toml", run=replace(new_run, rounds=200))
    cluster.processes["edited"] = create_server_process(edited, "coordinator-1", edited.resolve_path("edited.log"))
    cluster.processes["edited"].start()
    wait_for_message(cluster, "variant", "lower run.revision")
    wait_for_leader(cluster, lambda status: status.leader == "coordinator-0" and status.head)
    assert commit_round(cluster) == 3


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
