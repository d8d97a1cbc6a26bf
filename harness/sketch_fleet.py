"""Runs a rule on synthetic sketches."""

import numpy as np

from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE, RuleInputs
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE


class Fleet:
    """Draws sketches of norm about 1, and carries the state from round to round."""

    def __init__(self, worker_count=100, rule="spectral"):
        self.worker_count = worker_count
        self.rule = create_rule(AlgorithmSettings(rule=rule))
        self.state = EMPTY_RULE_STATE
        self.generator = np.random.default_rng(0)

    def draw_sketches(self, count=None):
        return self.generator.standard_normal((count or self.worker_count, SKETCH_SIZE)) / np.sqrt(SKETCH_SIZE)

    def compute_weights(self, sketches, **overrides):
        ones = np.ones(len(sketches))
        arguments = {
            "workers": np.arange(len(sketches)),
            "worker_count": self.worker_count,
            "squared_norms": (sketches**2).sum(axis=1, keepdims=True),
            "shard_weights": ones,
            "step_fractions": ones,
            "max_filtered_count": self.worker_count // 5,
        } | overrides
        arguments.setdefault("tensor_sketches", np.zeros((*arguments["squared_norms"].shape, TENSOR_SKETCH_SIZE), "f4"))
        result = self.rule.compute_weights(RuleInputs(sketches=sketches, **arguments), self.state)
        self.state = result.state
        return result
