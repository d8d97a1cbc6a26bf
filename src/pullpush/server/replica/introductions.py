"""Replicas tell each other who the run's replicas are, since a disk and a cluster file can both predate a change."""

import asyncio
import contextlib
import time

from pullpush.concurrency import TRANSIENT_ERRORS, maintain_tasks
from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import Introduction
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.service import Call, Service

_INTERVAL_SECONDS = 0.5
INTRODUCTION_SECONDS = STATUS_TIMEOUT_SECONDS + 2 * _INTERVAL_SECONDS
"""A peer that runs and can reach this replica has introduced itself within this time."""


class Introductions:
    """Sends this replica's introduction, and keeps the newest one of each peer."""

    def __init__(self, service: Service, chain: Chain, decisions: OperatorDecisions) -> None:
        self._service = service
        self._chain = chain
        self._decisions = decisions
        self._received: dict[tuple[str, ServerSpec | None], tuple[Introduction, float]] = {}
        """By the sender's name and its own entry, since a replaced host and its replacement share the name."""
        service.add_message_route(routes.INTRODUCE, self._handle_introduction)

    async def run(self) -> None:
        """Never returns."""
        await maintain_tasks(self._list_peers, self._send_introductions)

    def list_unlisted_replicas(self) -> tuple[ServerSpec, ...]:
        """Returns the introduced replicas that the cluster file lacks, and that store the head or a later round."""
        config = self._service.config
        member_names = ReplicaSets.from_record(self._chain.head, config).names
        unlisted = {}
        for introduction, received_at in self._received.values():
            is_ahead = self._is_ahead(introduction)
            is_recent = time.monotonic() < received_at + 2 * INTRODUCTION_SECONDS
            for spec in introduction.replicas:
                if spec.name not in config.servers and (is_ahead or (is_recent and spec.name in member_names)):
                    unlisted[spec.name] = spec
        return tuple(unlisted.values())

    def list_moved_replicas(self) -> tuple[Introduction, ...]:
        """Returns the head's position and the entry of each sender that has another address in the cluster file."""
        return tuple(
            Introduction(introduction.position, (sender,))
            for (_, sender), (introduction, _) in self._received.items()
            if sender and self._has_other_address(sender)
        )

    def check_moved_replicas(self, view: ReplicaView) -> None:
        """Raises UnavailableError if a replica of `view` has heard of later rounds at an address that nobody asked."""
        for status in view.statuses.values():
            for introduction in filter(self._is_ahead, status.moved_replicas):
                if self._has_other_address(sender := introduction.replicas[0]):
                    raise UnavailableError(
                        f"waiting for {sender.name} at {sender.host}:{sender.port}, which has round "
                        f"{introduction.position[1]}, but another address in {self._service.config.path}; copy the "
                        f"bundles that list that address to every host, or, {view.describe_remedy()}"
                    )

    def _has_other_address(self, spec: ServerSpec) -> bool:
        listed = self._service.config.servers.get(spec.name, spec)
        return (listed.host, listed.port) != (spec.host, spec.port)

    def _is_ahead(self, introduction: Introduction) -> bool:
        generation, round_number = introduction.position
        head = self._chain.head
        return not self._decisions.resumption.supersedes(generation) and (
            head is None or generation != head.generation or round_number > head.round
        )

    def _list_peers(self) -> list[str]:
        return [spec.name for spec in self._service.config.get_servers("replica") if spec.name != self._service.name]

    async def _send_introductions(self, name: str) -> None:
        while True:
            if head := self._chain.head:
                config = self._service.config
                member_names = ReplicaSets.from_record(head, config).names
                members = tuple(spec for spec in config.get_servers("replica") if spec.name in member_names)
                with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
                    async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                        await self._service.transport.call(name, routes.INTRODUCE, Introduction(head.position, members))
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def _handle_introduction(self, call: Call, introduction: Introduction) -> bool:
        sender = next((spec for spec in introduction.replicas if spec.name == call.peer.name), None)
        self._received[call.peer.name, sender] = introduction, time.monotonic()
        return True
