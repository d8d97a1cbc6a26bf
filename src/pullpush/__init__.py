"""Local SGD with pull-push consensus, robust sharded aggregation and replicated, ordered commits."""

import importlib
from typing import TYPE_CHECKING, Any

from pullpush.errors import ConfigError, IntegrityError, PullPushError, RunFailedError, UnavailableError
from pullpush.extras import require_extra

if TYPE_CHECKING:
    from pullpush.client import Client
    from pullpush.inspection.evaluator import evaluate_commits
    from pullpush.storage.model_file import save_model
    from pullpush.worker.array_worker import ArrayWorker
    from pullpush.worker.environment import load_worker_config
    from pullpush.worker.integrations.lightning import LightningCallback as LightningCallback
    from pullpush.worker.integrations.transformers import TrainerCallback as TrainerCallback
    from pullpush.worker.torch.loss import AdjustedLoss
    from pullpush.worker.torch.worker import Worker

__all__ = [
    "AdjustedLoss",
    "ArrayWorker",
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

# Imported on first use, so that servers and the client never load torch.
_MODULES = {
    "AdjustedLoss": "worker.torch.loss",
    "ArrayWorker": "worker.array_worker",
    "Client": "client",
    # The callbacks are not in `__all__`, because they import their frameworks.
    "LightningCallback": "worker.integrations.lightning",
    "TrainerCallback": "worker.integrations.transformers",
    "Worker": "worker.torch.worker",
    "evaluate_commits": "inspection.evaluator",
    "load_worker_config": "worker.environment",
    "save_model": "storage.model_file",
}
_TORCH_NAMES = ("AdjustedLoss", "LightningCallback", "TrainerCallback", "Worker", "evaluate_commits")


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'pullpush' has no attribute {name!r}")
    if name in _TORCH_NAMES:
        require_extra("torch", f"pullpush.{name}")
    return getattr(importlib.import_module(f"pullpush.{_MODULES[name]}"), name)
