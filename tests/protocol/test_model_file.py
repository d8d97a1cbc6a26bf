"""Model files. The safetensors library keeps metadata and tensors in an order that changes from call to call."""

import tracemalloc

import numpy as np
import pytest
import safetensors.numpy

from pullpush.errors import ConfigError
from pullpush.storage.model_file import load_initial_model, load_model, save_model

TENSORS = {name: np.full(3, index, np.float32) for index, name in enumerate("fedcbaé")}


def test_same_model_is_saved_as_the_same_bytes(tmp_path):
    path = tmp_path / "model.safetensors"
    contents = set()
    metadata = {"round": "1", "note": '"\\\n\x01\x7f/é'}
    for _ in range(10):
        save_model(path, TENSORS, metadata=metadata)
        contents.add(path.read_bytes())
    assert len(contents) == 1
    with safetensors.safe_open(path, "numpy") as file:
        assert file.metadata().items() >= metadata.items()
        assert all(np.array_equal(file.get_tensor(name), array) for name, array in TENSORS.items())


def test_tensors_of_a_file_without_specs_are_in_name_order(tmp_path):
    """Their order becomes the run's layout, on which the slices and the rounding of every round depend."""
    safetensors.numpy.save_file(TENSORS, tmp_path / "model.safetensors")
    assert list(load_model(tmp_path / "model.safetensors")[0]) == sorted(TENSORS)


def test_metadata_that_is_not_text_does_not_replace_a_file_with_an_unreadable_one(tmp_path):
    save_model(tmp_path / "model.safetensors", TENSORS)
    with pytest.raises(TypeError):
        save_model(tmp_path / "model.safetensors", TENSORS, metadata={"epoch": 3})
    assert load_model(tmp_path / "model.safetensors")[0].keys() == TENSORS.keys()


def test_float64_parameter_that_overflows_float32_cannot_start_a_run(tmp_path):
    save_model(tmp_path / "model.safetensors", {"weight": np.array([1e300])})
    with pytest.raises(ConfigError, match=r"'weight'.* outside the range of float32"):
        load_initial_model(tmp_path / "model.safetensors")


def test_loading_does_not_copy_the_tensors(tmp_path):
    """HANG-27: the library's copy holds the GIL, so a leader that read a large model lost its lease."""
    path = tmp_path / "model.safetensors"
    save_model(path, {"weight": np.ones(2**22, np.float32)})
    tracemalloc.start()
    try:
        tensors, _ = load_model(path)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert tensors["weight"].sum() == 2**22
    assert peak_bytes < 1.5 * path.stat().st_size
