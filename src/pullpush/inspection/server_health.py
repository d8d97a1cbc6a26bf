"""Probes all servers of a run concurrently."""

import asyncio
import contextlib
import time
from dataclasses import dataclass, field

from pullpush.config import Config, ServerSpec
from pullpush.errors import PullPushError
from pullpush.protocol import routes
from pullpush.protocol.messages import ReplicaStatus
from pullpush.transport.client import Transport
from pullpush.transport.credentials import ETCD_CLIENT, OPERATOR, create_tls_context
from pullpush.transport.etcd_client import EtcdClient

_TIMEOUT_SECONDS = 3.0


@dataclass
class ServerHealth:
    """The results of the probes, by server name."""

    problems: dict[str, str] = field(default_factory=dict)
    """Why each unresponsive server did not answer. An etcd member without a quorum counts as unresponsive."""
    replicas: dict[str, ReplicaStatus] = field(default_factory=dict)
    clock_offsets: dict[str, float] = field(default_factory=dict)
    """Seconds by which a coordinator's or an aggregator's clock is ahead of this machine's."""

    @property
    def is_ready(self) -> bool:
        """Whether every server answers and every replica has caught up."""
        return not self.problems and all(status.is_ready for status in self.replicas.values())


async def probe_servers(config: Config) -> ServerHealth:
    """Probes all servers. Returns within _TIMEOUT_SECONDS, whichever servers are down."""
    health = ServerHealth()
    transport = Transport(config, OPERATOR)

    async def probe_server(server: ServerSpec) -> None:
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                if server.role == "etcd":
                    async with contextlib.aclosing(EtcdClient(create_tls_context(config, ETCD_CLIENT))) as etcd:
                        await etcd.check_voting(server)
                elif server.role == "replica":
                    health.replicas[server.name] = await transport.call(server.name, routes.REPLICA_STATUS, None)
                else:
                    server_time = await transport.call(server.name, routes.PING, None)
                    health.clock_offsets[server.name] = server_time - time.time()
        except TimeoutError:
            health.problems[server.name] = f"{server.host}:{server.port} is silent for {_TIMEOUT_SECONDS:g} s"
        except PullPushError as error:
            health.problems[server.name] = str(error)

    try:
        async with asyncio.TaskGroup() as group:
            for server in config.servers.values():
                group.create_task(probe_server(server))
    finally:
        await transport.close()
    return health
