"""The commit: the commit log decides a record, and a majority of the replicas store it."""

import asyncio
import time

from pullpush.concurrency import RETRY_SECONDS
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import CommitRequest
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.server.commit_log.interface import CommitLog, DeposedError
from pullpush.server.coordinator.replica_group import ReplicaGroup

MIN_LOG_RESTART_SECONDS = 1.0
"""The log cannot be rolled back and answer again in less than an election timeout."""


async def commit_record(
    config: Config,
    log: CommitLog,
    replicas: ReplicaGroup,
    epoch: int,
    parent: Record | None,
    record: Record,
    log_id: LogId | None = None,
) -> None:
    """Returns once anyone may see `record`. Raises DeposedError if the log's head is not `parent`.

    `log_id` is the id that the replicas have adopted for a log that is not registered yet.
    """
    request = CommitRequest(record, log_id or log.registered_id)
    await _swap_head(log, epoch, parent, record)
    swapped_at = time.monotonic()
    await replicas.call_majority(ReplicaSets.from_record(record, config), routes.COMMIT, lambda _: request)
    if time.monotonic() - swapped_at > MIN_LOG_RESTART_SECONDS:
        # The first replica to acknowledge may have lost its disk meanwhile. It then catches up to the log, so the log
        # must still have the record. The swap succeeds if it does.
        await _swap_head(log, epoch, parent, record)


async def _swap_head(log: CommitLog, epoch: int, parent: Record | None, record: Record) -> None:
    while True:
        try:
            if await log.swap_head(epoch, parent, record):
                return
            raise DeposedError(f"the commit log refused round {record.round} from epoch {epoch}")
        except UnavailableError:  # The swap may have happened; repeating it finds out.
            await asyncio.sleep(RETRY_SECONDS)
