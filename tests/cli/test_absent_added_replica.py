"""The removal of an added replica on a second host that never starts."""

import asyncio
import contextlib
import threading

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import Client
from pullpush.client.operations import call_leader
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.file_versions import append_version, read_file_versions, write_file_versions
from pullpush.launcher.deploy.file_submission import record_cluster_file, submit_cluster_file
from pullpush.protocol import routes
from pullpush.server.replica.membership_register import read_register_state
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR
from tests.cli.commands import run_pullpush, wait_until
from tests.cli.test_etcd_member import TENSORS, commit_round
from tests.cli.test_stale_servers import SPARE_HOST, read_status, save_variant


@pytest.fixture
def cluster(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9), use_etcd=True) as cluster:
        record_cluster_file(cluster.config)
        assert commit_round(cluster) == 1
        yield cluster


def add_absent_replica(cluster, name, host, *other_servers):
    """Commits the cluster's first servers plus one replica, which replaces any that an earlier call has added."""
    added = replace(cluster.config.servers["replica-0"], name=name, host=host, port=1)
    config = save_variant(cluster, "cluster.toml", servers=(*cluster.config.document.servers, added, *other_servers))
    wait_until(lambda: submit_cluster_file(config).membership)


def remove_added_replica(cluster):
    config = save_variant(cluster, "cluster.toml", servers=cluster.config.document.servers)
    assert submit_cluster_file(config).membership


def restart_leader_during_round(cluster):
    """Returns the thread of a worker whose round 2 waits for replica-9."""
    worker = threading.Thread(target=commit_round, args=(cluster,), daemon=True)
    worker.start()
    wait_until(lambda: (status := read_status(cluster)) and "replica-9 to store round 2" in status.reason)
    for spec in cluster.config.get_servers("coordinator"):
        cluster.processes[spec.name].kill()
        cluster.processes[spec.name].start()
    return worker


async def submit_versions(config, versions):
    transport = Transport(config, OPERATOR)
    with contextlib.suppress(UnavailableError):
        await call_leader(transport, routes.SUBMIT_FILE, versions)
    await transport.close()


def test_added_replica_is_removed_after_a_restart_of_the_leader(cluster):
    add_absent_replica(cluster, "replica-9", SPARE_HOST)
    worker = restart_leader_during_round(cluster)
    remove_added_replica(cluster)
    wait_until(lambda: not worker.is_alive())
    assert commit_round(cluster) == 3


def test_refused_removal_is_committed_once_the_leader_has_its_bundle(cluster):
    config = cluster.config
    members = [replace(spec, name=f"{spec.name}b", host=SPARE_HOST) for spec in config.get_servers("etcd")]
    add_absent_replica(cluster, "replica-9", SPARE_HOST, *members)
    worker = restart_leader_during_round(cluster)
    versions = append_version(read_file_versions(config), config.document, config.servers)

    def is_refused():
        asyncio.run(submit_versions(config, versions))
        logs = config.path.parent.rglob("coordinator-*.log")
        return any("etcd would have no majority" in path.read_text() for path in logs)

    wait_until(is_refused)
    write_file_versions(config, versions)
    config.document.save(config.path)
    wait_until(lambda: not worker.is_alive())
    assert commit_round(cluster) == 3


def restart_replicas(cluster):
    """Restarts all replicas at once. Returns the problem of replica-0 once it waits for replica-9 alone."""
    processes = [cluster.processes[spec.name] for spec in cluster.config.get_servers("replica")]

    def count_informed_replicas():
        statuses = filter(None, client.get_replica_statuses().values())
        return sum(spec.name == "replica-9" for status in statuses for spec in status.server_list.servers)

    def read_problem():
        problem = (status := client.get_replica_statuses()["replica-0"]) and status.problem
        return problem and "waiting for replica-9, which may hold later rounds" in problem and problem

    with Client(cluster.config.path) as client:
        wait_until(lambda: count_informed_replicas() == len(processes))
        for process in processes:
            process.kill()
        for process in processes:
            process.start()
        return wait_until(read_problem)


def test_status_names_the_second_host_and_resume_needs_its_removal(cluster):
    add_absent_replica(cluster, "replica-9", SPARE_HOST)
    wait_until(lambda: "1; no second replica host answers" in run_pullpush("status", cluster.config.path).stdout)
    problem = restart_replicas(cluster)
    assert "start an empty replacement" in problem and "removed its host's entries, `pullpush resume" in problem
    with Client(cluster.config.path, timeout_seconds=0) as client, pytest.raises(UnavailableError, match="hosts alone"):
        client.resume(1)


@pytest.mark.parametrize("is_host_restarted", [False, True])
def test_added_replica_is_removed_after_a_restart_of_the_other_replicas(cluster, is_host_restarted):
    """HANG-1251. The added replica may hold later rounds, so the operator must give them up."""
    add_absent_replica(cluster, "replica-9", SPARE_HOST)
    others = [process for name, process in cluster.processes.items() if is_host_restarted and "replica" not in name]
    for process in others:
        process.kill()
    restart_replicas(cluster)
    for process in others:
        process.start()
    config = save_variant(cluster, "cluster.toml", servers=cluster.config.document.servers)
    assert submit_cluster_file(config).membership is None
    run_pullpush("resume", config.path, "--round", 1)
    assert commit_round(cluster) == 2
    with Client(config.path) as client:
        assert "replica-9" not in client.get_head().membership.list_replica_servers()


def test_added_replica_is_removed_while_a_change_by_the_leader_waits_for_it(cluster):
    def has_begun_cleanup():
        membership = read_register_state(cluster.config.get_data_directory("replica-0")).accepted.membership
        return "replica-9" in membership.list_replica_servers() and not membership.leaving_replicas

    add_absent_replica(cluster, "replica-8", cluster.config.servers["replica-0"].host)
    add_absent_replica(cluster, "replica-9", SPARE_HOST)
    wait_until(has_begun_cleanup)
    with Client(cluster.config.path) as client:  # WRONG-1131: a replacement of this host could commit with replica-9.
        wait_until(lambda: not client.find_last_committed()[1])
    remove_added_replica(cluster)
    assert commit_round(cluster) == 2
