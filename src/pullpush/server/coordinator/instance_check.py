"""Finds out whether a coordinator's address leads to another process. See journal/bugs/hang-15-same-name-host.md."""

import asyncio
import contextlib
import secrets

from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.transport.service import Call, Service

_PROBE_SECONDS = 2.0


class InstanceCheck:
    """Detects a replacement by its reply. No reply proves nothing: a host behind NAT may not reach its own address."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._instance_id = secrets.token_hex(16)
        self._is_replaced = False
        self.is_probed = asyncio.Event()
        service.add_message_route(routes.INSTANCE_ID, self._handle_instance_id)

    async def run(self) -> None:
        """Calls the coordinator's own address periodically. Never returns."""
        while True:
            with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
                async with asyncio.timeout(_PROBE_SECONDS):
                    instance_id = await self._service.transport.call(self._service.name, routes.INSTANCE_ID, None)
                self._is_replaced = instance_id != self._instance_id
            self.is_probed.set()
            await asyncio.sleep(_PROBE_SECONDS)

    def check_instance(self) -> None:
        """Raises UnavailableError if the last reply came from another process."""
        if self._is_replaced:
            spec = self._service.spec
            raise UnavailableError(f"another {spec.name} answers at {spec.host}:{spec.port}; stop this replaced host")

    async def _handle_instance_id(self, call: Call, _: None) -> str:
        return self._instance_id
