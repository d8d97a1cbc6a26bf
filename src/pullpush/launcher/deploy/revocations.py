"""Finds the hosts that a run has revoked, so that a run made from its cluster file does not admit them.

Releases up to 0.2.3 revoked indices. Their hosts come from stored facts, or else from the operator.
"""

import contextlib
from collections import defaultdict
from collections.abc import Collection

import msgspec

from pullpush.client import Client
from pullpush.config import Config, get_worker_name, is_first_release_file
from pullpush.errors import ConfigError, PullPushError
from pullpush.files import write_durably
from pullpush.inspection.summary import SUMMARY_FILE_NAME, is_summary_final
from pullpush.protocol.roster import Revocation, Roster, find_convicted_hosts, merge_convictions, select_hosts
from pullpush.revocation_files import (
    EARLIER_VERSION_PATTERNS,
    has_all_convictions,
    read_revocations,
    record_revocations,
)
from pullpush.storage.store import Store

_INDEX_HOSTS_FILE_NAME = "revoked-index-hosts.json"


class _Summary(msgspec.Struct):
    revoked: tuple[int, ...] | None = None
    """The revoked indices. Release 0.1.0 wrote neither this key nor revocation files."""
    revoked_hosts: tuple[str, ...] | None = None
    """None in the summaries of releases up to 0.2.3."""
    convicted_hosts: tuple[str, ...] = ()


def find_revoked_hosts(config: Config) -> set[str]:
    """Returns the revoked and convicted hosts of the run beside `config`. Raises ConfigError if they are uncertain."""
    revocations, roster, is_known = _read_all_sources(config)
    if not is_known:
        raise ConfigError(
            f"{config.path}: release 0.1.0 stored this run's revoked workers only on its servers, which do not answer; "
            "start its servers with this release, use its archive's cluster file, or set run.revoked_workers in this "
            "file ([] for none)"
        )
    convicted_hosts = _collect_convicted_hosts(config, revocations, is_run_readable=roster is not None)
    named_hosts = select_hosts(revocations)
    indices = sorted(index for index in revocations if isinstance(index, int))
    stored_hosts = _find_stored_hosts(config, indices, roster)
    hosts = set(named_hosts)
    for index in indices:
        candidates = stored_hosts[index].union(config.worker_hosts[index : index + 1])
        is_stated = index in config.revoked_workers or candidates == {get_worker_name(index)}
        if len(candidates) == 1 and (stored_hosts[index] or is_stated):
            hosts |= candidates
        elif named_hosts.isdisjoint(stored_hosts[index] or candidates) and not candidates & config.revoked_hosts:
            if stored_hosts[index]:
                problem = f"which was on {' or on '.join(sorted(candidates))}. Find out which of them it meant"
            else:
                problem = "and did not store its host. Undo any edit of [[workers]] since that run"
            entry = f'`[[revoked]]` and `host = "{min(stored_hosts[index] or candidates, default="HOST")}"`'
            raise ConfigError(
                f"{config.path}: an earlier release revoked worker {index}, {problem}. Then name the host that had "
                f"that index, by appending two lines such as {entry} to this file"
            )
    return hosts | convicted_hosts


def _collect_convicted_hosts(config: Config, revocations: Collection[Revocation], *, is_run_readable: bool) -> set[str]:
    """Returns the hosts whose convictions stand. Raises ConfigError if a conviction may be on the servers alone."""
    convictions = merge_convictions((), revocations)
    hosts = set(find_convicted_hosts(convictions))
    if is_run_readable:
        return hosts
    if summary := _read_summary(config):  # Earlier releases recorded the convictions only there.
        hosts |= set(summary.convicted_hosts).difference(entry.host for entry in convictions)
        if is_summary_final(config.path.parent):  # Otherwise the run may have continued since.
            return hosts
    may_have_run = config.algorithm.rule == "audited" and config.credentials_directory.is_dir()
    if may_have_run and not has_all_convictions(config) and config.run.revoked_workers is None:
        raise ConfigError(
            f"{config.path}: there may be convictions that only the run's servers know, and they do not answer; "
            "start the servers, use its archive's cluster file, or, if the run never started or its convicted hosts "
            "are under [[revoked]], set run.revoked_workers = [] in this file"
        )
    return hosts


def _read_summary(config: Config) -> _Summary | None:
    with contextlib.suppress(FileNotFoundError, ValueError):
        return msgspec.json.decode(config.resolve_path(SUMMARY_FILE_NAME).read_bytes(), type=_Summary)
    return None


def update_revocation_records(config: Config) -> Config:
    """Returns the cluster file with every revoked host of its run. Call it before the bundles are replaced.

    Stores the hosts of revoked indices, which only the earlier release's bundles may show. Raises ConfigError if an
    index in `run.revoked_workers` had another host.
    """
    revocations, roster, _ = _read_all_sources(config)
    indices = [index for index in revocations if isinstance(index, int)]
    stored_hosts = _find_stored_hosts(config, indices, roster)
    for index in sorted(config.revoked_workers):
        stored_hosts[index] = stored_hosts[index] or {config.worker_hosts[index]}
        if (host := config.worker_hosts[index]) not in stored_hosts[index]:
            raise ConfigError(
                f"{config.path}: worker {index} of run.revoked_workers was on host {min(stored_hosts[index])}, and is "
                f"on host {host} now; set that key to [], and append a `[[revoked]]` entry with the `host` of each "
                "revoked machine"
            )
    for index in indices if roster is None else ():  # A run takes its first roster from this file.
        listed_hosts = stored_hosts[index].intersection(config.worker_hosts)
        if listed_hosts and listed_hosts.isdisjoint(config.worker_hosts[index : index + 1]):
            raise ConfigError(
                f"{config.path}: the run has revoked worker {index} on host {min(listed_hosts)}, which has other "
                "indices now; a worker index never shifts, so undo that edit of [[workers]]"
            )
    path = config.credentials_directory / _INDEX_HOSTS_FILE_NAME
    if indices or path.exists():
        write_durably(path, [msgspec.json.encode({index: sorted(stored_hosts[index]) for index in indices})], 0o600)
    record_revocations(config, select_hosts(revocations) - config.revoked_hosts)
    return Config.load(config.path)


def _read_all_sources(config: Config) -> tuple[set[Revocation], Roster | None, bool]:
    """Returns the revocations, the run's roster if it is readable, and whether the revocations are all known."""
    revocations: set[Revocation] = {*read_revocations(config), *config.revoked_workers, *config.revoked_hosts}
    is_stated = config.run.revoked_workers is not None
    is_known = is_stated or not (is_first_release_file(config.path) and config.credentials_directory.is_dir())
    if summary := _read_summary(config):
        revocations.update(summary.revoked or () if summary.revoked_hosts is None else (), summary.revoked_hosts or ())
        is_known = is_stated or summary.revoked is not None
    roster = None
    is_archive = Store(config.path.parent).rounds_directory.is_dir()
    # An incomplete archive raises IntegrityError, since its missing rounds may hold revocations.
    ignored_errors = () if is_archive else (PullPushError,)
    with (
        contextlib.suppress(*ignored_errors),
        Client(config.path.parent) if is_archive else Client(config.path, timeout_seconds=0) as client,
    ):
        revocations.update(client.get_revocations(), client.get_convictions())
        membership = client.find_last_committed()[0].membership
        roster = membership.roster if membership else None
        is_known = True
    return revocations, roster, is_known


def _find_stored_hosts(config: Config, indices: Collection[int], roster: Roster | None) -> dict[int, set[str]]:
    """Returns the hosts that have had each of `indices`, according to the files of the run."""
    hosts = defaultdict[int, set[str]](set)
    recorded_hosts = {}
    with contextlib.suppress(FileNotFoundError, ValueError):
        content = (config.credentials_directory / _INDEX_HOSTS_FILE_NAME).read_bytes()
        recorded_hosts = msgspec.json.decode(content, type=dict[int, list[str]])
    host_lists = [list(roster.first_hosts)] if roster else []
    for parent in (config.credentials_directory, config.path.parent):
        for path in (path for pattern in EARLIER_VERSION_PATTERNS for path in parent.glob(pattern)):
            with contextlib.suppress(ConfigError):  # A damaged copy is ignored.
                host_lists.append(Config.load(path).worker_hosts)
    for index in indices:
        hosts[index].update(host for listed in host_lists for host in listed[index : index + 1])
        hosts[index].update(recorded_hosts.get(index, ()))
        if config.worker_hosts[index : index + 1] != [get_worker_name(index)]:
            key_paths = config.path.parent.glob(f"*bundles/*/credentials/worker-{index}.pem")
            hosts[index].update(path.parents[1].name for path in key_paths)
    return hosts
