"""The settings that may change during a run. Every record stores them, so that no single cluster file decides them."""

import itertools
from datetime import UTC, datetime

import msgspec
from msgspec import Struct

from pullpush.config import Config, WorkerGroup


class Membership(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The workers, the quorum, the replicas, and the settings of `[run]` that decide when a round ends."""

    site_runs: tuple[tuple[str, int], ...]
    """A site and a worker count for each run of consecutive worker indices in one site."""
    shard_sizes: tuple[float, ...] = ()
    """By worker index; empty if the cluster file gives none."""
    quorum: int
    replicas: tuple[str, ...]
    """Their names, sorted."""
    min_local_steps: int | None = None
    deadline_seconds: float | None = None
    finish_by: float | None = None
    """Unix time, so that equal instants with different UTC offsets are stored as equal bytes."""

    @classmethod
    def from_config(cls, config: Config) -> "Membership":
        """Returns the membership that a cluster file proposes."""
        has_shard_sizes = config.document.workers[0].shard_sizes is not None
        return cls(
            site_runs=tuple((site, len(list(run))) for site, run in itertools.groupby(config.worker_sites)),
            shard_sizes=tuple(config.shard_sizes) if has_shard_sizes else (),
            quorum=config.quorum,
            replicas=tuple(sorted(replica.name for replica in config.get_servers("replica"))),
            min_local_steps=config.run.min_local_steps,
            deadline_seconds=config.run.deadline_seconds,
            finish_by=config.run.finish_by.timestamp() if config.run.finish_by else None,
        )

    @property
    def worker_count(self) -> int:
        """The number of workers, revoked ones included."""
        return sum(count for _, count in self.site_runs)

    def apply_to(self, config: Config) -> Config:
        """Returns `config` with these settings in place of its own. Its servers stay."""
        groups = []
        first_index = 0
        for site, count in self.site_runs:
            shard_sizes = self.shard_sizes[first_index : first_index + count] or None
            groups.append(WorkerGroup(host="unknown", site=site, count=count, shard_sizes=shard_sizes))
            first_index += count
        run = msgspec.structs.replace(
            config.run,
            quorum=self.quorum,
            revoked_workers=None,
            min_local_steps=self.min_local_steps,
            deadline_seconds=self.deadline_seconds,
            finish_by=None if self.finish_by is None else datetime.fromtimestamp(self.finish_by, UTC),
        )
        return Config(msgspec.structs.replace(config.document, run=run, workers=tuple(groups)), config.path)


class MembershipConfig:
    """Set `membership` once it is known. The resolved object is the same until it or the cluster file changes."""

    def __init__(self) -> None:
        self.membership: Membership | None = None
        self._cached: tuple[Config, Membership, Config] | None = None

    def resolve_config(self, file_config: Config) -> Config:
        """Returns `file_config` with the settings of `membership`."""
        if self.membership is None:
            return file_config
        if self._cached is None or self._cached[0] is not file_config or self._cached[1] is not self.membership:
            self._cached = file_config, self.membership, self.membership.apply_to(file_config)
        return self._cached[2]
