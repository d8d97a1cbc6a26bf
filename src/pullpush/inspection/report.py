"""One self-contained HTML page about a run. It has no script and loads nothing."""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import jinja2

from pullpush.client import Client
from pullpush.errors import ConfigError
from pullpush.files import write_durably
from pullpush.inspection.audits import describe_audit_event
from pullpush.inspection.charts import draw_charts
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.promotion import Gate
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.inspection.summary import summarize_statistics


def write_report(client: Client, files: RunFiles, path: Path, *, overwrite: bool = False) -> dict[str, Any]:
    """Writes the page for the rounds committed so far, and returns their summary.

    Without `overwrite`, raises ConfigError if `path` holds anything but a report of this run.
    """
    if not overwrite and path.exists() and not _is_replaceable(path, client.get_manifest().run_id):
        raise ConfigError(f"{path} exists and is not a report of this run, so it is not replaced; move it")
    sites = client.config.worker_sites if client.config else files.load_worker_sites()
    _, is_head = client.find_last_committed()
    statistics = RunStatistics.select_rounds(client.spool_records(), client.get_timings(), sites)
    gate, head = Gate(client, files), statistics.records[-1]
    notes = [] if is_head else [f"No replica answered, so the run may have rounds after round {head.round}."]
    verdict = gate.read_verdict(head.round)
    if verdict.state == "rejected" or (head.commit.is_final and not verdict.is_accepted):
        notes.append(f"The promotion gate rejects the model: {verdict.reason}.")
    write_durably(path, [render_report(statistics, gate.read_evaluations(statistics.records), notes).encode()])
    return summarize_statistics(statistics)


def render_report(statistics: RunStatistics, evaluations: list[Evaluation], notes: Sequence[str] = ()) -> str:
    """Returns the page. `notes` come before the warnings of `statistics`."""
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters |= {"percent": "{:.1%}".format, "duration": _format_duration}
    environment.filters["describe_audit_event"] = describe_audit_event
    return environment.get_template("report.html.jinja").render(
        statistics=statistics,
        notes=list(notes),
        manifest=statistics.records[0].manifest,
        summary=summarize_statistics(statistics),
        last_commit_time=datetime.fromtimestamp(statistics.records[-1].committed_at, UTC),
        evaluation=evaluations[-1] if evaluations else None,
        charts=draw_charts(statistics, evaluations),
    )


def _is_replaceable(path: Path, run_id: str) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        start = file.read(1024)
    return not start or f"<title>pullpush run {run_id}</title>".encode() in start


def _format_duration(seconds: float | None) -> str:
    if seconds is None:
        return "n/a"
    if seconds < 1:
        return f"{seconds * 1000:.0f} ms"
    return f"{seconds:.1f} s" if seconds < 100 else str(timedelta(seconds=round(seconds)))
