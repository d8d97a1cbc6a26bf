"""The leader's watch of the servers, with a mock term."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from pullpush.concurrency import Signal, race
from pullpush.config import ServerSpec
from pullpush.protocol import routes
from pullpush.protocol.server_probes import ServerFindings
from pullpush.server.coordinator import server_watch
from pullpush.server.coordinator.exchange import Exchange

AGGREGATORS = {site: ServerSpec(name=site, role="aggregator", site=site, host=site, port=1) for site in "abc"}


def run_watch(is_done, call):
    """Runs a watch whose owners are pinned until `is_done(exchange)`, and returns whether they are still pinned."""

    async def fetch(*arguments):
        pass

    async def wait_until_done():
        while not is_done(collector.exchange):
            await asyncio.sleep(0)

    term = MagicMock()
    term.service.transport = SimpleNamespace(call=call, fetch=fetch)
    term.config.get_servers = lambda role: [spec for spec in AGGREGATORS.values() if spec.role == role]
    term.config.servers, term.run.head.next_deadline_seconds = AGGREGATORS, None
    collector = MagicMock(changed=Signal(), exchange=Exchange(term.service.transport), abandoned_count=0)
    collector.links.live, collector.links.avoided, collector.state.deadline_at = AGGREGATORS, {}, None
    collector.exchange.pin_owners()
    watch = server_watch.ServerWatch(term, collector, MagicMock(findings=ServerFindings()))
    asyncio.run(asyncio.wait_for(race(watch.run(), wait_until_done()), 30))
    return collector.exchange.is_pinned


@pytest.fixture(autouse=True)
def recheck_continuously(monkeypatch):
    monkeypatch.setattr(server_watch, "RECHECK_SECONDS", 0)


@pytest.mark.parametrize("unreachable_names", [set(), {"c"}])
def test_owners_stay_pinned_only_while_some_sites_do_not_reach_each_other(unreachable_names):
    sources = []

    async def call(source, route, names, **options):
        assert route is routes.PING_SERVERS
        sources.append(source)
        return unreachable_names if source == "b" else set()

    assert run_watch(lambda exchange: not exchange.is_pinned or len(sources) > 60, call) == bool(unreachable_names)


def test_unexpected_exception_is_logged_and_the_watch_continues(caplog):
    errors = [ZeroDivisionError()]

    async def call(*arguments, **options):
        if errors:
            raise errors.pop()
        return set()

    assert not run_watch(lambda exchange: not exchange.is_pinned, call)
    assert "ZeroDivisionError" in caplog.text
