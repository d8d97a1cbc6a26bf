"""The promotion gate, through the commands. The model is a 2 x 2 matrix, which is right if it is near the identity."""

import contextlib
import json
import shlex
import shutil
import sys
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, GateSettings, RunSettings
from pullpush.errors import RejectedModelError
from tests.cli.commands import run_pullpush, start_pullpush, wait_until
from tests.inspection.commands import read_json, run_command

IDENTITY = np.eye(2, dtype=np.float32)
SWAP = 1 - IDENTITY
HELD_OUT = [(torch.eye(2), torch.arange(2))]
WORKER = """
import sys, numpy, pullpush
with pullpush.ArrayWorker({"weight": numpy.eye(2, dtype="float32")}) as worker:
    while worker.begin_round():
        worker.parameters[:4] = float(sys.argv[1]) * numpy.eye(2).ravel()
        worker.finish_round(1, 0.1)
"""
EVALUATOR = """
import torch, pullpush
list(pullpush.evaluate_commits(torch.nn.Linear(2, 2, bias=False), [(torch.eye(2), torch.arange(2))]))
"""


def evaluate_run(run):
    return pullpush.evaluate_commits(torch.nn.Linear(2, 2, bias=False), HELD_OUT, run)


def train_rounds(cluster, target, round_count=99):
    with pullpush.ArrayWorker({"weight": IDENTITY}, cluster.config.path, index=0) as worker:
        while (current := worker.begin_round()) and current.number <= round_count:
            worker.parameters[:4] = target.ravel()
            worker.finish_round(1, 0.1)


def edit_cluster_file(directory, **tables):
    config = Config.load(directory / "cluster.toml")
    replace(config.document, **tables).save(config.path)


def list_models(directory):
    return {path.stem for path in directory.glob("*.safetensors")} - {"initial"}


@pytest.fixture
def cluster(tmp_path):
    with start_array_cluster(tmp_path / "run", {"weight": IDENTITY}, RunSettings(rounds=3, local_steps=1)) as cluster:
        yield cluster


@pytest.fixture
def operator(cluster, tmp_path):
    """The directory of another machine than the evaluator's."""
    return shutil.copytree(tmp_path / "run", tmp_path / "operator", ignore=shutil.ignore_patterns("data"))


def test_wait_on_another_machine_waits_for_the_final_evaluation_and_rejects_a_regression(cluster, operator, tmp_path):
    evaluations = evaluate_run(cluster.config.path)
    assert next(evaluations).accuracy == 1
    train_rounds(cluster, SWAP)
    with (tmp_path / "log").open("w") as log, start_pullpush("wait", operator, stderr=log) as process:
        wait_until(lambda: "for an evaluation" in (tmp_path / "log").read_text())
        assert not list_models(operator)
        assert [evaluation.accuracy for evaluation in evaluations] == [0]
        assert process.wait(120) == 9
    assert "0.00% in round 3, but it was 100.00%" in (tmp_path / "log").read_text()
    summary = json.loads((operator / "summary.json").read_text())
    assert (summary["gate"]["state"], summary["model_file"]) == ("rejected", "rejected.safetensors")
    assert list_models(operator) == {"rejected", "best"}
    assert read_json("status", operator)["gate"] == summary["gate"]
    run_command("report", operator, "-o", tmp_path / "report.html")
    assert "gate rejects" in (tmp_path / "report.html").read_text()

    run_command("archive", operator, tmp_path / "archive")
    cluster.stop()
    (tmp_path / "run" / "evaluations.jsonl").unlink()
    for source in (tmp_path / "archive", tmp_path / "run"):
        with pytest.raises(RejectedModelError, match="`--round 3` exports it"):
            run_command("export", source, "-o", tmp_path / "model.safetensors")
    assert not list_models(tmp_path)
    for name, round_number in [("rejected", 3), ("best", summary["gate"]["best_round"])]:
        run_command("export", tmp_path / "archive", "--round", round_number, "-o", tmp_path / name)
        assert (tmp_path / name).read_bytes() == (operator / f"{name}.safetensors").read_bytes()
    (tmp_path / "archive" / "evaluations.jsonl").unlink()
    for arguments in [["verify"], ["export", "-o", tmp_path / "model.safetensors"]]:
        with pytest.raises(pullpush.IntegrityError, match=r"evaluations\.jsonl is missing"):
            run_command(*arguments, tmp_path / "archive")


def test_model_is_withheld_until_a_required_evaluator_has_run(cluster, operator):
    train_rounds(cluster, 2 * IDENTITY)
    assert read_json("wait", operator)["gate"]["state"] == "unchecked"
    edit_cluster_file(operator, gate=GateSettings(mode="required", timeout_seconds=0))
    with pytest.raises(RejectedModelError, match="no round has been evaluated"):
        run_command("wait", operator)
    assert list_models(operator) == {"rejected"}
    assert [evaluation.round for evaluation in evaluate_run(cluster.config.path)] == [3]
    assert read_json("wait", operator)["gate"]["state"] == "passed"
    assert list_models(operator) == {"model"}


def test_evaluator_that_fails_before_its_first_result_is_known_on_another_machine(cluster, operator):
    with pytest.raises(pullpush.ConfigError, match="no batch"):
        next(pullpush.evaluate_commits(torch.nn.Linear(2, 2, bias=False), [], cluster.config.path))
    train_rounds(cluster, SWAP)
    edit_cluster_file(operator, gate=GateSettings(timeout_seconds=0))
    with pytest.raises(RejectedModelError, match="no round has been evaluated"):
        run_command("wait", operator)
    edit_cluster_file(operator, gate=GateSettings(mode="off"))
    assert read_json("wait", operator)["model_file"] == "model.safetensors"


def test_overdue_run_is_judged_by_the_round_that_it_exports(cluster, operator):
    train_rounds(cluster, SWAP, round_count=2)
    assert next(evaluate_run(cluster.config.path)).round == 2
    edit_cluster_file(operator, run=replace(cluster.config.run, finish_by=datetime(2020, 1, 1, tzinfo=UTC)))
    with pytest.raises(RejectedModelError, match="in round 2"):
        run_command("wait", operator)
    assert list_models(operator) == {"rejected", "best"}


@pytest.mark.parametrize("round_count", [2, 3], ids=["unfinished", "finished"])
@pytest.mark.parametrize("evaluation", ["passed", "rejected", "below the floor", "incomplete"])
def test_every_export_obeys_the_gate_in_every_state(cluster, tmp_path, round_count, evaluation):
    """WRONG-1021 and WRONG-1022. To `export`, an overdue or failed run is an unfinished one."""
    run, evaluations = tmp_path / "run", evaluate_run(cluster.config.path)
    next(evaluations)
    train_rounds(cluster, 2 * IDENTITY if evaluation == "passed" else SWAP, round_count)
    edit_cluster_file(run, gate=GateSettings(timeout_seconds=0, min_accuracy=0.9))
    if evaluation == "below the floor":  # No model tells equal inputs apart.
        batches = [(torch.ones(2, 2), torch.arange(2))]
        next(pullpush.evaluate_commits(torch.nn.Linear(2, 2, bias=False), batches, run))
    elif evaluation != "incomplete":
        next(evaluations)
    run_command("archive", run, tmp_path / "archive")

    def export_round(source, *options):
        with contextlib.suppress(RejectedModelError):
            return read_json("export", source, "--overwrite", "-o", tmp_path / "model", *options)["round"]

    for source, is_stopped in [(run, False), (tmp_path / "archive", False), (run, True)]:
        if is_stopped:
            cluster.stop()
        if not (is_stopped and evaluation == "passed" and round_count < 3):  # The head of those disks is unknown.
            assert export_round(source) == (round_count if evaluation == "passed" else None)
        assert export_round(source, "--best") == {"passed": round_count, "rejected": 0}.get(evaluation)
        assert export_round(source, "--round", 1) == 1
    if evaluation == "passed":
        with pytest.raises(pullpush.ConfigError, match=r"lacks the run's \[gate\] table"):
            export_round(run / "data" / "replica-0")


def test_second_evaluator_measures_the_best_stretch_of_the_first(tmp_path):
    """WRONG-1024. Alone, it would measure only every fourth round."""
    run, settings = tmp_path / "run", RunSettings(rounds=40, local_steps=1)
    with start_array_cluster(run, {"weight": SWAP}, settings) as cluster:
        edit_cluster_file(run, gate=GateSettings(min_accuracy=0))
        evaluations = evaluate_run(run)
        with pullpush.ArrayWorker({"weight": SWAP}, cluster.config.path, index=0) as worker:
            while current := worker.begin_round():
                next(evaluations)
                worker.parameters[:4] = (IDENTITY if 37 <= current.number <= 39 else SWAP).ravel()
                worker.finish_round(1, 0.1)
        for evaluator in (evaluations, evaluate_run(run)):
            list(evaluator)
            with pytest.raises(RejectedModelError, match=r"but it was 100\.00% in round 3[789]"):
                run_command("wait", run)
            assert list_models(run) == {"rejected", "best"}


def test_evaluator_with_another_class_order_is_refused(cluster):
    """WRONG-1025"""
    with pullpush.ArrayWorker({"weight": IDENTITY}, cluster.config.path, index=0) as worker:
        worker.declare_classes(enumerate(["cat", "dog"]))
        while worker.begin_round():
            worker.finish_round(1, 0.1)
    dataset = torch.utils.data.TensorDataset(*HELD_OUT[0])
    arguments = torch.nn.Linear(2, 2, bias=False), torch.utils.data.DataLoader(dataset), cluster.config.path
    for dataset.classes in (["dog"], ["dog", "cat"], ["cat", "cow"]):
        with pytest.raises(pullpush.ConfigError, match="but for the workers, label index"):
            next(pullpush.evaluate_commits(*arguments))
    assert next(pullpush.evaluate_commits(*arguments, class_names=["cat"])).accuracy == 1


@pytest.mark.parametrize("first_mode", ["auto", "required", "off"])
def test_template_does_not_inherit_an_override_of_the_gate(tmp_path, first_mode):
    """WRONG-1023"""
    pullpush.save_model(model := tmp_path / "model", {"weight": IDENTITY})
    hosts = "--servers", "a=127.0.0.1", "--workers", "a=gpu-1", "--rounds", 3
    run_command("init", tmp_path / "1", *hosts, "--initial-model", model, "--set", f"gate.mode={first_mode}")
    edit_cluster_file(tmp_path / "1", gate=GateSettings(mode="off"))
    run_command("init", tmp_path / "2", "--template", tmp_path / "1" / "cluster.toml", "--initial-model", model)
    assert Config.load(tmp_path / "2" / "cluster.toml").document.gate.mode == first_mode


def test_cold_start_is_compared_with_the_baseline_model(tmp_path):
    run = tmp_path / "run"
    with start_array_cluster(run, {"weight": SWAP}, RunSettings(rounds=1, local_steps=1)) as cluster:
        train_rounds(cluster, SWAP)
        pullpush.save_model(run / "yesterday", {"weight": IDENTITY})
        edit_cluster_file(run, gate=GateSettings(min_accuracy=0, baseline_model="yesterday"))
        list(evaluate_run(run))
        with pytest.raises(RejectedModelError, match=r"baseline_model has 100\.00%"):
            run_command("wait", run)
    assert list_models(run) == {"rejected"}


@pytest.mark.parametrize(
    ("factor", "script", "expected_state"),
    [(2, EVALUATOR, "passed"), (-2, EVALUATOR, "rejected"), (2, "raise SystemExit(1)", "incomplete")],
    ids=["passed", "rejected", "incomplete"],
)
def test_run_waits_for_its_own_evaluator(tmp_path, factor, script, expected_state):
    options = ["--workers", 1, "--rounds", 2, "--local-steps", 1, "--no-etcd", "--output-directory", tmp_path, "--json"]
    options += ["--evaluator", shlex.join([sys.executable, "-c", script]), "--min-accuracy", 0.5, "--pause-seconds", 9]
    expected_code = 0 if expected_state == "passed" else 9
    result = run_pullpush("run", *options, "--", sys.executable, "-c", WORKER, factor, expected_code=expected_code)
    assert json.loads(result.stdout)["gate"]["state"] == expected_state
    assert ("model" in list_models(tmp_path)) == (expected_state == "passed")
    document = Config.load(tmp_path / "cluster.toml").document
    assert (document.gate.min_accuracy, document.run.pause_seconds) == (0.5, 9)
    if expected_state == "incomplete":
        run_pullpush("wait", tmp_path, "--evaluator", shlex.join([sys.executable, "-c", EVALUATOR]))
        assert list_models(tmp_path) == {"model"}


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("min_accuracy = 90", "<= 1"),
        ("margin = nan", "margin"),
        ('mode = "on"', "mode"),
        ("min_acuracy = 0.9", "did you mean `min_accuracy`"),
        ('baseline_model = "s3://models/night"', "is a URL"),
    ],
)
def test_invalid_gate_table_is_refused(tmp_path, line, message):
    source = Path(__file__).parents[1] / "inspection" / "stored_run" / "cluster.toml"
    (tmp_path / "cluster.toml").write_text(f"{source.read_text()}\n[gate]\n{line}\n")
    with pytest.raises(pullpush.ConfigError, match=message):
        Config.load(tmp_path / "cluster.toml")


def test_archive_with_an_invalid_cluster_file_is_exported_unless_that_may_set_the_gate(tmp_path):
    archive = shutil.copytree(Path(__file__).parents[1] / "inspection" / "stored_run", tmp_path / "archive")
    (archive / "cluster.toml").write_text("[run")
    assert read_json("export", archive, "-o", tmp_path / "model.safetensors")["is_final"]
    (archive / "cluster.toml").write_text("[gate")
    with pytest.raises(pullpush.ConfigError, match="not valid TOML"):
        run_command("export", archive, "-o", tmp_path / "model.safetensors")


def test_baseline_model_with_other_shapes_is_refused_before_the_training(tmp_path):
    pullpush.save_model(tmp_path / "baseline", {"weight": np.eye(3, dtype=np.float32)})
    options = ["--workers", 1, "--no-etcd", "--output-directory", tmp_path / "run"]
    options += ["--baseline-model", tmp_path / "baseline"]
    result = run_pullpush("run", *options, "--", sys.executable, "-c", WORKER, 2, expected_code=2)
    assert "[3, 3] where the model has" in result.stderr
