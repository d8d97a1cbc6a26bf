"""Two live processes never share a worker index unnoticed, and a restart or a reconnection is no duplicate."""

import asyncio
import contextlib

import numpy as np
import pytest
from aiohttp import WSCloseCode

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.protocol.subscription import RECLAIM_PATH, SUBSCRIBE_PATH
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from pullpush.worker.connection import Connection
from tests.server.test_run_failure import wait_for_leader_status

TENSORS = {"weight": np.zeros(512, np.float32)}
ROUND_COUNT = 20


@pytest.fixture
def config(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=ROUND_COUNT, local_steps=10)) as cluster:
        yield cluster.config


def train(worker):
    while worker.begin_round():
        worker.parameters += 1
        worker.finish_round(10, 1.0)
    return worker.verified_commit.round


def join_and_wait_for_error(config):
    with pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
        while True:
            worker.begin_round()


@contextlib.asynccontextmanager
async def open_abandoned_subscription(config):
    """Stands for a predecessor whose host lost power, or for a request that the network delayed."""
    transport = Transport(config, Identity("worker", "0"))
    try:
        async with transport.subscribe("coordinator-0", SUBSCRIBE_PATH) as websocket:
            yield websocket
    finally:
        await transport.close()


@pytest.mark.timeout(60)
def test_second_live_process_ends_and_the_first_finishes(config):
    with pullpush.ArrayWorker(TENSORS, config.path, index=0) as first:
        with pytest.raises(ConfigError, match=r"another live process, at 127\.0\.0\.1, is also worker 0"):
            join_and_wait_for_error(config)
        assert train(first) == ROUND_COUNT


@pytest.mark.timeout(60)
def test_at_most_one_of_four_simultaneous_processes_remains(config):
    async def run():
        workers = [Connection(config, 0) for _ in range(4)]
        waits = [asyncio.create_task(worker.wait_for_head(1)) for worker in workers]
        completions = asyncio.as_completed(waits)
        for _ in range(3):
            with pytest.raises(ConfigError, match="is also worker 0"):
                await next(completions)
        for worker in workers:
            await worker.transport.close()

    asyncio.run(run())


def test_restarted_worker_replaces_a_half_open_predecessor(config):
    def restart_and_train():
        with pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
            return train(worker)

    async def run():
        async with open_abandoned_subscription(config):
            return await asyncio.to_thread(restart_and_train)

    assert asyncio.run(run()) == ROUND_COUNT


def test_delayed_subscriptions_of_a_dead_process_end_no_worker(config):
    async def replace_subscription():
        async with open_abandoned_subscription(config) as websocket:
            async for _ in websocket:  # Until the worker has its subscription back.
                pass

    with pullpush.ArrayWorker(TENSORS, config.path, index=0) as worker:
        for _ in range(3):
            asyncio.run(replace_subscription())
        assert train(worker) == ROUND_COUNT


def test_standby_that_sees_two_processes_in_the_opposite_order_ends_neither(tmp_path):
    async def reclaim_subscription(config, standby):
        transport = Transport(config, Identity("worker", "0"))
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(transport.close)
            first = await stack.enter_async_context(transport.subscribe(standby, SUBSCRIBE_PATH))
            await first.receive()
            await stack.enter_async_context(transport.subscribe(standby, RECLAIM_PATH))
            async for _ in first:
                pass
            return first.close_code

    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1), use_etcd=True) as cluster,
        pullpush.Client(cluster.config.path, timeout_seconds=120) as client,
    ):
        client.get_head()
        leader = wait_for_leader_status(client).leader
        standby = next(server.name for server in cluster.config.get_servers("coordinator") if server.name != leader)
        assert asyncio.run(reclaim_subscription(cluster.config, standby)) == WSCloseCode.OK
