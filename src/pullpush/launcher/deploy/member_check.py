"""Compares the servers of the operator's cluster file with the run's committed servers."""

import contextlib
from collections.abc import Iterator

from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.inspection.server_health import ServerHealth
from pullpush.launcher.etcd.eviction import list_peer_urls
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.server_list import ServerList


def find_member_problems(config: Config, health: ServerHealth) -> Iterator[str]:
    """Yields each difference between `config`, the committed membership and the members that etcd reports."""
    view = ReplicaView(config, health.replicas)
    head = view.newest_head
    entries = {(spec.name, spec.address) for spec in config.servers.values()}
    membership = head.membership if head else None
    server_list = view.server_list
    if membership:  # A replica stores a record before it adopts that record's servers.
        server_list = server_list.merge_list(ServerList.from_membership(membership))
    if server_list.servers:
        differing = entries ^ {(spec.name, server_list.resolve_entry(spec).address) for spec in server_list.servers}
        if names := ", ".join(sorted({name for name, _ in differing})):
            yield f"the run's membership differs from {config.path} in {names}; run `pullpush init`"
    if membership and set(membership.replicas) != {server.name for server in config.get_servers("replica")}:
        yield f"the run stores its rounds on {', '.join(membership.replicas)}, not on the replicas of {config.path}"
    if head and head.commit.is_final:
        return
    listed_urls = list_peer_urls(config.servers.values())
    voter_sets = {
        _read_voter_urls(config, member.name)
        for member in config.get_servers("etcd")
        if member.name not in health.problems
    }
    for voter_urls in voter_sets - {frozenset()}:
        if extra_urls := sorted(voter_urls - listed_urls):
            yield f"etcd's quorum still counts {', '.join(extra_urls)}, which {config.path} does not list"
        if missing_urls := sorted(listed_urls - voter_urls):
            yield f"{', '.join(missing_urls)} has no vote in the etcd cluster of {', '.join(sorted(voter_urls))}"


def _read_voter_urls(config: Config, name: str) -> frozenset[str]:
    """Returns the peer URLs of the voters that member `name` knows, or an empty set if it does not answer."""
    with contextlib.suppress(UnavailableError):
        entries = EtcdGateway(config).list_members(config.servers[name])
        return frozenset(entry["peerURLs"][0] for entry in entries if not entry.get("isLearner"))
    return frozenset()
