"""The one rule for a durable write of a round, a membership, a revocation, a failure or a resumption.

See journal/write-quorum.md.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from pullpush.config import Config, ServerSpec
from pullpush.protocol.membership import Membership, has_several_replica_hosts
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.server_list import ServerList


@dataclass(frozen=True)
class WriteQuorum(ReplicaSets):
    """A majority of each of `sets`, with copies on two hosts if the run's replicas are on several."""

    hosts: tuple[tuple[str, str], ...] = ()
    """The name and the host of each replica, voting or not. Empty if a majority suffices."""

    @classmethod
    def from_servers(
        cls, replica_sets: ReplicaSets, config: Config, server_list: ServerList, *memberships: Membership | ServerList
    ) -> "WriteQuorum":
        """Returns the quorum of `replica_sets`. `server_list` gives the hosts of removed replicas that still vote.

        `memberships` are those before and after a change. If either has all replicas on one host, a majority suffices:
        the second host then has no bundle yet, or is being removed.
        """
        listings = config.document.servers, *(membership.servers for membership in memberships)
        return cls._from_listings(replica_sets, server_list.leaving_replicas, listings)

    @classmethod
    def from_membership(
        cls, replica_sets: ReplicaSets, config: Config, server_list: ServerList, membership: Membership | None
    ) -> "WriteQuorum":
        """Returns the quorum of a record with `membership`, whose servers count if `server_list` is older."""
        newest = server_list.merge_list(ServerList.from_membership(membership)) if membership else server_list
        if newest.position == server_list.position or not newest.servers:
            return cls.from_servers(replica_sets, config, server_list)
        servers = tuple(map(newest.resolve_entry, newest.servers))
        return cls._from_listings(replica_sets, (*server_list.leaving_replicas, *newest.leaving_replicas), [servers])

    @classmethod
    def _from_listings(
        cls, replica_sets: ReplicaSets, leaving_replicas: Sequence[ServerSpec], listings: Sequence[Sequence[ServerSpec]]
    ) -> "WriteQuorum":
        """Returns the quorum with the hosts of `listings[0]`. It needs two hosts only if every listing has several."""
        hosts = {spec.name: spec.host for spec in (*leaving_replicas, *listings[0]) if spec.role == "replica"}
        is_spread = all(map(has_several_replica_hosts, listings))
        has_majority_host = any(
            replica_sets.has_majority([name for name in hosts if hosts[name] == host]) for host in hosts.values()
        )
        return cls(replica_sets.sets, tuple(hosts.items()) if is_spread and has_majority_host else ())

    @property
    def names(self) -> frozenset[str]:
        """The replicas whose copies count."""
        return super().names.union(name for name, _ in self.hosts)

    def has_majority(self, names: Collection[str]) -> bool:
        """Returns whether a value is durable once the replicas `names` hold it."""
        return super().has_majority(names) and not self.list_required_peers(names)

    def list_required_peers(self, names: Collection[str]) -> list[str]:
        """Returns the replicas on the other hosts if `names` are a majority on one host, and otherwise []."""
        remote_names = ([name for name, other in self.hosts if other != host] for _, host in self.hosts)
        is_majority = super().has_majority(names)
        return next((sorted(remote) for remote in remote_names if is_majority and set(remote).isdisjoint(names)), [])
