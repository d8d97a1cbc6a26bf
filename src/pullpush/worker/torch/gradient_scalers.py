"""Repairs a gradient scaler after a divergence: see journal/bugs/hang-132-collapsed-scale.md."""

import gc
import inspect
from typing import Any
from weakref import WeakKeyDictionary

from torch.amp.grad_scaler import GradScaler

from pullpush.worker.torch.instances import find_instances

_MIN_SCALE = 2.0**-24
"""Below this scale, a gradient of 1 underflows float16."""
_RESET_SCALE = 2.0**16
_CHECK_INTERVAL = 8
"""The skipped batches between two checks of the scales, since reading a scale synchronizes with the device."""


def _sort_by_reference(scalers: list[GradScaler], excluded: object) -> list[GradScaler]:
    """Returns `scalers` in the order in which a breadth-first search from the callers' variables reaches them.

    That order is the same in each process of a script, whereas the garbage collector's depends on its past collections.
    The search does not pass through `excluded`.
    """
    values: list[object] = []
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_globals is not globals():
            values += [*frame.f_locals.values(), *frame.f_globals.values()]
    remaining = {id(scaler): scaler for scaler in scalers}
    ordered, visited_ids = [], {id(excluded)}
    for value in values:
        if len(remaining) < 2:
            break
        if gc.is_tracked(value) and id(value) not in visited_ids:
            visited_ids.add(id(value))
            if id(value) in remaining:
                ordered.append(remaining.pop(id(value)))
            values += gc.get_referents(value)
    return [*ordered, *remaining.values()]


class GradientScalers:
    """The script's scalers. Each batch that overflows halves the scale, and a scale of 0 never grows again."""

    def __init__(self) -> None:
        self._batch_count = 0
        self._scalers: list[GradScaler] | None = None
        self._ordered_scalers = WeakKeyDictionary[GradScaler, None]()
        """The enabled scalers, in the order of their states."""

    def count_batch(self) -> bool:
        """Call after a batch without a step. Returns whether a scale had collapsed; it has then been reset."""
        self._batch_count += 1
        return self._batch_count % _CHECK_INTERVAL == 0 and self.reset_scales(_MIN_SCALE)

    def reset_scales(self, min_scale: float) -> bool:
        """Resets each scale below `min_scale`, and returns whether any was. A high scale costs only a few steps."""
        used_scalers = (scaler for scaler in self._list_scalers() if getattr(scaler, "_scale", None) is not None)
        scalers = [scaler for scaler in used_scalers if scaler.get_scale() < min_scale]
        for scaler in scalers:
            scaler.load_state_dict(scaler.state_dict() | {"scale": _RESET_SCALE})
        return bool(scalers)

    def invalidate_cache(self) -> None:
        """Makes the next check search for scalers again, which is too slow for every check."""
        self._scalers = None

    def get_state(self) -> tuple[int, list[dict[str, Any]]]:
        """Returns the count of batches toward the next check, and the state dict of each enabled scaler."""
        return self._batch_count, [scaler.state_dict() for scaler in self._list_enabled_scalers()]

    def set_state(self, state: tuple[int, list[dict[str, Any]]]) -> None:
        """Adopts a result of `get_state`. Raises ValueError if the script has another number of scalers."""
        self._batch_count, state_dicts = state
        for scaler, state_dict in zip(self._list_enabled_scalers(), state_dicts, strict=True):
            scaler.load_state_dict(state_dict)

    def _list_enabled_scalers(self) -> list[GradScaler]:
        known = self._ordered_scalers
        if added := [scaler for scaler in self._list_scalers() if scaler.is_enabled() and scaler not in known]:
            known.update(dict.fromkeys(_sort_by_reference(added, self) if len(added) > 1 else added))
        return list(known)

    def _list_scalers(self) -> list[GradScaler]:
        if self._scalers is None:
            self._scalers = find_instances(GradScaler)
        return self._scalers
