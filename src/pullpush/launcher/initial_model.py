"""Produces the model of round 0: from the user's training command, from a file, or from both."""

import contextlib
import re
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.launcher.checkpoint import load_checkpoint
from pullpush.launcher.processes import ManagedProcess
from pullpush.launcher.supervisor import describe_exit
from pullpush.launcher.topology import get_worker_environment
from pullpush.launcher.warm_start import fit_checkpoint
from pullpush.protocol.layout import Array, TensorSpec, describe_arrays, remove_compile_prefixes
from pullpush.protocol.records import Record
from pullpush.storage.model_file import conform_tensors, load_initial_model, load_model, save_model
from pullpush.storage.model_state import compute_model_hash
from pullpush.worker.environment import INITIAL_MODEL_VARIABLE
from pullpush.worker_status import CPU_VARIABLE

ModelWriter = Callable[[Config], None]
"""A function that writes the file `run.initial_model`."""

_NOTICE_SECONDS = 20.0
_GPU_DRIVER_PATH = Path("/dev/nvidiactl")
_GPU_COUNT_PATTERN = re.compile(r"(--nproc[-_]per[-_]node[=\0 ])gpu\b")
"""Matches in the command's arguments, joined by NUL. torchrun counts the GPUs before a script can import pullpush."""
_NO_GPU_ADVICE = (
    "This host has no GPU, and the command also failed with the CPU in place of one. If that is the cause, use a host "
    "with a GPU, a command that builds the same model on the CPU, or `init` with an export as --initial-model"
)
_PROCESS_GROUP_ADVICE = (
    "it starts a torch.distributed process group, but WORLD_SIZE and RANK describe workers that train independently; "
    "import pullpush before init_process_group, which gives each worker a group of its own, or start it with torchrun"
)


def write_initial_model(
    config: Config, command: Sequence[str], warm_start: Path | None, environment: Mapping[str, str] | None = None
) -> None:
    """Writes `run.initial_model`. The command gives the tensors and their kinds; `warm_start` replaces the values."""
    checkpoint = load_checkpoint(warm_start) if warm_start else None
    tensors: dict[str, Array] = {}
    specs = checkpoint.specs if checkpoint else None
    if command:
        tensors, specs = _capture_model(config, command, environment or {})
    if specs is None:
        raise ConfigError(
            f"{warm_start} was not written by pullpush, so it does not say which tensors are parameters; "
            "also give the training command after `--`"
        )
    specs = tuple(  # An export of release 0.1.0 has the prefixes of compiled modules.
        replace(
            spec,
            name=remove_compile_prefixes(spec.name),
            tied_to=spec.tied_to and remove_compile_prefixes(spec.tied_to),
        )
        for spec in specs
    )
    if checkpoint:
        tensors, report = fit_checkpoint(checkpoint, specs, tensors)
        print(report, file=sys.stderr)
    save_model(config.initial_model_path, tensors, specs)


def prepare_initial_model(config: Config, command: Sequence[str], warm_start: Path | None, *, resume: bool) -> None:
    """Writes `run.initial_model` if it is missing. An existing file is kept, since a run may have started from it.

    Raises ConfigError if that file is not the model of `warm_start` or, unless `resume`, the model of `command`.
    """
    path = config.initial_model_path
    if not path.exists():
        if not command and not warm_start:
            raise ConfigError(f"{path} is missing; give the training command after `--`, or --initial-model")
        write_initial_model(config, command, warm_start)
    elif warm_start:
        tensors, specs = load_model(path)
        if command and not resume:  # New classes get the script's own values, which need not repeat.
            with capture_candidate(config, lambda other: write_initial_model(other, command, warm_start)) as candidate:
                if load_initial_model(candidate)[1].specs != load_initial_model(path)[1].specs:
                    raise ConfigError(
                        f"{path} has other tensors than the script's model; start a new run in another directory"
                    )
        values = fit_checkpoint(load_checkpoint(warm_start), specs or describe_arrays(tensors), tensors).tensors
        if compute_model_hash(values) != compute_model_hash(tensors):
            raise ConfigError(f"{path} exists and differs from {warm_start}; start a new run in another directory")
    elif command and not resume:
        with capture_candidate(config, lambda other: write_initial_model(other, command, None)) as candidate_path:
            if compute_initial_hash(candidate_path) != compute_initial_hash(path):
                raise ConfigError(describe_difference(config, candidate_path, "use another directory"))


@contextlib.contextmanager
def capture_candidate(config: Config, write_model: ModelWriter) -> Iterator[Path]:
    """Yields a temporary file with the model that a new run would start from."""
    with tempfile.TemporaryDirectory(dir=config.path.parent) as directory:
        path = Path(directory, "initial.safetensors").absolute()
        document = replace(config.document, run=replace(config.run, initial_model=str(path)))
        try:
            write_model(Config(document, config.path))
        except ConfigError as error:
            raise ConfigError(f"{error}\nTo resume without comparing its model with round 0, pass --resume") from None
        yield path


def compute_initial_hash(path: Path) -> str:
    """Returns the model hash of round 0 of a run that starts from `path`."""
    return compute_model_hash(load_initial_model(path)[0])


def describe_difference(config: Config, candidate_path: Path, new_run_advice: str) -> str:
    """Returns the error message for a command whose model is not round 0, with the first tensor that differs."""
    detail = ""
    with contextlib.suppress(ConfigError):  # The file may have been deleted once round 0 was stored.
        models = [load_initial_model(path)[0] for path in (candidate_path, config.initial_model_path)]
        hashes = [{name: compute_model_hash({name: array}) for name, array in model.items()} for model in models]
        names = (name for name in hashes[0] | hashes[1] if hashes[0].get(name) != hashes[1].get(name))
        detail = next((f", first in {name!r}" for name in names), "")
    return (
        f"the script's initial model differs from round 0 of the run in {config.path.parent}{detail}. Pass --resume to "
        "go on with that run and ignore the script's values, as for a script that has no seed or loads its own "
        f"checkpoint; for a new run from these values, {new_run_advice}"
    )


def check_initial_model(config: Config, first_record: Record) -> None:
    """Raises ConfigError unless round 0 on the servers is `run.initial_model`, if this machine has that file."""
    path = config.initial_model_path
    if path.exists() and compute_initial_hash(path) != first_record.commit.model_hash:
        raise ConfigError(
            f"the servers' run did not start from {path}, so their data directories are those of an earlier run; "
            "stop them, and copy the bundles to new directories"
        )


def check_baseline_model(config: Config) -> None:
    """Raises ConfigError if an evaluator on this machine could not load `gate.baseline_model`."""
    gate = config.document.gate
    if gate.baseline_model and gate.mode != "off" and config.initial_model_path.exists():
        path, specs = config.resolve_path(gate.baseline_model), load_initial_model(config.initial_model_path)[1].specs
        try:
            conform_tensors(load_model(path)[0], specs, str(path))
        except ConfigError as error:
            raise ConfigError(f"gate.baseline_model: {error}") from None


def _capture_model(
    config: Config, command: Sequence[str], environment: Mapping[str, str]
) -> tuple[dict[str, Array], tuple[TensorSpec, ...] | None]:
    """Runs the command as worker 0 up to the construction of its Worker, which saves the model and exits."""
    with tempfile.TemporaryDirectory(dir=config.path.parent) as directory:
        path = Path(directory) / "model.safetensors"
        variables = {**get_worker_environment(config, 0, [0]), **environment}
        variables[INITIAL_MODEL_VARIABLE] = str(path)
        process = ManagedProcess("initial-model", command, config.resolve_path("logs", "initial-model.log"), variables)
        process.attach_status_file(Path(directory))
        try:
            process.start()
            if process.wait(_NOTICE_SECONDS) is None:
                notice = f"Waiting for worker 0 to construct its Worker; its output is in {process.log_path}"
                if config.resolve_path(config.run.data_directory).exists():
                    notice += ". With --resume, a run resumes without this start"
                print(notice, file=sys.stderr)
            exit_code = process.wait() or 0
        finally:
            process.kill()
        if not path.exists():
            problem = f"`{' '.join(command)}` {describe_exit(exit_code)} before it constructed a pullpush.Worker"
            if cause := process.read_config_error():
                problem = f"{problem}: ConfigError: {cause}"
            log_tail = process.read_log_tail()
            if "env:// rendezvous" in log_tail:
                problem = f"{problem}: {_PROCESS_GROUP_ADVICE}"
            elif exit_code > 0 and not (cause or CPU_VARIABLE in environment or _GPU_DRIVER_PATH.exists()):
                # Retries after any error, since a missing GPU has no reliable message: a script that counts GPUs may
                # just divide by zero.
                cpu_command = _GPU_COUNT_PATTERN.sub(r"\g<1>1", "\0".join(command)).split("\0")
                with contextlib.suppress(ConfigError):
                    model = _capture_model(config, cpu_command, {**environment, CPU_VARIABLE: "1"})
                    print("The script needs a GPU, so its initial model was built on the CPU instead", file=sys.stderr)
                    return model
                log_tail = f"{log_tail}\n{_NO_GPU_ADVICE}; {process.log_path} has both outputs"
            raise ConfigError(f"{problem}\n{log_tail}".strip())
        return load_model(path)
