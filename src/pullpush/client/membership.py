"""The operator's reads and changes of the committed membership.

RefusedError means that nothing has changed. After UnavailableError the change may or may not take effect.
"""

from collections.abc import Callable

from pullpush.client.operations import call_leader
from pullpush.errors import RefusedError
from pullpush.protocol import routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import MembershipChange
from pullpush.protocol.server_list import ServerList
from pullpush.transport.client import Transport

CHANGE_TIMEOUT_SECONDS = 15.0
"""The leader first waits for every replica's status, and then for two passes over a majority's disks."""


async def read_membership(transport: Transport) -> Membership:
    """Returns the current membership. The read is linearizable."""
    return await call_leader(transport, routes.MEMBERSHIP, None, CHANGE_TIMEOUT_SECONDS)


async def read_provisional_membership(transport: Transport) -> Membership:
    """Returns the membership on which to base a write. It works while a second replica host is down."""
    return await call_leader(transport, routes.PROVISIONAL_MEMBERSHIP, None, CHANGE_TIMEOUT_SECONDS)


async def swap_membership(transport: Transport, change: MembershipChange) -> Membership:
    """Commits `change` and returns the new membership. Raises RefusedError("outdated") if the version has changed."""
    membership = await call_leader(transport, routes.CHANGE_MEMBERSHIP, change, CHANGE_TIMEOUT_SECONDS)
    transport.known_servers.learn_list(ServerList.from_membership(membership))
    return membership


async def change_membership(transport: Transport, change: Callable[[Membership], Membership]) -> Membership:
    """Commits `change(membership)`, and computes it again whenever another change came first."""
    while True:
        membership = await read_provisional_membership(transport)
        try:
            return await swap_membership(transport, MembershipChange(membership.version, change(membership)))
        except RefusedError as error:
            if error.reason != "outdated":
                raise
