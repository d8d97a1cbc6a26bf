"""The leader's audits with synthetic sketches, simulated auditors and a simulated clock. A round takes one second."""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.verdicts import list_unaudited_workers
from pullpush.algorithm.audit.weights import weigh_round
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.auditor.state_inbox import STATE_TIMEOUT_SECONDS
from pullpush.config import AuditorSpec, compute_default_quorum
from pullpush.protocol.audit import AuditorPoll, AuditReport, ReplayClaim, compute_environment_hash
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.messages import ContributionHeader
from pullpush.protocol.roster import Roster
from pullpush.server.coordinator.audits.dispatcher import AuditDispatcher
from pullpush.server.coordinator.audits.history import AuditHistory
from pullpush.server.coordinator.audits.weighing import select_weightless

STALL_SECONDS = 3


class SimulatedLeader:
    """`get_state_seconds(auditor, worker)` returns the duration of a transfer, or None while there is none."""

    def __init__(self, sites, seed, auditor_count=2, get_state_seconds=lambda auditor, worker: 0.1):
        self.sites = sites
        self.fleet = AuditFleet(len(sites), tensor_count=1, secret=bytes([seed]) * 16)
        self.byzantine_count = self.fleet.settings.get_byzantine_count(len(sites))
        self.quorum = compute_default_quorum(sites, self.fleet.settings)
        auditors = tuple(AuditorSpec(name=f"auditor-{i}", host="localhost", port=1) for i in range(auditor_count))
        self.roster = Roster(listed_hosts=tuple(f"worker-{index}" for index in range(len(sites))), auditors=auditors)
        self.get_state_seconds = get_state_seconds
        self.mismatching_workers = set()
        self.unreplayable_workers = set()
        self.stopped_auditors = set()
        self.replay_seconds = 1.5
        self.environment = {}
        self.environments = {}
        """By worker index or auditor name: the exceptions from `environment`."""
        self.disconnected_workers = set()
        """No auditor picks their rounds."""
        self.now = 0.0
        self.events = []
        self.weightless_rounds = defaultdict(list)
        """By worker: the rounds in which a verdict or a missing state took its weight."""
        self.first_request_rounds = {}
        self._tasks = {spec.name: {} for spec in auditors}
        """By auditor and audit id: the task, its start, and the duration of its transfer."""
        self.stored_history = AuditHistory(self.fleet.state)
        self.dispatcher = None
        self.start_term()

    def start_term(self, findings=()):
        """Continues from the stored history, as a new leader does."""
        environments = self.dispatcher.pool.environments if self.dispatcher else {}
        self.dispatcher = AuditDispatcher(self.stored_history, self.fleet.secret, findings)
        self.dispatcher.pool.environments = environments
        history = self.dispatcher.history
        self.dispatcher.pool.set_fleet(self.roster.auditors, self.sites, history, byzantine_count=self.byzantine_count)

    def run_rounds(self, count):
        for _ in range(count):
            self.commit_round()
            self.run_auditors()

    def commit_round(self):
        dispatcher, fleet, workers = self.dispatcher, self.fleet, range(len(self.sites))
        state = fleet.state = dispatcher.history.state
        number, must_reset = state.round_number + 1, ~state.standings.has_valid_state | state.standings.has_reset_order
        claims = {
            worker: ReplayClaim(
                state_hash="",
                batch_count=1,
                is_reset=bool(must_reset[worker]),
                rate_sums=b"",
                environment_hash=compute_environment_hash(self.environments.get(worker, self.environment)),
            )
            for worker in workers
        }
        withholding = dispatcher.pool.find_withholding(self.now)
        weightless = select_weightless(state, number, claims, withholding, self.quorum)
        for worker in weightless:
            self.weightless_rounds[worker].append(number)
        has_auditor = dispatcher.pool.find_audited(self.now)
        inputs = fleet.create_inputs(is_reset=must_reset, has_auditor=has_auditor, quorum=self.quorum)
        is_weightless = np.isin(workers, list(weightless))
        self.weighed = weigh_round(state, inputs, fleet.settings, fleet.policy, fleet.secret, is_weightless)
        header = ContributionHeader(
            run_id="", round=number, parent_hash="", nonce="", steps=1, train_seconds=1, projected_seconds=1
        )
        contributions = {
            worker: AuditedContribution(header=replace(header, replay=claim), slice_hashes=(), gain_factor=1)
            for worker, claim in claims.items()
        }
        history = AuditHistory(self.weighed.state, dispatcher.history.ledger).add_contributions(contributions)
        self.stored_history = history
        dispatcher.adopt_history(history, set(workers), set(workers) - self.disconnected_workers)
        dispatcher.pool.set_fleet(self.roster.auditors, self.sites, history, byzantine_count=self.byzantine_count)

    def run_auditors(self):
        """Advances the clock by one second."""
        for _ in range(2):
            for name in self._tasks:
                self.now += 0.5 / len(self._tasks)
                if name in self.stopped_auditors:
                    self._tasks[name].clear()
                else:
                    self._run_auditor(name)

    def _run_auditor(self, name):
        dispatcher, tasks, awaited_ids, transfer_seconds = self.dispatcher, self._tasks[name], [], {}
        environment = self.environments.get(name, self.environment)
        for audit_id, (task, started_at, state_seconds) in list(tasks.items()):
            seconds = self.now - started_at
            if state_seconds == np.inf:  # The worker keeps trying.
                state_seconds = seconds + (self.get_state_seconds(name, task.worker) or np.inf)
                tasks[audit_id] = task, started_at, state_seconds
            is_timeout = state_seconds > STATE_TIMEOUT_SECONDS
            if seconds >= (STATE_TIMEOUT_SECONDS if is_timeout else state_seconds + self.replay_seconds):
                del tasks[audit_id]
                if audit_id in dispatcher.pool.assigned:
                    report = self._create_report(task, environment, state_seconds, is_timeout)
                    dispatcher.add_report(name, report, self.now, is_paused=False)
            elif STALL_SECONDS <= seconds < state_seconds:
                awaited_ids.append(audit_id)
            elif 0 < state_seconds <= seconds:
                transfer_seconds[audit_id] = state_seconds
        poll = AuditorPoll(
            incarnation=compute_environment_hash(environment),
            environment=environment,
            running_audit_ids=tuple(tasks),
            awaited_audit_ids=tuple(awaited_ids),
            transfer_seconds=transfer_seconds,
        )
        dispatcher.add_poll(name, poll, self.now)
        self.events += dispatcher.apply_results(self.now)
        if len(tasks) - len(awaited_ids) >= 2:
            return
        is_admitted = ~np.isin(range(len(self.sites)), list(self.disconnected_workers))
        if task := dispatcher.assign_task(name, self.roster, is_admitted, self.now, is_paused=False):
            state_seconds = 0.0
            if not task.contributions[0].header.replay.is_reset:
                state_seconds = self.get_state_seconds(name, task.worker) or np.inf
                self.first_request_rounds.setdefault(task.worker, dispatcher.history.state.round_number)
            tasks[task.audit_id] = task, self.now, state_seconds

    def _create_report(self, task, environment, state_seconds, is_timeout):
        own_hash = compute_environment_hash(environment)
        if any(contribution.header.replay.environment_hash != own_hash for contribution in task.contributions):
            return AuditReport(audit_id=task.audit_id, outcome="missing_state")
        if task.worker in self.unreplayable_workers:
            return AuditReport(audit_id=task.audit_id, outcome="lost")
        if is_timeout:
            return AuditReport(audit_id=task.audit_id, outcome="missing_state", is_timeout=True)
        report = AuditReport(audit_id=task.audit_id, outcome="match", state_seconds=state_seconds)
        if task.worker in self.mismatching_workers:
            return replace(report, outcome="mismatch", mismatched_round=task.contributions[-1].header.round)
        audit = self.dispatcher.history.state.running_audits[self.dispatcher.pool.assigned[task.audit_id].rule_id]
        sketches = np.pad(audit.correction, ((0, 0), (0, TENSOR_SKETCH_SIZE - audit.correction.shape[1])))
        return replace(report, correction_sketches=sketches.tobytes())

    def list_failures(self):
        return [(event.worker, event.verdict) for event in self.events if event.verdict != "passed"]

    def list_unaudited(self):
        return list_unaudited_workers(self.dispatcher.history.state)
