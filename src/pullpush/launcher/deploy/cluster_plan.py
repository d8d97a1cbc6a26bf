"""Turns the options of `pullpush init` into a cluster file.

`--template` takes all but `finish_by` and `batch_norm_start` from an earlier run. A worker host of both runs keeps its
number of workers and its shard sizes; drains and takeovers do not pass to the new run. If the template's run was
exported or archived, and a time such as `06:00` would be that run's own deadline again, it means the next day's.
"""

import itertools
import os
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import astuple, dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from pullpush.algorithm.settings import Rule
from pullpush.config import (
    CLUSTER_FILE_NAME,
    AuditorSpec,
    ClusterFile,
    Config,
    GateMode,
    GateSettings,
    Name,
    RevokedHost,
    RunSettings,
    ServerSpec,
    SpareSpec,
    WorkerGroup,
    compute_default_quorum,
)
from pullpush.errors import ConfigError
from pullpush.file_versions import read_file_versions
from pullpush.files import create_directory, write_durably
from pullpush.inspection.summary import OUTPUT_FILE_NAMES, SUMMARY_FILE_NAME
from pullpush.launcher.auditors import check_auditors, select_rule
from pullpush.launcher.deploy.bundles import BUNDLES_DIRECTORY_NAME, is_bundle_file
from pullpush.launcher.deploy.revocations import find_revoked_hosts, update_revocation_records
from pullpush.launcher.finish_by import is_time_of_day, parse_finish_by
from pullpush.launcher.overrides import Overrides, apply_overrides, check_repeated_options
from pullpush.launcher.topology import plan_servers
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster_changes import compute_min_quorum, count_usable_indices
from pullpush.storage.data_origin import RUN_ID_FILE_NAME
from pullpush.storage.failure_file import FAILURE_FILE_NAME
from pullpush.storage.store import Store
from pullpush.transport.credentials import AUTHORITY

DEFAULT_FIRST_PORT = 7400
_OWNER_FILE_NAME = "cluster-file.name"


@dataclass(frozen=True)
class ClusterPlan:
    """The options of `pullpush init` as given; None for an omitted option."""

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
    seed: int | None = None
    batch_norm_start: Literal["keep", "reset"] | None = None
    spares: Sequence[str] | None = None
    auditors: Sequence[str] | None = None
    overrides: Overrides | None = None

    def __post_init__(self) -> None:
        check_repeated_options(self.overrides or {}, self)

    def write_or_load(self, path: Path) -> Config:
        """Writes the file if it is missing. The options must agree with an existing file."""
        if not path.exists():
            finish_by = self._resolve_finish_by(self.finish_by) if self.finish_by else None
            if self.template and self.template.resolve().parent == path.resolve().parent:
                raise ConfigError(f"{path} is beside its template; each run needs a directory of its own")
            config = Config(self._create_document(path, finish_by), path)
            check_auditors(config)
            _check_new_run(config)
            _check_earlier_run_is_absent(config)
            _check_outputs_are_absent(config)
            create_directory(path.parent)
            config.document.save(path)
            _claim_credentials(config)
            return config
        config = Config.load(path)
        check_auditors(config)
        if not (config.credentials_directory / f"{AUTHORITY}.key").exists():  # The first `init` of this file.
            _check_new_run(config)
            _check_outputs_are_absent(config)
        if any(astuple(self)) or self.seed is not None:
            is_complete = self.template or (self.servers and self.workers and self.rounds)
            has_deadline = self.finish_by or "run.finish_by" in (self.overrides or {})
            has_same_deadline = bool(has_deadline) == bool(config.run.finish_by)
            if not (
                is_complete
                and has_same_deadline
                and replace(self._create_document(path, config.run.finish_by, config.document), revoked=())
                == replace(config.document, revoked=())
            ):
                raise ConfigError(f"{path} exists and differs from these options; edit it and run `init` without them")
            if config.run.finish_by:
                print(f"{path} keeps its finish_by = {config.run.finish_by.isoformat()}", file=sys.stderr)
        _claim_credentials(config)
        _check_replica_is_kept(config)
        return update_revocation_records(config)

    def _resolve_finish_by(self, text: str) -> datetime:
        """Parses `--finish-by`. A time of day that equals a finished template's deadline means the next day's."""
        finish_by = parse_finish_by(text, datetime.now(UTC))
        if self.template and is_time_of_day(text) and Config.load(self.template).run.finish_by == finish_by:
            parents = [path.parent for path in _list_link_paths(self.template)]
            if any((path / SUMMARY_FILE_NAME).exists() or Store(path).rounds_directory.is_dir() for path in parents):
                finish_by = parse_finish_by(text, finish_by)
        print(f"The run's finish_by is {finish_by.isoformat(timespec='seconds')}", file=sys.stderr)
        return finish_by

    def _create_document(
        self, path: Path, finish_by: datetime | None, stored: ClusterFile | None = None
    ) -> ClusterFile:
        document = self._load_template(self.template) if self.template else self._plan_hosts(path)
        if stored and not self.template:
            document = _keep_stored_defaults(document, stored)
        run = replace(
            document.run,
            rounds=self.rounds or document.run.rounds,
            local_steps=self.local_steps or document.run.local_steps,
            quorum=self.quorum or document.run.quorum,
            finish_by=finish_by,
            seed=self.seed or None,  # A template's seed would repeat the batches of its run.
            batch_norm_start=self.batch_norm_start,  # A template's value applied to its own initial model.
        )
        if self.auditors:
            document = replace(document, auditors=self._plan_auditors(self.auditors, document.servers))
        rule = select_rule(self.rule, document.algorithm.rule, bool(document.auditors))
        if self.spares:
            count = self.workers_per_host or max(group.count for group in document.workers)
            site_hosts = _parse_host_lists("--spares", self.spares).items()
            spares = (SpareSpec(host=host, site=site, count=count) for site, hosts in site_hosts for host in hosts)
            document = replace(document, spares=tuple(spares))
        document = replace(document, run=run, algorithm=replace(document.algorithm, rule=rule))
        document = apply_overrides(document, self.overrides or {})
        if stored and stored.run.trust_workers is None:  # Only a new run needs the statement.
            document = replace(document, run=replace(document.run, trust_workers=None))
        return document

    def _plan_auditors(self, host_lists: Sequence[str], servers: Sequence[ServerSpec]) -> tuple[AuditorSpec, ...]:
        """Returns the auditors, on the ports after their hosts' servers. The site `all` means every shard."""
        last_ports = defaultdict[str, int](lambda: (self.first_port or DEFAULT_FIRST_PORT) - 1)
        for server in servers:
            last_ports[server.host] = max(last_ports[server.host], server.port, server.peer_port or 0)
        auditors: list[AuditorSpec] = []
        for site, hosts in _parse_host_lists("--auditors", host_lists).items():
            for host in hosts:
                last_ports[host] += 1
                name, port = f"auditor-{len(auditors)}", last_ports[host]
                auditors.append(AuditorSpec(name=name, host=host, port=port, site=None if site == "all" else site))
        return tuple(auditors)

    def _load_template(self, template: Path) -> ClusterFile:
        if (self.workers_per_host and not self.workers) or (self.first_port and not (self.servers or self.auditors)):
            raise ConfigError(
                "--template gives the hosts and ports, except those of --servers, --workers, --spares and --auditors; "
                "to change them, edit the new file and run `init`"
            )
        document = (config := Config.load(template)).document
        if not self.quorum:
            document = replace(document, run=replace(document.run, quorum=_select_quorum(template)))
        if self.workers:
            workers = self._plan_workers(self.workers, document.workers)
            # The template's quorum was chosen for its fleet. In a larger one, hostile workers alone could reach it.
            ratio = sum(group.count for group in workers) / config.worker_count
            quorum = document.run.quorum and max(round(document.run.quorum * ratio), 1)
            if quorum != document.run.quorum and not self.quorum:
                print(
                    f"{template}: run.quorum = {document.run.quorum} becomes {quorum} for this fleet", file=sys.stderr
                )
            document = replace(document, workers=workers, run=replace(document.run, quorum=quorum))
        if self.servers:
            document = replace(document, servers=self._plan_servers(self.servers))
        revoked = sorted(set().union(*map(_read_template_revocations, _list_link_paths(template))))
        for field in ("data_directory", "credentials_directory", "initial_model"):
            if (value := Path(getattr(document.run, field))).is_absolute() or ".." in value.parts:
                remark = (
                    f", and keep or add a [[revoked]] entry for {', '.join(revoked)} in the copy" if revoked else ""
                )
                raise ConfigError(
                    f"{template}: both runs would share run.{field} = {value}; copy and edit the file{remark}"
                )
        if revoked:
            print(f"{template}: these revoked hosts get no certificate: {', '.join(revoked)}", file=sys.stderr)
        run = replace(document.run, revoked_workers=None)
        gate = replace(document.gate, mode=_select_gate_mode(template))
        return replace(document, run=run, gate=gate, revoked=tuple(map(RevokedHost, revoked)))

    def _plan_servers(self, host_lists: Sequence[str]) -> tuple[ServerSpec, ...]:
        site_hosts = _parse_host_lists("--servers", host_lists)
        ports: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(self.first_port or DEFAULT_FIRST_PORT))
        use_etcd = len({host for hosts in site_hosts.values() for host in hosts}) > 1
        return plan_servers(site_hosts, use_etcd, lambda host: next(ports[host]))

    def _plan_hosts(self, path: Path) -> ClusterFile:
        if not (self.servers and self.workers and self.rounds):
            raise ConfigError(f"{path} does not exist; give --servers, --workers and --rounds, or --template")
        servers, workers = self._plan_servers(self.servers), self._plan_workers(self.workers, ())
        return ClusterFile(run=RunSettings(rounds=self.rounds), servers=servers, workers=workers)

    def _plan_workers(self, host_lists: Sequence[str], earlier: Sequence[WorkerGroup]) -> tuple[WorkerGroup, ...]:
        """Returns the worker groups.

        A template's host keeps its count and shard sizes, unless `workers_per_host` differs.
        """
        groups = []
        for site, hosts in _parse_host_lists("--workers", host_lists).items():
            for host in hosts:
                own = [group for group in earlier if group.host == host]
                if own and self.workers_per_host in (None, sum(group.count for group in own)):
                    groups += [replace(group, site=site) for group in own]
                    continue
                counts = {self.workers_per_host} if self.workers_per_host else {group.count for group in earlier} or {1}
                if len(counts) > 1:
                    raise ConfigError(
                        f"the template's hosts differ in their workers; give --workers-per-host for {host}"
                    )
                if any(group.shard_sizes for group in earlier):
                    raise ConfigError(f"the template has shard_sizes, but none for {host}; edit a copy of it instead")
                groups.append(WorkerGroup(host=host, site=site, count=counts.pop()))
        return tuple(groups)


def _keep_stored_defaults(planned: ClusterFile, stored: ClusterFile) -> ClusterFile:
    """Returns `planned` with the values of `stored` that the release which wrote it chose, and no option did.

    These are `[algorithm]` except its rule, and the roles' placement if the hosts and the first port are equal.
    """

    def describe_hosts(document: ClusterFile) -> tuple[list[tuple[str, str]], int]:
        locations = [(spec.site, spec.host) for spec in document.servers if spec.role == "aggregator"]
        return locations, min(spec.port for spec in document.servers)

    servers = stored.servers if describe_hosts(planned) == describe_hosts(stored) else planned.servers
    return replace(planned, servers=servers, algorithm=replace(stored.algorithm, rule=planned.algorithm.rule))


def _select_quorum(template: Path) -> int | None:
    """Returns the template's `run.quorum`, unless an edit has lowered it, as for workers that only that run lost."""
    config = Config.load(template)
    first = _read_first_document(template)
    if not (first and config.run.quorum and config.run.quorum != first.run.quorum):
        return config.run.quorum
    first_count = sum(group.count for group in first.workers)
    quorum = first.run.quorum and max(round(first.run.quorum * config.worker_count / first_count), 1)
    restored_quorum = quorum or compute_default_quorum(config.worker_sites, config.algorithm)
    if config.run.quorum >= restored_quorum:
        return config.run.quorum
    print(
        f"{template}: an edit lowered run.quorum to {config.run.quorum}, so the new run starts from {restored_quorum}; "
        "pass --quorum to lower it again",
        file=sys.stderr,
    )
    return quorum


def _read_first_document(template: Path) -> ClusterFile | None:
    """Returns the cluster file with which the template's run began, if its credentials directory has that."""
    versions = (version for path in _list_link_paths(template) for version in read_file_versions(Config.load(path)))
    return next((version.document for version in versions), None)


def _select_gate_mode(template: Path) -> GateMode:
    """Returns the template's `gate.mode`. "off" is inherited only if its run began with it, and so is no override."""
    if (mode := Config.load(template).document.gate.mode) != "off":
        return mode
    mode = (first.gate if (first := _read_first_document(template)) else GateSettings()).mode
    advice = "; pass --set gate.mode=off to turn it off again" if mode != "off" else ""
    print(f'{template} has the promotion gate off; the new run has gate.mode = "{mode}"{advice}', file=sys.stderr)
    return mode


def _list_link_paths(path: Path) -> list[Path]:
    """Returns `path` and each target in its chain of symbolic links. The run's files may be beside any of them."""
    return [path, *_list_link_paths(path.parent / path.readlink())] if path.is_symlink() else [path]


def _read_template_revocations(template: Path) -> set[str]:
    """Returns the revoked hosts of the run beside `template`. Raises ConfigError if they are uncertain."""
    config = Config.load(template)
    if is_bundle_file(config):
        raise ConfigError(
            f"{template} is a bundle's cluster file, which lacks the run's revocations; use the operator's file, "
            "or that in the run's archive"
        )
    if template.with_name(f"{AUTHORITY}.pem").exists() and template.match("cluster-file-version-*.toml"):
        raise ConfigError(
            f"{template} is in a credentials directory, from which the run's revocations cannot be found; use the "
            "operator's cluster file, after restoring [[workers]] in it from this version if you edited them"
        )
    return find_revoked_hosts(config)


def _check_new_run(config: Config) -> None:
    _check_admitted_workers(config)
    _check_trusted_hosts(config)
    _check_defense(config)
    if config.run.quorum and config.run.quorum < (minimum := compute_min_quorum(config.worker_count, config.algorithm)):
        raise ConfigError(
            f"{config.path}: run.quorum = {config.run.quorum} is below 2f + 1 = {minimum}, so hostile workers could be "
            "a round's majority; raise it, or lower algorithm.byzantine_fraction"
        )


def _check_trusted_hosts(config: Config) -> None:
    """Raises ConfigError if a revoked host would get the keys of a server or an auditor."""
    specs: tuple[ServerSpec | AuditorSpec, ...] = (*config.document.servers, *config.document.auditors)
    for spec in specs:
        if spec.host in config.revoked_hosts:
            raise ConfigError(
                f"{config.path}: the revoked host {spec.host} would get the keys of {spec.name}; choose other hosts "
                "with --servers and --auditors, or in the file"
            )


def _check_admitted_workers(config: Config) -> None:
    """Raises ConfigError if a new run could not reach its quorum without the revoked hosts, even with its spares."""
    membership = Membership.from_config(config)
    spare_hosts = {spare.host for spare in config.document.spares}
    if (count := count_usable_indices(membership, spare_hosts)) < config.quorum:
        raise ConfigError(
            f"{config.path}: the revoked hosts leave {count} workers for a quorum of {config.quorum}; add workers or "
            "spares, or lower the quorum"
        )


def _check_defense(config: Config) -> None:
    """Raises ConfigError if a new run is to tolerate attackers without auditors: see journal/trusted-workers.md."""
    if config.byzantine_count and not config.auditors and not config.run.trust_workers:
        raise ConfigError(
            f"{config.path}: without auditors, {config.byzantine_count} of its {config.worker_count} workers could "
            "ruin the model or plant a backdoor unnoticed. Add auditors (--auditors all=HOST,HOST), or state that "
            "you trust every worker (--set run.trust_workers=true, or `trust_workers = true` under [run])"
        )


def _check_earlier_run_is_absent(config: Config) -> None:
    """Raises ConfigError if the credentials are an earlier run's, whose data the servers would then accept."""
    for name in (RUN_ID_FILE_NAME, f"{AUTHORITY}.key"):
        if (config.credentials_directory / name).exists():
            raise ConfigError(
                f"{config.credentials_directory} belongs to an earlier run, and {config.path} would be that run again; "
                f"each run needs a directory of its own, such as {config.path.with_name('NAME') / CLUSTER_FILE_NAME}. "
                "To go on with the earlier run after deleting its cluster file, copy that back from a bundle; if the "
                f"run is of no further use, move all of {config.path.parent} aside"
            )


def _claim_credentials(config: Config) -> None:
    """Records the cluster file's name with the credentials. Raises ConfigError for a copy with another name."""
    path = config.credentials_directory / _OWNER_FILE_NAME
    name = os.fsencode(config.path.resolve().name)
    if not (path.exists() and path.with_name(RUN_ID_FILE_NAME).exists()):
        create_directory(path.parent, 0o700)
        write_durably(path, [name], 0o600)
    elif (owner := path.read_bytes()) != name:
        raise ConfigError(
            f"{path.parent} belongs to the run of {os.fsdecode(owner)}; each run needs a directory of its own. If "
            f"{config.path.name} describes that same run, delete {path}"
        )


def _check_replica_is_kept(config: Config) -> None:
    """Raises ConfigError if an edit since the last `init` leaves no replica that would find the run's rounds."""
    if not (config.resolve_path(BUNDLES_DIRECTORY_NAME).exists() and (versions := read_file_versions(config))):
        return
    names = [spec.name for spec in versions[-1].document.servers if spec.role == "replica"]
    if config.servers.keys().isdisjoint(names):
        raise ConfigError(
            f"{config.path} lists none of the replicas {', '.join(names)}, which hold the run's rounds; add the new "
            f"replicas first, and remove the old ones in later edits. If the run has not started, delete "
            f"{config.credentials_directory} and {config.resolve_path(BUNDLES_DIRECTORY_NAME)}, and run `init` again"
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
