"""The editable settings that the script of an audited run reads. A replay gets the values that its worker has read.

A worker claims the digest of each value. An auditor accepts only values that the run has committed at some time.
"""

import itertools
import os
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from pullpush.config import Config, WorkerGroup
from pullpush.files import compute_hash
from pullpush.protocol.membership import Membership, Pacing
from pullpush.protocol.roster import DEFAULT_TAKEOVER_SECONDS
from pullpush.worker.environment import REPLAY_DIRECTORY_VARIABLE, get_world_size

SETTINGS_FILE_NAME = "settings"
"""The file in a replay's directory with its `ScriptSettings`."""


class ScriptSettings(Struct, frozen=True, kw_only=True):
    """The values that `init` can change in a running cluster, except the hosts and the servers."""

    workers: tuple[tuple[tuple[str, int], ...], tuple[float, ...]]
    """A membership's `site_runs` and `shard_sizes`."""
    quorum: int | None = None
    finish_by: datetime | None = None
    deadline_seconds: float | None = None
    min_local_steps: int | None = None
    pause_seconds: float | None = None
    takeover_seconds: float | None = None

    @classmethod
    def from_membership(cls, membership: Membership) -> Self:
        """Returns the settings of a cluster file that gives `membership`."""
        takeover_seconds = membership.roster.takeover_seconds if membership.roster else None
        settings = cls(
            workers=(membership.site_runs, membership.shard_sizes),
            quorum=None if membership.has_default_quorum else membership.quorum,
            takeover_seconds=None if takeover_seconds == DEFAULT_TAKEOVER_SECONDS else takeover_seconds,
            **asdict(membership.pacing or Pacing()),
        )
        return msgspec.convert(msgspec.to_builtins(settings), cls)  # 2 and 2.0 must have one digest.

    @classmethod
    def from_config(cls, config: Config) -> Self:
        """Returns the settings of a cluster file."""
        return cls.from_membership(Membership.from_config(config))

    def compute_digests(self) -> dict[str, str]:
        """Returns the digest of each value that is not None, by its name."""
        values = ((name, value) for name, value in asdict(self).items() if value is not None)
        return {name: compute_hash(msgspec.json.encode(value))[:12] for name, value in values}

    def apply_to(self, config: Config, worker_count: int) -> Config:
        """Returns `config` with these settings and `worker_count` workers. An added worker is a copy of the last."""
        values = asdict(self)
        site_runs, shard_sizes = values.pop("workers")
        sites = [site for site, count in site_runs for _ in range(count)]
        if worker_count != len(sites):
            values["quorum"] = None
        document = replace(config.document, run=replace(config.run, **values))
        sizes = [*shard_sizes] or [1] * len(sites)
        if (config.worker_count, config.worker_sites, config.shard_sizes) == (worker_count, sites, sizes):
            return Config(document, config.path)
        hosts = [group.host for group in document.workers for _ in range(group.count)]
        rows = (itertools.chain(row, itertools.repeat(row[-1])) for row in (hosts, sites, shard_sizes or [None]))
        workers = tuple(
            WorkerGroup(host=host, site=site, shard_sizes=size and (size,))
            for host, site, size in itertools.islice(zip(*rows, strict=False), worker_count)
        )
        run = replace(document.run, revoked_workers=None)
        return Config(replace(document, run=run, workers=workers, spares=(), revoked=()), config.path)


_first_settings: dict[Path, tuple[ScriptSettings, Mapping[str, str]]] = {}
"""By cluster file: the settings that this process read first, with their digests."""


def _pin_settings(config: Config) -> tuple[ScriptSettings, Mapping[str, str]]:
    if config.path not in _first_settings:
        if directory := os.environ.get(REPLAY_DIRECTORY_VARIABLE):
            settings = msgspec.json.decode(Path(directory, SETTINGS_FILE_NAME).read_bytes(), type=ScriptSettings)
        else:
            settings = ScriptSettings.from_config(config)
        _first_settings[config.path] = settings, settings.compute_digests()
    return _first_settings[config.path]


def create_script_config(config: Config) -> Config:
    """Returns the `config` that a script reads. In an audited run, its values are those that the worker claims."""
    if config.algorithm.rule != "audited" and REPLAY_DIRECTORY_VARIABLE not in os.environ:
        return config
    return _pin_settings(config)[0].apply_to(config, get_world_size(config))


def get_setting_digests(config: Config) -> dict[str, str]:
    """Returns the `ReplayClaim.setting_digests` of this process."""
    return dict(_pin_settings(config)[1])
