"""Measures the audited rule in the single-process simulation.

python -m benchmarks.audits small --seeds 0 1 2 --results /tmp/audits.jsonl
python -m benchmarks.audits custom --set 'attack="strike"' --set duration=1 --set start_progress=0.7

An attack that starts late continues from a snapshot of the fault-free run, if the environment variable
AUDIT_SNAPSHOT_DIRECTORY names a directory for them. Empty it whenever the code changes.
In a run with an attack, `are_auditors_per_site` applies from the attack's first round, so both values share a snapshot.
"""

import hashlib
import os
import time
from dataclasses import fields
from pathlib import Path

import msgspec
import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks import sweep
from benchmarks.audit_attacks import AdaptiveAttack, Strategy
from benchmarks.audit_suites import SUITES
from benchmarks.colluding_attacks import AttackOptions, measure_backdoor_success
from benchmarks.minorities import measure_last_class_accuracy, pretrain_model
from benchmarks.simulation.audited_cluster import AuditedSimulation
from benchmarks.simulation.auditors import AuditOptions
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario
from benchmarks.sweep import Rows, compute_means, format_table, run_suites, select_fields, select_results
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.settings import AlgorithmSettings

RESULTS_PATH = Path(__file__).parent / "results" / "audits.jsonl"
REPORTED_SEEDS = (74, 75, 76)
_SNAPSHOT_TENTHS = (3, 7, 9)
_ATTACK_NAMES = {field.name for kind in (AttackOptions, Strategy) for field in fields(kind)}
_FAULT_NAMES = {
    "spare_fraction",
    "spare_delay",
    "recovery_decay",
    "recovery_round_count",
    "replaces_at_first_missing_state",
    "alert_budget",
    "site_quarantine_progress",
    "clears_velocity",
    "restores_damping",
    "has_witnesses",
    "state_timeout",
    "quarantines_similar_workers",
}
"""Options that have no effect before the first attack or crash."""


def _select_struct_fields(options: dict, kind: type) -> dict:
    return {name: options[name] for name in kind.__struct_fields__ if name in options}


def _create_simulation(options: dict) -> Simulation:
    """With `rule`, the run has that rule and no audits."""
    scenario = Scenario(**select_fields(options, Scenario))
    audit_options = AuditOptions(**select_fields(options, AuditOptions))
    policy = _select_struct_fields(options, AuditPolicy)
    other_names = options.keys() - {*vars(scenario), *vars(audit_options), *policy, *_ATTACK_NAMES, "is_warm_start"}
    settings = msgspec.convert({name: options[name] for name in other_names}, AlgorithmSettings)
    if "rule" in options:
        simulation = Simulation(scenario, settings)
    else:
        simulation = AuditedSimulation(scenario, settings, audit_options, AuditPolicy(**policy))
    if options.get("is_warm_start"):
        simulation.model[:] = pretrain_model(scenario.seed)
    return simulation


def _list_snapshot_paths(options: dict, round_count: int) -> dict[int, Path]:
    if "rule" in options or not (directory := os.environ.get("AUDIT_SNAPSHOT_DIRECTORY")):
        return {}
    Path(directory).mkdir(parents=True, exist_ok=True)
    ignored_names = _ATTACK_NAMES | (set() if options.get("crash_probability") else _FAULT_NAMES)
    ignored_names |= {"are_auditors_per_site"} if "attack" in options else set()
    key = hashlib.sha256(repr(sorted(item for item in options.items() if item[0] not in ignored_names)).encode())
    rounds = [round_count * tenth // 10 for tenth in _SNAPSHOT_TENTHS]
    return {number: Path(directory) / f"{key.hexdigest()[:16]}-{number}.pickle" for number in rounds}


def run_once(options: dict) -> dict:
    """Trains once, and returns the options with the scores."""
    if "rule" in options and "attack" in options:
        return sweep.run_once(options)
    threadpool_limits(1)
    torch.set_num_threads(1)
    started = time.process_time()
    simulation = _create_simulation(options | ({"are_auditors_per_site": True} if "attack" in options else {}))
    round_count = simulation.scenario.round_count
    attack_options = AttackOptions(**select_fields(options, AttackOptions))
    start_round = round(attack_options.start_progress * round_count) if "attack" in options else round_count
    snapshot_paths = _list_snapshot_paths(options, round_count)
    stored_paths = [path for number, path in snapshot_paths.items() if number <= start_round and path.exists()]
    if stored_paths and "attack" in options:
        audit_options, policy = simulation.options, simulation.policy
        simulation.load_snapshot(stored_paths[-1])
        simulation.options = simulation.auditors.options = audit_options
        simulation.policy = simulation.auditors.policy = policy

    curve, weight_fractions = [], []
    try:
        while (number := simulation.round_number) < round_count:
            if number in snapshot_paths and number <= start_round and not snapshot_paths[number].exists():
                simulation.save_snapshot(snapshot_paths[number])
            if number == start_round:
                strategy = Strategy(**select_fields(options, Strategy))
                simulation.attack = AdaptiveAttack(simulation, attack_options, strategy)
                if not options.get("are_auditors_per_site", True):
                    for mask in simulation.auditors.readable_masks:
                        mask[:] = True
            with np.errstate(all="ignore"):
                simulation.run_round()
            weight_fractions.append(simulation.weight_fractions.copy())
            if simulation.round_number * 10 % round_count < 10:
                curve.append(round(simulation.evaluate()["accuracy"], 1))
        scores = simulation.evaluate() | {"backdoor_success": round(measure_backdoor_success(simulation), 2)}
        scores["last_class_accuracy"] = round(measure_last_class_accuracy(simulation), 2)
    except FloatingPointError:
        scores = {"accuracy": 0.0, "diverged_round": simulation.round_number + 1}
    if isinstance(simulation, AuditedSimulation):
        honest_fractions = np.delete(weight_fractions, simulation.attack.members, axis=1)
        scores["honest_trust"] = round(float(np.nanmean(honest_fractions)), 3)
        scores["forgery_count"] = getattr(simulation.attack, "forgery_count", 0)
        scores |= simulation.summarize_audits(start_round)
    return {"options": options, **scores, "curve": curve, "cpu_seconds": round(time.process_time() - started)}


def get_reference(options: dict) -> dict:
    """Returns the run that `options` is compared with: the audited run without attackers, or the rule `mean`."""
    reference = select_fields(options, Scenario) | {name: options[name] for name in options.keys() & {"is_warm_start"}}
    return reference if "attack" in options else reference | {"rule": "mean"}


def format_rows(rows: Rows, results: list[dict], seeds: list[int]) -> str:
    """Returns a table of the finished runs. Losses are paired by seed with the reference run."""
    lines = []
    for label, options in rows.items():
        pairs = [
            (run, reference)
            for run in select_results(results, options, seeds)
            for reference in select_results(results, get_reference(options), [run["options"]["seed"]])
        ]
        if not pairs:
            continue
        runs, references = zip(*pairs, strict=True)
        losses = ", ".join(f"{reference['accuracy'] - run['accuracy']:.1f}" for run, reference in pairs)
        names = ("accuracy", "backdoor_success", "last_class_accuracy")
        means = compute_means(runs, names)
        differences = np.subtract(means, compute_means(references, names))[1:].tolist()
        delays = [delay for run in runs for delay in run.get("removal_delays", ())]
        removals = f"{len(delays)} of {sum(run.get('attacker_count', 0) for run in runs)}"
        removals += f", {np.median(delays):.0f}, {max(delays)}" if delays else ""
        seed_list = ", ".join(str(run["options"]["seed"]) for run in runs)
        lines.append([label, seed_list, means[0], losses, *differences, removals if "attack" in options else ""])
    header = ["run", "seeds", "accuracy", "points lost", "backdoor gained", "last class gained"]
    return format_table([*header, "removed, median and last round"], lines)


if __name__ == "__main__":
    run_suites(
        __doc__,
        SUITES,
        format_rows,
        lambda options: [get_reference(options), options],
        run_function=run_once,
        results_path=RESULTS_PATH,
        seeds=REPORTED_SEEDS,
    )
