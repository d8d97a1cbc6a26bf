"""Keeps a leader that has been deposed without knowing it from reporting an old round."""

import asyncio
import contextlib

from msgspec.structs import replace

from pullpush.concurrency import start_task
from pullpush.errors import UnavailableError
from pullpush.protocol.messages import RunStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.coordinator.leader import Leader
from pullpush.storage.head import list_required_witnesses
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS

_TIMEOUT_SECONDS = 0.6 * STATUS_TIMEOUT_SECONDS


async def read_confirmed_status(leader: Leader) -> RunStatus:
    """Returns the leader's status, without a head if the term is not confirmed or a commit does not end in time.

    Raises UnavailableError if the replicas or the log show that the term has ended.
    """
    term = leader.term
    view = ReplicaView(term.config, {})

    def is_conclusive(partial_view: ReplicaView) -> bool:
        """Only the replicas can confirm the term, since a replaced etcd cluster can keep its quorum."""
        nonlocal view
        view = partial_view
        return view.has_majority(term.knows_head) and not list_required_witnesses(view, term.config)

    async def read_leadership() -> bool | None:
        with contextlib.suppress(UnavailableError):
            return await term.log.is_leading(term.epoch)
        return None

    leadership = start_task(read_leadership())
    deadline = asyncio.get_running_loop().time() + _TIMEOUT_SECONDS
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout_at(deadline):
            if not is_conclusive(await term.source.read_view(is_enough=is_conclusive)):
                await asyncio.shield(leadership)
    is_leading = leadership.result() if leadership.done() else None
    if view.has_majority(term.knows_head):
        remaining_seconds = deadline - asyncio.get_running_loop().time()
        if is_conclusive(view) and await leader.wait_for_exposed_head(view, remaining_seconds):
            return leader.get_status()
    elif is_leading is False or view.has_majority():
        raise UnavailableError(f"epoch {term.epoch} has ended")
    status = leader.get_status()
    failed_after_round = status.head.round if status.head and status.state == "failed" else None
    return replace(status, head=None, failed_after_round=failed_after_round)
