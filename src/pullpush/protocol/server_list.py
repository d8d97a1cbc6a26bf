"""The servers and their addresses, as every process learns them. See journal/committed-membership.md."""

from collections.abc import Iterable
from datetime import datetime

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from pullpush.config import Config, ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol.membership import Membership
from pullpush.protocol.name_claims import NameClaim, merge_claims


class TaggedRevocation(Struct, frozen=True, order=True, array_like=True):
    """A revoked host, with a tag that only coordinators can compute, so that they can take it back from a worker."""

    host: str
    tag: str


class ServerList(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The servers of the newest committed membership that a process knows, and the moves that it has learned.

    `merge_list` is commutative and idempotent, so processes may exchange lists in any order.
    """

    authority: str = ""
    """Identifies the certificate authority. Addresses under another authority belong to no server of this run."""
    position: tuple[int, int] = (0, 0)
    """`Membership.position`, or (0, 0) if no membership is known."""
    servers: tuple[ServerSpec, ...] = ()
    leaving_replicas: tuple[ServerSpec, ...] = ()
    file_ids: tuple[str, ...] = ()
    finish_by: datetime | None = None
    moves: tuple[ServerSpec, ...] = ()
    """Each server's entry with the highest `revision` that `pullpush init` has written. A move needs no majority."""
    claims: tuple[NameClaim, ...] = ()
    """The highest known claim to each replica's name."""
    revocations: tuple[TaggedRevocation, ...] = ()
    """Every process keeps these, since `pullpush resume` may follow the loss of all replicas that stored one."""

    @classmethod
    def from_membership(cls, membership: Membership) -> "ServerList":
        """Returns the list of a committed membership."""
        return cls(
            authority=membership.authority,
            position=membership.position,
            servers=membership.servers,
            leaving_replicas=membership.leaving_replicas,
            file_ids=membership.file_ids,
            finish_by=membership.pacing.finish_by if membership.pacing else None,
        ).add_moves(membership.servers)

    @property
    def revoked_hosts(self) -> set[str]:
        """The hosts of `revocations`."""
        return {revocation.host for revocation in self.revocations}

    def add_moves(self, servers: Iterable[ServerSpec]) -> "ServerList":
        """Returns this list with each entry of `servers` that has a higher `revision` than the known entry."""
        entries = sorted((*self.moves, *servers), key=get_move_rank)
        moves = {spec.name: spec for spec in entries if spec.revision}
        return replace(self, moves=tuple(moves[name] for name in sorted(moves)))

    def get_rank(self) -> tuple[tuple[int, int], bytes]:
        """Orders the lists. The content breaks a tie, which arises if replicas with old disks reuse a position."""
        return self.position, msgspec.json.encode(replace(self, moves=(), claims=(), revocations=()))

    def merge_list(self, other: "ServerList") -> "ServerList":
        """Returns the list with the higher rank, and the moves, the claims and the revocations of both."""
        if other == self or other.authority != self.authority:
            return self
        newest = max(self, other, key=ServerList.get_rank)
        claims = merge_claims((*self.claims, *other.claims))
        revocations = tuple(sorted({*self.revocations, *other.revocations}))
        return replace(newest, claims=claims, revocations=revocations).add_moves((*self.moves, *other.moves))

    def resolve_entry(self, spec: ServerSpec) -> ServerSpec:
        """Returns the newest entry with the name of `spec`. On equal revisions, the committed entry wins."""
        entries = [entry for entry in (*self.servers, *self.leaving_replicas, *self.moves) if entry.name == spec.name]
        return max((*entries, spec), key=lambda entry: entry.revision)


def get_move_rank(spec: ServerSpec) -> tuple[int, str, int]:
    """Orders the entries of one name. The address breaks a tie if two operators have written the same revision."""
    return spec.revision, spec.host, spec.port


def check_address(config: Config, server: ServerSpec) -> None:
    """Raises UnavailableError unless `config`, with the learned servers, has the address of the process `server`.

    A host that was replaced and boots again would otherwise act as a second server of that name.
    """
    if (listed := config.servers.get(server.name)) is None:
        if server.role != "replica":  # A replica counts until a record has removed it.
            raise UnavailableError(f"the run's membership does not list {server.name}")
    elif listed.address != server.address:
        raise UnavailableError(
            f"the run has another address for {server.name} than {server.host}:{server.port}, namely {listed.host}:"
            f"{listed.port}; stop this host if it was replaced, or else run `pullpush init` with the right address, "
            "copy this host's bundle and restart its servers"
        )
