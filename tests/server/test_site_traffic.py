"""What keeps the traffic between the sites small."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush.config import RunSettings
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import PrepareReply, ReplicaStatus, RuleStateRequest, StateDelta
from pullpush.protocol.records import AttemptId, SealedContribution
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.rule_state import RuleState
from pullpush.server.coordinator.state_sender import MIN_RELAYED_BYTES, StateSender
from pullpush.storage.replica_source import ReplicaSource
from tests.cli.test_stale_servers import wait_for_leader
from tests.server.test_aggregator_links import open_transport
from tests.server.test_history_order import RECORDS
from tests.server.test_residuals import NAMES, run_on_sites


def test_polled_status_does_not_repeat_its_record(tmp_path):
    sealed = tuple(SealedContribution(worker, 500, worker / 7, 1.0, f"{hash((worker,)):x}") for worker in range(4096))
    statuses = [ReplicaStatus(replace(RECORDS[1], sealed=sealed), True, None, free_bytes) for free_bytes in range(6)]
    sizes = []

    async def run(sites):
        async def get_status(call, index):
            return statuses[index]

        sites.services[0].add_message_route(routes.REPLICA_STATUS, get_status)
        async with open_transport(sites.services[0].config) as first, open_transport(first.config) as second:
            send_request = first.request

            @contextlib.asynccontextmanager
            async def record_size(*arguments, **options):
                async with send_request(*arguments, **options) as response:
                    sizes.append(response.content_length)
                    yield response

            first.request = record_size
            # `second` has the same certificate, so its call replaces the base that the server keeps.
            for index, transport in enumerate([first, first, second, first, first, second]):
                assert await transport.call(NAMES[0], routes.REPLICA_STATUS, index) == statuses[index]

    run_on_sites(tmp_path / "run", run)
    assert [size < 1000 for size in sizes] == [False, True, False, True]


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        (None, ["b", "b"]),
        ("small delta", ["delta", "delta"]),
        ("frozen source", ["delta", "delta"]),
        ("lost source", ["delta", "delta"]),
        ("cut link", ["b", "delta", "delta"]),
    ],
)
def test_replica_outside_the_majority_fetches_the_delta_from_a_peer_unless_that_fails(fault, expected):
    """Each replica has the name of its site, and the leader is in site a. There are two attempts."""
    delta = StateDelta(bytes(MIN_RELAYED_BYTES - (fault == "small delta")))
    contents = []

    async def run():
        async def call(name, route, request, idle_seconds):
            if (name, fault) == ("b", "frozen source"):
                await asyncio.Future()
            await asyncio.sleep(0.01 * (name == "b"))
            if (name, fault) == ("b", "lost source"):
                raise UnavailableError("b is unreachable")
            if (name, route) == ("c", routes.PREPARE_FILTER):
                contents.append("delta" if request.rule_state == delta else request.rule_state)
                if (request.rule_state, fault) == ("b", "cut link"):
                    raise UnavailableError("c cannot reach b")
                is_stored.set()
            return PrepareReply("hash")

        specs = [SimpleNamespace(name=name, site=name) for name in "abc"]
        service = SimpleNamespace(transport=SimpleNamespace(call=call), spec=specs[0])
        term = mock.Mock(service=service, replicas=ReplicaGroup(service.transport))
        term.config.get_servers.return_value = specs
        for _ in range(2):
            is_stored = asyncio.Event()
            term.replicas.last_majority = {"a", "b"}
            term.replicas.delta_seconds = {"b": 0.01 if fault == "frozen source" else 1000}
            state = RuleState(AttemptId(2, "attempt"), np.zeros(0, np.uint8), delta)
            sender = StateSender(term, asyncio.create_task(asyncio.sleep(0, state)))
            await term.replicas.call_majority(ReplicaSets.from_names("abc"), routes.PREPARE, str, sender.send_state)
            await is_stored.wait()
            await asyncio.wait(term.replicas._calls["c"])

    asyncio.run(run())
    assert contents == expected


def test_replica_stores_the_delta_that_it_fetches_from_a_peer(tmp_path):
    async def relay_state(config):
        async with open_transport(config) as transport:
            source = ReplicaSource(transport)
            async with asyncio.timeout(60):
                view = await source.read_view(0)
                while sum(status.head_round == 0 for status in view.ready.values()) < 3:
                    await asyncio.sleep(0.1)
                    view = await source.read_view(0)

            async def send_request(name, content):
                request = RuleStateRequest(view.newest_head, "attempt", content, view.promised)
                await transport.call(name, routes.PREPARE_FILTER, request)

            with pytest.raises(RefusedError, match="no delta of attempt"):
                await send_request("replica-1", "replica-0")
            await send_request("replica-0", StateDelta(b"state"))
            await send_request("replica-1", "replica-0")
            return await transport.fetch("replica-1", routes.FILTER.get_path(1, "attempt", 0))

    with start_array_cluster(tmp_path, {"weight": np.zeros(4, np.float32)}, RunSettings(rounds=3)) as cluster:
        wait_for_leader(cluster, lambda status: status.head)
        assert asyncio.run(relay_state(cluster.config)).tobytes() == b"state"
