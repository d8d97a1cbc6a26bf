"""Derives the first membership from the replicas' cluster files, for a new run or one from a release up to 0.2.3."""

from msgspec.structs import replace

from pullpush.config import Config
from pullpush.errors import ConfigError, RefusedError, UnavailableError
from pullpush.protocol.membership import Membership
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.roster_changes import get_roster, plan_edit


def choose_first_membership(config: Config, view: ReplicaView, head: Record | None) -> Membership:
    """Returns the first membership that lists servers. Raises UnavailableError or ConfigError if the files give none.

    This is the only time that the run adopts values from the replicas' copies of the cluster file.
    """
    proposed = view.find_proposed_membership()
    proposals = [status.proposed_membership for status in view.valid.values()]
    is_unanimous = len({other and replace(other, pacing=None, servers=(), file_ids=()) for other in proposals}) == 1
    if proposed and head and head.membership:
        revision = min(status.file_revision for status in view.valid.values())
        is_current = is_unanimous and revision >= (head.membership.file_version or (0, 0))[0]
        membership = _migrate_membership(config, head.membership, proposed, is_current=is_current)
    elif proposed and is_unanimous and view.replica_sets.names == set(proposed.replicas):
        membership = _check_first_release(proposed, head) if head else proposed
    else:
        raise UnavailableError(
            "the servers' cluster files disagree on the workers, the quorum, the servers or the deadlines; copy "
            "the same file to every host"
        )
    # Nonzero after `pullpush resume --round 0`, which had a membership before.
    generation, version = view.server_list.position
    return replace(
        membership,
        authority=view.server_list.authority,
        generation=max(generation, view.resumption.generation),
        version=version + 1,
    )


def _check_first_release(proposed: Membership, head: Record) -> Membership:
    """Returns `proposed` for a run whose records have no membership, with no lower default quorum than `head`."""
    known_workers = [*head.earlier_nonces, *(member.worker for member in head.sealed)]
    if (last_index := max(known_workers, default=0)) >= proposed.worker_count:
        raise ConfigError(f"the run has a worker {last_index}, which the cluster file lacks; restore its entry")
    return replace(proposed, quorum=max(proposed.quorum, head.quorum)) if proposed.has_default_quorum else proposed


def _migrate_membership(config: Config, stored: Membership, proposed: Membership, *, is_current: bool) -> Membership:
    """Returns `stored` with the hosts and the servers of `proposed` and, if `is_current`, with its other edits."""
    if proposed.worker_count < stored.worker_count:
        raise ConfigError(
            f"the run has a worker {stored.worker_count - 1}, which the cluster file lacks; restore its entry"
        )
    if missing_names := sorted(set(stored.replicas).difference(proposed.replicas)):
        raise ConfigError(
            f"the run stores its rounds on {', '.join(missing_names)}, which the cluster file lacks; list every "
            "replica for the first start with this release"
        )
    roster = get_roster(proposed)
    roster = replace(roster, listed_hosts=roster.listed_hosts[: stored.worker_count])
    membership = replace(
        stored, roster=roster, servers=proposed.servers, pacing=stored.pacing or proposed.pacing, file_version=None
    )
    if not is_current:
        return membership
    if stored.file_version is None and proposed.has_default_quorum and proposed.worker_count > stored.worker_count:
        membership = replace(membership, has_default_quorum=True)  # Release 0.1.0 did not store this flag.
    try:
        return replace(plan_edit(membership, proposed, config.algorithm), replicas=stored.replicas)
    except RefusedError as error:
        raise ConfigError(error.detail) from None
