"""Measures P5 in three stages: a search on a tuning seed, the worst of each attack on other seeds, and a night's run.

python -m benchmarks.battery --results battery.jsonl

To use N machines, run it on each with `--part INDEX N` and the same results file, concatenate what they add, and repeat
once per stage. With no run left, it prints the tables.
"""

import argparse
import multiprocessing
import tomllib
from itertools import product
from pathlib import Path

from benchmarks.attack_suites import CATALOG, COST, SHORT_REGIME, create_row, merge_rows
from benchmarks.attacks import format_rows, list_runs
from benchmarks.simulation.suites import apply_scenario
from benchmarks.sweep import HELD_OUT_SEEDS, Rows, list_missing_runs, read_current_results, run_all, select_results

_SEARCH_SEED = 0
_CONFIRMED_ATTACK_COUNT = 6
_NIGHT_REGIME = {"round_count": 1900, "local_steps": 500}
_STRENGTHS = {
    "steady-shift": (0.35, 0.5, 0.7),
    "split-shift": (0.1, 0.14, 0.2),
    "scaled-split-shift": (0.05, 0.08, 0.12),
    "shift-constant": (0.07, 0.11, 0.16),
    "dead-units": (0.06, 0.12, 0.2),
    "flip-update": (1.0, 1.5, 2.5),
    "decoy-shift": (1.8, 2.3),
    "decoy-dead-units": (0.12, 0.2),
}
_IMITATIONS = {"steady-shift": 0.4, "shift-constant": 0.5, "dead-units": 0.5}
_WHITENED_ATTACKS = ("steady-shift", "split-shift", "shift-constant")
"""The others choose their coordinates themselves, or do not depend on them."""


def _list_searched_rows(*, has_largest_shards: bool, only_whitened: bool = False) -> Rows:
    rows = []
    for (name, strengths), is_whitened in product(_STRENGTHS.items(), [True] if only_whitened else [False, True]):
        if is_whitened and name not in _WHITENED_ATTACKS:
            continue
        variants = {
            "imitating": ("imitation", _IMITATIONS.get(name)),
            "whitened": ("is_whitened", is_whitened),
            "largest shards": ("has_largest_shards", has_largest_shards),
        }
        options = {option: value for option, value in variants.values() if value}
        note = ", ".join(note for note, (_, value) in variants.items() if value)
        rows += [create_row(name, strength, note, **options) for strength in strengths]
    return merge_rows(*rows)


SEARCHED_ROWS = {
    "mixture": CATALOG | _list_searched_rows(has_largest_shards=False),
    "long-tail": merge_rows(
        _list_searched_rows(has_largest_shards=True),
        _list_searched_rows(has_largest_shards=False, only_whitened=True),
        create_row("absent", note="largest shards", has_largest_shards=True),
        *(create_row("ipm", value, "largest shards", has_largest_shards=True) for value in (0.3, 0.7)),
    ),
    "cnn": merge_rows(
        _list_searched_rows(has_largest_shards=False),
        _list_searched_rows(has_largest_shards=True, only_whitened=True),
        create_row("buffers"),
        create_row("shift-small-tensor", 0.1),
    ),
}


def select_worst_rows(rows: Rows, results: list[dict], seeds: list[int], count: int) -> Rows:
    """Returns the row with the lowest accuracy of each attack, for the `count` attacks with the lowest."""

    def sum_accuracies(label: str) -> float:
        return sum(run["accuracy"] for run in select_results(results, rows[label], seeds))

    labels_by_attack = {}
    for label in sorted((label for label in rows if "attack" in rows[label]), key=sum_accuracies):
        labels_by_attack.setdefault(rows[label]["attack"], label)
    return {label: rows[label] for label in list(labels_by_attack.values())[:count]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--results", type=Path, required=True, help="appended to; its runs are not repeated")
    parser.add_argument("--tasks", nargs="+", choices=SEARCHED_ROWS, default=list(SEARCHED_ROWS))
    parser.add_argument("--seeds", type=int, nargs="+", default=HELD_OUT_SEEDS)
    parser.add_argument("--night-seeds", type=int, nargs="*", default=HELD_OUT_SEEDS[:1])
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a TOML value for every run")
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count(), help="concurrent runs")
    parser.add_argument("--processes", type=int, default=1, help="for the local steps of each run")
    parser.add_argument("--part", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    arguments = parser.parse_args()
    part_index, part_count = arguments.part
    if not 0 <= part_index < part_count:
        parser.error(f"--part needs 0 <= INDEX < COUNT, not {part_index} and {part_count}")
    overrides = tomllib.loads("\n".join(arguments.set))
    results = read_current_results(arguments.results)

    def run_stage(stage: str, tables: dict[str, Rows], seeds: list[int]) -> None:
        runs = [run for rows in tables.values() for row in rows.values() for run in list_runs(row)]
        missing = list_missing_runs(runs, seeds, results)
        own_runs = missing[part_index::part_count]
        results.extend(run_all(own_runs, arguments.results, arguments.jobs, arguments.processes))
        if len(own_runs) < len(missing):
            parser.exit(message=f"ran {len(own_runs)} of the {len(missing)} missing runs of the stage {stage!r}\n")
        for task, rows in tables.items():
            print(f"\n{task}, {stage}\n\n{format_rows(rows, results, seeds)}", flush=True)

    scenarios = {task: {"task": task} | SHORT_REGIME | overrides for task in arguments.tasks}
    searched = {task: apply_scenario(scenario, SEARCHED_ROWS[task]) for task, scenario in scenarios.items()}
    run_stage("search", searched, [_SEARCH_SEED])

    confirmed = {
        task: apply_scenario(scenarios[task], COST)
        | select_worst_rows(rows, results, [_SEARCH_SEED], _CONFIRMED_ATTACK_COUNT)
        for task, rows in searched.items()
    }
    run_stage("confirmation", confirmed, arguments.seeds)

    worst = {task: select_worst_rows(rows, results, arguments.seeds, 1) for task, rows in confirmed.items()}
    night = {
        task: {label: row | _NIGHT_REGIME | overrides for label, row in rows.items()} for task, rows in worst.items()
    }
    run_stage("night", night, arguments.night_seeds)


if __name__ == "__main__":
    main()
