"""One start of the training script as a replay, seen from the auditor."""

import asyncio
import contextlib
import os
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TypeVar

from pullpush.auditor.fork_server import ForkServer, ScriptProcess
from pullpush.config import Config
from pullpush.errors import PullPushError
from pullpush.launcher.supervisor import describe_exit
from pullpush.launcher.topology import get_worker_environment
from pullpush.worker.audit.machine_faults import read_fault
from pullpush.worker.audit.replay_files import POLL_SECONDS, ReplayJob, ReplaySetup, read_message, write_message
from pullpush.worker.environment import REPLAY_DIRECTORY_VARIABLE
from pullpush.worker.script_settings import SETTINGS_FILE_NAME, ScriptSettings
from pullpush.worker_status import STATUS_FILE_VARIABLE, TOKEN_VARIABLE, WorkerStatus

_LOG_TAIL_BYTES = 2000
_MAX_COMPILE_SECONDS = 3600.0
"""Ends a hung compiler. The self-test cannot measure a compilation, since another shard's batches have other shapes."""
_Result = TypeVar("_Result")


class ReplayError(PullPushError):
    """The script exited or timed out without a result. The message has its ConfigError, or its last output."""


class ReplayTimeoutError(ReplayError):
    """The script was still running at the timeout."""


class MachineFaultError(ReplayError):
    """The replay has failed for a reason that no worker can cause, such as a full disk."""


class ReplayProcess:
    """A handle on one replay process. The `wait_` methods raise ReplayError if the script exits or times out."""

    def __init__(self, process: ScriptProcess, directory: Path) -> None:
        self._process = process
        self._directory = directory

    async def wait_until_ready(self, timeout_seconds: float) -> None:
        """Returns once the script has asked for its first batch."""
        await self._wait_for_file("ready", timeout_seconds)

    def send_job(self, job: ReplayJob) -> None:
        """Sends `job` to the script. The job's inputs must already be in the input directory."""
        write_message(self._directory / "job", job)

    async def wait_for_result(self, result_type: type[_Result], timeout_seconds: float) -> _Result:
        """Returns the script's answer."""
        await self._wait_for_file("result", timeout_seconds)
        return read_message(self._directory / "result", result_type)

    async def _wait_for_file(self, name: str, timeout_seconds: float) -> None:
        waited_seconds = compile_seconds = 0.0
        while True:
            exit_code = self._process.poll()
            if (self._directory / name).exists():
                return
            is_over = exit_code is not None or waited_seconds > timeout_seconds
            if is_over and (fault := read_fault(self._directory, exit_code)):
                raise MachineFaultError(f"the auditor's machine has failed: {fault}{self._read_log_tail()}")
            if compile_seconds > _MAX_COMPILE_SECONDS:
                raise MachineFaultError(f"the script has compiled for {compile_seconds:.0f} s{self._read_log_tail()}")
            if exit_code is not None:
                with contextlib.suppress(OSError, ValueError), (self._directory / "status").open("rb") as file:
                    if cause := WorkerStatus.read(file).config_error:
                        raise ReplayError(cause)
                raise ReplayError(f"the script {describe_exit(exit_code)} before its last round{self._read_log_tail()}")
            if waited_seconds > timeout_seconds:
                raise ReplayTimeoutError(f"the script did not answer in {timeout_seconds:.0f} s{self._read_log_tail()}")
            started_at = time.monotonic()
            await asyncio.sleep(POLL_SECONDS)
            # Time in which this machine was suspended does not count.
            seconds = min(time.monotonic() - started_at, 1)
            if (self._directory / "compiling").exists():
                compile_seconds += seconds
            else:
                waited_seconds += seconds

    def _read_log_tail(self) -> str:
        with contextlib.suppress(OSError), (self._directory / "log").open("rb") as file:
            file.seek(max(file.seek(0, 2) - _LOG_TAIL_BYTES, 0))
            return f":\n{file.read().decode(errors='replace')}".rstrip(": \n")
        return ""


@contextlib.asynccontextmanager
async def start_replay(
    fork_server: ForkServer,
    config: Config,
    setup: ReplaySetup,
    worker_index: int,
    worker_count: int,
    local_rank: int = 0,
    settings: ScriptSettings | None = None,
) -> AsyncIterator[ReplayProcess]:
    """Starts the script as a worker whose WORLD_SIZE is `worker_count`, and kills it at the end of the block.

    The script reads `settings`, or those of `config`.
    """
    with tempfile.TemporaryDirectory(dir=setup.input_directory, ignore_cleanup_errors=True) as directory:
        write_message(Path(directory, "setup"), setup)
        write_message(Path(directory, SETTINGS_FILE_NAME), settings or ScriptSettings.from_config(config))
        status_path = Path(directory, "status")
        status_path.write_bytes(WorkerStatus(token=os.environ.get(TOKEN_VARIABLE, "")).encode())
        variables = get_worker_environment(config, worker_index, [worker_index])
        variables |= dict.fromkeys(("WORLD_SIZE", "PULLPUSH_WORKER_COUNT"), str(worker_count))
        variables |= {"LOCAL_RANK": str(local_rank), "LOCAL_WORLD_SIZE": str(local_rank + 1)}
        variables |= {REPLAY_DIRECTORY_VARIABLE: directory, STATUS_FILE_VARIABLE: str(status_path)}
        process = await fork_server.start_script(variables, Path(directory, "log"), is_fresh=setup.manifest is None)
        with contextlib.closing(process):
            yield ReplayProcess(process, Path(directory))
