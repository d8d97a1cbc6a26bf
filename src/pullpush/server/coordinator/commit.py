"""The commit: the commit log decides a record, and a majority of the replicas store it."""

import asyncio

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


async def commit_record(
    config: Config,
    log: CommitLog,
    replicas: ReplicaGroup,
    epoch: int,
    parent: Record | None,
    record: Record,
    log_id: LogId | None = None,
) -> None:
    """Returns once `record` is durable and may be exposed. Raises DeposedError if the log's head is not `parent`.

    `log_id` is the id that the replicas have adopted for a log that is not registered yet.
    """
    request = CommitRequest(record, log_id or log.registered_id, replicas.ballot)
    await _swap_head(log, epoch, parent, record)
    await replicas.store_on_majority(ReplicaSets.from_record(record, config), routes.COMMIT, request)


async def _swap_head(log: CommitLog, epoch: int, parent: Record | None, record: Record) -> None:
    while True:
        try:
            if await log.swap_head(epoch, parent, record):
                return
            raise DeposedError(f"the commit log refused round {record.round} from epoch {epoch}")
        except UnavailableError:  # The swap may have succeeded. It is idempotent, so a retry shows the outcome.
            await asyncio.sleep(RETRY_SECONDS)
