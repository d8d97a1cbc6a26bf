"""Every change of the roster and the quorum, as a pure function. A refused one raises RefusedError with its cause.

See journal/host-principal.md and journal/quorum-of-indices-in-use.md.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence, Set

from msgspec.structs import replace

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import compute_default_quorum
from pullpush.errors import RefusedError
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import Dismissal, Handover, Revocation, Roster, Spare, merge_convictions, select_hosts

_SHIFT_REMEDY = (
    "a worker index never shifts, so undo that edit of [[workers]]. To replace a host, change `host` in its entry; "
    "to drop one, use `pullpush drain`"
)


def get_roster(membership: Membership) -> Roster:
    """Returns the roster of a current or proposed membership, which always has one."""
    assert membership.roster is not None
    return membership.roster


def list_convictions(membership: Membership | None) -> set[Dismissal]:
    """Returns the convictions of `membership`, pardoned or not. One from a release up to 0.2.3 has none."""
    roster = membership.roster if membership else None
    return {entry for entry in roster.dismissals if entry.is_conviction} if roster else set()


def hand_over_index(roster: Roster, index: int, host: str) -> Roster:
    """Gives `index` to `host`. A spare that loses an index gets no other index, since the spare may be faulty."""
    former_host = roster.hosts[index]

    def update_spare(spare: Spare) -> Spare:
        if spare.host == former_host:
            return replace(spare, used_count=spare.count)
        return replace(spare, used_count=spare.used_count + 1) if spare.host == host else spare

    handovers = (*roster.handovers, Handover(index, former_host, host))
    return replace(roster, handovers=handovers, spares=tuple(map(update_spare, roster.spares)))


def find_shift(previous_hosts: Sequence[str], hosts: Sequence[str]) -> str | None:
    """Returns why an edit from `previous_hosts` to `hosts`, both by index, would remove or shift an index."""
    if len(hosts) < len(previous_hosts):
        return f"the file has {len(hosts)} of the run's {len(previous_hosts)} workers; {_SHIFT_REMEDY}"
    lost_indices = {old: index for index, old in enumerate(previous_hosts) if hosts[index] != old}
    for index, host in enumerate(hosts):
        if host in lost_indices and (index >= len(previous_hosts) or previous_hosts[index] != host):
            return f"host {host} would change from worker {lost_indices[host]} to worker {index}; {_SHIFT_REMEDY}"
    return None


def plan_edit(committed: Membership, proposed: Membership, algorithm: AlgorithmSettings) -> Membership:
    """Returns `proposed`, the membership of an edited cluster file, merged with the run's decisions in `committed`."""
    roster, listed = get_roster(committed), get_roster(proposed)
    if shift := find_shift(roster.listed_hosts, listed.listed_hosts):
        raise RefusedError("shift", shift)
    revoked_hosts = {*roster.revoked_hosts, *listed.revoked_hosts}
    added_indices = range(len(roster.hosts), len(listed.hosts))
    replaced_indices = [index for index, host in enumerate(roster.listed_hosts) if listed.hosts[index] != host]
    for index in (*replaced_indices, *added_indices):
        if (host := listed.hosts[index]) in revoked_hosts and index not in roster.host_indices.get(host, ()):
            raise RefusedError(
                "revoked",
                f"the file gives worker {index} to host {host}, which is revoked; if that is another machine now, "
                "give it another name, which need not resolve",
            )
        if roster.is_dismissed(host, index) and index not in roster.host_indices.get(host, ()):
            raise RefusedError(
                "revoked", f"the file gives worker {index} to host {host}, which the audits dismissed; pardon it first"
            )
    for index in replaced_indices:
        if listed.hosts[index] != roster.hosts[index]:
            roster = hand_over_index(roster, index, listed.hosts[index])
    used_counts = {spare.host: spare.used_count for spare in roster.spares}
    roster = replace(
        roster,
        listed_hosts=listed.listed_hosts,
        spares=tuple(replace(spare, used_count=used_counts.get(spare.host, 0)) for spare in listed.spares),
        auditors=listed.auditors,
        revoked_hosts=tuple(sorted(revoked_hosts)),
        pending_indices=(*roster.pending_indices, *added_indices),
        takeover_seconds=listed.takeover_seconds,
    )
    quorum = proposed.quorum
    if proposed.has_default_quorum:  # The default follows the indices in use; see `count_contributors`.
        default = _compute_quorum(proposed, roster.counted_indices, algorithm)
        quorum = committed.quorum if committed.has_default_quorum else default
    return replace(proposed, roster=roster, quorum=quorum, revoked_workers=committed.revoked_workers)


def resolve_hosts(roster: Roster, targets: Iterable[int | str]) -> set[str]:
    """Returns the hosts that `targets` name. A target is a worker index or a host's name."""
    hosts = set()
    for target in targets:
        if isinstance(target, str) and target not in roster.all_hosts:
            raise RefusedError("unknown-worker", f"the run has no worker host or spare {target!r}")
        if isinstance(target, int) and not 0 <= target < len(roster.hosts):
            raise RefusedError(
                "unknown-worker", f"there is no worker {target}; the indices are 0 to {len(roster.hosts) - 1}"
            )
        hosts.add(target if isinstance(target, str) else roster.hosts[target])
    return hosts


def resolve_indices(roster: Roster, targets: Collection[int | str]) -> set[int]:
    """Returns the indices in `targets`, and those of the hosts that it names."""
    resolve_hosts(roster, targets)
    indices = {target for target in targets if isinstance(target, int)}
    for host in (target for target in targets if isinstance(target, str)):
        if host not in roster.host_indices:
            raise RefusedError("unknown-worker", f"host {host} has no worker index")
        indices.update(roster.host_indices[host])
    return indices


def plan_drain(membership: Membership, indices: Set[int], algorithm: AlgorithmSettings) -> Membership:
    """Drains `indices`. A default quorum falls to the default for the remaining indices, and never rises."""
    roster = get_roster(membership)
    roster = replace(
        roster,
        drained_indices=tuple(sorted({*roster.drained_indices, *indices})),
        pending_indices=tuple(index for index in roster.pending_indices if index not in indices),
    )
    quorum = membership.quorum
    if membership.has_default_quorum and roster.counted_indices != get_roster(membership).counted_indices:
        default = _compute_quorum(membership, roster.counted_indices, algorithm)
        quorum = min(quorum, max(default, compute_min_quorum(len(roster.counted_indices), algorithm)))
    return replace(membership, roster=roster, quorum=quorum)


def plan_readmission(membership: Membership, indices: Set[int]) -> Membership:
    """Undoes the drain of `indices`. Like added indices, they count toward the quorum once they have contributed."""
    roster = get_roster(membership)
    roster = replace(
        roster,
        drained_indices=tuple(index for index in roster.drained_indices if index not in indices),
        pending_indices=tuple(sorted({*roster.pending_indices, *(indices & set(roster.drained_indices))})),
    )
    return replace(membership, roster=roster)


def count_contributors(membership: Membership, contributors: Set[int], algorithm: AlgorithmSettings) -> Membership:
    """Counts the pending indices among one round's `contributors`, and raises a default quorum as far as is safe.

    The safe limit is the default for these contributors alone, so absent workers never make the quorum unreachable.
    """
    roster = get_roster(membership)
    pending_indices = tuple(index for index in roster.pending_indices if index not in contributors)
    if not membership.has_default_quorum:
        return replace(membership, roster=replace(roster, pending_indices=pending_indices))
    counted_roster = replace(roster, pending_indices=pending_indices)
    counted = counted_roster.counted_indices
    present = counted & contributors
    # The default is not monotone: it falls where one more worker raises f.
    fleets = present, counted, counted.union(pending_indices)
    default = min(_compute_quorum(membership, indices, algorithm) for indices in fleets)
    quorum = max(membership.quorum, default)
    if membership.quorum >= compute_min_quorum(len(roster.counted_indices), algorithm):
        min_quorum = compute_min_quorum(len(counted), algorithm)
        if min_quorum > max(quorum, len(present) - algorithm.get_byzantine_count(len(present))):
            return membership  # The indices stay pending until more workers contribute, or absent ones are drained.
        quorum = max(quorum, min_quorum)
    return replace(membership, roster=counted_roster, quorum=quorum)


def compute_min_quorum(worker_count: int, algorithm: AlgorithmSettings) -> int:
    """Returns the fewest contributions of which the honest ones are a majority, if the rule relies on that."""
    return 1 if algorithm.rule == "mean" else 2 * algorithm.get_byzantine_count(worker_count) + 1


def find_quorum_problem(
    committed: Membership,
    changed: Membership,
    algorithm: AlgorithmSettings,
    live_indices: Set[int],
    waiting_hosts: Set[str] = frozenset(),
) -> str | None:
    """Returns why the operator may not make a change.

    `live_indices` are the workers that take part now. Revoked indices that `waiting_hosts` take over count as live.
    """
    before, after = get_roster(committed), get_roster(changed)
    usable_before, live_before = _predict_indices(committed, committed, live_indices, waiting_hosts)
    usable, live = _predict_indices(committed, changed, live_indices, waiting_hosts)
    quorum = changed.quorum
    remedy = "first add workers or lower run.quorum"
    revoked_indices = after.find_revoked_indices(changed.revoked_workers) & _list_usable_indices(committed)
    if revoked_indices and len(usable) < quorum:
        return (
            f"{len(usable)} workers would remain, fewer than the quorum of {quorum}, and revoking cannot be undone; "
            "first lower run.quorum, add workers or start a spare"
        )
    if len(usable) - quorum < min(len(usable_before) - committed.quorum, 0):
        return f"{len(usable)} workers would remain, fewer than the quorum of {quorum}; {remedy}"
    # A default quorum grows with the pending indices, but an explicit one must already suffice for them.
    counts = [
        len(roster.counted_indices) + (0 if changed.has_default_quorum else len(roster.pending_indices))
        for roster in (before, after)
    ]
    min_before, min_quorum = (compute_min_quorum(count, algorithm) for count in counts)
    if quorum < min_quorum and (quorum < committed.quorum or committed.quorum >= min_before):
        return (
            f"a quorum of {quorum} is below the {min_quorum} contributions that rule {algorithm.rule} needs if "
            f"{min_quorum // 2} of {counts[1]} workers are Byzantine; raise run.quorum, or drain absent workers"
        )
    if len(live_before) >= committed.quorum and len(live) < quorum:
        return (
            f"{len(live)} live workers would remain for a quorum of {quorum}, which would pause the run; change fewer "
            f"hosts at a time, drain the absent ones too, or {remedy}"
        )
    return None


def _predict_indices(
    committed: Membership, changed: Membership, live_indices: Set[int], waiting_hosts: Set[str]
) -> tuple[set[int], set[int]]:
    """Returns the usable and the live indices of `changed`, once `waiting_hosts` have taken over the revoked ones."""
    before, after = get_roster(committed), get_roster(changed)
    planned = plan_takeovers(changed, after.find_revoked_indices(changed.revoked_workers), waiting_hosts)
    usable = _list_usable_indices(planned)
    kept = {
        index for index in live_indices & _list_usable_indices(committed) if after.hosts[index] == before.hosts[index]
    }
    taken_over = {entry.worker for entry in get_roster(planned).handovers[len(after.handovers) :]}
    return usable, usable & (kept | taken_over)


def plan_takeovers(membership: Membership, vacant_indices: Iterable[int], waiting_hosts: Set[str]) -> Membership:
    """Gives each vacant index to a waiting spare of its site, or else back to its listed host if that is waiting.

    Spares that are in use are filled first, so that successive takeovers use no more machines than simultaneous ones.
    An index on which two hosts were convicted stays vacant: if its auditor's shard is wrong, it would get every spare
    convicted.
    """
    roster = get_roster(membership)
    sites = list_sites(membership)
    vacant = set(vacant_indices).difference(roster.drained_indices)
    available_hosts = set(waiting_hosts).difference(roster.revoked_hosts, roster.group_by_host(vacant))
    convictions = Counter(entry.worker for entry in roster.dismissals if entry.is_conviction and not entry.is_pardoned)
    for index in sorted(index for index in vacant if convictions[index] < 2):
        spares = [
            spare for spare in roster.spares if spare.used_count < spare.count and spare.site in (None, sites[index])
        ]
        spares.sort(key=lambda spare: (spare.used_count == 0, spare.site is None))
        candidates = *(spare.host for spare in spares), roster.listed_hosts[index]
        usable_hosts = (host for host in candidates if host in available_hosts and not roster.is_dismissed(host, index))
        if host := next(usable_hosts, None):
            roster = hand_over_index(roster, index, host)
    return replace(membership, roster=roster)


def add_revocations(membership: Membership, revocations: Collection[Revocation]) -> Membership:
    """Returns `membership` with `revocations`. Revoked indices stay in use, so the quorum does not change."""
    roster = get_roster(membership)
    hosts = select_hosts(revocations).union(roster.revoked_hosts)
    indices = {index for index in revocations if isinstance(index, int)}.union(membership.revoked_workers)
    dismissals = (
        entry for entry in merge_convictions(roster.dismissals, revocations) if entry.worker < len(roster.hosts)
    )
    roster = replace(roster, revoked_hosts=tuple(sorted(hosts)), dismissals=tuple(dismissals))
    return replace(membership, roster=roster, revoked_workers=tuple(sorted(indices)))


def count_usable_indices(membership: Membership, waiting_hosts: Set[str]) -> int:
    """Returns how many indices can contribute once `waiting_hosts` have taken over those of the revoked hosts."""
    return len(_predict_indices(membership, membership, set(), waiting_hosts)[0])


def _list_usable_indices(membership: Membership) -> set[int]:
    roster = get_roster(membership)
    revoked_indices = roster.find_revoked_indices(membership.revoked_workers)
    return set(range(len(roster.hosts))).difference(roster.drained_indices, revoked_indices)


def list_sites(membership: Membership) -> list[str]:
    """Returns the site of each worker index."""
    return [site for site, count in membership.site_runs for _ in range(count)]


def _compute_quorum(membership: Membership, indices: Iterable[int], algorithm: AlgorithmSettings) -> int:
    sites = list_sites(membership)
    return compute_default_quorum((sites[index] for index in indices), algorithm)
