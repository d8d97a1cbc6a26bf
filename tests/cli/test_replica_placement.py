"""With several server hosts, none of them can confirm a round alone."""

import itertools
from collections import Counter

import msgspec
import pytest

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


def test_check_fails_if_one_of_several_hosts_has_a_majority_of_replicas(tmp_path):
    def list_errors(servers):
        document = ClusterFile(run=RunSettings(rounds=1), servers=servers, workers=(WorkerGroup(host="w", site="a"),))
        findings = check_placement(Config(document, tmp_path / "cluster.toml"))
        return [finding.message for finding in findings if finding.level == "error"]

    servers = create_plan({"a": "x", "b": "y"})
    assert list_errors(servers) == []
    first = next(server for server in servers if server.role == "replica")
    [message] = list_errors((*servers, msgspec.structs.replace(first, name="replica-9", port=9000)))
    assert "host x has 2 of 3 replicas" in message
