"""What a new leader does before it opens a round: find the true head, or commit round 0."""

import asyncio
import logging
import secrets
import time
from dataclasses import dataclass, field

import numpy as np

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.weights import create_history
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.concurrency import RETRY_SECONDS
from pullpush.protocol.messages import PrepareReply, ReplicaStatus
from pullpush.protocol.model_file import load_initial_model
from pullpush.protocol.model_state import Slicing, compute_model_hash
from pullpush.protocol.records import FORMAT_VERSION, Commit, Manifest, Record, get_fixed_settings
from pullpush.protocol.sources import ReplicaSource, get_blob_path, get_head_round
from pullpush.server.attempt import compute_config_hash, create_attempt_id
from pullpush.server.commit_log import CommitLog, DeposedError, encode_head
from pullpush.server.placement import choose_slice_count
from pullpush.server.replica_group import ReplicaGroup

_logger = logging.getLogger(__name__)


@dataclass
class RunState:
    """The committed state that a leader works from."""

    slicing: Slicing
    first_commit: Commit
    head: Record
    history: Floats
    revoked: frozenset[int]
    recent_commits: list[Commit] = field(default_factory=list)
    """From the newest snapshot to the head."""
    sealed_nonces: dict[int, str] = field(default_factory=dict)
    """By worker: its newest contribution in any committed round."""

    def advance(self, record: Record, history: Floats) -> None:
        """Makes `record` the head."""
        first = self.slicing.get_snapshot_round(record.round)
        self.recent_commits = [commit for commit in (*self.recent_commits, record.commit) if commit.round >= first]
        self.sealed_nonces |= record.earlier_nonces | {member.worker: member.nonce for member in record.sealed}
        self.head, self.history = record, history


async def commit_record(
    log: CommitLog, replicas: ReplicaGroup, epoch: int, parent: Record | None, record: Record
) -> None:
    """Decides `record` in the log, then stores it on a majority of replicas. Only then may anyone see it."""
    while True:
        try:
            if not await log.swap_head(epoch, parent, record):
                raise DeposedError(f"the commit log refused round {record.round} from epoch {epoch}")
            break
        except UnavailableError:  # The swap may have happened; repeating it finds out.
            await asyncio.sleep(RETRY_SECONDS)
    await replicas.call_majority("/commit", lambda _: record, bool)


async def recover_run(
    config: Config, log: CommitLog, replicas: ReplicaGroup, source: ReplicaSource, epoch: int
) -> RunState:
    """Returns the run's state, with its head in the log and on a majority of replicas."""

    def has_majority(statuses: list[ReplicaStatus]) -> bool:
        return sum(status.is_ready for status in statuses) >= config.replica_majority

    def is_conclusive(statuses: list[ReplicaStatus]) -> bool:
        """With two records of one round, only the other replicas can tell which of them a majority holds."""
        commits = {status.head.commit for status in statuses if status.head}
        return has_majority(statuses) and len(commits) == len({commit.round for commit in commits})

    replies, logged, revoked = await asyncio.gather(
        source.read_statuses(is_enough=is_conclusive), log.read_head(), log.read_revoked()
    )
    statuses = [status for status in replies.values() if status]
    if not has_majority(statuses):
        problems = (
            f"{name}: {status.problem if status else 'unreachable'}"
            for name, status in replies.items()
            if not (status and status.is_ready)
        )
        raise UnavailableError(f"waiting for a majority of replicas: {'; '.join(problems)}")
    is_rolled_back = any(get_head_round(status) > (logged.round if logged else -1) for status in statuses)
    if is_rolled_back and not has_majority([status for status in statuses if status.head]):
        # An empty replica cannot vouch that no later round was exposed.
        replies = await source.read_statuses()
        statuses = [status for status in replies.values() if status]
        if sum(status.is_loaded for status in statuses) < len(replies):
            raise UnavailableError("the commit log is behind and a replica is empty; waiting for every replica")
    # Of two records of one round, a majority's may have been exposed, so it goes before the log's.
    heads = [status.head for status in statuses if status.head]
    candidates = [*(each for each in heads if heads.count(each) >= config.replica_majority), logged, *heads]
    head = max(filter(None, candidates), key=lambda each: each.round, default=None)
    if head is None:
        first_record = head = await asyncio.to_thread(_create_first_record, config, epoch)
        await replicas.call_majority("/initialize", lambda _: first_record, PrepareReply)
    elif head != logged:
        _logger.warning("the commit log was rolled back; restoring round %d from the replicas", head.round)
    if head != logged or sum(status.head == head for status in statuses) < config.replica_majority:
        await commit_record(log, replicas, epoch, logged, head)
    source.head = head
    for name, status in replies.items():
        if not (status and status.is_ready):
            source.record_failure(name)
    first, history = await asyncio.gather(source.read_record(0), _read_history(config, source, head))
    assert first.manifest is not None
    first.manifest.check_config(config)
    slicing = Slicing(first.manifest)
    first_round = slicing.get_snapshot_round(head.round)
    run = RunState(slicing, first.commit, head, history, frozenset(revoked | set(head.revoked)))
    for record in (*await source.read_records(first_round, head.round - 1), head):
        run.advance(record, history)
    return run


async def _read_history(config: Config, source: ReplicaSource, head: Record) -> Floats:
    empty = create_history(config.worker_count)
    if head.round == 0:
        return empty
    try:
        async with asyncio.timeout(5):
            payload = await source.fetch(get_blob_path("filter", head.round, head.commit.attempt, 0))
    except (UnavailableError, TimeoutError) as error:
        _logger.warning(
            "the filter starts with no history, since no replica has that of round %d: %s", head.round, error
        )
        return empty
    return payload.view(np.float32).reshape(-1, *empty.shape[1:])


def _create_first_record(config: Config, epoch: int) -> Record:
    tensors, layout = load_initial_model(config.initial_model_path)
    manifest = Manifest(
        format_version=FORMAT_VERSION,
        run_id=secrets.token_hex(8),
        tensors=layout.specs,
        slice_count=choose_slice_count(config, layout),
        download_bits=config.algorithm.download_bits,
        snapshot_interval=config.run.snapshot_interval,
        settings=get_fixed_settings(config),
    )
    commit = Commit(round=0, attempt=create_attempt_id(epoch), parent_hash="", model_hash=compute_model_hash(tensors))
    record = Record(commit=commit, config_hash=compute_config_hash(config), committed_at=time.time(), manifest=manifest)
    encode_head(record)  # Refuses an oversized record before the replicas store a snapshot for it.
    return record
