"""`--initial-model` takes a usual checkpoint of this model, with other classes or a wrapper's prefix."""

import argparse
import os
import sys

import numpy as np
import pytest
import torch
from torch import nn

from pullpush import ConfigError
from pullpush.config import Config
from pullpush.launcher.checkpoint import load_checkpoint
from pullpush.launcher.warm_start import fit_checkpoint
from pullpush.storage.model_file import load_model
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors, get_tensors
from tests.cli.commands import run_pullpush

SCRIPT = """
import torch, pullpush
model = torch.nn.Sequential(torch.nn.Linear(3, 4), torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 8))
pullpush.Worker(model, torch.optim.SGD(model.parameters()))
"""


class Exploit:
    def __reduce__(self):
        return os.mkdir, ("exploited",)


def create_model(class_count, width=4):
    return nn.Sequential(nn.Linear(3, width), nn.BatchNorm1d(width), nn.Linear(width, class_count))


def add_prefix(prefix, state):
    return {prefix + name: tensor for name, tensor in state.items()}


def fit_content(tmp_path, content, model):
    torch.save(content, tmp_path / "file.pt")
    tensors = get_tensors(model)
    return fit_checkpoint(load_checkpoint(tmp_path / "file.pt"), describe_tensors(tensors), convert_to_arrays(tensors))


@pytest.mark.parametrize(
    "wrap",
    [
        lambda state: state,
        lambda state: add_prefix("module.", state),
        lambda state: add_prefix("module._orig_mod.", state),
        lambda state: {"state_dict": add_prefix("net.", state), "args": argparse.Namespace(), "best": np.float64(1)},
        lambda state: {"model": state, "model_ema": create_model(6).state_dict(), "loss": torch.tensor(1.0)},
    ],
)
def test_checkpoint_as_scripts_save_it_gives_its_values(tmp_path, wrap):
    state = create_model(6).state_dict()
    for prefix, model in ("", create_model(6)), ("network.", nn.ModuleDict({"network": create_model(6)})):
        tensors, report = fit_content(tmp_path, wrap(state), model)
        np.testing.assert_equal(tensors, convert_to_arrays(add_prefix(prefix, state)))
        assert report.startswith("Loaded 63 of 63 values")


def test_checkpoint_may_hold_a_scalar_of_numpy_1(tmp_path):
    path = tmp_path / "file.pt"
    torch.save({"model": {"bias": torch.ones(2)}, "best": np.float64(1)}, path, _use_new_zipfile_serialization=False)
    content = path.read_bytes()
    assert b"numpy._core.multiarray" in content
    path.write_bytes(content.replace(b"numpy._core.multiarray", b"numpy.core.multiarray"))
    assert load_checkpoint(path).tensors["bias"].tolist() == [1, 1]


@pytest.mark.parametrize(("state", "cause"), [(create_model(9), "has 9 rows"), (create_model(9)[:2], "lacks it")])
def test_output_layer_with_fewer_classes_comes_from_the_script(tmp_path, state, cause):
    tensors, report = fit_content(tmp_path, state.state_dict(), model := create_model(6))
    np.testing.assert_equal(tensors["2.weight"], model[2].weight.detach().numpy())
    np.testing.assert_equal(tensors["0.weight"], state[0].weight.detach().numpy())
    assert "Loaded 33 of 63" in report and f"2.weight [6, 4]: from the script, because the file {cause}" in report


def test_missing_counter_is_not_that_of_the_scripts_trial_batch(tmp_path):
    """WRONG-1124"""
    state, model = create_model(6).state_dict(), create_model(6)
    del state["1.num_batches_tracked"]
    model(torch.randn(2, 3))
    assert fit_content(tmp_path, state, model).tensors["1.num_batches_tracked"] == 0


@pytest.mark.parametrize(
    "create_layers",
    [
        lambda row_count: [nn.Embedding(row_count, 4), nn.Linear(4, 6)],
        lambda row_count: [nn.Embedding(24 - row_count, 4), nn.Linear(4, 6)],
        lambda row_count: [nn.Embedding(row_count, 4), nn.Linear(4, 30 - row_count)],
        lambda row_count: [nn.Linear(4, 6), nn.Embedding(row_count, 4)],
    ],
    ids=["shorter", "longer", "with other classes", "registered last"],
)
def test_inner_table_of_another_length_is_refused(tmp_path, create_layers):
    """WRONG-1125"""
    stored, model = (nn.Sequential(*create_layers(row_count)) for row_count in (16, 8))
    with pytest.raises(ConfigError, match=r"has (16|8) rows where the model has parameter '[01]\.weight'"):
        fit_content(tmp_path, stored.state_dict(), model)


@pytest.mark.parametrize(
    "create_layers",
    [
        lambda class_count: [nn.Embedding(class_count, 4), nn.Linear(4, class_count, bias=False)],
        lambda class_count: [nn.Linear(4, class_count), nn.Conv1d(4, 4 * class_count, 1), nn.Linear(4, 4)],
    ],
    ids=["vocabulary", "detector"],
)
def test_several_layers_may_have_rows_for_new_classes(tmp_path, create_layers):
    stored, model = (nn.Sequential(*create_layers(class_count)) for class_count in (6, 8))
    tensors = fit_content(tmp_path, stored.state_dict(), model).tensors
    np.testing.assert_equal(tensors["0.weight"][:6], stored[0].weight.detach().numpy())


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (create_model(6, width=2).state_dict(), r"\[6, 2\] where the model has parameter '2.weight'"),
        (create_model(6)[1:].state_dict(), "no values for the model's parameter '0.weight'"),
        (nn.Conv1d(1, 1, 1).state_dict(), "has the tensor 'bias', which the model does not have"),
        ({"first": create_model(6).state_dict(), "second": create_model(6).state_dict()}, "tensors in first, second"),
        (create_model(6), "loading that could run code"),
        (Exploit(), "loading that could run code"),
        ([1], "expected a state dict"),
    ],
)
def test_other_file_is_refused(tmp_path, monkeypatch, content, message):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ConfigError, match=message):
        fit_content(tmp_path, content, create_model(6))
    assert not (tmp_path / "exploited").exists()


def test_next_night_has_new_classes_and_other_worker_hosts(tmp_path):
    torch.save(add_prefix("module.", (earlier := create_model(6)).state_dict()), tmp_path / "night.pt")
    first, second = (tmp_path / name / "cluster.toml" for name in ("first", "second"))
    hosts = ["--servers", "main=127.0.0.1", "--workers", "main=old,kept", "--workers-per-host", "2", "--rounds", "5"]
    warm_start = ["--initial-model", tmp_path / "night.pt"]
    result = run_pullpush("init", first, *hosts, *warm_start, "--", sys.executable, "-c", SCRIPT)
    assert "Loaded 63 of 73 values" in result.stderr
    assert "2.weight [8, 4]: rows 0 to 5 from the file, and the other 2 from the script" in result.stderr
    np.testing.assert_equal(
        load_model(first.with_name("initial.safetensors"))[0]["2.weight"][:6], earlier[2].weight.numpy(force=True)
    )
    run_pullpush("init", first, *warm_start)

    options = ["--template", first, "--workers", "main=kept,new,newer"]
    run_pullpush("init", second, *options, "--initial-model", first.with_name("initial.safetensors"))
    assert Config.load(second).worker_hosts == ["kept", "kept", "new", "new", "newer", "newer"]
    assert Config.load(second).run.rounds == 5
