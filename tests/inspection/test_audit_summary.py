"""What the readers make of the audit events in a run's records."""

import msgspec
import pytest
from msgspec.structs import replace

from pullpush.errors import DegradedRunError
from pullpush.inspection.audits import list_audit_rows
from pullpush.inspection.outcome import check_run_outcome
from pullpush.inspection.overview import Overview
from pullpush.inspection.overview_text import format_overview
from pullpush.inspection.report import render_report
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.inspection.summary import summarize_statistics
from pullpush.protocol.audit import AuditEvent
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import RunStatus
from tests.inspection.histories import read_records


def create_statistics(archive, **changes_by_round):
    first, *others = read_records(archive)
    manifest = replace(first.manifest, settings=first.manifest.settings | {"algorithm.rule": "audited"})
    membership = Membership(site_runs=(("a", 6), ("b", 6)), quorum=9, replicas=())
    rounds = [
        replace(record, membership=membership, **changes_by_round.get(f"round_{record.round}", {})) for record in others
    ]
    return RunStatistics([replace(first, manifest=manifest), *rounds], [], [])


def create_events(*entries, detail=""):
    events = (
        AuditEvent(worker=worker, host="gpu", verdict=verdict, rounds=rounds, detail=detail)
        for worker, verdict, rounds in entries
    )
    return {"audit_events": tuple(events)}


def test_pardon_withdraws_a_conviction_and_the_newest_passed_round_counts(archive):
    statistics = create_statistics(
        archive,
        round_4=create_events((1, "convicted", (1,)), (2, "convicted", (2,)), (3, "passed", (1, 2)), detail="<i>\x1b"),
        round_6=create_events((1, "pardoned", ()), (3, "passed", (1,)), (4, "passed", (4,))) | {"revoked": (2,)},
    )
    summary = summarize_statistics(statistics)
    assert (summary["convicted_workers"], summary["verified_rounds"][2:5]) == ([2], [0, 2, 4])
    assert "no spare took over the data of the convicted worker 2" in summary["warnings"]
    rows = dict(list_audit_rows(statistics.audits, head_round=6))
    assert rows["Audits"] == "2 convicted, 1 pardoned, 3 passed"
    assert rows["Verified"] == "2 of 12 workers; median 2 rounds ago, longest 4 (worker 3)"
    assert "worker 2 on gpu convicted (&lt;i&gt; )" in render_report(statistics, [])


def test_shard_without_an_auditor_degrades_the_run_even_if_one_returns(archive):
    summary = summarize_statistics(create_statistics(archive, round_3={"unaudited_workers": (7, 8)}))
    with pytest.raises(DegradedRunError, match="no auditor could replay workers 7, 8"):
        check_run_outcome(summary | {"gate": {"state": "unchecked", "reason": ""}}, archive)


@pytest.mark.parametrize(
    ("round_count", "accused_round", "is_degraded"),
    [(200, 17, True), (200, 100, True), (200, 101, False), (200, 199, False), (12, 2, True), (11, 2, False)],
)
def test_open_accusation_degrades_a_run_only_if_it_lasted_most_rounds(archive, round_count, accused_round, is_degraded):
    """WRONG-1037"""
    first, template, *_, last = create_statistics(archive).records
    changes = {
        accused_round: create_events((1, "repeat", (1,)), (2, "repeat", (1,))),
        accused_round + 1: create_events((1, "replaced", ())),
    }
    changes[round_count] = create_events((1, "replaced", ()), (3, "repeat", (1,)))
    rounds = []
    for number in range(1, round_count + 1):
        record = last if number == round_count else template
        rounds.append(replace(record, commit=replace(record.commit, round=number), **changes.get(number, {})))
    summary = summarize_statistics(RunStatistics([first, *rounds], [], []))
    message = "a replay of workers 2, 3 differed, and no second replay decided why"
    assert summary["degradations"] == ([message] if is_degraded else [])
    assert is_degraded or message in summary["warnings"]


def test_short_run_without_a_passed_audit_has_a_warning(archive):
    summary = summarize_statistics(create_statistics(archive))
    assert (summary["degradations"], summary["warnings"][0]) == (
        [],
        "no worker has passed an audit, so none is verified",
    )


def test_status_names_a_slow_server_with_its_host():
    fields = {field.name: 0 for field in msgspec.structs.fields(RunStatus) if field.required}
    fields |= {"state": "collecting", "leader": "coordinator-0", "revoked": [], "slow_servers": {"aggregator-4": "cut"}}
    overview = Overview(state="collecting", reason="", leader=RunStatus(**fields), server_hosts={"aggregator-4": "b"})
    assert "Slow        aggregator-4 on b is not used: cut" in format_overview(overview)
