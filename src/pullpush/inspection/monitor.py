"""Follows a live run for a waiting command: shows its progress, and notices its end or its failure."""

import contextlib
import queue
import threading
import time
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Self

from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import CrashLoopError, RefusedError, RunFailedError, UnavailableError, WorkerConfigError
from pullpush.inspection.audits import describe_audit_event
from pullpush.inspection.console import console, print_message
from pullpush.inspection.run_files import RunFiles
from pullpush.protocol.messages import RunStatus
from pullpush.protocol.records import Record
from pullpush.protocol.training_metrics import LEARNING_RATE
from pullpush.storage.failure_file import (
    OVERDUE_REASON,
    read_failure_file,
    read_unresumed_failure,
    remove_failure_file,
    write_failure_file,
)

_EVENT_TIMEOUT_SECONDS = 0.05
_STATUS_INTERVAL_SECONDS = 0.5
_STALL_SECONDS = 10.0
_SERVER_START_SECONDS = 20.0
_LISTED_WORKER_COUNT = 4
_LISTED_METRIC_COUNT = 3


def _print_verdicts(record: Record) -> None:
    for event in record.audit_events:
        if event.verdict not in ("passed", "repeat"):
            print_message(f"Audit: {describe_audit_event(event)}")


class RunMonitor:
    """A progress bar on a terminal, and otherwise a line per commit. Writes the failure file if the run fails."""

    def __init__(self, config: Config) -> None:
        self.config = config
        self.head: Record | None = None
        self.on_commit: Callable[[Record], None] = lambda _: None
        self._files = RunFiles(config.path, config.path)
        self._events: queue.SimpleQueue[Record | RunStatus | str | Exception] = queue.SimpleQueue()
        self._is_closed = threading.Event()
        self._model_hashes: dict[int, str] = {}
        self._failed_round: int | None = None
        self._accuracy_text = ""
        self._reason = "starting"
        self._reported_at = time.monotonic()
        self._progress = Progress(
            TextColumn("round {task.completed}/{task.total}"),
            BarColumn(16),
            TimeElapsedColumn(),
            TextColumn("{task.description}", markup=False),
            console=console,
            disable=not console.is_terminal,
        )
        self._task = self._progress.add_task("starting", total=config.run.rounds)

    def __enter__(self) -> Self:
        self._progress.start()
        for function in (self._follow_commits, self._poll_status):
            threading.Thread(target=self._run_reader, args=[function], daemon=True).start()
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        self._is_closed.set()
        if isinstance(error, RunFailedError | CrashLoopError | WorkerConfigError):
            reason = str(error).removeprefix("the run failed: ").splitlines()[0]
            if self._failed_round is not None or reason != read_failure_file(self.config):
                write_failure_file(self.config.path.parent, reason, self._failed_round)
        if console.is_terminal:
            self._progress.stop()

    @property
    def is_final(self) -> bool:
        """Whether the last round is committed."""
        return self.head is not None and self.head.commit.is_final

    @property
    def is_overdue(self) -> bool:
        """Whether `run.finish_by` has passed."""
        return self.config.run.finish_by is not None and datetime.now(UTC) > self.config.run.finish_by

    def poll(self) -> bool:
        """Waits up to 50 ms for events, and returns whether a round was committed. Raises RunFailedError on failure."""
        previous_head = self.head
        with contextlib.suppress(queue.Empty):
            self._handle_event(self._events.get(timeout=_EVENT_TIMEOUT_SECONDS))
            while True:
                self._handle_event(self._events.get_nowait())
        return self.head is not previous_head

    def check_failure(self, client: Client) -> None:
        """Raises RunFailedError if the run has failed. `poll` misses that if `finish_by` precedes the first status."""
        if self.is_final:
            return
        with contextlib.suppress(UnavailableError):
            self._handle_event(client.get_status())
        failure = client.get_failure()
        if not failure and read_failure_file(self.config):
            failure = read_unresumed_failure(self.config.path.parent, client.find_last_committed()[0].round)
        if failure not in (None, OVERDUE_REASON):
            raise RunFailedError(f"the run failed: {failure}")

    def _handle_event(self, event: Record | RunStatus | str | Exception) -> None:
        if isinstance(event, Exception):
            raise event
        if isinstance(event, RunStatus) and event.state == "failed":
            self._failed_round = (
                event.head.round if event.head else event.failed_after_round or (self.head.round if self.head else 0)
            )
            raise RunFailedError(f"the run failed: {event.reason}")
        if isinstance(event, Record):
            if self.head or event.commit.is_final:
                with contextlib.suppress(OSError):
                    remove_failure_file(self.config.path.parent)
            if self.head:  # The first record is from before this command.
                _print_verdicts(event)
            self.head = event
            self.on_commit(event)
            self._reported_at = time.monotonic()
            self._model_hashes[event.round] = event.commit.model_hash
        else:
            self._reason = event if isinstance(event, str) else f"{event.state}: {event.reason}".rstrip(": ")
        self._show_progress(is_new_commit=isinstance(event, Record))

    def _show_progress(self, *, is_new_commit: bool) -> None:
        if evaluations := self._files.read_evaluations(self._model_hashes):
            last = evaluations[-1]
            text = f"held-out {last.name} {last.format_value(last.value)}"
            self._accuracy_text = f"{text}  " if last.accuracy is None else f"accuracy {last.accuracy:.1%}  "
        if self.head and self.head.round:
            completed = self.head.round
            description = self._accuracy_text + self._describe_round(self.head)
            total = self.config.run.rounds - (self.head.commit.schedule_round - completed)
            self._progress.update(self._task, completed=completed, total=total, description=description)
            if is_new_commit and not console.is_terminal:
                print_message(f"round {completed}/{total}  {description}")
        else:
            self._progress.update(self._task, description=self._reason)
        if time.monotonic() - self._reported_at > _STALL_SECONDS and not self.is_final:
            self._reported_at = time.monotonic()
            print_message(self._reason)

    def _describe_round(self, record: Record) -> str:
        filtered = list(map(str, record.filtered))
        worker_list = f" (#{' #'.join(filtered)})" if 0 < len(filtered) <= _LISTED_WORKER_COUNT else ""
        counts = (
            f"contributors {len(record.contributors)}/{self.config.worker_count}  filtered {len(filtered)}{worker_list}"
        )
        names = sorted(record.metrics, key=lambda name: (name != "loss", name != LEARNING_RATE))[:_LISTED_METRIC_COUNT]
        counts = "".join(f"{name} {record.metrics[name].median:.4g}  " for name in names) + counts
        if record.commit.rebased_layers is not None:
            return f"{counts}  calibrated BatchNorm"
        skipped_count = record.commit.skipped_round_count
        return f"{counts}  {skipped_count} rounds skipped for finish_by" if skipped_count else counts

    def _run_reader(self, function: Callable[[Client], None]) -> None:
        try:
            with Client(self.config) as client:
                function(client)
        except Exception as error:
            self._events.put(error)

    def _follow_commits(self, client: Client) -> None:
        next_round = None
        while not self._is_closed.is_set():
            with contextlib.suppress(UnavailableError, RunFailedError):  # `_poll_status` reports a failure.
                for record in client.follow_commits(next_round or client.get_head().round):
                    self._events.put(record)
                    next_round = record.round + 1
                return

    def _poll_status(self, client: Client) -> None:
        started_at = time.monotonic()
        is_resumed = False
        while not self._is_closed.wait(_STATUS_INTERVAL_SECONDS):
            self.config = client.config or self.config  # The operator may add workers or move finish_by.
            try:
                self._events.put(client.get_status())
                is_resumed = True
            except (UnavailableError, RefusedError):
                self._events.put("waiting for a coordinator to lead")
            # An earlier failure is reported only if no server starts. Servers may start shortly after this command.
            if is_resumed or time.monotonic() < started_at + _SERVER_START_SECONDS:
                continue
            if (failure := read_failure_file(self.config)) and not any(client.get_replica_statuses().values()):
                raise RunFailedError(f"the run failed: {failure}")
