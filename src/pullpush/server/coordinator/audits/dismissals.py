"""The rule's decisions that change the roster, as pure functions and a state machine that takes the time."""

from collections.abc import Iterable, Set

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.spares import ReplacementReason, list_replacements
from pullpush.algorithm.audit.state import AuditState, Status
from pullpush.config import Config
from pullpush.errors import RefusedError
from pullpush.protocol import roster_changes
from pullpush.protocol.audit import AuditEvent
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import Dismissal, Roster
from pullpush.server.coordinator.audits.weighing import POLICY

_IRREGULARITIES = ReplacementReason.RESETS, ReplacementReason.ABSENT, ReplacementReason.FEW_STEPS
MAX_START_FACTOR = 10
"""A starting script excuses an absence for at most this multiple of `takeover_seconds`, since a hostile launcher can
report a start forever.
"""


def add_dismissals(membership: Membership, dismissals: Iterable[Dismissal]) -> Membership:
    """Returns `membership` with each of `dismissals` added, unless it is already present."""
    roster = roster_changes.get_roster(membership)
    added = (dismissal for dismissal in dismissals if dismissal not in roster.dismissals)
    return replace(membership, roster=replace(roster, dismissals=(*roster.dismissals, *added)))


def plan_replacements(membership: Membership, dismissals: Iterable[Dismissal], waiting_hosts: Set[str]) -> Membership:
    """Returns `membership` with each of `dismissals` for whose index a spare is waiting. The others are skipped."""
    for dismissal in dismissals:
        roster = roster_changes.get_roster(membership)
        if roster.hosts[dismissal.worker] == dismissal.host:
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


class ReplacementQueue:
    """The hosts that spares should replace. An irregularity must first last for `Roster.takeover_seconds`.

    The rule counts rounds, and with short rounds one restart of an honest worker would exceed its limits.
    """

    def __init__(self) -> None:
        self._listed_at: dict[Dismissal, float] = {}
        self._starting_seconds: dict[Dismissal, float] = {}
        self._postponed_at: float | None = None

    def update_entries(self, state: AuditState, roster: Roster, config: Config, now: float) -> None:
        """Updates the queue from the rule's `list_replacements`. `state` must reflect `roster`."""
        standings = state.standings
        replacements = list_replacements(state, np.array(config.shard_sizes), POLICY) if len(standings.statuses) else []
        ignored_reasons = {ReplacementReason.CONVICTED}  # These indices are already vacant, like a revoked host's.
        if np.count_nonzero(standings.correction_failure_counts) > max(config.byzantine_count, 1):
            ignored_reasons.add(
                ReplacementReason.WRONG_CORRECTIONS
            )  # Honest workers fail too, so the check is at fault.
        entries = (
            Dismissal(worker=worker, host=roster.hosts[worker], reason=reason.value)
            for worker, reason in replacements
            if reason not in ignored_reasons
        )
        self._listed_at = {entry: self._listed_at.get(entry, now) for entry in entries}

    def postpone_absences(self, sealed: Set[int], starting: Set[int], takeover_seconds: float, now: float) -> None:
        """Excludes the time since the previous call from the absences of the workers `sealed` and `starting`.

        The rule lists an absent worker for up to 60 rounds after its return.
        """
        seconds = 0.0 if self._postponed_at is None else now - self._postponed_at
        self._postponed_at = now
        self._starting_seconds = {
            entry: self._starting_seconds.get(entry, 0) + (seconds if entry.worker in starting else 0)
            for entry in self._listed_at
            if entry.reason == ReplacementReason.ABSENT
        }
        for entry, total in self._starting_seconds.items():
            if entry.worker in sealed or (entry.worker in starting and total <= MAX_START_FACTOR * takeover_seconds):
                self._listed_at[entry] = min(self._listed_at[entry] + seconds, now)

    def list_due(self, takeover_seconds: float, now: float) -> list[Dismissal]:
        """Returns the entries in the order in which they get spares."""
        return [
            entry
            for entry, listed_at in self._listed_at.items()
            if entry.reason not in _IRREGULARITIES or now >= listed_at + takeover_seconds
        ]
