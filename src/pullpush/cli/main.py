"""The `pullpush` command."""

import atexit
import contextlib
import gc
import importlib.metadata
import io
import os
import signal
import sys
import threading
from typing import Annotated

import typer

from pullpush.cli import host_commands, inspect_commands, run_commands, shuffle_commands
from pullpush.errors import ConfigError, PullPushError
from pullpush.exit_codes import get_exit_code

_EXIT_TIMEOUT_SECONDS = 8
_EXTRAS = {"torch": "train", "matplotlib": "train", "tensorboard": "tensorboard"}

app = typer.Typer(
    help="Local SGD with pull-push consensus, robust aggregation and replicated, ordered commits.",
    no_args_is_help=True,
    add_completion=False,
    rich_markup_mode="markdown",
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"]},
)
app.command(rich_help_panel="Train on one machine")(run_commands.demo)
# As with torchrun, everything from the first word of the training command on belongs to that command.
for name in ("run", "compare"):
    app.command(rich_help_panel="Train on one machine", context_settings={"allow_interspersed_args": False})(
        getattr(run_commands, name)
    )
for function in (
    host_commands.init,
    host_commands.check,
    host_commands.server,
    shuffle_commands.index,
    shuffle_commands.shuffle,
    host_commands.workers,
    host_commands.auditor,
    run_commands.wait,
    host_commands.stop,
    host_commands.reset_etcd,
):
    app.command(rich_help_panel="Deploy")(function)
for name in (
    *("status", "log", "export", "verify", "report", "metrics", "archive"),
    *("revoke", "pardon", "drain", "retry", "resume"),
):
    app.command(rich_help_panel="Inspect and operate")(getattr(inspect_commands, name))


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"pullpush {importlib.metadata.version('pullpush')}")
        raise typer.Exit


@app.callback()
def _read_common_options(
    version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the release.")] = False,
) -> None:
    pass


def _exit_on_signal(number: int, _: object) -> None:
    # If SystemExit is swallowed or unwinding stalls, the timer ends this process and thereby its children. SIGALRM ends
    # the process if the timer cannot run either. journal/launcher-processes.md.
    signal.alarm(_EXIT_TIMEOUT_SECONDS + 2)
    timer = threading.Timer(_EXIT_TIMEOUT_SECONDS, os._exit, [128 + number])
    timer.daemon = True
    with contextlib.suppress(RuntimeError):  # No thread is available.
        timer.start()
    sys.exit(128 + number)


def main() -> None:
    """Runs a command. An expected failure prints its cause, with no traceback."""
    signal.signal(signal.SIGTERM, _exit_on_signal)
    atexit.register(gc.freeze)  # The final garbage collection would take a fifth of a short command's time.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="surrogateescape")  # A path need not be UTF-8.
    try:
        app()
    except (PullPushError, OSError) as error:
        print(f"pullpush: {error}", file=sys.stderr)
        sys.exit(get_exit_code(error))
    except ModuleNotFoundError as error:
        if not (extra := _EXTRAS.get(package := (error.name or "").partition(".")[0])):
            raise
        print(f"pullpush: this command needs {package}; run `pip install '.[{extra}]'` in a clone", file=sys.stderr)
        sys.exit(get_exit_code(ConfigError()))
