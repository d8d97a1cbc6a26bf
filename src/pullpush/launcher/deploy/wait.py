"""`pullpush wait`: follows a deployed run to its end."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from pullpush.client import Client
from pullpush.config import Config
from pullpush.inspection.console import print_message
from pullpush.inspection.monitor import RunMonitor
from pullpush.inspection.promotion import wait_for_verdict
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.summary import check_output_files, write_run_outputs
from pullpush.launcher.evaluator_process import EvaluatorProcess
from pullpush.launcher.initial_model import check_initial_model


def wait_for_run(cluster_file: Path, evaluator_command: Sequence[str] = ()) -> dict[str, Any]:
    """Returns the summary after the final round or `finish_by`, and writes the output files beside `cluster_file`."""
    config = Config.load(cluster_file)
    with Client(cluster_file) as client, EvaluatorProcess(config, evaluator_command) as evaluator:
        with RunMonitor(config, is_local=False) as monitor:
            while not monitor.head and not monitor.is_overdue:
                monitor.poll()
            records = client.get_records()
            check_initial_model(config, records[0])
            check_output_files(cluster_file.parent, records)  # Now, so that a conflict is not reported hours later.
            while not monitor.is_final and not monitor.is_overdue:
                monitor.poll()
                evaluator.poll()
        wait_for_verdict(client, RunFiles.locate(cluster_file), print_message, evaluator.poll)
        return write_run_outputs(client, cluster_file.parent, {})
