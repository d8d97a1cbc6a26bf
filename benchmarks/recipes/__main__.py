"""Runs common training recipes as plain PyTorch and on a local cluster, and prints how they differ.

    python -m benchmarks.recipes [RECIPE[:SCENARIO]...] [--scenarios NAME...] [--jobs COUNT]

Each step's rates, epoch, counters, modes and dataset settings must be equal, and the accuracy within 2.5 points.
The exit code is 1 after an unexpected result. journal/recipes.md has the results.
"""

import argparse
import os
import tempfile
from multiprocessing.pool import ThreadPool
from pathlib import Path

from benchmarks.recipes.runs import EXPECTED_DIFFERENCES, SCENARIOS, compare_recipe, load_recipes


def run_case(case):
    """Prints one line, and returns whether the case has the expected result."""
    with tempfile.TemporaryDirectory() as directory:
        text = "; ".join(compare_recipe(*case, Path(directory)))
    is_expected = EXPECTED_DIFFERENCES[case] in text if case in EXPECTED_DIFFERENCES else not text
    print("ok" if is_expected else "FAILED", *case, text, flush=True)
    return is_expected


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("recipes", nargs="*", metavar="RECIPE")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    os.environ["OMP_NUM_THREADS"] = "1"
    names = [text.split(":") for text in arguments.recipes or load_recipes()]
    cases = [(recipe, scenario) for recipe, *scenarios in names for scenario in scenarios or arguments.scenarios]
    with ThreadPool(arguments.jobs) as pool:
        raise SystemExit(not all(pool.map(run_case, cases, chunksize=1)))
