"""How the rule's state reaches the replicas, and a new leader. See journal/round-time.md."""

import contextlib
import logging
from typing import NamedTuple

import numpy as np

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE
from pullpush.concurrency import TRANSIENT_ERRORS, try_each
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.records import AttemptId, Record
from pullpush.protocol.replica_view import ReplicaView
from pullpush.storage.replica_source import READ_IDLE_SECONDS, ReplicaSource
from pullpush.transport.client import Transport

MAX_PREPARED_WORKER_COUNT = 128
"""Up to this many workers, about 1 MB of state, the replicas store the state of every round before its commit."""
CHECKPOINT_INTERVAL = 16
"""A larger fleet's state is stored after every so many commits. The rule tolerates one that is twice as old."""

_logger = logging.getLogger(__name__)


class StoredRuleState(NamedTuple):
    """The rule's state after `round`."""

    values: Floats
    round: int


def is_state_prepared(worker_count: int) -> bool:
    """Returns whether a fleet's rule state is part of each `PrepareRequest`."""
    return worker_count <= MAX_PREPARED_WORKER_COUNT


async def store_checkpoint(transport: Transport, source: ReplicaSource, committed: AttemptId, state: Floats) -> bool:
    """Returns whether one replica has stored `state`. The others copy it from there."""

    async def send_state(name: str) -> None:
        try:
            path = routes.ADD_FILTER.get_path(*committed, 0)
            await transport.fetch(name, path, state.view(np.uint8), idle_seconds=READ_IDLE_SECONDS)
        except TRANSIENT_ERRORS:
            source.record_failure(name)
            raise

    with contextlib.suppress(UnavailableError):
        await try_each(source.list_replicas(), send_state)
        return True
    return False


async def read_rule_state(source: ReplicaSource, view: ReplicaView, head: Record, worker_count: int) -> StoredRuleState:
    """Returns the rule's state after `head`, or the newest that a majority of the replicas have."""

    async def fetch_state(attempt_id: AttemptId) -> StoredRuleState:
        payload = await source.fetch(routes.FILTER.get_path(*attempt_id, 0))
        return StoredRuleState(payload.view(np.float32), attempt_id.round)

    def find_newest_state(view: ReplicaView) -> AttemptId | None:
        offered = [status.filter_id for status in view.ready.values() if status.filter_id]
        return max(offered, default=None) if view.has_majority() else None

    if head.round == 0:
        return StoredRuleState(EMPTY_RULE_STATE, 0)
    if is_state_prepared(worker_count):
        with contextlib.suppress(UnavailableError):
            return await fetch_state(head.commit.id)
    elif checkpoint := find_newest_state(view):
        return await fetch_state(checkpoint)
    elif head.round < 2 * CHECKPOINT_INTERVAL:
        return StoredRuleState(EMPTY_RULE_STATE, 0)
    view = await source.read_view()
    if newest := find_newest_state(view):
        _logger.warning("the filter continues from its state of round %d", newest.round)
        return await fetch_state(newest)
    if view.replica_sets.names - view.ready.keys() and not view.is_resumed:
        raise UnavailableError(f"waiting for a replica that has the filter's state: {view.describe_unready()}")
    _logger.warning("the filter starts with an empty state, since every copy is lost")
    return StoredRuleState(EMPTY_RULE_STATE, 0)
