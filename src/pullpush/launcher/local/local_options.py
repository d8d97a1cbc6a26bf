"""The options of `demo` and `run`, and the cluster file that follows from them."""

import re
import shutil
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from pullpush.algorithm.settings import AlgorithmSettings, Rule
from pullpush.config import Config, GateSettings, RunSettings
from pullpush.errors import ConfigError
from pullpush.launcher.auditors import select_rule
from pullpush.launcher.deploy.file_submission import record_cluster_file
from pullpush.launcher.finish_by import parse_finish_by
from pullpush.launcher.local.default_directory import select_default_directory
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.local_cluster import LocalCluster, plan_spares
from pullpush.launcher.local.run_paths import claim_new_paths
from pullpush.launcher.overrides import Overrides, check_repeated_options
from pullpush.transport.certificate_authority import create_credentials

_PLANNED_KEY_PATTERN = r"run\.(rounds|local_steps|seed)|algorithm\.rule|workers\..*\.(host|site|count)|.*\.(host|name)"


@dataclass(frozen=True, kw_only=True)
class LocalOptions:
    """The options of `demo` and `run`. The values in `fixed_options` may not change when a run is resumed."""

    command_name: str
    worker_count: int
    site_count: int
    rounds: int
    local_steps: int
    rule: Rule | None
    seed: int
    warm_start: Path | None
    workload: dict[str, Any]
    """The options that only this command has."""
    quorum: int | None
    finish_by: str | None
    use_etcd: bool | None
    output_directory: Path | None
    batch_norm_start: Literal["keep", "reset"] | None = None
    pause_seconds: float | None = None
    gate: dict[str, Any] = field(default_factory=dict)
    """The keys of the `[gate]` table that the command sets."""
    spare_count: int | None = None
    auditor_count: int | None = None
    default_auditor_count: int = 0
    """The auditors of a new run without `auditor_count`. It is not a fixed option, so a run without auditors still
    resumes.
    """
    overrides: Overrides = field(default_factory=dict)

    def __post_init__(self) -> None:
        for key in self.overrides:
            if re.fullmatch(_PLANNED_KEY_PATTERN, key):
                raise ConfigError(f"--set {key}: `{self.command_name}` derives that key from its other options")
        check_repeated_options(self.overrides, self)
        try:
            msgspec.json.encode([self.fixed_options, self.finish_by])
        except UnicodeEncodeError as error:
            raise ConfigError(f"the argument {error.object!a} is not UTF-8, so launch.json cannot store it") from None

    @property
    def fixed_options(self) -> dict[str, Any]:
        """The options that define the run, by their names on the command line."""
        options = self.workload | {
            "--workers": self.worker_count,
            "--sites": self.site_count,
            "--rounds": self.rounds,
            "--local-steps": self.local_steps,
            "--rule": self.rule or AlgorithmSettings().rule,
            "--seed": self.seed,
            "--initial-model": str(self.warm_start.resolve()) if self.warm_start else None,
        }
        added_options: dict[str, Any] = {"--batch-norm-start": self.batch_norm_start, "--auditors": self.auditor_count}
        added_options |= {f"--set {key}": text for key, text in self.overrides.items()}
        return options | {name: value for name, value in added_options.items() if value is not None}

    @cached_property
    def directory(self) -> Path:
        """The output directory. It is selected once, because the default changes when the run ends."""
        return self.output_directory or select_default_directory(self.command_name, self.fixed_options, self.finish_by)


def _parse_finish_by(options: LocalOptions) -> datetime | None:
    return parse_finish_by(options.finish_by, datetime.now(UTC)) if options.finish_by else None


def create_cluster(options: LocalOptions, shard_sizes: Sequence[float] | None, record: LaunchRecord) -> LocalCluster:
    """Writes the cluster file and the credentials of a new run."""
    rounds = options.rounds
    finish_by = _parse_finish_by(options)
    auditor_count = options.default_auditor_count if options.auditor_count is None else options.auditor_count
    return LocalCluster.create(
        options.directory,
        RunSettings(
            rounds=rounds,
            local_steps=options.local_steps,
            quorum=options.quorum,
            batch_norm_start=options.batch_norm_start,
            finish_by=finish_by,
            seed=(options.seed or None) if options.command_name == "run" else options.seed,
            pause_seconds=options.pause_seconds,
        ),
        worker_count=options.worker_count,
        site_count=options.site_count,
        algorithm=AlgorithmSettings(rule=select_rule(options.rule, AlgorithmSettings().rule, auditor_count > 0)),
        gate=GateSettings(**options.gate),
        use_etcd=bool(shutil.which("etcd")) if options.use_etcd is None else options.use_etcd,
        shard_sizes=shard_sizes,
        spare_count=options.spare_count or 0,
        auditor_count=auditor_count,
        overrides=options.overrides,
        claim_paths=lambda config: claim_new_paths(config, record),
    )


def update_config(config: Config, options: LocalOptions, record: LaunchRecord) -> Config:
    """Writes the options that may change to the cluster file of a run that resumes, for its first leader."""
    has_etcd = bool(config.get_servers("etcd"))
    if options.use_etcd not in (None, has_etcd):
        raise ConfigError(f"the run in {options.directory} started with {'--etcd' if has_etcd else '--no-etcd'}")
    if options.rule not in (None, config.algorithm.rule):
        raise ConfigError(f"the run in {options.directory} started with --rule {config.algorithm.rule}")
    finish_by = config.run.finish_by if options.finish_by == record.finish_by else _parse_finish_by(options)
    run = replace(config.run, quorum=options.quorum or config.run.quorum, finish_by=finish_by)
    if options.pause_seconds is not None:
        run = replace(run, pause_seconds=options.pause_seconds)
    gate = replace(config.document.gate, **options.gate)
    spares = (*config.document.spares, *plan_spares(options.spare_count or 0)[len(config.document.spares) :])
    if (document := replace(config.document, run=run, gate=gate, spares=spares)) != config.document:
        config = Config(document, config.path)
        create_credentials(config)
        record_cluster_file(config)
        config.document.save(config.path)
    return config
