"""Runs at the start of the user's interpreter while a launcher captures the initial model. See `capture_trace.py`.

It uses only the standard library, and imports neither torch nor NumPy, because a wrapper may use another interpreter.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import hashlib
import importlib.machinery
import importlib.util
import itertools
import json
import numbers
import os
import sys
from collections.abc import Callable
from typing import Any

_SETTINGS = json.loads(os.environ.get("PULLPUSH_CAPTURE_SETTINGS", "{}"))
_ENTROPY = int(os.environ.pop("PULLPUSH_CAPTURE_ENTROPY", 0))  # Child processes must not repeat each other's values.
_PID = os.getpid()
_CODE_SUFFIXES = (".py", ".pyc", ".nbi", ".nbc", "entry_points.txt")  # Other processes rewrite Numba's cache.
_MAX_HASHED_SEED_CALLS = 64  # A script may seed once per sample.

_read_paths: collections.deque[str] = collections.deque(maxlen=10_000)
_state_getters: dict[str, Callable[[], object]] = {}
_random_state_hash = hashlib.sha256()


def _hash_random_states() -> None:
    _random_state_hash.update(repr([get_state() for _, get_state in sorted(_state_getters.items())]).encode())


def _wrap_seed_function(module: Any, name: str) -> None:
    """Makes the function `name` add `seed_offset` to an integer seed, and hash the states that it overwrites."""
    function = getattr(module, name)
    call_counter = itertools.count()

    def add_offset(value: Any) -> Any:
        offset = _SETTINGS["seed_offset"]
        return (int(value) + offset) % 2**32 if offset and isinstance(value, numbers.Integral) else value

    @functools.wraps(function)
    def seed_with_offset(*arguments: Any, **options: Any) -> Any:
        if next(call_counter) < _MAX_HASHED_SEED_CALLS:
            _hash_random_states()
        options = {key: add_offset(value) if key == "seed" else value for key, value in options.items()}
        return function(*map(add_offset, arguments[:1]), *arguments[1:], **options)

    setattr(module, name, seed_with_offset)


def _patch_torch(torch: Any) -> None:
    if _ENTROPY and os.getpid() == _PID:
        torch.default_generator.manual_seed(_ENTROPY)
    _state_getters["torch"] = lambda: torch.get_rng_state().tolist()
    if _SETTINGS["seed_offset"]:
        _wrap_seed_function(torch.random, "manual_seed")
        torch.manual_seed = torch.random.manual_seed
    else:  # TorchScript cannot compile a wrapper of `manual_seed`, which calls this before it seeds the CPU.
        _wrap_seed_function(torch.cuda, "manual_seed_all")


def _patch_numpy_random(module: Any) -> None:
    default_rng = module.default_rng
    generators: collections.deque[Any] = collections.deque(maxlen=256)
    counter = itertools.count()

    @functools.wraps(default_rng)
    def create_generator(seed: Any = None) -> Any:
        if seed is None and _ENTROPY and os.getpid() == _PID:
            seed = [_ENTROPY, next(counter)]
        generators.append(generator := default_rng(seed))
        return generator

    def get_state() -> object:
        state = module.get_state(legacy=False)
        return json.dumps(
            [state, *(item.bit_generator.state for item in list(generators))], default=lambda key: key.tolist()
        )

    if _ENTROPY and os.getpid() == _PID:
        module.seed([_ENTROPY, 0])  # The scalar would give torch's stream.
    _state_getters["numpy"] = get_state
    module.default_rng = create_generator
    _wrap_seed_function(module, "default_rng")
    _wrap_seed_function(module, "seed")


def _patch_safetensors(module: Any) -> None:
    """Its native code raises no audit event."""
    load_file = module.load_file

    @functools.wraps(load_file)
    def record_and_load_file(filename: Any, *arguments: Any, **options: Any) -> Any:
        _handle_audit_event("open", (filename, "r", os.O_RDONLY))
        return load_file(filename, *arguments, **options)

    module.load_file = record_and_load_file


_PATCHES = {
    "torch": _patch_torch,
    "numpy.random": _patch_numpy_random,
    "safetensors.numpy": _patch_safetensors,
    "safetensors.torch": _patch_safetensors,
}


class _PatchingLoader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module: Any) -> None:
        super().exec_module(module)
        _PATCHES[self.name](module)


class _PatchingFinder:
    def find_spec(self, name: str, path: Any = None, target: Any = None) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path) if name in _PATCHES else None
        if spec and type(spec.loader) is importlib.machinery.SourceFileLoader:
            spec.loader = _PatchingLoader(name, spec.loader.path)
            return spec
        return None


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("open", "os.rename"):
        with contextlib.suppress(Exception):  # An exception would abort the script's own operation.
            if event == "open":
                path = os.fsdecode(arguments[0])
                if not (arguments[2] & os.O_WRONLY or path.endswith(_CODE_SUFFIXES)):
                    _read_paths.append(os.path.abspath(path))
            elif os.fsdecode(arguments[1]) == os.environ["PULLPUSH_INITIAL_MODEL_OUTPUT"]:
                _write_trace()


def _write_trace() -> None:
    """Writes a CaptureTrace. Only the process that saves the model calls this."""
    _hash_random_states()
    library_prefixes = os.path.dirname(os.__file__) + os.sep, sys.modules["pullpush"].__path__[0] + os.sep
    source_hashes = {}
    for module in list(sys.modules.values()):
        with contextlib.suppress(Exception):  # `sys.modules` can hold any object, and lazy modules load on access.
            path = object.__getattribute__(module, "__file__")
            if path.endswith(".py") and "-packages" + os.sep not in path and not path.startswith(library_prefixes):
                with open(path, "rb") as source:
                    source_hashes[module.__name__] = hashlib.sha256(source.read()).hexdigest()
    trace = {
        "entropy": _SETTINGS["entropy"],
        "random_state_hash": _random_state_hash.hexdigest(),
        "source_hashes": source_hashes,
        "read_paths": sorted(set(_read_paths)),
    }
    with open(_SETTINGS["trace_path"], "w") as file:
        json.dump(trace, file)


def _import_shadowed_module() -> None:
    """Runs the installation's own `sitecustomize`, if it has one."""
    sys.path[:] = [entry for entry in sys.path if entry != os.path.dirname(__file__)]
    spec = importlib.machinery.PathFinder.find_spec(__name__)
    if spec and spec.loader:
        sys.modules[__name__] = module = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)


if __name__ == "sitecustomize":
    if _SETTINGS:
        sys.meta_path.insert(0, _PatchingFinder())
        sys.addaudithook(_handle_audit_event)
        if _SETTINGS["seed_offset"]:
            _wrap_seed_function(importlib.import_module("random"), "seed")
    _import_shadowed_module()
