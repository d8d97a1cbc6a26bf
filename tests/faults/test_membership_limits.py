"""Defects of the membership that the long suite found. Neither violates P1 to P4."""

import time

from harness.faults.cluster import FaultCluster
from harness.faults.server_changes import replace_host
from pullpush.protocol.roster_changes import count_contributors
from tests.protocol.test_roster import ALGORITHM, create_membership, edit_hosts

EXIT_TIMEOUT_SECONDS = 20


def test_default_quorum_does_not_depend_on_which_added_worker_contributes_first():
    """19 workers have a higher default quorum than 20."""
    hosts = [f"{site}{number}" for number in range(5) for site in "abcd"]
    membership = edit_hosts(create_membership(hosts[:16]), hosts)
    for count in (19, 20):
        membership = count_contributors(membership, set(range(count)), ALGORITHM)
    assert membership.quorum == create_membership(hosts).quorum


def test_drained_worker_exits_although_the_leader_has_moved(tmp_path):
    with FaultCluster(tmp_path, has_host_per_site=True, workers_per_site=1, quorum=2) as cluster:
        cluster.start_all()
        cluster.kill("worker-3")
        cluster.confirm_request(lambda _: cluster.operator.drain_workers([3]))
        cluster.inactive_workers.add("worker-3")
        replace_host(cluster, "a")
        cluster.wait_until_healthy()
        cluster.kill("coordinator-1", "coordinator-2")
        cluster.wait_for_rounds(2)
        cluster.start("coordinator-1", "coordinator-2")
        time.sleep(3)
        cluster.start("worker-3")
        deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        cluster.wait_until(
            lambda: not cluster.processes["worker-3"].is_running or time.monotonic() > deadline, "it exits"
        )
        assert not cluster.processes["worker-3"].is_running
