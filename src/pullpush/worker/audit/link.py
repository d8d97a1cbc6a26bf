"""What a worker of an audited run exchanges with the leader and the auditors."""

import asyncio
import itertools
import logging
import time
from collections.abc import Mapping
from concurrent.futures import Future

from pullpush.concurrency import LoopThread, start_task
from pullpush.errors import ConfigError
from pullpush.protocol.audit import AuditOrder, ReplayEnvironment
from pullpush.protocol.layout import Array
from pullpush.protocol.roster_changes import get_roster
from pullpush.worker.audit.state_sender import serve_state_requests
from pullpush.worker.audit.state_store import StateStore
from pullpush.worker.connection import Connection
from pullpush.worker.state import CarriedState
from pullpush.worker_status import record_wait

_JOIN_INTERVAL_SECONDS = 0.5
_WARNING_JOIN_COUNT = 120

_logger = logging.getLogger(__name__)


def describe_difference(own: ReplayEnvironment, other: ReplayEnvironment) -> list[str]:
    """Returns a description of each entry in which `own` and `other` differ."""
    names = sorted(name for name in own.keys() | other.keys() if own.get(name) != other.get(name))
    return [f"{name} is {own.get(name)!r}, but the auditor's is {other.get(name)!r}" for name in names]


class AuditLink:
    """A worker's link to the audits. Call it on the training thread; other threads hash, store and send states."""

    def __init__(self, thread: LoopThread, connection: Connection, store: StateStore) -> None:
        self.store = store
        self.absorbed_nonce: str | None = None
        """The nonce of the last round's contribution, if it was sealed and the worker has absorbed the aggregate."""
        self._thread = thread
        self._connection = connection
        self._staging: Future[None] | None = None
        thread.loop.call_soon_threadsafe(lambda: start_task(serve_state_requests(connection, store)))  # Logs a failure.

    @property
    def order(self) -> AuditOrder:
        """The leader's newest order."""
        announcement = self._connection.announcement
        return (announcement and announcement.audit) or AuditOrder()

    @property
    def sealed_nonce(self) -> str | None:
        """The nonce of this index's newest sealed contribution, from which the next state must follow."""
        return self._connection.announcement.sealed_nonce if self._connection.announcement else None

    @record_wait("training")
    def check_environment(self, environment: ReplayEnvironment) -> None:
        """Raises ConfigError unless an auditor has `environment`.

        Waits while an auditor that has not polled this leader may have it, unless one had it under an earlier leader.
        After round 0, it does not wait if no auditor can judge the environment.
        """
        connection = self._connection
        for join_count in itertools.count(1):
            reply = self._thread.run(connection.join_run())
            roster = get_roster(reply.membership)
            auditors = reply.membership.apply_to(connection.transport.config).document.auditors
            names = [auditor.name for auditor in auditors if auditor.site in (None, connection.site)]
            differences = [describe_difference(environment, other) for other in reply.auditor_environments]
            closest = min(differences, key=len, default=None)
            if closest is None:
                if reply.commits[-1].round > 0 or not names:
                    return
            elif not closest or len(differences) >= len(names):
                break
            elif environment in map(roster.audit_facts.get_environments().get, names):
                return
            if join_count % _WARNING_JOIN_COUNT == 0:
                _logger.warning("worker %d is waiting for the self-test of %s", connection.index, " or ".join(names))
            time.sleep(_JOIN_INTERVAL_SECONDS)
            self._thread.run(connection.wait_for_auditors())
        if closest:
            raise ConfigError(
                f"no auditor can repeat the rounds of worker {connection.index} bit for bit: {'; '.join(closest)}. "
                "Give the workers and their auditors the same machine type, packages and OMP_NUM_THREADS, and load no "
                "checkpoint into the optimizer"
            )

    def start_staging(self, arrays: Mapping[str, Array]) -> None:
        """Starts `StateStore.stage_arrays` on a thread. Keep `arrays` unchanged until `wait_for_staging` returns."""
        self._staging = self._thread.submit(asyncio.to_thread(self.store.stage_arrays, arrays))

    def wait_for_staging(self) -> None:
        """Waits until the work of `start_staging` is done."""
        if self._staging:
            self._staging.result()

    def start_saving(self, state: CarriedState, round_number: int, previous_nonce: str) -> Future[str]:
        """Starts storing `state` on a thread. Returns a future of its hash, which completes once it is stored."""
        retained_rounds = self.order.retained_rounds

        async def save_and_sync() -> str:
            state_hash = await asyncio.to_thread(
                self.store.save_state, state, round_number, previous_nonce, retained_rounds
            )
            start_task(asyncio.to_thread(self.store.sync_states))  # A slow disk must not delay the upload.
            return state_hash

        return self._thread.submit(save_and_sync())
