"""Messages and stored fields of replay audits. docs/audits.md explains the protocol."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from pullpush.files import compute_hash
from pullpush.protocol.layout import MAX_TENSOR_COUNT

Text = Annotated[str, Meta(max_length=200)]
_Digest = Annotated[str, Meta(max_length=16)]
ReplayEnvironment = Annotated[dict[Text, Text], Meta(max_length=128)]
"""The device, library versions, thread count, instruction set and variables on which a round's exact result depends."""


def compute_environment_hash(environment: ReplayEnvironment) -> str:
    """Returns the `environment_hash` of a claim."""
    return compute_hash(msgspec.json.encode(environment, order="sorted"))[:16]


class ReplayClaim(Struct, frozen=True, kw_only=True):
    """The part of a contribution's header that makes its round repeatable. A replay must reproduce all of it."""

    state_hash: Annotated[str, Meta(max_length=64)]
    """Hash of the `CarriedState` from which the round started. Servers ignore it if `is_reset`."""
    batch_count: Annotated[int, Meta(ge=0, le=2**32)]
    is_reset: bool
    """Whether the round started from the initial state, which an auditor builds without the worker."""
    rate_sums: Annotated[bytes, Meta(max_length=4 * MAX_TENSOR_COUNT)]
    """float32 [parameter tensor]: the learning rate summed over the steps. Finite and not negative."""
    environment_hash: Annotated[str, Meta(max_length=16)] = ""
    """Only an auditor with the same hash gets this worker's rounds."""
    gain_factor: Annotated[float, Meta(ge=0, le=1e6)] = 1.0
    """The worker's `Round.gain_factor`. A replay uses the value in its task, which the leader has checked."""
    worker_count: Annotated[int, Meta(ge=0, le=2**20)] = 0
    """The WORLD_SIZE with which the worker's process started. Workers may have been added since."""
    setting_digests: Annotated[dict[_Digest, _Digest], Meta(max_length=7)] = {}
    """The digests of the `ScriptSettings` that the worker's script has read."""
    local_steps: Annotated[int, Meta(ge=0, le=2**32)] = 0
    """The worker's `Round.local_steps`, which exceeds the commit's if `min_local_steps` was raised in a short round."""
    basis_digest: Annotated[int, Meta(ge=0, le=2**60)] = 0
    """Digest of the preconditioner's bases in this round, or 0 without one. Honest workers share them."""
    draw_digest: Annotated[str, Meta(max_length=16)] = ""
    """Digest of the global random generators after each step. A replay with another digest convicts nobody."""
    batch_digest: Annotated[str, Meta(max_length=16)] = ""
    """Digest of the first batch, used only to explain a mismatch."""


class StateRequest(Struct, frozen=True, kw_only=True):
    """Tells a worker to connect to an auditor, and to send the state from which it started `round`."""

    audit_id: int
    round: int
    auditor: str
    """The name in the auditor's certificate."""
    host: str
    port: int


class AuditOrder(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Leader to one worker, in each announcement of an audited run."""

    retained_rounds: tuple[int, ...] = ()
    """The rounds whose starting states the worker must keep, in addition to those of its newest contributions."""
    must_reset: bool = False
    requests: tuple[StateRequest, ...] = ()


class AuditorPoll(Struct, frozen=True, kw_only=True):
    """Auditor to leader: a heartbeat, which also asks for an audit if `has_idle_slot`."""

    incarnation: str
    environment: ReplayEnvironment
    running_audit_ids: tuple[int, ...] = ()
    """The leader treats any other audit of this auditor as lost."""
    awaited_audit_ids: tuple[int, ...] = ()
    """The running audits whose state has taken longer than a transfer should."""
    transfer_seconds: dict[int, float] = {}
    """By running audit whose state has arrived: how long a state of at least the self-test's size has taken."""
    has_idle_slot: bool = True


class AuditReport(Struct, frozen=True, kw_only=True):
    """Auditor to leader: the result of one audit. It may be delivered twice."""

    audit_id: int
    outcome: Literal["match", "mismatch", "missing_state", "lost"]
    mismatched_round: int | None = None
    digest: str = ""
    """With `mismatch`: the hash of the replay's result in that round. A conviction needs two equal digests."""
    correction_sketches: bytes = b""
    """With `match`: float32 tensor sketches of the drift correction with which the last replay ended."""
    cleared_sketch: bytes = b""
    """With `match` and `needs_cleared_sketch`: the float32 sketch of the update from the cleared state, or empty if
    that replay failed.
    """
    detail: str = ""
    """What differed or failed, for the operator."""
    replay_seconds: float = 0.0
    state_seconds: float = 0.0
    """The time from the audit's start until the worker's state had arrived."""
    is_timeout: bool = False
    """With `missing_state`: whether no complete answer arrived, which can be the fault of the link."""


class AuditEvent(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A decision about one worker, stored in the record of the first round that commits after it."""

    worker: int
    host: str
    verdict: Literal["passed", "repeat", "suspended", "reset", "retired", "convicted", "replaced", "pardoned"]
    rounds: tuple[int, ...] = ()
    """The replayed rounds."""
    auditor: str = ""
    detail: str = ""
    """The auditor's text, or with `replaced` the `ReplacementReason` for which a spare has taken the index."""


class AuditFinding(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """An audit that did not pass, with all that a leader needs to apply it."""

    kind: str
    """A value of `verdicts.Finding`."""
    worker: int
    host: str
    rounds: tuple[int, ...]
    auditor: str
    incarnation: str
    detail: str = ""
    digest: str = ""
    is_first_round: bool = False
    """With a mismatch: whether the replay began with the round that differs."""


class AuditorEnvironment(Struct, frozen=True):
    """The environment that the auditors `names` have last reported."""

    names: tuple[str, ...]
    environment: ReplayEnvironment


class AuditFacts(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a leader learns between two commits and its successor must know. It is committed in the roster."""

    environments: tuple[AuditorEnvironment, ...] = ()
    findings: tuple[AuditFinding, ...] = ()
    """The findings since the commit of `head_attempt`, in order. The state of any later round includes them."""
    head_attempt: str = ""

    def get_environments(self) -> dict[str, ReplayEnvironment]:
        """Returns the environment of each auditor that has ever polled."""
        return {name: entry.environment for entry in self.environments for name in entry.names}


class AuditStatus(Struct, frozen=True, kw_only=True):
    """The leader's view of the audits, for `status` and the metrics."""

    live_auditors: list[str] = []
    absent_auditors: list[str] = []
    refuted_auditors: list[str] = []
    """Auditors whose mismatch another auditor has refuted. They get no audits until they restart."""
    running_audit_count: int = 0
    verdict_counts: dict[str, int] = {}
    """The number of events of each `AuditEvent.verdict` in the whole run."""
    convicted_workers: list[int] = []
    accused_workers: list[int] = []
    """Workers that await a second replay."""
    suspended_workers: list[int] = []
    """Workers that have no weight until an audit passes."""
    unaudited_workers: list[int] = []
    """Workers whose shard has had no auditor for so long that the run is degraded."""
    verified_rounds: list[int] = []
    """By worker index: its newest round that passed an audit, or 0."""
