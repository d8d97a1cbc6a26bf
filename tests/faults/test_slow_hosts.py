"""Slow and cut hosts, and worker churn. benchmarks/slow_hosts.py has the times, with links that the kernel limits."""

import contextlib
import random
import shutil

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.hostile import HostileWorker
from harness.faults.slow_hosts import cut_links, limit_links, list_host_servers, separate_aggregators, wait_for_status

ONE_PER_SITE = {"has_host_per_site": True, "workers_per_site": 2, "parameter_count": 600_000, "train_seconds": 0.5}
TWO_PER_SITE = ONE_PER_SITE | {"aggregator_count": 8, "edit_document": separate_aggregators}


def count_log_lines(cluster, text):
    return sum(path.read_text().count(text) for path in cluster.config.resolve_path("logs").glob("coordinator-*.log"))


def wait_until_avoided(cluster, names):
    return wait_for_status(cluster, lambda status: status.slow_servers.keys() == set(names), f"{names} are avoided")


def assert_aggregator_is_not_needed(cluster, name):
    """A round that used the aggregator would be abandoned when it stops."""
    cluster.wait_for_rounds(2)
    counts = [count_log_lines(cluster, text) for text in ("abandoned attempt", "lost the link")]
    cluster.pause(name)
    cluster.wait_until_healthy()
    cluster.wait_for_rounds(3)
    cluster.start(name)
    assert [count_log_lines(cluster, text) for text in ("abandoned attempt", "lost the link")] == counts


def test_slow_aggregator_is_avoided_until_it_recovers(tmp_path):
    name = "aggregator-7"
    with FaultCluster(tmp_path, **TWO_PER_SITE) as cluster:
        cluster.start_all()
        with limit_links(cluster, [name]):
            status = wait_until_avoided(cluster, [name])
            assert "Mbit/s, against" in status.slow_servers[name] and name not in status.unreachable_servers
            assert_aggregator_is_not_needed(cluster, name)
        wait_until_avoided(cluster, [])
        cluster.kill(*set(cluster.get_names("aggregator")) - {name})
        cluster.wait_for_rounds(3)
        assert count_log_lines(cluster, "avoiding ") == 1
        assert find_violations(cluster.collect_evidence()) == {}


def test_lead_moves_off_a_slow_host_and_the_successor_avoids_its_aggregator(tmp_path):
    with FaultCluster(tmp_path, **TWO_PER_SITE) as cluster:
        cluster.start_all()
        leader = cluster.get_leader()
        names = list_host_servers(cluster, leader)
        with limit_links(cluster, names):
            status = wait_for_status(cluster, lambda status: status.leader != leader, "the lead moves")
            assert status.slow_servers.keys() == {name for name in names if not name.startswith("replica")}
            cluster.wait_for_rounds(3)
            cluster.kill(*set(cluster.get_names("coordinator")) - {leader})
            cluster.wait_for_rounds(3)  # A slow leader is better than none.
        cluster.wait_for_replicas()
        assert find_violations(cluster.collect_evidence()) == {}


def test_cut_aggregator_is_avoided_until_the_cut_heals(tmp_path):
    with FaultCluster(tmp_path, **TWO_PER_SITE) as cluster:
        cluster.start_all()
        with cut_links(cluster, "aggregator-7", [f"aggregator-{index}" for index in (0, 1, 2, 4, 5, 6)]):
            assert wait_until_avoided(cluster, ["aggregator-7"]).slow_servers["aggregator-7"].startswith("cut from")
            assert_aggregator_is_not_needed(cluster, "aggregator-7")
        wait_until_avoided(cluster, [])
        cluster.wait_until_healthy()
        assert find_violations(cluster.collect_evidence()) == {}


def test_cut_aggregator_is_avoided_although_each_round_fails_only_once_and_early(tmp_path):
    with FaultCluster(tmp_path, **TWO_PER_SITE | {"workers_per_site": 1}) as cluster:
        cluster.start_all()
        with cut_links(cluster, "aggregator-7", ["aggregator-4", "aggregator-5", "aggregator-6"], is_silent=False):
            wait_until_avoided(cluster, ["aggregator-7"])
            cluster.wait_until_healthy()
        assert find_violations(cluster.collect_evidence()) == {}


def test_only_aggregator_of_a_site_is_avoided_unless_no_other_is_left(tmp_path):
    with FaultCluster(tmp_path, **ONE_PER_SITE | {"workers_per_site": 1}) as cluster:
        cluster.start_all()
        with limit_links(cluster, ["aggregator-3"]):
            wait_until_avoided(cluster, ["aggregator-3"])
            cluster.wait_until_healthy()
            cluster.kill("aggregator-0", "aggregator-1", "aggregator-2")
            cluster.wait_for_rounds(2)
        assert find_violations(cluster.collect_evidence()) == {}


def test_colluding_workers_move_nothing(tmp_path):
    """They are a whole site, and more than f. Each attack lowers the throughput, and so starts probes."""
    with FaultCluster(tmp_path, **TWO_PER_SITE) as cluster:
        cluster.start_all()
        names = cluster.get_names("worker", site="d")
        with limit_links(cluster, names, 50_000):
            cluster.wait_for_rounds(6)
        cluster.wait_until_healthy()
        cluster.kill(*names)
        with contextlib.ExitStack() as stack:
            for name, behavior in zip(names, ("dripping", "not reading"), strict=True):
                worker = HostileWorker(cluster.config, int(name.removeprefix("worker-")), behavior)
                stack.enter_context(contextlib.closing(worker))
            cluster.wait_for_rounds(8)
        assert count_log_lines(cluster, "avoiding ") == 0
        assert find_violations(cluster.collect_evidence()) == {}


def test_uniformly_slow_servers_move_nothing(tmp_path):
    with FaultCluster(tmp_path, **TWO_PER_SITE) as cluster:
        cluster.start_all()
        with limit_links(cluster, cluster.get_names("coordinator", "aggregator", "replica"), 1_000_000):
            cluster.wait_for_rounds(4)
        cluster.wait_for_rounds(2)
        assert count_log_lines(cluster, "avoiding ") == 0
        assert find_violations(cluster.collect_evidence()) == {}


def test_promises_hold_while_a_worker_is_replaced_in_every_round(tmp_path):
    generator = random.Random(0)
    with FaultCluster(tmp_path, has_host_per_site=True) as cluster:
        cluster.start_all()
        for _ in range(10):
            name = generator.choice(cluster.get_names("worker"))
            cluster.pause(name)  # A preempted host closes no connection.
            cluster.wait_for_rounds(1)
            cluster.kill(name)
            shutil.rmtree(cluster.directories[name].path / "data", ignore_errors=True)
            cluster.start(name)
        cluster.wait_until_healthy()
        assert count_log_lines(cluster, "avoiding ") == 0
        assert find_violations(cluster.collect_evidence()) == {}
