"""Real servers hold each worker identity to its budget, and never throttle an honest one.

A bound is a count: the capacity of a bucket plus its refill in the time that the test took.
"""

import asyncio
import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import pullpush
from harness import floods
from harness.clusters import start_array_cluster
from harness.floods import AGGREGATOR, COORDINATOR, format_request, open_connection, read_response
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.concurrency import race
from pullpush.config import RunSettings
from pullpush.protocol import routes
from pullpush.protocol.subscription import SUBSCRIBE_PATH
from pullpush.server.aggregator.worker_limits import JOIN_COUNT, compute_aggregator_limits
from pullpush.storage.model_state import Slicing
from pullpush.transport.budget import BASE_LIMITS
from pullpush.transport.peer_connection import MAX_CONNECTIONS_PER_WORKER, FrameCounter

TENSORS = {"weight": np.zeros(2**18, np.float32)}
MAX_FRAMES_PER_READ = 3100
"""A read can complete one TLS record of 16 KiB, and bring 2 KiB more."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    run = RunSettings(rounds=2, local_steps=10)
    with start_array_cluster(tmp_path_factory.mktemp("budget"), TENSORS, run, worker_count=32) as cluster:
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0).close()  # Returns once round 1 is open.
        cluster.unused_workers = list(range(cluster.config.worker_count))
        yield cluster


@pytest.fixture
def worker(cluster):
    """An identity whose budget is full."""
    return cluster.unused_workers.pop()


def read_messages(cluster, server, worker):
    lines = (cluster.log_directory / f"{server}.log").read_text().splitlines()
    return [entry["message"] for entry in map(json.loads, lines) if entry.get("worker") == worker]


def flood_until_throttled(cluster, server, worker, resource, flood):
    """Goes on for another second after the warning, and returns the seconds that it ran. `flood` must not end."""

    async def wait_for_warning():
        async with asyncio.timeout(60):
            while not any(f"budget of {resource}" in message for message in read_messages(cluster, server, worker)):
                await asyncio.sleep(0.05)
        await asyncio.sleep(1)
        return True

    started_at = time.monotonic()
    assert asyncio.run(race(flood, wait_for_warning()))
    return time.monotonic() - started_at


def compute_allowance(limit, seconds):
    return limit.capacity + limit.per_second * seconds


def get_aggregator_limits(config):
    with pullpush.Client(config.path) as client:
        return compute_aggregator_limits(Slicing(client.get_manifest()), config.algorithm.upload_bits)


async def send_request(config, worker, server, path):
    async with open_connection(config, worker, server) as (reader, writer):
        writer.write(format_request(path))
        return await read_response(reader)


async def repeat_request(config, worker, server, path, responses):
    async with open_connection(config, worker, server) as (reader, writer):
        while True:
            writer.write(format_request(path))
            status, body = await read_response(reader)
            responses.append((status, len(body)))


async def read_until_closed(reader):
    received = b""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(60):
            while chunk := await reader.read(2**16):
                received += chunk
    assert reader.at_eof() or reader.exception()
    return received


@pytest.mark.parametrize("filler", [b"", floods.CONTINUATION_FRAME * 9, b"\x8a\x80\0\0\0\0" * 9], ids=len)
def test_pings_pongs_and_empty_continuations_count_as_frames(cluster, worker, filler):
    group = filler + floods.PING_FRAME
    received = bytearray()

    async def send_flood():
        async with open_connection(cluster.config, worker, COORDINATOR) as (reader, writer):
            writer.write(floods.format_upgrade(SUBSCRIBE_PATH))
            await read_response(reader)
            writer.write(floods.UNFINISHED_FRAME + group * (60_000 // len(group)))
            while chunk := await reader.read(2**16):
                received.extend(chunk)

    seconds = flood_until_throttled(cluster, COORDINATOR, worker, "frames", send_flood())
    frame_count = received.count(b"\x8a\x00") * len(group) // len(floods.PING_FRAME)
    assert 0 < frame_count <= compute_allowance(BASE_LIMITS["frames"], seconds) + MAX_FRAMES_PER_READ


@pytest.mark.parametrize(("path", "resource", "status"), [("/join", "requests", 200), ("/x", "failed requests", 409)])
def test_requests_are_limited_across_connections_and_for_that_worker_alone(cluster, worker, path, resource, status):
    responses = []

    async def send_flood():
        await asyncio.gather(*(repeat_request(cluster.config, worker, COORDINATOR, path, responses) for _ in range(8)))

    seconds = flood_until_throttled(cluster, COORDINATOR, worker, resource, send_flood())
    assert {response[0] for response in responses} == {status}
    assert len(responses) <= compute_allowance(BASE_LIMITS[resource], seconds) + 8
    assert asyncio.run(send_request(cluster.config, 0, COORDINATOR, "/join"))[0] == 200
    assert read_messages(cluster, COORDINATOR, 0) == []


def test_retries_that_failed_leave_the_budget_for_catching_up(cluster, worker):
    flood = repeat_request(cluster.config, worker, COORDINATOR, "/x", [])
    flood_until_throttled(cluster, COORDINATOR, worker, "failed requests", flood)
    for _ in range(100):
        assert asyncio.run(send_request(cluster.config, worker, COORDINATOR, "/join"))[0] == 200
    assert len(read_messages(cluster, COORDINATOR, worker)) == 1


def test_repeated_downloads_are_limited(cluster, worker):
    with pullpush.Client(cluster.config.path) as client:
        path = routes.CACHED_SNAPSHOT.get_path(0, client.get_head().commit.attempt, 0)
    responses = []
    flood = repeat_request(cluster.config, worker, AGGREGATOR, path, responses)
    seconds = flood_until_throttled(cluster, AGGREGATOR, worker, "sent bytes", flood)
    allowance = compute_allowance(get_aggregator_limits(cluster.config)["sent bytes"], seconds)
    assert sum(size for _, size in responses[1:]) <= allowance


def test_bodies_that_nobody_reads_are_limited(cluster, worker):
    body = bytes(2**18)
    responses = []

    async def send_flood():
        async with open_connection(cluster.config, worker, COORDINATOR) as (reader, writer):
            while True:
                writer.write(format_request("/x", fields=f"Content-Length: {len(body)}\r\n") + body)
                responses.append(await read_response(reader))

    seconds = flood_until_throttled(cluster, COORDINATOR, worker, "received bytes", send_flood())
    assert (len(responses) - 2) * len(body) <= compute_allowance(BASE_LIMITS["received bytes"], seconds)


def test_new_connections_are_limited(cluster, worker):
    responses = []

    async def connect_repeatedly(path):
        while True:
            responses.append(await send_request(cluster.config, worker, COORDINATOR, path))

    async def send_flood():  # Half of the requests fail, so that neither bucket of requests runs out first.
        await asyncio.gather(connect_repeatedly("/join"), connect_repeatedly("/x"))

    seconds = flood_until_throttled(cluster, COORDINATOR, worker, "connections", send_flood())
    assert len(responses) <= compute_allowance(BASE_LIMITS["connections"], seconds)


def test_one_connection_too_many_closes_the_oldest(cluster, worker):
    async def run_scenario():
        async with contextlib.AsyncExitStack() as stack:
            streams = [
                await stack.enter_async_context(open_connection(cluster.config, worker, COORDINATOR))
                for _ in range(MAX_CONNECTIONS_PER_WORKER + 1)
            ]
            await read_until_closed(streams[0][0])
            for reader, writer in streams[1:]:
                writer.write(format_request("/join"))
                assert (await read_response(reader))[0] == 200

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (format_request("/join") * 200, "pipelined requests"),
        (format_request("/join", fields=f"A: {'a' * 8000}\r\n" * 100), "oversized request head"),
        (format_request("/join", fields="Transfer-Encoding: chunked\r\n"), "a chunked body"),
        (floods.format_upgrade(SUBSCRIBE_PATH) + floods.PING_FRAME, "pipelined requests"),
    ],
    ids=["pipelining", "head", "chunked", "early frame"],
)
def test_traffic_that_no_worker_sends_closes_the_connection(cluster, worker, data, cause):
    async def run_scenario():
        async with open_connection(cluster.config, worker, COORDINATOR) as (reader, writer):
            writer.write(data)
            return await read_until_closed(reader)

    assert asyncio.run(run_scenario()) == b""
    (message,) = read_messages(cluster, COORDINATOR, worker)
    assert cause in message


def test_revoked_worker_writes_few_log_lines(cluster, worker):
    with pullpush.Client(cluster.config.path) as client:
        client.revoke(worker)
    log_path = cluster.log_directory / f"{COORDINATOR}.log"
    initial_count = len(log_path.read_text().splitlines())
    flood = floods.send_invalid_http(cluster.config, worker)
    seconds = flood_until_throttled(cluster, COORDINATOR, worker, "connections", flood)
    line_count = len(log_path.read_text().splitlines()) - initial_count
    assert line_count <= compute_allowance(BASE_LIMITS["log lines"], seconds) + 1


def test_future_round_is_refused_without_asking_a_replica(cluster, worker):
    status, body = asyncio.run(send_request(cluster.config, worker, AGGREGATOR, "/aggregate/1/a/0"))
    assert (status, json.loads(body)) == (409, ["not-found", f"{AGGREGATOR} knows of no commit of round 1"])


@given(st.lists(st.sampled_from([0, 1, 125, 126, 300, 2**16]), max_size=6), st.integers(1, 20) | st.just(2**14))
def test_frames_are_counted_wherever_the_stream_is_split(lengths, piece_size):
    stream = b""
    for length in lengths:
        if length < 126:
            encoded_length = bytes([0x80 | length])
        else:
            encoded_length = b"\xfe" + length.to_bytes(2) if length < 2**16 else b"\xff" + length.to_bytes(8)
        stream += b"\x82" + encoded_length + b"\xff" * (4 + length)
    counter = FrameCounter()
    piece_size = max(piece_size, len(stream) // 1000)
    pieces = [stream[offset : offset + piece_size] for offset in range(0, len(stream), piece_size)]
    assert sum(map(counter.count_frames, pieces)) == len(lengths)


@pytest.mark.parametrize(("slice_count", "round_count"), [(1, 599), (256, 19)])
def test_honest_workers_are_never_throttled(tmp_path, monkeypatch, slice_count, round_count):
    """Two workers run rounds as fast as they can, and a third keeps falling behind. Then it restarts repeatedly."""
    (tmp_path / "sitecustomize.py").write_text(
        "from pullpush.server.coordinator import placement\n"
        "placement.MIN_SLICE_VALUES = placement.MAX_SLICE_VALUES = 1024\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    tensors = {"weight": np.zeros(1024 * slice_count, np.float32)}
    run = RunSettings(rounds=round_count, local_steps=10, quorum=2, deadline_seconds=0.001, snapshot_interval=4)
    algorithm = AlgorithmSettings(rule="mean")

    def train_worker(index, delay_seconds):
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=index) as worker:
            while worker.begin_round():
                time.sleep(delay_seconds)
                worker.parameters += 1
                worker.finish_round(10, 1.0)

    with start_array_cluster(tmp_path / "run", tensors, run, worker_count=3, algorithm=algorithm) as cluster:
        with ThreadPoolExecutor() as executor:
            list(executor.map(train_worker, range(3), [0, 0, 0.3]))
        for _ in range(JOIN_COUNT - 1):
            train_worker(2, 0)
        with pullpush.Client(cluster.config.path) as client:
            assert client.get_manifest().slice_count == slice_count
        for server in (COORDINATOR, AGGREGATOR):
            assert [read_messages(cluster, server, worker) for worker in range(3)] == [[], [], []]


@pytest.mark.parametrize(
    "head",
    [
        floods.format_upgrade(SUBSCRIBE_PATH).replace(b": ", b":"),
        floods.format_upgrade(SUBSCRIBE_PATH).replace(b"Host", b"Content-Length: 6\r\nHost"),
    ],
    ids=["no-optional-spaces", "body"],
)
def test_frame_that_starts_with_the_upgrade_closes_the_connection(cluster, worker, head):
    """SECURITY-1: the frame counter would start inside this ping, and take its payload for a length of 2^63."""

    async def send_frame_header():
        async with open_connection(cluster.config, worker, COORDINATOR) as (reader, writer):
            writer.write(head + b"\x89\x8a" + bytes(4))
            return await read_until_closed(reader)

    assert asyncio.run(send_frame_header()) == b""


def test_request_without_optional_spaces_is_served(cluster, worker):
    async def send_requests():
        async with open_connection(cluster.config, worker, COORDINATOR) as (reader, writer):
            writer.write(format_request("/unknown").replace(b": ", b":"))
            first_status, _ = await read_response(reader)
            writer.write(floods.format_upgrade(SUBSCRIBE_PATH).replace(b": ", b":"))
            return first_status, (await read_response(reader))[0]

    assert asyncio.run(send_requests()) == (409, 101)


@pytest.mark.parametrize("blob", ["0/" + "a" * 8160 + "/1e15", "0/" + "a" * 300 + "/0", "0/a/1e15"], ids=len)
def test_malformed_blob_path_is_not_forwarded_to_the_replicas(cluster, worker, blob):
    """SECURITY-4"""
    status, body = asyncio.run(send_request(cluster.config, worker, AGGREGATOR, f"/aggregate/{blob}"))
    assert (status, json.loads(body)[0]) == (409, "malformed")
