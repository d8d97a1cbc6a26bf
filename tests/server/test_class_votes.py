"""Workers compare the label indices of their classes."""

import msgspec
import pytest

from pullpush.protocol.class_list import MAX_CLASS_COUNT, MAX_CLASS_LIST_BYTES, MAX_NAME_BYTES, ClassList
from pullpush.protocol.messages import WorkerReport
from pullpush.server.coordinator.class_votes import ClassVotes


def judge_lists(lists, byzantine_count=0):
    """Takes names in label order, with None for an absent class. Returns the conflicts by worker."""
    votes = ClassVotes()
    for worker, names in enumerate(lists):
        votes.add_list(worker, ClassList.from_entries(entry for entry in enumerate(names) if entry[1] is not None))
    conflicts = {worker: votes.judge_new_list(worker, byzantine_count) for worker in range(len(lists))}
    return {worker: conflict for worker, conflict in conflicts.items() if conflict}


def test_minority_gets_its_first_difference():
    assert judge_lists(["abcd"] * 3 + ["acd"]) == {
        3: "label index 1 is the class 'c', but 3 other workers disagree, most often with 'b'"
    }


def test_all_stop_if_no_list_has_a_majority():
    assert judge_lists(["ab", "ba"]).keys() == {0, 1}
    assert judge_lists(["abc", "bca", "cab"]).keys() == {0, 1, 2}


def test_absent_classes_are_accepted_if_the_others_keep_their_indices():
    assert judge_lists(["abcd", "abc", ["a", None, "c"], [None, None, None, "d"]]) == {}


def test_one_name_under_two_indices_is_a_conflict():
    assert judge_lists([["a", "b"], ["a", "b"], ["a", None, "b"]]) == {
        2: "the class 'b' has the label index 2, but 2 other workers disagree, most often with 1"
    }


def test_repeated_name_is_accepted():
    assert judge_lists([["crane", "fox", "crane"]] * 2) == {}


def test_f_workers_stop_nobody_even_if_they_outnumber_the_holders_of_a_class():
    honest = [["a", "b"], *[["a"]] * 17]
    assert judge_lists([*honest, *[["x", "y"]] * 2], byzantine_count=2).keys() == {18, 19}


def test_disconnected_worker_has_no_vote():
    votes = ClassVotes()
    for worker, name in enumerate("abb"):
        votes.add_list(worker, ClassList.from_entries([(0, name)]))
    votes.remove_list(1)
    votes.remove_list(2)
    assert votes.judge_new_list(0, 0) is None


@pytest.mark.parametrize(
    "names", [[f"{index:05}" for index in range(MAX_CLASS_COUNT + 2)], ["a", "b" * (MAX_NAME_BYTES + 1)]]
)
def test_difference_beyond_the_limits_is_found(names):
    assert judge_lists([names] * 3) == {}
    assert "not exactly those of 2 other workers" in judge_lists([names, names, [*names[:-1], "c" * 200]])[2]


def test_largest_list_fits_a_report_and_any_file_name_is_text():
    entries = [(2**62 + index, f"{index:0{MAX_NAME_BYTES}}") for index in range(2 * MAX_CLASS_COUNT)]
    report = WorkerReport("classes", 0, classes=ClassList.from_entries([(0, "\udcff\n"), *entries]))
    assert len(encoded := msgspec.msgpack.encode(report)) <= MAX_CLASS_LIST_BYTES
    assert msgspec.msgpack.decode(encoded, type=WorkerReport) == report


@pytest.mark.xfail(strict=True, reason="WRONG-1063: a hostile worker that contradicts an honest one sends these lists")
def test_two_holders_that_exchange_their_classes_are_stopped():
    assert judge_lists(["ab", "ab", "abcd", "abdc"], byzantine_count=1)
