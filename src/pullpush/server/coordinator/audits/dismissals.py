"""The rule's decisions that change the roster, as pure functions and a state machine that takes the time."""

from collections.abc import Collection, Iterable, Set
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit import verdicts
from pullpush.algorithm.audit.spares import Irregularity, ReplacementReason, list_replacements
from pullpush.algorithm.audit.state import AuditState, Status
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import Config
from pullpush.errors import RefusedError
from pullpush.protocol import roster_changes
from pullpush.protocol.audit import AuditEvent
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import Dismissal, Roster
from pullpush.server.coordinator.audits.weighing import POLICY

_IRREGULARITIES = {
    ReplacementReason.RESETS.value: Irregularity.RESETS,
    ReplacementReason.ABSENT.value: Irregularity.ABSENT,
}
MAX_START_FACTOR = 10
"""A starting script excuses an absence for at most this multiple of `takeover_seconds`, since a hostile launcher can
report a start forever.
"""


def find_pause_reason(roster: Roster, accused_workers: Iterable[int], algorithm: AlgorithmSettings) -> str | None:
    """Returns why the run waits for a pardon or for the second replays of `accused_workers`, or None.

    The convictions are those of the whole run, so f is that of all its indices, including the drained ones.
    """
    convicted, limit = roster.list_convicted_workers(), max(algorithm.get_byzantine_count(len(roster.hosts)), 1)
    replaced = (entry for entry in roster.dismissals if entry.reason == ReplacementReason.MISMATCHED)
    accused = sorted({*accused_workers, *(entry.worker for entry in replaced if not entry.is_pardoned)} - {*convicted})
    if (reason := verdicts.find_pause_reason(convicted, limit)) or len(convicted) + len(accused) <= limit:
        return reason
    return (
        f"replays of workers {accused} differ, and with the convicted ones they are more than max(f, 1) = {limit}, "
        "so the script or an auditor probably does not replay exactly; correct that, or use `pullpush pardon`"
    )


def add_dismissals(membership: Membership, dismissals: Iterable[Dismissal]) -> Membership:
    """Returns `membership` with each of `dismissals` added, unless it is already present."""
    roster = roster_changes.get_roster(membership)
    added = (dismissal for dismissal in dismissals if dismissal not in roster.dismissals)
    return replace(membership, roster=replace(roster, dismissals=(*roster.dismissals, *added)))


def plan_replacements(membership: Membership, dismissals: Iterable[Dismissal], waiting_hosts: Set[str]) -> Membership:
    """Returns `membership` with each of `dismissals` for whose index a spare is waiting. The others are skipped.

    An index gets no second spare for the reason of the first, since its shard or its auditor is then the likely cause.
    """
    for dismissal in dismissals:
        roster = roster_changes.get_roster(membership)
        earlier = (entry for entry in roster.dismissals if entry.worker == dismissal.worker and not entry.is_pardoned)
        if roster.hosts[dismissal.worker] == dismissal.host and all(
            entry.reason != dismissal.reason for entry in earlier
        ):
            spare_hosts = waiting_hosts & {spare.host for spare in roster.spares}
            changed = roster_changes.plan_takeovers(membership, [dismissal.worker], spare_hosts)
            membership = membership if changed == membership else add_dismissals(changed, [dismissal])
    return membership


def plan_pardon(membership: Membership, workers: Set[int], state: AuditState) -> Membership:
    """Returns `membership` with `workers` pardoned: of every dismissal, and of a retirement or first mismatch."""
    roster = roster_changes.get_roster(membership)
    roster_changes.resolve_hosts(roster, workers)
    is_barred = np.isin(state.standings.statuses, (Status.MISMATCHED, Status.RETIRED))
    retired = workers & set(np.flatnonzero(is_barred).tolist())
    dismissed = {dismissal.worker for dismissal in roster.dismissals if not dismissal.is_pardoned}
    if others := sorted(workers - retired - dismissed):
        raise RefusedError("not-convicted", f"workers {others} are neither convicted, mismatched nor retired")
    reason = ReplacementReason.MISSING_STATES.value
    retirements = (Dismissal(worker=worker, host=roster.hosts[worker], reason=reason) for worker in sorted(retired))
    dismissals = (
        replace(dismissal, is_pardoned=True) if dismissal.worker in workers else dismissal
        for dismissal in (*roster.dismissals, *retirements)
    )
    return replace(membership, roster=replace(roster, dismissals=tuple(dismissals)))


def list_roster_events(previous: Roster, roster: Roster) -> list[AuditEvent]:
    """Returns the convictions, replacements and pardons that `roster` has and the earlier `previous` lacks."""
    events = []
    for position, entry in enumerate(roster.dismissals):
        earlier = previous.dismissals[position] if position < len(previous.dismissals) else None
        event = AuditEvent(worker=entry.worker, host=entry.host, verdict="pardoned")
        if earlier is None and entry.is_conviction:
            rounds, auditor, detail = entry.rounds, entry.auditor, entry.detail
            events.append(replace(event, verdict="convicted", rounds=rounds, auditor=auditor, detail=detail))
        elif earlier is None and not entry.is_pardoned:
            events.append(replace(event, verdict="replaced", detail=entry.reason))
        if entry.is_pardoned and not (earlier and earlier.is_pardoned):
            events.append(event)
    return events


@dataclass
class _Timer:
    """How long a listed host has given its reason for a replacement."""

    first_round: int | None = None
    """The first irregular round that counts."""
    seconds: float = 0.0
    starting_seconds: float = 0.0


class ReplacementQueue:
    """Decides which hosts spares replace. A verdict counts at once, and any other reason after `takeover_seconds`.

    The rule lists a host by averages over about 50 rounds, which outlast the cause. So only the time after an irregular
    round counts, and a host is replaced only after such a round. A new leader starts the timers again.
    """

    def __init__(self) -> None:
        self._timers: dict[Dismissal, _Timer] = {}

    def list_due(
        self,
        state: AuditState,
        roster: Roster,
        config: Config,
        seconds: float,
        *,
        starting: Set[int] = frozenset(),
        undecidable: Collection[int] = (),
        disconnected: Set[int] = frozenset(),
    ) -> list[Dismissal]:
        """Advances the timers by `seconds`, and returns the due entries in the order in which they get spares.

        `state` must reflect `roster`. `starting` are the workers whose scripts are starting, and `undecidable` the
        accused workers that have no auditor for their second replay.
        """
        entries = _remove_shared_faults(_list_entries(state, roster, config), disconnected, config.byzantine_count)
        self._timers = {entry: self._timers.get(entry, _Timer()) for entry in entries}
        due, timeout = [], roster.takeover_seconds
        for entry, timer in self._timers.items():
            if entry.reason == ReplacementReason.MISMATCHED:
                timer.seconds += seconds * (entry.worker in undecidable)
                is_due = entry.worker in undecidable and timer.seconds >= timeout
            elif entry.reason in _IRREGULARITIES:
                is_irregular = bool(state.histories.irregularities[entry.worker] & _IRREGULARITIES[entry.reason])
                if entry.reason == ReplacementReason.ABSENT and entry.worker in starting:
                    timer.starting_seconds += seconds
                    is_irregular &= timer.starting_seconds > MAX_START_FACTOR * timeout
                is_due = _advance_timer(timer, state.round_number, seconds, timeout, is_irregular=is_irregular)
            else:
                is_due = True
            due += [entry] * is_due
        return due


def _advance_timer(timer: _Timer, round_number: int, seconds: float, timeout: float, *, is_irregular: bool) -> bool:
    """Returns whether the host is due. One round can outlast `timeout`, so a single irregular round never suffices."""
    if not is_irregular:
        if timer.seconds >= timeout:  # The host has recovered before a spare came.
            timer.first_round, timer.seconds = None, 0.0
        return False
    timer.first_round = timer.first_round or round_number
    timer.seconds += seconds
    return timer.seconds >= timeout and round_number > timer.first_round


def _remove_shared_faults(entries: list[Dismissal], disconnected: Set[int], byzantine_count: int) -> list[Dismissal]:
    """Returns `entries` without each irregularity that more than f connected workers have, on several hosts.

    They include an honest worker, so a server, a link or the script is at fault, and a spare would fail alike.
    """
    for reason in _IRREGULARITIES:
        hosts = [entry.host for entry in entries if entry.reason == reason and entry.worker not in disconnected]
        if len(hosts) > byzantine_count and len(set(hosts)) > 1:
            entries = [entry for entry in entries if entry.reason != reason]
    return entries


def _list_entries(state: AuditState, roster: Roster, config: Config) -> list[Dismissal]:
    """Returns the hosts that the rule lists, except those whose index is vacant or has never contributed."""
    standings = state.standings
    if not len(standings.statuses):
        return []
    ignored_reasons = {ReplacementReason.CONVICTED}
    if np.count_nonzero(standings.correction_failure_counts) > max(config.byzantine_count, 1):
        ignored_reasons.add(ReplacementReason.WRONG_CORRECTIONS)  # Honest workers fail too, so the check is at fault.
    vacant = roster.find_revoked_indices().union(roster.drained_indices)
    return [
        Dismissal(worker=worker, host=roster.hosts[worker], reason=reason.value)
        for worker, reason in list_replacements(state, np.array(config.shard_sizes), POLICY)
        if reason not in ignored_reasons
        and worker not in vacant
        and not (reason == ReplacementReason.ABSENT and worker in roster.pending_indices)
    ]
