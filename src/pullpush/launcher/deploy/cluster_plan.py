"""Turns the options of `pullpush init` into a cluster file."""

import itertools
import math
import operator
import os
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import astuple, dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from pullpush.algorithm.settings import Rule
from pullpush.config import CLUSTER_FILE_NAME, ClusterFile, Config, Name, RunSettings, ServerSpec, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.files import create_directory, write_durably
from pullpush.inspection.summary import OUTPUT_FILE_NAMES, SUMMARY_FILE_NAME
from pullpush.launcher.deploy.bundles import (
    BUNDLES_DIRECTORY_NAME,
    RUN_ID_FILE_NAME,
    is_bundle_file,
    load_cluster_file_versions,
)
from pullpush.launcher.deploy.revocations import (
    find_first_revision,
    find_revoked_workers,
    find_run_revocations,
    find_run_worker_count,
)
from pullpush.launcher.finish_by import is_time_of_day, parse_finish_by
from pullpush.launcher.topology import get_worker_indices, plan_servers
from pullpush.storage.archive import CLUSTER_FILE_VERSION_NAME, has_modified_cluster_file
from pullpush.storage.failure_file import FAILURE_FILE_NAME
from pullpush.storage.store import Store
from pullpush.transport.credentials import AUTHORITY

DEFAULT_FIRST_PORT = 7400
_OWNER_FILE_NAME = "cluster-file.name"
_BASELINE_FILE_NAME = "cluster-file.baseline"
"""The file as `--template` wrote it. It defines the revoked indices until an `init` has written bundles."""
_SHIFT_REMEDY = (
    "undo the edit of [[workers]]. To drop a host, edit the file that `init --template` writes and run `init`"
)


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
    seed: int | None = None
    batch_norm_start: Literal["keep", "reset"] | None = None

    def write_or_load(self, path: Path) -> Config:
        """Writes the file if it is missing. An existing file is never changed, so the options must agree with it."""
        if not path.exists():
            finish_by = self._resolve_finish_by(self.finish_by) if self.finish_by else None
            if self.template and self.template.resolve().parent == path.resolve().parent:
                raise ConfigError(f"{path} is beside its template; each run needs a directory of its own")
            config = Config(self._create_document(path, finish_by), path)
            _check_earlier_run_is_absent(config)
            _check_outputs_are_absent(config)
            create_directory(path.parent)
            config.document.save(path)
            _claim_credentials(config)
            if config.revoked_workers:
                config.document.save(config.credentials_directory / _BASELINE_FILE_NAME)
            return config
        config = Config.load(path)
        if not (config.credentials_directory / f"{AUTHORITY}.key").exists():  # The first `init` of this file.
            _check_outputs_are_absent(config)
        if any(astuple(self)) or self.seed is not None:
            is_complete = self.template or (self.servers and self.workers and self.rounds)
            has_same_deadline = bool(self.finish_by) == bool(config.run.finish_by)
            if not (
                is_complete
                and has_same_deadline
                and self._create_document(path, config.run.finish_by) == config.document
            ):
                raise ConfigError(f"{path} exists and differs from these options; edit it and run `init` without them")
            if config.run.finish_by:
                print(f"{path} keeps its finish_by = {config.run.finish_by.isoformat()}", file=sys.stderr)
        _claim_credentials(config)
        _check_revoked_indices(config, is_template=False)
        _check_replica_is_kept(config)
        return config

    def _resolve_finish_by(self, text: str) -> datetime:
        """A run that succeeds ends before its deadline, so the same time of day then means that of the next night."""
        finish_by = parse_finish_by(text, datetime.now(UTC))
        if self.template and is_time_of_day(text) and Config.load(self.template).run.finish_by == finish_by:
            parents = [path.parent for path in _list_link_paths(self.template)]
            if any((path / SUMMARY_FILE_NAME).exists() or Store(path).rounds_directory.is_dir() for path in parents):
                finish_by = parse_finish_by(text, finish_by)
        print(f"The run's finish_by is {finish_by.isoformat(timespec='seconds')}", file=sys.stderr)
        return finish_by

    def _create_document(self, path: Path, finish_by: datetime | None) -> ClusterFile:
        document = self._load_template(self.template) if self.template else self._plan_hosts(path)
        run = replace(
            document.run,
            rounds=self.rounds or document.run.rounds,
            local_steps=self.local_steps or document.run.local_steps,
            quorum=self.quorum or document.run.quorum,
            finish_by=finish_by,
            seed=document.run.seed if self.seed is None else self.seed or None,
            batch_norm_start=self.batch_norm_start,  # A template's `reset` was meant for its own initial model.
        )
        algorithm = replace(document.algorithm, rule=self.rule or document.algorithm.rule)
        return replace(document, run=run, algorithm=algorithm)

    def _load_template(self, template: Path) -> ClusterFile:
        if self.workers or self.workers_per_host or (self.first_port and not self.servers):
            raise ConfigError(
                "--template gives the hosts and ports, except those of --servers; to change them, edit the new file "
                "and run `init`"
            )
        document = Config.load(template).document
        if self.servers:
            document = replace(document, servers=self._plan_servers(self.servers))
        revoked = tuple(sorted(set().union(*map(_read_template_revocations, _list_link_paths(template)))))
        for field in ("data_directory", "credentials_directory", "initial_model"):
            if (value := Path(getattr(document.run, field))).is_absolute() or ".." in value.parts:
                remark = f", and set run.revoked_workers = {list(revoked)} in the copy" if revoked else ""
                raise ConfigError(
                    f"{template}: both runs would share run.{field} = {value}; copy and edit the file{remark}"
                )
        if revoked:
            indices = ", ".join(map(str, revoked))
            print(f"{template}: these revoked workers get no certificate: {indices}", file=sys.stderr)
        return replace(document, run=replace(document.run, revoked_workers=revoked or None))

    def _plan_servers(self, host_lists: Sequence[str]) -> tuple[ServerSpec, ...]:
        site_hosts = _parse_host_lists("--servers", host_lists)
        ports: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(self.first_port or DEFAULT_FIRST_PORT))
        use_etcd = len({host for hosts in site_hosts.values() for host in hosts}) > 1
        return plan_servers(site_hosts, use_etcd, lambda host: next(ports[host]))

    def _plan_hosts(self, path: Path) -> ClusterFile:
        if not (self.servers and self.workers and self.rounds):
            raise ConfigError(f"{path} does not exist; give --servers, --workers and --rounds, or --template")
        return ClusterFile(
            run=RunSettings(rounds=self.rounds),
            servers=self._plan_servers(self.servers),
            workers=tuple(
                WorkerGroup(host=host, site=site, count=self.workers_per_host or 1)
                for site, hosts in _parse_host_lists("--workers", self.workers).items()
                for host in hosts
            ),
        )


def _list_link_paths(path: Path) -> list[Path]:
    """Returns `path`, which must exist, and each target in its chain of symbolic links. The run may be beside any."""
    return [path, *_list_link_paths(path.parent / path.readlink())] if path.is_symlink() else [path]


def _read_template_revocations(template: Path) -> tuple[int, ...]:
    """Returns the revoked workers of the run beside `template`. Raises ConfigError if they are uncertain."""
    config = Config.load(template)
    if is_bundle_file(config):
        raise ConfigError(
            f"{template} is a bundle's cluster file, which lacks the run's revocations; use the operator's file, "
            "or that in the run's archive"
        )
    if template.with_name(f"{AUTHORITY}.pem").exists() and template.match(CLUSTER_FILE_VERSION_NAME.format("*")):
        raise ConfigError(
            f"{template} is in a credentials directory, from which the run's revocations cannot be found; use the "
            "operator's cluster file, after restoring [[workers]] in it from this version if you edited them"
        )
    revoked = tuple(sorted(find_revoked_workers(config)))
    _check_revoked_indices(config, is_template=True)
    run_worker_count = find_run_worker_count(config) if revoked else 0
    if config.worker_count < run_worker_count and not _load_newest_bundle(config, run_worker_count):
        raise ConfigError(
            f"{template} has fewer workers than its run, so the revoked indices {list(revoked)} may name other "
            f"machines now; {_SHIFT_REMEDY}"
        )
    if revoked:
        _check_unversioned_archive(config, revoked)
        _check_ambiguous_revocations(config, revoked)
    return revoked


def _check_earlier_run_is_absent(config: Config) -> None:
    """With an earlier run's id, the servers would accept that run's data directories and present its model."""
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


def _load_newest_bundle(config: Config, worker_count: int | None = None) -> Config | None:
    """Returns the cluster file as of the last `init`, if that is known.

    If `worker_count` is given, only versions with that many workers count.
    """
    versions = reversed(load_cluster_file_versions(config))
    return next((version for version in versions if worker_count in (None, version.worker_count)), None)


def _load_baseline(config: Config) -> Config | None:
    path = config.credentials_directory / _BASELINE_FILE_NAME
    return Config.load(path) if path.exists() else None


def _list_workers(version: Config) -> list[tuple[str, int]]:
    """Returns the host of each worker index, and the worker's rank on it."""
    ranks: dict[str, Iterator[int]] = defaultdict(itertools.count)
    return [(group.host, next(ranks[group.host])) for group in version.document.workers for _ in range(group.count)]


def _has_other_workers_than_archive(config: Config) -> bool:
    """Returns whether an index has another site or shard size in the last record of the archive beside `config`."""
    store = Store(config.path.parent)
    head = store.find_record(store.find_last_round()) if store.rounds_directory.is_dir() else None
    if not (head and head.membership):
        return False
    sites = [site for site, count in head.membership.site_runs for _ in range(count)]
    pairs = (sites, config.worker_sites), (head.membership.shard_sizes, config.shard_sizes)
    return any(any(map(operator.ne, recorded, current)) for recorded, current in pairs)


def _check_unversioned_archive(config: Config, revoked: Collection[int]) -> None:
    """Raises ConfigError if an earlier release's archive, which kept no versions, has a modified cluster file."""
    is_modified = has_modified_cluster_file(config.path) or _has_other_workers_than_archive(config)
    if is_modified and not load_cluster_file_versions(config):
        raise ConfigError(
            f"{config.path} was modified after its archive was written, so the revoked indices {list(revoked)} may "
            "name other machines now; if you changed [[workers]], undo the edit. Then copy the file to "
            f"{config.resolve_path(CLUSTER_FILE_VERSION_NAME.format(0))} to confirm its worker indices"
        )


def _check_ambiguous_revocations(config: Config, revoked: Collection[int]) -> None:
    """Raises ConfigError if `revoked` omits a worker that had a revoked index in a version of the run's file."""
    workers = _list_workers(config)
    versions = [(version, _list_workers(version)) for version in load_cluster_file_versions(config)]
    if not (versions := [(version, earlier) for version, earlier in versions if workers[: len(earlier)] != earlier]):
        return
    run_revocations, first_revision = find_run_revocations(config), find_first_revision(config)
    run_worker_count = find_run_worker_count(config) or math.inf
    suspects = {
        earlier[index]
        for version, earlier in versions
        if (version.run.revision or 0) >= first_revision and len(earlier) <= run_worker_count
        for index in run_revocations
        if index < len(earlier)
    }
    if admitted := [index for index, worker in enumerate(workers) if worker in suspects and index not in revoked]:
        raise ConfigError(
            f"{config.path}: the run's revoked indices {sorted(run_revocations)} may also mean host "
            f"{workers[admitted[0]][0]}, since [[workers]] was edited and the run may have used either version; set "
            f"run.revoked_workers = {sorted({*revoked, *admitted})} in this file, and readmit the workers that you "
            "trust in the file that `init --template` writes"
        )


def _check_revoked_indices(config: Config, *, is_template: bool) -> None:
    """Raises ConfigError if an edit of `[[workers]]` since the last `init` has moved revoked or used indices."""

    def find_shifted_indices(indices: frozenset[int]) -> list[int] | None:
        """Returns the new indices of the workers that had `indices`, or None if the edit did not shift them."""
        revoked = {worker for index, worker in enumerate(old_workers) if index in indices}
        expected = {index for index, worker in enumerate(new_workers) if worker in revoked}
        retained = {index for index, worker in enumerate(new_workers) if index in indices and worker in old_workers}
        return None if retained == expected else sorted(expected)

    if not (previous := _load_newest_bundle(config) or _load_baseline(config)):
        return
    old_workers, new_workers = _list_workers(previous), _list_workers(config)
    if is_template or new_workers[: len(old_workers)] != old_workers:
        run_worker_count = find_run_worker_count(config)
        if previous.worker_count < run_worker_count:  # The run ignored that version, and kept the earlier indices.
            if not (previous := _load_newest_bundle(config, run_worker_count)):
                return
            old_workers = _list_workers(previous)
    if new_workers[: len(old_workers)] == old_workers:
        return
    # The run's own revocations are permanent, so no value of run.revoked_workers can move them.
    if find_shifted_indices(run_revocations := find_run_revocations(config)) is not None:
        raise ConfigError(
            f"{config.path}: the worker indices have shifted, so the run's revoked indices {sorted(run_revocations)} "
            f"name other machines than in {previous.path}; {_SHIFT_REMEDY}"
        )
    if run_worker_count and not is_template:
        _check_host_indices(config, previous)
    shifted = find_shifted_indices(previous.revoked_workers)
    if shifted is not None and previous.revoked_workers == config.revoked_workers:
        raise ConfigError(
            f"{config.path}: the edit of [[workers]] has shifted the worker indices, so run.revoked_workers = "
            f"{sorted(config.revoked_workers)} names other machines now; set it to {shifted}"
        )
    if shifted and not config.revoked_workers.issuperset(shifted):
        raise ConfigError(
            f"{config.path}: the edit of [[workers]] has shifted the worker indices, and run.revoked_workers omits a "
            f"revoked machine; set it to {shifted} and run `init`, then readmit workers in a second edit"
        )


def _check_replica_is_kept(config: Config) -> None:
    """Raises ConfigError if an edit since the last `init` leaves no replica that would find the run's rounds."""
    if not (config.resolve_path(BUNDLES_DIRECTORY_NAME).exists() and (previous := _load_newest_bundle(config))):
        return
    names = [replica.name for replica in previous.get_servers("replica")]
    first_host = previous.servers[names[0]].host
    kept_roles = {server.role for server in config.servers.values() if server.host == first_host}
    if config.servers.keys().isdisjoint(names):
        problem = f"lists none of the replicas {', '.join(names)}, which hold the run's rounds"
    elif previous.is_single_host and kept_roles and kept_roles.isdisjoint({"replica", "coordinator"}):
        problem = f"lists no replica or coordinator on {first_host}, which holds the run's rounds"
    else:
        return
    raise ConfigError(
        f"{config.path} {problem}; add the new replicas first, and remove the old ones in later edits. If no round "
        f"is stored on them, delete {config.resolve_path(BUNDLES_DIRECTORY_NAME)} and run `init` again"
    )


def _check_host_indices(config: Config, previous: Config) -> None:
    """Raises ConfigError if a host exchanges an index for another. Its running workers would keep the old one."""
    previous_indices = get_worker_indices(previous)
    for host, indices in get_worker_indices(config).items():
        old, new = set(previous_indices.get(host, ())), set(indices)
        if old - new and new - old:
            raise ConfigError(
                f"{config.path}: the run has started, so host {host} cannot change from worker {min(old - new)} to "
                f"worker {min(new - old)}; {_SHIFT_REMEDY}. To replace a host, change `host` in its entry"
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
