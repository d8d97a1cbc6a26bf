"""Servers that are alive, but slower than their timeouts."""

import pytest

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.stalls import begin_after_an_overload, stall_aggregators_in_round_2, stall_leaders_in_round_2


@pytest.mark.parametrize("defect", [stall_leaders_in_round_2, stall_aggregators_in_round_2])
def test_round_commits_although_each_attempt_stalls_a_server_for_longer_than_its_timeout(tmp_path, defect):
    with FaultCluster(tmp_path, workers_per_site=1, defects=(defect,)) as cluster:
        cluster.start_all()
        assert cluster.head_round >= 2
        assert find_violations(cluster.collect_evidence()) == {}


def test_round_without_a_stall_shortens_the_lease_on_every_coordinator(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1, defects=(begin_after_an_overload,)) as cluster:
        cluster.start_all()
        paths = [cluster.config.resolve_path("logs", f"{name}.log") for name in cluster.get_names("coordinator")]
        cluster.wait_until(lambda: all("is shortened: True" in path.read_text() for path in paths), "leases shorten")
