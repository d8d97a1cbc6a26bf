"""The rounds of a cluster, with every encoding and decision of the product, and no I/O."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from benchmarks.simulation.network import Network, Optimizer
from benchmarks.simulation.problem import Scenario, Shard, create_problem, get_learning_rate
from pullpush.algorithm.adjusted_loss import compute_adjustment
from pullpush.algorithm.codec import compute_weighted_sum, decode, encode
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.coordinate_wise import aggregate_buffer, compute_trimmed_mean
from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.outer import apply_outer_step, get_outer_coefficients
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.shard_weights import compute_gain_factors, compute_shard_weights
from pullpush.algorithm.sketch import Projection
from pullpush.algorithm.weights import compute_weights, create_history
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import Task


@dataclass
class Uploads:
    """What the workers are about to send. Row i of each array belongs to worker i."""

    updates: Floats
    statistics: Floats
    """BatchNorm buffers: each layer's running means, then its running variances."""
    step_fractions: Doubles
    is_sealed: NDArray[np.bool_]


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
        self.scenario, self.settings, self.attack = scenario, settings, attack or Attack()
        self.problem = problem = create_problem(scenario)
        self.network = network = Network(problem.module, problem.held_out[0].shape[1:], Task.batch_size)
        self.model, self.statistics = network.initial_parameters.copy(), network.initial_statistics.copy()
        self.velocity = np.zeros_like(self.model)
        self.round_number, self.spread = 0, 0.0
        self.history = create_history(scenario.worker_count)
        self.trust = np.ones(scenario.worker_count)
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
        self._generators = [np.random.default_rng([scenario.seed, 4, worker]) for worker in range(len(self.states))]
        self.projection = Projection(scenario.seed, network.block_tensors)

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

    def run(self) -> dict:
        """Runs the remaining rounds. Returns the final scores, and three lists with a value per tenth of the run.

        "curve" is the accuracy, "spreads" the spread of the updates, and "offsets" the median distance of a worker's
        start from the committed model.
        """
        curve, spreads, offsets, trusts = [], [], [], []
        while self.round_number < self.scenario.round_count:
            previous_model = self.model.copy()
            try:
                with np.errstate(all="ignore"):
                    self.run_round()
            except FloatingPointError:
                return {"accuracy": 0.0, "diverged_round": self.round_number + 1}
            trusts.append(self.trust.copy())
            if self.round_number * 10 % self.scenario.round_count < 10:
                curve.append(self.evaluate())
                spreads.append(round(self.spread, 4))
                distances = [np.linalg.norm(state.start - previous_model) for state in self.states]
                offsets.append(round(float(np.median(distances)), 4))
        accuracies = [round(scores["accuracy"], 2) for scores in curve]
        is_attacker = np.isin(range(len(self.trust)), self.attack.attackers)
        for name, is_member in (("honest_trust", ~is_attacker), ("attacker_trust", is_attacker)):
            if np.isfinite(values := np.array(trusts)[:, is_member]).any():
                curve[-1][name] = round(float(np.nanmean(values)), 3)
        return curve[-1] | {"curve": accuracies, "spreads": spreads, "offsets": offsets}

    def evaluate(self) -> dict[str, float]:
        """Returns the committed model's scores."""
        return self.problem.evaluate(self.network.load(self.model, self.statistics))

    def run_round(self) -> None:
        """Trains, aggregates and commits one round. Raises FloatingPointError if the run has diverged."""
        step_counts = self._get_step_counts()
        statistics = np.tile(self.statistics, (len(self.states), 1))
        payloads = [self._train_worker(worker, count, statistics[worker]) for worker, count in enumerate(step_counts)]
        updates = np.empty((len(payloads), len(self.model)), np.float32)
        for payload, update in zip(payloads, updates, strict=True):
            decode(payload, self.settings.upload_bits, update)
        uploads = Uploads(updates, statistics, step_counts / self.scenario.local_steps, step_counts > 0)
        self.attack.corrupt_uploads(self, uploads)
        for worker in self.attack.attackers:
            payloads[worker] = encode(updates[worker].copy(), self.settings.upload_bits)
            decode(payloads[worker], self.settings.upload_bits, updates[worker])

        update, workers = self._aggregate(payloads, uploads)
        for worker, state in enumerate(self.states):
            if not np.isfinite(state.local).all():
                state.reset()
                self._optimizers[worker].moments[:] = 0
            elif worker in workers:
                state.absorb_aggregate(update, self.model)
        self._commit(update)

    def _get_step_counts(self) -> Indices:
        scenario = self.scenario
        slowdowns = np.ones(scenario.worker_count)
        if scenario.has_stragglers:
            slowdowns = get_slowdowns(len(slowdowns), self.round_number + 1, scenario.seed)[self._slowdown_indices]
        fractions = np.minimum(scenario.deadline_factor * np.median(slowdowns) / slowdowns, 1)
        fractions[self.attack.attackers] = 1
        return (scenario.local_steps * fractions).astype(np.int64)

    def _train_worker(self, worker: int, step_count: int, statistics: Floats) -> Bytes:
        scenario, state, shard = self.scenario, self.states[worker], self._shards[worker]
        rate = get_learning_rate(scenario, self.problem, self.round_number + 1)
        progress = self.round_number / scenario.round_count
        state.begin_round(self.model, self.spread)
        samples = self._generators[worker].integers(len(shard[1]), size=(step_count, 1, Task.batch_size))
        options = {"adjustment": self._adjustments[worker], "correction": state.correction}
        options["is_frozen"] = self.settings.is_batch_norm_frozen(progress)
        self.network.train(shard, samples, state.local, statistics, self._optimizers[worker], rate, **options)
        rate_sums = np.full(self.network.block_tensors[-1] + 1, rate * step_count, np.float32)
        state.record_work(rate_sums, step_count / scenario.local_steps)
        return state.encode_update()

    def _aggregate(self, payloads: list[Bytes], uploads: Uploads) -> tuple[Floats, Indices]:
        """Returns the aggregate as workers decode it, and the sealed workers."""
        settings, bits = self.settings, self.settings.upload_bits
        measurements = [self.projection.measure(payload, bits) for payload in payloads]
        sketches, squared_norms = (np.array(rows, np.float64) for rows in zip(*measurements, strict=True))
        is_finite = np.isfinite(squared_norms).all(axis=1) & np.isfinite(uploads.statistics).all(axis=1)
        if is_finite.sum() <= len(payloads) / 2:
            raise FloatingPointError("most updates are not finite")
        workers = np.flatnonzero(uploads.is_sealed & is_finite)
        weighing = compute_weights(
            settings,
            workers=workers,
            sketches=sketches[workers],
            squared_norms=squared_norms[workers],
            shard_weights=self.shard_weights[workers],
            step_fractions=uploads.step_fractions[workers],
            history=self.history,
            max_filtered_count=2 * settings.get_byzantine_count(len(payloads)),
        )
        self.history, self.spread = weighing.history, weighing.spread
        self.trust[:], self.trust[workers] = np.nan, weighing.trust
        self.statistics = aggregate_buffer(uploads.statistics[workers])

        if settings.is_coordinate_wise:
            trim_count = len(workers) if settings.rule == "median" else settings.get_byzantine_count(len(payloads))
            total = compute_trimmed_mean(uploads.updates[workers], trim_count)
        else:
            total, site_sum, sites = np.zeros_like(self.model), np.empty_like(self.model), self.problem.sites[workers]
            for site in np.unique(sites):
                block_weights = weighing.weights[sites == site][:, self.network.block_tensors]
                compute_weighted_sum(
                    [payloads[worker] for worker in workers[sites == site]], bits, block_weights, site_sum
                )
                total += self._transmit(site_sum, settings.site_sum_bits, 1 + int(site))
        return self._transmit(total, settings.download_bits, 0), workers

    def _transmit(self, values: Floats, bits: int, sender: int) -> Floats:
        return decode(encode(values, bits, dither_seed=self.round_number * 64 + sender), bits, values)

    def _commit(self, update: Floats) -> None:
        rate, momentum = get_outer_coefficients(self.settings, self.round_number + 1, self.scenario.round_count)
        apply_outer_step(update, rate, momentum, self.model, self.velocity, self.model, self.velocity)
        if not np.isfinite(self.model).all():
            raise FloatingPointError("the model is not finite")
        self.round_number += 1
