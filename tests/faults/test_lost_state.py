"""Servers that return with less than they had: empty disks, old disks and a commit log that went back."""

import shutil
import time

import pytest

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.history import Crashed, StatusRead
from harness.faults.lost_state import lose_disks
from pullpush import Client, ConfigError, UnavailableError
from pullpush.storage.store import Store

OBSERVATION_SECONDS = 6
"""A fork used to commit its first round well within this time."""


def get_store(cluster, name):
    return Store(cluster.config.get_data_directory(name))


def assert_run_waits_for(cluster, absent_replica):
    """Asserts that the other replicas name the absent one, and that no head is served."""
    time.sleep(OBSERVATION_SECONDS)
    with Client(cluster.config.path, timeout_seconds=0) as client:

        def is_named():
            statuses = client.get_replica_statuses().values()
            return any(status and f"waiting for {absent_replica}," in (status.problem or "") for status in statuses)

        cluster.wait_until(is_named, f"a replica waits for {absent_replica}")
        with pytest.raises(UnavailableError):
            client.get_head()


@pytest.mark.parametrize("use_etcd", [True, False])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_two_hosts_without_the_newest_rounds_wait_for_the_third(tmp_path, disk, use_etcd):
    with FaultCluster(tmp_path, use_etcd=use_etcd) as cluster:
        cluster.start_all()
        lost = [*cluster.get_names("replica", "etcd", site="a"), *cluster.get_names("replica", "etcd", site="b")]
        cluster.back_up_disks(*lost)
        cluster.wait_for_rounds(4)
        cluster.pause(*cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        cluster.wait_for_replicas()
        cluster.kill(*cluster.get_names())
        for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
            path.unlink()
        lose_disks(cluster, disk, *lost)
        cluster.start(*set(cluster.get_names()) - set(cluster.get_names(site="c")))
        assert_run_waits_for(cluster, "replica-2")
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_host_restored_from_a_snapshot_waits_for_the_other_holder_of_the_newest_round(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.back_up_disks("replica-0", "etcd-0")
        cluster.pause("replica-1", "etcd-1")
        cluster.wait_for_rounds(4)
        cluster.kill(*cluster.get_names(site="a"), *cluster.get_names(site="c"), "coordinator-1")
        lose_disks(cluster, "old", "replica-0", "etcd-0")
        cluster.start(*set(cluster.get_names()) - set(cluster.get_names(site="c")))
        assert_run_waits_for(cluster, "replica-2")
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_restarts_while_a_site_is_down_and_the_log_is_intact(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.kill(*cluster.get_names(site="c"))
        cluster.wait_for_rounds(2)
        cluster.kill("replica-0")
        cluster.start("replica-0")
        cluster.wait_for_rounds(3)
        assert find_violations(cluster.collect_evidence()) == {}


def test_operator_resumes_without_a_lost_host_from_the_named_round(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill(*cluster.get_names())
        cluster.start(*set(cluster.get_names()) - set(cluster.get_names(site="c")))
        assert_run_waits_for(cluster, "replica-2")
        last_round = max(get_store(cluster, name).find_last_round() for name in ("replica-0", "replica-1"))
        with pytest.raises(ConfigError, match=f"end at round {last_round}, not at round 1"):
            client.resume(1)
        client.resume(last_round)
        cluster.wait_for_rounds(3)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_rounds_that_the_operator_gave_up_stay_on_their_disk_and_out_of_the_run(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill("replica-1", *cluster.get_names("reader"))
        resumed_round = get_store(cluster, "replica-1").find_last_round()
        cluster.wait_for_rounds(6)
        cluster.kill("replica-0", "replica-2")
        cluster.remove_disk("replica-0")
        lost_store = get_store(cluster, "replica-2")
        lost_head = lost_store.read_record(lost_store.find_last_round())
        cluster.start("replica-0", "replica-1")
        client.resume(resumed_round)

        def restart_workers_until_round(round_number):
            cluster.start(*(name for name in cluster.get_names("worker") if not cluster.processes[name].is_running))
            return get_store(cluster, "replica-0").find_last_round() >= round_number

        cluster.wait_until(lambda: restart_workers_until_round(resumed_round + 2), "the run goes on")
        errors = [event.error for event in cluster.events if isinstance(event, Crashed)]
        assert any("the operator resumed the run from before round" in error for error in errors)
        cluster.start("replica-2")

        def is_diverged():
            status = client.get_replica_statuses()["replica-2"]
            return status and status.is_diverged

        cluster.wait_until(is_diverged, "replica-2 finds that the run did not continue from its rounds")
        cluster.wait_until(lambda: restart_workers_until_round(lost_head.round + 2), "the run passes the lost rounds")
        assert client.get_records(lost_head.round, lost_head.round) != [lost_head]
    with Client(lost_store.directory) as stored:
        assert stored.get_records(lost_head.round, lost_head.round) == [lost_head]
        assert len(stored.get_model(lost_head.round)) > 0


def test_worker_does_not_join_another_history_that_has_passed_its_own(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.pause("worker-0")
        cluster.kill(*set(cluster.processes) - {"worker-0"})
        cluster.poll()
        seen_round = cluster.head_round
        shutil.rmtree(cluster.config.resolve_path("data"))
        for name in cluster.get_names("worker")[1:]:  # With their marks, they would not train the new history.
            cluster.remove_disk(name)
        cluster.start(*set(cluster.get_names()) - {"worker-0"})
        store = get_store(cluster, "replica-0")
        cluster.wait_until(lambda: store.find_last_round() > seen_round + 2, "the new run passes the old one")
        cluster.start("worker-0")
        crash = cluster.wait_for_event(Crashed, lambda event: event.actor == "worker-0", "worker-0 ends")
    assert "IntegrityError" in crash.error
    assert "a history without this worker's round" in crash.error


def test_leader_steps_down_when_its_replicas_have_later_rounds(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False) as cluster:
        cluster.start(*set(cluster.processes) - {"coordinator-1", "coordinator-2"})
        cluster.wait_for_rounds(3)
        cluster.kill(*cluster.get_names())
        data_directory = cluster.config.resolve_path("data")
        shutil.copytree(data_directory, tmp_path / "old")
        cluster.start_all()
        cluster.kill(*cluster.processes)
        data_directory.rename(tmp_path / "new")
        (tmp_path / "old").rename(data_directory)
        cluster.start("coordinator-0", *cluster.get_names("replica", "aggregator"))
        with Client(cluster.config.path) as client:

            def get_leader_round():
                try:
                    head = client.get_status().head
                except UnavailableError:
                    return None
                return head and head.round

            old_round = cluster.wait_until(get_leader_round, "a coordinator leads")
            cluster.remove_disk("replica-2")
            (tmp_path / "new" / "replica-2").rename(data_directory / "replica-2")
            new_round = get_store(cluster, "replica-2").find_last_round()
            assert new_round > old_round + 1
            cluster.start("replica-2")
            cluster.wait_until(lambda: get_leader_round() == new_round, f"the leader is at round {new_round}")


def test_revocation_survives_the_loss_of_the_log_before_any_commit(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill(*cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        client.revoke(3)
        cluster.kill(*cluster.get_names())
        cluster.reset_etcd()
        cluster.start(*cluster.get_names("replica", "coordinator", "aggregator"))
        cluster.get_leader()
        assert client.get_status().revoked == [3]


def test_filter_history_reaches_a_replica_that_did_not_prepare_the_round(tmp_path):
    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill(*cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        head = client.get_head()
        for name in cluster.get_names("replica"):
            cluster.remove_disk(name)
            cluster.start(name)
            cluster.wait_for_replicas()
        assert {status.filter_id for status in client.get_replica_statuses().values()} == {head.commit.id}
        cluster.kill(*cluster.get_names("coordinator"))
        cluster.start_all()
    logs = [path.read_text() for path in cluster.config.resolve_path("logs").glob("coordinator-*.log")]
    assert not any("the filter" in log for log in logs)
