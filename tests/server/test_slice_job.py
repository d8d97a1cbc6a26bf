"""The streamed exchange between two aggregators, over TLS."""

import asyncio
import contextlib
import math
import socket
import threading
import tracemalloc

import msgspec
import numpy as np
import pytest

from pullpush.algorithm.codec import decode, encode
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import ReducePlan
from pullpush.protocol.records import resolve_algorithm
from pullpush.server.aggregator import download_gate, slice_job
from pullpush.server.aggregator.reduction import ChannelReduction, ParameterReduction
from pullpush.server.aggregator.service import Aggregator
from pullpush.server.aggregator.slice_job import SliceJob
from pullpush.server.aggregator.state import JobKey
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.sockets import wait_until_sent
from tests.server.builders import create_config, create_slicing

SLICING = create_slicing((TensorSpec("weight", "float32", (400_000,)),), 1)  # Four segments, the last a short one.
NAMES = ["aggregator-0", "aggregator-1"]


class GatedReduction(ParameterReduction):
    """Sums the last segment only once `gate` is set."""

    gate = None

    def sum_segment(self, name, number):
        if number == len(self.segment_sizes) - 1:
            assert self.gate.wait(60)
        return super().sum_segment(name, number)


@contextlib.asynccontextmanager
async def start_exchange(directory):
    """Yields the owner's job, the other aggregator's job, and the gate of the latter's site sum."""
    document = create_config(site_count=2, aggregators_per_site=1).document
    with socket.create_server(("127.0.0.1", 0)) as probe:
        owner_spec = msgspec.structs.replace(document.servers[0], port=probe.getsockname()[1])
    config = Config(msgspec.structs.replace(document, servers=(owner_spec, *document.servers[1:])), directory / "c")
    create_credentials(config)
    services = [Aggregator(config, name) for name in NAMES]
    serving = asyncio.create_task(services[0].serve())
    await asyncio.sleep(0)  # It listens before its first await.
    jobs = []
    gate = threading.Event()
    for service, value, reduction_type in zip(services, (1, 2), (ParameterReduction, GatedReduction), strict=True):
        fields = {"round": 1, "attempt": "a", "slice_index": 0, "owner": NAMES[0], "sources": NAMES, "tokens": [0]}
        plan = ReducePlan(contributor_count=2, byzantine_count=0, weights=np.float32(1).tobytes(), **fields)
        payload = encode(np.full(SLICING.get_value_count(0), value, np.float32), config.algorithm.upload_bits)
        reduction = reduction_type(resolve_algorithm(config), SLICING, plan, [payload])
        reduction.gate = gate
        jobs.append(SliceJob(service.name, service.transport, reduction))
    services[0]._state.jobs[1, "a", 0] = jobs[0]
    jobs[0].download_gate = services[0]._reads.gate
    try:
        yield *jobs, gate
    finally:
        gate.set()
        serving.cancel()
        for service in services:
            await service.transport.close()


def test_aggregate_begins_before_the_site_sum_ends(tmp_path):
    async def run():
        async with start_exchange(tmp_path) as (owner, other, gate):
            await other.open_aggregate()
            assert not owner.is_complete and not other.is_complete
            gate.set()
            await other.wait_for_aggregate()
            return [
                np.concatenate([piece async for piece in job.open_stored_aggregate().pieces]) for job in (owner, other)
            ]

    at_owner, at_other = asyncio.run(run())
    np.testing.assert_array_equal(at_owner, at_other)
    np.testing.assert_allclose(decode(at_other, 8, np.empty(SLICING.get_value_count(0), np.float32)), 3, rtol=1e-5)


def test_attempt_abandoned_in_mid_stream_fails_its_readers(tmp_path):
    async def run():
        async with start_exchange(tmp_path) as (owner, other, _):
            aggregate = await other.open_aggregate()
            owner.cancel()
            with pytest.raises(UnavailableError, match="aggregator-0 is unreachable"):
                async for _ in aggregate.pieces:
                    pass
            assert not other.is_complete

    asyncio.run(run())


def test_site_sum_of_buffers_is_not_copied_while_another_site_is_awaited(monkeypatch):
    """OTHER-1073: the site sum has a row for each worker, so a whole one would double the aggregator's memory."""
    monkeypatch.setattr(slice_job, "MAX_BYTES_AHEAD", 2**17)
    slicing = create_slicing(
        (TensorSpec("weight", "float32", (256,)), TensorSpec("table", "int32", (2**20,), "buffer")), 1
    )
    payloads = [np.full(2**20, value, np.int32).view(np.uint8) for value in range(3)]
    fields = {"round": 1, "attempt": "a", "slice_index": 1, "owner": NAMES[0], "sources": NAMES, "tokens": [0, 1, 2]}
    plan = ReducePlan(contributor_count=6, byzantine_count=0, weights=b"", **fields)

    async def run():
        reduction = ChannelReduction(slicing.get_channel(1), plan, payloads)

        async def iterate_other_site_sum():
            for index in range(len(reduction.segment_sizes)):
                await asyncio.sleep(0.2 if index == 0 else 0)
                yield reduction.sum_segment(NAMES[1], index)
                await job._get_segment(index)

        job = SliceJob(NAMES[0], None, reduction)
        await job.add_site_sum(NAMES[1], iterate_other_site_sum())
        return job.list_stored_pieces()

    tracemalloc.start()
    try:
        pieces = asyncio.run(run())
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (np.concatenate(pieces).view(np.int32) == 1).all()
    assert peak_bytes < 2 * len(payloads[0])


def test_downloads_are_held_until_the_copy_for_another_site_has_left(tmp_path, monkeypatch):
    monkeypatch.setattr(download_gate, "MAX_HOLD_SECONDS", 600)

    async def run():
        async with start_exchange(tmp_path) as (owner, other, gate):
            await other.open_aggregate()
            downloads = owner.download_gate
            await downloads.wait_for_servers(JobKey(1, "other", 0), owner)
            waiting = asyncio.create_task(downloads.wait_for_servers(JobKey(1, "a", 0), owner))
            assert not (await asyncio.wait([waiting], timeout=0.1))[0]
            gate.set()
            await asyncio.wait_for(waiting, 60)
            assert owner.is_complete

    asyncio.run(run())


def test_a_stalled_exchange_holds_downloads_for_a_limited_time(tmp_path):
    async def run():
        async with start_exchange(tmp_path) as (owner, other, _):
            await other.open_aggregate()
            await asyncio.wait_for(owner.download_gate.wait_for_servers(JobKey(1, "a", 0), owner), 50)
            assert not owner.is_complete

    asyncio.run(run())


def test_wait_until_sent_waits_for_the_kernel_buffer():
    async def run():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            _, writer = await asyncio.open_connection(*listener.getsockname())
            with listener.accept()[0] as peer:
                writer.write(bytes(size := 2**24))
                waiting = asyncio.create_task(wait_until_sent(writer.transport, math.inf))
                assert not (await asyncio.wait([waiting], timeout=0.1))[0]
                await asyncio.to_thread(peer.recv, size, socket.MSG_WAITALL)
                await asyncio.wait_for(waiting, 60)
                writer.close()

    asyncio.run(run())
