"""Keeps a resumed run from training on an initial model that its script no longer produces."""

import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.files import sync_directory
from pullpush.inspection.console import print_message
from pullpush.inspection.summary import OUTPUT_FILE_NAMES
from pullpush.launcher.local.model_similarity import are_values_equal, is_checkpoint_of_run, is_resampled
from pullpush.protocol.layout import Array
from pullpush.storage.model_file import load_model

ModelWriter = Callable[[Config], None]


def restart_untrained_run(config: Config, write_initial_model: ModelWriter) -> None:
    """If the initial model has changed, moves round 0 to a subdirectory, so that the servers start from the new one."""
    directory = config.path.parent
    data_directory = config.resolve_path(config.run.data_directory)
    with tempfile.TemporaryDirectory(dir=directory) as temporary_directory:
        path = _write_model_to(config, write_initial_model, temporary_directory)
        if path.read_bytes() == config.initial_model_path.read_bytes():
            return
        kept_directory = Path(tempfile.mkdtemp(prefix="untrained-", dir=directory))
        shutil.copy(config.initial_model_path, kept_directory)
        # Without the data directory, the next launch creates the run again, so a crash at any point is safe.
        for old_path in (*(directory / name for name in (*OUTPUT_FILE_NAMES, "report.html")), data_directory):
            if old_path.exists():
                shutil.move(old_path, kept_directory)
        sync_directory(kept_directory)
        path.replace(config.initial_model_path)
        sync_directory(directory)
    print_message(
        f"No round was trained, so the run starts from the new initial model; the old one is in {kept_directory}"
    )


def find_changed_tensors(config: Config, write_initial_model: ModelWriter, *, is_edited: bool) -> dict[str, Array]:
    """Returns the tensors to which the script now gives other fixed initial values. Unseeded ones are left out.

    The script runs as worker 0, whose failure alone must not stop a run. It raises ConfigError only if `is_edited`.
    """

    def capture_differences() -> dict[str, Array]:
        with tempfile.TemporaryDirectory(dir=config.path.parent) as directory:
            tensors = load_model(_write_model_to(config, write_initial_model, directory))[0]
        return {name: array for name, array in tensors.items() if not are_values_equal(array, stored.get(name, array))}

    stored = load_model(config.initial_model_path)[0]
    try:
        first = capture_differences()
        second = capture_differences() if first else {}
    except ConfigError as error:
        if is_edited:
            raise ConfigError(f"{error}\nTo resume without this check, delete {config.initial_model_path}") from None
        print_message(f"Resuming without comparing the script's initial model with round 0: {error}")
        return {}
    return {name: array for name, array in second.items() if name in first and are_values_equal(array, first[name])}


def check_initial_values(config: Config, write_initial_model: ModelWriter, *, is_edited: bool) -> None:
    """Raises ConfigError if the script's initial values have changed, unless they are a checkpoint of this run.

    Unless `is_edited`, another seed is accepted too, since a script may derive it from a job id or the date.
    """
    if not (changed := find_changed_tensors(config, write_initial_model, is_edited=is_edited)):
        return
    if not is_edited and is_resampled(changed, load_model(config.initial_model_path)[0]):
        return
    if not is_checkpoint_of_run(config, changed, is_edited=is_edited):
        raise ConfigError(
            f"the script now gives {next(iter(changed))!r} other initial values than this run started from, and they "
            "are no checkpoint of it; choose another --output-directory for a new run from them, or undo that change "
            f"to resume. To resume and ignore them, delete {config.initial_model_path}"
        )


def _write_model_to(config: Config, write_initial_model: ModelWriter, directory: str) -> Path:
    path = Path(directory, "initial.safetensors")
    write_initial_model(Config(replace(config.document, run=replace(config.run, initial_model=str(path))), config.path))
    return path
