"""With several server hosts, none of them can confirm a round alone."""

import itertools
from collections import Counter

import msgspec
import pytest

from harness.faults.checker import find_violations, is_cause_named
from harness.faults.cluster import FaultCluster
from harness.faults.history import StatusRead
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.launcher.deploy.preflight import check_placement
from pullpush.launcher.topology import plan_servers


def create_plan(site_hosts):
    ports = itertools.count(7400)
    return plan_servers(site_hosts, True, lambda _: next(ports))


@pytest.mark.parametrize("site_hosts", [{"a": "x", "b": "y"}, {"a": "xy"}, {"a": "xxy"}, {"a": "xx", "b": "yz"}])
def test_default_plan_gives_no_host_two_replicas(site_hosts):
    counts = Counter(server.host for server in create_plan(site_hosts) if server.role == "replica")
    assert counts == dict.fromkeys("".join(site_hosts.values()), 1)


def test_check_warns_that_the_run_needs_both_hosts_if_one_has_a_majority_of_replicas(tmp_path):
    servers = create_plan({"a": "x", "b": "y"})
    first = next(server for server in servers if server.role == "replica")
    servers = (*servers, msgspec.structs.replace(first, name="replica-9", port=9000))
    document = ClusterFile(run=RunSettings(rounds=1), servers=servers, workers=(WorkerGroup(host="w", site="a"),))
    findings = check_placement(Config(document, tmp_path / "cluster.toml"))
    assert {finding.level for finding in findings} == {"warning"}
    assert {finding.message for finding in findings} >= {
        "host x has 2 of 3 replica servers, so losing it stops the run",
        "host y has 1 of 3 replica servers, so losing it stops the run",
        "losing site b leaves replicas on one host (2 needed)",
    }


def test_replacing_the_first_of_two_hosts_while_the_second_lags_keeps_every_round(tmp_path):
    servers = create_plan({"a": "x", "b": "y"})
    first, second = ([spec.name for spec in servers if spec.role == "replica" and spec.host == host] for host in "xy")
    with FaultCluster(tmp_path, replica_count=len(first + second), workers_per_site=1, use_etcd=False) as cluster:
        cluster.start_all()
        cluster.pause(*second)
        cluster.wait_for_event(StatusRead, lambda status: is_cause_named(status, "storage"), "the run pauses")
        cluster.kill(*cluster.get_names("coordinator", "worker"))
        for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
            path.unlink()
        for name in first:
            cluster.remove_disk(name)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}
