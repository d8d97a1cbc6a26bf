"""Refuses weights that a script loads between `Worker()` and its loop, which a new run would discard."""

import contextlib
from pathlib import Path

from torch import nn

from pullpush.files import write_atomically
from pullpush.worker.torch.model_checks import check_initial_values, sample_parameters


class InitialValueCheck:
    """Applies until one start has passed it. After a restart in round 1, the weights are the run's own checkpoint.

    `path` stores the id of the run in which the check passed.
    """

    def __init__(self, model: nn.Module, path: Path | None, run_id: str) -> None:
        self._model = model
        self._path = path
        self._run_id = run_id.encode()
        self._samples = sample_parameters(model)

    def check_values(self) -> None:
        """Call before the first round. Raises ConfigError if a parameter has changed since the constructor."""
        with contextlib.suppress(OSError):
            if self._path and self._path.read_bytes() == self._run_id:
                return
        check_initial_values(self._model, self._samples)
        if self._path:
            with contextlib.suppress(OSError):  # A full disk must not stop the training.
                self._path.parent.mkdir(parents=True, exist_ok=True)
                write_atomically(self._path, [self._run_id])
