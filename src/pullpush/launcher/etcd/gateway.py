"""A blocking interface to `EtcdClient`, for the code that manages etcd's membership."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

from pullpush.config import Config, ServerSpec
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.server.commit_log.etcd_keys import LOG_ID_KEY, decode_log_id
from pullpush.transport.credentials import ETCD_CLIENT, Identity, create_tls_context
from pullpush.transport.etcd_client import EtcdClient
from pullpush.transport.resolver import HostResolver

TIMEOUT_SECONDS = 3.0

_Result = TypeVar("_Result")


class ClusterIdentity(NamedTuple):
    """The cluster in which a member has a quorum."""

    cluster_id: str
    registered_id: LogId


class EtcdGateway:
    """Blocking calls to etcd.

    Each opens a connection, since a port alternates between etcd and the rendezvous server.
    """

    def __init__(self, config: Config, identity: Identity = ETCD_CLIENT) -> None:
        self._context = create_tls_context(config, identity)
        self._resolver = HostResolver()

    def post(self, member: ServerSpec, port: int | None, path: str, body: bytes) -> tuple[int, bytes]:
        """See `EtcdClient.post`."""
        return self._run_request(lambda client: client.post(member, port, path, body))

    def call(self, member: ServerSpec, path: str, request: Mapping[str, object]) -> dict[str, Any]:
        """See `EtcdClient.call`."""
        return self._run_request(lambda client: client.call(member, path, request))

    def list_members(self, member: ServerSpec) -> list[dict[str, Any]]:
        """Returns the voters and the learners that `member` knows."""
        members: list[dict[str, Any]] = self.call(member, "cluster/member/list", {})["members"]
        return members

    def is_voting(self, member: ServerSpec) -> bool:
        """Returns whether `member` is a voter with a quorum."""
        with contextlib.suppress(UnavailableError):
            self._run_request(lambda client: client.check_voting(member))
            return True
        return False

    def read_cluster_identity(self, member: ServerSpec) -> ClusterIdentity | None:
        """Returns the cluster of `member`, or None unless it is a voter with a quorum and an intact log id."""
        with contextlib.suppress(UnavailableError, IntegrityError):
            reply = self.call(member, "kv/range", {"key": LOG_ID_KEY})
            return ClusterIdentity(reply["header"]["cluster_id"], decode_log_id(reply))
        return None

    def find_quorum_member(self, members: Sequence[ServerSpec], newest_id: LogId = NO_LOG_ID) -> ServerSpec | None:
        """Returns a voter with a quorum: preferably in the cluster of `newest_id`, never in one that it supersedes."""
        with ThreadPoolExecutor() as pool:
            cluster_ids = {
                member: identity.cluster_id
                for member, identity in zip(members, pool.map(self.read_cluster_identity, members), strict=True)
                if identity and not newest_id.supersedes(identity.registered_id)
            }
        return min(cluster_ids, key=lambda member: cluster_ids[member] != newest_id.cluster_id, default=None)

    def _run_request(self, request: Callable[[EtcdClient], Awaitable[_Result]]) -> _Result:
        async def send_request() -> _Result:
            async with contextlib.aclosing(EtcdClient(self._context, TIMEOUT_SECONDS, self._resolver)) as client:
                return await request(client)

        return asyncio.run(send_request())
