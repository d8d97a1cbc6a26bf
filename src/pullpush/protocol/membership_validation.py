"""The one validation of an operator's change of the membership, whichever command makes it. No I/O.

See journal/membership-validation.md.
"""

from collections.abc import Collection, Sequence, Set
from dataclasses import dataclass
from datetime import datetime

import msgspec
from msgspec.structs import asdict, replace

from pullpush.config import (
    MAX_WORKER_COUNT,
    ClusterFile,
    Config,
    RevokedHost,
    SpareSpec,
    WorkerGroup,
    explain_validation_error,
)
from pullpush.errors import ConfigError, RefusedError
from pullpush.protocol.membership import Membership, Pacing
from pullpush.protocol.membership_changes import (
    check_change,
    check_leader_is_kept,
    check_replica_moves,
    check_round_copies,
)
from pullpush.protocol.roster import Roster
from pullpush.protocol.roster_changes import find_quorum_problem, get_roster, list_sites
from pullpush.protocol.round_copies import RoundCopies


@dataclass(frozen=True, kw_only=True)
class ClusterState:
    """What the caller of `validate_change` has observed. The defaults describe a run whose processes are stopped."""

    voters: Collection[str]
    """The replicas of the newest record."""
    has_leader: bool = False
    ready_names: Collection[str] = ()
    """The ready replicas, if they are a majority."""
    copies: RoundCopies | None = None
    live_indices: Set[int] = frozenset()
    waiting_hosts: Set[str] = frozenset()
    """The hosts whose launchers are running, and can take over a revoked index."""


def validate_change(committed: Membership, changed: Membership, config: Config, state: ClusterState) -> None:
    """Raises RefusedError unless the operator may replace `committed` with `changed`.

    Both must include the moves that are already in force, which no refusal can undo.
    """
    if changed == committed:
        return
    check_change(committed, changed, state.voters)
    if problem := _find_size_problem(changed) or _find_index_problem(changed):
        raise RefusedError("malformed", problem)
    if problem := _find_history_problem(committed, changed) or _find_setting_problem(changed, config):
        raise RefusedError("malformed", problem)
    check_replica_moves(committed, changed, state.voters, state.ready_names)
    if state.copies:
        check_round_copies(committed, changed, state.copies)
    if state.has_leader:
        check_leader_is_kept(committed, changed)
    if problem := find_quorum_problem(committed, changed, config.algorithm, state.live_indices, state.waiting_hosts):
        raise RefusedError("quorum", problem)


def _find_size_problem(membership: Membership) -> str | None:
    if membership.roster is None or membership.pacing is None:
        return "the membership needs a roster and a pacing"
    worker_count = membership.worker_count
    if worker_count > MAX_WORKER_COUNT or any(count < 1 for _, count in membership.site_runs):
        return f"site_runs = {membership.site_runs}; use counts of at least 1, and at most {MAX_WORKER_COUNT} workers"
    if (host_count := len(membership.roster.listed_hosts)) != worker_count:
        return f"roster.listed_hosts has {host_count} hosts, but site_runs has {worker_count} workers"
    if (size_count := len(membership.shard_sizes)) not in (0, worker_count):
        return f"shard_sizes has {size_count} values, but site_runs has {worker_count} workers"
    return None


def _find_index_problem(membership: Membership) -> str | None:
    roster = get_roster(membership)
    fields: dict[str, Sequence[int]] = {
        "revoked_workers": membership.revoked_workers,
        "roster.handovers": [entry.worker for entry in roster.handovers],
        "roster.dismissals": [entry.worker for entry in roster.dismissals],
        "roster.drained_indices": roster.drained_indices,
        "roster.pending_indices": roster.pending_indices,
    }
    worker_count = membership.worker_count
    for field, indices in fields.items():
        if invalid := [index for index in indices if not 0 <= index < worker_count]:
            return f"{field} has worker {invalid[0]}, but the worker indices are 0 to {worker_count - 1}"
    unused_indices = *roster.drained_indices, *roster.pending_indices
    if len(set(unused_indices)) < len(unused_indices):
        return "roster.drained_indices and roster.pending_indices may have each worker only once"
    if any(spare.used_count < 0 for spare in roster.spares):
        return "roster.spares has a negative used_count"
    return None


def _find_history_problem(committed: Membership, changed: Membership) -> str | None:
    """Returns which of the run's decisions `changed` undoes."""
    before, after = get_roster(committed), get_roster(changed)
    revoked = {*before.revoked_hosts, *committed.revoked_workers}
    if readmitted := revoked.difference(after.revoked_hosts, changed.revoked_workers):
        return f"the change readmits {', '.join(sorted(map(str, readmitted)))}, but a revocation cannot be undone"
    if after.dismissals != before.dismissals:
        return "only the audits and `pullpush pardon` change roster.dismissals"
    if after.audit_facts != before.audit_facts:
        return "only the audits change roster.audit_facts"
    if after.handovers[: len(before.handovers)] != before.handovers:
        return "roster.handovers can only be extended"
    return _find_handover_problem(before, after)


def _find_handover_problem(before: Roster, after: Roster) -> str | None:
    """Returns why the new handovers do not lead from the hosts of `before` to those of `after`."""
    hosts = [*before.hosts, *after.listed_hosts[len(before.hosts) :]]
    for index, former_host, host in after.handovers[len(before.handovers) :]:
        if former_host != hosts[index]:
            return f"roster.handovers takes worker {index} from host {former_host}, but its host is {hosts[index]}"
        hosts[index] = host
    for index, host in enumerate(after.hosts):
        if host != hosts[index]:
            return f"the host of worker {index} changes to {host}, which needs an entry in roster.handovers"
    return None


def _find_setting_problem(membership: Membership, config: Config) -> str | None:
    """Validates the cluster file that `membership` stands for, so that each value has the range of its key."""
    roster = get_roster(membership)
    run = replace(config.run, quorum=membership.quorum, revoked_workers=None, **asdict(membership.pacing or Pacing()))
    document = replace(
        config.document,
        run=replace(run, takeover_seconds=roster.takeover_seconds),
        servers=membership.servers,
        auditors=roster.auditors,
        revoked=tuple(map(RevokedHost, roster.revoked_hosts)),
    )
    spares = tuple(SpareSpec(host=spare.host, site=spare.site, count=spare.count) for spare in roster.spares)
    for hosts, listed_spares in ((roster.listed_hosts, spares), (roster.hosts, ())):
        workers = tuple(
            WorkerGroup(host=host, site=site, shard_sizes=membership.shard_sizes[index : index + 1] or None)
            for index, (host, site) in enumerate(zip(hosts, list_sites(membership), strict=True))
        )
        values = msgspec.to_builtins(replace(document, workers=workers, spares=listed_spares), builtin_types=[datetime])
        try:
            Config(msgspec.convert(values, ClusterFile), config.path)
        except msgspec.ValidationError as error:
            return explain_validation_error(str(error))
        except ConfigError as error:
            return str(error).removeprefix(f"{config.path}: ")
    return None
