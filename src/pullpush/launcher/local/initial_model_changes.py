"""Keeps a resumed run from training on an initial model that its script no longer produces."""

import contextlib
import shutil
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.files import sync_directory
from pullpush.inspection.console import print_message
from pullpush.inspection.summary import OUTPUT_FILE_NAMES
from pullpush.launcher.capture_trace import CaptureSettings, CaptureTrace, get_trace_path
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.model_similarity import (
    MIN_SAMPLE_SIZE,
    Tensors,
    are_values_equal,
    could_be_sample,
    find_unchanged_tensors,
    is_checkpoint_of_run,
    is_resampled,
)
from pullpush.storage.model_file import load_model

ModelWriter = Callable[[Config, CaptureSettings], None]

_MAX_CHECKPOINT_MODEL_COUNT = 16
"""With _MAX_CHECKPOINT_EXTRA_BYTES, keeps the search for a tensor's file from reading large data sets."""
_MAX_CHECKPOINT_EXTRA_BYTES = 2**20


def restart_untrained_run(config: Config, write_initial_model: ModelWriter) -> None:
    """If the initial model has changed, moves round 0 to a subdirectory, so that the servers start from the new one."""
    directory = config.path.parent
    data_directory = config.resolve_path(config.run.data_directory)
    with tempfile.TemporaryDirectory(dir=directory) as temporary_directory:
        path = _write_model_to(config, write_initial_model, CaptureSettings(), temporary_directory)
        if path.read_bytes() == config.initial_model_path.read_bytes():
            return
        kept_directory = Path(tempfile.mkdtemp(prefix="untrained-", dir=directory))
        shutil.copy(config.initial_model_path, kept_directory)
        # Without the data directory, the next launch creates the run again, so a crash at any point is safe.
        for old_path in (*(directory / name for name in (*OUTPUT_FILE_NAMES, "report.html")), data_directory):
            if old_path.exists():
                shutil.move(old_path, kept_directory)
        sync_directory(kept_directory)
        get_trace_path(config.initial_model_path).unlink(missing_ok=True)
        path.replace(config.initial_model_path)
        with contextlib.suppress(FileNotFoundError):
            get_trace_path(path).replace(get_trace_path(config.initial_model_path))
        sync_directory(directory)
    print_message(
        f"No round was trained, so the run starts from the new initial model; the old one is in {kept_directory}"
    )


@dataclass(frozen=True)
class _Capture:
    """The result of one start of the script."""

    differences: Tensors
    """The tensors that differ from round 0."""
    trace: CaptureTrace | None


class InitialModelCheck:
    """Compares the script's initial values with round 0, by starting it with the same and with other random states.

    `is_edited` is whether a file in the command has changed since the last launch.
    """

    def __init__(self, config: Config, write_initial_model: ModelWriter, *, is_edited: bool) -> None:
        self._config = config
        self._write_initial_model = write_initial_model
        self._is_edited = is_edited
        self._initial, specs = load_model(config.initial_model_path)
        self._buffer_names = {spec.name for spec in specs or () if spec.kind == "buffer"}
        self._trace = CaptureTrace.load(config.initial_model_path)
        self._settings = CaptureSettings(self._trace.entropy) if self._trace else CaptureSettings()

    def has_changes(self) -> bool:
        """Returns whether the initial values differ from round 0 by more than unseeded generators explain."""
        return bool(self._find_changes().differences)

    def check_values(self, record: LaunchRecord) -> None:
        """Raises ConfigError if the initial values have changed, unless they are a checkpoint of this run.

        Unless `is_edited`, another seed is accepted too, since a script may derive it from a job id or the date.
        """
        capture = self._find_changes()
        if not (changed := capture.differences):
            return
        if not self._is_checkpoint_or_sample(capture, record):
            if not (self._is_edited or self._has_edited_source(capture) or self._has_same_random_state(capture)):
                changed = self._exclude_seeded_tensors(changed)
            if changed and (
                len(changed) == len(capture.differences)
                or not self._is_checkpoint_or_sample(_Capture(changed, capture.trace), record)
            ):
                raise ConfigError(
                    f"the script now gives {next(iter(changed))!r} other initial values than this run started from, "
                    "and they are no checkpoint of it; choose another --output-directory for a new run from them, or "
                    f"undo that change to resume. To resume and ignore them, delete {self._config.initial_model_path}"
                )
        print_message(
            f"Ignoring the script's initial values of {next(iter(capture.differences))!r}, which differ from round 0 "
            "like a checkpoint of this run or another seed"
        )

    def _find_changes(self) -> _Capture:
        """Returns the differences from round 0 that unseeded generators do not explain.

        The script runs as worker 0, whose failure alone must not stop a run. It raises ConfigError only if `is_edited`.
        """
        try:
            first = self._capture_model(self._settings)
            if not first.differences:
                return first
            buffers = {name: self._initial[name] for name in self._buffer_names & first.differences.keys()}
            if buffers and self._has_same_random_state(first):
                # A buffer that training does not change is no statistic of a dry run, so it counts as a parameter.
                self._buffer_names -= find_unchanged_tensors(self._config, buffers)
            # With round 0's random state, every difference that repeats is a change, in an unseeded tensor too.
            # An edit may only have reordered the draws, so it is judged by the distributions if they can be compared.
            is_edited = self._is_edited or self._has_edited_source(first)
            has_samples = any(array.size >= MIN_SAMPLE_SIZE for array in first.differences.values())
            has_parameters = bool(first.differences.keys() - self._buffer_names)  # A dry run changes only buffers.
            repeat_entropy = has_parameters and self._has_same_random_state(first) and not (is_edited and has_samples)
            second = self._capture_model(self._settings if repeat_entropy else CaptureSettings())
        except ConfigError as error:
            if self._is_edited:
                path = self._config.initial_model_path
                raise ConfigError(f"{error}\nTo resume without this check, delete {path}") from None
            print_message(f"Resuming without comparing the script's initial model with round 0: {error}")
            return _Capture({}, None)
        return _Capture(self._exclude_random_tensors(first.differences, second, is_edited), first.trace)

    def _exclude_seeded_tensors(self, changed: Tensors) -> Tensors:
        """Returns `changed` without the tensors that another seed resamples from the distribution of round 0."""
        with contextlib.suppress(ConfigError):
            reseeded = self._capture_model(replace(self._settings, seed_offset=CaptureSettings().entropy))
            changed = self._exclude_random_tensors(changed, reseeded, compare_distributions=True)
        with contextlib.suppress(ConfigError):  # Restores files that depend on the seed, such as a data split.
            self._capture_model(self._settings)
        return changed

    def _exclude_random_tensors(self, changed: Tensors, other: _Capture, compare_distributions: bool) -> Tensors:
        def is_random(name: str) -> bool:
            initial = self._initial[name]
            samples = changed[name], other.differences.get(name, initial)
            if are_values_equal(*samples):
                return False
            # A buffer's values, such as the statistics of a dry run, are not independent.
            return not compare_distributions or name in self._buffer_names or could_be_sample(initial, *samples)

        return {name: array for name, array in changed.items() if not is_random(name)}

    def _is_checkpoint_or_sample(self, capture: _Capture, record: LaunchRecord) -> bool:
        model_size = sum(array.nbytes for array in self._initial.values())
        max_file_size = _MAX_CHECKPOINT_MODEL_COUNT * model_size + _MAX_CHECKPOINT_EXTRA_BYTES
        largest = max(capture.differences.values(), key=lambda array: array.size)
        written_at = capture.trace.find_modification_time(largest, max_file_size) if capture.trace else None
        allow_rising_rate = not self._is_edited
        if written_at is None:
            # A new file may hold the values in another dtype or order, and trained ones can look like a sample.
            captured_at = self._config.initial_model_path.stat().st_ctime
            has_new_file = capture.trace and capture.trace.has_new_file(
                self._trace, record.started_at, captured_at, largest.size
            )
            if not (self._is_edited or has_new_file) and is_resampled(capture.differences, self._initial):
                return True
        elif written_at < record.started_at:
            return False
        elif record.active_until is not None and written_at > record.active_until:
            allow_rising_rate = False  # No worker wrote this file, but it may be a copy of a checkpoint.
        return is_checkpoint_of_run(
            self._config, capture.differences, self._initial, allow_rising_rate=allow_rising_rate
        )

    def _has_same_random_state(self, capture: _Capture) -> bool:
        return bool(self._trace and capture.trace and capture.trace.random_state_hash == self._trace.random_state_hash)

    def _has_edited_source(self, capture: _Capture) -> bool:
        return bool(self._trace and capture.trace and capture.trace.has_edited_source(self._trace))

    def _capture_model(self, settings: CaptureSettings) -> _Capture:
        with tempfile.TemporaryDirectory(dir=self._config.path.parent) as directory:
            path = _write_model_to(self._config, self._write_initial_model, settings, directory)
            differences = {
                name: array
                for name, array in load_model(path)[0].items()
                if not are_values_equal(array, self._initial.get(name, array))
            }
            return _Capture(differences, CaptureTrace.load(path))


def _write_model_to(config: Config, write_model: ModelWriter, settings: CaptureSettings, directory: str) -> Path:
    path = Path(directory, "initial.safetensors")
    document = replace(config.document, run=replace(config.run, initial_model=str(path)))
    write_model(Config(document, config.path), settings)
    return path
