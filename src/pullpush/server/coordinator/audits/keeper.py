"""The audits of one term of leadership: their interface to the rounds, the roster and the request handlers."""

import logging
import textwrap
import time
from collections import Counter
from collections.abc import Callable, Mapping, Set

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.picks import list_retained_rounds
from pullpush.algorithm.audit.spares import ReplacementReason
from pullpush.algorithm.audit.state import Status, copy_table
from pullpush.algorithm.audit.verdicts import list_unaudited_workers
from pullpush.concurrency import Signal
from pullpush.protocol.audit import AuditEvent, AuditOrder, AuditorPoll, AuditReport, AuditStatus, ReplayEnvironment
from pullpush.protocol.audit_task import AuditTask
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import CONVICTION_REASON, Dismissal, Roster
from pullpush.protocol.roster_changes import get_roster
from pullpush.server.coordinator.audits import dismissals
from pullpush.server.coordinator.audits.aggregates import AggregateSketches
from pullpush.server.coordinator.audits.auditors import AssignedAudit
from pullpush.server.coordinator.audits.dispatcher import AuditDispatcher
from pullpush.server.coordinator.audits.history import AuditHistory, load_history
from pullpush.server.coordinator.audits.orders import create_orders
from pullpush.server.coordinator.audits.weighing import SealedAudits, find_exclusions, get_claim, select_weightless
from pullpush.server.coordinator.round_state import Contribution
from pullpush.server.coordinator.term import Term
from pullpush.transport.credentials import read_audit_secret

POLL_HOLD_SECONDS = 1.0
"""How long the poll of an idle auditor waits for a task."""
_CHECK_SECONDS = 1.0
_NO_ORDER = AuditOrder()

_logger = logging.getLogger(__name__)


class AuditKeeper:
    """Manages a term's audits. From `seal_round` until that attempt ends, no audit starts and no result applies.

    `on_change` is called with the workers whose orders have changed, and whenever a seal may have become possible.
    """

    def __init__(self, term: Term, on_change: Callable[[Set[int]], None]) -> None:
        run = term.run
        self._term = term
        self._on_change = on_change
        self._secret = read_audit_secret(term.config)
        tensor_count = int(run.slicing.layout.block_tensors[-1]) + 1
        history = load_history(run.rule_state.content, run.generation, run.head.round, tensor_count)
        self._stored_rounds = list_retained_rounds(history.state)
        facts = self._roster.audit_facts
        has_findings = facts.head_attempt == run.head.commit.attempt and history.state.round_number == run.head.round
        self._dispatcher = AuditDispatcher(history, self._secret, facts.findings if has_findings else ())
        self._dispatcher.pool.environments = facts.get_environments()
        self.aggregates = AggregateSketches(run.slicing)
        self._is_sealed = False
        self._events: list[AuditEvent] = []
        """The verdicts for the next record, except the convictions, which the record takes from its membership."""
        self._convictions: list[Dismissal] = []
        """The convictions that are not yet in the committed membership."""
        self._replacements = dismissals.ReplacementQueue()
        self._replacements_checked_at = time.monotonic()
        self._orders: dict[int, AuditOrder] = {}
        self._changed = Signal()
        self._follow_membership(is_announced=False)
        term.membership_callbacks.append(self._follow_membership)

    @property
    def _roster(self) -> Roster:
        return get_roster(self._term.membership)

    async def run(self) -> None:
        """Releases the audits of absent auditors, and commits what a successor must know. Never returns."""

        def has_news() -> bool:
            return self._add_facts(self._term.membership) != self._term.membership

        while True:
            self._apply_results()
            if has_news():
                await self._term.change_membership(self._add_facts)
            await self._changed.wait_until(has_news, _CHECK_SECONDS)

    def _add_facts(self, membership: Membership) -> Membership:
        """Returns `membership` with the convictions, the other findings since the head, and the environments."""
        head, roster = self._term.run.head.commit, get_roster(membership)
        facts = roster.audit_facts
        if not head.is_final:
            facts = replace(facts, environments=self._dispatcher.pool.group_environments())
        if self._dispatcher.findings:
            facts = replace(facts, findings=tuple(self._dispatcher.findings), head_attempt=head.attempt)
        membership = replace(membership, roster=replace(roster, audit_facts=facts))
        return dismissals.add_dismissals(membership, self._convictions)

    # The rounds

    def find_pause_reason(self) -> str | None:
        """Returns why the run waits for a pardon or for second replays, or None."""
        accused = set(self._dispatcher.list_accused()) - self._term.run.revoked
        return dismissals.find_pause_reason(self._roster, accused, self._term.config.algorithm)

    def needs_pardon(self, roster: Roster) -> bool:
        """Returns whether `roster` has so many convictions that only a pardon lets the run go on."""
        return dismissals.find_pause_reason(roster, (), self._term.config.algorithm) is not None

    def find_exclusions(self, contributions: Mapping[int, Contribution]) -> dict[int, str]:
        """Returns the workers whose contributions must not be sealed, each with the reason for the record."""
        claims = {worker: get_claim(contribution) for worker, contribution in contributions.items()}
        unverifiable = self._dispatcher.pool.find_unverifiable(claims)
        round_number, limit = self._term.run.head.round + 1, self._term.config.byzantine_count
        return find_exclusions(self._dispatcher.history, round_number, claims, unverifiable, limit)

    def find_seal_obstacle(self, contributions: Mapping[int, Contribution]) -> str | None:
        """Returns why the audits prevent sealing `contributions`, which are at least a quorum, or None."""
        if self._convictions:
            return f"committing the conviction of worker {self._convictions[0].worker}"
        exclusions, quorum = self.find_exclusions(contributions), self._term.config.quorum
        sealed = {worker: contribution for worker, contribution in contributions.items() if worker not in exclusions}
        weightless = self._select_weightless(sealed)
        if (count := len(sealed) - len(weightless)) >= quorum:
            return self.find_pause_reason()
        statuses = self._dispatcher.history.state.standings.statuses
        remedies = {
            Status.MISMATCHED: "awaits a second replay",
            Status.RETIRED: "is retired until a spare comes, or until `pullpush pardon`",
        }
        causes = {worker: f"is refused as {reason}" for worker, reason in exclusions.items()}
        causes |= {worker: remedies.get(statuses[worker], "is convicted") for worker in weightless}
        details = "; ".join(f"worker {worker} {cause}" for worker, cause in sorted(causes.items()))
        return f"{count} of {quorum} contributions have weight; {textwrap.shorten(details, 400)}"

    def seal_round(self, contributions: Mapping[int, Contribution]) -> SealedAudits:
        """Returns the rule's inputs for an attempt. `contributions` must have none of `find_exclusions`."""
        term, roster = self._term, self._roster
        run, config = term.run, term.config
        self._is_sealed = True
        self._dispatcher.pool.mark_informed(contributions)
        memberships = run.membership, term.membership
        return SealedAudits(
            history=self._dispatcher.history,
            parent_aggregate=self.aggregates.sum_slices(run.head.commit.id),
            round_number=run.head.round + 1,
            round_count=config.run.rounds,
            settings=run.slicing.manifest.get_algorithm(config),
            secret=self._secret,
            contributions=dict(sorted(contributions.items())),
            weightless=self._select_weightless(contributions),
            quorum=config.quorum,
            step_fraction=(run.head.commit.next_local_steps or config.run.local_steps) / config.run.local_steps,
            shard_sizes=config.shard_sizes,
            is_in_use=~np.isin(np.arange(config.worker_count), roster.drained_indices),
            has_auditor=self._dispatcher.pool.find_audited(time.monotonic()) | ~self._find_admitted(),
            overdue_workers=tuple(self._dispatcher.pool.find_overdue()),
            sites=tuple(config.worker_sites) if any(spec.site for spec in roster.auditors) else (),
            has_other_shards=len({(other.file_ids, other.shard_sizes) for other in memberships}) > 1,
            events=self._list_events(),
        )

    def abandon_attempt(self) -> None:
        """Reopens the round, if it is sealed."""
        if self._is_sealed:
            self._is_sealed = False
            self._follow_membership()

    def commit_attempt(self, history: AuditHistory, connected_workers: Set[int]) -> None:
        """Adopts the `history` of the attempt that is now the head. The caller must announce the next round."""
        sealed_workers = {member.worker for member in self._term.run.head.sealed}
        self._dispatcher.adopt_history(history, sealed_workers, connected_workers)
        self._stored_rounds = list_retained_rounds(history.state)
        self._events = []
        self._is_sealed = False
        self._follow_membership(is_announced=False)
        # Rounds can be shorter than the interval of `plan_replacements`.
        disconnected = set(range(self._term.config.worker_count)) - connected_workers
        state = self._dispatcher.history.state
        self._replacements.list_due(state, self._roster, self._term.config, 0.0, disconnected=disconnected)

    def reveal_order(self, worker: int) -> AuditOrder:
        """Returns the order for a worker's announcement, and notes that the worker may now know of its audits."""
        self._dispatcher.pool.mark_informed([worker])
        return self._orders.get(worker, _NO_ORDER)

    def list_environments(self, worker: int) -> tuple[ReplayEnvironment, ...]:
        """Returns the environments that `worker` may have, or an empty tuple if its environment is not checked."""
        site = self._term.config.worker_sites[worker]
        return tuple(self._dispatcher.pool.list_environments(site))

    # The roster

    def plan_replacements(
        self, membership: Membership, waiting_hosts: Set[str], starting: Set[int], connected: Set[int]
    ) -> Membership:
        """Assigns waiting spares to the indices that the rule lists.

        `starting` has the workers whose scripts are starting.
        """
        now, dispatcher, roster = time.monotonic(), self._dispatcher, self._roster
        # Time in which this process was frozen, or spares were withheld, does not count.
        seconds, self._replacements_checked_at = min(now - self._replacements_checked_at, _CHECK_SECONDS), now
        history = dispatcher.history.follow_roster(roster)  # A sealed attempt's history can precede the roster.
        due = self._replacements.list_due(
            history.state,
            roster,
            self._term.config,
            seconds,
            starting=starting,
            disconnected=set(range(len(roster.hosts))) - connected,
            undecidable=dispatcher.list_undecidable(now),
        )
        if self.find_pause_reason():  # The accused hosts are probably honest.
            due = [entry for entry in due if entry.reason != ReplacementReason.MISMATCHED]
        return dismissals.plan_replacements(membership, due, waiting_hosts)

    async def pardon_workers(self, workers: Set[int]) -> None:
        """Returns once the pardon is committed. Raises RefusedError for a worker that needs no pardon."""
        await self._term.change_membership(
            lambda membership: dismissals.plan_pardon(membership, workers, self._dispatcher.history.state)
        )

    # The auditors

    async def wait_for_task(self, name: str, poll: AuditorPoll) -> AuditTask | None:
        """Records the heartbeat of the auditor `name`, and returns an audit if the auditor has an idle slot."""
        self._roster.check_auditor(name)
        self._dispatcher.add_poll(name, poll, time.monotonic())
        if self._roster.audit_facts.get_environments().get(name) != poll.environment:
            self._changed.notify()
        self._apply_results()
        deadline = time.monotonic() + POLL_HOLD_SECONDS
        while poll.has_idle_slot and time.monotonic() < deadline:
            if task := self._assign_task(name):
                self._update_orders()
                return task
            await self._changed.wait(deadline - time.monotonic())
        return None

    def add_report(self, name: str, report: AuditReport) -> bool:
        """Records `report` from the auditor `name`. Returns whether the audit was still running."""
        self._roster.check_auditor(name)
        is_paused = self.find_pause_reason() is not None
        is_running = self._dispatcher.add_report(name, report, time.monotonic(), is_paused=is_paused)
        self._apply_results()
        self._changed.notify()
        return is_running

    def list_assigned_audits(self) -> list[AssignedAudit]:
        """Returns the audits that auditors are running."""
        return list(self._dispatcher.pool.assigned.values())

    def get_status(self) -> AuditStatus:
        """Returns the audits' part of `status`."""
        pool, history = self._dispatcher.pool, self._dispatcher.history
        standings = copy_table(history.state.standings, self._term.config.worker_count)
        live_names = pool.list_live(time.monotonic())
        verdict_counts = Counter(history.ledger.verdict_counts) + Counter(
            event.verdict for event in self._list_events()
        )
        is_suspended = (standings.statuses > Status.ACTIVE) & (standings.statuses < Status.CONVICTED)
        return AuditStatus(
            live_auditors=live_names,
            absent_auditors=sorted(pool.specs.keys() - live_names - set(pool.list_refuted())),
            refuted_auditors=pool.list_refuted(),
            running_audit_count=len(pool.assigned),
            verdict_counts=dict(verdict_counts),
            convicted_workers=self._roster.list_convicted_workers(),
            accused_workers=self._dispatcher.list_accused(),
            suspended_workers=np.flatnonzero(is_suspended).tolist(),
            unaudited_workers=list_unaudited_workers(history.state),
            verified_rounds=standings.verified_rounds.tolist(),
        )

    def _list_events(self) -> tuple[AuditEvent, ...]:
        return *self._events, *dismissals.list_roster_events(get_roster(self._term.run.membership), self._roster)

    def _find_admitted(self) -> Mask:
        return ~np.isin(np.arange(self._term.config.worker_count), list(self._term.run.revoked))

    def _select_weightless(self, contributions: Mapping[int, Contribution]) -> set[int]:
        claims = {worker: get_claim(contribution) for worker, contribution in contributions.items()}
        round_number = self._term.run.head.round + 1
        state = self._dispatcher.history.state
        withholding = self._dispatcher.pool.find_withholding(time.monotonic())
        return select_weightless(state, round_number, claims, withholding, self._term.config.quorum)

    def _assign_task(self, name: str) -> AuditTask | None:
        is_open = not (self._is_sealed or self._term.run.head.commit.is_final or self._term.has_ended)
        now = time.monotonic()
        if (
            not is_open
            or self._convictions
            or self.needs_pardon(self._roster)
            or name not in self._dispatcher.pool.list_live(now)
        ):
            return None
        is_paused = self.find_pause_reason() is not None
        return self._dispatcher.assign_task(name, self._roster, self._find_admitted(), now, is_paused=is_paused)

    def _follow_membership(self, *, is_announced: bool = True) -> None:
        roster, dispatcher, config = self._roster, self._dispatcher, self._term.config
        self._convictions = [conviction for conviction in self._convictions if conviction not in roster.dismissals]
        if not self._is_sealed:
            dispatcher.history = dispatcher.history.follow_roster(roster)
        dispatcher.pool.set_fleet(
            roster.auditors,
            config.worker_sites,
            dispatcher.history,
            excluded_workers=roster.find_revoked_indices().union(roster.drained_indices),
            byzantine_count=config.byzantine_count,
        )
        self._apply_results(is_announced=is_announced, has_changed=True)

    def _apply_results(self, *, is_announced: bool = True, has_changed: bool = False) -> None:
        if self._is_sealed:
            return
        if self._term.run.head.commit.is_final:  # No record could store a verdict, and the workers exit.
            self._dispatcher.pool.remove_void_audits(())
            self._orders = {}
            return
        previous = self._dispatcher.history
        for event in self._dispatcher.apply_results(time.monotonic()):
            if event.verdict != "passed":
                _logger.warning(
                    "worker %d on host %s: %s in rounds %s", event.worker, event.host, event.verdict, event.rounds
                )
            if event.verdict == "convicted":
                conviction = Dismissal(worker=event.worker, host=event.host, reason=CONVICTION_REASON)
                self._convictions.append(
                    replace(conviction, rounds=event.rounds, auditor=event.auditor, detail=event.detail)
                )
            else:
                self._events.append(event)
        if has_changed or self._dispatcher.history is not previous:
            self._update_orders(is_announced=is_announced)
            self._changed.notify()

    def _update_orders(self, *, is_announced: bool = True) -> None:
        term, dispatcher, previous = self._term, self._dispatcher, self._orders
        state, audits = dispatcher.history.state, dispatcher.pool.assigned.values()
        self._orders = create_orders(
            state, [self._stored_rounds], audits, term.run.head.round, term.config.worker_count
        )
        if is_announced:
            self._on_change({worker for worker, _ in previous.items() ^ self._orders.items()})
