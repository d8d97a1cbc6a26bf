"""A durable write needs a majority of the replicas, and a second host if the run has one."""

import pytest
from msgspec.structs import replace

from pullpush.protocol.membership import Membership
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.server_list import ServerList
from pullpush.protocol.write_quorum import WriteQuorum
from tests.server.test_file_revisions import REPLICAS, edit_servers
from tests.server.test_file_revisions import config as config


def place_replicas(config, hosts):
    """Returns `config` with `replica-N` on the host `hosts[N]`, or without it if that is "-"."""
    template = config.servers["replica-0"]
    replicas = [
        replace(template, name=f"replica-{index}", host=host, port=8000 + index)
        for index, host in enumerate(hosts)
        if host != "-"
    ]
    return edit_servers(config, lambda spec: None if spec.role == "replica" else spec, *replicas)


@pytest.mark.parametrize(
    ("hosts", "changed_hosts", "holders", "is_durable"),
    [
        ("abc", "abc", "01", True),
        ("abc", "abc", "0", False),
        ("aaa", "aaa", "01", True),
        ("aab", "aab", "01", False),
        ("aab", "aad", "01", False),
        ("aab", "aab", "02", True),
        ("aab", "aa-", "01", True),
        ("aaa", "aaab", "01", True),
        ("aaab", "aaab", "012", False),
        ("aaab", "aaab", "013", True),
        ("aaab", "aaab", "03", False),
    ],
)
def test_copies_on_one_host_suffice_only_without_a_second_host(config, hosts, changed_hosts, holders, is_durable):
    """LOSS-1002. `replica-3` is listed, but does not vote yet."""
    configs = place_replicas(config, hosts), place_replicas(config, changed_hosts)
    memberships = map(Membership.from_config, configs)
    quorum = WriteQuorum.from_servers(ReplicaSets.from_names(REPLICAS), configs[0], ServerList(), *memberships)
    assert quorum.has_majority([f"replica-{digit}" for digit in holders]) == is_durable


def test_removed_replica_that_still_votes_is_no_second_host(config):
    server_list = ServerList(leaving_replicas=(place_replicas(config, "aab").servers["replica-1"],))
    quorum = WriteQuorum.from_servers(ReplicaSets.from_names(REPLICAS), place_replicas(config, "a-b"), server_list)
    assert quorum.list_required_peers(REPLICAS[:2]) == ["replica-2"]


@pytest.mark.parametrize(
    ("known_hosts", "record_hosts", "record_version", "expected_peers"),
    [
        ("aaa", "aaab", 3, ["replica-3"]),
        ("aaa", "aaab", 1, []),
        ("aaab", "aaa", 3, []),
        ("aaab", "aaa", 1, ["replica-3"]),
    ],
)
def test_newer_of_record_and_server_list_gives_the_hosts(
    config, known_hosts, record_hosts, record_version, expected_peers
):
    """LOSS-1160"""
    known_config = place_replicas(config, known_hosts)
    server_list = ServerList.from_membership(replace(Membership.from_config(known_config), version=2))
    membership = replace(Membership.from_config(place_replicas(config, record_hosts)), version=record_version)
    quorum = WriteQuorum.from_membership(ReplicaSets.from_names(REPLICAS), known_config, server_list, membership)
    assert quorum.list_required_peers(REPLICAS) == expected_peers
