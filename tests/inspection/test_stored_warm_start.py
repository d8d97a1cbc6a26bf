"""An archive of format version 2 with a calibration round. Every later release must replay it exactly."""

import json
import math
import shutil
from pathlib import Path

import numpy as np
import pytest

from pullpush import Client
from tests.inspection.commands import read_json

FINAL_HASH = "5cea791523101f66ee868c73db0091fd44f9d9b937f79463f1c241a9dc98b3e2"


@pytest.fixture
def warm_archive(tmp_path):
    return Path(shutil.copytree(Path(__file__).with_name("stored_warm_start"), tmp_path / "archive"))


def test_replay_reproduces_every_hash(warm_archive):
    assert read_json("verify", warm_archive)["model_hash"] == FINAL_HASH


def test_rebase_follows_the_documented_operations(warm_archive):
    """Parses the files as docs/storage.md describes them, and computes with Python's floats."""
    first, record = (json.loads((warm_archive / f"rounds/{number:08}.record").read_bytes()[:-32]) for number in (0, 1))
    with Client(warm_archive) as client:
        expected, actual = (
            {name: array.copy() for name, array in client.get_model(number).items()} for number in (0, 1)
        )
    buffers = sorted(
        (spec for spec in first["manifest"]["tensors"] if spec.get("kind") == "buffer"), key=lambda spec: spec["dtype"]
    )
    sizes = [8 * math.ceil(expected[spec["name"]].nbytes / 8) for spec in buffers]
    (path,) = warm_archive.glob("rounds/00000001.*.aggregate")
    parts = np.split(np.fromfile(path, np.uint8)[-sum(sizes) :], np.cumsum(sizes[:-1]))
    aggregate = {spec["name"]: part.view(spec["dtype"]) for spec, part in zip(buffers, parts, strict=True)}
    prefixes = [name.removesuffix("running_mean") for name in sorted(aggregate) if name.endswith("running_mean")]

    assert [(prefixes[index], eps) for index, eps in record["commit"]["rebased_layers"]] == [
        ("10.", 1e-5),
        ("2.", 1e-3),
    ]
    for index, eps in record["commit"]["rebased_layers"]:
        names = [prefixes[index] + suffix for suffix in ("weight", "bias", "running_mean", "running_var")]
        for channel in range(6):
            weight, bias, mean, variance = (float(expected[name][channel]) for name in names)
            new_mean, new_variance = (float(aggregate[name][channel]) for name in names[2:])
            slope = weight / math.sqrt(max(variance, 0) + eps)
            weight, bias = slope * math.sqrt(max(new_variance, 0) + eps), bias + slope * (new_mean - mean)
            for name, value in zip(names, (weight, bias, new_mean, new_variance), strict=True):
                expected[name][channel] = value
    np.testing.assert_equal(actual, expected)
    assert actual["10.weight"].min() > 2
