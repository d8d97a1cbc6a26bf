"""The leader's answer to `status`: the state of the run, and what it is waiting for."""

import time
from collections import Counter
from collections.abc import Set

from pullpush.protocol.messages import RunStateName, RunStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.term import Term

PAUSE_SECONDS = 3.0
"""A wait this much longer than planned is reported as a pause."""


def create_status(
    term: Term,
    collector: Collector,
    view: ReplicaView,
    *,
    is_finished: bool,
    round_seconds: float | None,
    membership_problem: str | None,
) -> RunStatus:
    """Returns the status. `round_seconds` is the duration of a recent round, if there was one."""
    config = term.config
    head = term.run.head.commit
    responsive = collector.fleet.get_responsive()
    state, reason = _describe_state(term, collector, view, responsive, is_finished)
    lost = [server.name for server in config.get_servers("aggregator") if server.name not in collector.links.live]
    return RunStatus(
        leader=term.service.name,
        state=state,
        reason=reason,
        head=head,
        rounds=config.run.rounds,
        quorum=config.quorum,
        worker_count=config.worker_count,
        contribution_count=len(collector.state.contributions),
        connected_workers=Counter(config.worker_sites[worker] for worker in responsive),
        absent_workers=sorted(set(range(config.worker_count)) - responsive - term.run.revoked),
        stalled_workers=collector.fleet.get_stalled(),
        unreachable_servers=lost + sorted(term.replicas.errors),
        revoked=sorted(term.run.revoked),
        remaining_seconds=None if round_seconds is None else round_seconds * (config.run.rounds - head.schedule_round),
        membership_problem=membership_problem,
        finish_by=config.run.finish_by,
    )


def _describe_state(
    term: Term, collector: Collector, view: ReplicaView, responsive: Set[int], is_finished: bool
) -> tuple[RunStateName, str]:
    if collector.failure:
        return "failed", collector.failure
    if term.run.head.commit.is_final:
        return "finished" if is_finished else "committing", "the final round is committed"

    due_at = collector.sealed_at if term.attempt_id else collector.state.deadline_at
    is_overdue = due_at is not None and time.monotonic() > due_at + PAUSE_SECONDS
    replica_sets = term.get_replica_sets(term.run.membership)
    failing = term.replicas.errors.keys() & term.replicas.pending
    contributions = collector.state.contributions
    quorum = term.config.quorum
    # Each of these causes is named when it arises, and not only once the round has reached it.
    if not collector.links.live:
        return "paused", "no aggregator is reachable"
    if term.replicas.pending and (is_overdue or not replica_sets.has_majority(replica_sets.names - failing)):
        return "paused", term.replicas.describe_wait()
    if not view.has_majority():
        return "paused", f"waiting for a majority of replicas: {view.describe_unready()}"
    if not term.attempt_id and len(responsive | contributions.keys()) < quorum:
        return (
            "paused",
            f"{len(contributions)} of {quorum} contributions{collector.state.describe_absences(responsive)}",
        )
    if is_overdue:
        return "paused", collector.wait_reason
    return "committing" if term.attempt_id else "collecting", collector.wait_reason
