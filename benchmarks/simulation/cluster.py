"""The rounds of a cluster, with every encoding and decision of the product, and no I/O."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from benchmarks.simulation.autograd_network import create_network
from benchmarks.simulation.baseline import pretrain_module
from benchmarks.simulation.local_training import LocalRound, LocalTrainer
from benchmarks.simulation.network import Optimizer
from benchmarks.simulation.problem import Scenario, Shard, create_problem, get_learning_rate
from pullpush.algorithm.adjusted_loss import compute_adjustment
from pullpush.algorithm.codec import compute_weighted_sum, decode, encode
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.outer import create_outer_optimizer, get_default_optimizer_kind
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE, RuleInputs
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.shard_weights import compute_gain_factors, compute_shard_weights
from pullpush.algorithm.sketch import decode_sketch, encode_sketch
from pullpush.algorithm.slice_sketcher import ACTIVATION_DELAY, SliceSketcher
from pullpush.algorithm.sum_encoding import encode_sum, get_site_sum_bits
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import Task
from pullpush.errors import RefusedError
from pullpush.protocol.channels import CHANNELS, create_channels

_NO_CONSTANTS = np.zeros(0, np.uint8)
_OWNER_SITE = 0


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
    """A run in progress. `model` and `statistics` are those of the committed round `round_number`.

    `process_count` processes share the local steps, which does not change the result.
    """

    def __init__(
        self, scenario: Scenario, settings: AlgorithmSettings, attack: Attack | None = None, process_count: int = 1
    ) -> None:
        self.scenario = scenario
        self.problem = problem = create_problem(scenario)
        self.settings = settings = resolve_settings(
            settings,
            worker_count=scenario.worker_count,
            round_count=scenario.round_count,
            local_steps=scenario.local_steps,
            shard_sizes=[len(labels) for _, labels in problem.shards],
        )
        self.attack = attack or Attack()
        if scenario.pretraining_steps:
            pretrain_module(scenario, problem)
        self.network = network = create_network(problem.module, problem.held_out[0].shape[1:], Task.batch_size)
        network.set_damping(settings.step_damping, scenario.local_steps)
        self.rule = create_rule(settings)
        self.outer_optimizer = create_outer_optimizer(get_default_optimizer_kind())
        self.channels = create_channels(CHANNELS, network.layout)

        self.round_number = 0
        self.spread = 0.0
        self.model = network.initial_parameters.copy()
        self.rule_state = EMPTY_RULE_STATE
        self._residuals: dict[int, Bytes] = {}
        """Of each site's aggregator, from the previous round."""
        self._next_residuals: dict[int, Bytes] = {}
        self.outer_state = self.outer_optimizer.create_state(len(self.model))
        self.channel_values = {name: np.zeros(channel.size, np.uint8) for name, channel in self.channels.items()}
        self.statistics = self.channel_values["buffers"].view(np.float32)
        self.statistics[:] = network.initial_statistics
        self.weight_fractions = np.ones(scenario.worker_count)
        """Of each worker in the last round; NaN if it was not sealed."""

        counts = problem.count_classes()
        shard_sizes = counts.sum(axis=1).astype(np.float64)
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
        tiles = network.layout.list_tiles(slice(0, len(network.block_tensors)))
        self.sketcher = SliceSketcher(self.rule, scenario.seed, tiles, settings.upload_bits)

        self._shards = list(problem.shards)
        for worker in self.attack.attackers:
            self._shards[worker] = self.attack.corrupt_shard(self, worker)
        self._adjustments = [
            compute_adjustment(
                np.bincount(labels, minlength=len(prior)),
                prior,
                worker_count=scenario.worker_count,
                strength=scenario.adjustment_strength,
            )
            for (_, labels), prior in zip(self._shards, problem.reference_priors, strict=True)
        ]
        self._slowdown_indices = problem.get_slowdown_indices(scenario.seed)
        self._trainer = LocalTrainer(network, self._shards, process_count)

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
            previous_model = self.model.copy()
            try:
                with np.errstate(all="ignore"):
                    self.run_round()
            except FloatingPointError:
                return {"accuracy": 0.0, "diverged_round": self.round_number + 1}
            weight_fractions.append(self.weight_fractions.copy())
            if self.round_number * 10 % self.scenario.round_count < 10:
                curve.append(self.evaluate())
                spreads.append(round(self.spread, 4))
                distances = [np.linalg.norm(state.start - previous_model) for state in self.states]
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
        step_counts = self._get_step_counts()
        channel_payloads = {name: np.tile(value, (len(self.states), 1)) for name, value in self.channel_values.items()}
        rounds = [self._begin_local_round(worker, count) for worker, count in enumerate(step_counts)]
        payloads = [self._finish_local_round(local, channel_payloads) for local in self._trainer.train_rounds(rounds)]
        updates = np.empty((len(payloads), len(self.model)), np.float32)
        for payload, update in zip(payloads, updates, strict=True):
            decode(payload, self.settings.upload_bits, update)
        uploads = Uploads(updates, channel_payloads, step_counts / self.scenario.local_steps, step_counts > 0)
        self.attack.corrupt_uploads(self, uploads)
        for worker in self.attack.attackers:
            payloads[worker] = encode(updates[worker].copy(), self.settings.upload_bits)
            decode(payloads[worker], self.settings.upload_bits, updates[worker])

        inputs = self.measure_uploads(payloads, uploads)
        workers = inputs.workers
        result = self.rule.compute_weights(inputs, self.rule_state)
        self.rule_state = result.state
        self.spread = result.spread
        self.weight_fractions[:] = np.nan
        self.weight_fractions[workers] = result.weight_fractions

        update = self._aggregate_updates(payloads, uploads, workers, result.weights)
        self._apply_channels(uploads, workers[result.weights.any(axis=1)])
        for worker, state in enumerate(self.states):
            if not np.isfinite(state.local).all():
                state.reset()
                self._optimizers[worker].moments[:] = 0
                if fleet := self._fleet_statistics.get(worker):
                    fleet.reset()
            elif worker in workers:
                state.absorb_aggregate(update, self.model)
        self._apply_outer_step(update)
        self._update_whitening(payloads, workers)

    def _update_whitening(self, payloads: list[Bytes], workers: Indices) -> None:
        """Does what the aggregators do after a commit, with a fit that takes no time."""
        sketcher = self.sketcher
        if not self.rule.needs_whitening(len(payloads)):
            return
        sketcher.open_round(self.round_number + 1)
        sampled_workers = sketcher.select_sampled_workers(self.round_number, len(payloads))
        samples = [sketcher.compress_sample(payloads[worker]) for worker in sampled_workers if worker in workers]
        if window := sketcher.add_samples(samples):
            encoded = sketcher.fit_whitening(window)
            sketcher.set_whitening(encoded, sketcher.create_sketcher(encoded), self.round_number + 1 + ACTIVATION_DELAY)

    def _get_step_counts(self) -> Indices:
        scenario = self.scenario
        slowdowns = np.ones(scenario.worker_count)
        if scenario.has_stragglers:
            slowdowns = get_slowdowns(len(slowdowns), self.round_number + 1, scenario.seed)[self._slowdown_indices]
        fractions = np.minimum(scenario.deadline_factor * np.median(slowdowns) / slowdowns, 1)
        fractions[self.attack.attackers] = 1
        return (scenario.local_steps * fractions).astype(np.int64)

    def _begin_local_round(self, worker: int, step_count: int) -> LocalRound:
        state = self.states[worker]
        rate = get_learning_rate(self.scenario, self.problem, self.round_number + 1)
        state.begin_round(self.model, self.spread)
        fleet = self._fleet_statistics.get(worker)
        if fleet:
            buffers = self.statistics[self.network.statistics_indices].astype(float)
            fleet.begin_round(self.round_number + 1, buffers, rate, step_damping=self.settings.step_damping)
        return LocalRound(
            worker=worker,
            samples=self._generators[worker].integers(
                len(self._shards[worker][1]), size=(step_count, 1, Task.batch_size)
            ),
            parameters=state.local,
            statistics=self.statistics.copy(),
            optimizer=self._optimizers[worker],
            learning_rate=rate,
            adjustment=self._adjustments[worker],
            correction=state.correction,
            fleet=fleet,
        )

    def _finish_local_round(self, local: LocalRound, channel_payloads: dict[str, Bytes]) -> Bytes:
        """Returns the encoded update, and turns the worker's row of `channel_payloads` from a value into a payload."""
        worker = local.worker
        step_count = len(local.samples)
        state = self.states[worker]
        state.local[:] = local.parameters
        self._optimizers[worker] = local.optimizer
        buffers = channel_payloads["buffers"][worker]
        statistics = buffers.view(np.float32)
        statistics[:] = local.statistics
        if fleet := local.fleet:
            self._fleet_statistics[worker] = fleet
            if step_count > 0:
                statistics[self.network.statistics_indices] = fleet.finish_round(self._compute_coefficients().momentum)
        rate_sums = np.full(self.network.block_tensors[-1] + 1, local.learning_rate * step_count, np.float32)
        state.record_work(rate_sums, step_count / self.scenario.local_steps)
        tensors = self.network.layout.get_views(state.local, buffers, _NO_CONSTANTS)
        for name, rows in channel_payloads.items():
            rows[worker] = self.channels[name].compute_payload(rows[worker], tensors)
        return state.encode_update()

    def measure_uploads(self, payloads: list[Bytes], uploads: Uploads) -> RuleInputs:
        """Returns the rule's inputs for the workers that are sealed and whose uploads an aggregator would accept."""
        measurements = [self.sketcher.measure(payload) for payload in payloads]
        sketches, squared_norms = (np.array(rows, np.float64) for rows in zip(*measurements, strict=True))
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
        return RuleInputs(
            workers=workers,
            worker_count=len(payloads),
            sketches=np.array([decode_sketch(encode_sketch(sketch)) for sketch in sketches[workers]], np.float64),
            squared_norms=squared_norms[workers],
            shard_weights=self.shard_weights[workers],
            step_fractions=uploads.step_fractions[workers],
            max_filtered_count=2 * self.settings.get_byzantine_count(len(payloads)),
        )

    def _aggregate_updates(self, payloads: list[Bytes], uploads: Uploads, workers: Indices, weights: Floats) -> Floats:
        """Returns the aggregate as workers decode it."""
        settings = self.settings
        if self.rule.is_coordinate_wise:
            total = self.rule.combine_coordinates(uploads.updates[workers], settings.get_byzantine_count(len(payloads)))
        else:
            total = np.zeros_like(self.model)
            site_sum = np.empty_like(self.model)
            sites = self.problem.sites[workers]
            for site in np.unique(sites).tolist():
                site_payloads = [payloads[worker] for worker in workers[sites == site]]
                block_weights = weights[sites == site][:, self.network.block_tensors]
                compute_weighted_sum(site_payloads, settings.upload_bits, block_weights, site_sum)
                bits = get_site_sum_bits(settings.download_bits, is_owner=site == _OWNER_SITE)
                total += self._quantize_sum(site_sum, bits, site, 1 + site)
        aggregate = self._quantize_sum(total, settings.download_bits, _OWNER_SITE, 0)
        self._residuals = self._next_residuals
        self._next_residuals = {}
        return aggregate

    def _quantize_sum(self, values: Floats, bits: int, site: int, stage: int) -> Floats:
        encoded = encode_sum(values, bits, self._residuals.get(site), self.round_number * 64 + stage)
        if encoded.residual is not None:
            self._next_residuals[site] = encoded.residual
        return decode(encoded.payload, bits, values)

    def _apply_channels(self, uploads: Uploads, contributors: Indices) -> None:
        """Reduces each channel as the aggregators do: a summary per site, then one combination."""
        sites = self.problem.sites[contributors]
        for name, channel in self.channels.items():
            if not channel.size:
                continue
            site_rows = [uploads.channel_payloads[name][contributors[sites == site]] for site in np.unique(sites)]
            segments = []
            for segment in channel.list_segments():
                summaries = [channel.summarize_rows(rows[:, segment].copy(), segment, len(sites)) for rows in site_rows]
                segments.append(channel.combine_rows(np.concatenate(summaries), segment))
            channel.apply_aggregate(np.concatenate(segments), self.channel_values[name], self.channel_values[name])

    def _compute_coefficients(self) -> OuterCoefficients:
        return self.outer_optimizer.compute_coefficients(
            self.settings, self.round_number + 1, self.scenario.round_count
        )

    def _apply_outer_step(self, update: Floats) -> None:
        optimizer = self.outer_optimizer
        coefficients = self._compute_coefficients()
        optimizer.apply_step(update, coefficients, self.model, self.outer_state, self.model, self.outer_state)
        if not np.isfinite(self.model).all():
            raise FloatingPointError("the model is not finite")
        self.round_number += 1
