"""`export --average-last` and `--average-decay`."""

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load_file

import pullpush
from pullpush.errors import ConfigError
from pullpush.protocol.layout import Layout, TensorSpec, is_floating
from pullpush.storage.model_average import ModelAverage, compute_round_weights
from pullpush.storage.model_file import load_model
from tests.inspection.commands import read_json, run_command


@pytest.mark.parametrize(
    ("options", "weights"),
    [
        (["--average-last", 3], {4: 1, 5: 1, 6: 1}),
        (["--average-last", 100, "--round", 2], {1: 1, 2: 1}),
        (["--average-decay", 0.5], {1: 1, 2: 2, 3: 4, 4: 8, 5: 16, 6: 32}),
        (["--average-decay", 0.5, "--average-last", 2], {5: 1, 6: 2}),
        (["--average-last", 5, "--round", 0], {0: 1}),
    ],
)
def test_export_averages_the_committed_models(archive, tmp_path, options, weights):
    path = tmp_path / "average.safetensors"
    result = read_json("export", archive, "-o", path, *options)
    assert (result["first_round"], result["round"]) == (min(weights), max(weights))
    with pullpush.Client(archive) as client:
        models = [client.get_model(number) for number in weights]
    tensors, specs = load_model(path)
    for spec in specs:
        values = [model[spec.name] for model in models]
        assert tensors[spec.name].dtype == values[-1].dtype
        if is_floating(values[-1]):
            expected = np.average(np.array(values, np.float64), axis=0, weights=list(weights.values()))
            tolerance = 2 * float(ml_dtypes.finfo(values[-1].dtype).eps) * np.abs(expected).max()
            np.testing.assert_allclose(tensors[spec.name].astype(np.float64), expected, rtol=0, atol=tolerance)
        else:
            np.testing.assert_array_equal(tensors[spec.name], values[-1])


def test_average_and_committed_model_do_not_replace_each_other(archive, tmp_path):
    model = tmp_path / "model.safetensors"
    average = tmp_path / "average.safetensors"
    run_command("export", archive, "-o", model)
    run_command("export", archive, "-o", average, "--average-last", 2)
    for arguments in [("-o", model, "--average-last", 2), ("-o", average)]:
        with pytest.raises(ConfigError, match="is not replaced"):
            run_command("export", archive, *arguments)
    run_command("export", archive, "-o", model, "--average-last", 2, "--overwrite")
    assert load_file(model).keys() == load_file(average).keys()
    assert model.read_bytes() == average.read_bytes()


def test_counters_frozen_tensors_and_infinite_values_are_those_of_the_last_model():
    specs = [
        TensorSpec("weight", "bfloat16", (1,)),
        TensorSpec("tied", "bfloat16", (1,), tied_to="weight"),
        TensorSpec("minimum", "float32", (3,), "buffer", allows_infinity=True),
        TensorSpec("count", "int64", (), "buffer"),
        TensorSpec("frozen", "float64", (1,), "constant"),
    ]
    average = ModelAverage(Layout(specs))
    for value, minimum in [(1, [np.inf, -np.inf, 2]), (2, [5, np.inf, 4]), (6, [4, np.inf, 6])]:
        weight = np.full(1, value, ml_dtypes.bfloat16)
        tensors = {"weight": weight, "tied": weight, "minimum": np.array(minimum, np.float32)}
        tensors |= {"count": np.array(value), "frozen": np.full(1, 0.9)}
        average.add_model(tensors, 1 / 3)
    result = average.get_tensors(tensors)
    assert {name: array.dtype.name for name, array in result.items()} == {spec.name: spec.dtype for spec in specs}
    expected = {"weight": [3], "tied": [3], "minimum": [4, np.inf, 6], "count": 6, "frozen": [0.9]}
    assert {name: array.astype(np.float64).tolist() for name, array in result.items()} == expected


def test_exponential_average_reads_only_the_rounds_that_matter():
    weights = compute_round_weights(2000, None, 0.9)
    assert (min(weights), max(weights)) == (1913, 2000)
    assert weights[2000] == pytest.approx(0.1, rel=1e-3)


@pytest.mark.parametrize("decay", [0, 1, -0.5, float("nan")])
def test_decay_outside_its_range_is_refused(archive, tmp_path, decay):
    with pytest.raises(ConfigError, match="above 0 and below 1"):
        run_command("export", archive, "-o", tmp_path / "average", f"--average-decay={decay}")
