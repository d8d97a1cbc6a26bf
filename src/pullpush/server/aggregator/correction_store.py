"""Keeps copies of the workers' drift corrections on disk, for their replacements. See journal/correction-copies.md."""

import asyncio
import contextlib
import shutil
from collections import defaultdict
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO

import numpy as np
from aiohttp import web

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import RefusedError, UnavailableError
from pullpush.files import TEMPORARY_SUFFIX, check_pinned_paths
from pullpush.protocol import routes
from pullpush.protocol.correction_copy import ROUND_SIZE, get_copy_size, parse_copy_round
from pullpush.server.aggregator.state import AggregatorState
from pullpush.transport.service import Call, Service
from pullpush.transport.streams import CHUNK_SIZE, Stream, read_pieces


async def _read_chunks(file: BinaryIO) -> AsyncIterator[Bytes]:
    while chunk := await asyncio.to_thread(file.read, CHUNK_SIZE):
        yield np.frombuffer(chunk, np.uint8)


class CorrectionStore:
    """Stores one file per worker index as soft state: it is not fsynced, and only its reader checks the content.

    A file's first line names the host that sent it. A copy from a revoked host is never served.
    """

    def __init__(self, service: Service, state: AggregatorState) -> None:
        self._service = service
        self._state = state
        self._directory = service.config.get_data_directory(service.name) / "corrections"
        self._locks = defaultdict[int, asyncio.Lock](asyncio.Lock)
        """One lock per worker, so that a worker holds at most one open file and one thread."""
        service.add_route(routes.STORE_CORRECTION, self._handle_store)
        service.add_message_route(routes.CORRECTION_ROUND, self._handle_round)
        service.add_route(routes.CORRECTION, self._handle_download)

    async def remove_files_after_run(self) -> None:
        """Deletes all copies once the final round is announced."""
        await self._state.changed.wait_until(self._has_run_finished)
        await asyncio.to_thread(shutil.rmtree, self._directory, ignore_errors=True)

    def _has_run_finished(self) -> bool:
        return self._state.announcement is not None and self._state.announcement.head.is_final

    async def _authorize_worker(self, call: Call) -> tuple[int, int]:
        """Returns the worker's index and the size of a copy, once a leader has announced the revoked workers."""
        await self._state.wait_for_order(lambda: self._state.announcement)
        if self._state.announcement is None or self._state.uploads is None:
            raise UnavailableError("no leader has opened a round yet")
        size = get_copy_size(self._state.uploads.slicing.layout.value_count)
        return self._service.get_worker_index(call, self._state.revoked), size

    def _get_path(self, worker: int) -> Path:
        return self._directory / f"worker-{worker}"

    def _open_copy(self, worker: int) -> BinaryIO:
        """Returns the worker's file, positioned after the line with the host."""
        with contextlib.suppress(FileNotFoundError):
            file = self._get_path(worker).open("rb")
            if file.readline(1024).decode(errors="replace").strip() not in self._service.roster.revoked_hosts:
                return file
            file.close()
        raise RefusedError("not-found", f"{self._service.name} has no correction of worker {worker}")

    def _create_file(self, path: Path, host: str) -> BinaryIO:
        check_pinned_paths()
        self._directory.mkdir(parents=True, exist_ok=True)
        file = path.open("wb")
        file.write(f"{host}\n".encode())
        return file

    async def _handle_store(self, call: Call) -> bool:
        worker, size = await self._authorize_worker(call)
        if call.request.content_length != size:
            raise RefusedError("wrong-size", f"a correction has {size} bytes, not {call.request.content_length}")
        temporary_path = self._get_path(worker).with_suffix(TEMPORARY_SUFFIX)
        async with self._locks[worker]:
            chunk = np.empty(min(CHUNK_SIZE, size), np.uint8)
            chunks = (chunk[: size - offset] for offset in range(0, size, CHUNK_SIZE))
            try:
                with await asyncio.to_thread(self._create_file, temporary_path, self._service.get_host(call)) as file:
                    async for piece in read_pieces(call.request.content, chunks):
                        await asyncio.to_thread(file.write, piece.data)
                if not self._has_run_finished():
                    await asyncio.to_thread(temporary_path.replace, self._get_path(worker))
            finally:
                temporary_path.unlink(missing_ok=True)
        return True

    async def _handle_round(self, call: Call, _: None) -> int:
        def read_round() -> int:
            with self._open_copy(worker) as file:
                return min(parse_copy_round(file.read(ROUND_SIZE)), 2**32)

        worker, _size = await self._authorize_worker(call)
        async with self._locks[worker]:
            return await asyncio.to_thread(read_round)

    async def _handle_download(self, call: Call) -> web.StreamResponse:
        worker, _size = await self._authorize_worker(call)
        async with self._locks[worker]:
            with await asyncio.to_thread(self._open_copy, worker) as file:
                size = self._get_path(worker).stat().st_size - file.tell()
                return await call.send_payload(Stream(size, _read_chunks(file)))
