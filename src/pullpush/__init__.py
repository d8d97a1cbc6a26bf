"""Local SGD with pull-push consensus, robust sharded aggregation and replicated, ordered commits."""

import atexit
import importlib
import os
from typing import TYPE_CHECKING, Any

from pullpush.errors import ConfigError, IntegrityError, PullPushError, RunFailedError, UnavailableError
from pullpush.worker_status import CPU_VARIABLE, record_exit

if TYPE_CHECKING:
    from pullpush.client import Client
    from pullpush.inspection.evaluator import evaluate_commits
    from pullpush.storage.model_file import save_model
    from pullpush.worker.alone import load_worker_config
    from pullpush.worker.array_worker import ArrayWorker
    from pullpush.worker.integrations.lightning import LightningCallback as LightningCallback
    from pullpush.worker.integrations.transformers import TrainerCallback as TrainerCallback
    from pullpush.worker.state import CarriedState
    from pullpush.worker.torch.loss import AdjustedLoss
    from pullpush.worker.torch.worker import Worker

__all__ = [
    "AdjustedLoss",
    "ArrayWorker",
    "CarriedState",
    "Client",
    "ConfigError",
    "IntegrityError",
    "PullPushError",
    "RunFailedError",
    "UnavailableError",
    "Worker",
    "evaluate_commits",
    "load_worker_config",
    "save_model",
]

atexit.register(record_exit)
# Runs on import, because a script starts its process group before it constructs its Worker.
if "PULLPUSH_WORKER_INDEX" in os.environ:
    importlib.import_module("pullpush.worker.process_group").isolate_process_group()
# Runs on import, because a script moves its model to CUDA before it constructs its Worker.
if CPU_VARIABLE in os.environ:
    importlib.import_module("pullpush.worker.torch.cpu_stand_in").redirect_cuda()

# Imported on first use, so that servers and the client never load torch.
_MODULES = {
    "AdjustedLoss": "worker.torch.loss",
    "ArrayWorker": "worker.array_worker",
    "CarriedState": "worker.state",
    "Client": "client",
    "LightningCallback": "worker.integrations.lightning",
    "TrainerCallback": "worker.integrations.transformers",
    "Worker": "worker.torch.worker",
    "evaluate_commits": "inspection.evaluator",
    "load_worker_config": "worker.alone",
    "save_model": "storage.model_file",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'pullpush' has no attribute {name!r}")
    return getattr(importlib.import_module(f"pullpush.{_MODULES[name]}"), name)
