"""The workers and servers of a run. Every record stores them, so that no single cluster file decides them."""

import itertools
import zlib
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec
from msgspec import Struct

from pullpush.config import Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.file_versions import remove_listen_address
from pullpush.protocol.roster import Roster


def has_several_replica_hosts(servers: Iterable[ServerSpec]) -> bool:
    """Returns whether the replicas among `servers` are on more than one host."""
    return len({spec.host for spec in servers if spec.role == "replica"}) > 1


class Pacing(Struct, frozen=True, omit_defaults=True):
    """The settings of `[run]` that decide how much training a round contains."""

    finish_by: datetime | None = None
    deadline_seconds: float | None = None
    min_local_steps: int | None = None
    pause_seconds: float | None = None

    @classmethod
    def from_settings(cls, run: RunSettings) -> "Pacing":
        """Returns the pacing of a `[run]` table."""
        finish_by = run.finish_by and run.finish_by.astimezone(UTC)
        return cls(finish_by, run.deadline_seconds, run.min_local_steps, run.pause_seconds)


class Membership(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The workers, the quorum and the servers."""

    site_runs: tuple[tuple[str, int], ...]
    """A site and a worker count for each run of consecutive worker indices in one site."""
    shard_sizes: tuple[float, ...] = ()
    """The shard size of each worker index; empty if the cluster file gives none."""
    quorum: int
    replicas: tuple[str, ...]
    """The sorted names of the voting replicas. They change to match `servers` once all listed replicas are ready."""
    has_default_quorum: bool = False
    revoked_workers: tuple[int, ...] = ()
    """The indices of `run.revoked_workers`, sorted."""
    pacing: Pacing | None = None
    """None in the records of earlier releases."""
    file_version: tuple[int, int] | None = None
    """Only in the records of releases up to 0.2.3. Its first value is the `run.revision` of their cluster files."""
    version: int = 0
    """Grows by one with each committed change. It is 0 in the records of releases up to 0.2.3."""
    servers: tuple[ServerSpec, ...] = ()
    """Every server with its address. Releases up to 0.2.3 stored none."""
    roster: Roster | None = None
    """The host of each worker index. None in the records of releases up to 0.2.3."""
    leaving_replicas: tuple[ServerSpec, ...] = ()
    """Replicas that the operator has removed, but that may still vote under the newest record."""
    authority: str = ""
    """See `ServerList.authority`."""
    generation: int = 0
    """The highest generation of a `pullpush resume` so far, which can discard membership changes as well as rounds."""
    file_ids: tuple[str, ...] = ()
    """The `FileVersion.id` of each version of the cluster file that was applied or superseded, oldest first."""

    @classmethod
    def from_config(cls, config: Config) -> "Membership":
        """Returns the membership of a run that starts from a cluster file."""
        run = config.run
        has_shard_sizes = config.document.workers[0].shard_sizes is not None
        return cls(
            site_runs=tuple((site, len(list(run))) for site, run in itertools.groupby(config.worker_sites)),
            shard_sizes=tuple(config.shard_sizes) if has_shard_sizes else (),
            quorum=config.quorum,
            replicas=tuple(sorted(replica.name for replica in config.get_servers("replica"))),
            revoked_workers=tuple(sorted(config.revoked_workers)),
            has_default_quorum=run.quorum is None,
            pacing=Pacing.from_settings(run),
            servers=tuple(map(remove_listen_address, config.document.servers)),
            roster=Roster.from_config(config),
        )

    @property
    def position(self) -> tuple[int, int]:
        """Orders the committed memberships."""
        return self.generation, self.version

    @property
    def worker_count(self) -> int:
        """The number of workers, revoked ones included."""
        return sum(count for _, count in self.site_runs)

    def list_replica_servers(self) -> tuple[str, ...]:
        """Returns the sorted names of the replicas in `servers`."""
        return tuple(sorted(spec.name for spec in self.servers if spec.role == "replica"))

    def compute_shard_checksum(self) -> int:
        """Returns the CRC-32 of `shard_sizes`."""
        return zlib.crc32(msgspec.msgpack.encode(list(map(float, self.shard_sizes))))

    def apply_to(self, config: Config) -> Config:
        """Returns `config` with these workers, this quorum and this pacing in place of its own."""
        groups = []
        first_index = 0
        for site, count in self.site_runs:
            shard_sizes = self.shard_sizes[first_index : first_index + count] or None
            groups.append(WorkerGroup(host="unknown", site=site, count=count, shard_sizes=shard_sizes))
            first_index += count
        pacing = msgspec.structs.asdict(self.pacing) if self.pacing else {}
        run = msgspec.structs.replace(config.run, quorum=self.quorum, revoked_workers=None, **pacing)
        document = msgspec.structs.replace(config.document, run=run, workers=tuple(groups), spares=())
        if self.roster and self.roster.auditors and document.auditors:  # A file with another rule must stay valid.
            document = msgspec.structs.replace(document, auditors=self.roster.auditors)
        return Config(document, config.path, len(self.roster.drained_indices) if self.roster else 0)


class Ballot(NamedTuple):
    """A Paxos ballot, which orders the terms of leadership. Unlike a commit log's epochs, `counter` never restarts."""

    counter: int
    epoch: int
    token: int
    """Random, since two commit logs can issue the same epoch."""


NO_BALLOT = Ballot(0, 0, 0)


class AcceptedMembership(Struct, frozen=True):
    """Leader to replica: a membership that is committed once a majority of the replicas have acknowledged it."""

    generation: int
    """The generation of the rounds that the leader commits."""
    ballot: Ballot
    membership: Membership


class MembershipConfig:
    """Applies `membership`, once set, to a cluster file. The result is cached until either of them changes."""

    def __init__(self) -> None:
        self.membership: Membership | None = None
        self._cached: tuple[Config, Membership, Config] | None = None

    def resolve_config(self, file_config: Config) -> Config:
        """Returns `file_config` with the workers and the quorum of `membership`."""
        if self.membership is None:
            return file_config
        if self._cached is None or self._cached[0] is not file_config or self._cached[1] is not self.membership:
            self._cached = file_config, self.membership, self.membership.apply_to(file_config)
        return self._cached[2]
