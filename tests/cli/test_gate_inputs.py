"""The gate judges only with intact evaluations and the run's own settings, and waits for them through an outage."""

import pytest

from harness.clusters import start_array_cluster
from pullpush import Client
from pullpush.config import GateSettings, RunSettings
from pullpush.errors import ConfigError, IntegrityError, RejectedModelError, UnavailableError
from pullpush.inspection.promotion import Gate
from pullpush.inspection.run_files import RunFiles
from tests.cli.test_promotion_gate import IDENTITY, SWAP, edit_cluster_file, evaluate_run, train_rounds
from tests.inspection.commands import run_command


@pytest.fixture
def cluster(tmp_path):
    with start_array_cluster(tmp_path / "run", {"weight": IDENTITY}, RunSettings(rounds=3, local_steps=1)) as cluster:
        yield cluster


def test_damaged_evaluation_of_an_archive_is_reported_and_repaired(cluster, tmp_path):
    """WRONG-1304"""
    train_rounds(cluster, SWAP)
    list(evaluate_run(cluster.config.path))
    archive, export = tmp_path / "archive", ("export", "-o", tmp_path / "model.safetensors")
    run_command("archive", cluster.config.path, archive)
    content = (path := archive / "evaluations.jsonl").read_bytes()
    assert b'"accuracy":0.0' in content
    path.write_bytes(content.replace(b'"accuracy":0.0', b'"accuracy":1.0'))
    for arguments in (["verify"], export):
        with pytest.raises(IntegrityError, match=r"evaluations\.jsonl is damaged"):
            run_command(*arguments, archive)
    run_command("archive", cluster.config.path, archive)
    assert sorted(path.read_bytes().splitlines()) == sorted(content.splitlines())
    with pytest.raises(RejectedModelError):
        run_command(*export, archive)


def test_archive_of_one_replica_does_not_pass_the_gate_without_its_settings(cluster, tmp_path):
    """WRONG-1305"""
    edit_cluster_file(tmp_path / "run", gate=GateSettings(min_accuracy=0.5))
    train_rounds(cluster, 2 * IDENTITY)
    list(evaluate_run(cluster.config.path))
    cluster.stop()
    directories = [path.parent for path in tmp_path.glob("run/data/*/evaluations.jsonl")]
    complete = (path for path in directories if b'"round":3' in (path / "evaluations.jsonl").read_bytes())
    replica = next(path for path in complete if (path / "rounds/00000003.record").exists())
    run_command("archive", replica, tmp_path / "archive")
    for source in (replica, tmp_path / "archive"):
        with pytest.raises(ConfigError, match=r"lacks the run's \[gate\] table.*--round 3"):
            run_command("export", source, "-o", tmp_path / "model.safetensors")


def test_verdict_is_awaited_through_an_outage(cluster, monkeypatch):
    """OTHER-1300"""
    train_rounds(cluster, 2 * IDENTITY)
    list(evaluate_run(cluster.config.path))
    with Client(cluster.config.path) as client:
        read_lines, states = client.read_evaluation_lines, [False, True, True]

        def read_or_fail():
            if states:
                raise UnavailableError("no majority")
            return read_lines()

        monkeypatch.setattr(client, "read_evaluation_lines", read_or_fail)
        gate = Gate(client, RunFiles.locate(cluster.config.path))
        assert gate.wait_for_verdict(client.get_head(), states.pop)[1].state == "passed"
