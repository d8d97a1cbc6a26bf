"""Decides whether a restarted replica provably knows every exposed round. See journal/replica-currency.md.

An old or empty disk looks like a current one, so a replica's own disk proves nothing. Any of these is a proof:

1. Every majority includes a replica that is ready.
2. Every replica has answered, including any that was added but does not count yet. This is no proof if a head marker
   names a round that no replica has now, or if most replicas have new directories and one of those has moved.
3. The commit log is a witness of the head, one other replica is ready, and no head marker names a missing round.
"""

from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaView

FORMER_HOSTS_PROBLEM = "the run may have rounds on"


def find_missing_proof(view: ReplicaView, witness_head: Record | None, min_move_count: int = 0) -> str | None:
    """Returns None if no exposed round is newer than `view.newest_head` and `witness_head`, or else why to wait.

    `view` includes the restarted replica itself. `witness_head` is the head of a commit log that is rolled back only
    while every replica holds every exposed round. `min_move_count` accounts for moves from before entries had a
    `move_count`.
    """
    replica_sets = view.replica_sets
    if view.resumable_round < view.resumption.last_round:
        return _describe_kept_rounds(view)
    if replica_sets.intersects_every_majority(view.ready):
        return None
    if missing_rounds := _describe_missing_rounds(view):
        return missing_rounds
    if not view.list_absent() and not list_unproven_moves(view, min_move_count):
        return None
    # The log has each round since its last rollback, and any ready replica has the earlier rounds.
    if witness_head and replica_sets.names & view.ready.keys():
        return None
    return describe_wait(view) if view.list_absent() else _describe_moves(view, min_move_count)


def list_unproven_moves(view: ReplicaView, min_move_count: int = 0) -> list[str]:
    """Returns the moved replicas whose former hosts may hold a later round, or [] if those hosts are too few.

    A moved replica is proven if the newest head was committed after its move, or if its directory was ready on its last
    host or the host before, from which the operator has then copied it. Every replica of `view` must have answered.
    """
    head = view.newest_head
    counts = {
        spec.name: max(view.server_list.resolve_entry(spec).move_count, min_move_count)
        for name in view.replica_sets.names
        for spec in view.statuses[name].listed_servers
        if spec.name == name
    }
    moved_names = [name for name, count in counts.items() if count > (head.get_move_count(name) if head else 0)]
    # No round follows the final round, so one unmoved replica is proof enough. Without a head it is none, although
    # round 0 waits for every replica: an emptied disk looks like one from before round 0.
    if head and head.commit.is_final and len(moved_names) < len(view.replica_sets.names):
        return []
    names = sorted(
        name
        for name in moved_names
        if (ready_count := view.statuses[name].ready_move_count) is None or ready_count < counts[name] - 1
    )
    proven_names = view.replica_sets.names.difference(names)
    if head or view.server_list.servers:  # The run has started, so a new directory may have replaced a round's copy.
        proven_names = frozenset(name for name in proven_names if view.statuses[name].ready_move_count is not None)
    return [] if view.replica_sets.intersects_every_majority(proven_names) else names


def _describe_moves(view: ReplicaView, min_move_count: int) -> str:
    rounds = f" after round {view.newest_head.round}" if view.newest_head else ""
    problem = (
        f"{FORMER_HOSTS_PROBLEM} its former hosts{rounds}; stop the servers and replace the directories of "
        f"{', '.join(list_unproven_moves(view, min_move_count))} with copies from there, or, {view.describe_remedy()}"
    )
    return f"{problem}; use that command also if the run committed no round there"


def has_announced_address(view: ReplicaView, name: str) -> bool:
    """Returns whether every peer knew the newest move of replica `name` when it answered.

    From then on, the peer's acknowledgements cannot form a majority with the process that `name` replaces.
    """
    lists = [status.server_list for status in view.valid.values()]
    return len({tuple(spec for spec in other.moves if spec.name == name) for other in lists}) <= 1


def can_confirm_claim(view: ReplicaView, name: str) -> bool:
    """Returns whether every majority with replica `name` has one of the other replicas of `view`, or has no other."""
    peer_names = view.current_statuses.keys() - {name}
    return view.replica_sets.intersects_every_majority(peer_names) or view.replica_sets.names <= peer_names | {name}


def describe_wait(view: ReplicaView) -> str:
    """Describes the replicas that may hold rounds that `view` lacks, and how the operator can discard those."""
    absent = ", ".join(view.list_absent()) or "a replica with the commit log's newest round"
    return f"waiting for {absent}, which may hold later rounds; {view.describe_remedy()}"


def _describe_missing_rounds(view: ReplicaView) -> str | None:
    """Describes a round that a head marker names but no replica has, or returns None.

    Other replicas' markers cannot refute a marker, since restoring a host's image restores an old marker. They can
    confirm a `pullpush resume`.
    """
    positions = {name: status.marked_position for name, status in view.valid.items() if status.marked_position}
    head = view.newest_head
    names = sorted(
        name
        for name, position in positions.items()
        if head is None or position > head.position or not view.resumption.knows_generation(position[0])
    )
    are_discarded = all(view.resumption.supersedes(positions[name][0]) for name in names)
    if not names or (are_discarded and view.replica_sets.intersects_every_majority(positions.keys() - names)):
        return None
    _, last_round = max(positions[name] for name in names)
    return (
        f"round {last_round} is no longer in the data directory of {', '.join(names)}; if a disk is "
        "not mounted or run.data_directory has changed, stop that host's `pullpush server`, correct it and start it "
        f"again; {view.describe_remedy()}"
    )


def _describe_kept_rounds(view: ReplicaView) -> str:
    """Describes the wait for a round that `resume` kept. A replica with discarded rounds does not serve it."""
    last_round = view.resumption.last_round
    problem = f"waiting for a replica with round {last_round}, which `pullpush resume` kept"
    if names := sorted(name for name, status in view.statuses.items() if status.head_round > last_round):
        return f"{problem}; stop {names[0]}, move the files of later rounds out of its directory, and start it again"
    return f"{problem}; {view.describe_remedy()}"
