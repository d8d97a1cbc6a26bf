"""`pullpush demo` with real processes."""

import json
import os

import psutil
import pytest
import safetensors.torch

from pullpush.client import Client
from pullpush.config import Config
from pullpush.demo.tasks import create_task
from tests.cli.commands import is_alive, read_rounds, run_pullpush, start_pullpush, wait_for_stored_round, wait_until

ATTACKED = ["demo", "--sites", 2, "--rounds", 10, "--local-steps", 50, "--byzantine", 0.05, "--no-etcd"]


def test_filter_learns_under_attack_without_etcd_on_the_path(tmp_path):
    environment = os.environ | {"PATH": str(tmp_path)}
    result = run_pullpush(*ATTACKED[:-1], "--auditors", 0, "--json", cwd=tmp_path, env=environment)
    summary = json.loads(result.stdout)
    directory = tmp_path / summary["output_directory"]
    assert not Config.load(directory / "cluster.toml").get_servers("etcd")
    assert summary["attackers"] == [0]
    assert all(0 not in line["contributors"] for line in read_rounds(directory))
    assert "round 10/10  accuracy" in result.stderr
    assert "<html" in (directory / "report.html").read_text()
    task = create_task("mlp", worker_count=20, site_count=2, seed=0)
    model = task.create_model()
    (inputs, labels) = task.held_out
    model.load_state_dict(safetensors.torch.load_file(directory / "model.safetensors"), strict=True)
    assert (model(inputs).argmax(1) == labels).float().mean().item() == pytest.approx(summary["accuracy"], abs=1e-3)
    assert summary["accuracy"] > 0.25  # chance is 0.05


def test_attacker_is_convicted_by_default_and_a_spare_trains_its_shard(tmp_path):
    options = ["--workers", 5, "--sites", 1, "--rounds", 10_000, "--local-steps", 20, "--no-etcd"]
    options += ["--byzantine", 0.2, "--attack", "forged-state", "--output-directory", tmp_path / "run"]
    with (tmp_path / "stderr").open("w") as stderr, start_pullpush("demo", *options, stderr=stderr):
        wait_until(lambda: "Audit: worker 0 on worker-0 convicted" in (tmp_path / "stderr").read_text())
        with Client(tmp_path / "run" / "cluster.toml") as client:
            wait_until(lambda: any(event.host == "spare-0" for event in client.get_head().audit_events))
            audits = client.get_status().audits
    assert (audits.convicted_workers, audits.verified_rounds[0] > 0) == ([0], True)


@pytest.mark.parametrize("attack", ["sign-flip", "scale"])
def test_mean_diverges_under_attack(tmp_path, attack):
    arguments = [*ATTACKED, "--rule", "mean", "--attack", attack, "--output-directory", tmp_path]
    assert "diverged" in run_pullpush(*arguments, expected_code=4).stderr
    assert 0 < len(read_rounds(tmp_path)) < 10
    assert not (tmp_path / "model.safetensors").exists()


def test_killed_fork_is_restarted_and_no_fork_outlives_the_launcher(tmp_path):
    options = ["--task", "cnn", "--workers", 2, "--sites", 1, "--rounds", 10_000, "--local-steps", 20, "--no-etcd"]
    with start_pullpush("demo", *options, "--output-directory", tmp_path) as launcher:
        wait_for_stored_round(tmp_path, 1)
        (fleet,) = [child for child in psutil.Process(launcher.pid).children() if child.children()]
        forks = fleet.children()
        forks[0].kill()
        wait_until(lambda: set(fleet.children()) - set(forks))
        descendants = psutil.Process(launcher.pid).children(recursive=True)
    wait_until(lambda: not any(map(is_alive, descendants)))


def test_unknown_attack_lists_the_known_ones(tmp_path):
    assert "sign-flip, scale" in run_pullpush("demo", "--attack", "flip", expected_code=2, cwd=tmp_path).stderr
    assert not list(tmp_path.iterdir())


def test_revoked_worker_is_not_restarted(tmp_path):
    """OTHER-3"""
    options = ["--workers", 3, "--sites", 1, "--rounds", 10_000, "--local-steps", 20, "--no-etcd"]
    with start_pullpush("demo", *options, "--output-directory", tmp_path):
        wait_for_stored_round(tmp_path, 1)

        def read_logs():
            return "".join(path.read_text() for path in (tmp_path / "logs").glob("*.log"))

        with Client(tmp_path / "cluster.toml") as client:
            client.revoke(2)
            wait_until(lambda: "the operator revoked worker 2" in read_logs())
            wait_for_stored_round(tmp_path, client.get_head().round + 20)
        assert "restarting it" not in read_logs()
