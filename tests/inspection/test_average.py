"""The export of the mean of several commits."""

from pathlib import Path

import numpy as np
import pytest

from pullpush import Client, ConfigError
from pullpush.storage.model_file import load_model
from tests.inspection.commands import read_json


def test_parameters_and_statistics_are_averaged_and_other_tensors_are_those_of_the_last_round(archive, tmp_path):
    path = tmp_path / "average.safetensors"
    with Client(archive) as client:
        assert read_json("export", archive, "--average", 3, "--round", 5, "--output", path)["first_round"] == 3
        models = [client.get_model(number) for number in (3, 4, 5)]
        with pytest.raises(ConfigError, match="is not replaced"):
            client.export_average(path, 2)
        with pytest.raises(ConfigError, match="is not replaced"):
            client.export(path)
        with pytest.raises(ConfigError, match="1 to 6 rounds, not 7"):
            client.export_average(path, 7, overwrite=True)
    tensors, specs = load_model(path)
    assert {spec.kind for spec in specs} == {"parameter", "buffer", "constant"}
    for spec in specs:
        values = np.array([model[spec.name] for model in models], np.float64)
        expected = values.mean(0) if spec.kind == "parameter" or "running_" in spec.name else values[-1]
        np.testing.assert_allclose(
            tensors[spec.name].astype(np.float64), expected, rtol=1e-6 if spec.dtype == "float32" else 1e-2
        )


def test_batch_norm_statistics_are_averaged_after_the_calibration_round(tmp_path):
    path = tmp_path / "average.safetensors"
    with Client(Path(__file__).with_name("stored_warm_start")) as client:
        with pytest.raises(ConfigError, match="1 to 2 rounds, not 3"):
            client.export_average(path, 3)
        client.export_average(path, 2)
        first, second = map(client.get_model, (2, 3))
    name = next(name for name in first if name.endswith("running_var"))
    assert not np.allclose(first[name], second[name])
    np.testing.assert_allclose(load_model(path)[0][name], (first[name] + second[name]) / 2, rtol=1e-6)
