"""A toy rule, outer optimizer and channel, and a way to run a script with their table entries in every process."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np

from pullpush.algorithm.codec import decode
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.outer.interface import OuterCoefficients, OuterOptimizer
from pullpush.algorithm.rules.interface import AggregationRule, RuleResult
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.errors import RefusedError
from pullpush.protocol.channels.interface import Channel

_TABLE_ENTRIES = """
from pullpush.algorithm.rules import RULES
RULES["toy"] = "harness.toy_method:ToyRule"
from pullpush.algorithm.outer import OUTER_OPTIMIZERS
OUTER_OPTIMIZERS["toy"] = "harness.toy_method:ToyOptimizer"
from harness.toy_method import ToyChannel
from pullpush.protocol.channels import CHANNELS
CHANNELS["toy"] = ToyChannel
"""


class AbsoluteSumSketcher:
    def __init__(self, block_tensors):
        self._block_tensors = block_tensors

    def measure(self, payload, bits, blocks=slice(None)):
        tensors = self._block_tensors[blocks]
        values = decode(payload, bits, np.empty(len(tensors) * BLOCK_SIZE, np.float32))
        tensor_sketches = np.zeros((tensors[-1] - tensors[0] + 1, TENSOR_SKETCH_SIZE), np.float32)
        return np.abs(values).sum(keepdims=True), np.ones(len(tensor_sketches)), tensor_sketches


class ToyRule(AggregationRule):
    """Weights by the absolute sum of the update. Its state counts the rounds, and it reports that as the spread."""

    sketch_size = 1

    def create_sketcher(self, seed, block_tensors):
        return AbsoluteSumSketcher(block_tensors)

    def compute_weights(self, inputs, state):
        round_count = state.sum(keepdims=True) + 1
        weights = inputs.sketches / inputs.sketches.sum() * np.ones_like(inputs.squared_norms)
        return RuleResult(weights.astype(np.float32), np.ones(len(weights)), float(round_count[0]), round_count)


class ToyOptimizer(OuterOptimizer):
    """Adds the sum of all aggregates so far and the previous aggregate, over the round number."""

    state_names = ("total", "previous")

    def compute_coefficients(self, settings, round_number, round_count):
        return OuterCoefficients(rate=1 / round_number, momentum=0)

    def apply_step(self, update, coefficients, model, state, next_model, next_state):
        next_state["total"][:] = state["total"] + update
        next_model[:] = model + np.float32(coefficients.rate) * (next_state["total"] + state["previous"])
        next_state["previous"][:] = update


class ToyChannel(Channel):
    """Adds up each round's largest parameter of any worker. Refuses a largest parameter above 1000."""

    size = 4

    def compute_payload(self, local_value, tensors):
        largest = max(tensors[spec.name].max() for spec in self.layout.get_specs("parameter"))
        return np.array([largest], np.float32).view(np.uint8)

    def validate_payload(self, payload):
        if not payload.view(np.float32)[0] <= 1000:
            raise RefusedError("non-finite", "the largest parameter exceeds 1000")

    def combine_rows(self, rows, segment):
        return rows.view(np.float32).max(axis=0).view(np.uint8)

    def apply_aggregate(self, aggregate, value, next_value):
        next_value.view(np.float32)[:] = value.view(np.float32) + aggregate.view(np.float32)


def run_with_toys(script, directory):
    """Runs `script` in `directory`, and returns the JSON that it prints."""
    (directory / "sitecustomize.py").write_text(_TABLE_ENTRIES)
    paths = [str(directory), str(Path(__file__).parents[1]), *os.environ.get("PYTHONPATH", "").split(os.pathsep)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, paths))}
    return json.loads(subprocess.check_output([sys.executable, "-c", script], cwd=directory, env=environment))
