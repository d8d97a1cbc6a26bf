"""Failures that users of other distributed training systems have reported."""

import contextlib
import math
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.faults import marks
from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.history import Answered, Sent
from harness.faults.instruments import POINTS
from harness.faults.proxy import Proxy
from pullpush import Client
from pullpush.errors import ConfigError


def test_large_model_commits_with_default_limits(tmp_path):
    """100 MB, on as few processes as possible. With the variable at 560000000 it is 2.2 GB and needs 30 GB."""
    parameter_count = int(os.environ.get("PULLPUSH_TEST_PARAMETER_COUNT", 25_000_000))
    options = {"workers_per_site": 1, "aggregator_count": 1, "quorum": 1, "rounds": 1, "is_uniform": True}
    with FaultCluster(tmp_path, parameter_count=parameter_count, **options) as cluster:
        cluster.start(*cluster.get_names("etcd", "aggregator", "replica"), "coordinator-0", "worker-0")
        cluster.wait_until(lambda: cluster.head_round >= 0, "round 0 is committed")
        cluster.wait_for_event(Answered, lambda event: event.is_included, "round 1 is committed")
        cluster.wait_for_run_end()
        evidence = cluster.collect_evidence()
    assert evidence.head_round == 1
    assert find_violations(evidence) == {"check_coverage": ["0 readers read the head; at least 2 are needed"]}


def test_worker_contributes_through_a_proxy_that_cuts_idle_connections(tmp_path):
    with FaultCluster(tmp_path, train_seconds=3) as cluster:
        names = cluster.get_names("coordinator", "aggregator")
        with contextlib.closing(Proxy(cluster.config, names, idle_seconds=0.3)) as proxy:
            cluster.processes["worker-0"].launch.cluster_file = proxy.cluster_file
            cluster.start(*cluster.processes)
            cluster.wait_for_contribution("worker-0")
            cluster.wait_for_contribution("worker-0")
            assert proxy.cut_count > 0
            assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.parametrize("is_source_killed", [False, True])
def test_joiner_whose_download_outlasts_several_rounds_contributes(tmp_path, is_source_killed):
    with FaultCluster(tmp_path, snapshot_interval=2) as cluster:
        cluster.start_all()
        cluster.kill("worker-0")
        with contextlib.closing(Proxy(cluster.config, cluster.get_names("aggregator"), download_budget=5e5)) as proxy:
            cluster.processes["worker-0"].launch.cluster_file = proxy.cluster_file
            started_at = time.time()
            cluster.start("worker-0")
            cluster.wait_until(lambda: proxy.download_budget <= 0, "the download stalls")
            cluster.wait_for_rounds(4)
            updates = [event for event in cluster.events if isinstance(event, Sent) and event.worker == 0]
            assert all(update.time <= started_at for update in updates)
            if is_source_killed:
                cluster.kill("aggregator-0")
            proxy.download_budget = math.inf
            cluster.wait_for_contribution("worker-0")
            assert find_violations(cluster.collect_evidence()) == {}


def test_reader_finishes_a_download_from_another_replica(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        proxy = Proxy(cluster.config, cluster.get_names("replica"), download_budget=4e5)
        with contextlib.closing(proxy), Client(proxy.cluster_file) as client, ThreadPoolExecutor() as pool:
            download = pool.submit(client.get_model, 2)
            cluster.wait_until(lambda: proxy.download_budget <= 0, "the download stalls")
            cluster.kill("replica-0")
            proxy.download_budget = math.inf
            model_hash = marks.hash_model(download.result())
        evidence = cluster.collect_evidence()
    assert model_hash == evidence.stored[2].replayed_hash
    assert find_violations(evidence) == {}


def run_uniform_rounds(directory, points, download_bits, roles=()):
    """Returns the model hashes. Every round needs every worker, and the order of arrival is random."""
    options = {"workers_per_site": 2, "quorum": 8, "aggregator_count": 1, "rounds": 24, "snapshot_interval": 4}
    with FaultCluster(directory, is_uniform=True, download_bits=download_bits, **options) as cluster:
        servers = [*cluster.get_names("etcd", "replica", "aggregator"), "coordinator-0"]
        cluster.start(*servers, *cluster.get_names("worker", "reader"))
        for point in points:
            cluster.wait_for_rounds(2 if cluster.head_round < 0 else 1)
            cluster.stop_at_point("coordinator-0", point)
            restarted = [name for name in servers if name.startswith(roles)]
            cluster.cut_power(*restarted)
            cluster.start(*restarted)
        cluster.wait_for_run_end()
        evidence = cluster.collect_evidence()
    assert find_violations(evidence) == {}
    return [stored.replayed_hash for stored in evidence.stored.values()]


@pytest.mark.parametrize(
    ("download_bits", "roles"),
    [(8, ("etcd", "replica", "coordinator", "aggregator")), (3, ("etcd", "replica", "coordinator"))],
)
def test_hashes_depend_on_neither_arrival_order_nor_power_loss(tmp_path, download_bits, roles):
    """Under 8 bits, aggregators lose their residuals in a restart, but not in a failed attempt."""
    expected = run_uniform_rounds(tmp_path / "uninterrupted", [], download_bits)
    assert len(set(expected)) == 25
    assert run_uniform_rounds(tmp_path / "interrupted", POINTS["coordinator"], download_bits, roles) == expected


def test_any_start_order_gives_one_run_and_a_storage_minority_commits_nothing(tmp_path):
    generator = random.Random(0)
    with FaultCluster(tmp_path) as cluster:
        names = [name for name in cluster.processes if name not in ("replica-0", "replica-1")]
        for name in generator.sample(names, len(names)):
            cluster.start(name)
            time.sleep(generator.uniform(0, 0.3))
        cluster.poll()
        assert cluster.head_round == -1
        cluster.start("replica-1")
        time.sleep(3)
        cluster.poll()
        assert cluster.head_round == -1  # Two empty replicas do not prove that the run is new.
        cluster.resume_run()
        cluster.wait_for_rounds(3)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_contradictory_settings_are_refused_with_the_fields_named(tmp_path):
    with pytest.raises(ConfigError, match=r"run\.min_local_steps = 11 exceeds run\.local_steps = 10"):
        FaultCluster(tmp_path, min_local_steps=11)
