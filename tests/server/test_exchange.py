"""The leader's side of an exchange, against aggregators that are stubs."""

import asyncio
import contextlib
from types import SimpleNamespace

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


def create_exchange():
    return Exchange(SimpleNamespace(config=create_config()))


def run_exchange(exchange, results, on_error=pytest.fail, delay_seconds=0):
    """Runs one whose aggregators send `results` after the delay."""

    def send_plans(orders, on_result):
        assert orders == ORDERS
        for name, result in results:
            asyncio.get_running_loop().call_later(delay_seconds, on_result, name, result)

    asyncio.run(exchange.run(ORDERS, send_plans, on_error))


RESULTS = [(name, ReduceResult("a")) for name in NAMES]


def test_failed_aggregator_is_reported_without_waiting_for_the_others():
    failed_names = []
    with pytest.raises(UnavailableError, match="aggregator-2: no longer held"):
        run_exchange(create_exchange(), [(NAMES[1], ReduceResult("a", error="no longer held"))], failed_names.append)
    assert failed_names == NAMES[1:]


def test_stalled_exchange_times_out_and_pins_the_owners(monkeypatch):
    monkeypatch.setattr(exchange_module, "EXCHANGE_SLACK_SECONDS", 0.05)
    exchange = create_exchange()
    run_exchange(exchange, [(NAMES[0], ReduceResult("earlier", error="it was abandoned")), *RESULTS])
    assert not exchange.is_pinned
    with pytest.raises(UnavailableError, match="the exchange between sites took over"):
        run_exchange(exchange, [RESULTS[0], (NAMES[1], ReduceResult("earlier"))])
    exchange.record_failure(is_repeated=False)
    assert exchange.is_pinned


def test_exchange_that_takes_longer_than_the_long_timeout_completes_in_a_later_attempt(monkeypatch):
    monkeypatch.setattr(exchange_module, "LONG_TIMEOUT_SECONDS", 0.05)
    exchange = create_exchange()
    exchange.pin_owners()
    for _ in range(4):
        with contextlib.suppress(UnavailableError):
            run_exchange(exchange, RESULTS, lambda name: None, delay_seconds=0.3)
    run_exchange(exchange, RESULTS, delay_seconds=0.3)


def test_site_owns_slices_until_it_is_late_in_most_recent_exchanges():
    exchange = create_exchange()
    late = ReduceResult("a", {"aggregator-2": 0.1, "aggregator-4": 0.1, "aggregator-6": 5.0})
    slow_sites = []
    for result in (late, RESULTS[0][1], late, RESULTS[0][1]):
        run_exchange(exchange, [(NAMES[0], result), RESULTS[1]])
        slow_sites.append(exchange.slow_sites)
    assert slow_sites == [set(), set(), {"d"}, set()]
