"""Every request between processes: its path, the roles that may send it, and its message types.

Every request is a POST, except a WebSocket upgrade, and has `PROTOCOL_VERSION` in the header `Pullpush-Version`. A
worker host's certificate has the URI `pullpush:host:<name>`, and its requests name their worker index in the header
`Pullpush-Worker`. Clients verify the name `<server name>.<role>.pullpush`. docs/protocol.md has the overview.
"""

from dataclasses import dataclass
from typing import Generic, TypeVar, get_args

import msgspec

from pullpush.file_versions import FileVersion
from pullpush.protocol.audit import AuditorPoll, AuditReport
from pullpush.protocol.audit_task import AuditTask
from pullpush.protocol.log_id import LogId
from pullpush.protocol.membership import AcceptedMembership, Ballot, Membership
from pullpush.protocol.messages import (
    Acknowledgement,
    Announcement,
    Assignment,
    CommitRequest,
    JoinReply,
    MembershipChange,
    PrepareReply,
    PrepareRequest,
    ReplicaStatus,
    RuleStateRequest,
    RunFailure,
    RunStatus,
)
from pullpush.protocol.records import AttemptId, Record, Resumption, RoundTimings
from pullpush.protocol.relay import RelayMember, RelayRequest
from pullpush.protocol.retention import Retention
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import ServerList, TaggedRevocation
from pullpush.protocol.server_probes import ProbeOrder, ProbeResult, ServerFindings, WorkerTraffic

FINISHED_TIMEOUT_SECONDS = 30.0
"""How long a coordinator holds a FINISHED request before it answers False."""

Request = TypeVar("Request")
Reply = TypeVar("Reply")


@dataclass
class Route:
    """A path that peers with one of `roles` may call. Its bodies are binary, or it is a WebSocket."""

    name: str
    roles: tuple[str, ...]

    def get_path(self, *arguments: object) -> str:
        """Returns the URL path, with one more segment for each argument."""
        return "/".join(["", self.name, *map(str, arguments)])


class MessageRoute(Route, Generic[Request, Reply]):
    """A route whose request and reply are MessagePack, of the types that it was subscripted with."""

    def decode_request(self, body: bytes | memoryview) -> Request:
        """Returns the request. An empty body is None."""
        request: Request = msgspec.msgpack.decode(body or b"\xc0", type=self._get_types()[0])
        return request

    def decode_reply(self, body: bytes | memoryview) -> Reply:
        """Returns the reply."""
        reply: Reply = msgspec.msgpack.decode(body, type=self._get_types()[1])
        return reply

    def _get_types(self) -> tuple[type, ...]:
        return get_args(vars(self)["__orig_class__"])


_WORKER = ("worker",)
_COORDINATOR = ("coordinator",)
_AGGREGATOR = ("aggregator",)
_OPERATOR = ("operator",)
_AUDITOR = ("auditor",)
_READERS = ("coordinator", "aggregator", "replica", "operator", "auditor")

# Every server
PING = MessageRoute[None, float]("ping", (*_OPERATOR, *_WORKER))
MEASURE = MessageRoute[str, float]("measure", _OPERATOR)
"""Makes an aggregator time its link to the named server through PROBE."""
PROBE = Route("probe", _AGGREGATOR)
SERVERS = MessageRoute[ServerList | None, ServerList]("servers", (*_READERS, *_WORKER))
"""Exchanges the `ServerList`. A worker may only read it."""

# Coordinators and replicas
INSTANCE_ID = MessageRoute[None, str]("instance-id", (*_COORDINATOR, "replica"))

# Coordinators and aggregators
ECHO = Route("echo", (*_COORDINATOR, *_AGGREGATOR))
WORKER_TRAFFIC = MessageRoute[None, WorkerTraffic]("worker-traffic", (*_COORDINATOR, *_AGGREGATOR))
PROBE_SERVER = MessageRoute[ProbeOrder, ProbeResult]("probe-server", _COORDINATOR)
"""Makes the server measure another one through ECHO and WORKER_TRAFFIC."""
PING_SERVERS = MessageRoute[list[str], set[str]]("ping-servers", _COORDINATOR)

# Coordinators
SUBSCRIBE = Route("subscribe", _WORKER)
"""A WebSocket. The coordinator sends the messages of announcement_stream.py, and the `ServerList` as JSON text. The
worker sends `WorkerReport` messages, and its class list to every coordinator."""
JOIN = MessageRoute[AttemptId | None, JoinReply]("join", _WORKER)
"""Takes the newest commit that the worker has, if any. The leader confirms its epoch with the commit log and its
head with the replicas before it answers, so a restarted worker never gets an older round."""
ANNOUNCEMENT = MessageRoute[None, Announcement]("announcement", _WORKER)
"""A launcher calls it with its worker's identity to learn whether to restart that worker, or with no index."""
FINISHED = MessageRoute[None, bool]("finished", _WORKER)
"""Returns True once this coordinator announces the final round. For a failed run, it refuses with `failed` and the
cause. Only this route and HOST_REPORT answer a revoked host."""
AUDITORS_READY = MessageRoute[None, bool]("auditors-ready", _WORKER)
"""Before round 1, waits up to 30 s until the reply to JOIN can name the auditors' environments."""
RUN_STATUS = MessageRoute[None, RunStatus]("status", _OPERATOR)
HOST_REPORT = MessageRoute[bytes, Assignment | None]("host-report", (*_WORKER, *_OPERATOR))
"""Takes a big-endian bitmap of the indices whose scripts are still starting. The operator's report counts for every
host, as under `pullpush run`."""
REVOKE = MessageRoute[set[str], bool]("revoke", _OPERATOR)
RETURN_REVOCATION = MessageRoute[TaggedRevocation, bool]("return-revocation", _WORKER)
"""Gives a coordinator a revocation that its `ServerList` lacks. Returns whether the tag is valid."""
RETRY = MessageRoute[None, bool]("retry", _OPERATOR)
MEMBERSHIP = MessageRoute[None, Membership]("membership", _OPERATOR)
PROVISIONAL_MEMBERSHIP = MessageRoute[None, Membership]("provisional-membership", _OPERATOR)
"""The base of a write. Unlike MEMBERSHIP it needs no second host, so it can be outdated on a replaced machine."""
CHANGE_MEMBERSHIP = MessageRoute[MembershipChange, Membership]("change-membership", _OPERATOR)
"""A compare-and-swap on the membership's version."""
SUBMIT_FILE = MessageRoute[list[FileVersion], Membership]("submit-file", (*_OPERATOR, *_COORDINATOR))
SUSPECTS = MessageRoute[None, set[str]]("suspects", _COORDINATOR)
"""Returns the coordinators that this one cannot reach."""
SUBSCRIBERS = MessageRoute[None, set[int]]("subscribers", _COORDINATOR)
"""Returns the workers that are connected to this coordinator."""
SET_FINDINGS = MessageRoute[ServerFindings, bool]("set-findings", _COORDINATOR)
"""Tells a standby which servers are slow or cut."""
RAISE_LEASE_FACTOR = MessageRoute[int, bool]("raise-lease-factor", _COORDINATOR)
LOWER_LEASE_FACTOR = MessageRoute[int, bool]("lower-lease-factor", _COORDINATOR)
"""Both tell a coordinator the sender's `LeaseBackoff.factor`."""
POLL_AUDIT = MessageRoute[AuditorPoll, AuditTask | None]("poll-audit", _AUDITOR)
REPORT_AUDIT = MessageRoute[AuditReport, bool]("report-audit", _AUDITOR)
RELAY_STATE = Route("relay-state", _WORKER)
"""Like STORE_STATE, for a worker that cannot reach the auditor. The body becomes the reply to FETCH_STATE."""
FETCH_STATE = Route("fetch-state", _AUDITOR)
"""Has the same arguments, and waits for the worker's RELAY_STATE."""
PARDON = MessageRoute[set[int], bool]("pardon", _OPERATOR)

# Auditors. The arguments of the path are the audit's id and the round.
STORE_STATE = Route("store-state", _WORKER)
"""The body is the state that a `StateRequest` names, as safetensors."""

# Aggregators. The arguments of a blob's path are its round, its attempt and its index.
LINK = Route("link", _COORDINATOR)
"""A WebSocket. The coordinator sends announcements and plans, and the aggregator answers with receipts and results.
Both send each message in the fragments of transport/fragments.py."""
EXCHANGE = Route("exchange", _AGGREGATOR)
"""Sends a site sum to the slice's owner, which replies with the aggregate. Both consist of segments of
`SEGMENT_BLOCKS` blocks, each with its scales and then its codes, so the reply begins before the request has ended. A
server that cannot finish such a reply closes the connection."""
RESIDUAL = Route("residual", _AGGREGATOR)
"""Returns the rounding error of an aggregate, for the slice's next owner."""
CONTRIBUTE = Route("contribute", _WORKER)
"""The argument is the slice's index, the body is the encoded slice, and the header `Pullpush-Contribution` is a
`ContributionHeader` as JSON. Repeating the request is safe. The reply is the upload window in seconds."""
CANDIDATE = Route("candidate", ("worker", "replica"))
"""Returns a slice of a sealed attempt's aggregate, in segments as for EXCHANGE. The attempt may never commit."""
RELAY_GROUP = MessageRoute[RelayRequest, list[RelayMember]]("relay-group", _WORKER)
"""Registers the worker's relay port, and returns its group for an attempt."""
PIECES = Route("pieces", _WORKER)
"""The body has a byte for each segment of a candidate. The reply has each segment's BLAKE3 hash, followed by the
segment if that byte is not zero."""
CACHED_AGGREGATE = Route("aggregate", _WORKER)
CACHED_SNAPSHOT = Route("snapshot", _WORKER)
BURST = Route("burst", _WORKER)
"""The body is discarded. It shows the aggregator's rate from its workers in a round in which they upload nothing."""
STORE_CORRECTION = Route("store-correction", _WORKER)
"""Stores a copy of the worker's drift correction. CORRECTION_ROUND returns its round, and CORRECTION its bytes."""
CORRECTION_ROUND = MessageRoute[None, int]("correction-round", _WORKER)
CORRECTION = Route("correction", _WORKER)

# Replicas
INITIALIZE = MessageRoute[Record, PrepareReply]("initialize", _COORDINATOR)
PREPARE = MessageRoute[PrepareRequest, PrepareReply]("prepare", _COORDINATOR)
PREPARE_FILTER = MessageRoute[RuleStateRequest, bool]("prepare-filter", _COORDINATOR)
"""Carries the rule's state as a delta, beside each PREPARE. A replica that lacks the previous state refuses with
`no-state`, and then gets the whole state. For a large delta, the request may name a peer that has it."""
COMMIT = MessageRoute[CommitRequest, Acknowledgement]("commit", _COORDINATOR)
ADOPT_LOG = MessageRoute[LogId, bool]("adopt-log", _COORDINATOR)
ADD_REVOKED = MessageRoute[frozenset[Revocation], Acknowledgement]("add-revoked", _COORDINATOR)
RESTORE_REVOKED = MessageRoute[frozenset[Revocation], bool]("restore-revoked", _OPERATOR)
PROMISE = MessageRoute[Ballot, Acknowledgement]("promise", _COORDINATOR)
"""The first phase of Paxos for the membership. PREPARE and COMMIT carry the ballot too."""
SET_MEMBERSHIP = MessageRoute[AcceptedMembership, Acknowledgement]("set-membership", _COORDINATOR)
SET_FAILURE = MessageRoute[RunFailure, Acknowledgement]("set-failure", _COORDINATOR)
ADD_TIMINGS = MessageRoute[RoundTimings, bool]("add-timings", _COORDINATOR)
HOLD_HEAD = MessageRoute[Resumption, int]("hold-head", _OPERATOR)
"""The first step of `pullpush resume`, which RESUME completes and RELEASE_HEAD cancels."""
RELEASE_HEAD = MessageRoute[Resumption, bool]("release-head", _OPERATOR)
RESUME = MessageRoute[Resumption, bool]("resume", _OPERATOR)
RETAIN = MessageRoute[Retention, bool]("retain", _OPERATOR)
REPLICA_STATUS = MessageRoute[int | None, ReplicaStatus]("status", (*_READERS, "etcd"))
LOG_OUTAGE = MessageRoute[None, ReplicaStatus]("log-outage", (*_READERS, "etcd"))
LOOK_UP_INSTANCE = MessageRoute[None, str | None]("look-up-instance", (*_COORDINATOR, "replica", "etcd"))
"""Returns the id of the process that the replica reaches at the caller's address, or None if none answers."""
RECORDS = MessageRoute[tuple[int, int], list[Record]]("records", _READERS)
TIMINGS = MessageRoute[None, list[RoundTimings]]("timings", _READERS)
ADD_EVALUATIONS = MessageRoute[list[bytes], bool]("add-evaluations", _OPERATOR)
EVALUATIONS = MessageRoute[None, list[bytes] | None]("evaluations", _OPERATOR)
AGGREGATE = Route("aggregate", _READERS)
"""Like SNAPSHOT, it refuses with `damaged` if the replica's copy is damaged and no peer could replace it."""
SNAPSHOT = Route("snapshot", _READERS)
FILTER = Route("filter", ("coordinator", "replica"))
"""Returns the rule's state at the index 0, and the last delta that the replica has stored at the index 1."""
