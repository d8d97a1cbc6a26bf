"""Gives a worker that is one process a process group of one rank. See journal/ranks.md.

The launcher's RANK and WORLD_SIZE number the workers, but timm, torchvision and Accelerate interpret them as a request
to start a process group, which would wait for the other workers. This module does not import torch.
"""

import importlib.machinery
import multiprocessing
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any
from urllib.parse import parse_qsl, urlparse

from pullpush.errors import ConfigError
from pullpush.worker_status import record_config_errors

_MODULE_NAME = "torch.distributed.rendezvous"


def isolate_process_group() -> None:
    """Patches torch's rendezvous, now or when torch is imported. Call it in a worker that a launcher has started."""
    if "TORCHELASTIC_RUN_ID" in os.environ:  # torchrun has overwritten the variables for the worker's own ranks.
        return
    os.environ.setdefault("MASTER_ADDR", "127.0.0.1")  # Accelerate requires it. Nothing connects to it.
    if module := sys.modules.get(_MODULE_NAME):
        _replace_handlers(module)
    else:
        sys.meta_path.insert(0, _RendezvousFinder)


class _RendezvousFinder(importlib.machinery.PathFinder):
    @classmethod
    def find_spec(cls, name: str, path: Any = None, target: Any = None) -> Any:
        if name != _MODULE_NAME:
            return None
        spec: Any = super().find_spec(name, path, target)
        execute_module = spec.loader.exec_module

        def execute_and_replace(module: Any) -> None:
            execute_module(module)
            _replace_handlers(module)

        spec.loader.exec_module = execute_and_replace
        return spec


def _replace_handlers(module: Any) -> None:
    handlers = module._rendezvous_handlers
    handlers |= {scheme: partial(_join_group, handlers[scheme]) for scheme in ("env", "file", "tcp")}


def _join_group(handler: Callable[..., Iterator[Any]], url: str, **options: Any) -> Iterator[Any]:
    """Yields the store, the rank and the world size, as torch's `handler` does."""
    query = dict(parse_qsl(urlparse(url).query))
    rank, world_size = (query.get(name, os.environ.get(name.upper())) for name in ("rank", "world_size"))
    if multiprocessing.parent_process():  # The script has started its own ranks, as with `torch.multiprocessing.spawn`.
        yield from handler(url, **options)
    elif world_size == "1" or [rank, world_size] == [
        os.getenv(f"PULLPUSH_WORKER_{name}") for name in ("INDEX", "COUNT")
    ]:
        yield sys.modules["torch.distributed"].HashStore(), 0, 1
    else:
        with record_config_errors():
            raise ConfigError(
                f"the script starts a process group of {world_size} ranks, but this worker is one process; start it "
                f"with `torchrun --standalone --nproc-per-node {world_size}`, or use one device"
            )
