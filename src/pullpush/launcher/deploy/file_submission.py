"""Submits an edit of the operator's cluster file: at once if the run has a leader, and otherwise through the bundles.

In the bundles, new addresses apply at once. The other edits apply when a coordinator gets its bundle, and `status`
shows the cause if the leader then refuses them. A file that lacks an edit from another operator's directory is refused.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from pullpush.client.membership import CHANGE_TIMEOUT_SECONDS
from pullpush.client.operations import call_leader
from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, gather_all
from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError, RefusedError, UnavailableError
from pullpush.file_versions import (
    FileVersion,
    append_version,
    get_checksum,
    is_newest_version,
    lock_file_versions,
    read_file_versions,
    write_file_versions,
)
from pullpush.files import create_directory
from pullpush.protocol import routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.membership_changes import (
    OUTDATED_FILE_PROBLEM,
    add_moves,
    check_absent_copies,
    list_differences,
    plan_file_change,
)
from pullpush.protocol.membership_validation import ClusterState, validate_change
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import find_newest_record
from pullpush.protocol.round_copies import RoundCopies, read_round_copies
from pullpush.protocol.server_list import ServerList
from pullpush.protocol.write_quorum import WriteQuorum
from pullpush.storage.data_origin import RUN_ID_FILE_NAME
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS, ReplicaSource
from pullpush.storage.store import Store
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR
from pullpush.transport.known_servers import is_operator_directory, read_authority

_SUBMITTED_FILE_NAME = "versions.submitted"
"""Holds the versions that a leader may have applied, until `init` knows the outcome. No server reads this file."""
_LEADER_TIMEOUT_SECONDS = 20.0
"""How long a failover may take while a majority of the replicas are ready."""


class Submission(NamedTuple):
    """The outcome of `submit_cluster_file`."""

    membership: Membership | None = None
    """The committed membership with the edit, or None if no leader confirmed it."""
    is_edit: bool = False
    """Whether the file differs from its previous version."""
    has_moved_majority: bool = False
    """Whether the edit gives most replicas another host."""
    differences: tuple[str, ...] = ()
    """The values of `membership` that differ from the file's, because something else has changed them."""


def submit_cluster_file(config: Config, *, allow_missing_rounds: bool = False) -> Submission:
    """Records the operator's file as a version, and submits it. Raises ConfigError, and changes nothing, if refused.

    With `allow_missing_rounds`, it may move a replica that does not answer and whose copies may still be needed.
    """
    create_directory(config.credentials_directory, 0o700)
    if not (config.credentials_directory / OPERATOR.file_name).exists():
        return record_cluster_file(config)
    if not is_operator_directory(config):
        raise ConfigError(f"{config.credentials_directory} has no ca.key; run `pullpush init` where it was first run")
    with lock_file_versions(config):
        return asyncio.run(_submit_versions(config, _read_earlier_versions(config), allow_missing_rounds))


def record_cluster_file(config: Config) -> Submission:
    """Like `submit_cluster_file` for stopped servers. The first leader that has the version applies it."""
    with lock_file_versions(config):
        earlier = _read_earlier_versions(config)
        versions = append_version(earlier, config.document, {})
        head = _find_stored_head(config)
        _check_versions(config, versions, head, head.membership if head else None)
        _store_versions(config, versions)
    return _describe_submission(earlier, versions, None)


async def _submit_versions(config: Config, earlier: list[FileVersion], allow_missing_rounds: bool) -> Submission:
    servers = earlier[-1].document.servers if earlier else config.document.servers
    transport = Transport(Config(replace(config.document, servers=servers), config.path), OPERATOR)
    known = transport.known_servers
    try:
        source = ReplicaSource(transport)
        view, copies = await read_round_copies(source.read_view)
        if view.newest_head:
            await _check_fixed_settings(config, source)
        versions = append_version(earlier, config.document, known.config.servers if known.server_list.servers else {})
        head = view.newest_head or _find_stored_head(config)
        # The moves of earlier calls are in force, even if no leader has committed them.
        current = view.find_membership(head)
        current = current and add_moves(current, (*view.server_list.moves, *known.server_list.moves))
        ready_names = view.ready if view.has_majority() else ()
        change = _check_versions(config, versions, head, current, ready_names, copies, allow_missing_rounds)
        quorum = WriteQuorum.from_servers(view.replica_sets, known.config, known.server_list, *change)
        can_commit = view.newest_head and quorum.has_majority(view.ready)
        membership = await _call_leader(config, transport, versions) if can_commit else None
        _store_versions(config, versions)
        known.reload_files(config)
        if membership:
            known.learn_list(ServerList.from_membership(membership))
        if view.statuses and not membership and known.server_list.moves:
            await _announce_moves(transport)
    finally:
        await transport.close()
    return _describe_submission(earlier, versions, membership)._replace(
        differences=tuple(list_differences(membership, config)) if membership else ()
    )


async def _check_fixed_settings(config: Config, source: ReplicaSource) -> None:
    """Raises ConfigError if the file changes a setting of round 0, with which a new host's servers would not work."""
    with contextlib.suppress(*TRANSIENT_ERRORS):
        if manifest := (await source.read_record(0)).manifest:
            manifest.check_config(config)


async def _call_leader(config: Config, transport: Transport, versions: list[FileVersion]) -> Membership | None:
    """Submits `versions`; None if no leader confirms. Retries are safe, since each version is applied once."""
    write_file_versions(config, versions, _SUBMITTED_FILE_NAME)
    deadline = time.monotonic() + _LEADER_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            return await call_leader(transport, routes.SUBMIT_FILE, versions, CHANGE_TIMEOUT_SECONDS)
        except RefusedError as error:
            (config.credentials_directory / _SUBMITTED_FILE_NAME).unlink()
            raise ConfigError(f"{config.path}: {error.detail}") from None
        except UnavailableError:
            await asyncio.sleep(5 * RETRY_SECONDS)
    return None


def _store_versions(config: Config, versions: Sequence[FileVersion]) -> None:
    write_file_versions(config, versions)
    (config.credentials_directory / _SUBMITTED_FILE_NAME).unlink(missing_ok=True)


async def _announce_moves(transport: Transport) -> None:
    """Sends the moves to the servers that still run, in case no server on a new host can reach them."""

    async def exchange_list(name: str) -> None:
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                await transport.exchange_servers(name)

    await gather_all(exchange_list(name) for name, spec in transport.config.servers.items() if spec.role != "etcd")


def _check_versions(
    config: Config,
    versions: Sequence[FileVersion],
    head: Record | None,
    membership: Membership | None,
    ready_names: Collection[str] = (),
    copies: RoundCopies | None = None,
    allow_missing_rounds: bool = False,
) -> tuple[Membership, ...]:
    """Raises ConfigError for an edit that a leader would refuse, judging by the newest known membership.

    Returns the memberships before and after the edit, or () if the run's membership is unknown.
    """
    if not (head and membership and membership.servers and membership.authority == read_authority(config)):
        return ()
    try:
        changed = plan_file_change(membership, versions, config)
        state = ClusterState(voters=(head.membership or membership).replicas, ready_names=ready_names, copies=copies)
        validate_change(membership, changed, config, state)
        if copies and not allow_missing_rounds:
            check_absent_copies(membership, changed, copies)
    except RefusedError as error:
        raise ConfigError(f"{config.path}: {error.detail}") from None
    if get_checksum(changed.file_ids[-1]) != get_checksum(versions[-1].id):
        raise ConfigError(f"{config.path}: {OUTDATED_FILE_PROBLEM}")
    return membership, changed


def _find_stored_head(config: Config) -> Record | None:
    stores = (Store(path.parent) for path in config.resolve_path(config.run.data_directory).glob("*/rounds"))
    return find_newest_record(store.find_record(store.find_last_round()) for store in stores)


def _read_earlier_versions(config: Config) -> list[FileVersion]:
    """Returns the recorded versions. Releases up to 0.2.3 kept none, but their last version is in the bundles."""
    if versions := read_file_versions(config):
        # After an interrupted call, the next version supersedes one that the run may have applied.
        submitted = read_file_versions(config, _SUBMITTED_FILE_NAME)
        return submitted if submitted[: len(versions)] == versions else versions
    bundles = []
    for path in config.resolve_path("bundles").glob(f"*/{CLUSTER_FILE_NAME}"):
        with contextlib.suppress(ConfigError):  # `init` replaces a damaged bundle.
            bundles.append(Config.load(path))
    has_run = (config.credentials_directory / RUN_ID_FILE_NAME).exists()
    if has_run and (newest := max(bundles, key=lambda bundle: bundle.run.revision or 0, default=None)):
        return append_version([], newest.document, newest.servers)
    if not (has_run or _find_stored_head(config)):
        return []
    # Any replica may have moved, so all are marked as moved, and each votes only with its own rounds.
    moved = {name: replace(spec, revision=1, move_count=1) for name, spec in config.servers.items()}
    return append_version([], config.document, moved)


def _describe_submission(
    earlier: Sequence[FileVersion], versions: Sequence[FileVersion], membership: Membership | None
) -> Submission:
    document = versions[-1].document
    if not earlier or is_newest_version(earlier, document):
        return Submission(membership)
    hosts = {spec.name: spec.host for spec in document.servers}
    replicas = [spec for spec in earlier[-1].document.servers if spec.role == "replica"]
    moved_count = sum(hosts.get(spec.name, spec.host) != spec.host for spec in replicas)
    return Submission(membership, is_edit=True, has_moved_majority=2 * moved_count > len(replicas))
