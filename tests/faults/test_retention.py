"""The promises hold while the replicas delete the rounds that an archive has verified."""

import random

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.disk import read_retention
from harness.faults.injector import inject_fault


def wait_for_deletion(cluster, round_number):
    directories = [cluster.config.get_data_directory(name) for name in cluster.get_names("replica")]

    def is_deleted():
        return all(round_number in read_retention(directory)[0] for directory in directories) and not any(
            any(directory.glob(f"rounds/{round_number:08}.*.aggregate")) for directory in directories
        )

    cluster.wait_until(is_deleted, f"every replica has deleted round {round_number}")


def test_replicas_and_workers_return_after_their_rounds_were_deleted(tmp_path):
    with FaultCluster(tmp_path, has_retention=True) as cluster:
        cluster.start_all()
        cluster.back_up_disks("replica-0")
        cluster.pause("worker-0")
        wait_for_deletion(cluster, cluster.head_round + 2)
        cluster.kill("replica-0", "retainer-0")
        cluster.restore_disk("replica-0")
        cluster.start("replica-0", "worker-0", "retainer-0")
        cluster.wait_until_healthy()
        inject_fault(cluster, random.Random(0), "replace every replica")
        wait_for_deletion(cluster, cluster.head_round)
        cluster.wait_for_readers()
        assert find_violations(cluster.collect_evidence()) == {}

        next(cluster.config.resolve_path("retained").glob("rounds/00000002.*.aggregate")).unlink()
        violations = find_violations(cluster.collect_evidence())
    assert "round 2 is intact on 0 disks, fewer than 2" in violations["check_durability"]
