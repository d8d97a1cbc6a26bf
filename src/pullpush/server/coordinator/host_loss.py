"""Distinguishes a lost host from a busy process, whose kernel still accepts connections. See journal/failover.md."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Set

from pullpush.concurrency import gather_all, race
from pullpush.config import Config, ServerSpec
from pullpush.transport.resolver import HostResolver

ATTEMPT_COUNT = 5
"""Each attempt opens a new connection, since the kernel resends a lost SYN only after a second."""
ATTEMPT_INTERVAL_SECONDS = 0.1

_resolver = HostResolver()


async def is_host_answering(server: ServerSpec) -> bool:
    """Returns False only if no attempt to connect to `server` gets an answer. A refusal counts as an answer."""

    async def connect_after(delay_seconds: float, address: str) -> bool:
        await asyncio.sleep(delay_seconds)
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, address, server.port)
        transport.close()
        return True

    async def count_intervals() -> bool:
        for _ in range(ATTEMPT_COUNT + 1):  # A stall of this process would exhaust a single long timeout.
            await asyncio.sleep(ATTEMPT_INTERVAL_SECONDS)
        return False

    with contextlib.suppress(OSError):
        addresses = [result["host"] for result in await _resolver.resolve(server.host)]
        delays = [index * ATTEMPT_INTERVAL_SECONDS for index in range(ATTEMPT_COUNT)]
        return await race(*(connect_after(delay, host) for delay in delays for host in addresses), count_intervals())
    return True


async def find_silent_hosts(servers: Collection[ServerSpec]) -> set[str]:
    """Returns the hosts of `servers` that do not answer."""
    answers = await gather_all(map(is_host_answering, servers))
    return {server.host for server, is_answering in zip(servers, answers, strict=True) if not is_answering}


async def wait_for_host_loss(server: ServerSpec, own_host: str, get_due_at: Callable[[], float]) -> None:
    """Returns once a message from `server` that was due at `get_due_at()` is missing, and its host does not answer."""
    if server.host == own_host:
        await asyncio.Future()
    while True:
        due_at = get_due_at()
        await asyncio.sleep(due_at - time.monotonic())
        if get_due_at() == due_at:
            if not await is_host_answering(server) and get_due_at() == due_at:
                return
            await asyncio.sleep(ATTEMPT_INTERVAL_SECONDS)


def find_lost_workers(config: Config, lost_hosts: Set[str]) -> set[int]:
    """Returns the workers of each site whose aggregators are all on `lost_hosts`, and on more than one."""
    aggregators = config.get_servers("aggregator")
    site_hosts = {spec.site: {other.host for other in aggregators if other.site == spec.site} for spec in aggregators}
    lost_sites = {site for site, hosts in site_hosts.items() if len(hosts) > 1 and hosts <= lost_hosts}
    return {worker for worker, site in enumerate(config.worker_sites) if site in lost_sites}
