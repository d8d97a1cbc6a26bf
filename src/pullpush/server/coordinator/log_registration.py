"""How a new etcd cluster becomes the run's commit log. See journal/bugs/loss-1-two-etcd-clusters.md."""

from pullpush.errors import UnavailableError
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.commit_log.interface import CommitLog, DeposedError
from pullpush.storage.replica_source import ReplicaSource


def is_log_registered(log: CommitLog, view: ReplicaView) -> bool:
    """Returns whether the replicas of `view` accept records from `log`. Raises DeposedError if `log` was replaced."""
    if not log.is_witness and (problem := view.find_sqlite_problem()):
        raise DeposedError(problem)
    if view.log_id.supersedes(log.registered_id):
        raise DeposedError("a newer etcd cluster has replaced the one that elected this coordinator")
    return not log.is_witness or NO_LOG_ID < log.registered_id == view.log_id


async def fence_earlier_logs(log: CommitLog, source: ReplicaSource) -> ReplicaView:
    """Makes every replica adopt a new id for `log`, and returns statuses that no other log can advance.

    A majority is not enough: a replica outside the majority would confirm the earlier log to a replica that has lost
    its disk. Raises UnavailableError while a replica is absent, and DeposedError if `log` was replaced.
    """
    view = await source.read_view()
    if is_log_registered(log, view):
        return view
    await _check_all_present(log, view)
    log_id = view.log_id
    if log_id.cluster_id != log.cluster_id or log_id < log.registered_id:
        newest_id = max(log_id, log.registered_id)
        generation = max(newest_id.generation, view.resumption.generation)
        log_id = LogId(generation, newest_id.sequence + 1, log.cluster_id)
    await source.send_log_id(log_id)
    # A replica may have acknowledged, lost its disk and recovered from peers that had not adopted the id yet.
    view = await source.read_view()
    await _check_all_present(log, view)
    if names := sorted(name for name, status in view.statuses.items() if status.log_id != log_id):
        raise UnavailableError(f"waiting for {', '.join(names)} to adopt the new etcd cluster")
    # A minority's newest round could reach a majority after the log's head was restored without it.
    if view.find_majority_head() != view.newest_head:
        raise UnavailableError(
            f"waiting for a majority of replicas to hold the newest round; {view.describe_unready()}"
        )
    return view


async def _check_all_present(log: CommitLog, view: ReplicaView) -> None:
    """Raises UnavailableError if a replica is absent, unless its log has too few etcd members left to be a witness."""
    if not view.has_majority():
        raise UnavailableError(f"waiting for a majority of replicas: {view.describe_unready()}")
    if not (absent_names := view.list_absent()):
        return
    is_majority_enough = view.is_resumed or await log.has_predecessor(view.log_id)
    if not await log.has_members(is_majority_enough=is_majority_enough):
        members = "a majority of the members" if is_majority_enough else "every member"
        raise UnavailableError(
            f"waiting for {', '.join(absent_names)}, since a new etcd cluster needs every replica or {members}; "
            + ("start or replace the missing hosts" if is_majority_enough else view.describe_remedy())
        )
