"""Exchanges the server list with a replica's peers, since its disk and its bundle can both predate a change."""

import asyncio
import contextlib
from collections.abc import Iterable

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, maintain_tasks
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.service import Service

_INTERVAL_SECONDS = 0.5
DISCOVERY_SECONDS = STATUS_TIMEOUT_SECONDS + 2 * _INTERVAL_SECONDS
"""A running peer that can reach this replica has sent its server list within this time."""


async def exchange_server_lists(service: Service) -> None:
    """Exchanges the server list with every other replica and every coordinator, periodically. Never returns."""

    def list_peers() -> set[str]:
        coordinators = {spec.name for spec in service.config.get_servers("coordinator")}
        return coordinators.union(service.transport.get_replicas()) - {service.name}

    async def exchange_repeatedly(name: str) -> None:
        while True:
            await _exchange_list(service, name)
            await asyncio.sleep(_INTERVAL_SECONDS)

    await maintain_tasks(list_peers, exchange_repeatedly)


async def query_other_servers(service: Service) -> None:
    """Learns the server lists of the aggregators and coordinators, in case every replica has an old disk."""
    names = [spec.name for spec in service.config.servers.values() if spec.role in ("aggregator", "coordinator")]
    await exchange_lists_once(service, names)


async def exchange_lists_once(service: Service, names: Iterable[str]) -> None:
    """Exchanges the server list with each of `names` that answers."""
    await gather_all(_exchange_list(service, name) for name in names)


async def _exchange_list(service: Service, name: str) -> None:
    with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
        async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
            await service.transport.exchange_servers(name)
