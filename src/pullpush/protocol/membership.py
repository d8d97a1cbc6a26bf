"""Who takes part in a run. Every record stores it, so that no single process's cluster file decides it."""

import itertools
import zlib
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec
from msgspec import Struct

from pullpush.config import Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.protocol.roster import Roster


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


class FileVersion(NamedTuple):
    """Orders the versions of a run's cluster file. See journal/loss-9-old-cluster-files.md."""

    revision: int = 0
    """`run.revision`, or 0 if the file has none."""
    edited_round: int = 0
    """The round that was open when a replica saw its file change, or 0 if it saw no change."""


class Membership(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The workers, the quorum and the replicas."""

    site_runs: tuple[tuple[str, int], ...]
    """A site and a worker count for each run of consecutive worker indices in one site."""
    shard_sizes: tuple[float, ...] = ()
    """By worker index; empty if the cluster file gives none."""
    quorum: int
    replicas: tuple[str, ...]
    """Their names, sorted."""
    has_default_quorum: bool = False
    revoked_workers: tuple[int, ...] = ()
    """Those of `run.revoked_workers`, sorted."""
    pacing: Pacing | None = None
    """Earlier releases stored none."""
    file_version: FileVersion | None = None
    """That of the newest cluster files that the run has adopted. Older files change nothing."""
    version: int = 0
    """Grows by one with each committed change. It is 0 in the records of releases up to 0.2.3."""
    servers: tuple[ServerSpec, ...] = ()
    """Every server with its address. Releases up to 0.2.3 stored none."""
    roster: Roster | None = None
    """Releases up to 0.2.3 stored none."""

    @classmethod
    def from_config(cls, config: Config) -> "Membership":
        """Returns the membership that a cluster file proposes."""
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
        )

    @property
    def worker_count(self) -> int:
        """The number of workers, revoked ones included."""
        return sum(count for _, count in self.site_runs)

    def select_next_quorum(self, proposed: "Membership") -> int:
        """Returns the quorum after adopting `proposed`. A default never falls, though its formula can."""
        # Release 0.1.0 did not store whether a quorum is the default.
        is_upgrade_with_workers = self.file_version is None and proposed.worker_count > self.worker_count
        if proposed.has_default_quorum and (self.has_default_quorum or is_upgrade_with_workers):
            return max(proposed.quorum, self.quorum)
        return proposed.quorum

    def compute_shard_checksum(self) -> int:
        """Returns a number that changes with `shard_sizes`."""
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
        return Config(msgspec.structs.replace(config.document, run=run, workers=tuple(groups)), config.path)


class MembershipConfig:
    """Set `membership` once it is known. The resolved object is the same until it or the cluster file changes."""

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
