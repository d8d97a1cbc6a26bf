"""The promotion gate's verdict, on constructed evaluations."""

from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st

from pullpush.config import GateSettings
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.gate import find_ungated_best, judge_round, list_missing_rounds, select_model


def create_series(accuracies, started_at=1.0, **fields):
    """`accuracies` is a list from round 0 on, or a mapping by round."""
    items = accuracies.items() if isinstance(accuracies, dict) else enumerate(accuracies)
    return [
        Evaluation(
            **{"class_accuracies": [accuracy] * 10} | fields,
            round=number,
            model_hash="",
            accuracy=accuracy,
            evaluator_started_at=started_at,
        )
        for number, accuracy in items
    ]


def judge(evaluations, interval=1, **settings):
    return judge_round(evaluations, GateSettings(**settings), max(entry.round for entry in evaluations), interval)


@pytest.mark.parametrize(
    ("accuracies", "expected_state", "expected_best_round"),
    [
        ([0.1, 0.8, 0.9], "passed", None),
        ([0.9, 0.5, 0.88], "passed", None),
        ([0.9, 0.5, 0.879], "rejected", 0),
        ([0.999, 0.002, 0.002], "rejected", 0),
        ([0.1, 0.9, 0.3], "rejected", 1),
        ([0.1, 0.11, 0.12], "rejected", None),
    ],
)
def test_default_settings_reject_a_regression_and_an_untrained_model(accuracies, expected_state, expected_best_round):
    verdict = judge(create_series(accuracies))
    assert (verdict.state, verdict.best_round) == (expected_state, expected_best_round)


def test_default_floor_rejects_a_model_that_always_predicts_the_frequent_class():
    assert "guessing gives 50.00%" in judge(create_series([0.99] * 2, class_accuracies=[1, 0, None])).reason
    assert judge(create_series([0.5, 0.8], class_accuracies=[0.8, 0.7])).state == "passed"
    assert judge(create_series([0.01] * 2, class_accuracies=[0.01] * 1000)).state == "passed"


def test_two_class_model_that_has_not_improved_needs_a_higher_or_a_stated_floor():
    """WRONG-1025"""
    untrained = create_series([0.65, 0.66], class_accuracies=[0.6, 0.7])
    assert "has not improved on round 0" in judge(untrained).reason
    assert judge(untrained, min_accuracy=0.6).state == "passed"
    assert judge(create_series([0.95] * 2, class_accuracies=[0.95] * 2)).state == "passed"


def test_warm_start_without_a_gain_passes_with_three_classes_or_a_baseline():
    assert judge(create_series([0.56] * 2, class_accuracies=[0.56] * 3)).state == "passed"
    series = create_series([0.8] * 2, class_accuracies=[0.8, 0.7], baseline_model="old", baseline_accuracy=0.8)
    assert judge(series, baseline_model="old").state == "passed"


def test_two_metrics_give_a_best_round_only_if_they_agree():
    fields = {"model_hash": "", "evaluator_started_at": 0.5}
    other = [Evaluation(round=index, metrics={"top1": value}, **fields) for index, value in enumerate([1, 0.99, 0.99])]
    evaluations = [*other, *create_series([0.1, 0.96, 0.95])]
    _, verdict = select_model(evaluations, GateSettings(), 2, 1, use_best=True)
    assert verdict.reason.endswith("round 0 by the top1 and round 1 by the accuracy") and not verdict.is_accepted
    assert judge([*other, *create_series([0.1, 0.96, 0.5])]).best_round is None
    assert judge(other, min_accuracy=0.9).state == "rejected"
    assert judge(evaluations, min_accuracy=0.9).state == "passed"


def test_margin_of_a_metric_follows_each_reference_and_not_round_0():
    """WRONG-1020"""
    fields = {"model_hash": "", "evaluator_started_at": 1, "lower_is_better": True}
    fields |= {"baseline_model": "old", "baseline_accuracy": 1.05}
    series = [Evaluation(round=index, metrics={"mse": value}, **fields) for index, value in enumerate([1e4, 101, 101])]
    assert judge(series).state == "passed"
    assert "baseline_model has 1.05" in judge(series, baseline_model="old").reason
    assert judge(series, baseline_model="old", absolute_margin=100).state == "passed"


def test_best_round_is_from_a_complete_series_and_reaches_the_floor():
    """WRONG-1022"""
    evaluations = [*create_series([0.1, 0.8, 0.5], 1.0), *create_series([0.1], 2.0)]
    for min_accuracy, expected_state in [(None, "passed"), (0.9, "rejected")]:
        number, verdict = select_model(evaluations, GateSettings(min_accuracy=min_accuracy), 2, 1, use_best=True)
        assert (number, verdict.state) == (1, expected_state)
    assert select_model(evaluations[3:], GateSettings(), 2, 1, use_best=True)[1].state == "incomplete"
    assert find_ungated_best(evaluations, 2).round == 1


def test_min_accuracy_replaces_the_default_floor():
    assert judge(create_series([0.1, 0.12]), min_accuracy=0.12).state == "passed"
    assert "gate.min_accuracy = 0.9" in judge(create_series([0.1, 0.89]), min_accuracy=0.9).reason


def test_model_is_compared_with_the_baseline_which_must_be_measured():
    series = create_series([0.1, 0.8], baseline_model="old", baseline_accuracy=0.9)
    verdict = judge(series, baseline_model="old")
    assert (verdict.state, verdict.best_round) == ("rejected", None)
    assert judge(series, baseline_model="old", margin=0.1).state == judge(series).state == "passed"
    assert judge(series, baseline_model="new", margin=0.1).state == "incomplete"
    assert judge(create_series([0.1, 0.8]), baseline_model="old").state == "incomplete"


def test_one_lucky_evaluation_is_no_peak_but_round_0_is():
    accuracies = [0.1] + [0.8] * 100
    accuracies[50] = 0.9
    assert judge(create_series(accuracies), interval=10).state == "passed"
    assert judge(create_series([0.9, *accuracies[1:]]), interval=10).state == "rejected"


@pytest.mark.parametrize("accuracies", [{5: 0.9, 10: 0.9}, {0: 0.1, 10: 0.3}])
def test_gap_that_could_hide_the_best_model_is_incomplete(accuracies):
    assert judge(create_series(accuracies), interval=5).state == "incomplete"


def test_newest_complete_evaluator_decides_by_its_own_values():
    rejecting, passing = create_series([0.9, 0.5], 1.0), create_series([0.5, 0.6], 2.0)
    assert judge([*passing, *rejecting]).state == "passed"
    assert judge([*rejecting, passing[0]]).state == "rejected"
    assert judge([rejecting[0], passing[1]]).state == "incomplete"


def test_evaluator_with_another_metric_does_not_supersede_a_rejection():
    """WRONG-1101"""
    for started_at in (0.5, 2.0):
        norms = create_series([0, 0], started_at, metrics={"weight_norm": 1}, class_accuracies=[])
        assert judge([*create_series([0.9, 0.5]), *norms]).state == "rejected"


@given(st.sets(st.integers(0, 200)), st.integers(0, 200), st.integers(1, 30))
def test_evaluating_the_missing_rounds_leaves_no_gap(evaluated_rounds, last_round, interval):
    missing_rounds = list_missing_rounds(evaluated_rounds, last_round, interval)
    rounds = sorted(number for number in evaluated_rounds.union(missing_rounds) if number <= last_round)
    assert (rounds[0], rounds[-1]) == (0, last_round)
    assert all(later - earlier <= interval for earlier, later in pairwise(rounds))
    assert len(missing_rounds) <= last_round / interval + 2
