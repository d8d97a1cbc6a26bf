"""Finds the workers that an earlier run revoked, so that a run made from its cluster file does not admit them."""

import contextlib

import msgspec
from msgspec.structs import replace

from pullpush.client import Client
from pullpush.config import Config, is_first_release_file
from pullpush.errors import ConfigError, PullPushError, RefusedError
from pullpush.inspection.summary import SUMMARY_FILE_NAME, get_file_revision
from pullpush.storage.store import Store
from pullpush.transport.credentials import read_revocations

_REMEDY = (
    "start its servers with this release, use its archive's cluster file, or set run.revoked_workers in this file "
    "([] for none)"
)


class _Summary(msgspec.Struct):
    workers: int = 0
    first_revision: int = 0
    revoked: tuple[int, ...] | None = None
    """Release 0.1.0 wrote neither this key nor revocation files."""


def find_revoked_workers(config: Config) -> set[int]:
    """Combines every source, because the servers are usually stopped and `revoke` may have run on another machine."""
    revoked = set(config.revoked_workers) | read_revocations(config)
    is_first_release_run = is_first_release_file(config.path) and config.credentials_directory.is_dir()
    is_known = config.run.revoked_workers is not None or not is_first_release_run
    with contextlib.suppress(FileNotFoundError, ValueError):
        summary = msgspec.json.decode(config.resolve_path(SUMMARY_FILE_NAME).read_bytes(), type=_Summary)
        revoked.update(summary.revoked or ())
        is_known = summary.revoked is not None or config.run.revoked_workers is not None
    if Store(config.path.parent).rounds_directory.is_dir():
        with Client(config.path.parent) as client:
            # An incomplete archive raises IntegrityError, since its missing rounds may hold revocations.
            return revoked.union(client.get_head().revoked, client.get_revoked_workers())
    if config.run.revoked_workers is None and (refusal := _find_version_refusal(config)):
        raise ConfigError(f"{config.path}: this run's revoked workers cannot be read, since {refusal}; {_REMEDY}")
    with contextlib.suppress(PullPushError), Client(config.path, timeout_seconds=0) as client:
        revoked.update(client.get_revoked_workers())
        revoked.update(client.find_last_committed()[0].revoked)
        is_known = True
        revoked.update(client.get_status().revoked)
    if not is_known:
        raise ConfigError(
            f"{config.path}: release 0.1.0 stored this run's revoked workers only on its servers, which do not answer; "
            f"{_REMEDY}"
        )
    return revoked


def find_run_revocations(config: Config) -> frozenset[int]:
    """Returns the readable revocations that the run has stored, whatever `run.revoked_workers` is now."""
    document = replace(config.document, run=replace(config.run, revoked_workers=()))
    return frozenset(find_revoked_workers(Config(document, config.path)))


def find_run_worker_count(config: Config) -> int:
    """Returns the worker count of the archive or summary beside the cluster file, or of the servers; 0 if unknown."""
    store = Store(config.path.parent)
    if store.rounds_directory.is_dir() and (head := store.find_record(store.find_last_round())) and head.membership:
        return sum(count for _, count in head.membership.site_runs)
    with contextlib.suppress(FileNotFoundError, ValueError):
        return msgspec.json.decode(config.resolve_path(SUMMARY_FILE_NAME).read_bytes(), type=_Summary).workers
    with contextlib.suppress(PullPushError), Client(config.path, timeout_seconds=0) as client:
        if membership := client.find_last_committed()[0].membership:
            return membership.worker_count
    return 0


def find_first_revision(config: Config) -> int:
    """Returns the `run.revision` with which the run started, from its archive, summary or servers; 0 if unknown."""
    if record := Store(config.path.parent).find_record(0):
        return get_file_revision(record)
    with contextlib.suppress(FileNotFoundError, ValueError):
        return msgspec.json.decode(config.resolve_path(SUMMARY_FILE_NAME).read_bytes(), type=_Summary).first_revision
    with contextlib.suppress(PullPushError), Client(config.path, timeout_seconds=0) as client:
        return get_file_revision(client.get_records(0, 0)[0])
    return 0


def _find_version_refusal(config: Config) -> str | None:
    """Returns the reply of servers that still run an earlier release."""
    try:
        with Client(config.path, timeout_seconds=0) as client:
            client.get_status()
    except PullPushError as error:
        if isinstance(error, RefusedError) and error.reason == "version":
            return error.detail
    return None
