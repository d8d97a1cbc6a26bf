"""The commit log on etcd 3.4 or later, through its JSON gateway."""

import asyncio
import contextlib
import functools
import itertools
import math
import time
from base64 import b64decode
from collections.abc import Callable, Set
from typing import Any

from pullpush.concurrency import gather_all, start_task
from pullpush.config import ServerSpec
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import find_newest_record
from pullpush.protocol.roster import Revocation
from pullpush.server.commit_log.etcd_keys import (
    FAILURE_KEY,
    HEAD_ID_KEY,
    HEAD_KEY,
    LEADER_KEY,
    LOG_ID_KEY,
    PREDECESSOR_KEY,
    REVOKED_PREFIX,
    decode_log_id,
    encode_base64,
    encode_log_id,
)
from pullpush.server.commit_log.interface import (
    LEASE_SECONDS,
    RESPONSIVE_LEASE_FACTOR,
    CommitLog,
    DeposedError,
    compute_lease_seconds,
    decode_failure,
    decode_head,
    decode_revocation,
    encode_failure,
    encode_head,
    encode_revocation,
    get_head_id,
)
from pullpush.transport.client import Transport
from pullpush.transport.credentials import ETCD_CLIENT, create_tls_context
from pullpush.transport.etcd_client import EtcdClient

_HEDGE_SECONDS = 0.4
_MAX_ATTEMPT_COUNT = 8
_REVOKED_RANGE = {"key": encode_base64(REVOKED_PREFIX), "range_end": encode_base64(REVOKED_PREFIX + "~")}

_ReplyCheck = Callable[[dict[str, Any]], object]


def _compare_revision(key: str, revision: int) -> dict[str, Any]:
    """Returns a transaction's condition on the revision of `key`. Revision 0 means that the key does not exist."""
    return {"key": key, "target": "MOD", "mod_revision": revision}


def _join_ranges(*ranges: dict[str, str]) -> dict[str, Any]:
    """Returns a linearizable read of all `ranges`. It takes one round trip, and concurrent requests take two."""
    return {"success": [{"request_range": bounds} for bounds in ranges]}


def _list_ranges(reply: dict[str, Any]) -> list[dict[str, Any]]:
    return [response["response_range"] for response in reply["responses"]]


def _decode_revocations(reply: dict[str, Any]) -> set[Revocation]:
    words = [word for entry in reply.get("kvs", []) for word in b64decode(entry["value"]).decode().split(",")]
    return set(map(decode_revocation, words))


def _decode_failure_reply(reply: dict[str, Any]) -> RunFailure | None:
    return decode_failure(b64decode(reply.get("kvs", [{}])[0].get("value", "")))


def _decode_head_reply(reply: dict[str, Any]) -> Record | None:
    return decode_head(b64decode(reply["kvs"][0]["value"])) if "kvs" in reply else None


def _check_revocations(reply: dict[str, Any]) -> None:
    """Raises IntegrityError unless each value repeats its key, since revoking the wrong worker cannot be undone."""
    for entry in reply.get("kvs", []):
        if b64decode(entry["key"]) != REVOKED_PREFIX.encode() + b64decode(entry.get("value", "")):
            raise IntegrityError(f"the revocation {b64decode(entry['key'])!r} is damaged")


class EtcdLog(CommitLog):
    """The commit log in etcd. The epoch is the revision of the leader key, which is attached to the leader's lease."""

    is_witness = True  # An empty member with no quorum to catch up from waits for every replica.

    def __init__(self, transport: Transport, site: str) -> None:
        super().__init__()
        self._transport = transport
        self._site = site
        self._client = EtcdClient(create_tls_context(transport.config, ETCD_CLIENT))
        self._preferred_name = ""
        self._damaged_name = ""
        self._lease_id = ""
        self._leader_value = ""
        """The value of the leader key at the last campaign."""
        self._leader_lease_id = ""
        self._leader_seen_at = -math.inf
        """When this process first read the leader key with `_leader_lease_id`."""
        self._shortest_lease_id = ""
        """The last lease of another coordinator that had no backoff. It needs no polling while its holder answers."""

    async def _post_to_member(
        self, member: ServerSpec, path: str, body: dict[str, Any], check_reply: _ReplyCheck | None = None
    ) -> dict[str, Any]:
        reply = await self._client.call(member, path, body)
        cluster_id = reply.get("result", reply)["header"]["cluster_id"]
        if self.cluster_id not in ("", cluster_id):
            raise UnavailableError(f"{member.name} is in etcd cluster {cluster_id}, expected {self.cluster_id}")
        if check_reply:
            check_reply(reply)
        return reply | {"member": member.name}

    async def _post(self, path: str, body: dict[str, Any], check_reply: _ReplyCheck | None = None) -> dict[str, Any]:
        """Sends a request, and repeats a slow one on the next member, since etcd holds requests for 7 s in an election.

        Every request of this class is a read, idempotent, or a compare-and-swap, so repeats are safe.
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
                pending.add(start_task(self._post_to_member(member, path, body, check_reply)))
                done, pending = await asyncio.wait(pending, timeout=_HEDGE_SECONDS, return_when="FIRST_COMPLETED")
                for task in done:
                    if task.exception() is None:
                        return self._prefer_sender(task.result())
                    cause = str(task.exception())
            if pending:
                done, pending = await asyncio.wait(pending, timeout=LEASE_SECONDS, return_when="FIRST_COMPLETED")
                for task in done:
                    if task.exception() is None:
                        return self._prefer_sender(task.result())
        finally:
            for task in pending:
                task.cancel()
        raise UnavailableError(f"etcd has no reachable majority ({cause})")

    def _prefer_sender(self, reply: dict[str, Any]) -> dict[str, Any]:
        self._preferred_name = reply["member"]
        return reply

    async def _read_leader(self) -> dict[str, str]:
        entry: dict[str, str] = (await self._post("kv/range", {"key": LEADER_KEY})).get("kvs", [{}])[0]
        return entry

    def _compare_leader(self, epoch: int) -> list[dict[str, Any]]:
        """Returns the conditions that `epoch` leads.

        They include the lease, since another cluster repeats revisions.
        """
        return [_compare_revision(LEADER_KEY, epoch), {"key": LEADER_KEY, "target": "LEASE", "lease": self._lease_id}]

    async def _select_cluster(self) -> dict[str, str]:
        """Sets `cluster_id` and `registered_id`, and returns the leader key's entry in that cluster."""

        def check_current(reply: dict[str, Any]) -> None:
            if self.newest_id.supersedes(decode_log_id(_list_ranges(reply)[0])):
                raise UnavailableError("the members that answer are in a cluster that was replaced")

        self.cluster_id = ""
        reply = await self._post("kv/txn", _join_ranges({"key": LOG_ID_KEY}, {"key": LEADER_KEY}), check_current)
        log_id, leader = _list_ranges(reply)
        self.cluster_id = reply["header"]["cluster_id"]
        self.registered_id = decode_log_id(log_id)
        entry: dict[str, str] = leader.get("kvs", [{}])[0]
        return entry

    async def read_witness_head(self, log_id: LogId) -> Record | None:
        """Reads a majority: a member with a damaged key skips swaps, and a lone member may have been replaced."""

        async def read_member(member: ServerSpec) -> Record | None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                # The id is read first, since it certifies only later reads of the head.
                if decode_log_id(await self._post_to_member(member, "kv/range", {"key": LOG_ID_KEY})) == log_id:
                    return _decode_head_reply(await self._post_to_member(member, "kv/range", {"key": HEAD_KEY}))
            return None

        config = self._transport.config
        tasks = [start_task(read_member(member)) for member in config.get_servers("etcd") if log_id != NO_LOG_ID]
        heads = []
        try:
            for finished in asyncio.as_completed(tasks):
                if head := await finished:
                    heads.append(head)
                if len(heads) == config.get_required_count("etcd"):
                    return find_newest_record(heads)
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def has_members(self, *, is_majority_enough: bool) -> bool:
        entries = (await self._post("cluster/member/list", {}))["members"]
        voter_names = {entry.get("name") for entry in entries if not entry.get("isLearner")}
        config = self._transport.config
        votes = [member.name in voter_names for member in config.get_servers("etcd")]
        return sum(votes) >= config.get_required_count("etcd") if is_majority_enough else all(votes)

    async def has_predecessor(self, log_id: LogId) -> bool:
        entries = (await self._post("kv/range", {"key": PREDECESSOR_KEY})).get("kvs", ())
        is_adopted = log_id.cluster_id == self.cluster_id
        return any(is_adopted or entry.get("value") == encode_base64(log_id.cluster_id) for entry in entries)

    async def register_id(self, epoch: int, log_id: LogId) -> None:
        put = {"request_put": {"key": LOG_ID_KEY, "value": encode_log_id(log_id)}}
        reply = await self._post("kv/txn", {"compare": self._compare_leader(epoch), "success": [put]})
        if not reply.get("succeeded"):
            raise DeposedError(f"the commit log refused its id from epoch {epoch}")
        await super().register_id(epoch, log_id)

    async def _is_overdue(self, entry: dict[str, str]) -> bool:
        """Returns whether the lease of the leader key `entry` has gone unrenewed for its current length.

        etcd cannot shorten a lease, so it has the length for a responsive leader, with the backoff of the term's start.
        """
        leader = b64decode(entry["value"]).decode()
        if entry["lease"] == self._shortest_lease_id and leader in self.responsive_names:
            return False
        reply = await self._post("lease/timetolive", {"ID": entry["lease"]})
        granted_seconds, remaining_seconds = int(reply.get("grantedTTL", 0)), int(reply.get("TTL", 0))
        shortest_seconds = compute_lease_seconds(self._transport.config, leader)
        if granted_seconds <= RESPONSIVE_LEASE_FACTOR * shortest_seconds:
            self._shortest_lease_id = entry["lease"]
        # etcd rounds the remaining time down to whole seconds.
        return granted_seconds - (remaining_seconds + 1) >= self._compute_expiry_factor(leader) * shortest_seconds

    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        lease_seconds = self.lease_backoff.factor * compute_lease_seconds(self._transport.config, name)
        grant_lease = functools.partial(self._post, "lease/grant", {"TTL": RESPONSIVE_LEASE_FACTOR * lease_seconds})
        calls: list[Any] = [self._select_cluster()]
        if self._leader_value in map(encode_base64, lost):  # Saves a takeover one round trip.
            calls.append(grant_lease())
        entry, *grants = await gather_all(calls)
        self._leader_value = entry.get("value", "")
        if entry.get("lease", "") != self._leader_lease_id:
            self._leader_lease_id, self._leader_seen_at = entry.get("lease", ""), time.monotonic()
        lost = {other for other in lost if self.probed_at.get(other, math.inf) >= self._leader_seen_at}
        if entry and entry["value"] not in map(encode_base64, (name, *lost)) and not await self._is_overdue(entry):
            return None
        is_granted = grants and grants[0]["header"]["cluster_id"] == self.cluster_id
        self._lease_id = (grants[0] if is_granted else await grant_lease())["ID"]
        transaction = {
            "compare": [_compare_revision(LEADER_KEY, int(entry.get("mod_revision", 0)))],
            "success": [{"request_put": {"key": LEADER_KEY, "value": encode_base64(name), "lease": self._lease_id}}],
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
        reply = await self._post("kv/range", {"key": HEAD_KEY})
        return self._decode_member_head(reply["member"], reply)

    async def read_state(self) -> tuple[Record | None, set[Revocation], RunFailure | None]:
        request = _join_ranges({"key": HEAD_KEY}, _REVOKED_RANGE, {"key": FAILURE_KEY})
        reply = await self._post("kv/txn", request, lambda reply: _check_revocations(_list_ranges(reply)[1]))
        head, revoked, failure = _list_ranges(reply)
        return (
            self._decode_member_head(reply["member"], head),
            _decode_revocations(revoked),
            _decode_failure_reply(failure),
        )

    def _decode_member_head(self, member: str, reply: dict[str, Any]) -> Record | None:
        try:
            return _decode_head_reply(reply)
        except IntegrityError as error:
            self._damaged_name = member
            raise UnavailableError(f"{self._damaged_name} holds a damaged head ({error}); restart it") from None

    async def swap_head(self, epoch: int, expected: Record | None, record: Record) -> bool:
        head_id = encode_base64(get_head_id(record))
        is_expected = {"key": HEAD_ID_KEY, "target": "VALUE", "value": encode_base64(get_head_id(expected))}
        transaction = {
            "compare": [
                *self._compare_leader(epoch),
                is_expected if expected else _compare_revision(HEAD_ID_KEY, 0),
            ],
            "success": [
                {"request_put": {"key": HEAD_ID_KEY, "value": head_id}},
                {"request_put": {"key": HEAD_KEY, "value": encode_base64(encode_head(record))}},
            ],
            "failure": [{"request_range": {"key": HEAD_ID_KEY}}],
        }
        reply = await self._post("kv/txn", transaction)
        if reply.get("succeeded"):
            return True
        return any(entry["value"] == head_id for entry in reply["responses"][0]["response_range"].get("kvs", []))

    async def read_revoked(self) -> set[Revocation]:
        return _decode_revocations(await self._post("kv/range", _REVOKED_RANGE, _check_revocations))

    async def add_revoked(self, epoch: int, revocations: Set[Revocation]) -> None:
        # All revocations share one key, since a transaction has at most 128 operations.
        text = ",".join(sorted(map(encode_revocation, revocations)))
        put = {"request_put": {"key": encode_base64(REVOKED_PREFIX + text), "value": encode_base64(text)}}
        reply = await self._post("kv/txn", {"compare": self._compare_leader(epoch), "success": [put]})
        if not reply.get("succeeded"):
            raise UnavailableError(f"the commit log refused a revocation from epoch {epoch}")

    async def read_failure(self) -> RunFailure | None:
        return _decode_failure_reply(await self._post("kv/range", {"key": FAILURE_KEY}))

    async def write_failure(self, epoch: int, failure: RunFailure) -> None:
        put = {"request_put": {"key": FAILURE_KEY, "value": encode_base64(encode_failure(failure))}}
        reply = await self._post("kv/txn", {"compare": self._compare_leader(epoch), "success": [put]})
        if not reply.get("succeeded"):
            raise DeposedError(f"the commit log refused a failure from epoch {epoch}")
