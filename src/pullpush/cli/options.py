"""The arguments and options that several groups of commands share, and the output that `--json` selects."""

import json
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import typer

from pullpush.algorithm.settings import Rule
from pullpush.config import CLUSTER_FILE_NAME
from pullpush.paths import parse_path


def create_path_option(help_text: str, *names: str) -> Any:
    """Returns the annotation of an option whose value is a local path."""
    return typer.Option(*names, metavar="PATH", parser=parse_path, help=help_text)


def _download_model(location: str) -> Path:
    from pullpush.storage.remote_files import download_model

    return download_model(location)


def _find_cluster_file(path: Path) -> Path:
    """Returns `path`, or the cluster file in it.

    A missing `path`, as for `init`, is a directory unless it has a suffix.
    """
    is_directory = path.is_dir() or not (path.suffix or path.exists())
    return path / CLUSTER_FILE_NAME if is_directory else path


ClusterFilePath = Annotated[
    Path,
    typer.Argument(
        metavar="CLUSTER_FILE",
        parser=parse_path,
        callback=_find_cluster_file,
        help="The cluster file, or its directory.",
    ),
]
Command = Annotated[list[str], typer.Argument(metavar="-- COMMAND...", help="The training command.")]
Quorum = Annotated[int | None, typer.Option(min=1, help="Contributions needed per round (Q). By default up to 2/3.")]
FinishBy = Annotated[str | None, typer.Option(help="A deadline, such as 7h30m, 06:00 or 2030-01-31T06:00+01:00.")]
InitialModel = Annotated[
    Path | None, typer.Option(metavar="PATH|URL", parser=_download_model, help="A safetensors or torch.save file.")
]
BatchNormStart = Annotated[
    Literal["keep", "reset"] | None,
    typer.Option(
        help="Keep the function of trained BatchNorm layers, or measure them anew. By default keep if they fit."
    ),
]
Resume = Annotated[
    bool, typer.Option("--resume", help="Continue an existing run, whatever initial model the script now gives.")
]
AllowEarlyExit = Annotated[
    bool, typer.Option("--allow-early-exit", help="Accept a script that exits with 0 before the final model.")
]
StepTimeoutSeconds = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=10**9,
        envvar="PULLPUSH_STEP_TIMEOUT_SECONDS",
        help="Restart a worker whose loop takes no step for this long. By default 1800 plus run.pause_seconds.",
    ),
]
Settings = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Any key of the cluster file, such as algorithm.push=0.1."),
]
RuleOption = Annotated[
    Rule | None, typer.Option(help="Aggregation rule. By default audited with auditors, else spectral.")
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def print_result(as_json: bool, document: object, text: str) -> None:
    """Prints a command's result, as JSON or as text."""
    print(json.dumps(msgspec.to_builtins(document)) if as_json else text, flush=True)
