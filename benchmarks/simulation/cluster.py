"""The rounds of a cluster, with every encoding and decision of the product, and no I/O."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from benchmarks.simulation.network import Network, Optimizer
from benchmarks.simulation.problem import Scenario, Shard, create_problem, get_learning_rate
from pullpush.algorithm.adjusted_loss import Adjustment, compute_adjustment
from pullpush.algorithm.codec import compute_weighted_sum, decode, encode, get_encoded_size
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.outer import create_outer_optimizer, get_default_optimizer_kind
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE, RuleInputs, RuleResult
from pullpush.algorithm.rules.new_data import estimate_model_norm
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.shard_weights import compute_gain_factors, compute_shard_weights
from pullpush.algorithm.sum_encoding import RESIDUAL_BITS, encode_with_feedback
from pullpush.demo.stragglers import get_slowdowns
from pullpush.errors import RefusedError
from pullpush.protocol.channels import CHANNELS, create_channels
from pullpush.worker.round_timer import compute_upload_position
from pullpush.worker.torch.preconditioner import Basis, Preconditioner, compute_gradient_scale, get_source_round

_NO_CONSTANTS = np.zeros(0, np.uint8)


@dataclass
class Uploads:
    """What the workers are about to send. Row i of each array belongs to worker i."""

    updates: Floats
    channel_payloads: dict[str, Bytes]
    step_fractions: Doubles
    is_sealed: NDArray[np.bool_]

    @property
    def statistics(self) -> Floats:
        """A view of the BatchNorm buffers: each layer's running means, then its running variances."""
        return self.channel_payloads["buffers"].view(np.float32)


class Attack:
    """No attack. Subclasses set `attackers`, who are never slow and keep the state of an honest worker."""

    attackers: Indices = np.zeros(0, np.int64)

    def corrupt_shard(self, simulation: "Simulation", worker: int) -> Shard:
        """Returns the data that the attacker `worker` trains on."""
        return simulation.problem.shards[worker]

    def corrupt_uploads(self, simulation: "Simulation", uploads: Uploads) -> None:
        """Edits the attackers' rows in place, in full knowledge of the others. May also unseal any worker."""


class Simulation:
    """A run in progress. `model` and `statistics` are those of the committed round `round_number`."""

    def __init__(self, scenario: Scenario, settings: AlgorithmSettings, attack: Attack | None = None) -> None:
        self.scenario = scenario
        self.problem = problem = create_problem(scenario)
        shard_sizes = problem.count_classes().sum(axis=1).astype(np.float64)
        self.settings = settings = resolve_settings(
            settings,
            worker_count=scenario.worker_count,
            round_count=scenario.round_count,
            local_steps=scenario.local_steps,
            shard_sizes=shard_sizes.tolist(),
        )
        self.attack = attack or Attack()
        self.network = network = Network(problem.module, problem.held_out[0].shape[1:], problem.batch_size)
        self.rule = create_rule(settings)
        self.outer_optimizer = create_outer_optimizer(get_default_optimizer_kind())
        self.channels = create_channels(CHANNELS, network.layout)

        self.round_number = 0
        self.spread = 0.0
        self.rate_factor = 1.0
        self._step_factors = {"step_factor": 1.0, "momentum_factor": 1.0}
        self.model = network.initial_parameters.copy()
        self.rule_state = EMPTY_RULE_STATE
        self._sum_residuals: dict[int, Bytes] = {}
        self._bases: dict[int, list[Basis | None]] = {}
        """Each parameter's basis, by the round whose committed model was measured."""
        self.outer_state = self.outer_optimizer.create_state(len(self.model))
        self.channel_values = {name: np.zeros(channel.size, np.uint8) for name, channel in self.channels.items()}
        self.statistics = self.channel_values["buffers"].view(np.float32)
        self.statistics[:] = network.initial_statistics
        self.weight_fractions = np.ones(scenario.worker_count)
        """Of each worker in the last round; NaN if it was not sealed."""

        self.shard_weights = compute_shard_weights(settings, shard_sizes)
        gain_factors = compute_gain_factors(settings, shard_sizes)
        self.states = [ConsensusState(settings, network.block_tensors, factor) for factor in gain_factors]
        self._optimizers = [
            Optimizer(scenario.optimizer, problem.weight_decay, len(self.model), settings.second_moment)
            for _ in self.states
        ]
        self._fleet_statistics = {}
        if settings.batch_norm == "fleet" and network.channel_counts:
            for worker in range(scenario.worker_count):
                self._fleet_statistics[worker] = network.create_fleet_statistics(scenario.local_steps)
        self._generators = [np.random.default_rng([scenario.seed, 4, worker]) for worker in range(len(self.states))]
        self.sketcher = self.rule.create_sketcher(scenario.seed, network.block_tensors)

        self._shards = list(problem.shards)
        self._adjustments = [self._compute_adjustment(worker) for worker in range(scenario.worker_count)]
        for worker in self.attack.attackers:
            self.set_shard(worker, self.attack.corrupt_shard(self, worker))
        self._slowdown_indices = problem.get_slowdown_indices(scenario.seed)

    def _compute_adjustment(self, worker: int) -> Adjustment:
        prior = self.problem.reference_priors[worker]
        counts = np.bincount(self._shards[worker][1], minlength=len(prior))
        options = {"worker_count": self.scenario.worker_count, "strength": self.scenario.adjustment_strength}
        return compute_adjustment(counts, prior, **options)

    def set_shard(self, worker: int, shard: Shard) -> None:
        """Sets the data on which `worker` trains, and its adjusted loss."""
        self._shards[worker] = shard
        self._adjustments[worker] = self._compute_adjustment(worker)

    def reset_worker(self, worker: int) -> None:
        """Clears the state of `worker`, as after its training has diverged."""
        self.states[worker].reset()
        self._optimizers[worker].moments[:] = 0
        if fleet := self._fleet_statistics.get(worker):
            fleet.reset()

    def run(self) -> dict:
        """Runs the remaining rounds. Returns the final scores, and three lists with a value per tenth of the run.

        "curve" is the accuracy, "spreads" the spread of the updates, and "offsets" the median distance of a worker's
        start from the committed model.
        """
        curve = []
        spreads = []
        offsets = []
        weight_fractions = []
        while self.round_number < self.scenario.round_count:
            try:
                with np.errstate(all="ignore"):
                    self.run_round()
            except FloatingPointError:
                return {"accuracy": 0.0, "diverged_round": self.round_number + 1}
            weight_fractions.append(self.weight_fractions.copy())
            if self.round_number * 10 % self.scenario.round_count < 10:
                curve.append(self.evaluate())
                spreads.append(round(self.spread, 4))
                distances = [state.offset_length for state in self.states]
                offsets.append(round(float(np.median(distances)), 4))
        accuracies = [round(scores["accuracy"], 2) for scores in curve]
        is_attacker = np.isin(range(len(self.states)), self.attack.attackers)
        for name, is_member in (("honest_trust", ~is_attacker), ("attacker_trust", is_attacker)):
            if np.isfinite(values := np.array(weight_fractions)[:, is_member]).any():
                curve[-1][name] = round(float(np.nanmean(values)), 3)
        return curve[-1] | {"curve": accuracies, "spreads": spreads, "offsets": offsets}

    def evaluate(self) -> dict[str, float]:
        """Returns the committed model's scores."""
        return self.problem.evaluate(self.network.load(self.model, self.statistics))

    def run_round(self) -> None:
        """Trains, aggregates and commits one round. Raises FloatingPointError if the run has diverged."""
        if self.scenario.has_input_shape:
            self._update_bases()
        step_counts = self._get_step_counts()
        channel_payloads = {name: np.tile(value, (len(self.states), 1)) for name, value in self.channel_values.items()}
        payloads = [self._train_worker(worker, count, channel_payloads) for worker, count in enumerate(step_counts)]
        updates = np.empty((len(payloads), len(self.model)), np.float32)
        for payload, update in zip(payloads, updates, strict=True):
            decode(payload, self.settings.upload_bits, update)
        uploads = Uploads(updates, channel_payloads, step_counts / self.scenario.local_steps, step_counts > 0)
        self.attack.corrupt_uploads(self, uploads)
        for worker in self.attack.attackers:
            payloads[worker] = encode(updates[worker].copy(), self.settings.upload_bits)
            decode(payloads[worker], self.settings.upload_bits, updates[worker])

        inputs = self.measure_uploads(payloads, self.settings.upload_bits, uploads)
        workers = inputs.workers
        result = self._compute_weights(inputs)
        self.rule_state = result.state
        self.spread = result.spread
        self.rate_factor = result.rate_factor
        self._step_factors = {"step_factor": result.step_factor, "momentum_factor": result.momentum_factor}
        self.weight_fractions[:] = np.nan
        self.weight_fractions[workers] = result.weight_fractions

        update = self._aggregate_updates(payloads, uploads, workers, result.weights)
        self._apply_channels(uploads, workers[result.weights.any(axis=1)])
        for worker, state in enumerate(self.states):
            if not np.isfinite(state.local).all():
                self.reset_worker(worker)
            elif worker in workers:
                state.absorb_aggregate(update, self.model)
        self._apply_outer_step(update)

    def _update_bases(self) -> None:
        """Loads the open round's bases, and measures the committed model if the next round needs it."""
        parameters = list(self.network.module.parameters())
        if get_source_round(self.round_number + 2) == self.round_number:
            module = self.network.load(self.model, self.statistics)
            bases = Preconditioner(module, self.problem.held_out[0].shape[1:]).bases
            self._bases[self.round_number] = [bases.get(parameter) for parameter in parameters]
        source_round = get_source_round(self.round_number + 1)
        self._bases = {number: bases for number, bases in self._bases.items() if number >= source_round}
        pairs = zip(parameters, self._bases[source_round], strict=True)
        scale = compute_gradient_scale(self.settings)
        self.network.load_bases({parameter: basis for parameter, basis in pairs if basis}, scale)

    def _compute_weights(self, inputs: RuleInputs) -> RuleResult:
        return self.rule.compute_weights(inputs, self.rule_state)

    def _get_step_counts(self) -> Indices:
        scenario = self.scenario
        slowdowns = np.ones(scenario.worker_count)
        if scenario.has_stragglers:
            slowdowns = get_slowdowns(len(slowdowns), self.round_number + 1, scenario.seed)[self._slowdown_indices]
        positions = np.array([compute_upload_position(i, self.round_number + 1) for i in range(len(slowdowns))])
        stops = scenario.deadline_factor - scenario.stagger_fraction * positions
        fractions = np.minimum(stops * np.median(slowdowns) / slowdowns, 1)
        fractions[self.attack.attackers] = 1
        return (scenario.local_steps * fractions).astype(np.int64)

    def _train_worker(self, worker: int, step_count: int, channel_payloads: dict[str, Bytes]) -> Bytes:
        """Returns the encoded update, and turns row `worker` of `channel_payloads` from a value into a payload."""
        scenario = self.scenario
        state = self.states[worker]
        shard = self._shards[worker]
        rate = get_learning_rate(scenario, self.problem, self.round_number + 1)
        state.begin_round(self.model, self.spread)
        samples = self._generators[worker].integers(len(shard[1]), size=(step_count, 1, self.problem.batch_size))
        options = {"adjustment": self._adjustments[worker], "correction": state.correction}
        buffers = channel_payloads["buffers"][worker]
        statistics = buffers.view(np.float32)
        fleet = self._fleet_statistics.get(worker)
        if fleet:
            fleet.begin_round(self.round_number + 1, statistics[self.network.statistics_indices].astype(float), rate)
        optimizer = self._optimizers[worker]
        self.network.train(shard, samples, state.local, statistics, optimizer, rate, fleet=fleet, **options)
        if fleet and step_count > 0:
            statistics[self.network.statistics_indices] = fleet.finish_round(self._compute_coefficients().momentum)
        rate_sums = np.full(self.network.block_tensors[-1] + 1, rate * step_count, np.float32)
        state.record_work(rate_sums, step_count / scenario.local_steps)
        tensors = self.network.layout.get_views(state.local, buffers, _NO_CONSTANTS)
        for name, rows in channel_payloads.items():
            rows[worker] = self.channels[name].compute_payload(rows[worker], tensors)
        return state.encode_update()

    def measure_uploads(self, payloads: list[Bytes], bits: int, uploads: Uploads) -> RuleInputs:
        """Returns the rule's inputs for the workers that are sealed and whose uploads an aggregator would accept."""
        measurements = [self.sketcher.measure(payload, bits) for payload in payloads]
        sketches, squared_norms, tensor_sketches = (
            np.array(rows, np.float64) for rows in zip(*measurements, strict=True)
        )
        is_valid = np.isfinite(squared_norms).all(axis=1)
        for name, rows in uploads.channel_payloads.items():
            for worker, payload in enumerate(rows):
                try:
                    self.channels[name].validate_payload(payload)
                except RefusedError:
                    is_valid[worker] = False
        if is_valid.sum() <= len(payloads) / 2:
            raise FloatingPointError("most updates are not finite")
        workers = np.flatnonzero(uploads.is_sealed & is_valid)
        layout = self.network.layout
        return RuleInputs(
            workers=workers,
            worker_count=len(payloads),
            sketches=sketches[workers],
            squared_norms=squared_norms[workers],
            tensor_sketches=tensor_sketches[workers].astype(np.float32),
            shard_weights=self.shard_weights[workers],
            step_fractions=uploads.step_fractions[workers],
            max_filtered_count=2 * self.settings.get_byzantine_count(len(payloads)),
            model_norm=estimate_model_norm(layout.get_view(spec, self.model) for spec in layout.get_specs("parameter")),
        )

    def _aggregate_updates(self, payloads: list[Bytes], uploads: Uploads, workers: Indices, weights: Floats) -> Floats:
        """Returns the aggregate as workers decode it."""
        settings = self.settings
        site_count = 0 if self.rule.is_coordinate_wise else len(np.unique(self.problem.sites[workers]))
        if self.rule.is_coordinate_wise:
            total = self.rule.combine_coordinates(uploads.updates[workers], settings.get_byzantine_count(len(payloads)))
        else:
            total = np.zeros_like(self.model)
            site_sum = np.empty_like(self.model)
            sites = self.problem.sites[workers]
            for site in np.unique(sites):
                site_payloads = [payloads[worker] for worker in workers[sites == site]]
                block_weights = weights[sites == site][:, self.network.block_tensors]
                compute_weighted_sum(site_payloads, settings.upload_bits, block_weights, site_sum)
                total += self._quantize_values(site_sum, settings.site_sum_bits, 1 + int(site), len(site_payloads))
        return self._quantize_values(total, settings.download_bits, 0, site_count)

    def _quantize_values(self, values: Floats, bits: int, sender: int, term_count: int) -> Floats:
        seed = self.round_number * 64 + sender
        if self.settings.has_sum_feedback:
            empty_residual = np.zeros(get_encoded_size(len(values), RESIDUAL_BITS), np.uint8)
            residual = self._sum_residuals.setdefault(sender, empty_residual)
            return decode(
                encode_with_feedback(values, bits, residual, residual, seed if term_count > 1 else None), bits, values
            )
        return decode(encode(values, bits, "peak", dither_seed=seed), bits, values)

    def _apply_channels(self, uploads: Uploads, contributors: Indices) -> None:
        """Reduces each channel as the aggregators do: a summary per site, then one combination."""
        sites = self.problem.sites[contributors]
        for name, channel in self.channels.items():
            if not channel.size:
                continue
            site_rows = [uploads.channel_payloads[name][contributors[sites == site]] for site in np.unique(sites)]
            segments = []
            for segment in channel.list_segments():
                summaries = [
                    channel.summarize_rows(rows[:, segment].copy(), segment, len(sites), len(site_rows))
                    for rows in site_rows
                ]
                segments.append(channel.combine_rows(np.concatenate(summaries), segment))
            channel.apply_aggregate(np.concatenate(segments), self.channel_values[name], self.channel_values[name])

    def _compute_coefficients(self) -> OuterCoefficients:
        return self.outer_optimizer.compute_coefficients(
            self.settings, self.round_number + 1, self.scenario.round_count
        )

    def _apply_outer_step(self, update: Floats) -> None:
        optimizer = self.outer_optimizer
        coefficients = self._compute_coefficients().damp_step(self.rate_factor, **self._step_factors)
        optimizer.apply_step(update, coefficients, self.model, self.outer_state, self.model, self.outer_state)
        if not np.isfinite(self.model).all():
            raise FloatingPointError("the model is not finite")
        self.round_number += 1
