"""Tells the leader that a launcher is alive, and learns from the reply which workers it must run."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping, Sequence

from pullpush.client.operations import call_leader
from pullpush.concurrency import LoopThread, gather_all, start_task
from pullpush.config import MAX_WORKER_COUNT, Config
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import Assignment
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity

_RETRY_SECONDS = 1.0


class HostReporter:
    """Reports as each of `identities` on a background thread. The operator's identity reports for every host.

    `hosts` has the host of each index that the launcher has started from its cluster file.
    """

    def __init__(self, config: Config, identities: Sequence[Identity], hosts: Mapping[int, str]) -> None:
        self.starting_indices: Collection[int] | None = None
        """The workers that no spare may take over, since their scripts are still starting. None means all."""
        self.hosts = dict(hosts)
        """The host of each assigned index, as of the last `take_new_workers`."""
        self._is_spare = not hosts
        self._assignments: dict[Transport, Assignment] = {}
        self._transports: list[Transport] = []
        self._thread = LoopThread()
        try:
            self._thread.run(self._connect(config, identities))
        except BaseException:
            self.close()
            raise

    @property
    def assignment(self) -> Assignment | None:
        """A recent reply, for its worker count and its quorum. None until every identity has had a reply."""
        assignments = self._assignments
        return next(iter(assignments.values())) if len(assignments) == len(self._transports) else None

    def is_waiting(self) -> bool:
        """Returns whether the leader may still assign an index, or `take_new_workers` has yet to return one."""
        if not (assignments := self._assignments.values()):
            return self._is_spare
        return any(reply.is_waiting or not reply.hosts.items() <= self.hosts.items() for reply in assignments)

    def take_new_workers(self) -> dict[int, str]:
        """Returns the host of each index that was assigned, or assigned again, since the previous call."""
        if len(assignments := self._assignments) < len(self._transports):
            return {}
        previous = self.hosts
        self.hosts = {index: host for reply in assignments.values() for index, host in reply.hosts.items()}
        return {index: host for index, host in sorted(self.hosts.items()) if previous.get(index) != host}

    def list_assigned_indices(self) -> list[int]:
        """Returns the indices in the newest replies or, before any reply, the indices that the launcher has started."""
        if not (assignments := self._assignments.values()):
            return list(self.hosts)
        return [index for reply in assignments for index in reply.hosts]

    def refresh(self) -> None:
        """Reports now and waits for the replies, as after a worker was refused."""
        self._thread.run(gather_all(map(self._send_report, self._transports)))

    def close(self) -> None:
        """Closes the connections."""

        async def close_transports() -> None:
            await gather_all(transport.close() for transport in self._transports)

        self._thread.close(close_transports)

    async def _connect(self, config: Config, identities: Sequence[Identity]) -> None:
        for identity in identities:
            self._transports.append(transport := Transport(config, identity))
            start_task(transport.follow_config())
            start_task(self._send_reports(transport))

    async def _send_reports(self, transport: Transport) -> None:
        while True:
            await asyncio.sleep(await self._send_report(transport))

    async def _send_report(self, transport: Transport) -> float:
        """Sends one report, and returns the seconds until the next is due."""
        indices = self.hosts if self.starting_indices is None else self.starting_indices
        bitmap = sum(1 << index for index in indices).to_bytes(MAX_WORKER_COUNT // 8)  # Fits MAX_WORKER_MESSAGE_BYTES.
        with contextlib.suppress(UnavailableError, RefusedError):
            if assignment := await call_leader(transport, routes.HOST_REPORT, bitmap):
                # A copy, since another thread reads it.
                self._assignments = self._assignments | {transport: assignment}
                return assignment.report_seconds
        return _RETRY_SECONDS
