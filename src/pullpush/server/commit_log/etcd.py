"""The commit log on etcd 3.4 or later, through its JSON gateway."""

import asyncio
import contextlib
import itertools
from base64 import b64decode, b64encode
from collections.abc import Set
from typing import Any

from pullpush.concurrency import start_task
from pullpush.config import ServerSpec
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.records import Record
from pullpush.server.commit_log.interface import LEASE_SECONDS, CommitLog, decode_head, encode_head, get_head_id
from pullpush.transport.client import Transport
from pullpush.transport.credentials import ETCD_CLIENT, create_tls_context
from pullpush.transport.etcd_client import EtcdClient

_HEDGE_SECONDS = 0.4
_MAX_ATTEMPT_COUNT = 8
_TRANSFER_TIMEOUT_SECONDS = 5.0


def _encode_base64(value: str | bytes) -> str:
    return b64encode(value.encode() if isinstance(value, str) else value).decode()


_LEADER_KEY = _encode_base64("/pullpush/leader")
_HEAD_KEY = _encode_base64("/pullpush/head")
_HEAD_ID_KEY = _encode_base64("/pullpush/head-id")
_REVOKED_PREFIX = "/pullpush/revoked/"


def _compare_revision(key: str, revision: int) -> dict[str, Any]:
    """Revision 0 means that the key does not exist."""
    return {"key": key, "target": "MOD", "mod_revision": revision}


class EtcdLog(CommitLog):
    """The epoch is the revision of the leader key, which is attached to the leader's lease."""

    is_witness = True  # A member with no quorum to catch up from waits for every replica.

    def __init__(self, transport: Transport, site: str) -> None:
        self._transport = transport
        self._site = site
        self._client = EtcdClient(create_tls_context(transport.config, ETCD_CLIENT))
        self._preferred_name = ""
        self._damaged_name = ""
        self._lease_id = ""

    async def _post_to_member(self, member: ServerSpec, path: str, body: dict[str, Any]) -> dict[str, Any]:
        reply = await self._client.call(member, path, body)
        self._preferred_name = member.name
        return reply | {"member": member.name}

    async def _post(self, path: str, body: dict[str, Any]) -> dict[str, Any]:
        """Repeats a slow request on the next member, since etcd holds one for 7 s across an election.

        Every request here is a read, idempotent, or a compare-and-swap, so repeats are safe.
        """
        members = self._transport.config.get_servers("etcd")
        members.sort(
            key=lambda member: (
                member.name == self._damaged_name,
                member.name != self._preferred_name,
                member.site != self._site,
            )
        )
        pending: set[asyncio.Task[dict[str, Any]]] = set()
        cause = "no reply"
        try:
            for member in itertools.islice(itertools.cycle(members), _MAX_ATTEMPT_COUNT):
                pending.add(start_task(self._post_to_member(member, path, body)))
                done, pending = await asyncio.wait(pending, timeout=_HEDGE_SECONDS, return_when="FIRST_COMPLETED")
                for task in done:
                    if task.exception() is None:
                        return task.result()
                    cause = str(task.exception())
            if pending:
                done, pending = await asyncio.wait(pending, timeout=LEASE_SECONDS, return_when="FIRST_COMPLETED")
                for task in done:
                    return task.result()
        finally:
            for task in pending:
                task.cancel()
        raise UnavailableError(f"etcd has no reachable majority ({cause})")

    async def _read_leader(self) -> dict[str, str]:
        entry: dict[str, str] = (await self._post("kv/range", {"key": _LEADER_KEY})).get("kvs", [{}])[0]
        return entry

    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        entry = await self._read_leader()
        if entry and entry["value"] not in map(_encode_base64, (name, *lost)):
            return None
        self._lease_id = (await self._post("lease/grant", {"TTL": LEASE_SECONDS}))["ID"]
        transaction = {
            "compare": [_compare_revision(_LEADER_KEY, int(entry.get("mod_revision", 0)))],
            "success": [{"request_put": {"key": _LEADER_KEY, "value": _encode_base64(name), "lease": self._lease_id}}],
        }
        reply = await self._post("kv/txn", transaction)
        if not reply.get("succeeded"):
            return None
        if entry:  # A predecessor that is still alive then fails its next renewal.
            start_task(self._post("lease/revoke", {"ID": entry["lease"]}))
        return int(reply["header"]["revision"])

    async def renew_leadership(self, epoch: int) -> bool:
        reply = await self._post("lease/keepalive", {"ID": self._lease_id})
        return int(reply["result"].get("TTL", 0)) > 0

    async def is_leading(self, epoch: int) -> bool:
        entry = await self._read_leader()
        # Revisions repeat after etcd is reset or rolled back; lease ids do not.
        return entry.get("mod_revision") == str(epoch) and entry.get("lease") == self._lease_id

    async def read_head(self) -> Record | None:
        reply = await self._post("kv/range", {"key": _HEAD_KEY})
        try:
            return decode_head(b64decode(reply["kvs"][0]["value"])) if "kvs" in reply else None
        except IntegrityError as error:
            self._damaged_name = reply["member"]
            raise UnavailableError(f"{self._damaged_name} holds a damaged head ({error}); restart it") from None

    async def swap_head(self, epoch: int, expected: Record | None, record: Record) -> bool:
        head_id = _encode_base64(get_head_id(record))
        is_expected = {"key": _HEAD_ID_KEY, "target": "VALUE", "value": _encode_base64(get_head_id(expected))}
        transaction = {
            "compare": [
                _compare_revision(_LEADER_KEY, epoch),
                is_expected if expected else _compare_revision(_HEAD_ID_KEY, 0),
            ],
            "success": [
                {"request_put": {"key": _HEAD_ID_KEY, "value": head_id}},
                {"request_put": {"key": _HEAD_KEY, "value": _encode_base64(encode_head(record))}},
            ],
            "failure": [{"request_range": {"key": _HEAD_ID_KEY}}],
        }
        reply = await self._post("kv/txn", transaction)
        if reply.get("succeeded"):
            return True
        return any(entry["value"] == head_id for entry in reply["responses"][0]["response_range"].get("kvs", []))

    async def move_leader(self) -> None:
        """A write takes one round trip between sites from the site of etcd's leader, and two from any other."""
        members = self._transport.config.get_servers("etcd")
        nearby = next((member for member in members if member.site == self._site), None)
        if nearby is None:
            return
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_TRANSFER_TIMEOUT_SECONDS):
                status = await self._client.call(nearby, "maintenance/status", {})
                listed = (await self._client.call(nearby, "cluster/member/list", {})).get("members", [])
                leader_names = [entry.get("name") for entry in listed if entry["ID"] == status.get("leader")]
                leader = next((member for member in members if member.name in leader_names), None)
                if leader and leader.site != self._site and not status.get("isLearner"):
                    request = {"targetID": status["header"]["member_id"]}
                    await self._client.call(leader, "maintenance/transfer-leadership", request)
                self._preferred_name = nearby.name

    async def read_revoked(self) -> set[int]:
        bounds = {"key": _encode_base64(_REVOKED_PREFIX), "range_end": _encode_base64(_REVOKED_PREFIX + "~")}
        return {int(b64decode(entry["value"])) for entry in (await self._post("kv/range", bounds)).get("kvs", [])}

    async def add_revoked(self, worker: int) -> None:
        await self._post(
            "kv/put", {"key": _encode_base64(f"{_REVOKED_PREFIX}{worker}"), "value": _encode_base64(str(worker))}
        )
