"""Which changes of membership a leader may commit. See journal/membership.md."""

from typing import NamedTuple

import msgspec

from pullpush.protocol.membership import Membership
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView


class MembershipPlan(NamedTuple):
    """The membership of the open round, and why it is not what the cluster files propose."""

    membership: Membership
    problem: str | None = None


def plan_membership(committed: Membership, view: ReplicaView) -> MembershipPlan:
    """Adopts what the cluster files of a majority of the replicas propose, as far as that is safe."""
    proposed = view.find_proposed_membership()
    if proposed is None:
        disagreement = "the replicas' cluster files disagree on the workers, the replicas or the [run] table"
        return MembershipPlan(committed, disagreement if view.has_majority() else None)
    if proposed.worker_count < committed.worker_count:
        return MembershipPlan(
            committed,
            f"the cluster file has {proposed.worker_count} of the run's {committed.worker_count} workers, and is "
            "ignored; workers cannot be removed, only revoked",
        )
    if problem := _find_replica_problem(committed, proposed, view):
        return MembershipPlan(msgspec.structs.replace(proposed, replicas=committed.replicas), problem)
    if differing := sorted(name for name, status in view.ready.items() if status.proposed_membership != proposed):
        fields = _list_differing_fields(proposed, [view.ready[name].proposed_membership for name in differing])
        return MembershipPlan(
            proposed, f"the cluster file of {', '.join(differing)} differs from the run in {', '.join(fields)}"
        )
    return MembershipPlan(proposed)


def _list_differing_fields(membership: Membership, others: list[Membership | None]) -> list[str]:
    return [
        "workers" if field == "site_runs" else field
        for field in Membership.__struct_fields__
        if any(getattr(other, field, None) != getattr(membership, field) for other in others)
    ]


def _find_replica_problem(committed: Membership, proposed: Membership, view: ReplicaView) -> str | None:
    if proposed.replicas == committed.replicas:
        return None
    if not ReplicaSets.from_names(committed.replicas).has_majority(proposed.replicas):
        return (
            f"the run keeps its replicas {', '.join(committed.replicas)}, because the cluster file lacks a majority "
            "of them; remove fewer at a time"
        )
    # A replica that missed the change would not know of the added ones, and could confirm old disks without them.
    # One that still copies earlier rounds may need the removed replicas for them.
    complete_names = {name for name, status in view.ready.items() if not status.missing_round_count}
    if waiting := sorted(set(proposed.replicas) - complete_names):
        return f"the replicas change once {', '.join(waiting)} can be reached and have caught up"
    return None
