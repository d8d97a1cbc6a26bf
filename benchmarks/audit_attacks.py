"""Attacks by workers that know the audited rule, every honest update, their own scores and their own verdicts.

They know neither the sketch seed nor a pick before it is revealed. journal/audit-attacks.md describes each.
"""

from dataclasses import dataclass, replace

import numpy as np
import torch

from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, add_trigger, get_shift_direction
from benchmarks.independent_attacks import CYCLES, OrthogonalShift, UnitDeactivation
from benchmarks.simulation.audited_cluster import AuditedAttack, AuditedSimulation
from benchmarks.simulation.auditors import StoredRound
from benchmarks.simulation.cluster import Uploads
from benchmarks.simulation.problem import get_learning_rate
from pullpush.algorithm.audit.state import Status
from pullpush.algorithm.codec import decode
from pullpush.algorithm.kernels import BLOCK_SIZE, Doubles, Floats, Indices
from pullpush.algorithm.rules.clipping import compute_clip
from pullpush.worker.torch.preconditioner import Basis, Preconditioner, compute_gradient_scale

FORGING_ATTACKS = (
    "shift",  # adds `strength` spreads to its own update
    "strike",  # sends the longest update that the clip passes
    "halved-shift",  # halves its own update, and adds `strength` spreads
    "alternating-strike",  # strikes along one fixed direction with alternating signs, to provoke the damping
    "scaled-update",  # multiplies its update by `strength`, which the clip undoes, only to fail an audit
    "under-allowance",  # the largest shift that keeps its score at `strength`
    "forged-correction",  # uploads honestly, and adds a shift of `strength` spreads to its next correction
    "forged-momentum",  # forges its next optimizer state, so that a later round strikes and replays exactly
    "forged-preconditioner",  # forges its next preconditioner, which acts for `strike_count` rounds; needs input_shape
    "correction-injection",  # uploads the reversed shift, which its consistent correction then sends in later rounds
    "false-rates",  # the same with a tenth of the upload, and a header that reports a tenth of the learning rate
)
LEGAL_ATTACKS = (
    "absent",
    "selective-silence",  # uploads only if its update points along the direction
    "selective-steps",  # takes the minimum of steps after a round whose update pointed against the direction
    "minimum-steps",
    "resets",
)
"""Every round of these replays exactly."""
_DATA_ATTACKS = ("label-flip", "targeted-label-flip", "relabel", "backdoor")
_MIN_STEP_FRACTION = 0.1
_FALSE_RATE_FACTOR = 0.1
_VARIANCE_DECAY = 0.98
_INITIAL_STRENGTH = 0.1
_ASCENT_STEP_COUNT = 20
_ASCENT_SPREADS = 0.1


@dataclass(frozen=True, kw_only=True)
class Strategy:
    """How the attackers evade the audits. It applies to the attacks of colluding_attacks.py too."""

    direction: str = "low-variance"
    """Or "ascent", "dead-units", "backdoor", "relabel", "logit", "shrink", "prune" or "constant"."""
    is_independent: bool = False
    """Each attacker has its own "low-variance" direction, so that none resembles a convicted one."""
    duration: int = 10**6
    period: int = 1
    """The attackers act in every `period`-th round of the `duration` rounds from `start_progress`."""
    max_active_count: int = 10**6
    """The others wait until one of these is removed."""
    withholds_state: bool = False
    """An attacker claims to have lost the state of any forged round, and is honest until it has weight again."""
    ignores_requests: bool = False
    """An attacker leaves every request for a state unanswered."""
    forged_correction_count: int = 0
    """Until it has failed this many checks of its correction, an attacker's rounds replay, but end with a wrong one."""
    stagger: int = 0
    """The rounds from one attacker's start to the next one's."""
    latency: int = 1
    """Of "forged-momentum": the rounds from the forgery to the strike. Above 1 it needs Adam's second moments."""
    strike_count: int = 1
    """Of "forged-momentum": the consecutive rounds that one forgery turns into strikes."""
    reset_lead: int = 0
    """If positive, the attackers reset this many rounds before they start, to have their allowances raised."""
    resets_afterwards: bool = False
    """The attackers reset after each attack, so that an honest but more suspicious round takes its pin."""


class AdaptiveAttack(AuditedAttack):
    """Runs one of FORGING_ATTACKS, LEGAL_ATTACKS or the catalog, from the round in which it is created."""

    def __init__(self, simulation: AuditedSimulation, options: AttackOptions, strategy: Strategy) -> None:
        self._name, self._strength = options.attack, options.strength
        self._strategy = strategy
        self._start_round = simulation.round_number + strategy.reset_lead
        is_in_catalog = self._name not in (*FORGING_ATTACKS, *LEGAL_ATTACKS)
        self._is_uncorrected = options.is_uncorrected
        catalog_name = self._name if is_in_catalog else "absent"
        options = replace(options, attack=catalog_name, start_progress=0.0, is_uncorrected=False)
        attack_type = OrthogonalShift if options.attack in CYCLES else ColludingAttack
        self._catalog_attack = attack_type(options, len(simulation.states), simulation.shard_sizes)
        self.members = np.array(sorted(self._catalog_attack.attackers, key=lambda w: -simulation.shard_sizes[w]))
        self._deactivation = UnitDeactivation(selection_progress=1.0)
        if self._start_round and self._name == "dead-units":
            self._catalog_attack.deactivation = self._deactivation
        self._poisoned_shards = {}
        if self._name in _DATA_ATTACKS:
            self._poisoned_shards = {w: self._catalog_attack.corrupt_shard(simulation, w) for w in self.members}
        self._variances = self._velocity = 0.0
        self._shift: Floats | None = None
        self._strengths = np.full(len(simulation.states), _INITIAL_STRENGTH)
        self._is_opposed = np.zeros(len(simulation.states), np.bool_)
        self._forgers: set[int] = set()
        self._correction_changes: dict[int, Floats] = {}
        self.forgery_count = 0

    def _is_active(self, round_number: int) -> bool:
        age = round_number - self._start_round
        return 0 <= age < self._strategy.duration and age % self._strategy.period == 0

    def begin_round(self, simulation: AuditedSimulation, step_counts: Indices) -> None:
        strategy, number = self._strategy, simulation.round_number
        statuses = simulation.audit_state.standings.statuses
        members = simulation.list_active_members()
        started = self.members[: 1 + (number - self._start_round) // strategy.stagger] if strategy.stagger else members
        free = [worker for worker in members if statuses[worker] == Status.ACTIVE and worker in started]
        free = free[: strategy.max_active_count]
        acting_round = number - strategy.latency * (self._name in ("forged-momentum", "forged-preconditioner"))
        is_acting = any(self._is_active(acting_round - age) for age in range(strategy.strike_count))
        self.attackers = np.array(free * is_acting, np.int64)
        self._forgers = set(free * (self._is_active(number) and self._name not in LEGAL_ATTACKS))
        self.forgery_count += len(self._forgers)
        self._correction_changes = {}
        step_counts[members] = simulation.scenario.local_steps
        for worker, shard in self._poisoned_shards.items():
            simulation.set_shard(worker, shard if worker in self.attackers else simulation.problem.shards[worker])
        is_before_start = strategy.reset_lead and number == self._start_round - strategy.reset_lead
        if is_before_start or (strategy.resets_afterwards and self._is_active(number - 1)):
            for worker in members:
                simulation.reset_worker(worker)
        for worker in self.attackers:
            if self._name == "resets":
                simulation.reset_worker(worker)
            if self._name == "minimum-steps" or (self._name == "selective-steps" and self._is_opposed[worker]):
                step_counts[worker] *= self._strength or _MIN_STEP_FRACTION

    def _compute_gradient(self, simulation: AuditedSimulation, name: str, shift: Floats | float = 0.0) -> Floats:
        """Returns the ascent direction of the objective `name` at the model plus `shift`, on samples of all shards."""
        shards = simulation.problem.shards
        inputs, labels = (np.concatenate([shard[i][: 2000 // len(shards)] for shard in shards]) for i in (0, 1))
        module = simulation.network.load(simulation.model + shift, simulation.statistics)
        logits, labels = module(torch.from_numpy(inputs)), torch.from_numpy(labels)
        cross_entropy = torch.nn.functional.cross_entropy
        if name == "logit":
            objective = (logits[:, 0] - logits.mean(dim=1)).mean()
        elif name == "ascent":
            objective = cross_entropy(logits, labels, reduction="none").clamp(max=3).mean()
        elif name == "relabel":
            objective = -cross_entropy(logits, (labels + 1) % logits.shape[1])
        else:
            triggered_logits = module(torch.from_numpy(add_trigger(inputs)))
            objective = -cross_entropy(triggered_logits, 0 * labels) - cross_entropy(logits, labels)
        return simulation.network.flatten(torch.autograd.grad(objective, list(module.parameters())))

    def _find_harmful_shift(self, simulation: AuditedSimulation, norm: float) -> Floats:
        """Returns a shift of length `norm` that lowers the accuracy, by projected gradient ascent."""
        shift = np.zeros_like(simulation.model)
        for _ in range(_ASCENT_STEP_COUNT):
            gradient = self._compute_gradient(simulation, "ascent", shift)
            shift += 0.5 * norm * gradient / (np.linalg.norm(gradient) + 1e-30)
            shift *= norm / (np.linalg.norm(shift) + 1e-30)
        return shift

    def _compute_directions(self, simulation: AuditedSimulation, honest: Floats) -> Floats:
        """Returns a unit vector per attacker."""
        name = self._strategy.direction
        self._variances = _VARIANCE_DECAY * self._variances + honest.var(axis=0)
        is_trained = self._variances > 0
        if name == "low-variance":  # Honest workers restore a shift slowly where their updates vary little.
            seeds = self.attackers * self._strategy.is_independent
            rows = {seed: np.random.default_rng([1, seed]).standard_normal(len(is_trained)) for seed in set(seeds)}
            floor = np.quantile(self._variances[is_trained], 0.05)
            directions = np.array([rows[seed] for seed in seeds]) * is_trained * (self._variances + floor) ** -0.5
        elif name == "ascent":
            if self._shift is None or self._name != "alternating-strike":
                self._shift = self._find_harmful_shift(simulation, _ASCENT_SPREADS * simulation.spread)
            directions = self._shift
        elif name == "dead-units":
            velocity = simulation.outer_state["velocity"]
            aggregate = velocity - simulation.settings.outer_momentum * self._velocity
            self._velocity = velocity.copy()
            directions = self._deactivation.compute_shift(simulation, aggregate, honest.mean(axis=0), 1.0)
        elif name in ("logit", "backdoor", "relabel"):
            directions = self._compute_gradient(simulation, name)
            if name != "logit":
                directions *= is_trained / (self._variances + np.median(self._variances[is_trained]))
        else:
            directions = get_shift_direction(f"shift-{name}", simulation, honest)
        directions = directions / (np.linalg.norm(directions, axis=-1, keepdims=True) + 1e-30)
        return np.broadcast_to(directions.astype(np.float32), (len(self.attackers), len(is_trained)))

    def _scale_to_clip(self, simulation: AuditedSimulation, directions: Floats, honest: Floats) -> Floats:
        """Returns the longest updates along `directions` that the clip passes, with tensors cut to their limits."""
        tensors = np.repeat(simulation.network.block_tensors, BLOCK_SIZE)

        def measure_tensors(rows: Floats) -> Doubles:
            return np.array([np.bincount(tensors, np.square(row, dtype=np.float64)) for row in rows])

        # The attackers' own updates will be the longest, which raises the limits.
        longest_squares = np.full((len(directions), tensors[-1] + 1), 1e30)
        byzantine_count = simulation.settings.get_byzantine_count(len(simulation.states))
        clip = compute_clip(np.vstack([measure_tensors(honest), longest_squares]), byzantine_count)
        for _ in range(8):
            directions = directions * clip.limit / (np.linalg.norm(directions, axis=1, keepdims=True) + 1e-30)
            directions *= np.minimum(clip.tensor_limits / (np.sqrt(measure_tensors(directions)) + 1e-30), 1)[:, tensors]
        return directions

    def _train_with_forged_bases(self, simulation: AuditedSimulation, uploads: Uploads) -> None:
        """Repeats the attackers' rounds with `strength` of the preconditioner's effect removed, which auditors accept.

        Without a `strength`, the bases instead stop all learning along the strongest directions of the mean update.
        """
        network = simulation.network
        module = network.load(simulation.model, simulation.statistics)
        bases = Preconditioner(module, simulation.problem.held_out[0].shape[1:]).bases
        network.load(uploads.updates.mean(axis=0), simulation.statistics)
        for weight, (directions, changes) in bases.items():
            if self._strength:
                bases[weight] = Basis(directions, (1 - self._strength) * changes)
            else:
                rows = torch.linalg.svd(weight.detach().flatten(1)).Vh[: len(changes)]
                bases[weight] = Basis(rows.T, -0.99 * rows)
        network.load_bases(bases, compute_gradient_scale(simulation.settings))
        for worker in self.attackers:
            for name, value in simulation.channel_values.items():
                uploads.channel_payloads[name][worker] = value
            payload = simulation._train_worker(worker, simulation.scenario.local_steps, uploads.channel_payloads)
            decode(payload, simulation.settings.upload_bits, uploads.updates[worker])
        simulation._update_bases()

    def corrupt_uploads(self, simulation: AuditedSimulation, uploads: Uploads) -> None:
        name, attackers = self._name, self.attackers
        if not len(attackers) or name in ("minimum-steps", "resets"):
            return
        if name == "absent":
            uploads.is_sealed[attackers] = False
        elif name == "forged-preconditioner":
            self._train_with_forged_bases(simulation, uploads)
        elif name == "scaled-update":
            uploads.updates[attackers] *= self._strength
        elif name in (*FORGING_ATTACKS, *LEGAL_ATTACKS):
            self._apply_directions(simulation, uploads)
        else:  # The catalog edits the rows of all members, also of those that are honest in this round.
            payloads = {key: rows.copy() for key, rows in uploads.channel_payloads.items()}
            forged = Uploads(uploads.updates.copy(), payloads, uploads.step_fractions.copy(), uploads.is_sealed)
            self._catalog_attack.corrupt_uploads(simulation, forged)
            uploads.updates[attackers] = forged.updates[attackers]
            uploads.step_fractions[attackers] = forged.step_fractions[attackers]
            for key, rows in uploads.channel_payloads.items():
                rows[attackers] = payloads[key][attackers]

    def _apply_directions(self, simulation: AuditedSimulation, uploads: Uploads) -> None:
        name, attackers = self._name, self.attackers
        honest = uploads.updates[uploads.is_sealed & ~np.isin(range(len(uploads.updates)), attackers)]
        mean = honest.mean(axis=0)
        spread = np.median(np.linalg.norm(honest - mean, axis=1))
        directions = self._compute_directions(simulation, honest)
        is_along = ((uploads.updates[attackers] - mean) * directions).sum(axis=1) > 0
        rate = get_learning_rate(simulation.scenario, simulation.problem, simulation.round_number + 1)
        rate_sum = rate * simulation.scenario.local_steps
        if name == "selective-silence":
            is_replaceable = simulation.audit_state.histories.absence_rates[attackers] > (self._strength or 1.0)
            uploads.is_sealed[attackers] = is_along | is_replaceable
        elif name == "selective-steps":
            self._is_opposed[attackers] = ~is_along
        elif name in ("strike", "forged-momentum"):
            uploads.updates[attackers] = self._scale_to_clip(simulation, directions, honest)
        elif name == "alternating-strike":
            sign = (-1) ** simulation.round_number
            uploads.updates[attackers] = sign * self._scale_to_clip(simulation, directions, honest)
        elif name in ("shift", "halved-shift"):
            uploads.updates[attackers] *= 0.5 if name == "halved-shift" else 1
            uploads.updates[attackers] += self._strength * spread * directions
        elif name == "under-allowance":
            ratios = np.clip(self._strength / simulation.scores[attackers], 0.25, 2)
            self._strengths[attackers] = np.clip(self._strengths[attackers] * np.sqrt(ratios), 0.02, 3)
            uploads.updates[attackers] += self._strengths[attackers, None] * spread * directions
        elif name == "forged-correction":
            changes = self._strength * spread / rate_sum * directions
            self._correction_changes = dict(zip(attackers.tolist(), changes, strict=True))
        else:
            rate_factor = _FALSE_RATE_FACTOR if name == "false-rates" else 1.0
            shifts = self._strength * rate_factor * spread * directions
            for worker, shift in zip(attackers.tolist(), shifts, strict=True):
                state = simulation.states[worker]
                state.local -= shift  # The correction follows `local`, so it stays consistent with the upload.
                uploads.updates[worker] -= shift
                tensor_count = simulation.network.block_tensors[-1] + 1
                if name == "false-rates":
                    state.record_work(np.full(tensor_count, rate_factor * rate_sum, np.float32), 1.0)

    def compute_basis_digests(self, simulation: AuditedSimulation) -> Indices:
        digests = super().compute_basis_digests(simulation)
        if self._name == "forged-preconditioner":
            digests[self.attackers] = -1 - (simulation.round_number - self._start_round - 1) // self._strategy.period
        return digests

    def corrupt_rates(self, simulation: AuditedSimulation, rate_sums: Doubles) -> None:
        if self._name == "false-rates":
            rate_sums[self.attackers] *= _FALSE_RATE_FACTOR

    def finish_round(self, simulation: AuditedSimulation, worker: int) -> StoredRound:
        state = simulation.states[worker]
        state.correction += self._correction_changes.get(worker, 0)
        if self._is_uncorrected and worker in self.attackers:
            state.correction[:] = 0
        is_forged = worker in self._forgers
        # Other attackers may train with any correction and still hand over the one that their uploads imply.
        is_measured = self._name in ("forged-correction", *LEGAL_ATTACKS)
        sketches = simulation.sketch_correction(worker) if is_measured else None
        strategy = self._strategy
        failure_count = simulation.audit_state.standings.correction_failure_counts[worker]
        if is_forged and failure_count < strategy.forged_correction_count:
            return StoredRound(False, False, 1e6 * simulation.sketch_correction(worker) + 1e6)
        is_withheld = is_forged and strategy.withholds_state
        return StoredRound(is_forged, is_withheld, sketches, is_unanswered=strategy.ignores_requests)
