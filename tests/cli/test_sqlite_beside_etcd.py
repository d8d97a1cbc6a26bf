"""Servers with a cluster file from before the run had etcd never commit through SQLite beside it."""

import pytest

from pullpush.launcher.topology import create_server_process
from pullpush.protocol import routes
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.commit_log.sqlite import SqliteLog
from pullpush.server.coordinator.log_registration import is_log_registered
from tests.cli.commands import wait_until
from tests.cli.test_etcd_identity import call_server
from tests.cli.test_etcd_member import (
    MEMBER_NAMES,
    check_run_continues,
    cluster,  # noqa: F401
    commit_round,
    read_head,
    start_all_except,
    wait_for_message,
)
from tests.cli.test_stale_servers import save_variant

# ruff: noqa: F811


def save_without_etcd(cluster, file_name, *removed_names):
    removed_names += MEMBER_NAMES
    servers = tuple(spec for spec in cluster.config.document.servers if spec.name not in removed_names)
    return save_variant(cluster, file_name, servers=servers)


def test_host_with_a_cluster_file_from_before_etcd_takes_no_part(cluster):
    head = read_head(cluster)
    old_config = save_without_etcd(cluster, "old.toml", "replica-1", "replica-2", "coordinator-1", "coordinator-2")
    names = ("replica-0", "coordinator-0")
    for name in names:
        cluster.processes[name].kill()
        process = create_server_process(old_config, name, old_config.resolve_path(f"old-{name}.log"))
        cluster.processes[f"old-{name}"] = process
        process.start()
    check_run_continues(cluster, head)

    def read_decided_status():
        status = call_server(cluster, "replica-0", routes.REPLICA_STATUS)
        has_caught_up = status and status.head_round > head.round
        return has_caught_up and (status.is_ready or "no etcd member" in (status.problem or "")) and status

    assert not wait_until(read_decided_status).is_ready
    wait_for_message(cluster, "old-coordinator-0", "not leading: the commit log of replica-")

    for name in names:
        cluster.processes.pop(f"old-{name}").kill()
    start_all_except(cluster)
    wait_until(lambda: (status := read_decided_status()) and status.is_ready)
    commit_round(cluster)


def test_sqlite_leader_does_not_recover_under_the_id_of_an_etcd_cluster(cluster, tmp_path):
    status = ReplicaStatus(head=None, is_ready=True, problem=None, free_bytes=0, log_id=LogId(0, 1, "7"))
    with pytest.raises(DeposedError, match="the commit log of replica-1 is etcd"):
        is_log_registered(SqliteLog(tmp_path / "log.sqlite"), ReplicaView(cluster.config, {"replica-1": status}))


def test_run_continues_once_every_cluster_file_has_removed_etcd(cluster):
    head = read_head(cluster)
    names = [name for name, spec in cluster.config.servers.items() if spec.role in ("coordinator", "replica")]
    save_without_etcd(cluster, "cluster.toml")
    wait_until(lambda: not any(cluster.processes[name].is_running for name in names))
    start_all_except(cluster, *MEMBER_NAMES)
    check_run_continues(cluster, head)
