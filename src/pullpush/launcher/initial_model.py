"""Produces the model of round 0: from the user's training command, from a file, or from both."""

import sys
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.launcher.checkpoint import Checkpoint, load_checkpoint
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.supervisor import describe_exit
from pullpush.launcher.topology import get_worker_environment
from pullpush.launcher.warm_start import fit_checkpoint
from pullpush.protocol.layout import Array, TensorSpec, describe_arrays
from pullpush.protocol.records import Record
from pullpush.storage.model_file import load_initial_model, load_model, save_model
from pullpush.storage.model_state import compute_model_hash


def write_initial_model(
    config: Config, command: Sequence[str], warm_start: Path | None, environment: Mapping[str, str] | None = None
) -> None:
    """Writes `run.initial_model`. The command gives the tensors and their kinds; `warm_start` replaces the values."""
    checkpoint = load_checkpoint(warm_start) if warm_start else None
    tensors = None
    specs = checkpoint.specs if checkpoint else None
    if command:
        tensors, specs = _capture_model(config, command, environment or {})
    if specs is None:
        raise ConfigError(
            f"{warm_start} was not written by pullpush, so it does not say which tensors are parameters; "
            "also give the training command after `--`"
        )
    save_initial_model(config, tensors, specs, checkpoint)


def save_initial_model(
    config: Config, tensors: Mapping[str, Array] | None, specs: Sequence[TensorSpec], checkpoint: Checkpoint | None
) -> None:
    """Writes the script's `tensors`, with the values of `checkpoint` where it has them, and says which those are."""
    if checkpoint:
        warm_start = fit_checkpoint(checkpoint, specs, tensors)
        print(warm_start.report, file=sys.stderr)
        tensors = warm_start.tensors
    assert tensors is not None
    save_model(config.initial_model_path, tensors, specs)


def prepare_initial_model(config: Config, command: Sequence[str], warm_start: Path | None) -> None:
    """Writes `run.initial_model` if it is missing. An existing one is kept, because a run may have started from it."""
    path = config.initial_model_path
    if not path.exists():
        if not command and not warm_start:
            raise ConfigError(f"{path} is missing; give the training command after `--`, or --initial-model")
        write_initial_model(config, command, warm_start)
        return
    tensors, specs = load_model(path)
    if warm_start:
        values = fit_checkpoint(load_checkpoint(warm_start), specs or describe_arrays(tensors), tensors).tensors
        if compute_model_hash(values) != compute_model_hash(tensors):
            raise ConfigError(f"{path} exists and differs from {warm_start}; start a new run in another directory")
    if command:
        print(f"Keeping {path}; if the model has changed, start a new run in another directory", file=sys.stderr)


def check_initial_model(config: Config, first_record: Record) -> None:
    """Raises ConfigError unless round 0 on the servers is `run.initial_model`, if this machine has that file."""
    path = config.initial_model_path
    if path.exists() and compute_model_hash(load_initial_model(path)[0]) != first_record.commit.model_hash:
        raise ConfigError(
            f"the servers' run did not start from {path}, so their data directories are those of an earlier run; "
            "stop them, and copy the bundles to new directories"
        )


def _capture_model(
    config: Config, command: Sequence[str], environment: Mapping[str, str]
) -> tuple[dict[str, Array], tuple[TensorSpec, ...] | None]:
    """Runs the command as worker 0 up to the construction of its Worker, which saves the model and exits."""
    with tempfile.TemporaryDirectory(dir=config.path.parent) as directory:
        path = Path(directory) / "model.safetensors"
        variables = {**get_worker_environment(config, 0, [0]), **environment}
        variables["PULLPUSH_INITIAL_MODEL_OUTPUT"] = str(path)
        process = ManagedProcess("initial-model", command, config.resolve_path("logs", "initial-model.log"), variables)
        process.collect_config_errors(Path(directory))
        try:
            process.start()
            exit_code = process.wait() or 0
        finally:
            process.kill()
        if not path.exists():
            problem = f"`{' '.join(command)}` {describe_exit(exit_code)} before it constructed a pullpush.Worker"
            if cause := process.read_config_error():
                problem = f"{problem}: ConfigError: {cause}"
            raise ConfigError(f"{problem}\n{process.read_log_tail()}".strip())
        return load_model(path)
