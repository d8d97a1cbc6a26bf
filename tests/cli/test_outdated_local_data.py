"""`run` does not commit a round again in a directory that lacks it."""

import json
import shutil
import sys

import pytest

import pullpush
from pullpush.errors import UnavailableError
from tests.cli.commands import run_pullpush

SCRIPT = """
import pathlib, numpy, pullpush
with pullpush.ArrayWorker({"weight": numpy.zeros(300, "float32")}) as worker:
    while current := worker.begin_round():
        if current.number > int(pathlib.Path("last-round").read_text()):
            raise pullpush.ConfigError("the data set is missing")
        worker.tensors["weight"] += numpy.random.rand()
        worker.finish_round(worker.config.run.local_steps, 0.1)
"""


def train_until(directory, last_round, *options, expected_code=2):
    (directory / "last-round").write_text(str(last_round))
    arguments = ["--workers", 1, "--rounds", 8, "--no-etcd", *options, "--", sys.executable, "-c", SCRIPT]
    return run_pullpush("run", *arguments, cwd=directory, expected_code=expected_code).stderr


def test_older_data_directory_is_neither_resumed_nor_read_as_the_head(tmp_path):
    """LOSS-70: the old files under the mount point of a disk that is not mounted."""
    train_until(tmp_path, 2)
    (directory,) = tmp_path.glob("runs/*")
    shutil.copytree(directory / "data", tmp_path / "old")
    train_until(tmp_path, 3)
    shutil.rmtree(directory / "data")
    (tmp_path / "old").rename(directory / "data")
    assert "has committed round 3" in train_until(tmp_path, 8)
    with pullpush.Client(directory / "cluster.toml", timeout_seconds=0) as client:
        with pytest.raises(UnavailableError, match="ends at round 2"):
            client.get_head()
        assert client.export(tmp_path / "model.safetensors", 2).round == 2
    record = json.loads((directory / "launch.json").read_text())
    (directory / "launch.json").write_text(json.dumps(record | {"head_position": None}))
    assert "after round 2" in train_until(tmp_path, 8, expected_code=0)


def test_run_that_went_on_in_a_numbered_copy_is_not_resumed_in_the_original(tmp_path):
    """WRONG-220"""
    train_until(tmp_path, 2)
    (directory,) = tmp_path.glob("runs/*")
    copy = shutil.copytree(directory, f"{directory}-2")
    train_until(tmp_path, 4, "--output-directory", copy)
    assert f"{directory.name}-2 is a copy" in train_until(tmp_path, 8)
    assert "after round 2" in train_until(tmp_path, 8, "--output-directory", directory, expected_code=0)


def test_longer_history_that_precedes_a_resume_is_not_resumed(tmp_path):
    """LOSS-70: a disk returns after `resume` gave up its rounds and a round of the next generation committed."""
    train_until(tmp_path, 3)
    (path,) = tmp_path.glob("runs/*/launch.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"head_position": [1, 2]}))
    assert "has committed round 2" in train_until(tmp_path, 8)
