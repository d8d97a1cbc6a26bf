"""Messages between processes, encoded as MessagePack."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.config import ServerSpec
from pullpush.protocol.audit import AuditOrder, AuditStatus, ReplayClaim, ReplayEnvironment
from pullpush.protocol.average_keys import Keys
from pullpush.protocol.batch_norm import BatchNormReport, StatisticsPlan
from pullpush.protocol.class_list import ClassList
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.membership import NO_BALLOT, AcceptedMembership, Ballot, Membership
from pullpush.protocol.name_claims import NameClaim
from pullpush.protocol.parameter_bounds import ReportedBounds
from pullpush.protocol.records import NO_RESUMPTION, AttemptId, Commit, Manifest, Record, Resumption
from pullpush.protocol.retention import NO_RETENTION, Retention
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import ServerList
from pullpush.protocol.training_metrics import MetricValues

PROTOCOL_VERSION = 12

Seconds = Annotated[float, Meta(ge=0, le=1e7)]
RoundNumber = Annotated[int, Meta(ge=0, le=2**32)]
Token = Annotated[str, Meta(max_length=64)]
RunStateName = Literal["starting", "collecting", "paused", "committing", "finished", "failed"]


class Placement(Struct, frozen=True):
    """Which aggregator handles which slice. Both lists are indexed by slice."""

    sites: dict[str, list[str]] = {}
    """The aggregator that each site's workers and replicas use."""
    owners: list[str] = []
    """The aggregator that adds up the site sums of each slice."""
    incarnations: dict[str, str] = {}
    """A random id per aggregator, which changes on a restart so that workers resend their slices."""
    is_gathered: bool = False
    """Whether the rule is coordinate-wise, so that all workers upload to the owners."""

    def get_upload_target(self, site: str, slice_index: int) -> str:
        """Returns the aggregator to which the workers of `site` upload a slice."""
        return (self.owners if self.is_gathered else self.sites[site])[slice_index]


class Announcement(Struct, frozen=True, kw_only=True):
    """Leader to workers and aggregators: round `head.round + 1` is open, unless the head is final."""

    epoch: int
    log_id: LogId = NO_LOG_ID
    """The commit log that issued `epoch`. Epochs start again in a new etcd cluster."""
    generation: int = 0
    """Increases with each `pullpush resume`, which is the only event that may move `head` backward."""
    head: Commit
    sealed_nonce: str | None = None
    """The nonce of the receiving worker's newest contribution that is in a commit."""
    discarded_nonces: dict[int, str] = {}
    """By slice index: the receiving worker's acknowledged slices that the leader has discarded in the open round."""
    placement: Placement
    remaining_seconds: float | None = None
    """Time until contributions are due; None while there is no deadline."""
    fixed_deadline_seconds: float | None = None
    """The `run.deadline_seconds` behind `remaining_seconds`. Only a change of it postpones a worker's deadline."""
    min_local_steps: int | None = None
    """The open round's `run.min_local_steps`."""
    previous_open_seconds: float | None = None
    """How long round `head.round` was open until its seal; None unless this leader opened it."""
    attempt: str | None = None
    """Set once the round is sealed, so that workers can prefetch the aggregate."""
    revoked: frozenset[int] = frozenset()
    """The indices that are drained, or whose host is revoked."""
    failure: str | None = None
    shard_checksum: int | None = None
    """Checksum of the open round's shard sizes. A worker with another checksum reloads the sizes from `/join`."""
    has_other_schedule: bool = False
    """Whether the receiving worker's `schedule_digest` was outvoted in round `head.round`."""
    site: str | None = None
    """The receiving worker's site in the open round's membership, which overrides that of its cluster file."""
    resumption: Resumption | None = None
    """The `pullpush resume` that started `generation`; None in generation 0."""
    class_conflict: str | None = None
    """How the receiving worker's class list contradicts the others'. It is sent once."""
    audit: AuditOrder | None = None
    """Present for the workers of an audited run."""


class JoinReply(Struct, frozen=True):
    """Leader to a worker: the commits up to the head, from the newest snapshot or from the worker's own commit."""

    manifest: Manifest
    first_commit: Commit
    commits: list[Commit]
    membership: Membership
    auditor_environments: tuple[ReplayEnvironment, ...] = ()
    """The environments of the auditors that can read the receiving worker's shard. The worker's must be among them."""


class Assignment(Struct, frozen=True, kw_only=True):
    """Leader to a launcher: the workers that it must run."""

    hosts: dict[int, str]
    """The host name under which each worker index runs."""
    worker_count: int
    quorum: int
    is_waiting: bool
    """Whether the launcher may get further indices, as a spare does."""
    report_seconds: float
    """The time until the launcher's next report is due."""


class ContributionHeader(Struct, frozen=True, kw_only=True):
    """Worker to aggregator, identical in every slice of one contribution."""

    run_id: Token
    round: RoundNumber
    parent_hash: Token
    nonce: Annotated[str, Meta(max_length=16)]
    steps: int
    train_seconds: Seconds
    projected_seconds: Seconds
    """How long this worker would need, from announcement to delivery, for all steps of the round."""
    paused_seconds: Seconds = 0.0
    """The pauses between the steps, which `train_seconds` leaves out."""
    schedule_digest: Annotated[str, Meta(max_length=16)] = ""
    """Equal on workers with the same learning-rate schedule; empty if it is not to be compared."""
    clipped_step_count: Annotated[int, Meta(ge=0, le=2**32)] = 0
    """The steps of this round whose gradient the worker clipped as an outlier."""
    model_norm: Annotated[float, Meta(ge=0, le=1e100)] = 0.0
    """The result of `estimate_model_norm` for the parent commit. A replay does not compare it."""
    batch_norm: BatchNormReport | None = None
    replay: ReplayClaim | None = None
    """Required in an audited run."""
    metrics: MetricValues = {}
    """The values from `log_metrics`. A replay does not compare them."""
    average_keys: Keys = ()
    """The keys of the script's undeclared moving averages. A replay does not compare them."""
    parameter_bounds: ReportedBounds = ()
    """The ranges to which the loop has clamped parameters in this round. A replay does not compare them."""

    @property
    def loop_seconds(self) -> float:
        """The duration of the steps and their pauses, which both grow with the number of steps."""
        return self.train_seconds + self.paused_seconds


class WorkerReport(Struct, frozen=True):
    """Worker to leader, for timings and divergence. It is not verified, so it never affects a model."""

    kind: Literal["verified", "diverged", "unreachable", "forked", "superseded", "classes"]
    round: int
    waited_seconds: Seconds | None = None
    """From the worker's last step in `round` until now."""
    discarded_seconds: Seconds = 0.0
    aggregator: str = ""
    """With `unreachable`: the aggregator's name."""
    classes: ClassList | None = None
    """With `classes`: the worker's class list. Every coordinator gets it, so that a new leader has all votes."""


class Receipt(Struct, frozen=True, array_like=True):
    """Aggregator to leader: it holds one valid slice. `token` identifies this copy of it."""

    worker: int
    slice_index: int
    token: int
    header: ContributionHeader
    sketch: bytes
    squared_norms: bytes
    tensor_sketches: bytes
    host: str = ""
    """The host that uploaded the slice. The slice counts only while that host has the worker's index."""
    payload_hash: str = ""
    """In an audited run: the hash of the slice as it was received."""


class Refusal(Struct, frozen=True, array_like=True):
    """Aggregator to leader: it refused a slice."""

    worker: int
    slice_index: int
    round: int
    reason: str


class ReducePlan(Struct, frozen=True, kw_only=True):
    """Leader to aggregator: its part in one slice of one attempt."""

    round: int
    attempt: str
    slice_index: int
    owner: str
    sources: list[str]
    """The aggregators that hold contributions, in summation order."""
    contributor_count: int
    byzantine_count: int
    tokens: list[int]
    """The held contributions to use, in summation order."""
    weights: bytes
    """float32 [token, tensor of the slice]; empty for a channel."""
    statistics: StatisticsPlan | None = None
    """Present for a channel, if the model has BatchNorm layers."""


class ReduceResult(Struct, frozen=True, array_like=True):
    """Aggregator to leader: it has the aggregate of one `ReducePlan`, or `error` says why not."""

    attempt: str
    arrival_seconds: dict[str, float] = {}
    """On the owner of a slice of the parameters: how long each source's site sum took to arrive."""
    error: str = ""


class AggregateSketch(Struct, frozen=True, array_like=True):
    """Aggregator to leader, in an audited run: the sketch of one slice of an aggregate, as workers decode it."""

    round: int
    attempt: str
    slice_index: int
    tensor_sketches: bytes
    """float32 [tensor that overlaps the slice, TENSOR_SKETCH_SIZE]"""


class AggregatorReport(Struct, frozen=True):
    """Aggregator to leader. An empty report is a heartbeat."""

    incarnation: str
    receipts: list[Receipt] = []
    refusals: list[Refusal] = []
    results: list[ReduceResult] = []
    sketches: list[AggregateSketch] = []
    placement: Placement | None = None
    """In a link's first report: the newest placement that any leader has sent. A new leader continues from it."""
    has_backlog: bool = False
    """Whether further receipts were waiting to be sent."""


class AggregatorOrder(Struct, frozen=True):
    """Leader to aggregator. A connection's first order has the manifest. The membership is sent when it changes."""

    announcement: Announcement
    manifest: Manifest | None = None
    membership: Membership | None = None
    discarded_tokens: list[int] = []
    plans: list[ReducePlan] = []


class SumTable(Struct, frozen=True, kw_only=True):
    """The change of float32 sums that lie `row_bytes` apart in a rule's state. All sizes are in bytes."""

    offset: int
    parent_offset: int
    row_count: int
    row_bytes: int
    sum_bytes: int
    groups: bytearray


class StateDelta(Struct, frozen=True):
    """A rule's state, relative to the state of `parent_id`.

    Without `tables`, `exact` is the whole uncompressed state.
    """

    exact: bytes
    parent_id: AttemptId | None = None
    tables: list[SumTable] = []

    @property
    def size(self) -> int:
        """The number of payload bytes."""
        return len(self.exact) + sum(len(table.groups) for table in self.tables)


class PrepareRequest(Struct, frozen=True, kw_only=True):
    """Leader to replica: fetch an attempt's aggregate, derive the model and fsync what reproduces it."""

    parent: Record
    attempt: str
    aggregators: list[str]
    outer_coefficients: OuterCoefficients
    ballot: Ballot = NO_BALLOT


class RuleStateRequest(Struct, frozen=True):
    """Leader to replica, concurrently with a `PrepareRequest`: fsync the rule's state after that attempt."""

    parent: Record
    attempt: str
    rule_state: StateDelta | str
    """The delta, or the name of a replica that has stored it."""
    ballot: Ballot


class PrepareReply(Struct, frozen=True):
    """Replica to leader. A majority must give the same reply."""

    model_hash: str
    aggregate_hashes: tuple[str, ...] = ()


class CommitRequest(Struct, frozen=True):
    """A record, and the commit log that decided it."""

    record: Record
    log_id: LogId
    ballot: Ballot = NO_BALLOT


class Acknowledgement(Struct, frozen=True):
    """Replica to leader: it has stored a record, a promise or a membership."""

    incarnation: str
    """A random id that changes on a restart, in which the replica may have lost its disk."""
    moves: tuple[ServerSpec, ...] = ()
    """The replica's `ServerList.moves`, which show whether another reply is from a replaced host."""
    claims: tuple[NameClaim, ...] = ()
    """Its `ServerList.claims`, which show the same for a host with an unchanged name. They include its own claim."""


class RunFailure(Struct, frozen=True):
    """Why no round follows `head_id` in `generation`. The commit log and a majority of the replicas store it."""

    head_id: AttemptId
    generation: int
    reason: str
    retry_count: int = 0
    """How many earlier failures of this round the operator has cleared."""
    is_cleared: bool = False
    """Whether the operator has cleared this failure. The entry stays, so that it supersedes the copies on old disks."""

    @property
    def version(self) -> tuple[int, bool]:
        """Orders the entries of one round."""
        return self.retry_count, self.is_cleared


class MembershipChange(Struct, frozen=True):
    """Operator to leader: a compare-and-swap of the membership."""

    expected_version: int
    """The `Membership.version` from which `membership` was derived."""
    membership: Membership


class ReplicaStatus(Struct, frozen=True):
    """A replica's newest record and state. The status counts toward a majority only if `is_ready`."""

    head: Record | None
    is_ready: bool
    problem: str | None
    free_bytes: int
    is_loaded: bool = True
    """False until the replica has read its disk. Until then, a `head` of None does not mean that the disk is empty."""
    missing_rounds: tuple[tuple[int, int], ...] = ()
    """The first and last round of each range up to `head` whose aggregates or snapshots are not copied yet."""
    retention: Retention = NO_RETENTION
    """The rounds that the replica has deleted. They are not in `missing_rounds`."""
    is_diverged: bool = False
    """Whether the replica holds rounds that the run did not continue from. It is then excluded until it is emptied."""
    is_resumed: bool = False
    """Whether `pullpush resume` has named this head since the replica started."""
    resumption: Resumption = NO_RESUMPTION
    held_generations: tuple[int, ...] = ()
    """The generations of the resumptions for which the replica holds its head, or held it until they were final."""
    dropped_generations: frozenset[int] = frozenset()
    """The generations of the resumptions that the replica stored and later dropped as overtaken."""
    revoked: frozenset[Revocation] = frozenset()
    filter_id: AttemptId | None = None
    """The newest committed attempt whose rule state the replica holds."""
    proposed_membership: Membership | None = None
    """The membership of the replica's cluster file, until the run has committed a membership with servers."""
    file_revision: int = 0
    """The `run.revision` of the replica's cluster file."""
    server_list: ServerList = ServerList()
    listed_servers: tuple[ServerSpec, ...] = ()
    """The replicas and etcd members that the replica knows. Its own entry has the address with which it started."""
    claim: NameClaim | None = None
    """The claim with which the replica was last ready since its `pullpush server` started, if any."""
    ready_move_count: int | None = None
    """The `move_count` of the replica's entry when its directory was last ready, or None if it never was."""
    marked_position: tuple[int, int] | None = None
    """The head's `position` when the replica was last ready, from the head marker outside its data directory."""
    has_heard_peers: bool = True
    """False until every running peer that can reach the replica has had time to send its server list."""
    log_id: LogId = NO_LOG_ID
    """The only commit log that the replica reads and accepts records from."""
    failure: RunFailure | None = None
    promised: Ballot = NO_BALLOT
    """The replica accepts no record or membership from a leader with a lower ballot."""
    accepted: AcceptedMembership | None = None

    @property
    def head_round(self) -> int:
        """The round of `head`, or -1."""
        return self.head.round if self.head else -1

    def has_dropped(self, generation: int) -> bool:
        """Returns whether the replica has dropped the resumption of `generation`, and has not learned it again."""
        return generation in self.dropped_generations and not self.resumption.knows_generation(generation)


class HostStates(Struct, frozen=True, kw_only=True):
    """The worker hosts that may need the operator's attention. Each dictionary maps a host to its affected indices."""

    absent: dict[str, list[int]] = {}
    """Hosts that are not connected to the leader. A spare that does not report has no indices."""
    hung: dict[str, list[int]] = {}
    """Hosts that are connected, but missed the last two rounds or have not delivered to an overdue round."""
    spare: list[str] = []
    """Spares that are waiting, and able to take over another index."""
    taken_over: dict[str, list[int]] = {}
    """Hosts that run an index instead of the host that the cluster file lists."""
    drained: dict[str, list[int]] = {}
    revoked: list[str] = []


class RunStatus(Struct, frozen=True, kw_only=True):
    """The leader's view of the run."""

    leader: str
    state: RunStateName
    reason: str
    """What the run is waiting for, or why it failed."""
    head: Commit | None
    rounds: int
    quorum: int
    worker_count: int
    contribution_count: int
    connected_workers: dict[str, int]
    """The number of connected workers in each site."""
    unreachable_servers: list[str]
    revoked: list[int]
    remaining_seconds: float | None
    """Estimated time to the final commit."""
    hosts: HostStates = HostStates()
    membership_problem: str | None = None
    """Why an edit of the cluster file has not been applied."""
    failed_after_round: int | None = None
    """The last round of a failed run, if the leader could not confirm `head`."""
    audits: AuditStatus | None = None
    """Present in an audited run."""
    superseded_workers: list[int] = []
    """The workers that catch up again, since the replicas deleted the rounds that they were downloading."""
    slow_servers: dict[str, str] = {}
    """By server name: the measurement for which the leader has stopped using a server that still answers."""
