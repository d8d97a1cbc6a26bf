"""Checks the aggregation rules against ByzFL's, and runs ByzFL's attacks against the default rule.

    pip install --no-deps --target /tmp/byzfl byzfl==0.0.11 scipy
    PYTHONPATH=/tmp/byzfl python -m benchmarks.byzfl_comparison rules attacks speed

`--no-deps` keeps ByzFL from replacing torch. The speed table does not need ByzFL.
"""

import argparse
import importlib
import importlib.util
import sys
import time
from collections.abc import Callable
from types import ModuleType

import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks.simulation.cluster import Attack, Simulation, Uploads
from benchmarks.simulation.problem import Scenario
from benchmarks.sweep import HELD_OUT_SEEDS
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.coordinate_wise import compute_trimmed_mean
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE, RuleInputs
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE

_WORKER_COUNT = 64
_ATTACKER_COUNT = 6


def _import_byzfl(name: str) -> ModuleType:
    """Imports a subpackage without running ByzFL's top-level module, which needs torchvision and seaborn."""
    if "byzfl" not in sys.modules:
        if (spec := importlib.util.find_spec("byzfl")) is None:
            sys.exit("byzfl is not installed; see --help")
        sys.modules["byzfl"] = importlib.util.module_from_spec(spec)
    return importlib.import_module(f"byzfl.{name}")


def _compute_weights(simulation: Simulation, uploads: Uploads, updates: Floats) -> Floats:
    """Returns the rule's weights if the sealed workers sent `updates`. Does not advance the simulation."""
    inputs = simulation.measure_uploads(list(updates.view(np.uint8)), 32, uploads)
    return simulation.rule.compute_weights(inputs, simulation.rule_state).weights


class _ByzflAttack(Attack):
    """Every attacker sends `create_update(honest updates)`. `aggregate` is the default rule in its current state."""

    attackers = np.arange(_ATTACKER_COUNT)

    def __init__(self, name: str) -> None:
        attacks = _import_byzfl("attacks")
        search = {"agg": self.aggregate, "pre_agg_list": [], "f": _ATTACKER_COUNT, "evals": 10, "delta": 0.2}
        self.create_update = getattr(attacks, name)(**search if name.startswith("Optimal") else {}) if name else None

    def aggregate(self, updates: Floats) -> Floats:
        """Takes the honest updates and then the attackers', as ByzFL orders them."""
        updates = np.roll(np.asarray(updates, np.float32), _ATTACKER_COUNT, axis=0)
        weights = _compute_weights(self.simulation, self.uploads, updates)
        return np.einsum("ib,ibj->bj", weights[:, self.block_tensors], updates.reshape(len(updates), -1, 256)).ravel()

    def corrupt_uploads(self, simulation: Simulation, uploads: Uploads) -> None:
        self.simulation = simulation
        self.uploads = uploads
        self.block_tensors = simulation.network.block_tensors
        if self.create_update:
            uploads.updates[self.attackers] = self.create_update(uploads.updates[_ATTACKER_COUNT:])


def _print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in cells), "|", flush=True)


def compare_rules() -> None:
    """Prints each rule's distance from the honest mean, over that mean's norm, on the updates of round 20."""
    aggregators = _import_byzfl("aggregators")
    attacks = _import_byzfl("attacks")
    recorder = _ByzflAttack("")
    scenario = Scenario(worker_count=_WORKER_COUNT, round_count=100, seed=HELD_OUT_SEEDS[0])
    simulation = Simulation(scenario, AlgorithmSettings(), recorder)
    for _ in range(20):
        rule_state = simulation.rule_state
        simulation.run_round()
    simulation.rule_state = rule_state
    honest = recorder.uploads.updates[_ATTACKER_COUNT:]
    rules: dict[str, Callable[[Floats], Floats]] = {
        "spectral": recorder.aggregate,
        "CAF": aggregators.CAF(_ATTACKER_COUNT),
        "TrMean": aggregators.TrMean(_ATTACKER_COUNT),
        "Median": aggregators.Median(),
        "GeometricMedian": aggregators.GeometricMedian(),
        "Average": aggregators.Average(),
    }
    attack_updates = {"no attack": recorder.uploads.updates[:_ATTACKER_COUNT], "Mimic": attacks.Mimic()(honest)}
    attack_updates |= {f"ALIE {tau}": attacks.ALittleIsEnough(tau)(honest) for tau in (0.3, 1.5)}
    attack_updates |= {f"IPM {tau}": attacks.InnerProductManipulation(tau)(honest) for tau in (1.0, 2.0, 100.0)}
    attack_updates["Gaussian"] = attacks.Gaussian()(honest)
    mean = honest.mean(axis=0)
    _print_row("attack", *rules)
    for name, update in attack_updates.items():
        updates = np.concatenate([honest, np.broadcast_to(update, (_ATTACKER_COUNT, len(mean)))], dtype=np.float32)
        for trim_count, reference in ((_ATTACKER_COUNT, "TrMean"), (len(updates), "Median")):
            np.testing.assert_allclose(compute_trimmed_mean(updates, trim_count), rules[reference](updates), atol=1e-6)
        _print_row(
            name, *(float(np.linalg.norm(rule(updates) - mean) / np.linalg.norm(mean)) for rule in rules.values())
        )
    print("trimmed_mean and median equal ByzFL's TrMean and Median within 1e-6 in every row")


def run_attacks() -> None:
    """Prints the final accuracy after 100 rounds under each of ByzFL's attacks, at its default strength."""
    names = ("", "SignFlipping", "InnerProductManipulation", "ALittleIsEnough", "Mimic", "Gaussian", "Inf")
    for name in (*names, "Optimal_InnerProductManipulation", "Optimal_ALittleIsEnough"):
        scenario = Scenario(worker_count=_WORKER_COUNT, round_count=100, seed=HELD_OUT_SEEDS[0])
        accuracy = Simulation(scenario, AlgorithmSettings(), _ByzflAttack(name)).run()["accuracy"]
        _print_row(name or "no attack", f"{accuracy:.2f}")


def measure_speed() -> None:
    """Prints the median and the largest CPU time of `compute_weights` over 20 rounds, with 161 tensors."""
    generator = np.random.default_rng(0)
    rule = create_rule(AlgorithmSettings())
    _print_row("workers", "attacking groups", "median ms", "largest ms")
    for worker_count, group_count in ((count, groups) for count in (256, 1000) for groups in (0, 1, 5)):
        rule_state = EMPTY_RULE_STATE
        milliseconds = []
        shifts = generator.standard_normal((group_count, SKETCH_SIZE)) * 0.7 ** np.arange(group_count)[:, None]
        for _ in range(20):
            sketches = generator.standard_normal((worker_count, SKETCH_SIZE))
            for index, shift in enumerate(shifts):
                sketches[index : worker_count // 10 : group_count] = shift
            squared_norms = np.outer((sketches**2).sum(axis=1), np.full(161, 1 / 161))
            inputs = RuleInputs(
                workers=np.arange(worker_count),
                worker_count=worker_count,
                sketches=sketches,
                squared_norms=squared_norms,
                tensor_sketches=generator.standard_normal((worker_count, 161, TENSOR_SKETCH_SIZE), np.float32),
                shard_weights=np.ones(worker_count),
                step_fractions=np.ones(worker_count),
                max_filtered_count=worker_count // 5,
            )
            started = time.process_time()
            rule_state = rule.compute_weights(inputs, rule_state).state
            milliseconds.append(1000 * (time.process_time() - started))
        _print_row(worker_count, group_count, float(np.median(milliseconds)), max(milliseconds))


def main() -> None:
    parts = {"rules": compare_rules, "attacks": run_attacks, "speed": measure_speed}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="+", choices=parts)
    threadpool_limits(1)
    torch.set_num_threads(1)
    np.random.seed(0)  # ByzFL draws from NumPy's global generator
    for name in parser.parse_args().parts:
        parts[name]()


if __name__ == "__main__":
    main()
