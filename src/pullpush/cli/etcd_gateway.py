"""The membership calls of etcd's JSON gateway."""

import contextlib
import http.client
import json
from collections.abc import Mapping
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

    def get_cluster_id(self, member: ServerSpec) -> str | None:
        """Returns the id of the member's cluster if a linearizable read shows that it is a voter with a quorum."""
        with contextlib.suppress(UnavailableError):
            return str(self.call(member, "kv/range", {"key": "AA=="})["header"]["cluster_id"])
        return None
