"""One term of leadership: seals, weighs, prepares and commits round after round."""

import asyncio
import logging
import statistics
import time
from collections import deque
from collections.abc import Set

import msgspec

from pullpush.concurrency import race, start_task
from pullpush.errors import RunFailedError
from pullpush.protocol.class_list import ClassEntry
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import PrepareReply, RunFailure, RunStatus
from pullpush.protocol.records import Record, RoundTimings
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.roster import sort_revocations
from pullpush.protocol.roster_changes import get_roster
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.coordinator.attempt import Attempt, create_attempt_id
from pullpush.server.coordinator.class_votes import ClassVotes
from pullpush.server.coordinator.collector import Announcer, Collector
from pullpush.server.coordinator.commit import commit_record
from pullpush.server.coordinator.failure import store_failure
from pullpush.server.coordinator.garbage_collection import collect_garbage
from pullpush.server.coordinator.pacing import Pacer
from pullpush.server.coordinator.preparation import prepare_attempt
from pullpush.server.coordinator.replica_watch import ReplicaWatch
from pullpush.server.coordinator.roster_keeper import RosterKeeper
from pullpush.server.coordinator.status import create_status
from pullpush.server.coordinator.term import Term

_logger = logging.getLogger(__name__)


class Leader:
    """Runs the rounds of one term. Read `_run_round` first.

    `subscribed` is a live view of the workers that are connected to this coordinator.
    """

    def __init__(
        self,
        term: Term,
        view: ReplicaView,
        failure: RunFailure | None,
        subscribed: Set[int],
        announce_to_workers: Announcer,
        class_votes: ClassVotes,
    ) -> None:
        self.term = term
        self.collector = Collector(term, subscribed, announce_to_workers)
        self.roster_keeper = RosterKeeper(term, self.collector)
        self._replica_watch = ReplicaWatch(term, view, self.roster_keeper.add_revocations)
        self._failure = failure
        self._is_failure_cleared = asyncio.Event()
        if failure and not failure.is_cleared:
            self.collector.failure = failure.reason
        self._class_votes = class_votes
        self._recorded_classes: set[ClassEntry] = set()
        self._recorded_vote_version = 0
        self._pacer = Pacer()
        self._round_seconds: deque[float] = deque(maxlen=9)
        self._timing_tasks: set[asyncio.Task[None]] = set()
        self._is_finished = False
        self._newest_swap_round = term.run.head.round

    async def run(self) -> None:
        """Leads until cancelled or deposed. A finished or failed run still answers its workers."""
        tasks = self.collector.links.run(), self._run_rounds(), self._replica_watch.run(), self.roster_keeper.run()
        collection = collect_garbage(lambda: not (self.collector.state.has_receipts or self._timing_tasks))
        await race(*tasks, collection, *([self.collector.audits.run()] if self.collector.audits else []))

    async def _run_rounds(self) -> None:
        await self.collector.start_placing()
        try:
            while not self.term.run.head.commit.is_final and not self.collector.failure:
                await self._run_round()
            await asyncio.gather(*self._timing_tasks)
            self._is_finished = self.term.run.head.commit.is_final
        except RunFailedError as error:
            _logger.error("%s", error)
            await self._fail_run(f"round {self.collector.state.number}: {error}")
        await self._is_failure_cleared.wait()
        raise DeposedError(f"the operator retries round {self.collector.state.number}, which takes a new epoch")

    async def _fail_run(self, reason: str) -> None:
        """Stores the failure and then announces it.

        Workers exit on the announcement, so a successor could not rediscover it.
        """
        run, previous = self.term.run, self._failure
        retry_count = previous.retry_count + 1 if previous and previous.head_id == run.head.commit.id else 0
        self._failure = RunFailure(run.head.commit.id, run.generation, reason, retry_count)
        await store_failure(self.term, self._failure)
        self.collector.failure = reason
        self.collector.send_announcement()

    async def clear_failure(self) -> bool:
        """Clears the failure and ends this term, so that the next restarts the round.

        Returns whether the run had failed.
        """
        if not (self._failure and self.collector.failure):
            return False
        await store_failure(self.term, msgspec.structs.replace(self._failure, is_cleared=True))
        self.collector.failure = None
        self._is_failure_cleared.set()
        return True

    async def _run_round(self) -> None:
        """Commits the open round, and opens the next."""
        term = self.term
        run = term.run
        collector, audits = self.collector, self.collector.audits
        while True:
            # Seal: fix the contributions, the membership and the position in the schedule.
            if audits:
                audits.abandon_attempt()
            contributions = await collector.wait_for_seal()
            config = term.config
            membership = term.membership
            headers = [contribution.header for contribution in contributions.values()]
            collect_seconds = collector.state.limit_to_fixed_deadline(collector.sealed_at - collector.opened_at)
            pace = self._pacer.plan_round(config, run.head, headers, collector.sealed_at, collect_seconds)

            # Weigh: the rule decides on the sketches alone. A broadcast meanwhile would keep the GIL from its thread.
            term.attempt_id = create_attempt_id(term.epoch)
            placement = collector.state.placement
            rule_state = audits.seal_round(contributions) if audits else run.rule_state.content
            attempt = await asyncio.to_thread(
                Attempt, config, run.slicing, term.attempt_id, run.head, placement, contributions, rule_state, pace
            )
            weighed_at = time.monotonic()
            if len(attempt.contributors) < config.quorum:
                collector.state.reject_sealed(attempt.sealed.keys(), len(attempt.contributors))
                term.attempt_id = None
                collector.announce_to_workers()
                continue

            # Prepare: the aggregators sum, and a majority of the replicas derive and store the model.
            collector.announce_to_workers(is_background=True)  # The workers request the aggregate meanwhile.
            prepared = await prepare_attempt(term, collector, attempt, term.get_replica_sets(membership))
            if prepared and term.begin_commit(membership):
                break
            if prepared:
                term.attempt_id = None
                collector.update_placement()
        reply, next_state = prepared
        prepared_at = time.monotonic()

        # Commit: the log decides, and a majority of the replicas store the record.
        collector.wait_reason = f"committing round {attempt.round} in the commit log"
        record = self._create_record(attempt, reply, membership)
        self._newest_swap_round = record.round
        await commit_record(config, term.log, term.replicas, term.epoch, run.head, record)

        # Announce: only now may a worker learn of the round.
        outdated = attempt, collector.state, run.rule_state
        run.advance_head(record, next_state)
        term.end_commit()
        timings = self._create_timings(attempt, record, weighed_at, prepared_at)
        if audits and next_state.history:
            audits.commit_attempt(next_state.history, collector.fleet.connected)
        self._pacer.close_round()
        self._round_seconds.append(time.monotonic() - collector.opened_at)
        collector.fleet.close_round(record.round, set(attempt.sealed), self._round_seconds[-1], collector.sealed_at)
        collector.open_round()
        _logger.info("committed round %d with %d contributors", record.round, len(record.contributors))
        task = start_task(self._store_timings(timings, outdated))
        self._timing_tasks.add(task)
        task.add_done_callback(self._timing_tasks.discard)

    async def wait_for_exposed_head(self, view: ReplicaView, timeout_seconds: float) -> bool:
        """Waits until the head has reached every round that a reader may have seen before `view` was read.

        Returns False on a timeout. Replicas can store a record, and so expose it, before `commit_record` has returned.
        """
        run = self.term.run
        if view.has_majority(lambda status: status.head_round <= run.head.round):
            return True
        round_number = self._newest_swap_round
        return await self.collector.changed.wait_until(lambda: run.head.round >= round_number, timeout_seconds)

    def get_status(self) -> RunStatus:
        """Returns the state of the run and what it is waiting for."""
        status = create_status(
            self.term,
            self.collector,
            is_finished=self._is_finished,
            has_replica_majority=self._replica_watch.view.has_majority(),
            round_seconds=statistics.median(self._round_seconds) if self._round_seconds else None,
            membership_problem=self._replica_watch.membership_problem,
            hosts=self.roster_keeper.get_host_states(),
        )
        if not (audits := self.collector.audits):
            return status
        if status.state in ("collecting", "paused") and (reason := audits.find_pause_reason()):
            status = msgspec.structs.replace(status, state="paused", reason=reason)
        return msgspec.structs.replace(status, audits=audits.get_status())

    def _create_record(self, attempt: Attempt, reply: PrepareReply, membership: Membership) -> Record:
        run = self.term.run
        revoked = get_roster(membership).find_revoked_indices(run.revocations)
        return msgspec.structs.replace(
            attempt.create_record(reply, self.collector.state.refusals, revoked),
            revocations=sort_revocations(run.revocations),
            earlier_nonces={
                worker: nonce for worker, nonce in run.sealed_nonces.items() if worker not in attempt.sealed
            },
            membership=membership,
            previous_replicas=() if membership.replicas == run.membership.replicas else run.membership.replicas,
            generation=run.generation,
            classes=self._take_new_classes(),
        )

    def _take_new_classes(self) -> tuple[ClassEntry, ...]:
        votes = self._class_votes
        if votes.version == self._recorded_vote_version:
            return ()
        entries = votes.list_agreed_entries(self.term.config.byzantine_count) - self._recorded_classes
        self._recorded_classes |= entries
        self._recorded_vote_version = votes.version
        return tuple(sorted(entries))

    def _create_timings(self, attempt: Attempt, record: Record, weighed_at: float, prepared_at: float) -> RoundTimings:
        return RoundTimings(
            round=record.round,
            worker_count=self.term.config.worker_count,
            collect_seconds=self.collector.sealed_at - self.collector.opened_at,
            weigh_seconds=weighed_at - self.collector.sealed_at,
            reduce_seconds=prepared_at - weighed_at,
            commit_seconds=time.monotonic() - prepared_at,
            sync_seconds=None,
            discarded_seconds=sum(member.train_seconds for member in record.sealed if member.trust == 0),
            site_bytes=attempt.count_site_bytes(self.term.service.spec.site, self.term.run.rule_state.delta),
            attempt=attempt.id,
        )

    async def _store_timings(self, timings: RoundTimings, outdated: object) -> None:
        """Completes `timings` with what the workers report after the commit.

        Keeps `outdated` alive until then, since freeing a large round's data would delay the commit's announcement.
        """
        sync_seconds, discarded_seconds = await self.collector.fleet.measure_sync(timings.round)
        discarded_seconds += timings.discarded_seconds
        complete = msgspec.structs.replace(timings, sync_seconds=sync_seconds, discarded_seconds=discarded_seconds)
        await self.term.replicas.store_timings(complete)
