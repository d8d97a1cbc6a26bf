"""New runs that start from the files of release 0.1.0."""

import numpy as np
import pytest

from pullpush.config import Config, RunSettings
from pullpush.errors import ConfigError
from pullpush.launcher.deploy.revocations import find_revoked_workers
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.layout import TensorSpec
from pullpush.storage.model_file import load_model, save_model


def test_template_whose_revocations_are_unknown_is_refused(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=3) as cluster:
        path = cluster.config.path
    (tmp_path / "summary.json").write_text('{"rounds": 1}')
    with pytest.raises(ConfigError, match="revoked workers only on its servers"):
        find_revoked_workers(Config.load(path))
    path.write_text(path.read_text().replace("[run]", "[run]\nrevoked_workers = []"))
    assert find_revoked_workers(Config.load(path)) == set()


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
