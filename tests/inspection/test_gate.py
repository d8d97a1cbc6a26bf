"""The promotion gate's decisions, and the evaluator on a stored run."""

import json
import math

import numpy as np
import pytest
import torch
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import asdict, replace

import pullpush
from harness.torch_training import create_batches
from pullpush.config import Config, GateSettings
from pullpush.errors import ConfigError, RejectedModelError
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.gate import judge_evaluations, list_missing_rounds
from pullpush.inspection.outcome import check_run_outcome
from pullpush.inspection.run_files import RunFiles
from tests.inspection.commands import read_json, run_command
from tests.inspection.create_stored_run import create_model

LOSS = {"metric": "loss", "lower_is_better": True}


def create_series(values, **fields):
    values = values if isinstance(values, dict) else dict(enumerate(values))
    fields = {"model_hash": "", "is_backfilled": True} | fields
    return [Evaluation(round=number, value=value, **fields) for number, value in values.items()]


def judge_series(evaluations, settings=None, **changes):
    arguments = {"head_round": 2, "is_final": True, "planned_round_count": 2}
    arguments |= {"has_evaluator_started": True, "is_evaluator_running": True}
    return judge_evaluations(evaluations, settings or GateSettings(), **arguments | changes)


@pytest.mark.parametrize(
    ("values", "fields", "expected_state", "expected_best_round"),
    [
        ([0.902, 0.3, 0.007], {}, "regressed", 0),
        ([0.1, 0.9, 0.87], {}, "regressed", 1),
        ([0.1, 0.9, 0.88], {}, "passed", 1),
        ([0.9, 0.1, 0.9], {}, "passed", 2),
        ([2.0, 1.0, 0.5], LOSS, "passed", 2),
        ([2.0, 0.5, 1.0], LOSS, "regressed", 1),
        ([2e-4, 1e-4, 1.1e-4], LOSS, "regressed", 1),
        ([2.0, 1.0, 1.04], LOSS, "passed", 1),
        ([0.1, 1.0, 0.96], {"metric": "recall"}, "regressed", 1),
        ([-1.0, -2.0, -1.99], LOSS, "passed", 1),
        ([2.0, 1.0, None], LOSS, "regressed", 1),
        ([None, None, None], LOSS, "regressed", 2),
        ([None, 1.0, 0.5], LOSS, "passed", 2),
    ],
)
def test_final_model_is_compared_with_the_best(values, fields, expected_state, expected_best_round):
    verdict = judge_series(create_series(values, **fields))
    assert (verdict.state, verdict.best_round) == (expected_state, expected_best_round)


def test_noise_of_many_evaluations_is_no_regression_but_a_lasting_fall_is():
    def judge_values(values):
        series = [replace(entry, site_values={"a": entry.value}) for entry in create_series(values)]
        return judge_series(series, GateSettings(site_margin=0.02), head_round=1900, planned_round_count=1900).state

    values = np.random.default_rng(0).normal(0.88, 0.01, 1900).tolist()
    assert max(values) > 0.91
    assert judge_values([*values, 0.88]) == "passed"
    assert judge_values([*values, 0.85]) == "regressed"
    assert judge_values([0.92, *values[1:], 0.88]) == "regressed"
    assert judge_values([*values[:500], *[0.92] * 30, *values[530:], 0.88]) == "regressed"


def test_gaps_that_the_first_release_left_reject_only_a_regression_or_a_required_gate(archive, tmp_path):
    path = archive / "evaluations.jsonl"
    lines = path.read_text().splitlines(keepends=True)
    for kept_lines in (lines[4:], lines[2:4]):
        path.write_text("".join(kept_lines))
        assert read_json("export", archive, "-o", tmp_path / "final")["round"] == 6
    path.write_text(lines[4] + json.dumps(json.loads(lines[6]) | {"accuracy": 0.5}))
    with pytest.raises(RejectedModelError, match=r"50.00% in round 6"):
        run_command("export", archive, "-o", tmp_path / "final")
    series = create_series({2: 0.9}, is_backfilled=False)
    assert judge_series(series, GateSettings(mode="required")).state == "incomplete"


def test_settings_change_the_margin_or_the_mode():
    series = create_series([0.1, 0.9, 0.8])
    assert judge_series(series, GateSettings(margin=0.15)).state == "passed"
    assert judge_series(series, GateSettings(mode="off")).state == "unchecked"
    assert judge_series([], has_evaluator_started=False).state == "unchecked"
    assert judge_series([], GateSettings(mode="required"), has_evaluator_started=False).state == "incomplete"


@pytest.mark.parametrize("values", [{}, {0: 0.1, 1: 0.9}, {1: 0.9, 2: 0.9}, {0: 0.1, 2: 0.3}])
def test_missing_evaluation_never_passes(values):
    assert judge_series(create_series(values)).state == "incomplete"


def test_every_metric_must_pass():
    accuracies = create_series([0.1, 0.5, 0.9])
    assert judge_series(accuracies + create_series([2.0, 1.0, 3.0], **LOSS)).state == "regressed"
    assert judge_series(accuracies + create_series([2.0, 1.0], **LOSS)).state == "incomplete"


def test_site_is_compared_with_models_that_are_as_good_overall():
    def judge_sites(values, site_values):
        series = zip(create_series(values), site_values, strict=True)
        return judge_series([replace(evaluation, site_values={"b": value}) for evaluation, value in series])

    assert "on site b is 60.00% in round 2, but was 90.00%" in judge_sites([0.9, 0.9, 0.9], [0.9, 0.7, 0.6]).reason
    assert judge_sites([0.1, 0.8, 0.9], [0.99, 0.8, 0.8]).state == "passed"


def test_running_run_alerts_on_a_regression_and_on_a_dead_or_lagging_evaluator():
    running = {"head_round": 30, "is_final": False, "planned_round_count": 100}
    assert judge_series(create_series({0: 0.9, 25: 0.9}), **running).state == "passing"
    assert judge_series(create_series({0: 0.9, 25: 0.5}), **running).state == "regressed"
    assert "lags" in judge_series(create_series({0: 0.9, 5: 0.9}), **running).reason
    verdict = judge_series(create_series({0: 0.9, 25: 0.9}), **running, is_evaluator_running=False)
    assert (verdict.state, "is not running" in verdict.reason) == ("incomplete", True)


def test_overdue_run_whose_evaluator_died_is_rejected(tmp_path):
    running = {"head_round": 30, "is_final": False, "planned_round_count": 100, "is_evaluator_running": False}
    verdict = judge_series(create_series({0: 0.9}), **running)
    with pytest.raises(RejectedModelError, match="is not running"):
        check_run_outcome({"is_final": False, "rounds": 30, "gate": asdict(verdict)}, tmp_path)


@given(st.sets(st.integers(0, 60)), st.integers(0, 50), st.integers(1, 9))
def test_evaluating_the_missing_rounds_leaves_none_missing(evaluated_rounds, head_round, interval):
    rounds = evaluated_rounds.union(list_missing_rounds(evaluated_rounds, head_round, interval))
    assert list_missing_rounds(rounds, head_round, interval) == []
    assert {0, head_round} <= rounds
    assert all(rounds.intersection(range(first, first + interval)) for first in range(head_round))


def compute_loss(model, loader):
    return sum(torch.nn.functional.cross_entropy(model(inputs), labels) for inputs, labels in loader)


def shift_labels(batches):
    return [(inputs, (labels + 1) % 4) for inputs, labels in batches]


def test_late_evaluator_goes_back_to_round_0_and_export_rejects_the_final_model(archive, tmp_path):
    (archive / "evaluations.jsonl").unlink()
    loader = shift_labels(create_batches(5))
    (evaluation,) = pullpush.evaluate_commits(
        create_model(), loader, archive, metric=compute_loss, lower_is_better=True
    )
    assert [json.loads(line)["round"] for line in (archive / "evaluations.jsonl").read_text().splitlines()] == list(
        range(7)
    )
    assert (evaluation.round, evaluation.metric, evaluation.accuracy) == (6, "compute_loss", None)
    with pytest.raises(RejectedModelError, match=r"compute_loss is .* in round 6, but was .* in round 1"):
        run_command("export", archive, "-o", tmp_path / "final")
    assert read_json("export", archive, "--best", "-o", tmp_path / "best")["round"] == 1
    assert read_json("export", archive, "--round", 6, "-o", tmp_path / "final")["round"] == 6
    metrics = run_command("metrics", archive)
    for expected in ('gate_state{state="regressed"} 1', "best_round 1", 'evaluation{metric="compute_loss"}'):
        assert f"pullpush_{expected}" in metrics
    run_command("report", archive, "-o", tmp_path / "report.html")
    assert "Promotion gate: compute_loss is" in (tmp_path / "report.html").read_text()
    config = Config.load(archive / "cluster.toml")
    replace(config.document, gate=GateSettings(mode="off")).save(config.path)
    assert read_json("export", archive, "-o", tmp_path / "final")["round"] == 6


def test_restarted_evaluator_keeps_its_history_unless_its_data_changed(archive):
    path = archive / "evaluations.jsonl"
    path.unlink()
    loader = create_batches(5)
    list(pullpush.evaluate_commits(create_model(), loader, archive))
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:3]))
    assert read_json("status", archive)["gate"]["state"] == "incomplete"
    list(pullpush.evaluate_commits(create_model(), loader, archive))
    assert [json.loads(line)["round"] for line in path.read_text().splitlines()] == list(range(7))
    assert read_json("status", archive)["gate"]["state"] == "passed"

    noisy_loader = [(inputs, torch.where(labels == 0, 1, labels)) for inputs, labels in loader]
    (evaluation,) = pullpush.evaluate_commits(create_model(), noisy_loader, archive)
    assert evaluation.accuracy < 0.85
    assert read_json("status", archive)["gate"]["state"] == "passed"


def test_accuracy_per_site(archive):
    loaders = {"a": create_batches(5), "b": shift_labels(create_batches(5))[:1]}
    (evaluation,) = pullpush.evaluate_commits(create_model(), loaders, archive)
    assert evaluation.site_values["a"] > 0.9 > 0.1 > evaluation.site_values["b"]
    batch_count = len(loaders["a"])
    expected = (batch_count * evaluation.site_values["a"] + evaluation.site_values["b"]) / (batch_count + 1)
    assert evaluation.accuracy == pytest.approx(expected)
    assert f"site b {evaluation.site_values['b']:.2%}" in run_command("status", archive)
    assert 'pullpush_site_evaluation{metric="accuracy",site="a"}' in run_command("metrics", archive)


def test_metric_that_is_not_finite_is_rejected(archive, tmp_path):
    list(pullpush.evaluate_commits(create_model(), [], archive, metric=lambda *_: math.nan, lower_is_better=False))
    with pytest.raises(RejectedModelError, match="is not finite in round 6"):
        run_command("export", archive, "-o", tmp_path / "final")


def test_evaluator_that_recorded_nothing_is_remembered_by_an_archive(archive, tmp_path):
    files = RunFiles.locate(archive)
    files.evaluations_file.unlink()
    with files.attach_evaluator():
        assert files.is_evaluator_running()
    assert not files.is_evaluator_running()
    run_command("archive", archive, tmp_path / "copy")
    with pytest.raises(RejectedModelError, match="no round has been evaluated"):
        run_command("export", tmp_path / "copy", "-o", tmp_path / "final")


@pytest.mark.parametrize(
    ("loader", "options", "expected_text"),
    [
        ([], {"metric": compute_loss}, "`lower_is_better` together"),
        ({}, {}, "empty mapping"),
        ([(torch.zeros(2, 8), torch.tensor([0, 4]))], {}, "class index below 4"),
        ([(torch.zeros(2, 8), torch.zeros(2, 4))], {}, "pass `metric`"),
    ],
)
def test_bad_arguments_name_their_cause(archive, loader, options, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        next(pullpush.evaluate_commits(create_model(), loader, archive, **options))
