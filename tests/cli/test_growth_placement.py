"""`init` refuses an edit after which one of several replica hosts could commit rounds alone."""

import pytest
from msgspec.structs import replace

from pullpush.config import ClusterFile, RunSettings, ServerSpec, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.deploy.cluster_plan import ClusterPlan
from tests.cli.test_replica_placement import create_plan


def load_edit(directory, old_hosts, new_hosts):
    """Each character of `old_hosts` and `new_hosts` is the host of one replica."""
    servers = tuple(spec for spec in create_plan({"a": "x"}) if spec.role != "replica")
    document = ClusterFile(run=RunSettings(rounds=9), servers=servers, workers=(WorkerGroup(host="w", site="a"),))
    (directory / "bundles/x").mkdir(parents=True)
    for name, hosts in (("bundles/x/cluster.toml", old_hosts), ("cluster.toml", new_hosts)):
        replicas = tuple(
            ServerSpec(name=f"replica-{index}", role="replica", site="a", host=host, port=8000 + index)
            for index, host in enumerate(hosts)
        )
        replace(document, servers=servers + replicas).save(directory / name)
    return ClusterPlan(*[None] * 10).write_or_load(directory / "cluster.toml")


@pytest.mark.parametrize(("old_hosts", "new_hosts"), [("xxx", "xxxy"), ("xxx", "xxxyz"), ("xy", "xyx"), ("xyz", "xyx")])
def test_edit_that_gives_one_of_several_hosts_a_majority_is_refused(tmp_path, old_hosts, new_hosts):
    with pytest.raises(ConfigError, match=f"host x would have {new_hosts.count('x')} of {len(new_hosts)} replicas"):
        load_edit(tmp_path, old_hosts, new_hosts)


@pytest.mark.parametrize(
    ("old_hosts", "new_hosts"),
    [("xxx", "xxxyyy"), ("xxxyyz", "xxyz"), ("xyz", "xy"), ("xy", "xx"), ("xyx", "xyx"), ("xyx", "zyz")],
)
def test_other_edits_and_the_placement_of_an_earlier_release_are_accepted(tmp_path, old_hosts, new_hosts):
    assert len(load_edit(tmp_path, old_hosts, new_hosts).get_servers("replica")) == len(new_hosts)


@pytest.mark.xfail(strict=True, reason="LOSS-27: only `check` reports a placement that no edit introduced")
def test_existing_majority_on_one_of_several_hosts_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="2 of 3 replicas"):
        load_edit(tmp_path, "xyx", "xyx")
