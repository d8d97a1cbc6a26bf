"""New runs that start from the files of release 0.1.0."""

import numpy as np

from pullpush.config import RunSettings
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.layout import TensorSpec
from pullpush.storage.model_file import load_model, save_model


def test_warm_start_without_a_command_drops_compile_prefixes(tmp_path):
    specs = [
        TensorSpec("0._orig_mod.weight", "float32", (4,)),
        TensorSpec("1._orig_mod.weight", "float32", (4,), tied_to="0._orig_mod.weight"),
    ]
    export = tmp_path / "model.safetensors"
    save_model(export, {spec.name: np.arange(4, dtype=np.float32) for spec in specs}, specs)
    with LocalCluster.create(tmp_path / "run", RunSettings(rounds=1), worker_count=1) as cluster:
        write_initial_model(cluster.config, [], export)
        tensors, specs = load_model(cluster.config.initial_model_path)
    assert [(spec.name, spec.tied_to) for spec in specs] == [("0.weight", None), ("1.weight", "0.weight")]
    assert tensors["1.weight"].tolist() == [0, 1, 2, 3]
