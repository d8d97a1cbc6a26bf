"""Probes all servers of a run concurrently."""

import asyncio
import contextlib
import statistics
import time
from dataclasses import dataclass, field

from pullpush.concurrency import start_task
from pullpush.config import Config, ServerSpec
from pullpush.errors import DiskFullError, PullPushError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import ReplicaStatus, RunStatus
from pullpush.transport.client import Transport
from pullpush.transport.credentials import ETCD_CLIENT, OPERATOR, create_tls_context
from pullpush.transport.etcd_client import EtcdClient

DEFAULT_TIMEOUT_SECONDS = 3.0
_TICK_SECONDS = 0.02
_SLOW_ANSWER_FACTOR = 2.5
_MAX_TIMEOUT_FACTOR = 4


@dataclass
class ServerHealth:
    """The results of the probes, by server name."""

    problems: dict[str, str] = field(default_factory=dict)
    """Why a server did not answer. An etcd member without a quorum does not."""
    replicas: dict[str, ReplicaStatus] = field(default_factory=dict)
    full_disks: set[str] = field(default_factory=set)
    """The replicas and the etcd members that wait for space."""
    clock_offsets: dict[str, float] = field(default_factory=dict)
    """Seconds by which a coordinator's or an aggregator's clock is ahead of this machine's."""
    leaders: list[RunStatus] = field(default_factory=list)
    """Two, if a deposed leader has not noticed it yet."""
    standby_reasons: dict[str, str] = field(default_factory=dict)
    """Why a coordinator that answered does not lead."""

    @property
    def is_ready(self) -> bool:
        """Whether every server answers and every replica has caught up."""
        return not self.problems and all(status.is_ready for status in self.replicas.values())


async def probe_servers(config: Config, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> ServerHealth:
    """Gives each server `timeout_seconds` to answer, or up to four times that if the others' answers were slow."""
    health = ServerHealth()
    transport = Transport(config, OPERATOR)

    async def probe_server(server: ServerSpec) -> bool:
        try:
            if server.role == "etcd":
                async with contextlib.aclosing(EtcdClient(create_tls_context(config, ETCD_CLIENT))) as etcd:
                    await etcd.check_voting(server)
            elif server.role == "replica":
                health.replicas[server.name] = await transport.call(server.name, routes.REPLICA_STATUS, None)
                if health.replicas[server.name].is_disk_full:
                    health.full_disks.add(server.name)
            else:
                server_time = await transport.call(server.name, routes.PING, None)
                health.clock_offsets[server.name] = server_time - time.time()
            if server.role == "coordinator":
                try:
                    health.leaders.append(await transport.call(server.name, routes.RUN_STATUS, None))
                except UnavailableError as error:
                    health.standby_reasons[server.name] = str(error)
        except PullPushError as error:
            health.problems[server.name] = str(error)
            if isinstance(error, DiskFullError):
                health.full_disks.add(server.name)
        return server.name not in health.problems

    probes = {start_task(probe_server(server)): server for server in config.servers.values()}
    try:
        silent, waited_seconds = await _wait_for_probes(set(probes), timeout_seconds)
        for probe in silent:
            server = probes[probe]
            health.problems[server.name] = (
                f"{server.name} at {server.host}:{server.port} is silent for {waited_seconds:.1f} s"
            )
    finally:
        for probe in probes:
            probe.cancel()
        await asyncio.wait(probes)
        await transport.close()
    return health


async def _wait_for_probes(
    pending: set[asyncio.Task[bool]], timeout_seconds: float
) -> tuple[set[asyncio.Task[bool]], float]:
    """Returns the probes that have not ended, and the time waited.

    The time is counted in ticks, so that servers are not blamed for time in which this process did not run.
    """
    waited_seconds = 0.0
    limit_seconds = timeout_seconds
    answer_seconds: list[float] = []
    while pending and waited_seconds < limit_seconds:
        started_at = time.monotonic()
        done, pending = await asyncio.wait(pending, timeout=_TICK_SECONDS)
        waited_seconds += min(time.monotonic() - started_at, 2 * _TICK_SECONDS)
        answer_seconds += [waited_seconds for probe in done if probe.result()]
        if answer_seconds:  # The median, because an etcd member answers late during an election.
            extended_seconds = _SLOW_ANSWER_FACTOR * statistics.median(answer_seconds)
            limit_seconds = min(max(timeout_seconds, extended_seconds), _MAX_TIMEOUT_FACTOR * timeout_seconds)
    return pending, waited_seconds
