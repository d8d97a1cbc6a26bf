"""Finds the etcd members that have left the run. See journal/bugs/hang-7-stale-etcd-members.md."""

from collections.abc import Iterable, Sequence
from typing import Any

from pullpush.config import Config, ServerSpec
from pullpush.launcher.etcd.command import get_peer_url
from pullpush.protocol.replica_view import ReplicaView


def find_unlisted_member(config: Config, view: ReplicaView, entries: Sequence[dict[str, Any]]) -> dict[str, Any] | None:
    """Returns an entry of etcd's member list that neither `config` nor a majority of the replicas expect.

    A voter stays until every listed member votes, so that a move never lowers the number of failures tolerated.
    """
    listed_urls = list_peer_urls(config.servers.values())
    if not view.has_majority(lambda status: list_peer_urls(status.listed_servers) == listed_urls):
        return None
    has_every_voter = listed_urls <= {entry["peerURLs"][0] for entry in entries if not entry.get("isLearner")}
    unlisted_entries = (entry for entry in entries if entry["peerURLs"][0] not in listed_urls)
    return next((entry for entry in unlisted_entries if entry.get("isLearner") or has_every_voter), None)


def list_peer_urls(servers: Iterable[ServerSpec]) -> set[str]:
    """Returns the URLs by which etcd identifies the members among `servers`."""
    return {get_peer_url(server) for server in servers if server.role == "etcd"}
