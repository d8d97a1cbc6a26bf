"""Invariants of the audited rule under any order of rounds, audits, results and replacements."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT, list_retained_rounds
from pullpush.algorithm.audit.spares import replace_worker
from pullpush.algorithm.audit.state import Status, decode_state, encode_state
from pullpush.algorithm.audit.verdicts import Outcome, Verdict
from pullpush.algorithm.audit.weights import find_weightless

WORKERS = st.integers(0, 3)
"""The others are honest, so some contribution always has weight."""


class AuditMachine(RuleBasedStateMachine):
    """A second fleet gets the same calls, but its state is decoded anew, and so read-only, before each."""

    def __init__(self):
        super().__init__()
        self.fleets = [AuditFleet(11, suspect_share=0.5) for _ in range(2)]
        self.stored_rounds = {}
        self.mismatches = []
        self.known_pins = {}
        self.run_round({}, set(), set(), 1.0, 7)

    @property
    def state(self):
        return self.fleets[0].state

    def call_fleets(self, function):
        self.fleets[1].state = decode_state(encode_state(self.fleets[1].state))
        results = [function(fleet) for fleet in self.fleets]
        np.testing.assert_equal(*results)
        assert encode_state(self.fleets[0].state) == encode_state(self.fleets[1].state)
        return results[0]

    @rule(
        shifts=st.dictionaries(WORKERS, st.sampled_from([0.5, -3.0, 1e17])),
        absent=st.sets(WORKERS),
        resets=st.sets(WORKERS, max_size=1),
        rate=st.sampled_from([1.0, 0.0, 1e-19, 3e38]),
        quorum=st.sampled_from([7, 9, 100]),
    )
    def run_round(self, shifts, absent, resets, rate, quorum):
        def weigh_round(fleet):
            inputs = fleet.create_inputs(shifts, sorted(absent), sorted(resets), quorum=quorum)
            inputs.rate_sums[0] = rate
            is_weightless = find_weightless(fleet.state, inputs)
            with np.errstate(over="raise", invalid="raise", divide="raise"):
                fractions = fleet.weigh_inputs(inputs)
            weights = fleet.audited_round.result.weights
            assert np.isfinite(weights).all() and (weights.sum(axis=0) < 1.0001).all()
            has_weight = weights.any(axis=1)
            assert not (has_weight & is_weightless).any()
            assert has_weight.sum() >= min(quorum, (~is_weightless).sum())
            return fractions

        statuses = self.state.standings.statuses
        fractions = self.call_fleets(weigh_round)
        assert not (fractions[: len(statuses)][statuses != Status.ACTIVE] > 0).any()
        retained_rounds = list_retained_rounds(self.state)
        for worker in np.flatnonzero(np.isfinite(fractions)).tolist():
            rounds = [*self.stored_rounds.get(worker, ()), self.state.round_number]
            # The worker deletes states before it hears of this round's pins.
            kept_rounds = {*rounds[1 - RETAINED_STATE_COUNT :], *self.known_pins.get(worker, ())}
            self.stored_rounds[worker] = sorted(kept_rounds & set(rounds))
        self.known_pins = retained_rounds

    @rule(worker=st.none() | WORKERS)
    def assign_audit(self, worker):
        audit_id = self.call_fleets(lambda fleet: fleet.assign_audit(worker))
        assert audit_id is None or worker in (None, self.state.running_audits[audit_id].worker)
        self.known_pins = list_retained_rounds(self.state)

    @precondition(lambda self: self.state.running_audits)
    @rule(data=st.data(), outcome=st.sampled_from(Outcome), error=st.sampled_from([0.0, 1e35]))
    def finish_audit(self, data, outcome, error):
        audit_id = data.draw(st.sampled_from(sorted(self.state.running_audits)))
        audit = self.state.running_audits[audit_id]
        if audit.worker > 3:
            outcome, error = Outcome.MATCH, 0.0
        verdict = self.call_fleets(lambda fleet: fleet.finish_audit(audit_id, outcome, error))
        if outcome == Outcome.MISMATCH:
            self.mismatches.append((audit.worker, audit.rounds[-1]))
        assert (verdict == Verdict.CONVICTED) == (
            outcome == Outcome.MISMATCH and self.mismatches.count(self.mismatches[-1]) == 2
        )

    @rule(worker=WORKERS)
    def replace_worker(self, worker):
        self.call_fleets(lambda fleet: setattr(fleet, "state", replace_worker(fleet.state, worker)))
        self.stored_rounds[worker] = []

    @rule()
    def add_worker(self):
        for fleet in self.fleets:
            fleet.worker_count += 1

    @invariant()
    def check_revealed_rounds(self):
        for worker, rounds in list_retained_rounds(self.state).items():
            assert max(rounds) < self.state.round_number
            assert rounds <= set(self.stored_rounds[worker])

    @invariant()
    def check_convictions(self):
        for worker in self.state.convicted_workers:
            assert any(self.mismatches.count(mismatch) == 2 for mismatch in self.mismatches if mismatch[0] == worker)
        for worker in np.flatnonzero(self.state.standings.statuses == Status.MISMATCHED):
            audits = [*self.state.pins.values(), *self.state.running_audits.values()]
            assert [audit.has_mismatched for audit in audits if audit.worker == worker] == [True]


TestAuditMachine = AuditMachine.TestCase
TestAuditMachine.settings = settings(max_examples=60, stateful_step_count=60, deadline=None)

PROGRAM = """
import hashlib

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.state import encode_state
from pullpush.algorithm.audit.verdicts import Outcome

digest = hashlib.sha256()
for worker_count in (50, 300):
    fleet = AuditFleet(worker_count)
    for number in range(15):
        fractions = fleet.run_rounds(shifts=dict.fromkeys(range(5), number / 10), absent=[number])
        if (audit_id := fleet.assign_audit()) is not None:
            fleet.finish_audit(audit_id, Outcome.MATCH if number % 4 else Outcome.MISMATCH)
        digest.update(fleet.audited_round.result.weights.tobytes() + encode_state(fleet.state))
    assert fleet.state.signature.any() and (fractions < 0.5).any()
print(digest.hexdigest())
"""


def test_weights_picks_and_state_are_the_same_without_vector_extensions(tmp_path):
    def compute_digest(variables):
        command = [sys.executable, "-c", PROGRAM]
        return subprocess.check_output(command, env=os.environ | variables, cwd=Path(__file__).parents[2], timeout=300)

    oldest_cpu = {
        "OPENBLAS_CORETYPE": "Nehalem",
        "NPY_DISABLE_CPU_FEATURES": " ".join(np.show_config("dicts")["SIMD Extensions"].get("found", [])),
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CACHE_DIR": str(tmp_path),
    }
    assert compute_digest(oldest_cpu) == compute_digest({"OPENBLAS_NUM_THREADS": "3"})
