"""Runs the audited rule on synthetic sketches."""

import numpy as np

from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.picks import assign_audit
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.state import create_state
from pullpush.algorithm.audit.verdicts import Outcome, ReplayResult, apply_result
from pullpush.algorithm.audit.weights import weigh_round
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.rules.interface import RuleInputs
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE

SECRET = bytes(range(32))


class AuditFleet:
    """Draws sketches of norm about 1, and carries the state from call to call."""

    def __init__(self, worker_count=40, tensor_count=3, secret=SECRET, **policy):
        self.worker_count = worker_count
        self.tensor_count = tensor_count
        self.secret = secret
        self.policy = AuditPolicy(**{"warmup_round_count": 0} | policy)
        self.settings = resolve_settings(
            AlgorithmSettings(), worker_count=worker_count, round_count=1500, local_steps=100
        )
        self.state = create_state(worker_count, tensor_count)
        self.sketches = {}
        """By (round, worker): what an auditor gets from a cleared state. By default it is the contribution's own."""
        self.generator = np.random.default_rng(0)
        self.shift = self.generator.standard_normal(SKETCH_SIZE) / np.sqrt(SKETCH_SIZE)

    def create_inputs(self, shifts=None, absent=(), resets=(), step_fractions=None, **overrides):
        """`shifts` maps workers to multiples of `shift`. A worker's first contribution declares a reset."""
        count = self.worker_count
        sketches = self.generator.standard_normal((count, SKETCH_SIZE)) / np.sqrt(SKETCH_SIZE)
        for worker, strength in (shifts or {}).items():
            sketches[worker] += strength * self.shift
        squared_norms = np.outer(np.square(sketches).sum(axis=1), np.full(self.tensor_count, 1 / self.tensor_count))
        tensor_sketches = self.generator.standard_normal((count, self.tensor_count, TENSOR_SKETCH_SIZE), np.float32)
        tensor_sketches *= np.sqrt(squared_norms / TENSOR_SKETCH_SIZE).astype(np.float32)[:, :, None]
        workers = np.setdiff1d(np.arange(count), absent).astype(np.int64)
        shard_sizes = overrides.get("shard_sizes", np.ones(count))
        fractions = np.array([(step_fractions or {}).get(worker, 1.0) for worker in workers])
        sealed = RuleInputs(
            workers=workers,
            worker_count=count,
            sketches=sketches[workers],
            squared_norms=squared_norms[workers],
            tensor_sketches=tensor_sketches[workers],
            shard_weights=shard_sizes[workers] / shard_sizes.sum(),
            step_fractions=fractions,
            max_filtered_count=0,
        )
        started_workers = np.flatnonzero(self.state.histories.last_rounds)
        arguments = {
            "round_number": self.state.round_number + 1,
            "rate_sums": np.outer(fractions, np.ones(self.tensor_count)),
            "is_reset": ~np.isin(workers, started_workers) | np.isin(workers, resets),
            "shard_sizes": shard_sizes,
            "is_in_use": np.ones(count, bool),
            "has_auditor": np.ones(count, bool),
            "schedule_round": self.state.round_number + 1,
            "round_count": 1500,
        }
        return AuditInputs(sealed=sealed, **arguments | overrides)

    def weigh_inputs(self, inputs):
        """Commits a round. Returns each worker's kept fraction of its weight, which is NaN if it is absent."""
        self.audited_round = weigh_round(self.state, inputs, self.settings, self.policy, self.secret)
        self.state = self.audited_round.state
        for worker in self.state.newest_evidence.probes:
            self.sketches[inputs.round_number, worker] = inputs.sealed.sketches[inputs.sealed.workers == worker][0]
        fractions = np.full(self.worker_count, np.nan)
        fractions[inputs.sealed.workers] = self.audited_round.result.weight_fractions
        return fractions

    def run_rounds(self, count=1, /, **options):
        """Returns the last round's fractions."""
        return [self.weigh_inputs(self.create_inputs(**options)) for _ in range(count)][-1]

    def assign_audit(self, worker=None):
        """Returns the id of an audit for an auditor that reads every shard, or only that of `worker`."""
        is_readable = np.arange(self.worker_count) == worker if worker is not None else np.ones(self.worker_count, bool)
        self.state, audit_id = assign_audit(self.state, is_readable, self.policy, self.secret)
        return audit_id

    def finish_audit(self, audit_id, outcome=Outcome.MATCH, correction_error=0.0):
        """Returns the verdict. The correction is off by `correction_error` in each value."""
        audit = self.state.running_audits[audit_id]
        sketches = np.zeros((self.tensor_count, TENSOR_SKETCH_SIZE), np.float32)
        sketches[:, : audit.correction.shape[1]] = audit.correction + correction_error
        result = ReplayResult(outcome, audit.rounds[-1], sketches, self.sketches.get((audit.rounds[-1], audit.worker)))
        self.state, verdict = apply_result(self.state, audit_id, result, self.policy)
        return verdict

    def audit_worker(self, worker, outcome=Outcome.MATCH, correction_error=0.0):
        """Returns the verdict of one audit of `worker`."""
        return self.finish_audit(self.assign_audit(worker), outcome, correction_error)
