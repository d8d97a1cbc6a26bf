"""The condition on the replicas under which etcd members without a quorum may start."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from pullpush.config import Config, ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.instance_lookup import check_reached_instance
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity

_Result = TypeVar("_Result")


def check_replicas_agree(view: ReplicaView) -> None:
    """Raises UnavailableError, naming a replica, unless every replica is ready and has the same head and revocations.

    Every exposed round is then on every replica, so an old or empty commit log hides no round. A replica that has
    diverged must answer too, but it cannot become ready without catching up.
    """
    if absent_names := view.list_absent():
        raise UnavailableError(f"no answer from {', '.join(absent_names)}; {view.describe_remedy()}")
    names = sorted(name for name in view.replica_sets.names if not view.statuses[name].is_diverged)
    if not view.replica_sets.has_majority(names):
        raise UnavailableError(f"no majority of the replicas can become ready: {view.describe_unready()}")
    newest_name = max(names, key=lambda name: view.statuses[name].head_round)
    newest = view.statuses[newest_name]
    for name in names:
        status = view.statuses[name]
        if not status.is_ready:
            raise UnavailableError(f"{name} is not ready: {status.problem or 'catching up'}")
        if status.head != newest.head:
            raise UnavailableError(f"{name} does not have the head of {newest_name}, round {newest.head_round}")
        if status.revoked != view.revoked:
            raise UnavailableError(f"{name} has not stored every revocation")


def check_members_agree(view: ReplicaView, config: Config) -> None:
    """Raises UnavailableError unless a majority of the replicas expect the etcd members of `config`.

    A member whose own file lacks the others would otherwise found a second cluster.
    """
    members = {(member.name, member.address) for member in config.get_servers("etcd")}
    agreeing = [
        name
        for name, status in view.statuses.items()
        if {(spec.name, spec.address) for spec in status.listed_servers if spec.role == "etcd"} == members
    ]
    if not view.replica_sets.has_majority(agreeing):
        raise UnavailableError(f"no majority of the replicas expects the etcd members of {config.path}")


def read_replica_view(config: Config, member: ServerSpec, *, is_outage: bool = True) -> ReplicaView:
    """Returns the statuses of the replicas that answer `member`.

    With `is_outage`, tells them that the log may be rolled back. Without it, waits only for a ready majority.
    """

    async def read_view(transport: Transport) -> ReplicaView:
        source = ReplicaSource(transport, member.site)
        if is_outage:
            return await source.report_log_outage()
        return await source.read_view(is_enough=ReplicaView.has_majority)

    return _call_replicas(config, member, read_view)


def check_replicas_reach(
    config: Config, member: ServerSpec, instance_id: str, view: ReplicaView, *, is_takeover: bool = False
) -> None:
    """Like `check_reached_instance`, for `member` and the replicas of `view`."""

    async def check_instance(transport: Transport) -> None:
        await check_reached_instance(transport, member, instance_id, view.current_statuses, is_takeover=is_takeover)

    _call_replicas(config, member, check_instance)


def _call_replicas(config: Config, member: ServerSpec, call: Callable[[Transport], Awaitable[_Result]]) -> _Result:
    async def run_call() -> _Result:
        transport = Transport(config, Identity("etcd", member.name))
        try:
            return await call(transport)
        finally:
            await transport.close()

    return asyncio.run(run_call())
