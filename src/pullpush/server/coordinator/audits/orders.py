"""The orders that tell each worker which states to keep and send, and whether to reset. The worker sees all of it."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from pullpush.algorithm.audit.picks import list_retained_rounds
from pullpush.algorithm.audit.state import AuditState, copy_table
from pullpush.protocol.audit import AuditOrder
from pullpush.server.coordinator.audits.auditors import AssignedAudit


def create_orders(
    state: AuditState,
    stored_rounds: Iterable[dict[int, set[int]]],
    audits: Iterable[AssignedAudit],
    head_round: int,
    worker_count: int,
) -> dict[int, AuditOrder]:
    """Returns the orders that are not empty, by worker.

    `stored_rounds` are the retained rounds of each stored state from which a successor may continue.
    """
    retained_rounds = defaultdict[int, set[int]](set)
    for rounds_by_worker in (list_retained_rounds(state), *stored_rounds):
        for worker, rounds in rounds_by_worker.items():
            retained_rounds[worker] |= rounds
    requests = defaultdict(list)
    for audit in audits:
        if request := audit.state_request:
            requests[audit.task.worker].append(request)
    standings = copy_table(state.standings, worker_count)
    is_invalid = standings.has_reset_order | ~standings.has_valid_state
    is_invalid &= state.round_number == head_round  # After a gap, the rule accepts every state.
    return {
        worker: AuditOrder(
            retained_rounds=tuple(sorted(retained_rounds.get(worker, ()))),
            must_reset=bool(is_invalid[worker]),
            requests=tuple(requests.get(worker, ())),
        )
        for worker in {*retained_rounds, *np.flatnonzero(is_invalid).tolist()}
    }
