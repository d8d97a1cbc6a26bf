"""Follows a live run for a waiting command: shows its progress, and notices its end or its failure."""

import contextlib
import queue
import threading
import time
from collections.abc import Callable, Collection
from datetime import UTC, datetime
from typing import Self

from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import (
    ConfigError,
    CrashLoopError,
    RefusedError,
    RunFailedError,
    UnavailableError,
    WorkerConfigError,
)
from pullpush.inspection.console import console, print_message
from pullpush.inspection.evaluation import list_newest_evaluations
from pullpush.inspection.gate import GateState
from pullpush.inspection.promotion import judge_run
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.worker_names import describe_stalled_workers, list_worker_hosts
from pullpush.protocol.messages import RunStatus
from pullpush.protocol.records import Record
from pullpush.storage.failure_file import remove_failure_file, write_failure_file

LEADER_TIMEOUT_SECONDS = 30.0
_EVENT_TIMEOUT_SECONDS = 0.05
_STATUS_INTERVAL_SECONDS = 0.5
_STALL_SECONDS = 10.0
_GATE_INTERVAL_SECONDS = 2.0
_LISTED_WORKER_COUNT = 4


def _has_passed(deadline: datetime | None) -> bool:
    return deadline is not None and datetime.now(UTC) > deadline


class RunMonitor:
    """A progress bar on a terminal, and otherwise a line per commit. Writes the failure file if the run fails.

    `is_local` means that the servers read `config`'s file itself, so that its `run.finish_by` is the one in force.
    """

    def __init__(self, config: Config, *, is_local: bool) -> None:
        self.config = config
        self.head: Record | None = None
        self.revoked: Collection[int] = ()
        self._is_local = is_local
        self._leader_status: RunStatus | None = None
        self._started_at = time.monotonic()
        self._files = RunFiles(config.path, config.path)
        self._events: queue.SimpleQueue[Record | RunStatus | str | Exception] = queue.SimpleQueue()
        self._is_closed = threading.Event()
        self._model_hashes: dict[int, str] = {}
        self._evaluation_text = ""
        self._gate_state: GateState | None = None
        self._judged_at = 0.0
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
        remove_failure_file(self.config.path.parent)
        self._progress.start()
        for function in (self._follow_commits, self._poll_status):
            threading.Thread(target=self._run_reader, args=[function], daemon=True).start()
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        self._is_closed.set()
        if isinstance(error, RunFailedError | CrashLoopError | WorkerConfigError):
            write_failure_file(self.config.path.parent, str(error).removeprefix("the run failed: ").splitlines()[0])
        if console.is_terminal:
            self._progress.stop()

    @property
    def is_final(self) -> bool:
        """Whether the last round is committed."""
        return self.head is not None and self.head.commit.is_final

    @property
    def is_overdue(self) -> bool:
        """Whether the run's `finish_by` has passed. The operator's cluster file may have another than the servers'."""
        finish_by = self.config.run.finish_by
        if self._is_local:
            return _has_passed(finish_by)
        if self._leader_status:
            return _has_passed(self._leader_status.finish_by)
        if time.monotonic() < self._started_at + LEADER_TIMEOUT_SECONDS:  # Servers may be starting with a later one.
            return False
        if self.head and self.head.membership:
            finish_by = self.head.membership.apply_to(self.config).run.finish_by
        return _has_passed(finish_by)

    def poll(self) -> bool:
        """Waits briefly and returns whether a round was committed. Raises RunFailedError if the run has failed."""
        previous_head = self.head
        with contextlib.suppress(queue.Empty):
            self._handle_event(self._events.get(timeout=_EVENT_TIMEOUT_SECONDS))
            while True:
                self._handle_event(self._events.get_nowait())
        return self.head is not previous_head

    def _handle_event(self, event: Record | RunStatus | str | Exception) -> None:
        if isinstance(event, Exception):
            raise event
        if isinstance(event, RunStatus):
            self.revoked = event.revoked
            if event.head:  # A leader that is still recovering has not read the deadline in force.
                self._leader_status = event
            if event.state == "failed":
                raise RunFailedError(f"the run failed: {event.reason}")
        if isinstance(event, Record):
            self.head = event
            self._reported_at = time.monotonic()
            self._model_hashes[event.round] = event.commit.model_hash
        else:
            self._reason = event if isinstance(event, str) else self._describe_status(event)
        self._show_progress(is_new_commit=isinstance(event, Record))

    def _describe_status(self, status: RunStatus) -> str:
        stalls = describe_stalled_workers(status, list_worker_hosts(self.config))
        return "; ".join([f"{status.state}: {status.reason}".rstrip(": "), *stalls])

    def _show_progress(self, *, is_new_commit: bool) -> None:
        if self.head:
            self._show_evaluations(self.head)
        if self.head and self.head.round:
            completed = self.head.round
            description = self._evaluation_text + self._describe_round(self.head)
            total = self.config.run.rounds - (self.head.commit.schedule_round - completed)
            self._progress.update(self._task, completed=completed, total=total, description=description)
            if is_new_commit and not console.is_terminal:
                print_message(f"round {completed}/{total}  {description}")
        else:
            self._progress.update(self._task, description=self._reason)
        if time.monotonic() - self._reported_at > _STALL_SECONDS and not self.is_final:
            self._reported_at = time.monotonic()
            print_message(self._reason)

    def _show_evaluations(self, head: Record) -> None:
        evaluations = self._files.read_evaluations(self._model_hashes)
        self._evaluation_text = "".join(
            f"{newest.metric} {newest.format_value()}  " for newest in list_newest_evaluations(evaluations)
        )
        if head.commit.is_final or time.monotonic() < self._judged_at + _GATE_INTERVAL_SECONDS:
            return
        self._judged_at = time.monotonic()
        with contextlib.suppress(ConfigError):  # The operator may be editing the cluster file.
            verdict = judge_run(self._files, [head], evaluations)
            if evaluations and verdict.state in ("regressed", "incomplete") and verdict.state != self._gate_state:
                print_message(f"Warning: {verdict.reason}")
            self._gate_state = verdict.state if evaluations else None

    def _describe_round(self, record: Record) -> str:
        filtered = list(map(str, record.filtered))
        worker_list = f" (#{' #'.join(filtered)})" if 0 < len(filtered) <= _LISTED_WORKER_COUNT else ""
        counts = (
            f"contributors {len(record.contributors)}/{self.config.worker_count}  filtered {len(filtered)}{worker_list}"
        )
        skipped_count = record.commit.schedule_round - record.round
        return f"{counts}  {skipped_count} rounds skipped for finish_by" if skipped_count else counts

    def _run_reader(self, function: Callable[[Client], None]) -> None:
        try:
            with Client(self.config.path) as client:
                function(client)
        except Exception as error:
            self._events.put(error)

    def _follow_commits(self, client: Client) -> None:
        while not self._is_closed.is_set():
            with contextlib.suppress(UnavailableError):
                for record in client.follow_commits(client.get_head().round):
                    self._events.put(record)
                return

    def _poll_status(self, client: Client) -> None:
        while not self._is_closed.wait(_STATUS_INTERVAL_SECONDS):
            self.config = client.config or self.config  # The operator may add workers or move finish_by.
            try:
                self._events.put(client.get_status())
            except (UnavailableError, RefusedError):
                self._events.put("waiting for a coordinator to lead")
