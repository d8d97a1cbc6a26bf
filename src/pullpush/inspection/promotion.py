"""Applies the promotion gate to a run's files: reads the verdict, waits for it, and exports under it."""

import contextlib
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from pullpush.client import Client
from pullpush.errors import ConfigError, IntegrityError, RejectedModelError, UnavailableError
from pullpush.inspection.archived_rounds import read_round
from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.gate import Verdict, judge_evaluations
from pullpush.inspection.run_files import RunFiles
from pullpush.protocol.records import Record

RESTART_TIMEOUT_SECONDS = 30.0
"""How long a finished run waits for an evaluator that is not running, which a service manager may be restarting."""
_POLL_SECONDS = 0.1


def read_verdict(files: RunFiles, records: Sequence[Record]) -> Verdict:
    """Returns the verdict on the last of `records`, which are consecutive."""
    return judge_run(files, records, files.read_record_evaluations(records))


def judge_run(files: RunFiles, records: Sequence[Record], evaluations: Sequence[Evaluation]) -> Verdict:
    """Like `read_verdict`, for evaluations that the caller has read."""
    head = records[-1].commit
    planned_round_count = head.schedule_round
    if manifest := records[0].manifest:
        planned_round_count = manifest.settings["run.rounds"]
    elif config := files.load_config():
        planned_round_count = config.run.rounds
    return judge_evaluations(
        evaluations,
        files.load_gate_settings(),
        head_round=head.round,
        is_final=head.is_final,
        planned_round_count=planned_round_count,
        has_evaluator_started=files.has_evaluator_started(),
        is_evaluator_running=files.is_evaluator_running(),
    )


def wait_for_verdict(
    client: Client,
    files: RunFiles,
    report: Callable[[str], None],
    poll_evaluator: Callable[[], bool] = lambda: False,
    restart_timeout_seconds: float = RESTART_TIMEOUT_SECONDS,
) -> None:
    """Returns once the evaluations of a finished run are complete, or cannot be expected any more.

    `poll_evaluator` returns whether the caller's own evaluator is running, which it is before it has attached.
    """
    settings = files.load_gate_settings()
    if settings.mode != "required" and not files.add_stored_evaluations(client).has_evaluator_started():
        return
    records = client.get_records()
    started_at = time.monotonic()
    running_at = started_at
    has_reported = False
    while records[-1].commit.is_final:
        now = time.monotonic()
        current_files = files.add_stored_evaluations(client)
        if poll_evaluator() or current_files.is_evaluator_running():
            running_at = now
        verdict = read_verdict(current_files, records)
        deadline = min(started_at + settings.timeout_seconds, running_at + restart_timeout_seconds)
        if verdict.state != "incomplete" or now > deadline:
            return
        if not has_reported:
            report(f"Waiting for the evaluator: {verdict.reason}")
            has_reported = True
        time.sleep(_POLL_SECONDS)


def wait_for_running_evaluator(client: Client, files: RunFiles, report: Callable[[str], None]) -> None:
    """For a command that reads a finished run's evaluations, of which the last may still be in progress."""
    with contextlib.suppress(IntegrityError, UnavailableError):  # The command reports what it cannot read.
        if files.add_stored_evaluations(client).is_evaluator_running() and client.get_head().commit.is_final:
            wait_for_verdict(client, files, report, restart_timeout_seconds=0)


def find_best_round(client: Client, files: RunFiles) -> int:
    """Returns the best evaluated round. Raises ConfigError if there is none."""
    if (best_round := read_verdict(files.add_stored_evaluations(client), client.get_records()).best_round) is None:
        raise ConfigError(f"--best needs evaluations, and {files.evaluations_file} has none of this run")
    return best_round


def export_best_round(client: Client, round_number: int, path: Path, *, overwrite: bool) -> Record:
    """Like `Client.export`. The best round may be so old that only the archive has it."""
    return read_round(client, round_number, lambda source: source.export(path, round_number, overwrite=overwrite))


def check_exported_head(client: Client, files: RunFiles, head: Record, path: Path) -> None:
    """Raises RejectedModelError if the gate rejects `head`, which was exported to `path`."""
    files = files.add_stored_evaluations(client)
    records = [head]
    if files.has_evaluator_started():
        # The earlier records only tie the evaluations to this history, so a damaged one does not fail the export.
        with contextlib.suppress(IntegrityError, UnavailableError):
            records = client.get_records(0, head.round)
    check_verdict(read_verdict(files, records), path, has_run_ended=head.commit.is_final)


def check_verdict(verdict: Verdict, path: Path, best_path: Path | None = None, *, has_run_ended: bool) -> None:
    """Raises RejectedModelError if `verdict` rejects the model in `path`. `best_path` holds the best round, if any."""
    if verdict.state == "regressed":
        remedy = f"the best round is in {best_path}" if best_path else "`pullpush export` takes --best or --round"
        raise RejectedModelError(f"the gate rejects {path}: {verdict.reason}; {remedy}")
    if verdict.state == "incomplete" and has_run_ended:
        raise RejectedModelError(
            f"the gate rejects {path}: {verdict.reason}; run the evaluator to its end, and repeat this command"
        )
