"""`pullpush wait`: follows a deployed run to its end."""

import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import IntegrityError, RunFailedError
from pullpush.inspection.monitor import RunMonitor
from pullpush.inspection.summary import check_output_files, write_run_outputs
from pullpush.launcher.evaluator_process import EvaluatorProcess
from pullpush.launcher.initial_model import check_initial_model
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.protocol.records import Record


def wait_for_run(
    cluster_file: Path, evaluator_command: Sequence[str] = (), on_commit: Callable[[Record], None] = lambda _: None
) -> dict[str, Any]:
    """Returns the summary after the final round or `finish_by`, and writes the output files beside `cluster_file`.

    `on_commit` gets each record from round 0 on.
    """
    config = Config.load(cluster_file)
    with Client(cluster_file) as client, EvaluatorProcess(config, evaluator_command) as evaluator:
        try:
            _follow_run(config, client, evaluator, on_commit)
        except RunFailedError:
            with contextlib.suppress(OSError, IntegrityError):
                client.get_revoked_workers()  # Stores the revocations locally, since a failed run has no summary.json.
            raise
        return write_run_outputs(client, cluster_file.parent, {}, evaluator.poll)


def _follow_run(
    config: Config, client: Client, evaluator: EvaluatorProcess, on_commit: Callable[[Record], None]
) -> None:
    with RunMonitor(config) as monitor:
        while not monitor.head and not monitor.is_overdue:
            monitor.poll()
        records = client.spool_records()
        check_initial_model(config, records[0])
        # Checked early, so that a conflict is not reported hours later.
        check_output_files(config.path.parent, records)
        for record in records:
            on_commit(record)
        monitor.on_commit = lambda record: on_commit(record) if record.round >= len(records) else None
        while not monitor.is_final and not monitor.is_overdue:
            monitor.poll()
            evaluator.poll()
        if not monitor.is_final and (launch_record := LaunchRecord.load(config.path.parent)):
            launch_record.check_failure(client.find_last_committed()[0])
        monitor.check_failure(client)
