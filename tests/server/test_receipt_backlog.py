"""Receipts that wait for a slow link still count in their round."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import msgspec

from pullpush.concurrency import race
from pullpush.protocol.messages import AggregatorReport, Receipt
from pullpush.server.aggregator.leader_link import MAX_BATCH_BYTES, LeaderLink
from pullpush.server.coordinator.collector import Collector
from pullpush.transport.fragments import FragmentedSocket
from tests.server.builders import create_header
from tests.server.test_aggregator_links import LoopbackSocket


def test_report_says_whether_receipts_remain():
    receipts = [Receipt(worker, 0, worker, create_header(), bytes(MAX_BATCH_BYTES), b"", b"") for worker in range(2)]

    async def run():
        async def read_reports():
            return [msgspec.msgpack.decode(await socket.receive_message(), type=AggregatorReport) for _ in range(3)]

        socket = FragmentedSocket(LoopbackSocket())
        return await race(read_reports(), LeaderLink("first", receipts).send_reports(socket, None))

    assert [(len(report.receipts), report.has_backlog) for report in asyncio.run(run())] == [(0, 1), (1, 1), (1, 0)]


def test_seal_waits_for_receipts_in_transit_for_up_to_a_second_deadline():
    now = time.monotonic()
    collector = mock.Mock(_backlogged=set(), opened_at=now - 1000, links=SimpleNamespace(live={"aggregator-0": ""}))

    def describe_backlog(name, has_backlog, deadline_at=now):
        collector.state.deadline_at = deadline_at
        Collector._add_report(collector, name, AggregatorReport("", has_backlog=has_backlog))
        return Collector._describe_backlog(collector)

    assert not describe_backlog("lost", True)
    assert describe_backlog("aggregator-0", True) == "receiving the receipts of aggregator-0"
    assert not describe_backlog("aggregator-0", True, now - 501)
    assert not describe_backlog("aggregator-0", False)
