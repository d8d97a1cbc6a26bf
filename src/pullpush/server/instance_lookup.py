"""Finds out which process the replicas reach under a server's name. See journal/machine-identity.md.

A machine's own name usually resolves to itself, so only other hosts can tell it that it was replaced. The result
selects which of two machines takes part. That they never both count does not depend on it.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Collection
from http import HTTPStatus

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.transport.client import Transport
from pullpush.transport.credentials import ETCD_CLIENT, create_tls_context
from pullpush.transport.etcd_client import EtcdClient
from pullpush.transport.service import Call, Service

MEMBER_STATE_PATH = "/pullpush/state"
"""The path on the peer port of an etcd member that waits to start. The reply is that member's instance id."""
_LOOKUP_TIMEOUT_SECONDS = 2.0


def serve_instance_id(service: Service) -> str:
    """Adds the route INSTANCE_ID to `service`, and returns the random id with which it answers."""
    instance_id = secrets.token_hex(16)

    async def get_instance_id(call: Call, _: None) -> str:
        return instance_id

    service.add_message_route(routes.INSTANCE_ID, get_instance_id)
    return instance_id


def serve_instance_lookup(service: Service) -> None:
    """Adds the route LOOK_UP_INSTANCE to a replica."""

    async def look_up_instance(call: Call, _: None) -> str | None:
        return await read_instance_id(service.transport, call.peer.name)

    service.add_message_route(routes.LOOK_UP_INSTANCE, look_up_instance)


async def read_instance_id(transport: Transport, name: str) -> str | None:
    """Returns the id of the process that answers at the address of server `name`, or None if none answers."""
    with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
        async with asyncio.timeout(_LOOKUP_TIMEOUT_SECONDS):
            if (spec := transport.get_server(name)).role != "etcd":
                return await transport.call(name, routes.INSTANCE_ID, None)
            async with contextlib.aclosing(EtcdClient(create_tls_context(transport.config, ETCD_CLIENT))) as client:
                status, body = await client.post(spec, spec.peer_port, MEMBER_STATE_PATH, b"")
            return body.decode() if status == HTTPStatus.OK else "running etcd"
    return None


async def check_reached_instance(
    transport: Transport,
    spec: ServerSpec,
    instance_id: str,
    replica_names: Collection[str],
    *,
    is_takeover: bool = False,
) -> None:
    """Raises UnavailableError if one of `replica_names` reaches another process than the caller at its address.

    With `is_takeover`, the caller is about to exclude the name's holder, which may only be paused. Then one of
    `replica_names` on another host, if there is any, must also reach the caller.
    """
    reached_ids: dict[str, str | None] = {}

    async def ask_replica(name: str) -> None:
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(2 * _LOOKUP_TIMEOUT_SECONDS):
                reached_ids[name] = await transport.call(name, routes.LOOK_UP_INSTANCE, None)

    await gather_all(map(ask_replica, replica_names))
    if names := sorted(name for name, reached_id in reached_ids.items() if reached_id not in (None, instance_id)):
        raise UnavailableError(
            f"another {spec.name} answers {', '.join(names)} at {spec.host}:{spec.port}; two machines have that name, "
            "so stop the one that was replaced"
        )
    replicas = transport.get_replicas()
    # A firewall may open an etcd member's peer port only to the hosts of the other members.
    peers = transport.config.get_servers("etcd") if spec.role == "etcd" else replicas.values()
    remote_hosts = {peer.host for peer in peers} - {spec.host}
    remote_names = sorted(name for name in replicas if name in replica_names and replicas[name].host in remote_hosts)
    if is_takeover and remote_names and instance_id not in map(reached_ids.get, remote_names):
        raise UnavailableError(
            f"waiting until {' or '.join(remote_names)} reaches this {spec.name} at {spec.host}:{spec.port}; stop this "
            "machine if it was replaced, or else check the name lookup and the firewall"
        )
