"""Relays that lie, stall or leave. The checker also fails if a worker had to download a round again."""

import random

from harness.faults.catalog import RELAY_PREFIX
from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.injector import inject_fault


def test_promises_hold_with_hostile_relays(tmp_path):
    generator = random.Random(9400)
    with FaultCluster(tmp_path, relay=True, parameter_count=600_000) as cluster:
        cluster.start_all()
        controls = [cluster.processes[name].relay for name in cluster.get_names("worker")]
        cluster.wait_until(lambda: all(control.received_piece_count for control in controls), "all workers use relays")
        assert not any(control.rejected_piece_count for control in controls)
        for behavior in ("lying", "stalling", "leaving"):  # `benchmarks.faults --relay` has more.
            inject_fault(cluster, generator, RELAY_PREFIX + behavior)
        assert any(control.rejected_piece_count for control in controls)
        assert find_violations(cluster.collect_evidence()) == {}
