"""Controls and records the inputs of a script up to its Worker. journal/wrong-3-stale-initial-model.md."""

import contextlib
import json
import mmap
import os
import secrets
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from pullpush.protocol.layout import Array

_HOOKS_DIRECTORY = Path(__file__).with_name("capture_hooks")
_SEARCH_BYTES = 256


class CaptureSettings(Struct, frozen=True):
    """The random state of one start of the script."""

    entropy: int = msgspec.field(default_factory=lambda: 1 + secrets.randbelow(2**32 - 1))
    """Replaces the operating system's entropy in the generators that the script does not seed."""
    seed_offset: int = 0
    """Is added to the seeds that the script sets."""

    def get_environment(self, model_path: Path, python_path: str | None = None) -> dict[str, str]:
        """Returns the variables that load `capture_hooks/sitecustomize.py`, which writes the trace of `model_path`.

        `python_path` replaces this process's PYTHONPATH.
        """
        python_path = python_path or os.environ.get("PYTHONPATH")
        settings = msgspec.structs.asdict(self) | {"trace_path": str(get_trace_path(model_path).absolute())}
        return {
            "PYTHONPATH": os.pathsep.join(filter(None, (str(_HOOKS_DIRECTORY), python_path))),
            "PULLPUSH_CAPTURE_SETTINGS": json.dumps(settings),
            "PULLPUSH_CAPTURE_ENTROPY": str(self.entropy),
        }


def get_trace_path(model_path: Path) -> Path:
    """Returns the path of a captured model's CaptureTrace."""
    return model_path.with_suffix(".trace.json")


class CaptureTrace(Struct, frozen=True):
    """What a script had used when it constructed its Worker."""

    entropy: int
    random_state_hash: str
    """Equal in two starts if they used the same seeds, and drew the same number of values."""
    source_hashes: dict[str, str]
    """By name, for the imported modules that are not installed packages."""
    read_paths: list[str]

    @classmethod
    def load(cls, model_path: Path) -> "CaptureTrace | None":
        """Returns None for a model of an earlier release, or of a command that ignores PYTHONPATH."""
        with contextlib.suppress(OSError, ValueError):  # `json` accepts the surrogates of paths that are not UTF-8.
            return msgspec.convert(json.loads(get_trace_path(model_path).read_bytes()), cls)
        return None

    def has_edited_source(self, earlier: "CaptureTrace") -> bool:
        """Returns whether a module that both starts imported differs."""
        return any(earlier.source_hashes.get(name, value) != value for name, value in self.source_hashes.items())

    def has_new_file(self, earlier: "CaptureTrace | None", started_at: float, ended_at: float, min_size: int) -> bool:
        """Returns whether `read_paths` has a file of at least `min_size` bytes that `earlier` did not use as it is.

        `earlier` ran from `started_at` to `ended_at`, so a file from that interval is its own, such as a data cache.
        """
        earlier_paths = set((earlier or self).read_paths)
        for path in self.read_paths:
            with contextlib.suppress(OSError):
                status = os.stat(path)
                is_new = status.st_ctime > ended_at or (status.st_ctime < started_at and path not in earlier_paths)
                if is_new and os.path.isfile(path) and status.st_size >= min_size and not path.startswith("/sys/"):
                    return True
        return False

    def find_modification_time(self, tensor: Array, max_file_size: int) -> float | None:
        """Returns when the newest of `read_paths` that holds the bytes of `tensor` was written, if there is one."""
        values = tensor.ravel()
        if not (is_distinct := values != values[:1]).any():
            return None  # Constant values can occur in any file.
        content = values.tobytes()
        offset = (int(np.argmax(is_distinct)) - 1) * values.itemsize
        times = []
        for path in map(Path, self.read_paths):
            with contextlib.suppress(OSError, ValueError):
                if path.is_file() and len(content) <= (status := path.stat()).st_size <= max_file_size:
                    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
                        start = data.find(content[offset : offset + _SEARCH_BYTES]) - offset
                        if start >= 0 and data[start : start + len(content)] == content:
                            times.append(status.st_mtime)
        return max(times, default=None)
