"""The quick, seeded part of the fault suite. benchmarks/faults.py is the long part, and adds partitions."""

import asyncio
import random

import msgspec
import pytest

from harness.faults.catalog import ADDED_WORKERS, HOSTILE_PREFIX, KINDS
from harness.faults.checker import find_violations
from harness.faults.cluster import UNEQUAL_SHARD_SIZES, FaultCluster
from harness.faults.ending import finish_run_under_power_loss, revoke_worker_before_fault
from harness.faults.history import Answered
from harness.faults.hostile import open_request, read_reply
from harness.faults.injector import inject_fault, inject_overlapping_faults
from pullpush import Client
from pullpush.protocol.messages import ContributionHeader
from pullpush.storage.model_state import Slicing

PLANS = {
    "leader": ["pause coordinator at stored", "kill coordinator at logged", "kill etcd leader", "clock jump"],
    "aggregator": ["kill aggregator at received", "pause aggregator at sealed", "power loss site"],
    "worker": [
        "kill worker at training",
        "pause worker at uploading",
        "kill worker at committed",
        "pause worker at downloading",
        "kill too many of worker",
    ],
    "replica": ["power loss replica at prepared", "kill too many of replica", "full disk on most replicas"],
    "disk": ["old disk replica", "replace every replica", "empty disk etcd", "flipped byte replica"],
    "filter": ["scaled updates", "scaled updates at the quorum"],
    "stream": ["kill aggregator at streaming", "pause aggregator at streaming"],
    "lost hosts": ["empty disk on most hosts", "old disk on most hosts", "old host without the other holders"],
    "lost log": ["old log and old replica", "leader behind its replicas", "revocation and empty log"],
    "cluster file": [
        "cluster file coordinator: truncated",
        "cluster file replica: lower quorum",
        "cluster file aggregator: stale",
        "cluster file reader: one replica",
    ],
    "resume": ["resume without the newest rounds"] * 2,
    "lost record": ["unconfirmed record lost"],
    "reset": ["reset-etcd with paused members", "reset-etcd with killed members"],
    "archive": ["interrupted archive", "damaged archive"],
    "hostile": [name for name in KINDS if name.startswith(HOSTILE_PREFIX)],
}
LOST_STATE_GROUPS = {
    "hosts": ["revocation and old log", "damaged archive", "empty disk on most hosts", "pause aggregator"],
    "replicas": [
        "membership: added replicas",
        "old log and old replica",
        "cluster file coordinator: lower quorum",
        "kill worker",
    ],
    "late change": ["empty disk on most hosts", "membership: replaced replicas", "pause coordinator", "kill worker"],
}
CONFIGURATIONS = {
    "sqlite": {"use_etcd": False},
    "median": {"rule": "median"},
    "trimmed mean": {"rule": "trimmed_mean"},
    "default settings": {"use_default_settings": True, "local_steps": 100},
    "3 bits": {"download_bits": 3},
    "five replicas": {"replica_count": 5, "aggregator_count": 8},
}


@pytest.mark.parametrize("plan", PLANS)
def test_promises_hold_under_faults(tmp_path, plan):
    generator = random.Random(plan)
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        for name in PLANS[plan]:
            inject_fault(cluster, generator, name)
        cluster.wait_for_repairs()
        cluster.wait_for_readers()
        assert find_violations(cluster.collect_evidence()) == {}


def test_promises_hold_under_overlapping_faults(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        names = ["power loss replica at recorded", "kill every coordinator", "pause etcd", "restart aggregator"]
        inject_overlapping_faults(cluster, random.Random(0), names)
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.parametrize("group", LOST_STATE_GROUPS)
def test_promises_hold_when_lost_state_overlaps_other_faults(tmp_path, group):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        inject_overlapping_faults(cluster, random.Random(group), LOST_STATE_GROUPS[group])
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_promises_hold_in_other_configurations(tmp_path, configuration):
    generator = random.Random(0)
    with FaultCluster(tmp_path, **CONFIGURATIONS[configuration]) as cluster:
        cluster.start_all()
        for name in ("kill aggregator at sealed", "power loss all at replicated", "old disk replica"):
            inject_fault(cluster, generator, name)
        assert find_violations(cluster.collect_evidence()) == {}


def test_shard_weights_and_gain_factors_hold_under_faults(tmp_path):
    generator = random.Random(0)
    with FaultCluster(tmp_path, shard_sizes=UNEQUAL_SHARD_SIZES) as cluster:
        cluster.start_all()
        for name in ("kill coordinator at logged", "power loss site", "pause worker at uploading", "scaled updates"):
            inject_fault(cluster, generator, name)
        evidence = cluster.collect_evidence()
    assert find_violations(evidence) == {}
    checked_workers = {answer.worker for answer in evidence.events[Answered] if answer.correction_step is not None}
    assert len(checked_workers) == len(UNEQUAL_SHARD_SIZES)


def test_promises_hold_when_workers_are_added_during_faults(tmp_path):
    generator = random.Random(0)
    with FaultCluster(tmp_path, added_worker_count=4, shard_sizes=UNEQUAL_SHARD_SIZES) as cluster:
        cluster.start_all()
        inject_overlapping_faults(cluster, generator, ["kill leader", ADDED_WORKERS, "restart replica"])
        inject_fault(cluster, generator, "power loss all at logged")
        evidence = cluster.collect_evidence()
    assert find_violations(evidence) == {}
    assert set().union(*(stored.marks for stored in evidence.stored.values())) == set(range(16))


def test_revocation_and_final_round_survive_faults(tmp_path):
    generator = random.Random(0)
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        revoke_worker_before_fault(cluster, generator)
        finish_run_under_power_loss(cluster, generator)
        assert find_violations(cluster.collect_evidence()) == {}


def test_power_loss_during_the_first_and_the_final_commit(tmp_path):
    with FaultCluster(tmp_path, rounds=1, is_uniform=True) as cluster:
        servers = [*cluster.get_names("etcd", "replica", "aggregator"), "coordinator-0"]
        cluster.start(*cluster.get_names("worker", "reader"))
        for point in ("stored", "logged", "sealed"):
            cluster.start(*servers[:-1])
            cluster.stop_at_point("coordinator-0", point)
            if point == "sealed":
                cluster.stop_at_point("coordinator-0", "logged")
            cluster.cut_power(*servers)
        cluster.start(*servers)
        cluster.wait_for_run_end()
        evidence = cluster.collect_evidence()
    assert evidence.head_round == 1
    assert find_violations(evidence) == {}


def test_new_leader_commits_the_open_round_without_another_upload(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        leader = cluster.stop_at_point("coordinator", "sealed")
        with Client(cluster.config.path) as client:
            open_round = client.get_head().round + 1
        cluster.kill(leader, *cluster.get_names("worker"))
        cluster.wait_until(lambda: cluster.head_round == open_round, f"round {open_round} is committed")
        assert find_violations(cluster.collect_evidence()) == {}


def test_slice_sent_to_another_site_is_refused(tmp_path):
    async def upload(*arguments):
        async with open_request(*arguments) as (reader, _):
            return await read_reply(reader)

    with FaultCluster(tmp_path) as cluster, Client(cluster.config.path, timeout_seconds=90) as client:
        cluster.start(*cluster.get_names("etcd", "replica", "aggregator", "coordinator", "reader"))
        cluster.get_leader()
        manifest = client.get_manifest()
        parent_hash = client.get_head().commit.model_hash
        fields = {"round": 1, "nonce": "a", "steps": 10, "train_seconds": 1, "projected_seconds": 1}
        header = msgspec.json.encode(ContributionHeader(run_id=manifest.run_id, parent_hash=parent_hash, **fields))
        size = Slicing(manifest).get_payload_size(0, cluster.config.algorithm.upload_bits)
        assert asyncio.run(upload(cluster.config, 0, "aggregator-1", "/contribute/0", size, header)) == "misrouted"
