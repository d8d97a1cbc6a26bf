"""The contributions that an aggregator holds for the open round."""

import asyncio
import itertools
import secrets
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from aiohttp import StreamReader

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import pack_sketches
from pullpush.errors import RefusedError
from pullpush.files import compute_hash
from pullpush.protocol.messages import ContributionHeader, Receipt
from pullpush.storage.model_state import Slicing
from pullpush.transport.streams import read_into

MAX_NORM = 1e15
_MAX_INLINE_BYTES = 128 * 1024  # Measuring a smaller payload takes less time than handing it to a thread.


@dataclass
class HeldSlice:
    """A valid slice. Its payload never changes while the round is open."""

    receipt: Receipt
    payload: Bytes
    allocation: Bytes
    """The reusable buffer of which `payload` is a prefix."""


class Uploads:
    """Holds at most one payload, complete or arriving, for each worker and slice."""

    def __init__(self, slicing: Slicing, settings: AlgorithmSettings, sketch_seed: int) -> None:
        self.slicing = slicing
        self.bits = settings.upload_bits
        self._sketcher = create_rule(settings).create_sketcher(sketch_seed, slicing.layout.block_tensors)
        self._is_audited = settings.rule == "audited"
        self.round = -1
        self.held: dict[tuple[int, int], HeldSlice] = {}
        self._arriving: dict[tuple[int, int], asyncio.Task[HeldSlice]] = {}
        self._free_allocations = defaultdict[int, list[Bytes]](list)
        """Free buffers by size. Reuse avoids a page fault per 4 KiB."""
        self._max_payload_size = max(slicing.get_payload_size(index, self.bits) for index in slicing.parameter_indices)
        self._tokens = itertools.count(secrets.randbits(62))

    def open_round(self, round_number: int) -> None:
        """Drops everything that belongs to the previous round."""
        self.round = round_number
        for task in self._arriving.values():
            task.cancel()
        self._free_allocations.clear()
        for held in self.held.values():
            self._free_allocations[len(held.allocation)].append(held.allocation)
        self.held = {}

    def discard(self, tokens: list[int]) -> None:
        """Drops slices so that their workers can resend. Their buffers are not reused, as a sum may be reading them."""
        if tokens:
            self.held = {key: held for key, held in self.held.items() if held.receipt.token not in tokens}

    def get_payloads(self, round_number: int, tokens: list[int]) -> list[Bytes]:
        """Returns the payloads that `tokens` name."""
        payloads = {held.receipt.token: held.payload for held in self.held.values()}
        if round_number != self.round or not payloads.keys() >= set(tokens):
            raise RefusedError("missing", f"contributions to round {round_number} are no longer held")
        return [payloads[token] for token in tokens]

    async def receive(
        self, worker: int, index: int, header: ContributionHeader, body: StreamReader, host: str = ""
    ) -> Receipt | None:
        """Reads, checks and holds a slice, replacing any from the index's former host. Returns None for a repeat."""
        key = worker, index
        if (held := self.held.get(key)) and held.receipt.host == host:
            if held.receipt.header != header:
                raise RefusedError("duplicate", f"worker {worker} already sent another contribution to this round")
            return None
        if previous := self._arriving.get(key):
            previous.cancel()
        task = self._arriving[key] = asyncio.create_task(self._read_slice(worker, index, header, body, host))
        try:
            await asyncio.wait([task])
        finally:
            task.cancel()
            is_superseded = self._arriving.get(key) is not task
            if not is_superseded:
                del self._arriving[key]
        if header.round != self.round:
            raise RefusedError("late", f"round {header.round} was committed during the upload")
        if is_superseded or task.cancelled():
            raise RefusedError("superseded", "the worker started another upload of this slice")
        self.held[key] = task.result()
        return self.held[key].receipt

    async def _read_slice(
        self, worker: int, index: int, header: ContributionHeader, body: StreamReader, host: str
    ) -> HeldSlice:
        size = self.slicing.get_payload_size(index, self.bits)
        # Slices differ by up to a block. With one capacity for all, a new placement reuses the allocations.
        capacity = size if self.slicing.get_channel(index) else self._max_payload_size
        free = self._free_allocations[capacity]
        allocation = free.pop() if free else np.empty(capacity, np.uint8)
        payload = allocation[:size]
        try:
            await read_into(body, payload)
            if size <= _MAX_INLINE_BYTES:
                measurements, payload_hash = self._inspect_payload(index, payload)
            else:
                measurements, payload_hash = await asyncio.to_thread(self._inspect_payload, index, payload)
        except BaseException:
            # The traceback keeps the buffer alive until a full garbage collection, so without reuse each retry would
            # allocate another.
            self._free_allocations[capacity].append(allocation)
            raise
        receipt = Receipt(worker, index, next(self._tokens), header, *measurements, host, payload_hash)
        return HeldSlice(receipt, payload, allocation)

    def measure_aggregate(self, index: int, pieces: list[Bytes]) -> bytes:
        """Returns `AggregateSketch.tensor_sketches` for the parameter slice `index`, whose payload is in `pieces`."""
        bits, blocks = self.slicing.manifest.download_bits, self.slicing.block_ranges[index]
        return self._sketcher.measure(np.concatenate(pieces), bits, blocks)[2].tobytes()

    def _inspect_payload(self, index: int, payload: Bytes) -> tuple[tuple[bytes, bytes, bytes], str]:
        return self._measure_payload(index, payload), compute_hash(payload) if self._is_audited else ""

    def _measure_payload(self, index: int, payload: Bytes) -> tuple[bytes, bytes, bytes]:
        if channel := self.slicing.get_channel(index):
            channel.validate_payload(payload)
            return b"", b"", b""
        sketch, squared_norms, tensor_sketches = self._sketcher.measure(
            payload, self.bits, self.slicing.block_ranges[index]
        )
        if not squared_norms.sum() <= MAX_NORM**2:
            raise RefusedError("non-finite", f"slice {index} holds NaN or infinity, or its norm exceeds {MAX_NORM:g}")
        return pack_sketches(sketch[None]), squared_norms.tobytes(), pack_sketches(tensor_sketches)
