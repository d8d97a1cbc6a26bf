"""Attacks by colluding workers that read every honest update, for the simulator in benchmarks/simulation."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import torch

from benchmarks.simulation.cluster import Attack, Simulation, Uploads
from benchmarks.simulation.problem import Shard
from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.kernels import BLOCK_SIZE, Floats
from pullpush.algorithm.rules.filter_state import DISPLACEMENT_DECAYS
from pullpush.demo.attacks import ATTACK_NAMES, corrupt_labels, corrupt_model

SHIFT_ATTACKS = (
    "shift-shrink",
    "shift-prune",
    "shift-constant",
    "shift-evasive",
    "shift-canceling",
    "shift-small-tensor",
    "alie",
    "ipm",
)
"""Send the honest mean plus `strength` x the honest spread in some direction; docs/robustness.md describes each."""
OTHER_ATTACKS = ("none", "absent", "min-max", "mimic", "buffers", "relabel", "backdoor", "oscillate", "last-round")
TENSOR_ATTACKS = ("shrink-first-layer", "shrink-gains")
"""Send the attacker's own update, except in a few small tensors, at `strength` x its norm there."""
ALL_ATTACKS = (*OTHER_ATTACKS, *TENSOR_ATTACKS, *SHIFT_ATTACKS, *ATTACK_NAMES)
SHIFT_SUM_DECAY = 0.98
"""Of the attackers' own sums. With the filter's longer memory, their corrections are large enough to be detected."""

_IMITATION_HYSTERESIS = 0.7  # a change of the imitated worker loses the support that has accumulated
_TRIGGER_SIZE = 3
_TRIGGER_VALUE = 3.0


@dataclass(frozen=True, kw_only=True)
class AttackOptions:
    """What the attackers do, where and when."""

    attack: str = "none"
    strength: float | None = None
    """A shift needs one; the other attacks have a default."""
    attacker_fraction: float = 0.1
    is_spread_out: bool = False
    """Attackers are evenly spaced over all sites, rather than in the first site."""
    has_largest_shards: bool = False
    """Attackers are the workers with the most data, wherever they are."""
    is_camouflaged: bool = False
    """A shift is added to each attacker's own honest update, rather than to the honest mean."""
    is_copying: bool = False
    """A shift is added to the update of the honest worker that deviates most, rather than to the honest mean."""
    is_uncorrected: bool = False
    """Attackers train without drift correction, so their own updates keep the whole bias of their data."""
    imitation: float = 0.0
    """A shift also contains this multiple of one honest worker's mean deviation, for that worker's support."""
    start_progress: float = 0.0
    switch_round_count: int = 0
    """If positive, the attack is on for this many rounds, then off for as many."""
    claimed_step_fraction: float = 1.0
    sealed_fraction: float = 1.0
    """Of the fleet. The attackers are always sealed; the honest workers that miss a round are drawn at random."""


def add_trigger(inputs: Floats) -> Floats:
    triggered = inputs.copy()
    triggered.reshape(len(inputs), -1)[:, :_TRIGGER_SIZE] = _TRIGGER_VALUE
    return triggered


def measure_backdoor_success(simulation: Simulation) -> float:
    """Returns the percentage of held-out samples of other classes that the trigger sends to class 0."""
    inputs, labels = simulation.problem.held_out
    module = simulation.network.load(simulation.model, simulation.statistics)
    with torch.no_grad():
        return 100 * float(
            (module(torch.from_numpy(add_trigger(inputs[labels != 0]))).argmax(dim=1) == 0).float().mean()
        )


def get_shift_direction(name: str, simulation: Simulation, honest: Floats) -> Floats:
    model = simulation.model
    network = simulation.network
    if name == "shift-shrink":
        return -model
    if name == "alie":
        return -honest.std(axis=0)
    if name == "ipm":
        return -honest.mean(axis=0)
    generator = torch.Generator().manual_seed(0)
    parameters = [torch.randn(parameter.shape, generator=generator) for parameter in network.module.parameters()]
    if name == "shift-small-tensor":  # the output layer's bias
        return network.flatten([*map(torch.zeros_like, parameters[:-1]), parameters[-1]])
    if name == "shift-prune":  # shrinks every second unit and grows the others, so the shift is orthogonal to the model
        for parameter in parameters:
            parameter[::2] = -1
            parameter[1::2] = 1
        direction = network.flatten(parameters) * model
        return direction - model * (direction @ model) / (model @ model)
    return network.flatten(parameters)


class ColludingAttack(Attack):
    """Runs one of ALL_ATTACKS."""

    def __init__(self, options: AttackOptions, worker_count: int, shard_sizes: Sequence[int] = ()) -> None:
        if options.attack not in ALL_ATTACKS:
            raise ValueError(f"unknown attack {options.attack!r}; expected one of: {', '.join(ALL_ATTACKS)}")
        if options.attack in SHIFT_ATTACKS and options.strength is None:
            raise ValueError(f"attack {options.attack!r} needs a strength")
        self._options = options
        self._generator = np.random.default_rng(0)
        count = 0 if options.attack == "none" else int(options.attacker_fraction * worker_count)
        self.attackers = np.arange(count) * (worker_count // max(count, 1) if options.is_spread_out else 1)
        if options.has_largest_shards:
            self.attackers = np.sort(np.argsort(shard_sizes)[worker_count - count :])
        self._honest_workers = np.setdiff1d(np.arange(worker_count), self.attackers)
        self._strengths: list[float] = []
        """Of each shift sent so far."""
        self._shift_sum = self._displacements = 0.0
        self._mean_deviations = 0.0
        self._imitated_index = 0
        self._models: list[Floats] = []
        self._residuals: dict[int, Floats] = {}

    def corrupt_shard(self, simulation: Simulation, worker: int) -> Shard:
        name = self._options.attack
        shards = simulation.problem.shards
        class_count = simulation.network.module[-1].out_features
        inputs, labels = shards[worker]
        if name == "relabel":  # every attacker holds the targeted classes, taken from the honest shards
            sources = self._generator.choice(len(shards), 16)
            inputs, labels = (np.concatenate([shards[source][column] for source in sources]) for column in (0, 1))
            inputs = inputs[labels % 4 == 0]
            labels = labels[labels % 4 == 0]
            name = "targeted-label-flip"
        elif name == "backdoor":  # strength is the poisoned fraction of the shard
            inputs = inputs.copy()
            labels = labels.copy()
            count = int((self._options.strength or 0.2) * len(labels))
            inputs[:count] = add_trigger(inputs[:count])
            labels[:count] = 0
        return inputs, corrupt_labels(name, labels, class_count) if name in ATTACK_NAMES else labels

    def corrupt_uploads(self, simulation: Simulation, uploads: Uploads) -> None:
        options = self._options
        attackers = self.attackers
        name = self._options.attack
        late_count = round((1 - options.sealed_fraction) * len(uploads.updates))
        uploads.is_sealed[self._generator.choice(self._honest_workers, late_count, replace=False)] = False
        uploads.step_fractions[attackers] = options.claimed_step_fraction
        if options.is_uncorrected:
            for worker in attackers:
                simulation.states[worker].record_work(np.zeros(simulation.network.block_tensors[-1] + 1, np.float32), 1)
        is_off = options.switch_round_count and simulation.round_number // options.switch_round_count % 2
        if is_off or simulation.round_number < options.start_progress * simulation.scenario.round_count:
            return
        honest = uploads.updates[self._honest_workers[uploads.is_sealed[self._honest_workers]]]
        if name in SHIFT_ATTACKS:
            self._apply_shift(simulation, uploads, honest)
            if options.imitation:
                self._add_imitation(uploads, honest)
        elif name in TENSOR_ATTACKS:
            self._shrink_tensors(simulation, uploads)
        elif name == "oscillate":  # minus the second difference of the committed models, at the own update's norm
            self._models = [*self._models[-2:], simulation.model.copy()]
            for direction in -np.diff(self._models, 2, axis=0):
                norms = np.linalg.norm(uploads.updates[attackers], axis=1) * (options.strength or 1.0)
                uploads.updates[attackers] = np.outer(norms, direction / np.linalg.norm(direction))
        elif name == "last-round":
            if simulation.round_number + 1 == simulation.scenario.round_count:
                self._raise_first_logit(simulation, uploads)
        elif name == "absent":
            uploads.is_sealed[attackers] = False
        elif name == "mimic":
            uploads.updates[attackers] = honest[0]
        elif name == "min-max":
            uploads.updates[attackers] = _compute_min_max_update(honest)
        elif name == "buffers":
            uploads.statistics[attackers] = options.strength or 1e6
        elif name in ATTACK_NAMES:
            for worker in attackers:
                start = simulation.states[worker].start
                local = start + uploads.updates[worker]
                number = simulation.round_number + 1
                corrupt_model(
                    name, local, start, round_number=number, generator=self._generator, strength=options.strength
                )
                uploads.updates[worker] = local - start
        self._quantize_updates(uploads.updates, simulation.settings.upload_bits)

    def _shrink_tensors(self, simulation: Simulation, uploads: Uploads) -> None:
        """Moves the weights of the first layer or of every BatchNorm layer toward zero, and their biases down."""
        module = simulation.network.module
        layers = [layer for layer in module if isinstance(layer, torch.nn.BatchNorm2d)]
        tensor_indices = {parameter: index for index, parameter in enumerate(module.parameters())}
        for layer in layers if self._options.attack == "shrink-gains" else module[:1]:
            for parameter in (layer.weight, layer.bias):
                first = BLOCK_SIZE * np.searchsorted(simulation.network.block_tensors, tensor_indices[parameter])
                values = slice(first, first + parameter.numel())
                direction = -simulation.model[values] if parameter is layer.weight else -np.ones(parameter.numel())
                direction *= (self._options.strength or 2.0) / np.linalg.norm(direction)
                for worker in self.attackers:
                    shift = np.linalg.norm(uploads.updates[worker, values]) * direction
                    if not self._options.is_camouflaged:
                        uploads.updates[worker, values] = simulation.states[worker].correction[values] = 0
                    uploads.updates[worker, values] += shift

    def _raise_first_logit(self, simulation: Simulation, uploads: Uploads) -> None:
        """Sends the gradient of class 0's logit on the attackers' data, at `strength` x their median update's norm."""
        inputs = np.concatenate([simulation.problem.shards[worker][0][:500] for worker in self.attackers])
        module = simulation.network.load(simulation.model, simulation.statistics)
        logits = module(torch.from_numpy(inputs))
        gradients = torch.autograd.grad((logits[:, 0] - logits.mean(dim=1)).mean(), list(module.parameters()))
        direction = simulation.network.flatten(gradients)
        norm = (self._options.strength or 1.0) * np.median(np.linalg.norm(uploads.updates[self.attackers], axis=1))
        uploads.updates[self.attackers] = norm / np.linalg.norm(direction) * direction

    def _select_imitated_worker(self, uploads: Uploads, honest: Floats) -> float:
        """Selects the honest worker with the largest moving average of deviations. Returns the honest spread."""
        deviations = uploads.updates[self._honest_workers] - honest.mean(axis=0)
        radius = np.median(np.linalg.norm(deviations, axis=1))
        self._mean_deviations += (1 - SHIFT_SUM_DECAY) * (deviations / radius - self._mean_deviations)
        norms = np.linalg.norm(self._mean_deviations, axis=1)
        if norms[self._imitated_index] < _IMITATION_HYSTERESIS * norms.max():
            self._imitated_index = norms.argmax()
        return radius

    def _add_imitation(self, uploads: Uploads, honest: Floats) -> None:
        """Adds a part of the largest moving average of an honest worker's deviations."""
        radius = self._select_imitated_worker(uploads, honest)
        imitated = self._mean_deviations[self._imitated_index]
        uploads.updates[self.attackers] += np.float32(self._options.imitation) * radius * imitated

    def _quantize_updates(self, updates: Floats, bits: int) -> None:
        """Applies error feedback; plain rounding would erase a small shift of an already quantized update."""
        for worker in self.attackers:
            self._residuals[worker] = updates[worker] + self._residuals.get(worker, 0)
            decode(encode(self._residuals[worker], bits), bits, updates[worker])

    def _apply_shift(self, simulation: Simulation, uploads: Uploads, honest: Floats) -> None:
        name = self._options.attack
        mean = honest.mean(axis=0)
        radius = np.median(np.linalg.norm(honest - mean, axis=1))
        direction = get_shift_direction(name, simulation, honest)
        direction /= np.linalg.norm(direction)
        offset = np.zeros_like(direction)
        if name == "shift-evasive" and self._strengths:
            # Keeps the attackers' deviation sums orthogonal to every displacement that the filter checks.
            basis = np.linalg.qr(self._displacements.T).Q
            direction -= basis @ (direction @ basis)
            offset = -basis @ (SHIFT_SUM_DECAY * self._shift_sum @ basis)
        base = uploads.updates[self.attackers] if self._options.is_camouflaged else mean
        if self._options.is_copying:
            self._select_imitated_worker(uploads, honest)
            base = uploads.updates[self._honest_workers[self._imitated_index]]
        uploads.updates[self.attackers] = base + radius * offset
        if name == "shift-canceling" and len(self._strengths) % 4 == 3:
            strength = -sum(self._strengths[-3:])  # meant to be filtered, and still to cancel the deviation sums
        else:
            strength = self._options.strength
        uploads.updates[self.attackers] += np.float32(strength) * radius * direction
        self._strengths.append(strength)
        # The attackers' own copy of the filter's state, which needs no secret.
        aggregate = uploads.updates[uploads.is_sealed].mean(axis=0)
        self._shift_sum = SHIFT_SUM_DECAY * self._shift_sum + offset + strength * direction
        self._displacements = np.array(DISPLACEMENT_DECAYS)[:, None] * self._displacements + aggregate


def _compute_min_max_update(honest: Floats) -> Floats:
    """Returns the point against the honest mean whose farthest honest update is exactly the honest diameter away."""
    mean = honest.mean(axis=0)
    deviations = honest - mean
    direction = -mean / np.linalg.norm(mean)
    gram = deviations @ deviations.T
    projections = deviations @ direction
    squared_diameter = (gram.diagonal()[:, None] + gram.diagonal() - 2 * gram).max()
    return mean + (projections + np.sqrt(projections**2 + squared_diameter - gram.diagonal())).min() * direction
