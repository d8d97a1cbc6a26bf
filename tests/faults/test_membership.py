"""The workers, the quorum and the replicas are the committed ones, whatever a process's cluster file says."""

import time

import pytest
from msgspec.structs import replace

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import add_servers, remove_servers, replace_quorum
from harness.faults.history import StatusRead
from harness.faults.server_changes import add_replicas, start_new_processes
from pullpush import Client, UnavailableError
from pullpush.storage.store import Store


def wait_for_pause(cluster, text):
    return cluster.wait_for_event(
        StatusRead, lambda status: status.state == "paused" and text in status.reason, f"the run pauses on {text!r}"
    )


def pause_with_three_workers(cluster):
    """The open round keeps what the killed workers have delivered, so it may have more than three contributions."""
    cluster.kill(*cluster.get_names("worker")[3:])
    empty_sites = "; ".join(f"site {site} has 0 of 3 workers connected" for site in "bcd")
    quorum = cluster.config.quorum
    reasons = {f"{count} of {quorum} contributions; {empty_sites}" for count in range(3, quorum)}
    cluster.wait_for_event(
        StatusRead,
        lambda status: status.state == "paused" and any(reason in status.reason for reason in reasons),
        f"the run pauses below its quorum of {quorum}",
    )


def wait_for_record(cluster, client, predicate):
    return cluster.wait_until(lambda: predicate(head := client.get_head()) and head, "a record has the membership")


@pytest.mark.parametrize("is_first_leader", [True, False])
@pytest.mark.parametrize("change", ["lost worker tables", "lower quorum"])
def test_one_coordinators_file_does_not_lower_the_quorum(tmp_path, change, is_first_leader):
    with FaultCluster(tmp_path) as cluster:
        document = cluster.config.document
        if change == "lower quorum":
            document = replace_quorum(document, 2)
        else:
            document = replace(document, workers=document.workers[:2])
        if not is_first_leader:
            cluster.start_all()
            cluster.kill(*cluster.get_names("coordinator"))
        cluster.give_cluster_file(document, "coordinator-0")
        cluster.start(*set(cluster.processes) - {"coordinator-1", "coordinator-2"})
        cluster.wait_for_rounds(3)
        cluster.wait_until_healthy()
        pause_with_three_workers(cluster)
        assert find_violations(cluster.collect_evidence()) == {}


def test_run_keeps_its_workers_when_every_servers_file_loses_some(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        servers = cluster.get_names("coordinator", "aggregator", "replica")
        cluster.kill(*servers)
        document = cluster.config.document
        cluster.give_cluster_file(replace(document, workers=document.workers[:2]), *servers)
        cluster.start_all()
        cluster.wait_until(lambda: "is ignored" in (client.get_status().membership_problem or ""), "status says why")
        assert client.get_status().worker_count == 12
        assert find_violations(cluster.collect_evidence()) == {}


def test_lower_quorum_in_the_cluster_file_ends_a_pause(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        pause_with_three_workers(cluster)
        cluster.submit_edit(lambda document: replace_quorum(document, 3))
        record = wait_for_record(cluster, client, lambda head: head.quorum == 3)
        assert record.membership.quorum == 3


def test_added_replicas_count_for_a_coordinator_and_a_client_that_missed_them(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start(*set(cluster.processes) - {"coordinator-0"})
        cluster.wait_for_rounds(3)
        added = add_replicas(cluster, "d", "a")
        with Client(cluster.config.path) as client:
            changes = [record for record in client.get_records() if record.previous_replicas]
        assert [record.previous_replicas for record in changes] == [("replica-0", "replica-1", "replica-2")]
        cluster.kill("coordinator-1", "coordinator-2", "replica-2", *added)
        cluster.start("coordinator-0")
        wait_for_pause(cluster, "waiting for a majority of replicas")
        store = Store(cluster.config.get_data_directory("replica-0"))
        last_round = store.find_last_round()
        time.sleep(3)
        assert store.find_last_round() <= last_round + 1  # The previous leader's last round may still arrive.
        with (
            Client(cluster.get_cluster_file("coordinator-0"), timeout_seconds=0) as client,
            pytest.raises(UnavailableError),
        ):
            client.get_head()
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_editing_three_replicas_to_one_is_refused(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        edited = remove_servers(cluster.config.document, "replica-1", "replica-2")
        assert "keeps no majority" in cluster.operator.submit_file(edited).error
        cluster.give_cluster_file(
            edited, *cluster.get_names("coordinator", "aggregator", "replica", "worker", "reader")
        )
        cluster.wait_until(lambda: client.get_status().membership_problem, "the leader has seen the edited files")
        cluster.wait_for_rounds(3)
        assert len(client.get_head().membership.replicas) == 3
        cluster.kill("replica-1", "replica-2")
        wait_for_pause(cluster, "replica")
        for name in ("replica-1", "replica-2"):
            cluster.restore_cluster_file(name)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_is_replaced_by_one_with_another_name(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill("replica-2")
        added = cluster.create_replica("d")
        cluster.submit_edit(lambda document: add_servers(remove_servers(document, "replica-2"), added))
        start_new_processes(cluster, added.name)
        wait_for_record(cluster, client, lambda head: added.name in head.membership.replicas)
        cluster.wait_for_rounds(2)
        cluster.kill("replica-0")
        cluster.wait_for_rounds(3)
        assert len(list(client.verify())) > 8
