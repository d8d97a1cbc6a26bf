"""What a new leader does before it opens a round: find the true head, or commit round 0."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from pullpush.algorithm.outer import get_default_optimizer_kind
from pullpush.algorithm.rules import create_rule
from pullpush.concurrency import wait_for_future
from pullpush.config import Config
from pullpush.errors import ConfigError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.batch_norm import create_first_state
from pullpush.protocol.channels import CHANNELS
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.records import (
    FORMAT_VERSION,
    AttemptId,
    Commit,
    Manifest,
    Record,
    Resumption,
    resolve_algorithm,
    resolve_fixed_settings,
)
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.roster import Revocation
from pullpush.server.commit_log.interface import CommitLog, DeposedError, encode_head
from pullpush.server.coordinator.attempt import compute_config_hash, create_attempt_id
from pullpush.server.coordinator.commit import commit_record
from pullpush.server.coordinator.first_membership import choose_first_membership
from pullpush.server.coordinator.log_registration import fence_earlier_logs, is_log_registered
from pullpush.server.coordinator.placement import choose_slice_count
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.rule_state import RuleState, check_audit_state_size
from pullpush.storage.model_file import load_initial_model
from pullpush.storage.model_state import Slicing, compute_model_hash
from pullpush.storage.replica_source import ReplicaSource

_CLAIM_TIMEOUT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


@dataclass
class RunState:
    """The committed state that a leader works from."""

    slicing: Slicing
    first_commit: Commit
    head: Record
    rule_state: RuleState
    revocations: frozenset[Revocation]
    membership: Membership
    """The head's membership. For a head from release 0.1.0, which stored none, the first membership."""
    resumption: Resumption
    logged_failure: RunFailure | None = None
    """The commit log's failure when the term began."""
    revoked: frozenset[int] = frozenset()
    """The indices that no host may use now: those that are drained, or whose host is revoked."""
    recent_commits: list[Commit] = field(default_factory=list)
    """The commits from the newest snapshot to the head."""
    sealed_nonces: dict[int, str] = field(default_factory=dict)
    """The nonce of each worker's newest contribution in any committed round."""

    @property
    def generation(self) -> int:
        """The generation of the rounds that this leader commits. Each `pullpush resume` starts a new generation."""
        return self.resumption.generation

    def advance_head(self, record: Record, rule_state: RuleState) -> None:
        """Makes `record` the head."""
        first = self.slicing.get_snapshot_round(record.round)
        self.recent_commits = [commit for commit in (*self.recent_commits, record.commit) if commit.round >= first]
        self.sealed_nonces |= record.earlier_nonces | {member.worker: member.nonce for member in record.sealed}
        self.head = record
        self.membership = record.membership or self.membership
        self.rule_state = rule_state


def choose_head(view: ReplicaView, logged: Record | None) -> Record | None:
    """Returns the record to continue from, or None for a new run. Raises UnavailableError while that is undecided."""
    view.check_history(logged if view.statuses else None)
    if not view.has_majority():
        raise UnavailableError(f"waiting for a majority of replicas: {view.describe_unready()}")
    if view.is_obsolete(logged):
        logged = None
    if logged is None and view.has_majority(lambda status: status.head is None):
        return None
    # A record on a majority may have been exposed, so it takes precedence over the log's record of the same round.
    shared = view.find_majority_head()
    if shared and (logged is None or shared.position >= logged.position):
        return shared
    if logged and view.has_majority(lambda status: status.head is None or status.head.position <= logged.position):
        return logged
    raise UnavailableError("waiting for a majority of replicas to agree on the newest round")


async def recover_run(
    config: Config,
    log: CommitLog,
    replicas: ReplicaGroup,
    source: ReplicaSource,
    epoch: int,
    apply_edit: Callable[[ReplicaGroup, ReplicaView, Record, Membership], Awaitable[Membership]] | None = None,
) -> tuple[RunState, Membership, ReplicaView]:
    """Returns the run's state, the membership that `Term.start` must commit, and the replicas' statuses.

    The head is then in the log and on a majority of replicas, and no earlier leader can commit a round or a membership.
    `apply_edit` may commit a successor of the recovered membership, before anything waits for a second host.
    """

    def is_conclusive(view: ReplicaView) -> bool:
        """Returns whether `view` suffices, without the statuses of the other replicas.

        It does not with two records of one round, since only the other replicas show which record a majority holds. A
        first membership needs every replica's cluster file.
        """
        attempt_ids = {status.head.commit.id for status in view.statuses.values() if status.head}
        has_conflicting_heads = len(attempt_ids) > len({attempt_id.round for attempt_id in attempt_ids})
        membership = view.find_membership(view.newest_head) if view.newest_head else None
        return bool(membership and membership.servers) and view.has_majority() and not has_conflicting_heads

    while True:
        reads = asyncio.gather(source.read_view(is_enough=is_conclusive), log.read_state())
        view, (logged, revoked, logged_failure) = await wait_for_future(reads)
        if not (is_registered := is_log_registered(log, view)):
            view = await fence_earlier_logs(log, source)
        view = ReplicaView(config, view.statuses, logged)
        head = choose_head(view, logged)
        if view.replica_sets.sets <= replicas.promised_sets.sets:
            break
        try:  # Only statuses that are read after the promises show everything that an earlier leader can commit.
            await asyncio.wait_for(replicas.claim_ballot(view, epoch), _CLAIM_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(
                f"waiting for a majority of replicas: {'; '.join(replicas.errors.values())}"
            ) from None
    if not ReplicaSets.from_record(head, config).sets <= view.replica_sets.sets:
        raise UnavailableError("waiting for a majority of replicas to agree on the newest round")
    generation = view.resumption.generation
    membership = view.find_membership(head) if head else None
    if membership is None or not membership.servers:
        membership = choose_first_membership(config, view, head)
    elif head and apply_edit:
        membership = await apply_edit(replicas, view, head, membership)
    if head is None:
        _check_newest_revision(config, view)
        first_record = head = await asyncio.to_thread(_create_first_record, config, membership, epoch, generation)
        try:
            await replicas.call_majority(view.replica_sets, routes.INITIALIZE, lambda _: first_record)
        except DeposedError:  # A ConfigError makes this coordinator yield to a coordinator with another copy.
            raise ConfigError(
                f"the leader's copy of {config.initial_model_path} differs from the replicas' copies; copy the "
                "bundles again"
            ) from None
    elif head != logged:
        _logger.warning("the commit log has another head; restoring round %d from the replicas", head.round)
    if head != logged or head != view.find_majority_head():
        await commit_record(config, log, replicas, epoch, logged, head, view.log_id)
    # A replica that lost its disk relies on the log, which may have been reset or rolled back since a revocation.
    if unlogged_workers := view.revoked.difference(revoked, head.get_revocations()):
        await log.add_revoked(epoch, unlogged_workers)
    if not is_registered:  # A witness must hold every exposed round, which the log does only from this point.
        await log.register_id(epoch, view.log_id)
    source.head = head
    for name in view.replica_sets.names - view.ready.keys():
        source.record_failure(name)
    reading = asyncio.gather(_read_records(config, source, head), _read_rule_state(source, head))
    (slicing, first, recent_records), rule_state = await wait_for_future(reading)
    run = RunState(
        slicing=slicing,
        first_commit=first.commit,
        head=head,
        rule_state=rule_state,
        revocations=view.revoked.union(revoked, head.get_revocations()),
        membership=head.membership or membership,
        resumption=view.resumption,
        logged_failure=logged_failure,
    )
    for record in (*recent_records, head):
        run.advance_head(record, rule_state)
    return run, membership, view


async def _read_records(config: Config, source: ReplicaSource, head: Record) -> tuple[Slicing, Record, list[Record]]:
    """Returns the slicing, the record of round 0, and the records from the newest snapshot to the parent of `head`."""
    first = await source.read_record(0)
    assert first.manifest is not None
    first.manifest.check_config(config)
    slicing = Slicing(first.manifest)
    return slicing, first, await source.read_records(slicing.get_snapshot_round(head.round), head.round - 1)


def _check_newest_revision(config: Config, view: ReplicaView) -> None:
    """Raises UnavailableError if a replica has a newer bundle, since round 0 fixes the settings of `config`."""
    newest_revision = max(status.file_revision for status in view.statuses.values())
    if config.run.revision is not None and config.run.revision < newest_revision:
        raise UnavailableError(
            f"the leader uses {config.path} with run.revision = {config.run.revision}, but a replica has revision "
            f"{newest_revision}; copy the newest bundle to the leader's host and restart its servers"
        )


async def _read_rule_state(source: ReplicaSource, head: Record) -> RuleState:
    """Returns the rule's state after `head`. Falls back to an earlier state if no absent replica may hold it."""

    async def fetch_state(attempt_id: AttemptId) -> RuleState:
        return RuleState(attempt_id, await source.fetch(routes.FILTER.get_path(*attempt_id, 0)))

    if head.round == 0:
        return RuleState()
    with contextlib.suppress(UnavailableError):
        return await fetch_state(head.commit.id)
    view = await source.read_view()
    with contextlib.suppress(UnavailableError):  # A replica with the state may have returned meanwhile.
        return await fetch_state(head.commit.id)
    is_resumed_head = view.resumption.supersedes(head.generation)
    if (absent_names := view.replica_sets.names.intersection(view.list_absent())) and not is_resumed_head:
        raise UnavailableError(
            f"waiting for {', '.join(sorted(absent_names))}, which may hold the filter's state of round {head.round}; "
            f"{view.describe_remedy()}"
        )
    if offered := [status.filter_id for status in view.valid.values() if status.filter_id]:
        _logger.warning("the filter continues from its state of round %d", max(offered).round)
        return await fetch_state(max(offered))
    _logger.warning("the filter starts with an empty state, since every copy is lost")
    return RuleState()


def _create_first_record(config: Config, membership: Membership, epoch: int, generation: int) -> Record:
    tensors, layout = load_initial_model(config.initial_model_path)
    if config.algorithm.rule == "audited":
        check_audit_state_size(config.worker_count, len(layout.get_specs("parameter")))
    model_hash = compute_model_hash(tensors)
    manifest = Manifest(
        format_version=FORMAT_VERSION,
        run_id=secrets.token_hex(8),
        tensors=layout.specs,
        slice_count=choose_slice_count(config, layout),
        download_bits=resolve_algorithm(config).download_bits,
        snapshot_interval=config.run.snapshot_interval,
        settings=resolve_fixed_settings(config),
        outer_optimizer=get_default_optimizer_kind(),
        channels=tuple(CHANNELS),
        # A run that continues from another run's model must not repeat that run's batches.
        seed=int(model_hash[:8], 16) if config.run.seed is None else config.run.seed,
        rule_version=create_rule(config.algorithm).version,
    )
    commit = Commit(
        round=0,
        attempt=create_attempt_id(epoch),
        parent_hash="",
        model_hash=model_hash,
        batch_norm=create_first_state(config, layout.specs),
    )
    record = Record(
        commit=commit,
        config_hash=compute_config_hash(config),
        committed_at=time.time(),
        manifest=manifest,
        membership=membership,
        generation=generation,
    )
    encode_head(record)  # Refuses an oversized record before the replicas store a snapshot for it.
    return record
