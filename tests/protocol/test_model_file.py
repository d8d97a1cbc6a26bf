"""The safetensors library keeps metadata and tensors in hash maps, whose order changes from call to call."""

import numpy as np
import safetensors.numpy

from pullpush.protocol.model_file import load_model, save_model

TENSORS = {name: np.full(3, index, np.float32) for index, name in enumerate("fedcbaé")}


def test_same_model_is_saved_as_the_same_bytes(tmp_path):
    path, contents, metadata = tmp_path / "model.safetensors", set(), {"round": "1", "note": '"\\\n\x01\x7f/é'}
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
