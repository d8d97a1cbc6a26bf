"""The invariants of a worker's standing under seeded random faults of links, auditors and leaders."""

import random

import msgspec
import numpy as np
import pytest

from harness.audit_leader import SimulatedLeader
from pullpush.algorithm.audit.state import Status
from pullpush.algorithm.rules.spectral import MIN_WEIGHT_FRACTION
from pullpush.protocol.audit import AuditFinding
from pullpush.server.coordinator.audits.dismissals import ReplacementQueue
from tests.server.builders import create_config

SITES = ["a"] * 10 + ["b"] * 10
SILENT_WORKER, FORGING_WORKER = 2, 13
ATTACKERS = {SILENT_WORKER, FORGING_WORKER}
FAULTY_ROUND_COUNT = 200
MAX_ROUND_COUNT = 600


class FaultyRun:
    def __init__(self, seed, auditor_count):
        self.generator = random.Random(seed)
        self.cut_links = set()
        self.leader = SimulatedLeader(SITES, seed, auditor_count, self.get_state_seconds)
        self.names = [spec.name for spec in self.leader.roster.auditors]
        self.config, self.queue = create_config(len(SITES)), ReplacementQueue()
        self.due_workers = set()
        self.accused_round_count = 0

    def get_state_seconds(self, auditor, worker):
        return None if worker == SILENT_WORKER or (auditor, SITES[worker]) in self.cut_links else 0.1

    def inject_faults(self):
        generator, leader = self.generator, self.leader
        if generator.random() < 0.08:
            self.cut_links ^= {(generator.choice(self.names), generator.choice("ab"))}
        if generator.random() < 0.02:
            leader.stopped_auditors ^= {generator.choice(self.names)}
        if generator.random() < 0.02:
            leader.mismatching_workers.add(FORGING_WORKER)
        if generator.random() < (0.5 if leader.dispatcher.findings else 0.01):
            self.fail_over()

    def fail_over(self):
        """A pass is stored only with the next round, so a suspension that it ended can return."""
        before = self.leader.dispatcher.history.state.standings
        findings = msgspec.json.decode(msgspec.json.encode(self.leader.dispatcher.findings), type=list[AuditFinding])
        self.leader.start_term(findings)
        after = self.leader.dispatcher.history.state.standings
        assert (after.statuses >= before.statuses).all()
        np.testing.assert_array_equal(after.statuses > Status.SUSPENDED, before.statuses > Status.SUSPENDED)
        np.testing.assert_array_equal(after.missing_state_counts, before.missing_state_counts)

    def run_round(self):
        leader = self.leader
        leader.run_rounds(1)
        assert np.count_nonzero(leader.weighed.result.weight_fractions > MIN_WEIGHT_FRACTION / 2) >= leader.quorum
        assert {worker for worker, _ in leader.list_failures()} <= ATTACKERS
        assert leader.weightless_rounds.keys() <= ATTACKERS
        dispatcher = leader.dispatcher
        state, undecidable = dispatcher.history.state, dispatcher.list_undecidable(leader.now)
        due = self.queue.list_due(state, leader.roster, self.config, 1, undecidable=undecidable)
        self.due_workers |= {entry.worker for entry in due} | set(state.convicted_workers)
        assert self.due_workers <= ATTACKERS
        self.accused_round_count += bool(set(dispatcher.list_accused()) - self.due_workers)
        assert self.accused_round_count <= 2 * leader.roster.takeover_seconds


@pytest.mark.parametrize(("seed", "auditor_count"), [(0, 1), (1, 1), (2, 2), (3, 2), (4, 2), (5, 3)])
def test_only_attackers_are_blamed_and_each_loses_its_index(seed, auditor_count):
    run = FaultyRun(seed, auditor_count)
    for _ in range(FAULTY_ROUND_COUNT):
        run.inject_faults()
        run.run_round()
    run.cut_links.clear()
    run.leader.stopped_auditors.clear()
    run.leader.mismatching_workers.add(FORGING_WORKER)
    while run.due_workers != ATTACKERS:
        assert run.leader.now < MAX_ROUND_COUNT
        run.run_round()
