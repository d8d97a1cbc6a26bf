"""What a witness reports about a target whose host exchanges data with workers."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol.server_probes import ProbeOrder, WorkerTraffic
from pullpush.server.link_meter import LinkMeter

SERVERS = {
    name: ServerSpec(name=name, role=name.partition("-")[0], site="a", host=name[-1], port=1)
    for name in ("coordinator-0", "aggregator-0", "aggregator-1")
}


@pytest.mark.parametrize(
    ("worker_rates", "expected"),
    [
        ({"coordinator-0": 1e3, "aggregator-0": 1e6, "aggregator-1": 1e9}, 1e6 + 1e3),
        ({"coordinator-0": 1e3, "aggregator-0": -1e6}, 1e3),  # The aggregator has restarted.
        ({"coordinator-0": 1e3}, 1e3),  # It is down.
    ],
)
def test_probe_includes_the_worker_traffic_of_all_servers_on_the_host(worker_rates, expected):
    clock = itertools.count()

    async def call(name, *arguments, **options):
        if name not in worker_rates:
            raise UnavailableError(name)
        now = next(clock)
        return WorkerTraffic(int(worker_rates[name] * now), now, 0)

    async def fetch(*arguments):
        pass

    config = SimpleNamespace(get_servers=lambda role: [spec for spec in SERVERS.values() if spec.role == role])
    transport = SimpleNamespace(config=config, get_server=SERVERS.get, call=call, fetch=fetch)
    service = Mock(transport=transport)
    service.spec = SERVERS["aggregator-1"]
    meter = LinkMeter(service)
    result = asyncio.run(meter._handle_probe_server(None, ProbeOrder("coordinator-0", 1)))
    assert result.rate - result.echo_rate == pytest.approx(expected, abs=1)
    assert result.witness_worker_rate == pytest.approx(worker_rates.get("aggregator-1", 0))
