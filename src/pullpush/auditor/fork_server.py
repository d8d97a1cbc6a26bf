"""Forks the training script from a process that has already imported its libraries, which saves seconds.

Each script runs under a supervisor, which reports the exit code on a socket and kills the script's process group when
that socket closes. So no script outlives a killed auditor.
"""

import asyncio
import contextlib
import gc
import importlib
import os
import runpy
import shutil
import signal
import socket
import sys
import threading
import warnings
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NoReturn, Self

import msgspec

from pullpush.errors import UnavailableError
from pullpush.worker.environment import WORKER_INDEX_VARIABLE
from pullpush.worker.process_group import isolate_process_group

Script = Sequence[str] | Callable[[int], object]
"""The training command, or a function that trains as the worker with the given index."""

_PRELOADED_PACKAGES = {
    *("PIL", "accelerate", "lightning", "numba", "numpy", "pandas", "pullpush", "pytorch_lightning", "scipy"),
    *("sklearn", "sympy", "timm", "torch", "torchmetrics", "torchvision", "transformers"),
}
"""Only libraries are preloaded, because the script's own modules can read RANK when they are imported."""


class _Request(msgspec.Struct, frozen=True):
    variables: dict[str, str]
    log_path: str = ""
    is_fresh: bool = False
    """Whether a command gets a new interpreter, as a worker does."""
    modules: tuple[str, ...] | None = None
    """If not None, the server imports these modules from `import_path`, and starts no script."""
    import_path: tuple[str, ...] = ()


class ScriptProcess:
    """One process of the script. `close` kills the process."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._exit_code: int | None = None

    def poll(self) -> int | None:
        """Returns the exit code, or None while the script runs. A killed supervisor counts as a killed script."""
        if self._exit_code is None:
            with contextlib.suppress(BlockingIOError):
                self._exit_code = int(self._channel.recv(16) or -signal.SIGKILL)
        return self._exit_code

    def close(self) -> None:
        """Kills the script and the other processes of its group."""
        self._channel.close()


class ForkServer:
    """The handle of the fork server, a context manager. Create it while this process has no other thread."""

    def __init__(self, script: Script) -> None:
        self._control, server_end = socket.socketpair()
        sys.stdout.flush()
        self._pid = os.fork()
        if self._pid == 0:
            self._control.close()
            _exit_after(lambda: _serve_requests(server_end, script))
        server_end.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._control.close()
        with contextlib.suppress(ChildProcessError, ProcessLookupError):
            os.kill(self._pid, signal.SIGKILL)
            os.waitpid(self._pid, 0)

    def check_alive(self) -> None:
        """Raises UnavailableError if the server has died, since a process with threads cannot fork a new server."""
        with contextlib.suppress(BlockingIOError):
            self._control.recv(1, socket.MSG_DONTWAIT)
            raise UnavailableError("the auditor's fork server has died; restart the auditor")

    async def preload_modules(
        self, modules: Sequence[str], variables: Mapping[str, str], import_path: Sequence[str] = ()
    ) -> None:
        """Imports the libraries among `modules` with the script's environment `variables` and its `import_path`."""
        libraries = tuple(name for name in modules if name.partition(".")[0] in _PRELOADED_PACKAGES)
        request = _Request(dict(variables), modules=libraries, import_path=tuple(import_path))
        with await self._send_request(request) as channel:
            await asyncio.get_running_loop().sock_recv(channel, 1)

    async def start_script(self, variables: Mapping[str, str], log_path: Path, *, is_fresh: bool) -> ScriptProcess:
        """Starts the script with this process's environment plus `variables`, and its output in `log_path`."""
        return ScriptProcess(await self._send_request(_Request(dict(variables), str(log_path), is_fresh)))

    async def _send_request(self, request: _Request) -> socket.socket:
        channel, other_end = socket.socketpair()
        with other_end:
            socket.send_fds(self._control, [b"."], [other_end.fileno()])
        channel.setblocking(False)
        try:
            await asyncio.get_running_loop().sock_sendall(channel, msgspec.json.encode(request) + b"\n")
        except BaseException:
            channel.close()
            raise
        return channel


def _exit_after(function: Callable[[], object]) -> NoReturn:
    """Runs `function` and exits the process, so that a fork never returns into its parent's code."""
    exit_code = 1
    try:
        function()
        exit_code = 0
    except SystemExit as error:
        if isinstance(error.code, int | None):
            exit_code = error.code or 0
        else:
            print(error.code, file=sys.stderr)
    except BaseException as error:
        sys.excepthook(type(error), error, error.__traceback__)
    finally:
        with contextlib.suppress(OSError, ValueError):
            sys.stdout.flush()
        os._exit(exit_code)


def _serve_requests(control: socket.socket, script: Script) -> None:
    os.setsid()  # A terminal's SIGINT must reach only the auditor.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as channel, contextlib.suppress(msgspec.DecodeError):
            with channel.makefile("rb") as file:
                request = msgspec.json.decode(file.readline(), type=_Request)
            if request.modules is not None:
                _import_modules(request.modules, request.variables, request.import_path)
            elif os.fork() == 0:
                control.close()
                _exit_after(lambda: _supervise_script(channel, request, script))  # noqa: B023 - called at once


def _import_modules(modules: Sequence[str], variables: Mapping[str, str], import_path: Sequence[str]) -> None:
    original_variables, original_path = dict(os.environ), list(sys.path)
    sys.path[:0] = import_path
    # Otherwise a library that calls `torch.cuda.is_available()` initializes the driver, which no fork can then use.
    os.environ.update(variables, PYTORCH_NVML_BASED_CUDA_CHECK="1")
    with warnings.catch_warnings(action="ignore"):
        for name in modules:
            with contextlib.suppress(ImportError):  # A library can list a module that it has generated.
                if not name.endswith("__main__"):
                    importlib.import_module(name)
    sys.path[:] = original_path
    os.environ.clear()
    os.environ.update(original_variables)
    gc.freeze()  # A garbage collection in a fork would copy the pages of all these objects.


def _supervise_script(channel: socket.socket, request: _Request, script: Script) -> None:
    os.setpgid(0, 0)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if (pid := os.fork()) == 0:
        channel.close()
        _exit_after(lambda: _run_script(request, script))

    def report_exit() -> None:
        with contextlib.suppress(OSError):
            channel.sendall(str(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])).encode())

    threading.Thread(target=report_exit, daemon=True).start()
    with contextlib.suppress(OSError):
        channel.recv(1)
    os.killpg(0, signal.SIGKILL)


def _run_script(request: _Request, script: Script) -> None:
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    log = os.open(request.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.dup2(log, 1)
    os.dup2(log, 2)
    sys.stdout, sys.stderr = (open(number, "w", buffering=1, closefd=False) for number in (1, 2))  # noqa: SIM115
    with contextlib.suppress(OSError):  # If a hostile state exhausts the memory, the auditor itself must survive.
        Path("/proc/self/oom_score_adj").write_text("1000")
    os.environ.update(request.variables)
    isolate_process_group()  # As `import pullpush` does in a worker.
    if callable(script):
        script(int(request.variables[WORKER_INDEX_VARIABLE]))
        return
    is_own_interpreter = os.path.abspath(shutil.which(script[0]) or "") in _list_interpreter_paths()
    match list(script[1:]) if is_own_interpreter and not request.is_fresh else None:
        case ["-m", module, *arguments] | ["-u", "-m", module, *arguments]:
            sys.argv = [module, *arguments]
            _set_script_directory(os.getcwd())
            runpy.run_module(module, run_name="__main__", alter_sys=True)
        case ["-u", path, *arguments] | [path, *arguments] if not path.startswith("-"):
            sys.argv = [path, *arguments]
            _set_script_directory(str(Path(path).resolve().parent))
            runpy.run_path(path, run_name="__main__")
        case _:
            os.execvp(script[0], list(script))


def _set_script_directory(directory: str) -> None:
    """Makes `sys.path` that of a new interpreter. With -P, this interpreter has no entry for its own script."""
    own_entry_count = 0 if sys.flags.safe_path else 1
    sys.path[:own_entry_count] = [] if os.environ.get("PYTHONSAFEPATH") else [directory]


def _list_interpreter_paths() -> list[str]:
    """Returns this interpreter's names in its own directory. Resolving links would confuse virtual environments."""
    return [str(path) for path in Path(sys.executable).parent.glob("python*") if path.samefile(sys.executable)]
