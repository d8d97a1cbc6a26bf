"""The open round: announces it, places its slices, and collects contributions until it may be sealed."""

import textwrap
import time
from collections.abc import Iterable, Set
from typing import Protocol

import msgspec

from pullpush.algorithm.rules import create_rule
from pullpush.concurrency import Signal
from pullpush.errors import RunFailedError
from pullpush.protocol.messages import AggregatorReport, Announcement, Placement, WorkerReport
from pullpush.server.coordinator.aggregator_links import AggregatorLinks
from pullpush.server.coordinator.audits.keeper import AuditKeeper
from pullpush.server.coordinator.exchange import Exchange
from pullpush.server.coordinator.fleet import Fleet
from pullpush.server.coordinator.host_loss import find_lost_workers
from pullpush.server.coordinator.placement import place_slices
from pullpush.server.coordinator.reachability import Exclusions, Reachability
from pullpush.server.coordinator.round_state import Contribution, RoundState
from pullpush.server.coordinator.schedule_votes import find_outvoted_workers
from pullpush.server.coordinator.term import Term

MAX_WAIT_SECONDS = 1.0
"""The longest interval between two checks of the open round, so that a changed cluster file is noticed."""
MIN_WAIT_SECONDS = 0.02
"""The shortest interval while contributions are outstanding. A check's time grows with the fleet, so one for each
receipt and subscription would take quadratic time.
"""


class Announcer(Protocol):
    """Sends the current announcement."""

    def __call__(self, workers: Iterable[int] | None = None, *, is_background: bool = False) -> None:
        """Sends the current announcement to `workers`, or to all. With `is_background`, other tasks go first."""


class Collector:
    """Collects the contributions to the open round. Calls `announce_to_workers` whenever the announcement changes."""

    def __init__(self, term: Term, subscribed: Set[int], announce_to_workers: Announcer) -> None:
        self._term = term
        self.announce_to_workers = announce_to_workers
        self.fleet = Fleet(subscribed, lambda: term.config.worker_count)
        self.links = AggregatorLinks(term, self.get_announcement, self._add_report, self.update_placement)
        self.exchange = Exchange(term.service.transport)
        self.changed = Signal()
        self.audits = AuditKeeper(term, self._announce_orders) if term.config.algorithm.rule == "audited" else None
        self.failure: str | None = None
        self._first_round = term.run.head.round + 1
        self._is_placing = False
        self._inherited_placement: Placement | None = None
        """The previous leader's placement, until this term's first commit. Its receipts may still be in transit."""
        self._placement_config = term.config
        self._discards_announced_at = 0.0
        self._backlogged: set[str] = set()
        """The aggregators whose newest report had `has_backlog`."""
        self._reachability = Reachability()
        self._exclusions = Exclusions()
        self.state: RoundState
        self.hosts: dict[int, str] = {}
        """The host of each index that may contribute."""
        self._outvoted_workers: set[int] = set()
        self._previous_open_seconds: float | None = None
        self.open_round()

    def open_round(self) -> None:
        """Opens the round after the head, and announces it."""
        term = self._term
        head = term.run.head
        term.attempt_id = None
        if head.round > self._first_round:  # The term's first round opened before the term.
            self._previous_open_seconds = self.sealed_at - self.opened_at
        if head.round >= self._first_round:
            self._inherited_placement = None
            digests = {worker: member.header.schedule_digest for worker, member in self.state.contributions.items()}
            self._outvoted_workers = find_outvoted_workers(digests, term.config)
        self.state = RoundState(
            term.config, term.run.slicing, head.round + 1, head.next_deadline_seconds, head.commit.next_local_steps
        )
        self.state.set_hosts(self.hosts, time.monotonic())
        self.abandoned_count = 0
        """The number of this round's attempts that were abandoned."""
        self.opened_at: float = time.monotonic()
        self.sealed_at: float = self.opened_at
        self.wait_reason = "opening the round"
        self.state.check_seal(self.opened_at, self.fleet.connected, self.fleet.connected)  # Starts the deadline.
        self.update_placement()

    async def start_placing(self) -> None:
        """Places the first round's slices, once the aggregators have had time to answer."""
        self._inherited_placement = await self.links.wait_for_first_reports()
        self._is_placing = True
        # The connections of a lost site's workers stay open for seconds, and would delay this round until its deadline.
        self.fleet.missing |= find_lost_workers(self._term.config, self.links.lost_hosts)
        self.update_placement()

    async def wait_for_seal(self) -> dict[int, Contribution]:
        """Returns the contributions to seal, by worker. Raises RunFailedError if too many workers diverge."""
        term = self._term
        state = self.state
        while True:
            if self._placement_config is not term.config:
                self.update_placement()
            self._update_exclusions()
            previous_deadline_at = state.deadline_at
            if state.number == self._first_round and term.run.head.next_deadline_seconds is not None:
                state.shorten_inherited_deadline(time.monotonic())
            expected = self.fleet.get_expected(state.number, term.run.revoked)
            decision = state.check_seal(time.monotonic(), self.fleet.connected, expected)
            self.wait_reason = decision.reason + self._describe_missing_workers()
            self.wait_reason += self._reachability.describe_reports()
            if decision.should_seal and (
                obstacle := self._describe_backlog()
                or (self.audits and self.audits.find_seal_obstacle(state.contributions))
            ):
                self.wait_reason = obstacle
            elif decision.should_seal:
                self.sealed_at = time.monotonic()
                exclusions = self.audits.find_exclusions(state.contributions) if self.audits else {}
                state.refusals |= exclusions
                return {worker: member for worker, member in state.contributions.items() if worker not in exclusions}
            if state.deadline_at != previous_deadline_at:
                self.send_announcement()
            self._announce_discards()
            self._check_divergence()
            await self._wait_for_change(decision.wait_seconds or MAX_WAIT_SECONDS, len(expected))

    async def _wait_for_change(self, timeout_seconds: float, expected_count: int) -> None:
        state, count = self.state, max(expected_count, self.state.config.quorum)
        next_check_at = time.monotonic() + min(timeout_seconds, MIN_WAIT_SECONDS)
        await self.changed.wait(min(timeout_seconds, MAX_WAIT_SECONDS))
        if (seconds := next_check_at - time.monotonic()) > 0:
            await self.changed.wait_until(lambda: len(state.contributions) >= count, seconds)

    def get_announcement(self, worker: int | None = None) -> Announcement:
        """Returns the current announcement for `worker`, or for an aggregator if `worker` is None."""
        run = self._term.run
        deadline_at = self.state.deadline_at
        sites = self.state.config.worker_sites
        return Announcement(
            epoch=self._term.epoch,
            log_id=self._term.log.registered_id,
            generation=run.generation,
            resumption=run.resumption if run.generation else None,
            head=run.head.commit,
            sealed_nonce=None if worker is None else run.sealed_nonces.get(worker),
            discarded_nonces={} if worker is None else self.state.discarded_nonces.get(worker, {}),
            placement=self.state.placement,
            remaining_seconds=None if deadline_at is None else deadline_at - time.monotonic(),
            fixed_deadline_seconds=self.state.fixed_deadline_seconds,
            min_local_steps=self.state.config.min_local_steps,
            previous_open_seconds=self._previous_open_seconds,
            attempt=self._term.attempt_id,
            revoked=run.revoked,
            shard_checksum=self._term.shard_checksum,
            failure=self.failure,
            has_other_schedule=worker in self._outvoted_workers,
            site=sites[worker] if worker is not None and worker < len(sites) else None,
            audit=self.audits.reveal_order(worker) if self.audits and worker is not None else None,
        )

    def send_announcement(self) -> None:
        """Sends the announcement to the aggregators and the workers."""
        self.links.send_announcement()
        self.announce_to_workers()
        self.changed.notify()

    def update_admission(self) -> None:
        """Applies a change of the roster or of the revoked indices to the open round, and announces it."""
        term = self._term
        self.hosts = {
            index: host for index, host in enumerate(term.service.roster.hosts) if index not in term.run.revoked
        }
        self.state.config = term.config
        self.state.set_hosts(self.hosts, time.monotonic())
        self.send_announcement()

    def update_placement(self) -> None:
        """Places the slices on the live aggregators, and announces the placement."""
        term = self._term
        self.state.config = self._placement_config = term.config
        if self._is_placing:
            has_cut_link = self._exclusions.has_cut_link and create_rule(term.config.algorithm).is_coordinate_wise
            # Before the first upload slices may move, so that an aggregator that has just started takes its share.
            has_uploads = self.state.has_receipts and self.state.placement.sites
            placement = place_slices(
                term.config,
                term.run.slicing,
                self.links.live,
                previous=self.state.placement if has_uploads else self._inherited_placement,
                owner_site=term.service.spec.site if self.exchange.is_pinned or has_cut_link else None,
                slow_sites=self.exchange.slow_sites,
                exclusions=self._exclusions,
            )
        else:
            placement = Placement(incarnations=dict(self.links.live))
        self.state.set_placement(placement, time.monotonic())
        self.send_announcement()

    def add_worker_report(self, worker: int, report: WorkerReport) -> None:
        """Records a worker's report."""
        if report.kind == "unreachable":
            if report.aggregator in self.links.live:
                self._reachability.add_report(report.aggregator, worker, time.monotonic())
            return
        if report.kind == "forked":
            self.state.refusals[worker] = "forked"
            # Kept separately, since the refusal of a repeated upload overwrites the entry in `refusals`.
            self.state.forked_workers.add(worker)
            self.changed.notify()
            return
        self.fleet.add_report(worker, report, self.state.number)
        if report.kind == "diverged":
            self.state.refusals[worker] = "non-finite"
            self.changed.notify()

    def _announce_orders(self, workers: Set[int]) -> None:
        self.announce_to_workers(workers)
        self.changed.notify()

    def _announce_discards(self) -> None:
        """Announces discarded slices at a limited rate, since a hostile worker can cause any number of discards."""
        if self.state.has_changed_discards and time.monotonic() > self._discards_announced_at + MAX_WAIT_SECONDS:
            self.state.has_changed_discards = False
            self._discards_announced_at = time.monotonic()
            self.announce_to_workers()

    def _update_exclusions(self) -> None:
        """Moves slices off the aggregators that workers cannot reach. Call it only while no attempt is sealed."""
        workers = self.fleet.connected - self._term.run.revoked
        self._reachability.remove_outdated_reports(self.links.live, workers, time.monotonic())
        previous, self._exclusions = self._exclusions, self._reachability.find_exclusions(self._term.config, workers)
        if self._exclusions.owners - previous.owners or (self._exclusions.has_cut_link and not previous.has_cut_link):
            self.state.placement = msgspec.structs.replace(self.state.placement, owners=[])
            self._inherited_placement = None
        if self._exclusions != previous:
            self.update_placement()

    def _add_report(self, aggregator: str, report: AggregatorReport) -> None:
        now = time.monotonic()
        self.state.config = self._term.config  # Aggregators admit added workers even while an attempt is sealed.
        # Refusals are handled before receipts: a `duplicate` must not discard a slice that has replaced the refused
        # slice.
        for refusal in report.refusals:
            if refusal.reason == "truncated" and refusal.round != self.state.number:
                continue  # A worker ends its upload when the round commits without it.
            if (token := self.state.add_refusal(aggregator, refusal)) is not None:
                self.links.discard_slice(aggregator, token)
        (self._backlogged.add if report.has_backlog else self._backlogged.discard)(aggregator)
        run = self._term.run
        if self.audits and report.sketches:
            self.audits.aggregates.add_sketches(report.sketches, run.head.round)
        for receipt in report.receipts:
            # After `pullpush resume`, an aggregator can hold slices of this round number from another history.
            if receipt.header.parent_hash == run.head.commit.model_hash:
                self.state.add_receipt(aggregator, receipt, now)
                if receipt.worker in self.state.contributions:
                    self.fleet.clear_divergence(receipt.worker)
        if report.receipts:
            self.changed.notify()

    def _describe_backlog(self) -> str:
        """Returns why the seal waits for receipts in transit, or "". A slow link can at most double the deadline."""
        names, deadline_at = self._backlogged & self.links.live.keys(), self.state.deadline_at
        if not names or deadline_at is None or time.monotonic() - deadline_at > deadline_at - self.opened_at:
            return ""
        return f"receiving the receipts of {', '.join(sorted(names))}"

    def _describe_missing_workers(self) -> str:
        """Names the connected workers without a contribution, while the round lacks its quorum past any deadline."""
        state = self.state
        if len(state.contributions) >= state.config.quorum or time.monotonic() < (state.deadline_at or 0):
            return ""
        missing = self.fleet.connected - self._term.run.revoked - state.contributions.keys()
        diverged = missing & self.fleet.get_diverged()
        forked = missing & state.forked_workers
        groups = {
            "workers that wait for absent replicas or for `pullpush resume`, since they have verified a round that "
            "this history lacks": forked,
            "workers that keep reaching NaN or infinity": diverged,
            "connected workers yet to deliver": missing - diverged - forked,
        }
        return "".join(
            f"; {label}: {textwrap.shorten(', '.join(map(str, sorted(workers))), 200)}"
            for label, workers in groups.items()
            if workers
        )

    def _check_divergence(self) -> None:
        config = self._term.config
        revoked = self._term.run.revoked
        diverged_count = len(self.fleet.get_diverged() - revoked - self.state.contributions.keys())
        if diverged_count > max(config.byzantine_count, config.worker_count - len(revoked) - config.quorum):
            raise RunFailedError(
                f"training diverged: {diverged_count} of {config.worker_count} workers keep reaching NaN, infinity "
                f"or overflow from the committed model (rule {config.algorithm.rule})"
            )
