"""The requests with which launchers report their hosts, and the operator revokes hosts."""

from collections.abc import Awaitable, Callable

from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import Assignment
from pullpush.protocol.server_list import TaggedRevocation
from pullpush.server.coordinator.leader import Leader
from pullpush.server.coordinator.revocation_tags import is_tag_valid
from pullpush.transport.service import Call, Service


class RosterRequests:
    """Serves the roster routes. `get_leader` and `confirm_leadership` raise UnavailableError unless `service` leads."""

    def __init__(
        self, service: Service, get_leader: Callable[[], Leader], confirm_leadership: Callable[[], Awaitable[None]]
    ) -> None:
        self._service = service
        self._get_leader = get_leader
        self._confirm_leadership = confirm_leadership
        service.add_message_route(routes.HOST_REPORT, self._handle_host_report)
        service.add_message_route(routes.REVOKE, self._handle_revoke)
        service.add_message_route(routes.RETURN_REVOCATION, self._handle_return_revocation)

    async def _handle_host_report(self, call: Call, bitmap: bytes) -> Assignment | None:
        keeper = self._get_leader().roster_keeper
        hosts = [self._service.get_host(call)] if call.peer.role == "worker" else self._service.roster.all_hosts
        return keeper.add_report(hosts, int.from_bytes(bitmap))

    async def _handle_return_revocation(self, call: Call, revocation: TaggedRevocation) -> bool:
        if is_valid := is_tag_valid(self._service.config, revocation):
            self._service.transport.known_servers.add_revocations([revocation])
        return is_valid

    async def _handle_revoke(self, call: Call, hosts: set[str]) -> bool:
        leader = self._get_leader()
        try:
            await leader.roster_keeper.revoke_hosts(hosts)
        except RefusedError:
            await self._confirm_leadership()  # A successor may have more workers or a lower quorum.
            raise
        if not await leader.term.log.is_leading(leader.term.epoch):
            raise UnavailableError("a successor leads, and may have read the revoked hosts before this revocation")
        return True
