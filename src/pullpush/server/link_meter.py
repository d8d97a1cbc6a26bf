"""Throughput and reachability probes between servers, which the leader orders.

The server that measures is the witness, and the measured server is the target.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable, Mapping

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.protocol import routes
from pullpush.protocol.server_probes import ProbeOrder, ProbeResult, WorkerTraffic
from pullpush.transport.client import CONNECT_TIMEOUT_SECONDS, Transport
from pullpush.transport.service import Call, Service

PROBE_SECONDS = 0.5
"""A probe doubles its payload size until this time has passed or it has exchanged `ProbeOrder.byte_count` bytes."""
ECHO_TIMEOUT_SECONDS = 2.0
MAX_PROBE_SECONDS = PROBE_SECONDS + 3 * ECHO_TIMEOUT_SECONDS + 2 * CONNECT_TIMEOUT_SECONDS
_STREAM_COUNT = 4
_MIN_ECHO_SIZE = 2**16
_MAX_ECHO_SIZE = 2**22
_PING_SIZE = 2**12
"""More than one packet, so that a path that drops only full packets counts as cut."""
_SAMPLE_SECONDS = 0.25


async def _send_echo(transport: Transport, server: str, size: int) -> None:
    await transport.fetch(server, routes.ECHO.get_path(), np.zeros(size, np.uint8))


async def find_unreachable_servers(transport: Transport, names: list[str], timeout_seconds: float) -> set[str]:
    """Returns the servers among `names` that do not answer within `timeout_seconds`."""
    unreachable = set(names)

    async def ping_server(name: str) -> None:
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(timeout_seconds):
                await _send_echo(transport, name, _PING_SIZE)
            unreachable.discard(name)

    await gather_all(map(ping_server, names))
    return unreachable


async def _read_worker_traffic(transport: Transport, names: Iterable[str]) -> dict[str, WorkerTraffic]:
    """Returns the counters of the servers among `names` that answer within ECHO_TIMEOUT_SECONDS."""
    counters = {}

    async def read_counter(name: str) -> None:
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(ECHO_TIMEOUT_SECONDS):
                counters[name] = await transport.call(name, routes.WORKER_TRAFFIC, None)

    await gather_all(map(read_counter, names))
    return counters


def _sum_worker_rates(before: Mapping[str, WorkerTraffic], after: Mapping[str, WorkerTraffic]) -> float:
    """Returns the total rate of the servers in `after`. A counter that a restart has lowered adds nothing."""
    return sum(
        max(last.byte_count - before[name].byte_count, 0) / seconds
        for name, last in after.items()
        if (seconds := last.counted_at - before[name].counted_at) > 0
    )


class LinkMeter:
    """Adds the probe routes to `service`. `get_round` returns the round whose uploads the server is receiving."""

    def __init__(self, service: Service, get_round: Callable[[], int] = lambda: 0) -> None:
        self._transport = service.transport
        self._host = service.spec.host
        self._accounts = service.accounts
        self._get_round = get_round
        self._peak_upload_rates: dict[int, float] = {}
        service.add_route(routes.ECHO, self._handle_echo)
        service.add_message_route(routes.WORKER_TRAFFIC, self._handle_worker_traffic)
        service.add_message_route(routes.PROBE_SERVER, self._handle_probe_server)
        service.add_message_route(routes.PING_SERVERS, self._handle_ping_servers)

    async def sample_upload_rate(self) -> None:
        """Tracks the peak rate of the workers' uploads in the current and the previous round. Never returns."""
        while True:
            started_at, first_count = time.monotonic(), self._accounts.received_byte_count
            await asyncio.sleep(_SAMPLE_SECONDS)
            rate = (self._accounts.received_byte_count - first_count) / (time.monotonic() - started_at)
            number, peaks = self._get_round(), self._peak_upload_rates
            self._peak_upload_rates = {number - 1: peaks.get(number - 1, 0), number: max(peaks.get(number, 0), rate)}

    async def _handle_echo(self, call: Call) -> Bytes:
        return await call.read_body()

    async def _handle_worker_traffic(self, call: Call, _: None) -> WorkerTraffic:
        byte_count = self._accounts.received_byte_count + self._accounts.sent_byte_count
        return WorkerTraffic(byte_count, time.monotonic(), max(self._peak_upload_rates.values(), default=0))

    async def _handle_ping_servers(self, call: Call, names: list[str]) -> set[str]:
        return await find_unreachable_servers(self._transport, names, ECHO_TIMEOUT_SECONDS)

    async def _handle_probe_server(self, call: Call, order: ProbeOrder) -> ProbeResult:
        """Measures the target's throughput. The time includes the first request, so a stalling target is slow too."""
        transport, target = self._transport, order.target
        host, own_host = transport.get_server(target).host, self._host
        servers = (*transport.config.get_servers("aggregator"), *transport.config.get_servers("coordinator"))
        # Both hosts' other servers are read outside the timed interval, so that their stalls do not slow the target.
        neighbors = {server.name for server in servers if server.host in (host, own_host)} - {target}
        before = await _read_worker_traffic(transport, neighbors)
        started_at = time.monotonic()
        before[target] = await transport.call(target, routes.WORKER_TRAFFIC, None, idle_seconds=CONNECT_TIMEOUT_SECONDS)
        byte_count, size = 0, _MIN_ECHO_SIZE
        while not byte_count or (byte_count < order.byte_count and time.monotonic() < started_at + PROBE_SECONDS):
            with contextlib.suppress(TimeoutError):  # The rate is then an upper bound.
                async with asyncio.timeout(ECHO_TIMEOUT_SECONDS):
                    await gather_all(_send_echo(transport, target, size) for _ in range(_STREAM_COUNT))
            byte_count += 2 * _STREAM_COUNT * size
            size = min(2 * size, _MAX_ECHO_SIZE)
        last = await transport.call(target, routes.WORKER_TRAFFIC, None, idle_seconds=CONNECT_TIMEOUT_SECONDS)
        echo_rate = byte_count / (time.monotonic() - started_at)
        after = await _read_worker_traffic(transport, before.keys() - {target}) | {target: last}
        own_names = {server.name for server in servers if server.host == own_host}
        own_after = {name: after.pop(name) for name in after.keys() & own_names - {target}}
        rate = echo_rate + _sum_worker_rates(before, after)
        return ProbeResult(rate, echo_rate, last.peak_upload_rate, _sum_worker_rates(before, own_after))
