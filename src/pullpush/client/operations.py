"""The requests with which an operator queries or changes a live run."""

import asyncio
import secrets

from pullpush.client.reader import RunReader
from pullpush.concurrency import gather_all, start_task
from pullpush.errors import ConfigError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.records import Resumption
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.routes import MessageRoute, Reply, Request
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.client import Transport


async def call_leader(transport: Transport, route: MessageRoute[Request, Reply], message: Request) -> Reply:
    """Sends `message` to every coordinator, and returns the reply of the one that leads."""
    tasks = [
        start_task(transport.call(server.name, route, message, idle_seconds=STATUS_TIMEOUT_SECONDS))
        for server in transport.config.get_servers("coordinator")
    ]
    causes = []
    for finished in asyncio.as_completed(tasks):
        try:
            return await finished
        except UnavailableError as error:
            causes.append(str(error))
    raise UnavailableError(f"no coordinator leads the run ({'; '.join(sorted(causes))})")


async def resume_replicas(reader: RunReader, round_number: int) -> None:
    """Makes one attempt at `Client.resume`."""
    transport = reader.get_transport()
    view = ReplicaView(transport.config, (await reader.replicas.read_view()).statuses)
    if loading := sorted(name for name, status in view.statuses.items() if not status.is_loaded):
        raise UnavailableError(f"{', '.join(loading)} is still reading its disk; wait for it, or stop it")
    if view.is_disputed or view.has_rival_heads:
        raise ConfigError(view.describe_dispute())
    names = list(view.valid)
    if not view.replica_sets.has_majority(names):
        raise UnavailableError(
            f"a majority of the replicas must answer, if need be with empty disks: {view.describe_unready()}"
        )
    newest_round = view.resumable_round
    if newest_round != round_number:
        raise ConfigError(f"the replicas that answer end at round {newest_round}, not at round {round_number}")
    resumption = _create_resumption(view)
    # The decision is final, so no replica may store it before all have promised to store no later round.
    for route in (routes.HOLD_HEAD, routes.RESUME):
        await gather_all(transport.call(name, route, resumption, idle_seconds=5) for name in names)


def _create_resumption(view: ReplicaView) -> Resumption:
    """Returns the decision to go on from the newest head of `view`, after every generation that `view` knows of."""
    known: set[int] = set()
    for status in view.statuses.values():
        known |= {status.resumption.generation, status.logged_generation, *status.resumption.earlier_generations}
        if status.head:
            known.add(status.head.generation)
    generation = max(known) + 1 + secrets.randbits(32)
    if head := view.newest_head:
        return Resumption(generation, head.round, head.generation, frozenset(known))
    return Resumption(generation, -1, 0, frozenset(known))
