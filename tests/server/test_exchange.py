"""The leader's side of an exchange, against aggregators that are stubs."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from pullpush.errors import UnavailableError
from pullpush.protocol.messages import ReducePlan
from pullpush.server.coordinator import exchange as exchange_module
from pullpush.server.coordinator.exchange import Exchange
from pullpush.transport.streams import iterate_chunks
from tests.server.builders import create_config

NAMES = ["aggregator-0", "aggregator-2"]
PLAN = ReducePlan(
    round=1,
    attempt="a",
    slice_index=0,
    owner=NAMES[0],
    sources=NAMES,
    contributor_count=2,
    byzantine_count=0,
    tokens=[7],
    weights=b"",
)
ORDERS = [(name, PLAN) for name in NAMES]


class StubTransport:
    """Connects to the last aggregator slowly, and replies once `may_reply` is set."""

    def __init__(self):
        self.config = create_config()
        self.events = []
        self.may_reply = asyncio.Event()

    @contextlib.asynccontextmanager
    async def request(self, name, path, body, idle_seconds):
        async def read_reply():
            await self.may_reply.wait()
            return msgspec.msgpack.encode({})

        await asyncio.sleep(0.05 * (name == NAMES[-1]))
        async for chunk in iterate_chunks(body):
            self.events.append((name, msgspec.msgpack.decode(chunk, type=ReducePlan)))
        yield SimpleNamespace(read=read_reply)


def test_on_sent_follows_the_last_order_and_precedes_the_replies():
    transport = StubTransport()

    def on_sent():
        transport.events.append("sent")
        transport.may_reply.set()

    asyncio.run(asyncio.wait_for(Exchange(transport).run(ORDERS, on_sent, pytest.fail), 60))
    assert transport.events == [*ORDERS, "sent"]


def test_stalled_exchange_times_out_and_pins_the_owners(monkeypatch):
    monkeypatch.setattr(exchange_module, "EXCHANGE_SLACK_SECONDS", 0.05)
    transport = StubTransport()
    exchange = Exchange(transport)

    async def run():
        await exchange.run(ORDERS, transport.may_reply.set, pytest.fail)
        assert not exchange.is_pinned
        transport.may_reply.clear()
        with pytest.raises(UnavailableError, match="the exchange between sites took over"):
            await exchange.run(ORDERS, lambda: None, pytest.fail)

    asyncio.run(run())
    exchange.record_failure(is_repeated=False)
    assert exchange.is_pinned


def test_exchange_that_takes_longer_than_the_idle_timeout_completes_in_a_later_attempt(monkeypatch):
    monkeypatch.setattr(exchange_module, "REDUCE_IDLE_SECONDS", 0.05)

    class SlowTransport(StubTransport):
        @contextlib.asynccontextmanager
        async def request(self, name, path, body, idle_seconds):
            if idle_seconds < 0.3:
                await asyncio.sleep(idle_seconds)
                raise UnavailableError(f"{name} is unreachable: Timeout on reading data from socket")
            async with super().request(name, path, body, idle_seconds) as reply:
                yield reply

    transport = SlowTransport()
    exchange = Exchange(transport)
    exchange.pin_owners()

    async def run_attempts():
        for _ in range(5):
            with contextlib.suppress(UnavailableError):
                return await exchange.run(ORDERS, transport.may_reply.set, lambda name: None)

    asyncio.run(run_attempts())
    assert transport.events == ORDERS
