"""Whether a run that has exported its model counts as a success. journal/run-outcome.md."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from pullpush.errors import DegradedRunError, OverdueError
from pullpush.storage.failure_file import OVERDUE_REASON, write_failure_file


def check_run_outcome(summary: Mapping[str, Any], output_directory: Path) -> None:
    """Raises OverdueError, after writing the failure file, or DegradedRunError."""
    if not summary["is_final"]:
        write_failure_file(output_directory, OVERDUE_REASON)
        raise OverdueError(
            f"finish_by passed before the last round, so the model is that of round {summary['rounds']}; "
            "resume with a later finish_by to complete the schedule"
        )
    if degradations := "; ".join(summary["degradations"]):
        raise DegradedRunError(f"the run is degraded: {degradations}; evaluate the exported model before using it")
