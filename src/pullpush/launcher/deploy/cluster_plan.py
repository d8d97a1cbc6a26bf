"""Turns the options of `pullpush init` into a cluster file."""

import itertools
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import astuple, dataclass
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from pullpush.algorithm.settings import Rule
from pullpush.config import ClusterFile, Config, Name, RunSettings, ServerSpec, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.files import create_directory
from pullpush.inspection.summary import OUTPUT_FILE_NAMES
from pullpush.launcher.deploy.template import load_template, replace_workers
from pullpush.launcher.finish_by import parse_finish_by
from pullpush.launcher.overrides import Overrides, apply_overrides
from pullpush.launcher.topology import plan_servers
from pullpush.storage.failure_file import FAILURE_FILE_NAME
from pullpush.transport.credentials import AUTHORITY

DEFAULT_FIRST_PORT = 7400


@dataclass(frozen=True)
class ClusterPlan:
    """The options as given; None where one was left out."""

    servers: Sequence[str] | None
    workers: Sequence[str] | None
    workers_per_host: int | None
    first_port: int | None
    rounds: int | None
    local_steps: int | None
    quorum: int | None
    rule: Rule | None
    finish_by: str | None
    template: Path | None
    overrides: Overrides

    def write_or_load(self, path: Path) -> Config:
        """Writes the file if it is missing. An existing file is never changed, so the options must agree with it."""
        if not path.exists():
            finish_by = parse_finish_by(self.finish_by, datetime.now(UTC)) if self.finish_by else None
            if self.template and self.template.resolve().parent == path.resolve().parent:
                raise ConfigError(f"{path} is beside its template; each run needs a directory of its own")
            config = Config(self._create_document(path, finish_by), path)
            _check_outputs_are_absent(config)
            create_directory(path.parent)
            config.document.save(path)
            if indices := ", ".join(map(str, sorted(config.revoked_workers))):
                print(f"{path}: these revoked workers get no certificate: {indices}", file=sys.stderr)
            return config
        config = Config.load(path)
        if not (config.credentials_directory / f"{AUTHORITY}.key").exists():  # The first `init` of this file.
            _check_outputs_are_absent(config)
        if any(astuple(self)):
            is_complete = self.template or (self.servers and self.workers and self.rounds)
            has_same_deadline = bool(self.finish_by or self.overrides.get("run.finish_by")) == bool(
                config.run.finish_by
            )
            if not (
                is_complete
                and has_same_deadline
                and self._create_document(path, config.run.finish_by) == config.document
            ):
                raise ConfigError(f"{path} exists and differs from these options; edit it and run `init` without them")
            if config.run.finish_by:
                print(f"{path} keeps its finish_by = {config.run.finish_by.isoformat()}", file=sys.stderr)
        return config

    def _create_document(self, path: Path, finish_by: datetime | None) -> ClusterFile:
        document = self._load_template(self.template) if self.template else self._plan_hosts(path)
        run = replace(
            document.run,
            rounds=self.rounds or document.run.rounds,
            local_steps=self.local_steps or document.run.local_steps,
            quorum=self.quorum or document.run.quorum,
            finish_by=finish_by,
        )
        algorithm = replace(document.algorithm, rule=self.rule or document.algorithm.rule)
        changed = apply_overrides(replace(document, run=run, algorithm=algorithm), self.overrides)
        has_other_counts = [group.count for group in changed.workers] != [group.count for group in document.workers]
        if run.revoked_workers and has_other_counts and "run.revoked_workers" not in self.overrides:
            raise ConfigError(
                "--set changes a worker count, so run.revoked_workers would name other machines; use --workers and "
                "--workers-per-host, or also set run.revoked_workers"
            )
        return changed

    def _load_template(self, template: Path) -> ClusterFile:
        document = load_template(template)
        if self.servers:
            document = replace(document, servers=self._plan_servers(self.servers))
        elif self.first_port:
            raise ConfigError("--first-port needs --servers, because --template gives the servers' ports")
        groups = self._plan_workers(self.workers, document.workers) if self.workers else document.workers
        if self.workers_per_host:
            groups = tuple(replace(group, count=self.workers_per_host) for group in groups)
        return replace_workers(document, groups)

    def _plan_hosts(self, path: Path) -> ClusterFile:
        if not (self.servers and self.workers and self.rounds):
            raise ConfigError(f"{path} does not exist; give --servers, --workers and --rounds, or --template")
        return ClusterFile(
            run=RunSettings(rounds=self.rounds),
            servers=self._plan_servers(self.servers),
            workers=self._plan_workers(self.workers, ()),
        )

    def _plan_servers(self, host_lists: Sequence[str]) -> tuple[ServerSpec, ...]:
        site_hosts = _parse_host_lists("--servers", host_lists)
        ports: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(self.first_port or DEFAULT_FIRST_PORT))
        use_etcd = len({host for hosts in site_hosts.values() for host in hosts}) > 1
        return plan_servers(site_hosts, use_etcd, lambda host: next(ports[host]))

    def _plan_workers(self, host_lists: Sequence[str], earlier: Sequence[WorkerGroup]) -> tuple[WorkerGroup, ...]:
        """A host keeps its count in `earlier`, and a new host gets the most common one."""
        counts = {group.host: group.count for group in earlier}
        default_count = statistics.mode(counts.values()) if counts else 1
        return tuple(
            WorkerGroup(host=host, site=site, count=self.workers_per_host or counts.get(host, default_count))
            for site, hosts in _parse_host_lists("--workers", host_lists).items()
            for host in hosts
        )


def _check_outputs_are_absent(config: Config) -> None:
    for path in map(config.resolve_path, (*OUTPUT_FILE_NAMES, FAILURE_FILE_NAME)):
        if path.exists():
            raise ConfigError(f"`pullpush wait` would replace {path}; move it, or give the run a directory of its own")


def _parse_host_lists(option: str, values: Sequence[str]) -> dict[str, list[str]]:
    site_hosts: dict[str, list[str]] = defaultdict(list)
    for value in values:
        site, _, text = value.partition("=")
        if not all(entry.strip() for entry in text.split(",")):
            raise ConfigError(f"{option} {value!r} has an empty host; expected SITE=HOST or SITE=HOST,HOST,...")
        hosts = text.replace(",", " ").split()
        try:
            site_hosts[msgspec.convert(site, Name)] += hosts
        except msgspec.ValidationError:
            raise ConfigError(f"{option} {value!r}: a site's name has lowercase letters, digits and hyphens") from None
    return site_hosts
