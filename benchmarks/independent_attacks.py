"""Attacks designed against the default rule by a reader of its code, in the single-process simulation.

    python -m benchmarks.independent_attacks --jobs 3
    python -m benchmarks.independent_attacks --attacks steady-shift --set worker_count=64 --seeds 0

No attack reads the sketch seed, the filter's history or a weight. journal/independent-attack.md has the search.
"""

import argparse
import multiprocessing
import tomllib

import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import HELD_OUT_SEEDS
from benchmarks.attacks import _RecordingSimulation, format_table, get_reference_options
from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, _get_direction
from benchmarks.simulation.cluster import Simulation, Uploads
from benchmarks.simulation.problem import Scenario, create_problem
from pullpush.algorithm.group_filter import BIAS_MARGIN, _find_groups
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.outer import get_outer_coefficients
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.weights import DISPLACEMENT_DECAYS, HISTORY_DECAYS

ATTACKS = {
    "steady-shift": {"attack": "orthogonal-shift", "strengths": [0.35]},
    "weight-modulation": {"attack": "orthogonal-shift", "strengths": [1.1, 1.1, -1.1]},
    "largest-shards": {"attack": "ipm", "strength": 1.0, "has_largest_shards": True, "task": "long-tail"},
}


class OrthogonalShift(ColludingAttack):
    """Adds a constant random direction to the honest mean, orthogonal to the displacements that the filter checks.

    `strengths` is a cycle of shifts, in multiples of the single-round bias limit, which the attackers estimate from the
    honest updates. A negative shift cancels their history, and gains if it gets less weight than the others.
    """

    def __init__(self, worker_count: int, strengths: list[float]) -> None:
        super().__init__(AttackOptions(attack="shift-constant"), worker_count)
        self._cycle, self._velocity = strengths, 0.0

    def _shift(self, simulation: Simulation, uploads: Uploads, honest: Floats) -> None:
        round_number, count = simulation.round_number, len(self.attackers)
        if round_number == 0:
            return
        # The committed models determine the outer velocity, and with it the last aggregate.
        _, momentum = get_outer_coefficients(simulation.settings, round_number, simulation.scenario.round_count)
        aggregate, self._velocity = simulation.velocity - momentum * self._velocity, simulation.velocity.copy()
        self._displacements = np.array(DISPLACEMENT_DECAYS)[:, None] * self._displacements + aggregate
        basis = np.linalg.qr(self._displacements.T).Q

        mean = honest.mean(axis=0)
        deviations = honest - mean
        radius = np.median(np.linalg.norm(deviations, axis=1))
        gram = deviations @ deviations.T / radius**2
        members, projections = _find_groups(gram, np.ones(len(honest), np.float32), count)
        limit = (1 + BIAS_MARGIN) * np.median((members * projections).sum(axis=1)) / count

        direction = _get_direction("shift-constant", simulation, honest)
        direction = direction - basis @ (direction @ basis)
        direction = (direction / np.linalg.norm(direction)).astype(np.float32)
        self._history = HISTORY_DECAYS[0] * self._history + np.zeros_like(direction)
        shift = self._cycle[round_number % len(self._cycle)] * limit * direction
        shift = shift - 0.5 * basis @ (self._history @ basis)
        self._history += shift
        uploads.updates[self.attackers] = mean + radius * shift


def _create_attack(options: dict, scenario: Scenario) -> ColludingAttack:
    if options.get("attack") == "orthogonal-shift":
        return OrthogonalShift(scenario.worker_count, options["strengths"])
    attack_options = AttackOptions(**{name: options[name] for name in options.keys() - vars(scenario).keys()})
    shard_sizes = [len(labels) for _, labels in create_problem(scenario).shards]
    return ColludingAttack(attack_options, scenario.worker_count, shard_sizes)


def run_attack(options: dict) -> dict:
    """Trains once with the default settings. `options` has fields of Scenario and, optionally, a row of ATTACKS."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    scenario = Scenario(**get_reference_options(options))
    attack = _create_attack(options, scenario)
    simulation = _RecordingSimulation(scenario, AlgorithmSettings(), attack)
    scores = {name: score for name, score in simulation.run().items() if isinstance(score, float)}
    trusts = np.nanmean(simulation.trusts, axis=0)
    if len(attack.attackers):
        scores["attacker_trust"] = float(trusts[attack.attackers].mean())
    return {"options": options, **scores, "honest_trust": float(np.delete(trusts, attack.attackers).mean())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--attacks", nargs="+", choices=ATTACKS, default=list(ATTACKS))
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a TOML value for every run")
    parser.add_argument("--seeds", type=int, nargs="+", default=HELD_OUT_SEEDS)
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count())
    arguments = parser.parse_args()

    overrides = {"round_count": 100} | tomllib.loads("\n".join(arguments.set))
    rows = {name: ATTACKS[name] | overrides for name in arguments.attacks}
    references = {f"no attack, {row.get('task', Scenario.task)}": get_reference_options(row) for row in rows.values()}
    runs = [row | {"seed": seed} for seed in arguments.seeds for row in (references | rows).values()]
    with multiprocessing.get_context("spawn").Pool(min(arguments.jobs, len(runs))) as pool:
        results = pool.map(run_attack, runs, chunksize=1)
    print(format_table(references | rows, results, arguments.seeds))


if __name__ == "__main__":
    main()
