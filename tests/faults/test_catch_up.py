"""Replicas vote from a snapshot on, and the rounds before it stay safe while they are being copied."""

import random

import pytest

from harness.faults import defects
from harness.faults.catalog import KINDS
from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.history import Requested
from harness.faults.injector import inject_fault


def test_rounds_commit_without_the_only_replica_that_has_the_history(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        inject_fault(cluster, random.Random(0), "only complete replica killed")
        cluster.wait_for_readers()
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.parametrize("state", ["killed", "running"])
def test_replacing_every_host_without_waiting_drops_no_round(tmp_path, state):
    with FaultCluster(tmp_path, has_host_per_site=True) as cluster:
        cluster.start_all()
        inject_fault(cluster, random.Random(0), f"membership: replaced every {state} server host during catch-up")
        evidence = cluster.collect_evidence()
    assert find_violations(evidence) == {}
    assert any("on a minority" in event.error for event in evidence.events[Requested])


def test_replica_that_hides_its_missing_rounds_violates_reported_copies(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.hide_missing_rounds]) as cluster:
        cluster.start_all()
        with KINDS["only complete replica killed"].inject(cluster, random.Random(0)):
            messages = "\n".join(find_violations(cluster.collect_evidence())["check_reported_copies"])
    assert "reported a copy while round 0 was on 0 of the 1 required disks" in messages
    assert "verify passed while round 0 was on 1 of the 2 required disks" in messages


@pytest.mark.parametrize("stage", ["absent", "learner"])
def test_rounds_commit_after_a_host_fails_while_an_etcd_member_rejoins(tmp_path, stage):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        inject_fault(cluster, random.Random(stage), f"power loss beside rejoining etcd, {stage}")
        assert find_violations(cluster.collect_evidence()) == {}
