"""Servers with a cluster file from before the run had etcd never commit through SQLite beside it."""

import pytest
from msgspec.structs import replace

from pullpush.config import Config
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
    read_head,
    read_log,
)
from tests.cli.test_stale_servers import save_variant, wait_for_leader

# ruff: noqa: F811


def save_without_etcd(cluster, file_name, *removed_names):
    removed_names += MEMBER_NAMES
    servers = tuple(spec for spec in cluster.config.document.servers if spec.name not in removed_names)
    return save_variant(cluster, file_name, servers=servers)


def test_host_with_a_cluster_file_from_before_etcd_restarts_on_etcd(cluster):
    """LOSS-26. A release up to 0.2.3 may have added etcd to a run."""
    head = read_head(cluster)
    old_config = save_without_etcd(cluster, "old.toml", "replica-1", "replica-2", "coordinator-1", "coordinator-2")
    old_config = Config(
        replace(old_config.document, run=replace(old_config.run, data_directory="old")), old_config.path
    )
    old_config.document.save(old_config.path)
    old_config.resolve_path("old").mkdir()
    for name in ("replica-0", "coordinator-0"):
        cluster.processes[name].kill()
        cluster.processes[name] = create_server_process(old_config, name, old_config.resolve_path(f"old-{name}.log"))
        cluster.processes[name].start()
        wait_until(lambda: not cluster.processes[name].is_running or name == "coordinator-0")  # noqa: B023
    assert "caught up" not in read_log(cluster, "replica-0")
    cluster.processes["replica-0"].start()
    check_run_continues(cluster, head)
    wait_until(lambda: (status := call_server(cluster, "replica-0", routes.REPLICA_STATUS)) and status.is_ready)
    assert call_server(cluster, "replica-0", routes.REPLICA_STATUS).log_id.cluster_id


def test_sqlite_leader_does_not_recover_under_the_id_of_an_etcd_cluster(cluster, tmp_path):
    status = ReplicaStatus(head=None, is_ready=True, problem=None, free_bytes=0, log_id=LogId(0, 1, "7"))
    with pytest.raises(DeposedError, match="the commit log of replica-1 is etcd"):
        is_log_registered(SqliteLog(tmp_path / "log.sqlite"), ReplicaView(cluster.config, {"replica-1": status}))


def test_edit_that_removes_etcd_is_refused(cluster):
    head = read_head(cluster)
    save_without_etcd(cluster, "cluster.toml")
    wait_for_leader(cluster, lambda status: "fixed at round 0" in (status.membership_problem or ""))
    check_run_continues(cluster, head)
