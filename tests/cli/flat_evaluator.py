"""An evaluator for flat_script.py. Its metric is the distance of the mean weight from a target."""

import argparse
import time
from pathlib import Path

import torch

import pullpush

parser = argparse.ArgumentParser()
parser.add_argument("target", type=float)
parser.add_argument("--crash-marker", type=Path, help="it crashes after its first result, unless this file exists")
parser.add_argument("--seconds", type=float, default=0, help="the duration of an evaluation")
arguments = parser.parse_args()


def distance(model, _):
    time.sleep(arguments.seconds)
    return (model.weight.mean() - arguments.target).abs()


model = torch.nn.ParameterDict({"weight": torch.zeros(300)})
for _ in pullpush.evaluate_commits(model, [], metric=distance, lower_is_better=True):
    if arguments.crash_marker and not arguments.crash_marker.exists():
        arguments.crash_marker.touch()
        raise RuntimeError("out of memory")
