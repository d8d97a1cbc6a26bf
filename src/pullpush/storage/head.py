"""Finds the newest round that a reader may see: the newest whose record a majority of the replicas hold.

After a rollback of the commit log, a minority's head can be an orphan: another attempt commits its round.
"""

import contextlib
from collections.abc import Sequence

from pullpush.config import Config
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.write_quorum import WriteQuorum
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.store import Store


class UnknownHeadError(UnavailableError):
    """The run may have committed rounds that this machine's directories, or the answering replicas, lack."""


class MinorityHeadError(UnknownHeadError):
    """The newest stored round is on a minority: either it never committed, or the other disks were rolled back."""


def list_required_witnesses(view: ReplicaView, config: Config) -> list[str]:
    """Returns the replicas of which one must answer before the majority of `view` proves the head, or [].

    A machine with most replicas may have been replaced under its name, which only another host can report.
    """
    head = view.newest_head
    if not (head and head.membership) or head.commit.is_final:
        return []
    # The second host may have been added since the head.
    committed = view.server_list if view.server_list.position > head.membership.position else head.membership
    quorum = WriteQuorum.from_servers(view.replica_sets, config, view.server_list, committed)
    return quorum.list_required_peers(view.current_statuses)


async def read_live_head(replicas: ReplicaSource, awaited_round: int | None) -> Record | None:
    """Finds the newest round among a majority of ready replicas, and returns its record once a majority holds it.

    Returns None if no replica answers. A replica that is behind `awaited_round` first gets a second to reach it.
    """
    return (await read_checked_head(replicas, awaited_round))[0]


async def read_checked_head(
    replicas: ReplicaSource, awaited_round: int | None, config: Config | None = None
) -> tuple[Record | None, UnknownHeadError | None]:
    """Like `read_live_head`. With `config`, also returns the reason if the run may have later rounds."""
    min_round = -1

    def has_majority_at_min_round(view: ReplicaView) -> bool:
        return view.has_majority(lambda status: status.head_round >= min_round)

    def is_conclusive(view: ReplicaView) -> bool:
        return view.has_majority() and not (config and list_required_witnesses(view, config))

    view = await replicas.read_view(awaited_round, is_conclusive)
    if not view.statuses:
        return None, None
    if not view.has_majority():
        raise UnavailableError(f"no majority of the replicas is up to date: {view.describe_unready()}")
    required_names = list_required_witnesses(view, config) if config else []
    min_round = max(status.head_round for status in view.ready.values())
    if not has_majority_at_min_round(view):
        view = await replicas.read_view(min_round, has_majority_at_min_round)
    if not has_majority_at_min_round(view):
        raise UnavailableError(f"no majority of the replicas holds round {min_round} yet")
    if min_round < 0:
        raise UnavailableError("round 0 is not committed yet")
    heads = [status.head for status in view.ready.values() if status.head and status.head_round >= min_round]
    head = min(heads, key=lambda record: record.round)
    if any(head.commit.attempt not in (record.commit.attempt, record.commit.parent_attempt) for record in heads):
        raise UnavailableError(f"the replicas do not agree on round {head.round} yet")
    if head.generation:  # Any other replica may hold rounds that an earlier `pullpush resume` discarded.
        for name in set(replicas.list_replicas()) - view.ready.keys():
            replicas.record_failure(name)
    problem = (
        f"only the replicas of one host answer, and if that host was replaced, the run has rounds after {head.round}; "
        f"start {' or '.join(required_names)} or an empty replacement, or name a round, as with `export --round "
        f"{head.round}`"
    )
    return head, UnknownHeadError(problem) if required_names else None


def read_stored_head(stores: Sequence[Store], *, is_archive: bool) -> tuple[Record, DirectorySource]:
    """Returns the last record of stopped replicas or of an archive, and a source that prefers its holders."""
    if (last_round := max((store.find_last_round() for store in stores), default=-1)) < 0:
        raise UnavailableError("no replica answers, and no round is stored on this machine")
    return _read_majority_record(stores, last_round, is_archive=is_archive)


def read_newest_majority_record(stores: Sequence[Store]) -> tuple[Record, DirectorySource]:
    """Returns the newest record that a majority of stopped replicas hold. It is committed, but may not be the head."""
    for round_number in range(max(store.find_last_round() for store in stores), 0, -1):
        with contextlib.suppress(MinorityHeadError):
            return _read_majority_record(stores, round_number, is_archive=False)
    return _read_majority_record(stores, 0, is_archive=False)


def _read_majority_record(
    stores: Sequence[Store], last_round: int, *, is_archive: bool
) -> tuple[Record, DirectorySource]:
    newest_stores = [store for store in stores if store.find_last_round() >= last_round]
    records: dict[Store, Record] = {}
    for store in newest_stores:
        with contextlib.suppress(IntegrityError):
            records[store] = store.read_record(last_round)
    if not records and all(store.find_last_round() < last_round for store in newest_stores):
        raise UnavailableError(f"the record of round {last_round} was removed while the directories were being read")
    head = (
        max(records.values(), key=list(records.values()).count) if records else newest_stores[0].read_record(last_round)
    )
    # A damaged copy counts, since it was stored.
    holders = [store for store in newest_stores if records.get(store, head) == head]
    is_on_majority = len(holders) > len(stores) // 2
    if head.membership and not is_archive:
        replica_sets = ReplicaSets.from_names(head.membership.replicas, head.previous_replicas)
        is_on_majority = replica_sets.has_majority([store.directory.name for store in holders])
    if not is_on_majority:
        raise MinorityHeadError(
            f"round {last_round} is on a minority of replicas, so it may not be committed; resume the run, or name "
            "an earlier round"
        )
    return head, DirectorySource(sorted(stores, key=lambda store: store not in holders))
