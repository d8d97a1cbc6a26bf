"""HANG-2: lookups that get no answer do not delay connections to other hosts."""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections import Counter

import pytest

from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.transport.etcd_client import EtcdClient
from pullpush.transport.resolver import HostResolver


class FakeNameServer:
    """Answers the names in `addresses` at once. The lookup of another blocks until `released`, and then fails."""

    def __init__(self):
        self.addresses = {}
        self.lookup_counts = Counter()
        self.released = threading.Event()

    def getaddrinfo(self, host, *_, **__):
        self.lookup_counts[host] += 1
        if host not in self.addresses:
            self.released.wait()
        if host not in self.addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (self.addresses[host], 0))]


@pytest.fixture
def name_server(monkeypatch):
    server = FakeNameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.getaddrinfo)
    yield server
    server.released.set()


async def resolve_address(resolver, host, port=7400):
    async with asyncio.timeout(30):
        (entry,) = await resolver.resolve(host, port)
    return entry["host"], entry["port"]


def test_unanswered_lookups_delay_no_other_host(name_server):
    async def run_lookups():
        resolver = HostResolver()
        name_server.addresses["healthy.invalid"] = "127.0.0.2"
        lost_hosts = [f"lost-{index}.invalid" for index in range(40)]
        tasks = [asyncio.create_task(resolver.resolve(host, port)) for host in lost_hosts for port in (1, 2, 3)]
        await asyncio.sleep(0)
        assert await resolve_address(resolver, "healthy.invalid") == ("127.0.0.2", 7400)
        tasks.pop().cancel()
        name_server.released.set()
        assert {type(error) for error in await asyncio.gather(*tasks, return_exceptions=True)} == {socket.gaierror}
        assert {name_server.lookup_counts[host] for host in lost_hosts} == {1}

    asyncio.run(run_lookups())


def test_previous_address_is_used_until_the_name_server_answers(name_server):
    async def run_lookups():
        resolver = HostResolver()
        name_server.addresses["moved.invalid"] = "127.0.0.2"
        await resolve_address(resolver, "moved.invalid")
        name_server.addresses.clear()
        assert await resolve_address(resolver, "moved.invalid", 1) == ("127.0.0.2", 1)
        name_server.addresses["moved.invalid"] = "127.0.0.3"
        name_server.released.set()
        async with asyncio.timeout(30):
            while await resolve_address(resolver, "moved.invalid") != ("127.0.0.3", 7400):
                await asyncio.sleep(0.01)

    asyncio.run(run_lookups())


def test_etcd_request_times_out_during_a_lookup(name_server):
    async def post_request(resolver):
        member = ServerSpec(name="etcd-0", role="etcd", site="a", host="slow.invalid", port=port)
        async with asyncio.timeout(30), contextlib.aclosing(EtcdClient(context, 0.2, resolver)) as client:
            await client.post(member, port, "/", b"")

    context, resolver = ssl.create_default_context(), HostResolver()
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        port = closed_socket.getsockname()[1]
        with pytest.raises(UnavailableError, match=r"etcd-0 is unreachable: .*timeout"):
            asyncio.run(post_request(resolver))
        name_server.addresses["slow.invalid"] = "127.0.0.1"
        name_server.released.set()
        with pytest.raises(UnavailableError, match=r"Connect(ion)? (call failed|refused)"):
            asyncio.run(post_request(resolver))
