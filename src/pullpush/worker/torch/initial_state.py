"""The state of a complete reset, which a worker and an auditor each build independently."""

import functools
import gc
from collections.abc import Mapping

import numpy as np

from pullpush.errors import ConfigError
from pullpush.worker.state import CarriedState, StateHolder
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.gradient_scalers import GradientScalers
from pullpush.worker.torch.optimizer_state import OptimizerRollback


class InitialState:
    """The state of all holders before the first round, except the data's position and the schedulers' units."""

    def __init__(
        self, holders: Mapping[str, StateHolder], rollback: OptimizerRollback, scalers: GradientScalers, data: DataOrder
    ) -> None:
        self._holders = {name: holder for name, holder in holders.items() if name not in ("data", "schedule")}
        self._schedule = holders["schedule"]
        self._rollback = rollback
        self._scalers = scalers
        self._data = data
        self._state: CarriedState | None = None

    def save(self) -> CarriedState:
        """Returns the initial state. The first call captures it, after the script has created its scaler."""
        if self._state is None:
            self._rollback.restore_round_start()  # Undoes a trial step.
            gc.collect()  # Otherwise a scaler that the script has dropped would be found in some processes only.
            arrays = CarriedState.from_holders(self._holders).arrays
            # Zeros that are never written take no memory.
            copies = {
                name: array.copy() if array.any() else np.zeros(array.shape, array.dtype)
                for name, array in arrays.items()
            }
            self._state = CarriedState(copies)
        return self._state

    @functools.cached_property
    def digest(self) -> str:
        """A digest of the optimizer's and the scaler's initial state, which differs after loading a checkpoint."""
        arrays = self.save().arrays
        parts = {name: array for name, array in arrays.items() if name.startswith(("optimizer.", "divergence."))}
        return CarriedState(parts).compute_hash()[:8]

    def restore(self, description: str | None = None) -> str:
        """Loads the initial state, and returns the schedulers' inferred units as text, since a reset keeps them.

        `description` is such a text to adopt. Raises ValueError if it does not fit.
        """
        state = self.save()
        self._scalers.invalidate_cache()  # Finds any scaler that the loop has created since.
        try:
            state.load_into(self._holders)
        except ValueError as error:
            raise ConfigError(f"{error}; in an audited run, create each GradScaler before the loop") from error
        self._data.reset()
        if description is not None:
            units = CarriedState({"schedule.unit": np.frombuffer(bytes.fromhex(description), np.uint8)})
            units.load_into({"schedule": self._schedule})
        return self._schedule.export_state()["unit"].astype(np.uint8).tobytes().hex()
