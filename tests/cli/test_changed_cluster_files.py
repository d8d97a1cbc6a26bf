"""Servers that run with another cluster file than their peers do not hold up the run."""

from msgspec.structs import replace

from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import (
    MEMBER_NAMES,
    check_run_continues,
    cluster,  # noqa: F401
    commit_round,
    read_head,
    start_all_except,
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
