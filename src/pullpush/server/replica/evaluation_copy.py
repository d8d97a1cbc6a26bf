"""A replica's copy of the evaluations, so that the promotion gate holds on every host. journal/promotion-gate.md."""

import asyncio
import math
import time

from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import StoredEvaluations
from pullpush.storage.archive import EVALUATIONS_FILE_NAME
from pullpush.storage.store import Store
from pullpush.transport.service import Call, Service

_HEARTBEAT_TIMEOUT_SECONDS = 15.0


class EvaluationCopy:
    """The file exists once an evaluator has started. Every request to add lines is also that evaluator's heartbeat."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._heartbeat_at = -math.inf

    def add_routes(self, service: Service) -> None:
        """Serves the copy on `service`."""
        service.add_message_route(routes.ADD_EVALUATIONS, self._handle_add)
        service.add_message_route(routes.EVALUATIONS, self._handle_read)

    async def _handle_add(self, call: Call, lines: list[bytes]) -> bool:
        self._heartbeat_at = time.monotonic()
        try:
            await asyncio.to_thread(self._add_lines, lines)
        except OSError as error:
            raise UnavailableError(f"{EVALUATIONS_FILE_NAME} cannot be written: {error.strerror}") from None
        return True

    async def _handle_read(self, call: Call, _: None) -> StoredEvaluations | None:
        if not self._store.has_file(EVALUATIONS_FILE_NAME):
            return None
        content = await asyncio.to_thread(self._store.read_optional_file, EVALUATIONS_FILE_NAME)
        is_running = time.monotonic() < self._heartbeat_at + _HEARTBEAT_TIMEOUT_SECONDS
        return StoredEvaluations([line for line in content.splitlines() if line], is_running)

    def _add_lines(self, lines: list[bytes]) -> None:
        """Without fsync, since the evaluator's own file has them. The newline ends a partial line that a crash left."""
        # An evaluator repeats its lines every second while it reaches no majority.
        known_lines = set(self._store.read_optional_file(EVALUATIONS_FILE_NAME).splitlines()) if lines else set()
        with (self._store.directory / EVALUATIONS_FILE_NAME).open("ab") as file:
            file.writelines(b"\n" + line for line in lines if line not in known_lines)
