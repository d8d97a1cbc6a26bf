"""Decides whether a run that has exported its model counts as a success. See journal/run-outcome.md."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from pullpush.errors import DegradedRunError, OverdueError, RejectedModelError
from pullpush.inspection.gate import Verdict
from pullpush.inspection.promotion import describe_rejection
from pullpush.inspection.summary import BEST_FILE_NAME
from pullpush.storage.failure_file import OVERDUE_REASON, write_failure_file


def check_run_outcome(summary: Mapping[str, Any], output_directory: Path) -> None:
    """Raises RejectedModelError, OverdueError or DegradedRunError. Writes the failure file of an overdue run."""
    if not summary["is_final"]:
        write_failure_file(output_directory, OVERDUE_REASON)
    # The gate is checked first, since a pipeline may accept the model of an overdue or degraded run.
    if not (verdict := msgspec.convert(summary["gate"], Verdict)).is_accepted:
        best = (
            "" if verdict.best_round is None else f", and the best one, round {verdict.best_round}, in {BEST_FILE_NAME}"
        )
        path = output_directory / summary["model_file"]
        raise RejectedModelError(f"{describe_rejection(verdict)}. The model is in {path}{best}")
    if not summary["is_final"]:
        advice = "resume with a later finish_by to complete the schedule"
        if paused_seconds := summary["paused_seconds"]:
            advice += f". The workers paused for {paused_seconds:.0f} s; declare planned pauses in run.pause_seconds"
        raise OverdueError(
            f"finish_by passed before the last round, so the model is that of round {summary['rounds']}; {advice}"
        )
    if degradations := "; ".join(summary["degradations"]):
        raise DegradedRunError(f"the run is degraded: {degradations}; evaluate the exported model before using it")
