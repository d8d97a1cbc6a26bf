"""The commands that inspect or operate a live or finished run. Each imports what it needs, to start quickly."""

import contextlib
import re
import sys
from collections import deque
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from pullpush.cli.options import AsJson, create_path_option, print_result
from pullpush.config import CLUSTER_FILE_NAME
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.paths import parse_path

if TYPE_CHECKING:
    from pullpush.client import Client
    from pullpush.inspection.run_files import RunFiles
    from pullpush.protocol.records import Record
    from pullpush.storage.remote_files import Location

RunPath = Annotated[
    Path,
    typer.Argument(metavar="RUN", parser=parse_path, help="A cluster file, a run's output directory or an archive."),
]
RunLocation = Annotated[
    str, typer.Argument(metavar="RUN", help="A cluster file, a run's output directory, or an archive or its URL.")
]
Output = Annotated[Path, create_path_option("The file to write.", "--output", "-o")]
Overwrite = Annotated[bool, typer.Option("--overwrite", help="Replace the file, whatever it holds.")]
WorkerTargets = Annotated[list[str], typer.Argument(metavar="INDEX|HOST...", help="Worker indices or hosts.")]
_DEFAULT_RUN = Path(CLUSTER_FILE_NAME)


def status(run: RunPath = _DEFAULT_RUN, as_json: AsJson = False) -> None:
    """Show the round, the estimated finish and what the run is waiting for."""
    from pullpush.inspection.overview import read_overview
    from pullpush.inspection.overview_text import format_overview
    from pullpush.inspection.promotion import Gate

    with _open_run(run, timeout_seconds=5) as (client, files):
        overview, _ = read_overview(client, files)
        if overview.state in ("finished", "failed", "archived") and overview.round is not None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                overview.gate = Gate(client, files).read_verdict(overview.round)
    print_result(as_json, overview, format_overview(overview))


def log(
    run: RunPath = _DEFAULT_RUN,
    first: Annotated[int, typer.Option(min=0, help="The first round to print.")] = 1,
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Wait for new commits until the run ends.")] = False,
    as_json: AsJson = False,
) -> None:
    """Print one line per commit, with the workers that were filtered, down-weighted, refused or audited."""
    from pullpush.inspection.summary import describe_record

    with _open_run(run) as (client, _):
        for record in client.follow_commits(first) if follow else client.iterate_committed_records(first):
            print_result(as_json, describe_record(record), _format_record(record))


def export(
    run: RunLocation = CLUSTER_FILE_NAME,
    output: Annotated[
        str, typer.Option("--output", "-o", metavar="PATH|URL", help="The file to write.")
    ] = "model.safetensors",
    round_number: Annotated[int | None, typer.Option("--round", min=0, help="By default the newest.")] = None,
    best: Annotated[bool, typer.Option("--best", help="The round with the best evaluation.")] = False,
    average: Annotated[int | None, typer.Option(min=1, help="The mean of this many models, up to that round.")] = None,
    overwrite: Overwrite = False,
    as_json: AsJson = False,
) -> None:
    """Write a committed model as safetensors, after checking its hash. Without --round, the gate must accept it.

    Without `--overwrite`, it replaces only an unchanged export of the same run that is not newer. The gate does not
    evaluate the result of `--average`.
    """
    from pullpush.inspection.promotion import Gate
    from pullpush.storage.remote_files import parse_location

    location = parse_location(output)
    with _open_run(run) as (client, files), _explain_write_errors(location):
        if best and round_number is not None:
            raise ConfigError("give --best or --round, not both")
        if round_number is None:
            round_number = Gate(client, files).select_export(use_best=best)
        if average:
            record = client.export_average(location, average, round_number, overwrite=overwrite)
        else:
            record = client.export(location, round_number, overwrite=overwrite)
    if average:  # An average is not a committed model, so it has no model hash.
        first = record.round + 1 - average
        fields = {"first_round": first, "round": record.round, "path": str(location)}
        return print_result(as_json, fields, f"Exported the mean of rounds {first} to {record.round} to {location}")
    _print_commit(as_json, record, f"Exported round {record.round} to {location}", path=str(location))


def verify(
    run: RunLocation = CLUSTER_FILE_NAME,
    last_round: Annotated[
        int | None, typer.Option(min=0, help="The expected last round. Completes an archive without an index.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Replay every round, and check the chain, the quorum, the stored files and the model hashes.

    It exits with 5 at the first defect.
    """
    from rich.console import Console
    from rich.progress import track

    console = Console(stderr=True)
    with _open_run(run) as (client, _):
        total = client.get_manifest().settings.get("run.rounds", 0) + 1
        is_quiet = not console.is_terminal
        records = track(
            client.verify(last_round), "Verifying", total, console=console, transient=True, disable=is_quiet
        )
        (record,) = deque(records, maxlen=1)
        source, archive = client.find_external_source(), client.get_used_archive()
    fields = {"source": source} if source else {}
    location = "on the servers" if source == "servers" else f"in {source}"
    remark = f" {location}, since {run} does not store them" if source else ""
    if archive:
        fields["archive"] = archive
        remark += f", with the deleted rounds from {archive}"
    _print_commit(as_json, record, f"Verified rounds 0 to {record.round}{remark}", **fields)


def archive(
    run: RunLocation,
    directory: Annotated[str, typer.Argument(metavar="DIRECTORY|URL", help="A new or an existing archive.")],
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Copy each new round until the run ends.")] = False,
    keep_rounds: Annotated[
        int | None, typer.Option(min=1, help="Delete verified rounds from the replicas, except this many at the end.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Copy every committed round to a directory or a URL, from which it can be read with no server up.

    Repeat it to add new rounds, to repair damaged files, or after an interruption. `--follow` waits through outages,
    and after its first pass the archive is valid whenever you interrupt it.

    With `--keep-rounds`, the archive has the only copy of the deleted rounds. The replicas keep round 0, every record,
    and what restarts and audits need. `check` still estimates the disk space for every round.
    """
    from pullpush.inspection.promotion import Gate
    from pullpush.storage.remote_files import parse_location

    location = parse_location(directory)
    with _open_run(run) as (client, files), _explain_write_errors(location):
        wait = Gate(client, files).wait_for_verdict
        record = client.archive(location, follow=follow, keep_rounds=keep_rounds, wait_for_evaluations=wait)
    _print_commit(as_json, record, f"Archived rounds 0 to {record.round} in {location}", path=str(location))


def revoke(run: RunPath, workers: WorkerTargets, as_json: AsJson = False) -> None:
    """Refuse these workers' whole hosts for the rest of the run, and in the runs made from its cluster file."""
    from pullpush.inspection.overview_text import format_hosts

    with _open_run(run) as (client, _):
        hosts = client.revoke(*_parse_targets(workers))
    indices = sorted(index for indices in hosts.values() for index in indices)
    print_result(as_json, {"revoked": indices, "hosts": hosts}, f"Revoked: {format_hosts(hosts)}")


def pardon(
    run: RunPath,
    workers: Annotated[list[int], typer.Argument(metavar="INDEX...", help="Convicted worker indices.")],
    as_json: AsJson = False,
) -> None:
    """Withdraw these workers' convictions, after you have removed a difference between their hosts and the auditors."""
    from pullpush.inspection.audits import format_indices

    indices = sorted(set(workers))
    with _open_run(run) as (client, _):
        client.pardon(*indices)
    print_result(as_json, {"pardoned": indices}, f"Pardoned: {format_indices(indices)}")


def drain(
    run: RunPath,
    workers: WorkerTargets,
    undo: Annotated[bool, typer.Option("--undo", help="Admit these drained workers again.")] = False,
    as_json: AsJson = False,
) -> None:
    """Stop using these workers. A default quorum is lowered to match, and no spare replaces them.

    After `--undo`, start `workers` on their hosts if it has exited.
    """
    with _open_run(run) as (client, _):
        indices = client.drain(*_parse_targets(workers), undo=undo)
        quorum = client.get_membership().quorum
    label = "readmitted" if undo else "drained"
    text = f"{label.capitalize()}: {', '.join(map(str, indices))}; the quorum is {quorum}"
    print_result(as_json, {label: indices, "quorum": quorum}, text)


def _parse_targets(texts: list[str]) -> list[int | str]:
    return [int(text) if re.fullmatch("-?[0-9]{1,9}", text) else text for text in texts]


def retry(run: RunPath = _DEFAULT_RUN, as_json: AsJson = False) -> None:
    """Clear the failure of a run whose servers are up. Its workers can then try the round again."""
    with _open_run(run) as (client, _):
        was_failed = client.retry()
    text = "The failure is cleared; start the workers again" if was_failed else "The run has no failure to clear"
    print_result(as_json, {"was_failed": was_failed}, text)


def resume(
    round_number: Annotated[int, typer.Option("--round", min=0, help="The newest round of the replicas that answer.")],
    run: RunPath = _DEFAULT_RUN,
    as_json: AsJson = False,
) -> None:
    """Continue without replicas that are permanently lost. Any later round that only they hold is discarded."""
    with _open_run(run) as (client, _):
        client.resume(round_number)
    print_result(as_json, {"round": round_number}, f"The run resumes from round {round_number}")


def report(
    run: RunPath = _DEFAULT_RUN,
    output: Output = Path("report.html"),
    overwrite: Overwrite = False,
    as_json: AsJson = False,
) -> None:
    """Write one self-contained HTML page about the run so far.

    Without `--overwrite`, it replaces only a report of the same run.
    """
    from pullpush.inspection.report import write_report

    with _open_run(run) as (client, files), _explain_write_errors(output):
        summary = write_report(client, files, output, overwrite=overwrite)
    print_result(as_json, summary | {"path": str(output)}, f"Wrote {output}")


def metrics(
    run: RunPath = _DEFAULT_RUN,
    port: Annotated[int | None, typer.Option(min=1, max=65535, help="Serve /metrics; by default print once.")] = None,
    listen_host: Annotated[str, typer.Option(help="The address to serve on, without TLS.")] = "127.0.0.1",
) -> None:
    """Print the run's Prometheus metrics, or serve them."""
    from pullpush.inspection.metrics import render_metrics, serve_metrics

    with _open_run(run, timeout_seconds=3) as (client, files):
        if port is None:
            sys.stdout.write(render_metrics(client, files))
        else:
            serve_metrics(client, files, listen_host, port)


@contextlib.contextmanager
def _open_run(run: Path | str, timeout_seconds: float = 30) -> Iterator[tuple["Client", "RunFiles"]]:
    from pullpush.client import Client
    from pullpush.inspection.run_files import RunFiles
    from pullpush.storage.remote_files import parse_location

    location = parse_location(run)
    files = RunFiles.locate(location) if isinstance(location, Path) else None
    with Client(files.source if files else location, timeout_seconds=timeout_seconds) as client:
        yield client, files or RunFiles.locate(client.path)


@contextlib.contextmanager
def _explain_write_errors(path: "Location") -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigError(f"{path} cannot be written: {error.strerror}") from None


def _print_commit(as_json: bool, record: "Record", text: str, **fields: str) -> None:
    document = {"round": record.round, "model_hash": record.commit.model_hash, "is_final": record.commit.is_final}
    remark = "" if record.commit.is_final else f"; the run had not finished at round {record.round}"
    print_result(as_json, document | fields, f"{text}{remark}; model hash {record.commit.model_hash}")


def _format_record(record: "Record") -> str:
    from pullpush.inspection.audits import describe_audit_event

    remarks = {
        "metrics": [f"{name} {summary.median:.4g}" for name, summary in record.metrics.items()],
        "filtered": [f"#{worker}" for worker in record.filtered],
        "under half weight": [
            f"#{contribution.worker}" for contribution in record.sealed if 0 < contribution.trust < 0.5
        ],
        "under half weight in a tensor": [
            f"#{contribution.worker}"
            for contribution in record.sealed
            if contribution.lowest_trust is not None and contribution.lowest_trust < 0.5 <= contribution.trust
        ],
        "refused": [f"#{worker} ({reason})" for worker, reason in sorted(record.refusals.items())],
        "verified": [f"#{event.worker}" for event in record.audit_events if event.verdict == "passed"],
        "audit": [describe_audit_event(event) for event in record.audit_events if event.verdict != "passed"],
    }
    timestamp = datetime.fromtimestamp(record.committed_at).isoformat(" ", "seconds")
    parts = [
        f"round {record.round:<4} {timestamp}  {record.commit.model_hash[:12]}  {len(record.contributors)} contributors"
    ]
    return "; ".join(parts + [f"{label}: {', '.join(items)}" for label, items in remarks.items() if items])
