"""A worker's link to the leader. It runs on a background event loop, so that training never blocks it."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable

import msgspec
from aiohttp import ClientWebSocketResponse, WSMessage, WSMsgType

from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, Signal, maintain_tasks, start_task
from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError, PullPushError, RefusedError, RunFailedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.announcement_stream import decode_announcement
from pullpush.protocol.class_list import ClassList
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import Announcement, JoinReply, Placement, WorkerReport
from pullpush.protocol.records import AttemptId
from pullpush.protocol.server_list import ServerList, TaggedRevocation
from pullpush.protocol.subscription import DUPLICATE_CLOSE_CODE, RECLAIM_PATH, REPLACED_CLOSE_CODE, SUBSCRIBE_PATH
from pullpush.transport.client import Transport
from pullpush.transport.credentials import find_worker_identity

_JOIN_ERRORS = {"revoked": RunFailedError, "version": ConfigError, "forked": IntegrityError}
_WARNING_SECONDS = 30.0
_CONFIRMATION_SECONDS = 1.0
_PROBE_SECONDS = 4.0
"""The delay before probing an aggregator. By then the leader has replaced a lost one, so a failure means that this
worker's link to it is at fault.
"""

_logger = logging.getLogger(__name__)


def _get_precedence(announcement: Announcement) -> tuple[int, int, LogId, int]:
    return announcement.generation, announcement.head.round, announcement.log_id, announcement.epoch


class Connection:
    """Subscribes to every coordinator, and follows the announcements of the leader.

    The training thread may read `announcement` and `due_at` at any time; each is replaced whole.
    """

    def __init__(self, config: Config, index: int) -> None:
        self.transport = Transport(config, find_worker_identity(config, index))
        self.index = index
        self.site = config.worker_sites[index] if index < config.worker_count else ""
        self.announcement: Announcement | None = None
        """The announcement of the newest round. Its round never decreases."""
        self.opened_at = 0.0
        self.expected_seal_at = float("inf")
        """When the open round will be sealed, if it stays open for as long as the previous round."""
        self.due_at = float("inf")
        """When the open round's contribution must have arrived, on this machine's monotonic clock."""
        self.announcement_callbacks: list[Callable[[], None]] = []
        self._leaders: dict[str, tuple[Announcement, ClientWebSocketResponse]] = {}
        self._leader_name = ""
        self._classes: ClassList | None = None
        self._classes_changed = Signal()
        self._has_joined = False
        self._confirmation: asyncio.Task[None] | None = None
        self._probes: dict[str, asyncio.Task[None]] = {}
        self.error: PullPushError | None = None
        """Why this worker cannot continue."""
        self._last_problem = "no coordinator leads the run"
        self.changed = Signal()
        start_task(self.transport.follow_config())
        self._subscriptions = start_task(maintain_tasks(self._list_coordinators, self._follow_coordinator))

    @property
    def leader_name(self) -> str:
        """The coordinator that has sent `announcement`."""
        return self._leader_name

    def _list_coordinators(self) -> list[str]:
        """Returns each coordinator's name and address, so that a move ends the attempt to connect to the old host."""
        return [f"{server.name} {server.address}" for server in self.transport.config.get_servers("coordinator")]

    async def _follow_coordinator(self, name_and_address: str) -> None:
        name = name_and_address.split()[0]
        message = await self._receive_announcements(name, SUBSCRIBE_PATH)
        while message and message.data == REPLACED_CLOSE_CODE:
            message = await self._receive_announcements(name, RECLAIM_PATH)
        if message and message.data == DUPLICATE_CLOSE_CODE:
            self.error = ConfigError(
                f"another live process, at {message.extra}, is also worker {self.index}; each process needs its own "
                "worker index, so stop one of them or change its index"
            )
            self._subscriptions.cancel()  # Otherwise this process would keep replacing the other's subscriptions.
            self.changed.notify()

    async def _receive_announcements(self, name: str, path: str) -> WSMessage | None:
        """Returns the message that ended the subscription, or None if the connection failed."""
        announcement = None
        shared_revocations: set[TaggedRevocation] = set()
        try:
            async with self.transport.subscribe(name, path) as websocket, self._send_classes(websocket):
                while (message := await websocket.receive()).type in (WSMsgType.BINARY, WSMsgType.TEXT):
                    if message.type == WSMsgType.TEXT:
                        server_list = msgspec.json.decode(message.data, type=ServerList)
                        self.transport.known_servers.learn_list(server_list)
                        shared_revocations.update(server_list.revocations)
                        continue
                    # Before the announcement, so that no quorum with this worker includes a revoked host.
                    for revocation in set(self.transport.known_servers.server_list.revocations) - shared_revocations:
                        await self.transport.call(
                            name, routes.RETURN_REVOCATION, revocation, idle_seconds=_PROBE_SECONDS
                        )
                        shared_revocations.add(revocation)
                    announcement = decode_announcement(message.data, announcement)
                    self._leaders.pop(name, None)
                    if announcement:
                        self._leaders[name] = announcement, websocket
                        self._check_classes(announcement)
                    self._follow_leader(name)
                return message
        except UnavailableError as error:
            self._last_problem = str(error)
            # A refused WebSocket upgrade has no body, so a plain request asks for the reason. Only the leader gives a
            # final reason, and its address may have changed.
            if getattr(error.__cause__, "status", None) == 409:
                await self.transport.exchange_servers(name)
                await self._call_join(name)
            return None
        finally:
            if self._leaders.pop(name, None):
                self._follow_leader(name)

    async def declare_classes(self, classes: ClassList) -> None:
        """Makes every coordinator compare `classes` with the other workers'. A conflict sets `error`."""
        self._classes = classes
        self._classes_changed.notify()

    @contextlib.asynccontextmanager
    async def _send_classes(self, websocket: ClientWebSocketResponse) -> AsyncIterator[None]:
        """Sends each declared class list on `websocket`, during the `with` block."""

        async def send_changes() -> None:
            sent: ClassList | None = None
            while await self._classes_changed.wait_until(lambda: self._classes != sent):  # noqa: B023 - awaited at once
                sent = self._classes
                await websocket.send_bytes(msgspec.msgpack.encode(WorkerReport("classes", 0, classes=sent)))

        task = start_task(send_changes())
        try:
            yield
        finally:
            task.cancel()

    def _check_classes(self, announcement: Announcement) -> None:
        if announcement.class_conflict:
            self.error = ConfigError(
                f"the classes of worker {self.index} differ from the other workers': {announcement.class_conflict}. "
                "Give every shard the same `class_to_idx` (ImageFolder numbers only the directories that it finds), "
                "or, if the script maps the labels itself, pass the resulting classes as `Worker(..., class_names=...)`"
            )
            self.changed.notify()

    def _select_leader(self) -> str:
        return max(self._leaders, key=lambda leader: _get_precedence(self._leaders[leader][0]))

    async def _confirm_earlier_generation(self) -> None:
        """Follows a leader of an earlier generation only if it can answer a join.

        Such a leader has normally missed a `pullpush resume`. If it answers, the run has dropped that resumption.
        """
        while self._leaders and self.announcement:
            name = self._select_leader()
            if (generation := self._leaders[name][0].generation) >= self.announcement.generation:
                return
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await self._call_join(name)
                self._follow_leader(name, confirmed_generation=generation)
            await asyncio.sleep(_CONFIRMATION_SECONDS)

    def _follow_leader(self, sender: str, confirmed_generation: int | None = None) -> None:
        """Adopts the announcement of the connected coordinator with the highest round and epoch."""
        if not self._leaders:
            return
        name = self._select_leader()
        announcement = self._leaders[name][0]
        previous = self.announcement
        if previous and confirmed_generation != announcement.generation < previous.generation:
            if self._confirmation is None or self._confirmation.done():
                self._confirmation = start_task(self._confirm_earlier_generation())
            return
        now = time.monotonic()
        if previous and announcement.head.round <= previous.head.round and announcement.head != previous.head:
            if announcement.generation != previous.generation:
                self.error = IntegrityError(
                    f"the operator resumed the run from before round {previous.head.round}, which worker {self.index} "
                    "has seen; restart the worker"
                )
                self.changed.notify()
            elif name == sender:  # Shown by `status`: unless this leader is deposed, the run has lost rounds.
                start_task(self.send_report(WorkerReport("forked", previous.head.round), name))
            return
        if self._has_joined and previous and announcement.generation != previous.generation:
            start_task(self.join_run(previous.head.id))  # Sets `error` if that round was discarded.
        if previous is None or announcement.head.round > previous.head.round:
            if previous:
                self.expected_seal_at = now + (announcement.previous_open_seconds or now - self.opened_at)
            self.opened_at = now
            self.due_at = float("inf")
        elif announcement.fixed_deadline_seconds != previous.fixed_deadline_seconds:
            self.due_at = float("inf")
        if announcement.remaining_seconds is not None and name == sender:
            self.due_at = min(self.due_at, now + announcement.remaining_seconds)
        self.announcement = announcement
        self.site = announcement.site or self.site
        self._leader_name = name
        if announcement.failure:
            self.error = RunFailedError(announcement.failure)
        for callback in self.announcement_callbacks:
            callback()
        self.changed.notify()

    async def wait_for_head(self, min_round: int, *, should_stop: Callable[[], bool] = lambda: False) -> Announcement:
        """Returns the announcement once round `min_round` is committed or `should_stop`. Raises `error` if set."""

        def is_done() -> bool:
            is_committed = self.announcement is not None and self.announcement.head.round >= min_round
            return bool(self.error or is_committed or should_stop())

        while not await self.changed.wait_until(is_done, _WARNING_SECONDS):
            if not self._leaders:
                _logger.warning("worker %d is waiting: %s", self.index, self._last_problem)
        if self.error:
            raise self.error
        assert self.announcement is not None
        return self.announcement

    async def _call_join(self, name: str, known: AttemptId | None = None, is_fork_fatal: bool = True) -> JoinReply:
        try:
            # An idle connection would cost the leader a second file descriptor for each worker.
            return await self.transport.call(name, routes.JOIN, known, headers={"Connection": "close"}, idle_seconds=5)
        except RefusedError as error:
            if error.reason in _JOIN_ERRORS and (is_fork_fatal or error.reason != "forked"):
                self.error = _JOIN_ERRORS[error.reason](error.detail)
                self.changed.notify()
            self._last_problem = error.detail
            raise

    async def join_run(self, known: AttemptId | None = None, *, is_fork_fatal: bool = True) -> JoinReply:
        """Returns the manifest and the commits from the newest snapshot to at least the announced head.

        If they do not descend from the commit `known`, raises IntegrityError and sets `error`, or, without
        `is_fork_fatal`, raises RefusedError.
        """
        while True:
            announcement = await self.wait_for_head(0)
            try:
                reply = await self._call_join(self._leader_name, known, is_fork_fatal)
                if reply.commits[-1].round >= announcement.head.round:
                    self._has_joined = True
                    return reply
            except TRANSIENT_ERRORS as error:
                if isinstance(error, RefusedError) and error.reason == "forked" and not is_fork_fatal:
                    raise
            await asyncio.sleep(RETRY_SECONDS)

    async def wait_for_auditors(self) -> None:
        """Returns once the auditors' environments are available from `join_run`, or after a timeout or an error."""
        with contextlib.suppress(*TRANSIENT_ERRORS):
            headers = {"Connection": "close"}
            await self.transport.call(self._leader_name, routes.AUDITORS_READY, None, headers=headers, idle_seconds=60)

    async def send_report(self, report: WorkerReport, name: str | None = None) -> None:
        """Sends a report to the leader that this worker follows, if there is one, or to the leader `name`."""
        if leader := self._leaders.get(name or self._leader_name):
            with contextlib.suppress(OSError):
                async with asyncio.timeout(1):
                    # Cancelling a send would cancel the future on which aiohttp's later sends wait for a full buffer.
                    await asyncio.shield(start_task(leader[1].send_bytes(msgspec.msgpack.encode(report))))

    def start_probing(self, aggregator: str) -> None:
        """After a failed transfer, reports `aggregator` to the leader until it answers or leaves the placement."""
        if aggregator not in self._probes or self._probes[aggregator].done():
            self._probes[aggregator] = start_task(self._probe_aggregator(aggregator))

    async def _probe_aggregator(self, name: str) -> None:
        await asyncio.sleep(_PROBE_SECONDS)
        while self.announcement and name in self.announcement.placement.incarnations:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(2 * _PROBE_SECONDS):
                    await self.transport.call(name, routes.PING, None)
                return
            await self.send_report(WorkerReport("unreachable", self.announcement.head.round + 1, aggregator=name))
            await asyncio.sleep(_PROBE_SECONDS)

    def get_placement(self) -> Placement | None:
        """Returns the announced placement, or None while it has no aggregators for this worker's site."""
        if self.announcement is None or self.site not in self.announcement.placement.sites:
            return None
        return self.announcement.placement
