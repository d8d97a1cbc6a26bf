"""The leader's answer to `status`: the state of the run, and what it is waiting for."""

import time
from collections import Counter

from pullpush.protocol.messages import HostStates, RunStateName, RunStatus
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.term import Term

PAUSE_SECONDS = 3.0
"""A wait that exceeds its expected end by this long is reported as a pause."""


def create_status(
    term: Term,
    collector: Collector,
    *,
    is_finished: bool,
    has_replica_majority: bool,
    round_seconds: float | None,
    membership_problem: str | None,
    hosts: HostStates,
) -> RunStatus:
    """Returns the status. `round_seconds` is the duration of a recent round, or None before the first.

    `has_replica_majority` is whether a majority of the replicas were ready in the leader's last poll.
    """
    config = term.config
    head = term.run.head.commit
    state, reason = _describe_state(term, collector, is_finished, has_replica_majority)
    revoked = term.service.roster.find_revoked_indices(term.run.revocations)
    known_names = collector.links.live.keys() | collector.links.avoided.keys()
    lost = [server.name for server in config.get_servers("aggregator") if server.name not in known_names]
    return RunStatus(
        leader=term.service.name,
        state=state,
        reason=reason,
        head=head,
        rounds=config.run.rounds,
        quorum=config.quorum,
        worker_count=config.worker_count,
        contribution_count=len(collector.state.contributions),
        connected_workers=Counter(config.worker_sites[worker] for worker in collector.fleet.connected),
        unreachable_servers=lost + sorted(term.replicas.errors),
        revoked=sorted(revoked),
        remaining_seconds=None if round_seconds is None else round_seconds * (config.run.rounds - head.schedule_round),
        hosts=hosts,
        superseded_workers=sorted(collector.fleet.superseded & collector.fleet.connected),
        slow_servers=collector.links.avoided,
        membership_problem=membership_problem,
    )


def _describe_state(
    term: Term, collector: Collector, is_finished: bool, has_replica_majority: bool = True
) -> tuple[RunStateName, str]:
    if collector.failure:
        return "failed", collector.failure
    if term.run.head.commit.is_final:
        return "finished" if is_finished else "committing", "the final round is committed"

    due_at = collector.sealed_at if term.attempt_id else collector.state.deadline_at
    # A rejected attempt leaves `attempt_id` unset although the round was sealed.
    if due_at is not None and not collector.abandoned_count:
        due_at = max(due_at, collector.sealed_at)
    is_overdue = due_at is not None and time.monotonic() > due_at + PAUSE_SECONDS
    is_overdue |= bool(term.attempt_id and term.replicas.pending) and not has_replica_majority
    replica_sets = term.get_replica_sets(term.run.membership)
    failing = term.replicas.errors.keys() & term.replicas.pending
    if not collector.links.live:
        reason = "no aggregator is reachable"
    elif term.replicas.pending and (is_overdue or not replica_sets.has_majority(replica_sets.names - failing)):
        reason = term.replicas.describe_wait()
    else:
        reason = collector.wait_reason

    if is_overdue:
        return "paused", reason
    if term.attempt_id:
        return "committing", reason
    present_count = len(collector.fleet.connected | collector.state.contributions.keys())
    return "paused" if present_count < term.config.quorum else "collecting", reason
