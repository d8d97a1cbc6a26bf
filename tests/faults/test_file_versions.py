"""A cluster file that is older than the one in force changes nothing, however many hosts have it."""

import time
from datetime import UTC, datetime, timedelta

import pytest

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import RELOAD_SECONDS, replace_quorum, replace_run
from harness.faults.lost_state import lose_disks
from pullpush import Client
from pullpush.file_versions import VERSIONS_FILE_NAME

RESTORED = ("replica-0", "replica-1")


def assert_quorum_stays(cluster, quorum):
    cluster.wait_for_replicas()
    time.sleep(RELOAD_SECONDS)
    cluster.wait_for_rounds(5)
    assert cluster.get_quorum() == quorum
    assert find_violations(cluster.collect_evidence()) == {}


def set_quorum(cluster, quorum):
    return cluster.submit_edit(lambda document: replace_quorum(document, quorum), may_fail=True)


def test_hosts_restored_from_images_do_not_undo_an_edit(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=1) as cluster:
        cluster.start_all()
        cluster.back_up_disks(*RESTORED)
        assert set_quorum(cluster, 4) == "confirmed"
        cluster.wait_for_rounds(2)
        cluster.wait_for_replicas()
        cluster.kill("coordinator-0")
        lose_disks(cluster, "old", *RESTORED)
        cluster.start("coordinator-0", *RESTORED)
        cluster.wait_for_rounds(5)
        assert cluster.get_quorum() == 4
        assert set_quorum(cluster, 1) == "confirmed"  # The operator's own return to the old value is an edit.
        assert_quorum_stays(cluster, 1)


@pytest.mark.parametrize("revision", [1, 3, None])
def test_edited_bundles_on_current_disks_do_not_lower_the_quorum(tmp_path, revision):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=4, revision=2) as cluster:
        cluster.start_all()
        edited = replace_run(cluster.config.document, quorum=1, revision=revision)
        cluster.give_cluster_file(edited, *cluster.get_names("replica", "coordinator"))
        with Client(cluster.config.path) as client:
            cluster.wait_until(
                lambda: "is ignored" in (client.get_status().membership_problem or ""), "status says why"
            )
        assert_quorum_stays(cluster, 4)


def test_pending_edit_in_an_absent_hosts_bundle_does_not_undo_a_later_edit(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1, quorum=3) as cluster:
        cluster.start_all()
        cluster.kill(*cluster.get_names("replica", "coordinator"))
        assert set_quorum(cluster, 1) == "unknown"
        cluster.copy_bundles("coordinator-0")
        cluster.start(*cluster.get_names("replica"), "coordinator-1")
        cluster.wait_for_rounds(1)
        assert set_quorum(cluster, 2) == "confirmed"
        cluster.kill("coordinator-1")
        cluster.start("coordinator-0")
        assert_quorum_stays(cluster, 2)


def test_pending_edit_applies_from_one_coordinators_bundle(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1, quorum=3) as cluster:
        cluster.start_all()
        cluster.kill(*cluster.get_names("replica"))
        assert set_quorum(cluster, 2) == "unknown"
        cluster.copy_bundles("coordinator-2")
        cluster.start(*cluster.get_names("replica"))
        cluster.wait_for_membership(lambda membership: membership.quorum == 2)
        assert_quorum_stays(cluster, 2)


def test_init_restores_a_value_that_an_interrupted_init_has_changed(tmp_path):
    """The first `init` is killed after the run has applied its edit, and before it has recorded that."""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=3) as cluster:
        cluster.start_all()
        path = cluster.config.credentials_directory / VERSIONS_FILE_NAME
        versions = path.read_bytes()
        assert set_quorum(cluster, 1) == "confirmed"
        path.write_bytes(versions)
        outcome = set_quorum(cluster, 3)
        assert (outcome, cluster.get_quorum()) in [("confirmed", 3), ("refused", 1)]


def test_leaders_own_file_does_not_set_the_pace(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        finish_by = datetime.now(UTC) + timedelta(minutes=10)
        stale = replace_run(cluster.config.document, finish_by=finish_by)
        cluster.give_cluster_file(stale, "replica-2", *cluster.get_names("coordinator"))
        cluster.start_all()
        cluster.wait_for_rounds(8)
        head = client.get_head()
        assert head.commit.schedule_round == head.round
        cluster.restore_cluster_file("coordinator-0")
        cluster.submit_edit(lambda _: stale)
        cluster.wait_until(lambda: (head := client.get_head()).commit.schedule_round > head.round, "rounds are skipped")


def test_leaders_own_file_revokes_no_worker(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        stale = replace_run(cluster.config.document, revoked_workers=(3,))
        cluster.give_cluster_file(stale, *cluster.get_names("coordinator"))
        cluster.start(*cluster.processes)
        cluster.wait_for_rounds(3)
        assert client.get_head().revoked == ()
