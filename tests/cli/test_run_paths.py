"""`run` changes or adopts only files that it created, wherever the keys of the cluster file point."""

import os
import shutil

import pytest

from pullpush.config import Config
from pullpush.launcher.local.run_paths import list_data_paths
from pullpush.storage.model_file import load_model
from tests.cli.commands import run_pullpush
from tests.cli.test_resumption import COMMAND

RUN = ["run", "--workers", 1, "--rounds", 2, "--local-steps", 1, "--no-etcd"]


@pytest.fixture
def launch(tmp_path):
    def run_command(name, *settings, weight="np.zeros(9)", failing_round=0, expected_code=0):
        environment = os.environ | {"WEIGHT": weight, "FAILING_ROUND": str(failing_round)}
        options = [word for setting in settings for word in ("--set", setting)]
        arguments = *RUN, "--output-directory", name, *options, "--", *COMMAND
        return run_pullpush(*arguments, cwd=tmp_path, env=environment, expected_code=expected_code, timeout=180).stderr

    return run_command


@pytest.mark.parametrize("name", ["../pretrained.safetensors", "link.safetensors", "initial.safetensors"])
def test_existing_model_file_is_never_overwritten(tmp_path, launch, name):
    """LOSS-1010. The file appears after a first start has failed."""
    setting = f"run.initial_model={name}"
    assert "before it constructed" in launch("run", setting, weight="1 / 0", expected_code=2)
    (tmp_path / "run" / "link.safetensors").symlink_to(tmp_path / "pretrained.safetensors")
    (path := tmp_path / "run" / name).write_bytes(b"pretrained")
    assert "--initial-model" in launch("run", setting, expected_code=2)
    assert path.read_bytes() == b"pretrained"


def test_data_directory_serves_one_run_and_keeps_other_files(tmp_path, launch):
    """LOSS-1016 and WRONG-1010"""
    (sample := tmp_path / "disk" / "dataset" / "0.jpg").parent.mkdir(parents=True)
    sample.write_bytes(b"sample")
    setting = "run.data_directory=../disk"
    launch("night-1", setting, failing_round=1, expected_code=2)
    assert "No round was trained" in launch("night-1", setting, weight="np.ones(9)")
    assert load_model(tmp_path / "night-1" / "model.safetensors")[0]["weight"].min() > 0.9
    known_names = {path.name for path in list_data_paths(Config.load(tmp_path / "night-1" / "cluster.toml"))}
    assert set(os.listdir(tmp_path / "disk")) - known_names == {"dataset", "launch.id", "launch.id.lock"}
    assert sample.read_bytes() == b"sample"

    assert "its own run.data_directory" in launch("night-2", setting, expected_code=2)
    (tmp_path / "disk" / "launch.id").unlink()  # As in a run of an earlier release.
    assert "its own run.data_directory" in launch("night-2", setting, expected_code=2)
    shared_credentials = "run.credentials_directory=../night-1/credentials"
    assert "its own run.credentials_directory" in launch("night-3", shared_credentials, expected_code=2)

    shutil.rmtree(tmp_path / "disk")
    launch("night-2", setting)
    assert "its own run.data_directory" in launch("night-1", setting, weight="np.ones(9)", expected_code=2)
    result = run_pullpush("export", "night-1", "--output", "night-1.safetensors", cwd=tmp_path, expected_code=3)
    assert "another run" in result.stderr


def test_private_key_is_kept_and_a_failed_start_can_be_repeated(tmp_path, launch):
    (key := tmp_path / "keys" / "ca.key").parent.mkdir()
    key.write_bytes(b"private")
    settings = "run.credentials_directory=../keys", "run.data_directory=../disk"
    assert "has ca.key" in launch("run", *settings, expected_code=2)
    assert key.read_bytes() == b"private"
    key.unlink()
    for _ in range(2):
        assert "before it constructed" in launch("run", *settings, weight="1 / 0", expected_code=2)
