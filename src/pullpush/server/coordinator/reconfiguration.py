"""Which changes of membership a leader may commit. See journal/membership.md."""

from typing import NamedTuple

import msgspec

from pullpush.protocol.membership import FileVersion, Membership
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView


class MembershipPlan(NamedTuple):
    """The membership of the open round, and why it is not what the cluster files propose."""

    membership: Membership
    problem: str | None = None


def plan_membership(committed: Membership, view: ReplicaView) -> MembershipPlan:
    """Adopts what the cluster files of a majority of the replicas propose, as far as that is safe."""
    known_version = committed.file_version or FileVersion()
    proposed = view.find_proposed_membership()
    if proposed is None:
        disagreement = "the replicas' cluster files disagree on the workers, the quorum, the replicas or the deadlines"
        return MembershipPlan(committed, disagreement if view.has_majority() else None)
    version = find_file_version(view, proposed, known_version)
    adopted = msgspec.structs.replace(proposed, file_version=version or committed.file_version)
    # The next leader would revoke these without the quorum check of `pullpush revoke`.
    if added_indices := set(proposed.revoked_workers).difference(committed.revoked_workers):
        revoked_workers = tuple(index for index in proposed.revoked_workers if index not in added_indices)
        adopted = msgspec.structs.replace(adopted, revoked_workers=revoked_workers)
    adopted = msgspec.structs.replace(adopted, quorum=committed.select_next_quorum(proposed))
    if version is None and adopted != committed:
        return MembershipPlan(
            committed,
            "most replicas have an older cluster file than the run has adopted, which is ignored; copy the newest "
            f"bundles to their hosts, or, to use that file, set run.revision = {known_version.revision + 1} in it",
        )
    if proposed.worker_count < committed.worker_count:
        return MembershipPlan(
            committed,
            f"the cluster file has {proposed.worker_count} of the run's {committed.worker_count} workers, and is "
            "ignored; workers cannot be removed, only revoked",
        )
    if problem := _find_replica_problem(committed, proposed, view):
        return MembershipPlan(msgspec.structs.replace(adopted, replicas=committed.replicas), problem)
    adopted = exclude_unedited_files(adopted)
    if differing := sorted(name for name, status in view.ready.items() if status.proposed_membership != proposed):
        difference = "has other workers, replicas, quorum or deadlines than the run"
        return MembershipPlan(adopted, f"the cluster file of {', '.join(differing)} {difference}")
    if unrevoked := added_indices - view.revoked:
        return MembershipPlan(
            adopted,
            f"workers {sorted(unrevoked)} are not revoked: additions to run.revoked_workers are ignored once the run "
            "has started; use `pullpush revoke`",
        )
    return MembershipPlan(adopted)


def may_follow(adopted: Membership, committed: Membership) -> bool:
    """Returns whether an earlier leader can have adopted `adopted` after `committed`."""
    is_current = (adopted.file_version or FileVersion()) >= (committed.file_version or FileVersion())
    return is_current and adopted.worker_count >= committed.worker_count


def find_file_version(view: ReplicaView, proposed: Membership, known: FileVersion) -> FileVersion | None:
    """Returns the version of the files that propose `proposed`, or None if all are older than `known`."""
    versions = [status.file_version for status in view.ready.values() if status.proposed_membership == proposed]
    # The earliest sighting counts, so that every replica that saw this edit goes on supporting it.
    return max(
        (version for version in versions if version >= known),
        key=lambda version: (version.revision, version.edited_round > 0, -version.edited_round),
        default=None,
    )


def exclude_unedited_files(membership: Membership) -> Membership:
    """Returns `membership` with a version that only a higher revision, or an edit that a replica sees, can reach.

    A disk from before an upgrade has no record of edits, so its version would equal that of the file in force.
    """
    revision, edited_round = membership.file_version or FileVersion()
    return msgspec.structs.replace(membership, file_version=FileVersion(revision, max(edited_round, 1)))


def _find_replica_problem(committed: Membership, proposed: Membership, view: ReplicaView) -> str | None:
    if proposed.replicas == committed.replicas:
        return None
    if not ReplicaSets.from_names(committed.replicas).has_majority(proposed.replicas):
        return (
            f"the run keeps its replicas {', '.join(committed.replicas)}, because the cluster file lacks a majority "
            "of them; remove fewer at a time"
        )
    # A replica that missed the change would not know of the added ones, and could confirm old disks without them.
    if waiting := sorted(set(proposed.replicas) - view.ready.keys()):
        return f"the replicas change once {', '.join(waiting)} can be reached and have caught up"
    return None
