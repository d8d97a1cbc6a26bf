"""Finds out whether a coordinator's address leads to another process. See journal/bugs/hang-15-same-name-host.md."""

import asyncio

from pullpush.concurrency import race
from pullpush.errors import UnavailableError
from pullpush.server.instance_lookup import check_reached_instance, read_instance_id, serve_instance_id
from pullpush.transport.service import Service

_PROBE_SECONDS = 2.0


class InstanceCheck:
    """Detects a replacement by its reply. No reply proves nothing: a host behind NAT may not reach its own address."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._instance_id = serve_instance_id(service)
        self._is_replaced = False
        self._replicas_problem: str | None = None
        self.is_probed = asyncio.Event()

    async def run(self) -> None:
        """Calls the coordinator's own address periodically, and has the replicas call it. Never returns."""
        await race(self._call_own_address(), self._ask_replicas())

    async def _call_own_address(self) -> None:
        while True:
            if instance_id := await read_instance_id(self._service.transport, self._service.name):
                self._is_replaced = instance_id != self._instance_id
            self.is_probed.set()
            await asyncio.sleep(_PROBE_SECONDS)

    async def _ask_replicas(self) -> None:
        transport = self._service.transport
        while True:
            try:
                await check_reached_instance(transport, self._service.spec, self._instance_id, transport.get_replicas())
                self._replicas_problem = None
            except UnavailableError as error:
                self._replicas_problem = str(error)
            await asyncio.sleep(_PROBE_SECONDS)

    def check_instance(self) -> None:
        """Raises UnavailableError if the last reply, to this process or to a replica, came from another process."""
        if self._is_replaced:
            spec = self._service.spec
            raise UnavailableError(f"another {spec.name} answers at {spec.host}:{spec.port}; stop this replaced host")
        if self._replicas_problem:
            raise UnavailableError(self._replicas_problem)
