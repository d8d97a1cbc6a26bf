"""`init` does not carry a value over to a run that it no longer fits."""

import sys

import numpy as np
import pytest

import pullpush
from pullpush.config import Config
from tests.inspection.commands import run_command

HOSTS = "--servers", "a=127.0.0.1", "--rounds", 3
SCRIPT = (
    "import numpy, pullpush, sys; pullpush.ArrayWorker({'weight': numpy.random.rand(int(sys.argv[1]), 4).astype('f')})"
)


@pytest.fixture
def model(tmp_path):
    pullpush.save_model(tmp_path / "model", {"weight": np.ones((2, 4), np.float32)})
    return tmp_path / "model"


def test_repeated_warm_start_is_compared_with_the_command(tmp_path, model):
    """WRONG-1122"""
    arguments = "init", tmp_path / "run", *HOSTS, "--workers", "a=gpu-1", "--initial-model", model
    run_command(*arguments)
    run_command(*arguments, "--", sys.executable, "-c", SCRIPT, 2)
    with pytest.raises(pullpush.ConfigError, match="other tensors than the script's model"):
        run_command(*arguments, "--", sys.executable, "-c", SCRIPT, 3)


@pytest.mark.parametrize(
    ("host_count", "options", "expected_quorum"), [(10, (), 30), (1, (), 3), (10, ("--quorum", 20), 20)]
)
def test_quorum_of_a_template_keeps_its_share_of_the_fleet(tmp_path, model, host_count, options, expected_quorum):
    """WRONG-1123"""
    fleet = "--workers", "a=gpu-0", "--workers-per-host", 4, "--quorum", 3
    run_command("init", tmp_path / "1", *HOSTS, *fleet, "--initial-model", model)
    hosts = ",".join(f"gpu-{index}" for index in range(host_count))
    template = "--template", tmp_path / "1" / "cluster.toml", "--workers", f"a={hosts}"
    run_command("init", tmp_path / "2", *template, "--initial-model", model, *options)
    assert Config.load(tmp_path / "2" / "cluster.toml").quorum == expected_quorum


def test_chained_templates_do_not_raise_the_quorum(tmp_path, model):
    options = *HOSTS, "--quorum", 14
    for night, host_count in enumerate([20, 19, 20, 21, 20]):
        hosts = ",".join(f"gpu-{index}" for index in range(host_count))
        run_command("init", tmp_path / str(night), *options, "--workers", f"a={hosts}", "--initial-model", model)
        options = "--template", tmp_path / str(night) / "cluster.toml"
    assert Config.load(options[1]).quorum == 14


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="OTHER-1020: only `run` checks the baseline")
def test_template_whose_baseline_is_missing_is_refused(tmp_path, model):
    options = "--initial-model", model
    run_command("init", tmp_path / "1", *HOSTS, "--workers", "a=gpu-0", *options, "--set", "gate.baseline_model=old")
    with pytest.raises(pullpush.ConfigError, match="baseline"):
        run_command("init", tmp_path / "2", "--template", tmp_path / "1" / "cluster.toml", *options)
