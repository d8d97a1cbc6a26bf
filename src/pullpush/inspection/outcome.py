"""Whether a run that has exported its model counts as a success. journal/run-outcome.md."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from pullpush.errors import DegradedRunError, OverdueError
from pullpush.inspection.gate import Verdict
from pullpush.inspection.promotion import check_verdict
from pullpush.inspection.summary import MODEL_FILE_NAME
from pullpush.storage.failure_file import write_failure_file


def check_run_outcome(summary: Mapping[str, Any], output_directory: Path) -> None:
    """Raises RejectedModelError, OverdueError or DegradedRunError. An unfinished run also gets its failure file."""
    if not summary["is_final"]:
        write_failure_file(output_directory, "finish_by passed before the last round")
    # First, because a pipeline may deploy the model of an overdue or a degraded run.
    best_path = output_directory / summary["best_model"] if "best_model" in summary else None
    verdict = msgspec.convert(summary["gate"], Verdict)
    check_verdict(verdict, output_directory / MODEL_FILE_NAME, best_path, has_run_ended=True)
    if not summary["is_final"]:
        raise OverdueError(
            f"finish_by passed before the last round, so the model is that of round {summary['rounds']}; "
            "resume with a later finish_by to complete the schedule"
        )
    if degradations := "; ".join(summary["degradations"]):
        raise DegradedRunError(f"the run is degraded: {degradations}; evaluate the exported model before using it")
