"""A cluster file that is older than the one in force changes nothing, however many hosts have it."""

from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import replace_quorum, wait_for_membership
from harness.faults.lost_state import lose_disks
from pullpush import Client

RESTORED = ("replica-0", "replica-1")


def replace_run(document, **settings):
    return replace(document, run=replace(document.run, **settings))


def assert_quorum_stays(cluster, quorum):
    cluster.wait_for_replicas()
    with Client(cluster.config.path) as client:
        cluster.wait_until(lambda: client.get_status().membership_problem, "the leader has seen the old files")
        cluster.wait_for_rounds(5)
        assert client.get_head().quorum == quorum
        cluster.wait_until(lambda: "older cluster file" in client.get_status().membership_problem, "status says why")


def test_hosts_restored_from_images_do_not_undo_an_edit_by_hand(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=1) as cluster:
        cluster.start_all()
        original = cluster.config.document
        cluster.back_up_disks(*RESTORED)
        cluster.save_cluster_file(replace_quorum(original, 4))
        wait_for_membership(cluster)
        lose_disks(cluster, "old", *RESTORED)
        cluster.give_cluster_file(original, *RESTORED)
        cluster.start(*RESTORED)
        assert_quorum_stays(cluster, 4)
        cluster.save_cluster_file(original)  # The operator's own return to the old value is an edit.
        wait_for_membership(cluster)


@pytest.mark.parametrize("revision", [1, None])
def test_old_bundles_on_current_disks_do_not_lower_the_quorum(tmp_path, revision):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=4, revision=2) as cluster:
        cluster.start_all()
        cluster.give_cluster_file(replace_run(cluster.config.document, quorum=1, revision=revision), *RESTORED)
        assert_quorum_stays(cluster, 4)


def test_images_with_an_edit_that_their_replicas_had_not_seen_do_not_undo_a_later_edit(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=1) as cluster:
        cluster.start_all()
        cluster.back_up_disks(*RESTORED)
        cluster.wait_for_rounds(3)
        cluster.save_cluster_file(replace_quorum(cluster.config.document, 4))
        wait_for_membership(cluster)
        lose_disks(cluster, "old", *RESTORED)
        cluster.give_cluster_file(replace_quorum(cluster.config.document, 2), *RESTORED)
        cluster.start(*RESTORED)
        assert_quorum_stays(cluster, 4)


def test_leaders_own_file_does_not_set_the_pace(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        finish_by = datetime.now(UTC) + timedelta(minutes=10)
        stale = replace_run(cluster.config.document, finish_by=finish_by)
        cluster.give_cluster_file(stale, "replica-2", *cluster.get_names("coordinator"))
        cluster.start_all()
        cluster.wait_for_rounds(8)
        head = client.get_head()
        assert head.commit.schedule_round == head.round
        cluster.give_cluster_file(cluster.config.document, *cluster.get_names("coordinator"))
        cluster.save_cluster_file(stale)
        cluster.wait_until(lambda: (head := client.get_head()).commit.schedule_round > head.round, "rounds are skipped")


def test_leaders_own_file_revokes_no_worker(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        stale = replace_run(cluster.config.document, revoked_workers=(3,))
        cluster.give_cluster_file(stale, *cluster.get_names("coordinator"))
        cluster.start(*cluster.processes)
        cluster.wait_for_rounds(3)
        assert client.get_head().revoked == ()
