"""Finds the newest round that a reader may see: one whose record a majority of replicas hold.

After a rollback of the commit log, the head of a minority can be an orphan: another attempt commits its round.
"""

import contextlib
from collections.abc import Sequence

from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Record
from pullpush.protocol.sources import DirectorySource, ReplicaSource, get_head_round
from pullpush.protocol.store import Store


async def read_live_head(replicas: ReplicaSource, majority: int, awaited_round: int | None) -> Record | None:
    """Takes the newest round among a majority of ready replicas, then waits until a majority holds it.

    Returns None if no replica answers. A replica that is behind `awaited_round` first gets a second to reach it.
    """
    min_round = -1

    def select_current(statuses: Sequence[ReplicaStatus | None]) -> list[ReplicaStatus]:
        return [status for status in statuses if status and status.is_ready and get_head_round(status) >= min_round]

    def is_enough(statuses: Sequence[ReplicaStatus]) -> bool:
        return len(select_current(statuses)) >= majority

    replies = list((await replicas.read_statuses(awaited_round, is_enough)).values())
    if not any(replies):
        return None
    statuses = select_current(replies)
    if len(statuses) >= majority and len(set(map(get_head_round, statuses))) > 1:
        min_round = max(map(get_head_round, statuses))
        statuses = select_current(list((await replicas.read_statuses(min_round, is_enough)).values()))
    if len(statuses) < majority:
        raise UnavailableError(f"only {len(statuses)} replicas are reachable and up to date; {majority} needed")
    head = min(statuses, key=get_head_round).head
    if head is None:
        raise UnavailableError("round 0 is not committed yet")
    commits = [status.head.commit for status in statuses if status.head]
    if any(head.commit.attempt not in (commit.attempt, commit.parent_attempt) for commit in commits):
        raise UnavailableError(f"the replicas do not agree on round {head.round} yet")
    return head


def read_stored_head(stores: Sequence[Store]) -> tuple[Record, DirectorySource]:
    """Returns the head of stopped replicas or of an archive, and a source that prefers the directories holding it."""
    last_rounds = [store.find_last_round() for store in stores]
    if (last := max(last_rounds, default=-1)) < 0:
        raise UnavailableError("no replica answers, and no round is stored on this machine")
    newest = [store for store, round_number in zip(stores, last_rounds, strict=True) if round_number == last]
    records: dict[Store, Record] = {}
    for store in newest:
        with contextlib.suppress(IntegrityError):
            records[store] = store.read_record(last)
    head = max(records.values(), key=list(records.values()).count) if records else newest[0].read_record(last)
    holders = [store for store in newest if records.get(store, head) == head]  # A damaged copy was once stored.
    if len(holders) <= len(stores) // 2:
        raise UnavailableError(
            f"round {last} is on a minority of replicas; resume the run, or read {holders[0].directory}"
        )
    return head, DirectorySource(sorted(stores, key=lambda store: store not in holders))
