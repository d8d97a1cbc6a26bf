"""A lost host is told from a busy process by whether its kernel answers."""

import asyncio
import contextlib
import socket
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pullpush.config import ServerSpec
from pullpush.server.commit_log.lease_backoff import LeaseBackoff
from pullpush.server.coordinator.host_loss import find_lost_workers, is_host_answering, wait_for_host_loss
from pullpush.server.coordinator.peer_watch import PeerWatch
from pullpush.server.coordinator.placement import place_slices
from tests.server.builders import create_config, create_slicing, list_live_aggregators


@pytest.fixture
def listener():
    """It accepts no connection, like a stopped process."""
    with socket.create_server(("127.0.0.1", 0), backlog=64) as listener:
        yield listener


@pytest.fixture
def server(listener):
    return ServerSpec(name="server", role="aggregator", site="a", host="127.0.0.1", port=listener.getsockname()[1])


@contextlib.contextmanager
def drop_connection_attempts(listener):
    """Linux answers no SYN while the backlog is full."""
    listener.listen(0)
    with socket.create_connection(listener.getsockname()):
        yield


def test_host_of_a_stopped_or_killed_process_answers(listener, server):
    assert asyncio.run(is_host_answering(server))
    assert asyncio.run(is_host_answering(replace(server, host="localhost")))
    listener.close()
    assert asyncio.run(is_host_answering(server))


def test_stall_of_the_caller_is_no_loss(server):
    async def check_with_stalls():
        task = asyncio.create_task(is_host_answering(server))
        for _ in range(8):
            await asyncio.sleep(0)
            time.sleep(0.25)
        return await task

    assert asyncio.run(check_with_stalls())


def test_silent_host_is_lost_unless_its_server_still_sends_or_it_is_the_own_host(listener, server):
    with drop_connection_attempts(listener):
        asyncio.run(asyncio.wait_for(wait_for_host_loss(server, "other", lambda: 0), 60))
        for own_host, get_due_at in (("other", lambda: time.monotonic() // 0.3 * 0.3), (server.host, lambda: 0)):
            with pytest.raises(TimeoutError):
                asyncio.run(asyncio.wait_for(wait_for_host_loss(server, own_host, get_due_at), 1.5))


def test_new_leader_moves_only_the_slices_of_a_lost_aggregator():
    config, slicing = create_config(aggregators_per_site=4), create_slicing(slice_count=4)
    live = list_live_aggregators(config)
    previous = place_slices(config, slicing, live)
    del live["aggregator-0"]
    placement = place_slices(config, slicing, live)
    for site, names in previous.sites.items():
        assert {old for old, new in zip(names, placement.sites[site], strict=True) if old != new} <= {"aggregator-0"}
    assert "aggregator-0" not in placement.sites["a"]


def test_standby_finds_the_lost_hosts_of_the_leaders_site(listener, server):
    async def call(*arguments):
        await asyncio.Future()

    async def watch_peers():
        watch = PeerWatch(SimpleNamespace(config=config, call=call, fetch=call), "own", LeaseBackoff())
        task = asyncio.create_task(watch.run())
        assert await watch.changed.wait_until(lambda: watch.lost_hosts, 30)
        task.cancel()
        return watch.lost_hosts

    specs = [
        replace(server, name="own", role="coordinator", host="127.0.0.3", site="b"),
        replace(server, name="leader", role="coordinator", site="a"),
        replace(server, name="silent", role="aggregator", host="localhost", site="a"),
        replace(server, name="refusing", role="aggregator", host="127.0.0.2", site="a"),
    ]
    config = SimpleNamespace(servers={spec.name: spec for spec in specs}, document=SimpleNamespace(workers=()))
    config.get_servers = lambda role: [spec for spec in specs if spec.role == role]
    with drop_connection_attempts(listener):
        assert asyncio.run(watch_peers()) == {"leader": {"127.0.0.1", "localhost"}}


@pytest.mark.parametrize(("is_frozen", "expected"), [(True, {"leader": {"127.0.0.1"}}), (False, {})])
def test_standby_tells_a_frozen_host_from_a_stopped_leader(listener, server, is_frozen, expected):
    listener.listen(1024)  # With a full backlog, the host would count as lost.

    async def call(*arguments):
        await asyncio.Future()

    async def fetch(*arguments):
        if is_frozen:
            await asyncio.Future()

    async def watch_peers():
        watch = PeerWatch(SimpleNamespace(config=config, call=call, fetch=fetch), "own", LeaseBackoff())
        task = asyncio.create_task(watch.run())
        assert await watch.changed.wait_until(lambda: watch.suspects and watch.lost_hosts == expected, 30)
        task.cancel()

    specs = [
        replace(server, name="own", role="coordinator", host="127.0.0.3", site="b"),
        replace(server, name="leader", role="coordinator"),
        server,
    ]
    config = SimpleNamespace(servers={spec.name: spec for spec in specs}, document=SimpleNamespace(workers=()))
    config.get_servers = lambda role: [spec for spec in specs if spec.role == role]
    asyncio.run(watch_peers())


@pytest.mark.parametrize(("lost_hosts", "expected"), [({"a1", "a2"}, {0, 2}), ({"a1"}, set()), ({"b1"}, set())])
def test_workers_are_lost_only_with_all_of_several_server_hosts_of_their_site(lost_hosts, expected):
    specs = [SimpleNamespace(host=host, site=host[0]) for host in ("a1", "a2", "b1")]
    config = SimpleNamespace(get_servers=lambda role: specs, worker_sites=["a", "b", "a"])
    assert find_lost_workers(config, lost_hosts) == expected
