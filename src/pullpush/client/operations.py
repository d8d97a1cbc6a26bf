"""The requests with which an operator queries or changes a live run."""

import asyncio
import contextlib
import secrets
from collections.abc import Collection

from pullpush.client.reader import RunReader
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, start_task
from pullpush.errors import ConfigError, UnavailableError
from pullpush.file_versions import is_newest_version
from pullpush.protocol import routes
from pullpush.protocol.records import Resumption
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.routes import MessageRoute, Reply, Request
from pullpush.protocol.server_list import ServerList
from pullpush.protocol.write_quorum import WriteQuorum
from pullpush.revocation_files import read_revocations
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.client import Transport


async def call_leader(
    transport: Transport,
    route: MessageRoute[Request, Reply],
    message: Request,
    idle_seconds: float = STATUS_TIMEOUT_SECONDS,
) -> Reply:
    """Sends `message` to every coordinator, and returns the reply of the one that leads.

    A standby knows the leader's address, which may be newer than this process's.
    """
    coordinators = transport.config.get_servers("coordinator")

    async def call_coordinator(name: str) -> Reply:
        try:
            return await transport.call(name, route, message, idle_seconds=idle_seconds)
        except UnavailableError as error:
            if error.__cause__ is None:  # The coordinator has answered, so it is a standby.
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    await transport.exchange_servers(name)
            raise

    causes = []
    for finished in asyncio.as_completed([start_task(call_coordinator(server.name)) for server in coordinators]):
        try:
            return await finished
        except UnavailableError as error:
            causes.append(str(error))
    if transport.config.get_servers("coordinator") != coordinators:
        return await call_leader(transport, route, message, idle_seconds)
    raise UnavailableError(f"no coordinator leads the run ({'; '.join(sorted(causes))})")


def resume_replicas(reader: RunReader, round_number: int) -> None:
    """Implements `Client.resume` as a two-phase commit. Only the second phase discards rounds."""
    resumption, view = reader.run_read(lambda _: _hold_heads(reader, round_number), refresh=False)

    async def store_decision() -> None:
        replies, errors = await _call_replicas(reader.get_transport(), view.valid, routes.RESUME, resumption)
        if not _get_write_quorum(reader.get_transport(), view).has_majority(replies):
            outcome = f"is stored on {', '.join(sorted(replies))}" if replies else "may be stored"
            raise UnavailableError(
                f"the decision to discard the rounds after round {round_number} {outcome}, and cannot be undone, "
                f"but no majority has confirmed it ({'; '.join(errors)}); repeat the command"
            )

    reader.run_read(lambda _: store_decision(), refresh=False)


def _get_write_quorum(transport: Transport, view: ReplicaView) -> WriteQuorum:
    """Returns the quorum of a resumption. One host suffices if the operator's pending edit removes all others."""
    known = transport.known_servers
    is_pending = known.has_pending_version and is_newest_version(known.versions, known.file_config.document)
    edits = [ServerList(servers=known.versions[-1].document.servers)] if is_pending else []
    return WriteQuorum.from_servers(view.replica_sets, transport.config, known.server_list, *edits)


async def _restore_revocations(transport: Transport, view: ReplicaView) -> None:
    """Sends this machine's revocations and convictions to the replicas, since only a lost replica may hold them."""
    learned_hosts = transport.known_servers.server_list.revoked_hosts
    revoked = frozenset(read_revocations(transport.config) | transport.config.revoked_hosts | learned_hosts)
    names = [name for name, status in view.statuses.items() if status.is_loaded and not revoked <= status.revoked]
    _, errors = await _call_replicas(transport, names, routes.RESTORE_REVOKED, revoked)
    if errors:
        raise UnavailableError(f"{'; '.join(errors)}; no round was discarded")


async def _call_replicas(
    transport: Transport, names: Collection[str], route: MessageRoute[Request, Reply], message: Request
) -> tuple[dict[str, Reply], list[str]]:
    """Returns the replies by replica, and the errors of the other replicas."""
    replies: dict[str, Reply] = {}
    errors = []

    async def call_replica(name: str) -> None:
        try:
            replies[name] = await transport.call(name, route, message, idle_seconds=5)
        except UnavailableError as error:
            errors.append(str(error))

    await gather_all(map(call_replica, names))
    return replies, errors


async def _hold_heads(reader: RunReader, round_number: int) -> tuple[Resumption, ReplicaView]:
    """Phase 1 of a resumption: makes every valid replica freeze its head. Returns the resumption and the view."""
    transport = reader.get_transport()
    view = ReplicaView(transport.config, (await reader.replicas.read_view()).statuses)
    if loading := sorted(name for name, status in view.statuses.items() if not status.is_loaded):
        raise UnavailableError(f"{', '.join(loading)} is still reading its disk; wait for it, or stop it")
    view.check_history()
    names = list(view.valid)
    if not view.replica_sets.has_majority(names):
        raise UnavailableError(
            f"a majority of the replicas must answer, if necessary with empty disks: {view.describe_unready()}"
        )
    if remote_names := _get_write_quorum(transport, view).list_required_peers(names):
        raise UnavailableError(
            f"no round can commit on one of several replica hosts alone; start {' or '.join(remote_names)}, if needed "
            "with an empty disk, or delete its host's entries and run `pullpush init` first"
        )
    newest_round = view.resumable_round
    if newest_round != round_number:
        raise ConfigError(f"the replicas that answer end at round {newest_round}, not at round {round_number}")
    await _restore_revocations(transport, view)
    head = view.newest_head
    known = frozenset({view.resumption.generation}).union(
        view.resumption.superseded or (), *(status.held_generations for status in view.statuses.values())
    )
    known |= {head.generation if head else 0}
    generation = max(known) + 1 + secrets.randbits(40)
    resumption = Resumption(generation, head.round if head else -1, head.generation if head else 0, known)
    logged_generations, errors = await _call_replicas(transport, names, routes.HOLD_HEAD, resumption)
    if errors:
        await _call_replicas(transport, names, routes.RELEASE_HEAD, resumption)
        raise UnavailableError(f"{'; '.join(errors)}; no round was discarded")
    return resumption.add_superseded(logged_generations.values()), view
