"""Measures the default rule's CPU time per round, on synthetic sketches of a model with 161 tensors.

python -m benchmarks.rule_time
"""

import time
from itertools import product

import numpy as np
from threadpoolctl import threadpool_limits

from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE, RuleInputs
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE

_ROUND_COUNT = 20
_TENSOR_COUNT = 161


def measure_milliseconds(worker_count: int, group_count: int) -> list[float]:
    """Returns the time of each round, in which a tenth of the workers send `group_count` different shifts."""
    generator = np.random.default_rng(0)
    rule = create_rule(AlgorithmSettings())
    rule_state = EMPTY_RULE_STATE
    milliseconds = []
    shifts = generator.standard_normal((group_count, SKETCH_SIZE)) * 0.7 ** np.arange(group_count)[:, None]
    for _ in range(_ROUND_COUNT):
        sketches = generator.standard_normal((worker_count, SKETCH_SIZE))
        for index, shift in enumerate(shifts):
            sketches[index : worker_count // 10 : group_count] = shift
        inputs = RuleInputs(
            workers=np.arange(worker_count),
            worker_count=worker_count,
            sketches=sketches,
            squared_norms=np.outer((sketches**2).sum(axis=1), np.full(_TENSOR_COUNT, 1 / _TENSOR_COUNT)),
            shard_weights=np.ones(worker_count),
            step_fractions=np.ones(worker_count),
            max_filtered_count=worker_count // 5,
        )
        started = time.process_time()
        rule_state = rule.compute_weights(inputs, rule_state).state
        milliseconds.append(1000 * (time.process_time() - started))
    return milliseconds


if __name__ == "__main__":
    threadpool_limits(1)
    print("| workers | attacking groups | median ms | largest ms |\n| --- | --- | --- | --- |")
    for worker_count, group_count in product((256, 1000, 4096), (0, 1, 5)):
        milliseconds = measure_milliseconds(worker_count, group_count)
        print(f"| {worker_count} | {group_count} | {np.median(milliseconds):.0f} | {max(milliseconds):.0f} |")
