"""Every request between processes: its path, who may send it, and its message types. docs/protocol.md explains them."""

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
from pullpush.protocol.server_list import ServerList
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
PROBE = Route("probe", _AGGREGATOR)
SERVERS = MessageRoute[ServerList | None, ServerList]("servers", (*_READERS, *_WORKER))

# Coordinators and aggregators
ECHO = Route("echo", (*_COORDINATOR, *_AGGREGATOR))
WORKER_TRAFFIC = MessageRoute[None, WorkerTraffic]("worker-traffic", (*_COORDINATOR, *_AGGREGATOR))
PROBE_SERVER = MessageRoute[ProbeOrder, ProbeResult]("probe-server", _COORDINATOR)
PING_SERVERS = MessageRoute[list[str], set[str]]("ping-servers", _COORDINATOR)

# Coordinators
SUBSCRIBE = Route("subscribe", _WORKER)
JOIN = MessageRoute[AttemptId | None, JoinReply]("join", _WORKER)
ANNOUNCEMENT = MessageRoute[None, Announcement]("announcement", _WORKER)
FINISHED = MessageRoute[None, bool]("finished", _WORKER)
AUDITORS_READY = MessageRoute[None, bool]("auditors-ready", _WORKER)
RUN_STATUS = MessageRoute[None, RunStatus]("status", _OPERATOR)
HOST_REPORT = MessageRoute[bytes, Assignment | None]("host-report", (*_WORKER, *_OPERATOR))
REVOKE = MessageRoute[set[str], bool]("revoke", _OPERATOR)
RETRY = MessageRoute[None, bool]("retry", _OPERATOR)
MEMBERSHIP = MessageRoute[None, Membership]("membership", _OPERATOR)
CHANGE_MEMBERSHIP = MessageRoute[MembershipChange, Membership]("change-membership", _OPERATOR)
SUBMIT_FILE = MessageRoute[list[FileVersion], Membership]("submit-file", (*_OPERATOR, *_COORDINATOR))
SUSPECTS = MessageRoute[None, set[str]]("suspects", _COORDINATOR)
SUBSCRIBERS = MessageRoute[None, set[int]]("subscribers", _COORDINATOR)
SET_FINDINGS = MessageRoute[ServerFindings, bool]("set-findings", _COORDINATOR)
INSTANCE_ID = MessageRoute[None, str]("instance-id", _COORDINATOR)
POLL_AUDIT = MessageRoute[AuditorPoll, AuditTask | None]("poll-audit", _AUDITOR)
REPORT_AUDIT = MessageRoute[AuditReport, bool]("report-audit", _AUDITOR)
PARDON = MessageRoute[set[int], bool]("pardon", _OPERATOR)

# Auditors. The arguments of the path are the audit's id and the round.
STORE_STATE = Route("store-state", _WORKER)

# Aggregators. The arguments of a blob's path are its round, its attempt and its index.
LINK = Route("link", _COORDINATOR)
EXCHANGE = Route("exchange", _AGGREGATOR)
RESIDUAL = Route("residual", _AGGREGATOR)
CONTRIBUTE = Route("contribute", _WORKER)
CANDIDATE = Route("candidate", ("worker", "replica"))
RELAY_GROUP = MessageRoute[RelayRequest, list[RelayMember]]("relay-group", _WORKER)
PIECES = Route("pieces", _WORKER)
CACHED_AGGREGATE = Route("aggregate", _WORKER)
CACHED_SNAPSHOT = Route("snapshot", _WORKER)
STORE_CORRECTION = Route("store-correction", _WORKER)
CORRECTION_ROUND = MessageRoute[None, int]("correction-round", _WORKER)
CORRECTION = Route("correction", _WORKER)

# Replicas
INITIALIZE = MessageRoute[Record, PrepareReply]("initialize", _COORDINATOR)
PREPARE = MessageRoute[PrepareRequest, PrepareReply]("prepare", _COORDINATOR)
PREPARE_FILTER = MessageRoute[RuleStateRequest, bool]("prepare-filter", _COORDINATOR)
COMMIT = MessageRoute[CommitRequest, Acknowledgement]("commit", _COORDINATOR)
ADOPT_LOG = MessageRoute[LogId, bool]("adopt-log", _COORDINATOR)
ADD_REVOKED = MessageRoute[frozenset[Revocation], Acknowledgement]("add-revoked", _COORDINATOR)
RESTORE_REVOKED = MessageRoute[frozenset[Revocation], bool]("restore-revoked", _OPERATOR)
PROMISE = MessageRoute[Ballot, Acknowledgement]("promise", _COORDINATOR)
SET_MEMBERSHIP = MessageRoute[AcceptedMembership, Acknowledgement]("set-membership", _COORDINATOR)
SET_FAILURE = MessageRoute[RunFailure, Acknowledgement]("set-failure", _COORDINATOR)
ADD_TIMINGS = MessageRoute[RoundTimings, bool]("add-timings", _COORDINATOR)
HOLD_HEAD = MessageRoute[Resumption, int]("hold-head", _OPERATOR)
RELEASE_HEAD = MessageRoute[Resumption, bool]("release-head", _OPERATOR)
RESUME = MessageRoute[Resumption, bool]("resume", _OPERATOR)
RETAIN = MessageRoute[Retention, bool]("retain", _OPERATOR)
REPLICA_STATUS = MessageRoute[int | None, ReplicaStatus]("status", _READERS)
LOG_OUTAGE = MessageRoute[None, ReplicaStatus]("log-outage", _READERS)
RECORDS = MessageRoute[tuple[int, int], list[Record]]("records", _READERS)
TIMINGS = MessageRoute[None, list[RoundTimings]]("timings", _READERS)
ADD_EVALUATIONS = MessageRoute[list[bytes], bool]("add-evaluations", _OPERATOR)
EVALUATIONS = MessageRoute[None, list[bytes] | None]("evaluations", _OPERATOR)
AGGREGATE = Route("aggregate", _READERS)
SNAPSHOT = Route("snapshot", _READERS)
FILTER = Route("filter", ("coordinator", "replica"))
