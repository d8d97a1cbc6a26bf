"""Claims a replica's name for this machine. `protocol/name_claims.py` explains why."""

from pullpush.errors import UnavailableError
from pullpush.protocol.name_claims import NameClaim, create_claim, is_superseded
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.server_list import ServerList
from pullpush.server.instance_lookup import check_reached_instance, serve_instance_id, serve_instance_lookup
from pullpush.server.replica.peer_discovery import exchange_lists_once
from pullpush.server.replica.readiness_proofs import can_confirm_claim, describe_wait
from pullpush.transport.service import Service


class NameClaimant:
    """Makes a claim, and sends it to the peers until their statuses have it."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._instance_id = serve_instance_id(service)
        self._pending_claim: NameClaim | None = None
        self.problem: str | None = None
        """The error of the last `obtain_claim`, or None if it had none."""
        serve_instance_lookup(service)

    async def obtain_claim(self, view: ReplicaView, *, is_resumed: bool) -> NameClaim | None:
        """Returns a claim that every replica of `view` knew when it answered, or None if that needs another view.

        So `view` has each write that those replicas acknowledged beside an earlier holder of the name. Raises
        UnavailableError if too few replicas answer, unless `is_resumed`, or if they do not reach this machine.
        """
        try:
            claim = await self._announce_claim(view, is_resumed)
        except UnavailableError as error:
            self.problem = str(error)
            raise
        self.problem = None
        return claim

    async def _announce_claim(self, view: ReplicaView, is_resumed: bool) -> NameClaim | None:
        service, known_servers = self._service, self._service.transport.known_servers
        if not (is_resumed or can_confirm_claim(view, service.name)):
            raise UnavailableError(describe_wait(view))
        peers = {name: status for name, status in view.current_statuses.items() if name != service.name}
        claim = self._pending_claim
        if claim is None or is_superseded(claim, known_servers.server_list.claims):
            is_takeover = not is_resumed and any(other.name == service.name for other in view.server_list.claims)
            await check_reached_instance(
                service.transport, service.spec, self._instance_id, peers, is_takeover=is_takeover
            )
            known = known_servers.server_list
            claim = create_claim(service.name, known.resolve_entry(service.spec).revision, known.claims)
            self._pending_claim = claim
            known_servers.learn_list(ServerList(authority=known.authority, claims=(claim,)))
        if names := [name for name, status in peers.items() if claim not in status.server_list.claims]:
            await exchange_lists_once(service, names)
            return None
        return claim
