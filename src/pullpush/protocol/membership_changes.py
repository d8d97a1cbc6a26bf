"""Which changes of the membership are valid, and what follows from an edit of the cluster file. No I/O."""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import asdict, replace

from pullpush.config import Config, ServerSpec
from pullpush.errors import RefusedError
from pullpush.file_versions import FileVersion, get_checksum, remove_listen_address
from pullpush.protocol.membership import Membership, Pacing
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.roster_changes import get_roster, plan_edit
from pullpush.protocol.round_copies import RoundCopies, describe_rounds
from pullpush.protocol.server_list import ServerList

OUTDATED_FILE_PROBLEM = (
    "the run has applied an edit from another directory, which this file would undo; replace the file with that "
    "directory's, or with that of a bundle which it wrote, run `pullpush init`, and then repeat your edit"
)
_MOVE_REMEDY = "replace fewer servers at a time, or stop these servers first"


def plan_file_change(committed: Membership, versions: Sequence[FileVersion], config: Config) -> Membership:
    """Returns `committed` with the edits of `versions` since the last version that it has applied.

    A setting that was not edited keeps the run's value. Raises RefusedError if the edit is invalid, or if it started
    from a file that another operator has replaced. `config` gives the algorithm's settings.
    """
    if not versions or versions[-1].id in committed.file_ids:
        return committed
    new_ids = tuple(version.id for version in versions if version.id not in committed.file_ids)
    file_ids = (*committed.file_ids, *new_ids)
    applied_checksum = get_checksum(committed.file_ids[-1]) if committed.file_ids else None
    if get_checksum(versions[-1].id) == applied_checksum:
        # The file may revert a move that took effect without a leader, and so without its version.
        return add_moves(replace(committed, file_ids=file_ids), versions[-1].document.servers)
    base = next((version for version in reversed(versions) if version.id in committed.file_ids), None)
    if applied_checksum and (base is None or get_checksum(base.id) != applied_checksum):
        raise RefusedError("outdated-file", OUTDATED_FILE_PROBLEM)
    edited = Config(versions[-1].document, config.path)
    proposed = Membership.from_config(edited)
    base_names = {spec.name for spec in base.document.servers} if base else None
    if base:
        proposed = _keep_unedited_settings(committed, Config(base.document, config.path), edited)
    if unrevoked := _list_unrevoked_additions(committed, base, edited):
        raise RefusedError(
            "revocation",
            f"workers {unrevoked} are not revoked: run.revoked_workers cannot grow once the run has started; remove "
            "them from it, and use `pullpush revoke`",
        )
    workers = plan_edit(committed, proposed, config.algorithm)
    changed = replace(
        committed,
        site_runs=workers.site_runs,
        shard_sizes=workers.shard_sizes,
        roster=workers.roster,
        quorum=workers.quorum,
        has_default_quorum=workers.has_default_quorum,
        revoked_workers=workers.revoked_workers,
        pacing=proposed.pacing,
        file_ids=file_ids,
    )
    return _set_servers(changed, _merge_servers(committed, base_names, edited))


def add_moves(membership: Membership, moves: Iterable[ServerSpec]) -> Membership:
    """Returns `membership` with each entry of `moves` that has a higher `revision` than its server's entry."""
    server_list = ServerList.from_membership(membership).add_moves(map(remove_listen_address, moves))
    return replace(membership, servers=tuple(map(server_list.resolve_entry, membership.servers)))


def assign_position(
    committed: Membership, changed: Membership, known_list: ServerList, run_generation: int
) -> Membership | None:
    """Returns `changed` with the generation and the version that follow `committed`, or None if it needs no write.

    The version must exceed that of a `known_list` that `pullpush resume` discarded but other processes still have.
    """
    generation, version = known_list.position
    changed = replace(changed, generation=max(committed.generation, generation, run_generation))
    if changed == committed and known_list.get_rank() <= ServerList.from_membership(committed).get_rank():
        return None
    return replace(changed, version=max(committed.version, version) + 1)


def list_differences(membership: Membership, config: Config) -> list[str]:
    """Returns each value of the cluster file that `membership` lacks, as a text with the run's value."""

    def list_values(other: Membership) -> dict[str, object]:
        roster = get_roster(other)
        return {
            **{f"the address of {spec.name}": f"{spec.host}:{spec.port}" for spec in other.servers},
            **{f"run.{key}": value for key, value in asdict(other.pacing or Pacing()).items()},
            "run.quorum": "the default" if other.has_default_quorum else other.quorum,
            "run.takeover_seconds": roster.takeover_seconds,
            **{f"the host of worker {index}": host for index, host in enumerate(roster.listed_hosts)},
            "the list of spares": [spare.host for spare in roster.spares],
            "the list of auditors": [spec.name for spec in roster.auditors],
        }

    actual, expected = list_values(membership), list_values(Membership.from_config(config))
    return [f"{key} is {actual.get(key)}" for key in actual | expected if actual.get(key) != expected.get(key)]


def _list_unrevoked_additions(committed: Membership, base: FileVersion | None, edited: Config) -> list[int]:
    listed_before = (base.document.run.revoked_workers or ()) if base else ()
    revoked = get_roster(committed).find_revoked_indices(committed.revoked_workers)
    return sorted(edited.revoked_workers.difference(listed_before, committed.revoked_workers, revoked))


def _keep_unedited_settings(committed: Membership, base: Config, edited: Config) -> Membership:
    """Returns the membership of `edited`, with the run's value for each `[run]` key that equals that of `base`."""
    proposed = Membership.from_config(edited)
    old, new = asdict(Pacing.from_settings(base.run)), asdict(Pacing.from_settings(edited.run))
    pacing = replace(committed.pacing or Pacing(), **{key: new[key] for key in new if new[key] != old[key]})
    if base.run.quorum == edited.run.quorum and not committed.has_default_quorum:
        proposed = replace(proposed, quorum=committed.quorum, has_default_quorum=False)
    return replace(proposed, pacing=pacing)


def _merge_servers(committed: Membership, base_names: Collection[str] | None, edited: Config) -> list[ServerSpec]:
    """Returns the run's servers with the additions, removals and moves of `edited`, in the order of the file."""
    current = {spec.name: spec for spec in committed.servers}
    base_names = current.keys() if base_names is None else base_names
    moves = ServerList.from_membership(committed).add_moves(edited.servers.values())
    listed = [spec for spec in edited.servers.values() if spec.name in current or spec.name not in base_names]
    unlisted = [spec for spec in committed.servers if spec.name not in edited.servers and spec.name not in base_names]
    return [moves.resolve_entry(spec) for spec in (*listed, *unlisted)]


def _set_servers(membership: Membership, servers: Sequence[ServerSpec]) -> Membership:
    """Returns `membership` with `servers`. A removed replica keeps its address, since it may still count."""
    names = {spec.name for spec in servers}
    previous = (*membership.leaving_replicas, *membership.servers)
    leaving = tuple(spec for spec in previous if spec.role == "replica" and spec.name not in names)
    return replace(membership, servers=tuple(servers), leaving_replicas=leaving)


def plan_operator_swap(committed: Membership, proposed: Membership) -> Membership:
    """Returns `proposed` with the fields that only the leader sets taken from `committed`."""
    names = "replicas", "servers", "leaving_replicas", "authority", "generation", "version", "file_ids"
    fields = {name: getattr(committed, name) for name in (*names, "file_version")}
    return _set_servers(replace(proposed, **fields), proposed.servers)


def check_change(committed: Membership, changed: Membership, voters: Collection[str]) -> None:
    """Raises RefusedError if `changed` removes an index, or has servers that cannot follow those of `committed`."""
    if changed.worker_count < committed.worker_count:
        raise RefusedError(
            "workers",
            f"the change leaves {changed.worker_count} of the run's {committed.worker_count} workers; an index cannot "
            "be removed, only drained or revoked",
        )
    if problem := _find_server_problem(committed, changed):
        raise RefusedError("servers", problem)
    voter_set = ReplicaSets.from_names(voters)
    names = changed.list_replica_servers()
    if names != committed.list_replica_servers() and not voter_set.has_majority(names):
        raise RefusedError(
            "majority",
            f"the rounds are on {', '.join(sorted(voters))}, and the change keeps no majority of them; remove fewer "
            "at a time, and let a round commit in between",
        )


def _find_server_problem(committed: Membership, changed: Membership) -> str | None:
    has_etcd, keeps_etcd = (any(spec.role == "etcd" for spec in other.servers) for other in (committed, changed))
    if has_etcd != keeps_etcd:
        return (
            f"the run started {'with' if has_etcd else 'without'} etcd, and its commit log is fixed at round 0; export "
            "the model and start a new run from it with `pullpush init --initial-model`. A run on one host can grow "
            "to several only if its cluster file lists etcd members from the start"
        )
    current = {spec.name: spec for spec in (*committed.leaving_replicas, *committed.servers)}
    for spec in changed.servers:
        if (previous := current.get(spec.name, spec)).role != spec.role:
            return f"{spec.name} has the role {previous.role}; give the {spec.role} another name"
        if spec != previous and spec.revision <= previous.revision:
            return f"the entry of {spec.name} changes, so it needs a revision above {previous.revision}"
        if spec.host != previous.host and spec.move_count <= previous.move_count:
            return f"the host of {spec.name} changes, so it needs a move_count above {previous.move_count}"
    return None


def _list_lost_servers(committed: Membership, changed: Membership) -> set[str]:
    """Returns the servers that stop voting at their addresses at once.

    A removed replica votes until the next record.
    """
    addresses = {spec.name: spec.address for spec in (*changed.servers, *changed.leaving_replicas)}
    return {spec.name for spec in committed.servers if addresses.get(spec.name) != spec.address}


def check_replica_moves(
    committed: Membership, changed: Membership, voters: Collection[str], ready_names: Collection[str]
) -> None:
    """Raises RefusedError if the change moves a ready replica without which the ready ones have no majority."""
    lost_names = _list_lost_servers(committed, changed).intersection(voters, ready_names)
    if lost_names and not ReplicaSets.from_names(voters).has_majority(set(ready_names) - lost_names):
        names = ", ".join(sorted(lost_names))
        raise RefusedError("majority", f"moving {names} would leave no majority of ready replicas; {_MOVE_REMEDY}")


def check_round_copies(committed: Membership, changed: Membership, copies: RoundCopies) -> None:
    """Raises RefusedError if the change moves a replica that answers, and leaves one of its rounds on a minority."""
    names = _list_lost_servers(committed, changed) & copies.held.keys()
    minority = copies.find_minority_rounds(excluded_names=names)
    if rounds := {number for number in minority if any(number in copies.held[name] for name in names)}:
        raise RefusedError(
            "majority",
            f"moving {', '.join(sorted(names))} would leave {describe_rounds(rounds)} on a minority of the replicas; "
            "wait until `pullpush status` shows no replica that is behind or still copying rounds",
        )


def check_absent_copies(committed: Membership, changed: Membership, copies: RoundCopies) -> None:
    """Raises RefusedError if the change moves a replica that does not answer, and whose copies may still be needed."""
    names = _list_lost_servers(committed, changed).intersection(committed.replicas) - copies.held.keys()
    remedy = (
        "start it at its present address until the others have copied them. If its directory moves with it, or is "
        "permanently lost, repeat `pullpush init` with --allow-missing-rounds"
    )
    if names and (rounds := copies.find_unavailable_rounds()):
        raise RefusedError(
            "majority",
            f"no answering replica has {describe_rounds(rounds)}, so moving {', '.join(sorted(names))} may drop the "
            f"last copy; {remedy}",
        )
    if names and (rounds := copies.find_minority_rounds()):
        raise RefusedError(
            "majority",
            f"another replica is behind or still copying, so moving {', '.join(sorted(names))} would leave "
            f"{describe_rounds(rounds)} on a minority of the replicas; {remedy}",
        )


def check_leader_is_kept(committed: Membership, changed: Membership) -> None:
    """Raises RefusedError if the change would take etcd's majority, or every coordinator, from a run with a leader."""
    lost_names = _list_lost_servers(committed, changed)
    members = {spec.name for spec in committed.servers if spec.role == "etcd"}
    if not ReplicaSets.from_names(members).has_majority(members - lost_names):
        names = ", ".join(sorted(members & lost_names))
        raise RefusedError("majority", f"without {names}, etcd would have no majority; {_MOVE_REMEDY}")
    if all(spec.name in lost_names for spec in committed.servers if spec.role == "coordinator"):
        raise RefusedError("majority", f"the change keeps no coordinator at its address; {_MOVE_REMEDY}")


def plan_replica_change(
    membership: Membership,
    voters: Collection[str],
    record_names: Collection[str],
    ready_names: Collection[str],
    copies: RoundCopies,
) -> tuple[Membership, str | None]:
    """Returns `membership` with the replicas that the next record may have, and why they differ from `servers`.

    `voters` are the replicas of the newest record, and `record_names` are all replicas that store that record.
    """
    listed = membership.list_replica_servers()
    problem = None
    # A replica that missed the change would not know the added replicas, and could confirm old disks without them.
    if set(listed) != set(voters) and (waiting := sorted(set(listed).difference(ready_names))):
        problem = f"the replicas change once {', '.join(waiting)} can be reached and have caught up"
    elif not ReplicaSets.from_names(voters).has_majority(listed):
        problem = f"the run keeps its replicas {', '.join(sorted(voters))}, since no majority of them is listed"
    elif set(listed) != set(voters) and (
        rounds := copies.find_minority_rounds(ReplicaSets.from_names(listed)) - copies.find_lost_rounds()
    ):
        problem = f"the replicas change once a majority of the new set has copied the rounds from {min(rounds)} on"
    leaving = tuple(spec for spec in membership.leaving_replicas if spec.name in record_names)
    return replace(membership, replicas=tuple(sorted(voters)) if problem else listed, leaving_replicas=leaving), problem


def apply_moves(membership: Membership, authority: str, config: Config, versions: Sequence[FileVersion]) -> Membership:
    """Returns `membership` with the newer addresses of `config`, which has the servers that this process has learned.

    Under another `authority` it takes every address, and clears `file_ids` if none of `versions` is among them.
    """
    is_other_authority = membership.authority != authority

    def select_entry(spec: ServerSpec) -> ServerSpec:
        known = remove_listen_address(config.servers.get(spec.name, spec))
        return known if is_other_authority or known.revision > spec.revision else spec

    if is_other_authority and not any(version.id in membership.file_ids for version in versions):
        membership = replace(membership, file_ids=())
    return replace(membership, servers=tuple(map(select_entry, membership.servers)), authority=authority)
