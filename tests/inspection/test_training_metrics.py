"""`Worker.log_metrics`, its summary in the records, and the evaluator's own metrics."""

import json
import math
import shlex
import sys

import pytest
import torch
from hypothesis import given
from hypothesis import strategies as st
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray

from pullpush.config import GateSettings
from pullpush.errors import ConfigError
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.gate import judge_round
from pullpush.protocol.training_metrics import MAX_METRIC_COUNT, MetricSummary, summarize_metrics
from pullpush.worker.torch.logged_metrics import LoggedMetrics
from tests.cli.commands import read_rounds, run_pullpush

SITES = ["a"] * 3 + ["b"] * 7
TASK = """
import pullpush, torch
torch.manual_seed(0)
model, inputs = torch.nn.Linear(4, 1), torch.randn(64, 4)
def compute_loss(model, inputs):
    return (model(inputs) - inputs.sum(1, keepdim=True)).square().mean()
"""
SCRIPT = """
optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
with pullpush.Worker(model, optimizer) as worker:
    for batch in worker.iterate([inputs]):
        optimizer.zero_grad()
        (loss := compute_loss(model, batch)).backward()
        optimizer.step()
        worker.log_metrics({"loss": loss, '<b>"$index$': worker.index})
"""
EVALUATOR = """
metrics = lambda model, inputs: {"error": compute_loss(model, inputs), "undefined": float("nan")}
list(pullpush.evaluate_commits(model, inputs, metrics=metrics, lower_is_better=True))
"""


@given(st.lists(st.dictionaries(st.sampled_from(["loss", "other"]), st.floats()), min_size=2, max_size=2))
def test_attackers_that_are_most_of_a_site_add_no_name_and_move_no_value_out_of_the_honest_range(hostile_reports):
    reports = dict(enumerate(hostile_reports)) | {index: {"loss": float(index)} for index in range(2, 10)}
    ((name, summary),) = summarize_metrics(reports, SITES, byzantine_count=2).items()
    assert name == "loss"
    assert all(2 <= value <= 9 for value in (summary.median, *summary.site_medians.values()))


def test_summary_has_each_site_and_a_bounded_number_of_printable_names():
    reports = {index: {"loss": 1.0 if index < 3 else 2.0, "\x1b[2J": 1.0} for index in range(10)}
    assert summarize_metrics(reports, SITES, 2) == {"loss": MetricSummary(2, {"a": 1, "b": 2})}
    reports = {index: {"loss": 1.0} | {f"{index}-{other}": 1.0 for other in range(15)} for index in range(10)}
    names = summarize_metrics(reports, SITES, 0)
    assert len(names) == MAX_METRIC_COUNT
    assert "loss" in names


def test_mean_skips_non_finite_values_and_copies_a_tensor_that_the_loop_reuses():
    metrics, buffer = LoggedMetrics(), torch.zeros(1, dtype=torch.float16)
    for value in [1, 3, math.inf] * 1000:
        metrics.add_values({"loss": buffer.fill_(value), "count": 7, "undefined": math.nan})
    assert metrics.take_means({"a": 1.0, "b": 5.0}, 10) == {"loss": 2, "count": 7, "learning_rate": 0.5}
    assert metrics.take_means({"a": 1.0}, 10) == {}


def test_logging_never_reads_the_device():
    metrics = LoggedMetrics()
    for _ in range(3000):
        metrics.add_values({"loss": torch.ones((), device="meta", requires_grad=True)})
    with pytest.raises(NotImplementedError, match="meta"):
        metrics.take_means({}, 1)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"loss": torch.ones(3)}, r"shape \[3\]"),
        ({"loss": "0.3"}, "type str"),
        ({"x" * 41: 1}, "1 to 40 bytes"),
        ({"a\nb": 1}, "printable"),
        ({str(index): 1 for index in range(16)}, "limit of 15 names"),
    ],
)
def test_bad_metric_is_refused(values, message):
    with pytest.raises(ConfigError, match=message):
        LoggedMetrics().add_values(values)


@pytest.mark.parametrize(
    ("values", "lower_is_better", "expected_state", "expected_best_round"),
    [
        ([900, 1, 1.02], True, "passed", None),
        ([900, 1, 2], True, "rejected", 1),
        ([900, 1, 30], True, "rejected", 1),
        ([0.010, 0.011, 0.011], True, "rejected", 0),
        ([900, 1, None], True, "rejected", 1),
        ([900, 1, 2], False, "rejected", 0),
    ],
)
def test_gate_judges_the_first_metric_in_its_direction(values, lower_is_better, expected_state, expected_best_round):
    fields = {"model_hash": "", "evaluator_started_at": 1, "lower_is_better": lower_is_better}
    series = [Evaluation(round=index, metrics={"x": value, "y": 0}, **fields) for index, value in enumerate(values)]
    verdict = judge_round(series, GateSettings(), 2, 1)
    assert (verdict.state, verdict.best_round) == (expected_state, expected_best_round)
    assert judge_round(series, GateSettings(min_accuracy=0.5), 2, 1).state == "rejected"


def test_metrics_of_a_regression_reach_every_output(tmp_path):
    options = "--workers", 2, "--sites", 2, "--rounds", 4, "--local-steps", 10, "--no-etcd"
    options += "--set", "run.min_local_steps=10"  # The estimated deadline may otherwise shorten a round.
    evaluator = "--evaluator", shlex.join([sys.executable, "-c", TASK + EVALUATOR])
    result = run_pullpush(
        "run", *options, *evaluator, "--output-directory", tmp_path, "--", sys.executable, "-c", TASK + SCRIPT
    )
    assert "learning_rate 0.02" in result.stderr
    losses = [line["metrics"]["loss"]["median"] for line in read_rounds(tmp_path)]
    assert losses[0] > 5 * losses[-1]
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["gate"]["state"], summary["held_out_metrics"]["undefined"]) == ("passed", None)
    assert 'Training    <b>"$index$ 0.5; by site: a 0, b 1\n' in run_pullpush("status", tmp_path).stdout
    assert f"loss {losses[-1]:.4g}" in run_pullpush("log", tmp_path).stdout
    exposition = run_pullpush("metrics", tmp_path).stdout
    assert r'pullpush_site_training_metric{name="<b>\"$index$",site="b"} 1.0' in exposition
    assert 'pullpush_held_out_metric{name="error"}' in exposition
    run_pullpush("report", tmp_path, "--output", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert ("Training loss" in page, "Held-out error" in page, "<b>" in page) == (True, True, False)

    evaluations = map(json.loads, (tmp_path / "evaluations.jsonl").read_text().splitlines())
    best_round = min(evaluations, key=lambda evaluation: evaluation["metrics"]["error"])["round"]
    assert f"round {best_round} " in run_pullpush("export", tmp_path, "--best", "-o", tmp_path / "best").stdout
    run_pullpush("wait", tmp_path, "--tensorboard", tmp_path / "board")
    events = EventAccumulator(str(tmp_path / "board")).Reload().Tensors("training/loss")
    assert [float(make_ndarray(event.tensor_proto)) for event in events] == pytest.approx(losses)
