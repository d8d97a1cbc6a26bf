"""One attempt's aggregate, assembled from the pieces that aggregators and peers send."""

import asyncio
import math
import struct
import time
from collections.abc import Iterator, Set

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal, race
from pullpush.protocol import routes
from pullpush.protocol.records import AttemptId
from pullpush.protocol.relay import DIGEST_SIZE, compute_digest
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import Transport
from pullpush.transport.streams import read_pieces
from pullpush.worker.transfers import DOWNLOAD_IDLE_SECONDS

PEER_TIMEOUT_SECONDS = 0.12
"""The time from the end of a worker's own share until it asks the aggregators for its peers' missing pieces."""
FAST_PEER_BYTES_PER_SECOND = 40e6
MIN_PEER_RATE_FRACTION = 0.75
"""Peers postpone the timeout while together they reach FAST_PEER_BYTES_PER_SECOND, or this fraction of the worker's
rate during its own share, since its link or CPU may be the limit. A piece extends the timeout in proportion to its
size, and extensions do not accumulate, so a peer gains little by sending slowly.
"""
TAG_SIZE = 8
FRAME_HEADER = struct.Struct(f"!{TAG_SIZE}sI")
"""The attempt's tag and the piece's number. The piece follows."""


class PieceLayout:
    """Numbers the pieces of all slices of the parameters. `outputs` has an array for each slice of an aggregate."""

    def __init__(self, slicing: Slicing, outputs: list[Bytes]) -> None:
        self.sections: list[tuple[Bytes, Bytes]] = []
        """For each piece, the views of `outputs` for its scales and its codes."""
        self.slice_ranges: list[range] = []
        for index in slicing.parameter_indices:
            views, first = slicing.order_by_segment(index, outputs[index]), len(self.sections)
            self.sections += zip(views[::2], views[1::2], strict=True)
            self.slice_ranges.append(range(first, len(self.sections)))
        self.sizes = [len(scales) + len(codes) for scales, codes in self.sections]
        self.slice_indices = [index for index, numbers in enumerate(self.slice_ranges) for _ in numbers]


class PeerTimeout:
    """A leaky bucket of at most PEER_TIMEOUT_SECONDS, which each newly received piece refills. Times are monotonic."""

    def __init__(self) -> None:
        self.expires_at = 0.0
        self._min_rate = FAST_PEER_BYTES_PER_SECOND
        self._first_piece_at: float | None = None
        self._byte_count = 0

    def add_piece(self, size: int, now: float) -> None:
        """Records a verified piece from any source."""
        self._first_piece_at = now if self._first_piece_at is None else self._first_piece_at
        self._byte_count += size
        self.expires_at = min(self.expires_at + size / self._min_rate, now + PEER_TIMEOUT_SECONDS)

    def restart(self, now: float) -> None:
        """Restarts the timeout. Call it when the worker has received its own share of a slice."""
        self.expires_at = now + PEER_TIMEOUT_SECONDS
        if self._first_piece_at is not None and now > self._first_piece_at:
            rate = self._byte_count / (now - self._first_piece_at)
            self._min_rate = min(MIN_PEER_RATE_FRACTION * rate, FAST_PEER_BYTES_PER_SECOND)


class RelayedDownload:
    """Downloads one aggregate with a relay group. Piece n belongs to share `n % share_count`.

    This worker sends `own_share` to its peers, expects `peer_shares` from them, and fetches all other shares. Only a
    verified piece is written, and only once.
    """

    def __init__(
        self, layout: PieceLayout, attempt_id: AttemptId, share_count: int, own_share: int, peer_shares: Set[int]
    ) -> None:
        self.tag = compute_digest(attempt_id.attempt.encode())[:TAG_SIZE]
        self.own_frames: list[Bytes] = []
        self.changed = Signal()
        """Notified after pieces or hashes from an aggregator."""
        self._layout = layout
        self._attempt_id = attempt_id
        self._share_count = share_count
        self._own_share = own_share
        self._peer_shares = peer_shares
        self._digests: dict[int, bytes] = {}
        self._missing = [set(numbers) for numbers in layout.slice_ranges]
        self._completed = [asyncio.Event() for _ in layout.slice_ranges]
        self._fetching_slices = set(range(len(layout.slice_ranges)))
        """The slices whose first request has not ended."""
        self._timeout = PeerTimeout()

    def cancel(self) -> None:
        """Ignores all later pieces of peers, since the next attempt reuses the outputs. Cancel `fetch_slice` too."""
        self._digests.clear()
        self._fetching_slices.clear()
        self.changed.notify()

    async def fetch_slice(self, transport: Transport, aggregators: list[str], index: int) -> None:
        """Returns once the output has all of slice `index`. Call it for every slice, with the aggregator of each."""
        numbers, aggregator = self._layout.slice_ranges[index], aggregators[index]

        async def wait_for_peers() -> bool:
            await self.changed.wait_until(lambda: not self._fetching_slices)
            while (seconds := self._timeout.expires_at - time.monotonic()) > 0:
                await asyncio.sleep(seconds)
            return False

        try:
            # All members fetch an aggregator's slices sequentially, in the order in which it sums them.
            earlier = {other for other in range(index) if aggregators[other] == aggregator}
            await self.changed.wait_until(lambda: not earlier & self._fetching_slices)
            selected = {number for number in numbers if number % self._share_count not in self._peer_shares}
            await self._fetch_pieces(transport, aggregator, index, selected)
        finally:
            self._fetching_slices.discard(index)
            self._timeout.restart(time.monotonic())
            self.changed.notify()
        await race(wait_for_peers(), self._completed[index].wait())
        # Fetches the last missing pieces first, so that a slow peer still helps with the first pieces.
        while missing := sorted(self._missing[index]):
            batch = missing[-math.ceil(len(numbers) / self._share_count) :]
            await self._fetch_pieces(transport, aggregator, index, set(batch))

    async def add_peer_piece(self, number: int, piece: bytes) -> bool:
        """Verifies and stores a peer's piece. Returns False if its hash differs from the aggregator's."""
        index = self._layout.slice_indices[number]
        if number not in self._digests:
            await self.changed.wait_until(lambda: number in self._digests or index not in self._fetching_slices)
        if number in self._missing[index] and number in self._digests:
            if compute_digest(piece) != self._digests[number]:
                return False
            self._store_piece(number, np.frombuffer(piece, np.uint8))
        return True

    def _store_piece(self, number: int, piece: Bytes) -> None:
        index = self._layout.slice_indices[number]
        if number in (missing := self._missing[index]):
            scales, codes = self._layout.sections[number]
            scales[:], codes[:] = piece[: len(scales)], piece[len(scales) :]
            missing.remove(number)
            self._timeout.add_piece(len(piece), time.monotonic())
            if not missing:
                self._completed[index].set()

    async def _fetch_pieces(self, transport: Transport, aggregator: str, index: int, selected: Set[int]) -> None:
        """Fetches the hash of each piece of slice `index`, and the `selected` pieces."""
        numbers = self._layout.slice_ranges[index]
        frames = {number: np.empty(FRAME_HEADER.size + self._layout.sizes[number], np.uint8) for number in selected}

        def iterate_outputs() -> Iterator[Bytes]:
            for number in numbers:
                yield np.empty(DIGEST_SIZE, np.uint8)
                if number in selected:
                    yield frames[number][FRAME_HEADER.size :]

        path = routes.PIECES.get_path(*self._attempt_id, index)
        body = bytes(number in selected for number in numbers)
        async with transport.request(aggregator, path, body, idle_seconds=DOWNLOAD_IDLE_SECONDS) as response:
            outputs = read_pieces(response.content, iterate_outputs())
            for number in numbers:
                self._digests[number] = (await anext(outputs)).tobytes()
                if number in selected:
                    self._store_piece(number, await anext(outputs))
                    frame = frames.pop(number)
                    if number % self._share_count == self._own_share:
                        FRAME_HEADER.pack_into(frame.data, 0, self.tag, number)
                        self.own_frames.append(frame)
                    self.changed.notify()
            await anext(outputs, None)
