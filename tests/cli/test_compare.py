"""`pullpush compare`. Its baseline must equal one process that trains on the workers' batches together."""

import json
import sys

import pytest
import safetensors.torch
import torch
from torch import nn

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import ConfigError
from pullpush.launcher.local.comparison import BASELINE_OVERRIDES, read_printed_accuracy
from tests.cli.commands import SCRIPT, run_pullpush

MODULE = """
import torch
from torch import nn

def create_model():
    return nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 4))

def create_batches(index):
    return torch.randn(12, 16, 4, generator=torch.Generator().manual_seed(index)) + torch.eye(4)[index]

def take_step(model, optimizer, inputs, has_closure):
    def compute_gradients():
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), inputs.argmax(1)).backward()

    if has_closure:
        optimizer.step(closure=compute_gradients)
    else:
        compute_gradients()
        optimizer.step()

def compute_accuracy(model):
    inputs = create_batches(3).flatten(0, 1)
    return (model(inputs).argmax(1) == inputs.argmax(1)).float().mean().item()

if __name__ == "__main__":
    import os, sys, pullpush

    model = create_model()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
    with pullpush.Worker(model, optimizer, scheduler=lambda completed_rounds: 0.5**completed_rounds) as worker:
        for inputs in worker.iterate(list(create_batches(int(os.environ["PULLPUSH_WORKER_INDEX"])))):
            take_step(model, optimizer, inputs, sys.argv[1] == "closure")
    print(f"test accuracy {compute_accuracy(model):.4%}")
"""


@pytest.mark.parametrize("step_kind", ["plain", "closure"])
def test_baseline_equals_training_on_the_combined_batches(tmp_path, step_kind):
    (tmp_path / "train.py").write_text(MODULE)
    options = ["--workers=3", "--rounds=3", "--local-steps=4", "--json"]
    output = run_pullpush("compare", *options, "--", sys.executable, "train.py", step_kind, cwd=tmp_path).stdout
    comparison = json.loads(output)
    script = {"__name__": "train"}
    exec(MODULE, script)

    def load_model(run_name, file_name):
        model = script["create_model"]()
        model.load_state_dict(safetensors.torch.load_file(tmp_path / "runs/compare-1" / run_name / file_name))
        return model

    model = load_model("pullpush", "initial.safetensors")
    optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
    for step, inputs in enumerate(torch.cat([script["create_batches"](index) for index in range(3)], dim=1)):
        optimizer.param_groups[0]["lr"] = 0.02 * 0.5 ** (step // 4)
        script["take_step"](model, optimizer, inputs, has_closure=False)
    expected = nn.utils.parameters_to_vector(model.parameters())
    models = {name: load_model(name, "model.safetensors") for name in ("pullpush", "synchronized")}
    errors = {name: (nn.utils.parameters_to_vector(models[name].parameters()) - expected).norm() for name in models}
    assert errors["synchronized"] < 1e-4 < 1e-2 < errors["pullpush"]
    accuracies = {name: script["compute_accuracy"](models[name]) for name in models}
    for name in models:
        assert comparison[name]["evaluation"]["accuracy"] == pytest.approx(accuracies[name], abs=1e-5)
        assert comparison[name]["steps_mean"] == 4
    assert comparison["difference"] == pytest.approx(accuracies["pullpush"] - accuracies["synchronized"], abs=1e-5)


def test_baseline_decides_every_setting_of_the_algorithm():
    """A new setting is often off in a run as small as the one above, but would change the baseline of a larger one."""
    keys = {f"algorithm.{name}" for name in AlgorithmSettings.__struct_fields__}
    assert keys - BASELINE_OVERRIDES.keys() == {"algorithm.byzantine_fraction", "algorithm.max_shard_weight"}


def test_script_whose_gradients_cannot_be_averaged_gets_no_false_baseline(tmp_path):
    command = ["sh", "-c", '"$@" && echo accuracy 50%', "sh", *SCRIPT]
    result = run_pullpush("compare", "--workers=2", "--rounds=2", "--", *command, expected_code=2, cwd=tmp_path)
    assert "did not keep one model" in result.stderr


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("accuracy 10%\nTest Accuracy: 87.5 %\ndone", 0.875),
        ("{'eval_loss': 0.3, 'eval_accuracy': 0.875}", 0.875),
        ("accuracy after round 20: 87.5", 0.875),
        ("val_acc=0.5%\r\ngradient accumulation 2.0", 0.005),
    ],
)
def test_printed_accuracy(tmp_path, text, expected):
    (tmp_path / "log").write_text(text)
    assert read_printed_accuracy(tmp_path / "log")[0] == expected


@pytest.mark.parametrize("text", ["loss 0.3", "train accuracy 0.99, test accuracy 0.8", "accuracy in 312.5 s"])
def test_missing_or_ambiguous_accuracy_is_refused(tmp_path, text):
    (tmp_path / "log").write_text(text)
    with pytest.raises(ConfigError, match="or give --evaluator"):
        read_printed_accuracy(tmp_path / "log")
