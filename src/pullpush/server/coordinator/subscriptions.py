"""The workers' WebSockets to a coordinator. A standby holds them too, so that it can take over at once."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
from aiohttp import WSCloseCode, WSMsgType, web

from pullpush.concurrency import Signal, race, start_task
from pullpush.errors import RefusedError
from pullpush.protocol.announcement_stream import encode_announcement
from pullpush.protocol.class_list import MAX_CLASS_LIST_BYTES
from pullpush.protocol.messages import WorkerReport
from pullpush.protocol.subscription import DUPLICATE_CLOSE_CODE, RECLAIM_PATH, REPLACED_CLOSE_CODE
from pullpush.server.coordinator.class_votes import ClassVotes
from pullpush.server.coordinator.leader import Leader
from pullpush.transport.budget import Budget
from pullpush.transport.known_servers import KnownServers
from pullpush.transport.service import DECODING_ERRORS, Call

BROADCAST_BATCH_SIZE = 128
"""The subscriptions to wake per iteration of the event loop. Thousands would delay the lease renewal and the probes."""
BACKGROUND_BATCH_SIZE = 2
"""The same for a background broadcast. Storing a round takes over 100 iterations, and each waits for a batch."""


class _CloseFrame(NamedTuple):
    code: int = WSCloseCode.OK
    reason: str = ""


class Subscriptions:
    """Holds one subscription per worker; a new one closes the previous. `get_leader` returns None on a standby."""

    def __init__(self, get_leader: Callable[[], Leader | None], known_servers: KnownServers) -> None:
        self._known_servers = known_servers
        self._get_leader = get_leader
        self._superseded: dict[int, asyncio.Future[_CloseFrame]] = {}
        self._hosts: dict[int, str] = {}
        self.connected = self._superseded.keys()
        """A live view of the subscribed workers."""
        self.class_votes = ClassVotes()
        self._outdated: dict[int, asyncio.Event] = {}
        """An event for each subscribed worker, which is set while the worker lacks the current announcement."""
        self._due_workers: set[int] = set()
        self._batch_size = BROADCAST_BATCH_SIZE
        self._broadcast: asyncio.Task[None] | None = None
        self._announced = Signal()

    async def run(self) -> None:
        """Sends each new server list to every worker, as a standby too. Never returns."""
        while True:
            sent_list = self._known_servers.server_list
            self.send_announcement()
            while sent_list == self._known_servers.server_list:
                await self._known_servers.changed.wait()

    def send_announcement(self, workers: Iterable[int] | None = None, *, is_background: bool = False) -> None:
        """Sends the current announcement to `workers`, or to all if None. A standby announces None."""
        self._batch_size = BACKGROUND_BATCH_SIZE if is_background else BROADCAST_BATCH_SIZE
        self._due_workers.update(self._outdated if workers is None else workers)
        if self._broadcast is None or self._broadcast.done():
            self._broadcast = start_task(self._wake_subscriptions())
        self._announced.notify()

    async def wait_for_final_round(self, timeout_seconds: float) -> bool:
        """Returns whether this coordinator announces the final round within `timeout_seconds`.

        Raises RefusedError once it announces the run's failure.
        """

        def is_final() -> bool:
            if not (leader := self._get_leader()):
                return False
            if leader.collector.failure:
                raise RefusedError("failed", leader.collector.failure)
            return leader.term.run.head.commit.is_final

        return await self._announced.wait_until(is_final, timeout_seconds)

    async def serve_worker(self, worker: int, host: str, call: Call) -> web.WebSocketResponse:
        """Streams announcements and receives reports until the subscription ends."""
        websocket = await call.accept_websocket(MAX_CLASS_LIST_BYTES)
        if previous := self._superseded.get(worker):
            code = REPLACED_CLOSE_CODE
            # The roster, not the order of connections, decides which host has the index.
            if self._hosts[worker] != host:
                code = WSCloseCode.OK
            elif call.request.path == RECLAIM_PATH:
                code = DUPLICATE_CLOSE_CODE if self._get_leader() else WSCloseCode.OK
            previous.set_result(_CloseFrame(code, call.request.remote or ""))
        superseded = self._superseded[worker] = asyncio.Future()
        self.class_votes.remove_list(worker)
        self._hosts[worker] = host
        is_outdated = self._outdated[worker] = asyncio.Event()
        self._notify_leader()
        try:
            with contextlib.suppress(OSError):
                await race(
                    self._receive_reports(worker, websocket),
                    self._send_announcements(worker, host, websocket, call.budget, is_outdated),
                    asyncio.wait([superseded]),
                )
        finally:
            if self._superseded.get(worker) is superseded:
                del self._superseded[worker], self._outdated[worker]
                self.class_votes.remove_list(worker)
                self._notify_leader()
        frame = superseded.result() if superseded.done() else _CloseFrame()
        await websocket.close(code=frame.code, message=frame.reason.encode())
        return websocket

    async def _wake_subscriptions(self) -> None:
        """Finishes each pass before the next, so that frequent announcements starve no worker."""
        while self._due_workers:
            for count, worker in enumerate(list(self._due_workers), 1):
                self._due_workers.remove(worker)
                if is_outdated := self._outdated.get(worker):
                    is_outdated.set()
                if count % self._batch_size == 0:
                    await asyncio.sleep(0)

    def _notify_leader(self) -> None:
        if leader := self._get_leader():
            leader.collector.changed.notify()

    async def _send_announcements(
        self, worker: int, host: str, websocket: web.WebSocketResponse, budget: Budget, is_outdated: asyncio.Event
    ) -> object:
        granted_round = None  # The first announcement grants no budget, or resubscribing would refill it.
        sent_list = sent_announcement = None
        while True:
            is_outdated.clear()
            # The list comes first, so that no upload for this announcement goes to an aggregator's former address.
            if (server_list := self._known_servers.server_list) != sent_list:
                sent_list = server_list
                await websocket.send_str(msgspec.json.encode(server_list).decode())
            leader = self._get_leader()
            if leader and leader.collector.hosts.get(worker) != host:
                return None  # The worker's next subscription is refused with the reason.
            announcement = leader.collector.get_announcement(worker) if leader else None
            if leader and announcement and leader.term.run.head.round != granted_round:
                if granted_round is not None:
                    budget.grant_round()
                    if conflict := self.class_votes.judge_new_list(worker, leader.term.config.byzantine_count):
                        announcement = msgspec.structs.replace(announcement, class_conflict=conflict)
                granted_round = leader.term.run.head.round
            await websocket.send_bytes(encode_announcement(announcement, sent_announcement))
            sent_announcement = announcement
            await is_outdated.wait()

    async def _receive_reports(self, worker: int, websocket: web.WebSocketResponse) -> object:
        while (message := await websocket.receive()).type == WSMsgType.BINARY:
            try:
                report = msgspec.msgpack.decode(message.data, type=WorkerReport)
            except DECODING_ERRORS:
                break
            if report.kind == "classes":
                if report.classes:
                    self.class_votes.add_list(worker, report.classes)
            elif leader := self._get_leader():
                leader.collector.add_worker_report(worker, report)
        return None
