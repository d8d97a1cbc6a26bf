"""`pullpush compare`. Its baseline must equal one process that trains on the workers' batches together."""

import shlex
import sys

import safetensors.torch
import torch
from torch import nn

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.launcher.local.comparison import BASELINE_SETTINGS
from tests.cli.commands import SCRIPT, run_pullpush

MODULE = """
import os, sys, pullpush, torch
from torch import nn

def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 4))

def create_batches(index):
    return torch.randn(12, 16, 4, generator=torch.Generator().manual_seed(index)) + torch.eye(4)[index]

def take_step(model, optimizer, inputs, has_closure=False, criterion=nn.functional.cross_entropy):
    def compute_gradients():
        optimizer.zero_grad()
        criterion(model(inputs), inputs.argmax(1)).backward()

    optimizer.step(compute_gradients if has_closure else compute_gradients())

model, held_out = create_model(), create_batches(3).flatten(0, 1)
if sys.argv[1:] == ["evaluate"]:
    list(pullpush.evaluate_commits(model, [(held_out, held_out.argmax(1))]))
elif __name__ == "__main__":
    optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
    options = {"scheduler": lambda completed_rounds: 0.5**completed_rounds, "input_shape": (4,)}
    with pullpush.Worker(model, optimizer, **options) as worker:
        criterion = pullpush.AdjustedLoss(nn.CrossEntropyLoss(), 1 + 3 * torch.eye(4)[worker.index])
        for inputs in worker.iterate(list(create_batches(worker.index))):
            take_step(model, optimizer, inputs, worker.index == 1, criterion)
"""


def test_baseline_equals_training_on_the_combined_batches(tmp_path):
    (tmp_path / "train.py").write_text(MODULE)
    options = ["--workers=2", "--rounds=3", "--local-steps=4"]
    options += ["--evaluator", shlex.join([sys.executable, "train.py", "evaluate"])]
    output = run_pullpush("compare", *options, "--", sys.executable, "train.py", cwd=tmp_path).stdout
    script = {"__name__": "train"}
    exec(MODULE, script)
    expected, held_out = script["model"], script["held_out"]
    optimizer = torch.optim.Adam(expected.parameters(), lr=0.02)
    for step, inputs in enumerate(torch.cat([script["create_batches"](index) for index in range(2)], dim=1)):
        optimizer.param_groups[0]["lr"] = 0.02 * 0.5 ** (step // 4)
        script["take_step"](expected, optimizer, inputs)
    errors, accuracies, flatten = {}, {}, nn.utils.parameters_to_vector
    for name in ("pullpush", "synchronized"):
        model = script["create_model"]()
        model.load_state_dict(safetensors.torch.load_file(tmp_path / "runs/compare-1" / name / "model.safetensors"))
        errors[name] = (flatten(model.parameters()) - flatten(expected.parameters())).norm()
        accuracies[name] = (model(held_out).argmax(1) == held_out.argmax(1)).double().mean().item()
        assert f"{name:<14}accuracy {accuracies[name]:.2%}" in output
    assert errors["synchronized"] < 1e-4 < 1e-2 < errors["pullpush"]
    assert f"{100 * (accuracies['pullpush'] - accuracies['synchronized']):+.2f} points" in output


def test_baseline_decides_every_setting_of_the_algorithm():
    """A new setting is often off in a run as small as the one above, but would change the baseline of a larger one."""
    names = {name for name in AlgorithmSettings.__struct_fields__ if f"algorithm.{name}" not in BASELINE_SETTINGS}
    assert names == {"rule", "byzantine_fraction", "max_shard_weight"}


def test_script_whose_gradients_cannot_be_averaged_gets_no_false_baseline(tmp_path):
    result = run_pullpush("compare", "--workers=2", "--rounds=1", "--", *SCRIPT, cwd=tmp_path, expected_code=2)
    assert "did not keep one model" in result.stderr
