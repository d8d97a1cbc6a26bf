"""Name resolution in which an unanswered lookup delays no other lookup.

See journal/bugs/hang-2-unanswered-lookups.md.
"""

import asyncio
import concurrent.futures
import socket
import threading

from aiohttp.abc import AbstractResolver, ResolveResult

_REFRESH_TIMEOUT_SECONDS = 0.2
"""How long a connection waits for a lookup if the host's previous addresses are known."""

_Addresses = list[tuple[socket.AddressFamily, str]]


def _look_up_host(host: str, result: concurrent.futures.Future[_Addresses]) -> None:
    try:
        entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM, flags=socket.AI_ADDRCONFIG)
        # getnameinfo keeps the scope of a link-local IPv6 address.
        result.set_result([(entry[0], socket.getnameinfo(entry[4], socket.NI_NUMERICHOST)[0]) for entry in entries])
    except Exception as error:
        result.set_exception(error)


class HostResolver(AbstractResolver):
    """Runs at most one lookup per host, each on its own thread. uvloop's resolver runs only two lookups at a time."""

    def __init__(self) -> None:
        self._lookups: dict[str, concurrent.futures.Future[_Addresses]] = {}
        self._addresses: dict[str, _Addresses] = {}

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        """Returns the addresses of every family, or the previous addresses if the lookup fails or is slow."""
        lookup = self._start_lookup(host)
        try:
            async with asyncio.timeout(_REFRESH_TIMEOUT_SECONDS if host in self._addresses else None):
                self._addresses[host] = await asyncio.wrap_future(lookup)
        except OSError:
            if host not in self._addresses:
                raise
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=address, port=port, family=address_family, proto=0, flags=flags)
            for address_family, address in self._addresses[host]
        ]

    async def close(self) -> None:
        """Does nothing: a lookup cannot be interrupted, and its daemon thread ends with it."""

    def _start_lookup(self, host: str) -> concurrent.futures.Future[_Addresses]:
        if previous := self._lookups.get(host):
            if not previous.done():
                return previous
            if previous.exception() is None:  # The lookup may have ended after its callers' timeout.
                self._addresses[host] = previous.result()
        lookup: concurrent.futures.Future[_Addresses] = concurrent.futures.Future()
        lookup.set_running_or_notify_cancel()  # One caller's cancellation must not cancel it for the others.
        threading.Thread(target=_look_up_host, args=(host, lookup), name=f"resolve {host}", daemon=True).start()
        self._lookups[host] = lookup
        return lookup
