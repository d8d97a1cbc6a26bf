"""The leader's side of an exchange, against aggregators that are stubs."""

import asyncio

import pytest

from pullpush.errors import UnavailableError
from pullpush.protocol.messages import ReducePlan, ReduceResult
from pullpush.server.coordinator import exchange as exchange_module
from pullpush.server.coordinator.exchange import Exchange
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


class StubLinks:
    """Writes to the last aggregator slowly."""

    def __init__(self):
        self.events = []
        self.exchange = Exchange(create_config, self.send_plans)

    async def send_plans(self, name, plans):
        await asyncio.sleep(0.05 * (name == NAMES[-1]))
        self.events += [(name, plan) for plan in plans]

    def add_results(self, attempt="a", **fields):
        for name in NAMES:
            self.exchange.add_result(name, ReduceResult(attempt, 0, **fields))


def test_on_sent_follows_the_last_order_and_precedes_the_results():
    links = StubLinks()

    def on_sent():
        links.events.append("sent")
        links.add_results()

    asyncio.run(asyncio.wait_for(links.exchange.run(ORDERS, on_sent, pytest.fail), 60))
    assert links.events == [*ORDERS, "sent"]


def test_failed_result_ends_the_exchange_and_names_its_aggregator():
    links = StubLinks()
    failed_names = []

    def on_sent():
        links.exchange.add_result(NAMES[1], ReduceResult("a", 0, error="contributions are no longer held"))

    with pytest.raises(UnavailableError, match="aggregator-2: contributions are no longer held"):
        asyncio.run(asyncio.wait_for(links.exchange.run(ORDERS, on_sent, failed_names.append), 60))
    assert failed_names == [NAMES[1]]


def test_exchange_with_only_an_earlier_attempts_results_times_out_and_pins_the_owners(monkeypatch):
    monkeypatch.setattr(exchange_module, "EXCHANGE_SLACK_SECONDS", 0.05)
    links = StubLinks()
    exchange = links.exchange

    async def run():
        await exchange.run(ORDERS, links.add_results, pytest.fail)
        assert not exchange.is_pinned
        with pytest.raises(UnavailableError, match="the exchange between sites took over"):
            await exchange.run(ORDERS, lambda: links.add_results("earlier"), pytest.fail)

    asyncio.run(run())
    exchange.record_failure(is_repeated=False)
    assert exchange.is_pinned


def test_site_is_slow_only_while_most_recent_exchanges_were_late():
    links = StubLinks()
    sources = {server.name: server.site for server in create_config().get_servers("aggregator")}

    async def list_slow_sites(site_d_seconds):
        arrival_seconds = {name: site_d_seconds if site == "d" else 0.1 for name, site in sources.items()}
        await links.exchange.run(ORDERS, lambda: links.add_results(arrival_seconds=arrival_seconds), pytest.fail)
        return links.exchange.slow_sites

    async def run():
        return [await list_slow_sites(seconds) for seconds in (1.0, 0.1, 0.1, 1.0, 1.0, 0.1, 0.1)]

    assert asyncio.run(run()) == [set(), set(), set(), set(), {"d"}, {"d"}, set()]
