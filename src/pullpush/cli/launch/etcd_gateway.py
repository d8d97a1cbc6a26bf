"""The membership calls of etcd's JSON gateway."""

import contextlib
import http.client
import itertools
import json
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from pullpush.config import Config, ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol.credentials import ETCD_CLIENT, Identity, create_tls_context

_TIMEOUT_SECONDS = 3.0


class EtcdGateway:
    """Blocking calls to single members."""

    def __init__(self, config: Config, identity: Identity = ETCD_CLIENT) -> None:
        self._context = create_tls_context(config, identity)

    def call(self, member: ServerSpec, path: str, request: Mapping[str, object]) -> Any:
        """Returns the reply to a request under /v3/. Raises UnavailableError with etcd's reason."""
        connection = http.client.HTTPSConnection(
            member.host, member.port, timeout=_TIMEOUT_SECONDS, context=self._context
        )
        try:
            with contextlib.closing(connection):
                connection.request("POST", f"/v3/{path}", json.dumps(request))
                response = connection.getresponse()
                body = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{member.name} is unreachable: {error}") from None
        if response.status != 200:
            raise UnavailableError(f"{member.name} refused {path}: {body.strip()}")
        return json.loads(body)

    def check_voting(self, member: ServerSpec) -> None:
        """Raises UnavailableError unless a linearizable read shows that the member is a voter with a quorum."""
        self.call(member, "kv/range", {"key": "AA=="})

    def is_voting(self, member: ServerSpec) -> bool:
        """Returns whether `check_voting` passes."""
        with contextlib.suppress(UnavailableError):
            self.check_voting(member)
            return True
        return False

    def find_quorum_member(self, members: Sequence[ServerSpec]) -> ServerSpec | None:
        """Asks all members at once, and returns the first voter with a quorum."""
        with ThreadPoolExecutor() as pool:
            return next(itertools.compress(members, pool.map(self.is_voting, members)), None)
