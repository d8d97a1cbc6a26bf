"""Run statistics and the report, on constructed records."""

import html.parser

import pytest
from msgspec.structs import replace

from pullpush.cli.inspect_commands import _format_record
from pullpush.inspection.overview import Overview
from pullpush.inspection.overview_text import format_overview
from pullpush.inspection.report import render_report
from pullpush.inspection.run_statistics import LeftOutWorker, RunStatistics, describe_left_out_workers
from pullpush.inspection.summary import describe_record, summarize_statistics
from pullpush.protocol.membership import Membership
from pullpush.protocol.records import Commit, Manifest, Record, RoundTimings, SealedContribution
from pullpush.protocol.roster import Roster

MARKUP = '<script>alert("x")</script>'


def create_statistics(rounds, sites, refusals=None, timings=()):
    """`rounds` has, for each round of 10 s, the (train_seconds, trust) of each sealed worker."""
    options = {"format_version": 1, "tensors": (), "slice_count": 1, "download_bits": 8, "snapshot_interval": 16}
    records = [
        Record(
            commit=Commit(round=number, attempt="", parent_hash="", model_hash=str(number)),
            config_hash="",
            committed_at=10.0 * number,
            contributors=tuple(worker for worker, (_, trust, *_) in sealed.items() if trust),
            sealed=tuple(SealedContribution(worker, 5, *values) for worker, values in sealed.items()),
            refusals=refusals or {},
            manifest=None if number else Manifest(run_id=MARKUP, settings={"run.rounds": 99}, **options),
        )
        for number, sealed in enumerate([{}, *rounds])
    ]
    return RunStatistics(records, list(timings), sites)


def test_time_is_split_and_a_false_claim_is_bounded():
    phases = dict.fromkeys(("collect_seconds", "weigh_seconds", "reduce_seconds", "commit_seconds"), 1.0)
    timings = RoundTimings(round=1, worker_count=4, sync_seconds=2, discarded_seconds=7, site_bytes={"a": 3}, **phases)
    statistics = create_statistics([{0: (8, 1), 1: (1e7, 0.5), 2: (7, 0)}], list("aabb"), {3: "late"}, [timings])
    summary = summarize_statistics(statistics)
    line = describe_record(statistics.rounds[0])
    assert summary["machine_seconds"] == {"compute": 18, "discarded": 7, "waiting": 15}
    assert summary["utilization"] == 18 / 40
    assert summary["sites"]["a"] == {"workers": 2, "acceptance": 1, "trust": 0.75, "bytes_sent": 3}
    assert summary["sites"]["b"]["acceptance"] == 0
    assert (line["filtered"], line["down_weighted"], line["refused"]) == ([2], {1: 0.5}, {3: "late"})


@pytest.mark.parametrize(("absent_count", "field"), [(1, "warnings"), (2, "warnings"), (3, "degradations")])
def test_site_that_is_absent_from_most_rounds_degrades_the_run(absent_count, field):
    rounds = [{0: (1, 1)}] * absent_count + [{0: (1, 1), 2: (1, 1)}] * (4 - absent_count)
    summary = summarize_statistics(create_statistics(rounds, list("abb")))
    assert summary["absent_rounds"] == {"a": 0, "b": absent_count}
    assert summary[field] == [f"site b was absent from {absent_count} of 4 rounds"]
    assert summary["warnings"] + summary["degradations"] == summary[field]


def test_filtered_site_is_not_absent():
    summary = summarize_statistics(create_statistics([{0: (1, 1), 1: (1, 0)}] * 4, list("ab")))
    assert summary["absent_rounds"] == {"a": 0, "b": 0}
    assert summary["degradations"] == []


@pytest.mark.parametrize(("skipped_count", "field"), [(1, "warnings"), (49, "warnings"), (50, "degradations")])
def test_schedule_that_is_mostly_skipped_degrades_the_run(skipped_count, field):
    statistics = create_statistics([{0: (1, 1)}] * (99 - skipped_count), ["a"])
    head = statistics.records[-1]
    statistics.records[-1] = replace(head, commit=replace(head.commit, schedule_round=99, is_final=True))
    summary = summarize_statistics(statistics)
    assert summary["skipped_rounds"] == skipped_count
    assert summary[field] == [f"{skipped_count} of 99 rounds were skipped for finish_by"]


@pytest.mark.parametrize(("ordered_steps", "expected"), [(3, []), (1, ["finish_by left 23% of the planned steps"])])
def test_run_that_finish_by_left_few_steps_is_degraded(ordered_steps, expected):
    statistics = create_statistics([{0: (1, 1)}] * 30, ["a"])
    statistics.records[0].manifest.settings["run.local_steps"] = 500  # A fixed deadline ends each round after 5.
    for index, record in enumerate(statistics.records[1:], 1):
        statistics.records[index] = replace(record, commit=replace(record.commit, next_local_steps=ordered_steps))
    assert summarize_statistics(statistics)["degradations"] == expected


def test_calibration_round_hides_neither_skipped_rounds_nor_missing_steps():
    """WRONG-1120. The calibration in round 1 took 5 steps."""
    statistics = create_statistics([{0: (1, 1)}] * 90, ["a"])
    statistics.records[0].manifest.settings["run.local_steps"] = 50
    for index, record in enumerate(statistics.records[1:], 1):
        fields = {"next_local_steps": 5, "rebased_layers": () if index == 1 else None, "schedule_round": index + 9}
        statistics.records[index] = replace(record, commit=replace(record.commit, **fields))
    summary = summarize_statistics(statistics)
    assert (summary["skipped_rounds"], summary["degradations"]) == (10, ["finish_by left 9% of the planned steps"])


@pytest.mark.parametrize(("sites", "field"), [("aa", "warnings"), ("ab", "degradations")])
def test_workers_that_the_run_never_admitted_are_reported(sites, field):
    statistics = create_statistics([{0: (1, 1)}], list(sites))
    membership = Membership(site_runs=(("a", 1),), quorum=1, replicas=("replica-0",))
    statistics.records[-1] = replace(statistics.records[-1], membership=membership)
    assert any("never admitted 1 workers" in message for message in summarize_statistics(statistics)[field])


def test_short_rounds_are_reported():
    statistics = create_statistics([{0: (1, 1)}], ["a"])
    statistics.records[0].manifest.settings["run.local_steps"] = 50
    assert summarize_statistics(statistics)["warnings"] == ["contributions had 5 of 50 local steps on average"]


def test_only_a_persistently_left_out_worker_gets_a_warning():
    healthy = dict.fromkeys(range(6), (1, 1))
    rounds = [{0: (1, 1), 1: (1, 0), 2: (1, 0.01), 5: (1, number % 4 == 0)} for number in range(20)]
    assert create_statistics([healthy] * 30 + rounds, list("aaabbb"), {3: "non-finite"}).find_left_out_workers() == [
        LeftOutWorker(1, "a", "filtered"),
        LeftOutWorker(2, "a", "down-weighted"),
        LeftOutWorker(3, "b", "non-finite"),
        LeftOutWorker(4, "b", "absent"),
    ]
    assert create_statistics(rounds + [healthy] * 3, list("aaabbb")).find_left_out_workers() == []
    assert create_statistics(rounds[:4], list("aaabbb")).find_left_out_workers() == []


def test_persistently_down_weighted_workers_get_a_warning():
    rounds = [{0: (1, 0.9), 1: (1, 0.4), 2: (1, 0.6), 3: (1, 0.3 if number > 16 else 1)} for number in range(20)]
    workers = create_statistics(rounds, list("aaaa")).find_left_out_workers()
    assert describe_left_out_workers(workers) == [
        "site a: the model may be losing the data of workers 1, 2 (down-weighted in recent rounds)"
    ]
    healthy = dict.fromkeys(range(4), (1, 1))
    assert create_statistics([healthy] * 100 + rounds, list("aaaa")).find_left_out_workers() == []


@pytest.mark.parametrize("round_count", range(200, 205))
def test_worker_that_loses_many_of_its_rounds_gets_a_warning_after_each(round_count):
    """WRONG-1300"""
    periods = {0: (0, 1, 2, 3, 4), 1: (0,), 2: (0, 1, 3), 3: (0, 1, 2, 3)}
    rounds = [{index: (1, 1) for index in periods if number % 5 in periods[index]} for number in range(round_count)]
    workers = create_statistics(rounds, list("aaaa"), {1: "non-finite", 2: "late"}).find_left_out_workers()
    assert workers == [LeftOutWorker(1, "a", "non-finite"), LeftOutWorker(2, "a", "late")]


def test_worker_is_counted_only_while_it_is_part_of_the_run():
    phases = dict.fromkeys(("collect_seconds", "weigh_seconds", "reduce_seconds", "commit_seconds"), 1.0)
    options = {"sync_seconds": 1, "discarded_seconds": 0, "site_bytes": {}, **phases}
    timings = [RoundTimings(round=number, worker_count=count, **options) for number, count in ((1, 2), (18, 3))]
    statistics = create_statistics([{0: (10, 1), 1: (10, 1)}] + [{0: (10, 1)}] * 19, list("aab"), timings=timings)
    statistics.records[2:] = [replace(record, revoked=(1,)) for record in statistics.records[2:]]
    assert statistics.find_left_out_workers() == []
    assert [(totals.round_count, totals.reasons) for totals in statistics.worker_totals] == [
        (20, {}),
        (1, {"revoked": 19}),
        (3, {"absent": 3}),
    ]
    assert statistics.site_totals["a"]["acceptance"] == 1
    assert statistics.machine_seconds["waiting"] == 30


class Page(html.parser.HTMLParser):
    def __init__(self, text):
        super().__init__()
        self.tags = set()
        self.links = []
        self.text = ""
        self.feed(text)

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.links += [value for name, value in attributes if name in ("src", "href")]

    def handle_data(self, data):
        self.text += data


@pytest.mark.parametrize("round_count", [0, 1, 6])
def test_report_is_self_contained_and_keeps_markup_as_text(tmp_path, round_count):
    statistics = create_statistics([{0: (1, 1)}] * round_count, [MARKUP] * 2, {1: MARKUP})
    page = Page(render_report(statistics, []))
    assert "script" not in page.tags
    assert f"Run {MARKUP}" in page.text
    assert (f"{round_count} {MARKUP}" in page.text) == bool(round_count)
    assert [link[:5] for link in page.links] == ["data:"] * (3 if round_count else 0)


def test_one_claimed_step_count_does_not_degrade_the_run():
    """WRONG-19"""
    statistics = create_statistics([dict.fromkeys(range(10), (1, 1))] * 30, ["a"] * 10)
    records = statistics.records
    records[1:] = [replace(record, commit=replace(record.commit, next_local_steps=4)) for record in records[1:]]
    records[1] = replace(records[1], sealed=(SealedContribution(0, 500, 1, 1), *records[1].sealed[1:]))
    assert summarize_statistics(statistics)["degradations"] == []


@pytest.mark.parametrize(
    ("site_size", "reason", "field"),
    [(1, "non-finite", "warnings"), (2, "non-finite", "degradations"), (1, "late", "degradations")],
)
def test_site_of_at_most_f_faulty_workers_does_not_degrade_the_run(site_size, reason, field):
    """WRONG-19"""
    rounds = [dict.fromkeys(range(site_size, 10), (1, 1))] * 4
    sites = ["b"] * site_size + ["a"] * (10 - site_size)
    statistics = create_statistics(rounds, sites, dict.fromkeys(range(site_size), reason))
    statistics.records[0].manifest.settings["algorithm.byzantine_fraction"] = 0.1
    assert summarize_statistics(statistics)[field] == ["site b was absent from 4 of 4 rounds"]


@pytest.mark.parametrize(
    ("last_workers", "revoked", "field"), [([0], (), "degradations"), ([0, 1], (), "warnings"), ([0], (1,), "warnings")]
)
def test_site_that_is_added_late_and_never_delivers_degrades_the_run(last_workers, revoked, field):
    """WRONG-123"""
    statistics = create_statistics([{0: (1, 1)}] * 5 + [dict.fromkeys(last_workers, (1, 1))], list("ab"))
    for index, record in enumerate(statistics.records):
        site_runs = (("a", 1), ("b", 1)) if index > 4 else (("a", 1),)
        membership = Membership(site_runs=site_runs, quorum=1, replicas=("replica-0",))
        statistics.records[index] = replace(record, membership=membership, revoked=revoked if index == 6 else ())
    assert any("site b was absent" in message for message in summarize_statistics(statistics)[field])


@pytest.mark.parametrize(("site_size", "field"), [(1, "warnings"), (2, "degradations")])
@pytest.mark.parametrize("is_drained", [False, True])
def test_excluded_site_counts_as_absent_and_degrades_the_run_if_it_has_over_f_workers(site_size, field, is_drained):
    """WRONG-1303"""
    rounds = [dict.fromkeys(range(10), (1, 1))] + [dict.fromkeys(range(site_size, 10), (1, 1))] * 3
    statistics = create_statistics(rounds, ["b"] * site_size + ["a"] * (10 - site_size))
    statistics.records[0].manifest.settings["algorithm.byzantine_fraction"] = 0.1
    indices = tuple(range(site_size))
    roster = Roster(listed_hosts=tuple("0123456789"), drained_indices=indices if is_drained else ())
    site_runs = ("b", site_size), ("a", 10 - site_size)
    membership = Membership(site_runs=site_runs, quorum=1, replicas=("replica-0",), roster=roster)
    changes = {"membership": membership, "revoked": () if is_drained else indices}
    statistics.records[2:] = [replace(record, **changes) for record in statistics.records[2:]]
    assert summarize_statistics(statistics)[field] == ["site b was absent from 3 of 4 rounds"]


def test_weight_that_is_lost_in_one_tensor_reaches_the_log_the_status_and_the_report(tmp_path):
    """OTHER-21. Worker 2 has a record of release 0.2.3."""
    statistics = create_statistics([{0: (1, 1, "", 1), 1: (1, 1, "", 0.125), 2: (1, 0.4)}] * 2, list("aab"))
    assert describe_record(statistics.rounds[0])["down_weighted_in_a_tensor"] == {1: 0.125}
    assert _format_record(statistics.rounds[0]).endswith("under half weight: #2; under half weight in a tensor: #1")
    overview = Overview(state="archived", reason="", low_tensor_trusts=statistics.find_low_tensor_trusts())
    assert format_overview(overview).endswith("lowest tensor: #1 12%")
    assert "<td>12.5%" in render_report(statistics, [])
