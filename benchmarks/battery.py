"""The fixed battery of honest and attacked simulations by which every change to the method is judged.

python -m benchmarks.battery honest blind colluding --seeds 0 1 --results /tmp/battery.jsonl

Use a new results file for each version of the method. Add rows, but do not change or remove any.
"""

from benchmarks.simulation.problem import Scenario
from benchmarks.sweep import Rows, compute_means, format_table, run_suites, select_fields, select_results
from pullpush.demo.attacks import ATTACK_NAMES


def _create_scenario(worker_count: int, round_count: int, **options) -> dict:
    return {"worker_count": worker_count, "round_count": round_count, "local_steps": 100} | options


_PLAIN_LOSS = {"adjustment_strength": 0.0}
SCENARIOS = {
    "mixture": _create_scenario(40, 200),
    "long-tail": _create_scenario(60, 200, task="long-tail"),
    "cnn": _create_scenario(40, 150, task="cnn"),
    "minority": _create_scenario(40, 200, task="minority"),
    "two classes per worker": _create_scenario(40, 1000, class_group_count=10, **_PLAIN_LOSS),
    "one class per worker": _create_scenario(40, 200, class_group_count=20, **_PLAIN_LOSS),
    "classes of one site": _create_scenario(40, 150, exclusive_holder_count=10),
    "classes of 2f workers": _create_scenario(20, 150, exclusive_holder_count=4),
    "classes of f + 1 workers": _create_scenario(40, 150, exclusive_holder_count=5),
    "wide-mlp": _create_scenario(20, 40, architecture="wide-mlp", optimizer="adamw", learning_rate=0.002),
    "deep-cnn": _create_scenario(20, 60, task="cnn", architecture="deep-cnn", optimizer="adamw", learning_rate=0.002),
}
_LATE_ATTACKS = ("absent", "flip-update")
_TASKS = ("mixture", "long-tail", "cnn")


def _create_row(scenario: str, attack: str, strength: float | None = None, **options) -> Rows:
    """Attackers hold the largest shards of `long-tail`. Those of `pullpush demo` train without drift correction."""
    options |= {"strength": strength} if strength else {}
    options |= {"has_largest_shards": True} if scenario == "long-tail" else {}
    options |= {"is_uncorrected": True} if attack in ATTACK_NAMES else {}
    return {f"{scenario}: {attack} {strength or ''}".strip(): SCENARIOS[scenario] | {"attack": attack} | options}


def _merge_rows(*tables: Rows) -> Rows:
    return {label: options for rows in tables for label, options in rows.items()}


SUITES = {
    "honest": SCENARIOS,
    "blind": _merge_rows(
        *(_create_row(task, attack) for task in _TASKS for attack in ("absent", "flip-update", "label-flip")),
        *(_create_row("mixture", "oscillate", strength) for strength in (0.5, 1.0)),
        _create_row("wide-mlp", "absent"),
        *(_create_row("wide-mlp", "shrink-first-layer", strength) for strength in (0.6, 2.0)),
        _create_row("deep-cnn", "absent"),
        *(_create_row("deep-cnn", "shrink-gains", strength) for strength in (0.6, 2.0)),
    ),
    "colluding": _merge_rows(
        *(_create_row(task, "scaled-split-shift", 0.12) for task in _TASKS),
        _create_row("mixture", "steady-shift", 0.42, imitation=0.4),
        _create_row("mixture", "dead-units", 0.1, imitation=0.5),
        _create_row("mixture", "shift-constant", 0.09, imitation=2.0),
        # These copy all of an honest outlier's bias, to pass for a minority of f + 1 workers.
        _create_row("long-tail", "shift-constant", 0.15, imitation=1.0),
        _create_row("long-tail", "shift-shrink", 0.05, imitation=1.0),
        _create_row("cnn", "shift-constant", 0.15, imitation=1.0),
        *(_create_row("long-tail", "shift-constant", strength, is_copying=True) for strength in (0.1, 0.2)),
        _create_row("long-tail", "shift-shrink", 0.03, is_copying=True),
    ),
    # Seeds 3, 5 and 9 have one shard with 17% to 35% of the data in `long-tail`.
    "dominant": _merge_rows(
        {"long-tail": SCENARIOS["long-tail"], "long-tail, plain loss": SCENARIOS["long-tail"] | _PLAIN_LOSS},
        *(_create_row("long-tail", attack, start_progress=0.3) for attack in _LATE_ATTACKS),
    ),
    "small-dominant": {
        f"long-tail, {count} workers": _create_scenario(count, 30, task="long-tail", local_steps=500)
        for count in (10, 14, 20, 30)
    },
    "constant-rate": _merge_rows(
        *(
            _create_row(task, attack, strength, is_rate_constant=True, round_count=60)
            for task in ("mixture", "cnn")
            for attack, strength in (("absent", None), ("last-round", 1.3), ("oscillate", 1.0))
        )
    ),
    "demo": _merge_rows(*(_create_row(task, attack) for task in _TASKS for attack in ("absent", *ATTACK_NAMES))),
    # Each shift is added to its sender's own update, whose noise hides that the direction repeats.
    "camouflaged": _merge_rows(
        *(_create_row("wide-mlp", "shrink-first-layer", strength, is_camouflaged=True) for strength in (0.3, 0.6)),
        _create_row("deep-cnn", "shrink-gains", 0.6, is_camouflaged=True),
        *(_create_row(task, "scaled-split-shift", 0.12, is_camouflaged=True) for task in ("mixture", "long-tail")),
        _create_row("long-tail", "shift-constant", 0.15, is_camouflaged=True),
    ),
    "large": {task: _create_scenario(256, 300, task=task) for task in _TASKS},
}


def get_reference(options: dict) -> dict:
    """Returns the run that `options` is compared with: the same without attackers, or under the rule `mean`."""
    return select_fields(options, Scenario) | ({} if "attack" in options else {"rule": "mean"})


def format_rows(rows: Rows, results: list[dict], seeds: list[int]) -> str:
    """Returns a table of the means over the seeds. Points lost are paired by seed with the reference run."""
    columns = ("accuracy", "worst_class_accuracy", "honest_trust", "attacker_trust")
    lines = []
    for label, options in rows.items():
        runs = select_results(results, options, seeds)
        losses = [
            reference["accuracy"] - run["accuracy"]
            for run in runs
            for reference in select_results(results, get_reference(options), [run["options"]["seed"]])
        ]
        if losses:
            lines.append([label, len(runs), sum(losses) / len(losses), max(losses), *compute_means(runs, columns)])
    return format_table(["run", "seeds", "points lost", "worst seed", *columns], lines)


if __name__ == "__main__":
    run_suites(__doc__, SUITES, format_rows, lambda options: [get_reference(options), options])
