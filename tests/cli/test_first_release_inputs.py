"""New runs that start from the files of release 0.1.0."""

import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import LARGE_RUN_SETTINGS
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import Config, RunSettings
from pullpush.errors import ConfigError, IntegrityError
from pullpush.launcher.deploy.revocations import find_revoked_hosts
from pullpush.launcher.initial_model import write_initial_model
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.layout import TensorSpec
from pullpush.storage.model_file import load_model, save_model
from tests.inspection.commands import run_command
from tests.inspection.histories import truncate_history


def test_template_whose_revocations_are_unknown_is_refused(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=3) as cluster:
        path = cluster.config.path
    (tmp_path / "summary.json").write_text('{"rounds": 1}')
    with pytest.raises(ConfigError, match="revoked workers only on its servers"):
        find_revoked_hosts(Config.load(path))
    path.write_text(path.read_text().replace("[run]", "[run]\nrevoked_workers = []"))
    assert find_revoked_hosts(Config.load(path)) == set()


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


def test_template_of_the_first_release_without_a_summary_is_refused(tmp_path):
    with LocalCluster.create(tmp_path / "run", RunSettings(rounds=1), worker_count=3) as cluster:
        path = cluster.config.path
    assert find_revoked_hosts(Config.load(path)) == set()
    path.write_text(path.read_text().replace('batch_norm = "fleet"', "freeze_batch_norm_at = 0.5"))
    with pytest.raises(ConfigError, match="revoked workers only on its servers"):
        find_revoked_hosts(Config.load(path))
    assert find_revoked_hosts(Config.load(shutil.copy(path, tmp_path))) == set()  # No run's directory.


def test_defaults_that_a_template_copied_from_the_first_release_do_not_pin_a_new_run(tmp_path):
    copied = replace(LARGE_RUN_SETTINGS, download_bits=8)
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=3, algorithm=copied) as cluster:
        path = cluster.config.path
    assert Config.load(path).algorithm == copied
    path.write_text(path.read_text().replace("format_version = 2", ""))
    assert Config.load(path).algorithm == AlgorithmSettings(download_bits=8)
    path.write_text(path.read_text().replace('rule = "spectral"', ""))  # `init` wrote every key.
    assert Config.load(path).algorithm == copied


def test_second_copy_of_a_truncated_archive_without_an_index_fails_verification(tmp_path):
    archive = shutil.copytree(Path(__file__).parents[1] / "inspection" / "stored_run", tmp_path / "copy")
    truncate_history(archive, 4)
    os.utime(archive / "rounds", (1, 1))  # as after a plain `cp -r` that copies timings.jsonl last
    with pytest.raises(IntegrityError, match="incomplete"):
        run_command("verify", archive)
