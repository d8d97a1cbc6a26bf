"""The operator's changes under load, alone and beside other faults, on one loopback address per site."""

import random

import pytest

from harness.faults.catalog import KINDS, MEMBERSHIP_PREFIX
from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import replace_quorum
from harness.faults.history import Sent, StatusRead
from harness.faults.injector import inject_fault, inject_overlapping_faults
from harness.faults.server_changes import replace_host, start_new_processes
from harness.faults.worker_changes import append_workers, list_hosts, replace_hosts
from tests.faults.test_leader_state import pause_run

PLANS = {
    "replicas": ["added replicas", "replaced replicas", "removed replicas", "changed quorum"],
    "server hosts": ["replaced every server host"],
    "lost majority": ["replaced server host, running", "moved majority with copied disks"],
    "lost disks": ["moved majority with empty disks"],
    "worker hosts": ["replaced worker host, paused", "40% of the workers replaced under new names", "revoked host"],
    "spares": ["drained workers", "takeover and return"],
    "operators": ["invalid changes", "stale operator", "concurrent operators"],
    "interruptions": ["old log during a pause", "power loss at accepted", "empty log at proposed"],
}
GROUPS = {
    "workers": ["kill leader", "drained workers", "restart replica", "changed quorum"],
    "servers": ["takeover", "replaced server host, paused", "restart aggregator"],
}


def get_kind_name(name):
    return name if name in KINDS else MEMBERSHIP_PREFIX + name


@pytest.mark.parametrize("plan", PLANS)
def test_promises_hold_under_changes(tmp_path, plan):
    generator = random.Random(plan)
    with FaultCluster(tmp_path, has_host_per_site=True) as cluster:
        cluster.start_all()
        for name in PLANS[plan]:
            inject_fault(cluster, generator, get_kind_name(name))
        cluster.wait_for_readers()
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.parametrize("group", GROUPS)
def test_promises_hold_when_changes_overlap_other_faults(tmp_path, group):
    with FaultCluster(tmp_path, has_host_per_site=True) as cluster:
        cluster.start_all()
        inject_overlapping_faults(cluster, random.Random(group), list(map(get_kind_name, GROUPS[group])))
        assert find_violations(cluster.collect_evidence()) == {}


def test_workers_that_are_appended_for_lost_ones_do_not_raise_the_quorum_out_of_reach(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, added_worker_count=12) as cluster:
        cluster.start_all()
        for _ in range(3):
            lost = [name for name in cluster.get_names("worker") if cluster.processes[name].is_running][:4]
            cluster.kill(*lost)
            names = append_workers(cluster, [1] * 4)
            cluster.wait_for_rounds(2)
            start_new_processes(cluster, *names)
            cluster.wait_for_membership(lambda membership: not membership.pending_indices)
        assert find_violations(cluster.collect_evidence()) == {}


def test_change_that_one_replica_holds_loses_to_a_later_one_with_the_same_version(tmp_path):
    with FaultCluster(tmp_path, has_host_per_site=True, quorum=7) as cluster:
        cluster.start_all()
        pause_run(cluster)
        controls = [cluster.processes[name].control for name in cluster.get_names("replica")]
        controls[0].point = b"accepted"
        controls[1].is_disk_full = controls[2].is_disk_full = True
        assert cluster.operator.drain_workers([0], timeout_seconds=0).outcome == "unknown"
        assert cluster.is_paused("replica-0")
        cluster.kill(*cluster.get_names("coordinator", "etcd"))
        controls[1].is_disk_full = controls[2].is_disk_full = False
        cluster.reset_etcd()
        cluster.start(*cluster.get_names("coordinator"))
        cluster.confirm_edit(lambda document: replace_quorum(document, 8))
        cluster.kill("replica-2", *cluster.get_names("coordinator"))
        cluster.start("replica-0", *cluster.get_names("coordinator"))
        membership = cluster.wait_for_membership()
        assert (membership.quorum, membership.is_usable(0)) == (8, True)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_confirmed_change_survives_an_old_disk_while_its_other_holder_is_away(tmp_path):
    with FaultCluster(tmp_path, has_host_per_site=True) as cluster:
        cluster.start_all()
        pause_run(cluster)
        cluster.wait_for_replicas()
        cluster.back_up_disks("replica-0")
        cluster.pause("replica-1")
        assert cluster.operator.drain_workers([0]).outcome == "confirmed"
        cluster.inactive_workers.add("worker-0")
        cluster.kill("replica-0", "replica-2", *cluster.get_names("coordinator"))
        cluster.restore_disk("replica-0")
        cluster.start("replica-0", "replica-1", *cluster.get_names("coordinator"))
        assert not cluster.wait_for_membership().is_usable(0)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_upload_of_a_replaced_host_is_not_sealed_for_its_successor(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, deadline_seconds=1000) as cluster:
        cluster.start_all()
        cluster.stop_at_point("worker-3", "training")
        cluster.wait_for_event(
            StatusRead, lambda status: status.reason.startswith("11 contributions"), "only worker-3 has not delivered"
        )
        replace_hosts(cluster, {"gpu-a1": list_hosts(cluster)["gpu-a1"]})
        cluster.start("worker-3")
        cluster.wait_until_healthy()
        cluster.run_deferred_steps()
        assert find_violations(cluster.collect_evidence()) == {}


def test_leader_leaves_a_replaced_aggregator_that_still_runs(tmp_path):
    """In a pause, no failed attempt makes the leader drop the old link."""
    with FaultCluster(tmp_path, has_host_per_site=True) as cluster:
        cluster.start_all()
        pause_run(cluster)
        assert replace_host(cluster, "d", "running")
        cluster.start("worker-9")
        cluster.wait_for_event(Sent, lambda event: event.worker == 9, "a worker of site d trains")
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}
