"""Reads and writes the replicas' copy of the evaluations, so that the promotion gate applies on every machine."""

import contextlib

from pullpush.client.reader import RunReader
from pullpush.concurrency import gather_all
from pullpush.errors import UnavailableError
from pullpush.files import read_lines
from pullpush.protocol import routes
from pullpush.protocol.routes import MessageRoute, Reply, Request
from pullpush.storage.archive import EVALUATIONS_FILE_NAME, check_archived_evaluations


def _call_majority(reader: RunReader, route: MessageRoute[Request, Reply], message: Request) -> list[Reply]:
    """Returns the replies of at least a majority of the replicas, or [] if the run is read from its directories."""

    async def call_replicas() -> list[Reply]:
        view = await reader.replicas.read_view()
        if not view.statuses and reader.is_reading_directories:
            return []
        replies: dict[str, Reply] = {}

        async def call_replica(name: str) -> None:
            with contextlib.suppress(UnavailableError):
                replies[name] = await reader.get_transport().call(name, route, message, idle_seconds=10)

        await gather_all(map(call_replica, view.valid))
        if not view.replica_sets.has_majority(replies):
            raise UnavailableError("no majority of the replicas answers a request for the run's evaluations")
        return list(replies.values())

    return reader.run_read(lambda _: call_replicas()) if reader.config else []


def publish_evaluation_lines(reader: RunReader, lines: list[bytes]) -> None:
    """Implements `Client.publish_evaluation_lines`."""
    _call_majority(reader, routes.ADD_EVALUATIONS, lines)


def read_evaluation_lines(reader: RunReader) -> list[bytes] | None:
    """Implements `Client.read_evaluation_lines`."""
    copies = _call_majority(reader, routes.EVALUATIONS, None)
    copies = copies or [read_lines(store.directory / EVALUATIONS_FILE_NAME) for store in reader.stores]
    if reader.config:
        copies.append(read_lines(reader.config.resolve_path(EVALUATIONS_FILE_NAME)))
    else:
        check_archived_evaluations(reader.stores[0])
    if all(lines is None for lines in copies):
        return None
    return list(dict.fromkeys(line for lines in copies for line in lines or []))
