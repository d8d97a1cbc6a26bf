"""A simulation under the rule of `pullpush.algorithm.audit`, with auditors, spares and crashes."""

import os
import pickle
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.simulation.auditors import AuditOptions, AuditorPool, StoredRound
from benchmarks.simulation.cluster import Attack, Simulation
from benchmarks.simulation.network import Optimizer
from benchmarks.simulation.problem import Scenario, get_learning_rate
from pullpush.algorithm.audit.corrections import add_aggregate_error, apply_aggregate_sketch, fold_sketches
from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.spares import ReplacementReason, list_replacements, replace_worker
from pullpush.algorithm.audit.state import Status, create_state
from pullpush.algorithm.audit.verdicts import Verdict, find_pause_reason
from pullpush.algorithm.audit.weights import find_weightless, weigh_round
from pullpush.algorithm.codec import encode
from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.rules.interface import RuleInputs, RuleResult
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import compute_default_quorum
from pullpush.worker.torch.preconditioner import get_source_round

_CONSTANT_FIELDS = ("problem", "network", "rule", "channels", "sketcher", "attack", "_shards", "_adjustments")
"""What a snapshot leaves out: a new simulation has the same."""


class AuditedAttack(Attack):
    """No attack. `members` are the hostile workers, and `attackers` those that act in the current round."""

    members: Indices = np.zeros(0, np.int64)

    def begin_round(self, simulation: "AuditedSimulation", step_counts: Indices) -> None:
        """Sets `attackers`, their data, their state and their `step_counts`."""

    def corrupt_rates(self, simulation: "AuditedSimulation", rate_sums: Doubles) -> None:
        """Edits the headers' rate sums, by [worker, tensor]."""

    def compute_basis_digests(self, simulation: "AuditedSimulation") -> Indices:
        """Returns by worker a number that identifies its preconditioner in the open round."""
        return np.full(len(simulation.states), get_source_round(simulation.round_number + 1))

    def finish_round(self, simulation: "AuditedSimulation", worker: int) -> StoredRound:
        """May edit the next state of `worker`, a member. Returns what a replay of its round would find."""
        raise NotImplementedError


class AuditedSimulation(Simulation):
    """`audit_state` is the leader's. `settings.rule` only selects the cap on the shard weights."""

    attack: AuditedAttack

    def __init__(
        self, scenario: Scenario, settings: AlgorithmSettings, options: AuditOptions, policy: AuditPolicy
    ) -> None:
        super().__init__(scenario, settings, AuditedAttack())
        worker_count = scenario.worker_count
        self.options = options
        self.policy = policy
        self.audit_state = create_state(worker_count, int(self.network.block_tensors[-1]) + 1)
        self.auditors = AuditorPool.create(options, policy, self.problem.sites, scenario.seed)
        self.shard_sizes = self.problem.count_classes().sum(axis=1).astype(np.float64)
        self.scores = np.ones(worker_count)
        self.replacements: list[tuple] = []
        """(round, worker, reason)"""
        self.ordered_resets: list[int] = []
        self.alert_count = 0
        """The number of rounds that followed a failed audit."""
        self.max_correction_error = 0.0
        """Of any honest worker in any round, in units of the tolerance."""
        self._is_reset = np.ones(worker_count, np.bool_)
        self._return_rounds = np.zeros(worker_count, np.int64)
        """The value of `round_number` from which a spare or a restarted worker trains."""
        self._batch_sources: dict[int, tuple] = {}
        self._cleared_sketches: dict[int, Floats] = {}
        self._crash_generator = np.random.default_rng([scenario.seed, 78])

    def list_active_members(self) -> list[int]:
        """Returns the hostile workers that still have their indices."""
        replaced_workers = {worker for _, worker, _ in self.replacements}
        statuses = self.audit_state.standings.statuses
        members = self.attack.members.tolist()
        return [worker for worker in members if worker not in replaced_workers and statuses[worker] < Status.RETIRED]

    def reset_worker(self, worker: int) -> None:
        """Gives `worker` the state of a new process, which its next header declares."""
        if worker in self._fleet_statistics:
            self._fleet_statistics[worker] = self.network.create_fleet_statistics(self.scenario.local_steps)
        super().reset_worker(worker)
        self._optimizers[worker].step_count = 0
        self._is_reset[worker] = True

    def sketch_correction(self, worker: int) -> Floats:
        """Returns what an auditor would measure."""
        return self.sketcher.measure(encode(self.states[worker].compute_implied_correction(), 32), 32)[2]

    def _train_worker(self, worker: int, step_count: int, channel_payloads: dict[str, Bytes]) -> Bytes:
        self._batch_sources[worker] = self._generators[worker].bit_generator.state, step_count
        return super()._train_worker(worker, step_count, channel_payloads)

    def _sketch_cleared_round(self, worker: int, rate: float) -> Floats:
        """Trains the open round again, on the same batches, with a new optimizer and new BatchNorm offsets."""
        state, shard, network = self.states[worker], self._shards[worker], self.network
        generator = np.random.default_rng()
        generator.bit_generator.state, step_count = self._batch_sources[worker]
        samples = generator.integers(len(shard[1]), size=(step_count, 1, self.problem.batch_size))
        parameters, statistics, fleet = state.start.copy(), self.statistics.copy(), None
        if worker in self._fleet_statistics:
            fleet = network.create_fleet_statistics(self.scenario.local_steps)
            fleet.begin_round(self.round_number + 1, statistics[network.statistics_indices].astype(float), rate)
        optimizer = Optimizer(
            self.scenario.optimizer, self.problem.weight_decay, len(parameters), self.settings.second_moment
        )
        options = {"adjustment": self._adjustments[worker], "correction": state.correction, "fleet": fleet}
        network.train(shard, samples, parameters, statistics, optimizer, rate, **options)
        return self.sketcher.measure(encode(parameters - state.start, 32), 32)[0]

    def _restart_worker(self, worker: int, delay: int) -> None:
        self.reset_worker(worker)
        self.auditors.stored_rounds[worker].clear()
        self._return_rounds[worker] = max(self._return_rounds[worker], self.round_number + delay)

    def _get_step_counts(self) -> Indices:
        self.attack.attackers = self.attack.members[:0]
        step_counts = super()._get_step_counts()
        is_crashed = self._crash_generator.random(len(step_counts)) < self.options.crash_probability
        for worker in np.setdiff1d(np.flatnonzero(is_crashed), self.list_active_members()):
            self._restart_worker(worker, self.options.restart_delay)
        standings = self.audit_state.standings
        for worker in np.flatnonzero((standings.has_reset_order | ~standings.has_valid_state) & ~self._is_reset):
            self.ordered_resets.append(int(worker))
            self.reset_worker(worker)
        self.attack.begin_round(self, step_counts)
        step_counts[(self._return_rounds > self.round_number) | (standings.statuses >= Status.RETIRED)] = 0
        return step_counts

    def _are_auditors_up(self) -> bool:
        first, last = self.options.outage_range
        return not first <= self.round_number / self.scenario.round_count < last

    def _compute_weights(self, inputs: RuleInputs) -> RuleResult:
        workers, worker_count = inputs.workers, inputs.worker_count
        rate = get_learning_rate(self.scenario, self.problem, self.round_number + 1)
        rate_sums = np.zeros((worker_count, inputs.squared_norms.shape[1]))
        rate_sums[workers] = rate * self.scenario.local_steps * inputs.step_fractions[:, None]
        self.attack.corrupt_rates(self, rate_sums)
        audit_inputs = AuditInputs(
            round_number=self.round_number + 1,
            sealed=inputs,
            rate_sums=rate_sums[workers],
            is_reset=self._is_reset[workers],
            shard_sizes=self.shard_sizes,
            is_in_use=np.ones(worker_count, np.bool_),
            has_auditor=np.full(worker_count, self._are_auditors_up()),
            basis_digests=self.attack.compute_basis_digests(self)[workers],
            overdue_workers=self.auditors.list_overdue(self.audit_state),
            sites=() if self.auditors.readable_masks[0].all() else tuple(map(str, self.problem.sites)),
            schedule_round=self.round_number + 1,
            round_count=self.scenario.round_count,
            quorum=compute_default_quorum(map(str, self.problem.sites), self.settings),
        )
        state, auditors = self.audit_state, self.auditors
        is_weightless = find_weightless(state, audit_inputs) | np.isin(workers, auditors.list_withholding(state))
        audited_round = weigh_round(state, audit_inputs, self.settings, self.policy, auditors.secret, is_weightless)
        self.alert_count += state.failure_round == state.round_number
        self.audit_state = audited_round.state
        self.scores[workers] = audited_round.scores
        self._is_reset[workers] = False
        self._cleared_sketches = {
            worker: self._sketch_cleared_round(worker, rate) for worker in self.audit_state.newest_evidence.probes
        }
        for worker in workers:
            self.states[worker].correction *= audited_round.correction_factor
        return audited_round.result

    def _apply_outer_step(self, update: Floats) -> None:
        tensor_sketches = self.sketcher.measure(update.view(np.uint8), 32)[2]
        self.audit_state = apply_aggregate_sketch(self.audit_state, tensor_sketches)
        super()._apply_outer_step(update)

    def run_round(self) -> None:
        super().run_round()
        self._store_rounds()
        self.audit_state = self.auditors.run_round(self.audit_state, self._are_auditors_up())
        byzantine_count = self.settings.get_byzantine_count(len(self.states))
        if reason := find_pause_reason(self.audit_state.convicted_workers, byzantine_count):
            raise RuntimeError(reason)
        spare_count = int(self.options.spare_fraction * len(self.states) + 1e-9) - len(self.replacements)
        # The simulated auditors always run a second replay. An index gets no second spare for the same reason.
        used = {(worker, reason) for _, worker, reason in self.replacements}
        listed = list_replacements(self.audit_state, self.shard_sizes, self.policy)
        due = [entry for entry in listed if entry[1] != ReplacementReason.MISMATCHED and entry not in used]
        for worker, reason in due[:spare_count]:
            self.audit_state = replace_worker(self.audit_state, worker)
            self.replacements.append((self.round_number, worker, reason))
            self.set_shard(worker, self.problem.shards[worker])
            self._restart_worker(worker, self.options.spare_delay)

    def _store_rounds(self) -> None:
        evidence = self.audit_state.newest_evidence
        corrections = add_aggregate_error(evidence.corrections, evidence.aggregate_error)
        members = set(self.list_active_members())
        for index, worker in enumerate(evidence.workers.tolist()):
            if worker in members:
                stored_round = self.attack.finish_round(self, worker)
            else:
                stored_round = StoredRound(False, False, self.sketch_correction(worker))
                errors = fold_sketches(stored_round.correction_sketches) - corrections[index]
                error = float(np.linalg.norm(errors * evidence.correction_scales[index, :, None]))
                self.max_correction_error = max(self.max_correction_error, error)
            stored_round = replace(stored_round, cleared_sketch=self._cleared_sketches.get(worker))
            self.auditors.store_round(worker, self.round_number, stored_round)

    def summarize_audits(self, start_round: int) -> dict:
        """Returns counts of the audits and their verdicts. Delays are in rounds from `start_round`."""
        members = set(self.attack.members.tolist())
        verdicts = self.auditors.verdicts
        removal_rounds = {worker: number for number, worker, _ in reversed(self.replacements)}
        removal_rounds |= {
            w: n for n, w, verdict in reversed(verdicts) if verdict in (Verdict.CONVICTED, Verdict.RETIRED)
        }
        return {
            "auditor_count": len(self.auditors.idle_times),
            "audit_count": self.audit_state.audit_count,
            "replay_count": self.auditors.replay_count,
            "alert_count": self.alert_count,
            "attacker_count": len(members),
            "removal_delays": sorted(number - start_round for w, number in removal_rounds.items() if w in members),
            "honest_verdicts": Counter(verdict for _, worker, verdict in verdicts if worker not in members),
            "honest_replacement_count": sum(worker not in members for _, worker, _ in self.replacements),
            "honest_reset_count": sum(worker not in members for worker in self.ordered_resets),
            "max_correction_error": round(self.max_correction_error, 3),
        }

    def save_snapshot(self, path: Path) -> None:
        """Stores a run that has had no attack so far."""
        values = {name: value for name, value in vars(self).items() if name not in _CONSTANT_FIELDS}
        temporary_path = path.with_suffix(f".{os.getpid()}")
        temporary_path.write_bytes(pickle.dumps(values))
        temporary_path.rename(path)

    def load_snapshot(self, path: Path) -> None:
        """Continues from a file that `save_snapshot` wrote for the same arguments."""
        values = pickle.loads(path.read_bytes())
        for optimizer, stored in zip(self._optimizers, values.pop("_optimizers"), strict=True):
            optimizer.moments[:], optimizer.step_count = stored.moments, stored.step_count  # keeps their alignment
        vars(self).update(values)
        self.statistics = self.channel_values["buffers"].view(np.float32)
