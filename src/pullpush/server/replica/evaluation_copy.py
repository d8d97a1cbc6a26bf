"""A replica's copy of the evaluations, so that the promotion gate applies on every machine."""

import asyncio
from pathlib import Path

from pullpush.errors import UnavailableError
from pullpush.files import append_lines, read_lines
from pullpush.protocol import routes
from pullpush.storage.archive import EVALUATIONS_FILE_NAME
from pullpush.transport.service import Call, Service


def serve_evaluations(service: Service, directory: Path) -> None:
    """Serves the file in `directory`, which exists once the run has an evaluator."""
    path = directory / EVALUATIONS_FILE_NAME

    def add_new_lines(lines: list[bytes]) -> None:
        known_lines = set(read_lines(path) or [])
        append_lines(path, [line for line in lines if line not in known_lines])

    async def handle_add(call: Call, lines: list[bytes]) -> bool:
        try:
            await asyncio.to_thread(add_new_lines, lines)
        except OSError as error:
            raise UnavailableError(f"cannot write to {path}: {error.strerror}") from None
        return True

    async def handle_read(call: Call, _: None) -> list[bytes] | None:
        return await asyncio.to_thread(read_lines, path)

    service.add_message_route(routes.ADD_EVALUATIONS, handle_add)
    service.add_message_route(routes.EVALUATIONS, handle_read)
