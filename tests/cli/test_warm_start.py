"""`--initial-model` with the checkpoints that users have, and with new classes."""

import argparse
import sys

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from pullpush.client import Client
from pullpush.errors import ConfigError
from pullpush.launcher.checkpoint import load_checkpoint
from pullpush.launcher.warm_start import fit_checkpoint
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors
from tests.cli.commands import run_pullpush

SCRIPT = """
import torch, pullpush
from torch import nn
model = nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Linear(8, 4))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
with pullpush.Worker(model, optimizer) as worker:
    for inputs in worker.iterate(torch.randn(10, 16, 4)):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), inputs.argmax(1)).backward()
        optimizer.step()
"""


class Options:
    pass


def create_model(class_count=4, width=8):
    return nn.Sequential(nn.Linear(4, width), nn.BatchNorm1d(width), nn.Linear(width, class_count))


def add_prefix(prefix, state):
    return {prefix + name: tensor for name, tensor in state.items()}


def create_optimizer_state():
    model = create_model()
    optimizer = torch.optim.Adam(model.parameters())
    model(torch.randn(3, 4)).sum().backward()
    optimizer.step()
    return optimizer.state_dict()


def fit_content(tmp_path, content, model, **options):
    torch.save(content, tmp_path / "model.pt", **options)
    tensors = get_tensors(model)
    return fit_checkpoint(load_checkpoint(tmp_path / "model.pt"), describe_tensors(tensors), convert_to_arrays(tensors))


WRAPPERS = {
    "plain": lambda state: state,
    "data-parallel": lambda state: add_prefix("module.", state),
    "compiled-data-parallel": lambda state: add_prefix("_orig_mod.module.", state),
    "tutorial": lambda state: {
        "epoch": 3,
        "loss": torch.tensor(0.5),
        "model_state_dict": state,
        "optimizer_state_dict": create_optimizer_state(),
    },
    "timm": lambda state: {
        "args": argparse.Namespace(lr=0.1),
        "state_dict_ema": create_model().state_dict(),
        "state_dict": add_prefix("module.", state),
        "metric": np.float64(76.1),
    },
    "lightning": lambda state: {
        "state_dict": add_prefix("ema.", create_model().state_dict()) | add_prefix("model.", state),
        "callbacks": {"ModelCheckpoint": {"best_model_score": torch.tensor(0.1)}},
    },
    "own-key": lambda state: {"classifier": state, "loss": torch.tensor(0.5), "optimizer": create_optimizer_state()},
}


@pytest.mark.parametrize("is_zip", [True, False])
@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_usual_checkpoint_loads_every_value(tmp_path, wrapper, is_zip):
    state = create_model().state_dict()
    content = WRAPPERS[wrapper](state)
    warm_start = fit_content(tmp_path, content, create_model(), _use_new_zipfile_serialization=is_zip)
    np.testing.assert_equal(warm_start.tensors, convert_to_arrays(state))
    assert "Loaded 109 of 109 values" in warm_start.report


def test_model_may_have_the_prefix_and_another_dtype(tmp_path):
    state = create_model().bfloat16().state_dict()
    warm_start = fit_content(tmp_path, state, nn.ModuleDict({"module": create_model()}))
    np.testing.assert_array_equal(warm_start.tensors["module.0.weight"], state["0.weight"].float().numpy(), strict=True)


@pytest.mark.parametrize(("class_count", "loaded_row_count"), [(3, 3), (1000, 0)])
def test_other_class_count_keeps_the_scripts_values_where_the_file_has_none(tmp_path, class_count, loaded_row_count):
    state = create_model(class_count).state_dict()
    model = create_model()
    warm_start = fit_content(tmp_path, state, model)
    for name in ("2.weight", "2.bias"):
        expected = torch.cat([state[name][:loaded_row_count], model.state_dict()[name][loaded_row_count:]])
        np.testing.assert_array_equal(warm_start.tensors[name], expected.numpy(), strict=True)
    assert f"Loaded {73 + 9 * loaded_row_count} of 109 values" in warm_start.report


def test_output_layer_of_another_name_is_reported_and_not_loaded(tmp_path):
    state = {name.replace("2.", "fc."): tensor for name, tensor in create_model().state_dict().items()}
    del state["1.num_batches_tracked"]
    report = fit_content(tmp_path, state, create_model()).report
    assert "Loaded 72 of 109 values" in report
    assert "2.weight [4, 8]: from the script" in report
    assert "fc.weight: only in the file" in report


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        (create_model(width=6).state_dict(), r"has float32 \[4, 6\] where the model has parameter '2.weight'"),
        (create_model()[1:].state_dict(), "no values for the model's parameter '0.weight'"),
        (create_model().append(nn.Linear(4, 4)).state_dict(), "'3.bias', which the model does not have"),
        ({"encoder.kernel": torch.zeros(3)}, "no values for the model's parameter '0.weight'"),
        (create_model().state_dict() | {"0.bias": torch.full([8], torch.nan)}, "has NaN"),
        (create_model().state_dict() | {"0.bias": torch.zeros(8).to_sparse()}, "unsupported"),
        ({"student": create_model().state_dict(), "teacher": create_model().state_dict()}, "in student, teacher"),
        (nn.ModuleDict({"student": create_model(), "teacher": create_model()}).state_dict(), "under each of"),
        (create_model(), "Sequential, and loading that could run code"),
        ({"state_dict": create_model().state_dict(), "options": Options()}, "Options, and loading that could run code"),
        (torch.zeros(3), "holds a Tensor with no tensors by name"),
    ],
)
def test_checkpoint_of_another_model_is_refused(tmp_path, content, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        fit_content(tmp_path, content, create_model())


def test_truncated_checkpoint_is_refused(tmp_path):
    path = tmp_path / "model.pt"
    torch.save(create_model().state_dict(), path)
    path.write_bytes(path.read_bytes()[:1000])
    with pytest.raises(ConfigError, match="is damaged"):
        load_checkpoint(path)


def test_run_and_repeated_init_start_from_a_model_with_fewer_classes(tmp_path):
    state = create_model(3).state_dict()
    torch.save({"model": add_prefix("module.", state)}, tmp_path / "old.pt")
    safetensors.torch.save_file(state, tmp_path / "old.safetensors")
    command = ["--", sys.executable, "-c", SCRIPT]
    options = ["--workers=1", "--rounds=1", "--local-steps=5", "--no-etcd", "--output-directory=run"]
    messages = run_pullpush("run", *options, "--initial-model=old.pt", *command, cwd=tmp_path).stderr
    assert "Loaded 100 of 109 values from old.pt['model']: 7 of 9 tensors whole" in messages
    assert "2.weight [4, 8]: rows 0 to 2 from the file" in messages
    with Client(tmp_path / "run" / "cluster.toml") as client:
        np.testing.assert_array_equal(client.get_model(0)["2.weight"][:3], state["2.weight"].numpy())
    hosts = ["--servers=a=127.0.0.1", "--workers=a=gpu", "--rounds=1"]
    for _ in range(2):
        run_pullpush("init", "night", *hosts, "--initial-model=old.safetensors", *command, cwd=tmp_path)
