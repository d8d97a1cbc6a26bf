"""A part of `python -m benchmarks.recipes`. It is one test, so that its processes import the frameworks once."""

import subprocess
import sys
from pathlib import Path

CASES = {
    "three-kills": [
        "one_cycle",
        "averaged_model",
        "clamped_weights",
        "augmentation_off_in_one_epoch",
        "lightning_hook_in_one_epoch",
        "transformers_epoch_callback",
    ],
    "audited": ["mixed_precision_with_accumulation", "progressive_augmentation"],
}


def test_recipes_follow_plain_pytorch():
    cases = [f"{recipe}:{scenario}" for scenario, recipes in CASES.items() for recipe in recipes]
    command = [sys.executable, "-m", "benchmarks.recipes", "--jobs=2", *cases]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert [line.split()[0] for line in result.stdout.splitlines()] == ["ok"] * len(cases), (
        result.stdout + result.stderr
    )
