"""What an aggregator lets a worker host do, with that host played by the test."""

import asyncio
import contextlib
import os

import msgspec
import pytest

from harness.sample_files import write_files
from pullpush.errors import RefusedError
from pullpush.shuffle import messages
from pullpush.shuffle.relay import MAX_FREE_ORDER_COUNT
from pullpush.shuffle.shard_index import MAX_SAMPLE_BYTES, decode_masks, encode_masks
from pullpush.transport.client import Transport
from pullpush.transport.credentials import get_host_identity
from tests.shuffle.fleet import create_samples, start_fleet


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with start_fleet(tmp_path_factory.mktemp("relay")) as fleet:
        fleet.write_samples(create_samples(40))
        yield fleet


@contextlib.asynccontextmanager
async def connect_host(fleet, host, server):
    """Yields a function that sends a request, one that returns the next order, and the ids of the shard indices."""
    transport = Transport(fleet.config, get_host_identity(host))

    async def receive_order():
        while True:
            message = msgspec.msgpack.decode(await websocket.receive_bytes(), type=messages.Inventory | messages.Order)
            if isinstance(message, messages.Order):
                return message

    async def send_request(route, *arguments, body=b""):
        return bytes(await transport.fetch(server, route.get_path(*arguments), body))

    try:
        async with transport.subscribe(server, messages.SUBSCRIBE.get_path(messages.SOURCE_ARGUMENT)) as websocket:
            inventory = msgspec.msgpack.decode(await websocket.receive_bytes(), type=messages.Inventory)
            yield send_request, receive_order, inventory.index_ids
    finally:
        await transport.close()


def test_host_is_limited_to_its_own_shard_and_one_record(fleet):
    async def check_limits():
        async with connect_host(fleet, "a1", fleet.config.get_servers("aggregator")[0].name) as (send, receive, ids):
            for route, arguments, body, reason in (
                (messages.CLEAR, (), b"", "forbidden"),
                (messages.STORE_INDEX, (0, ids[0]), b"", "forbidden"),
                (messages.INDEX, (2, ids[2]), b"", "unknown-worker"),
                (messages.FETCH, (2, ids[2], 0), b"\1", "unknown-worker"),
                (messages.RECORD, (2, ids[2]), encode_masks({}), "unknown-worker"),
                (messages.FETCH, (0, ids[1], 0), b"\1", "not-found"),
                (messages.FETCH, (0, ids[0], 3), b"\1", "malformed"),
                (messages.FETCH, (0, ids[0], 0), bytes(1000), "malformed"),
                (messages.DELIVER, ("token",), b"", "not-found"),
                (messages.RECORD, (0, ids[0]), b"\xc1", "malformed"),
                (messages.RECORD, (0, ids[0]), encode_masks({0: 0b1111111}), "incomplete"),
            ):
                with pytest.raises(RefusedError, match=reason):
                    await send(route, *arguments, body=body)
            for missing in ({0: 1}, {}):
                assert decode_masks(await send(messages.RECORD, 0, ids[0], body=encode_masks(missing))) == {0: 1}
            fetch = asyncio.create_task(send(messages.FETCH, 1, ids[1], 0, body=b"\1"))
            with pytest.raises(RefusedError, match="the delivery may have"):
                await send(messages.DELIVER, (await receive()).token, body=bytes(100))
            with pytest.raises(RefusedError, match="delivery of host a1 failed"):
                await fetch

    fleet.run_index()
    asyncio.run(check_limits())


def test_repeated_orders_are_served_at_the_rate_of_the_receivers_budget(tmp_path):
    """WRONG-1012. The budget of a1's two workers pays for eight such samples."""

    async def count_orders_until_throttled(fleet):
        server = fleet.config.get_servers("aggregator")[0].name
        log_path = fleet.config.resolve_path("logs", f"{server}.log")
        async with connect_host(fleet, "a1", server) as (send, receive, ids):
            for order_count in range(4 * MAX_FREE_ORDER_COUNT):
                fetch = asyncio.create_task(send(messages.FETCH, 0, ids[0], 0, body=b"\1"))
                token = (await receive()).token
                delivery = asyncio.create_task(send(messages.DELIVER, token, body=b"x"))
                while not fetch.done():
                    if "exceeded its budget of sent bytes" in log_path.read_text():
                        return order_count
                    await asyncio.sleep(0.01)
                assert (await fetch, await delivery)[0] == b"x"

    with start_fleet(tmp_path) as fleet:
        write_files(fleet.copy, {f"a1/class/{number}": b"" for number in range(4)})
        for path in fleet.copy.glob("a1/class/*"):
            os.truncate(path, MAX_SAMPLE_BYTES)
        for host in ("a2", "b1"):
            (fleet.copy / host).mkdir()
        fleet.run_index()
        assert MAX_FREE_ORDER_COUNT + 2 < asyncio.run(count_orders_until_throttled(fleet)) < 2 * MAX_FREE_ORDER_COUNT


def test_malformed_deliveries_write_nothing(fleet):
    async def deliver_junk(host, body):
        async with connect_host(fleet, host, fleet.config.get_servers("aggregator")[1].name) as (send, receive, _):
            await send(messages.DELIVER, (await receive()).token, body=body)

    async def play_hosts():
        await asyncio.gather(deliver_junk("a1", b"\xc1"), deliver_junk("a2", msgspec.msgpack.encode([b"../x"] * 30)))

    fleet.run_index()
    with fleet.start_shuffle("b1") as process:
        asyncio.run(play_hosts())
        assert "--max-missing allows 6" in process.stderr.readline()
    assert {entry["host"] for entry in fleet.read_missing()} == {"a1", "a2"}
    paths = list((fleet.directory / "outputs").rglob("*.jpg"))
    assert {path.parent.name for path in paths} == {"class-b1"} and len(paths) + len(fleet.read_missing()) == 30
