"""Observes the script's calls of torch's functions during a short part of its loop."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import overrides


class CallObserver(overrides.TorchFunctionMode):
    """From `start` until `stop`, passes each eager call of this thread to `callback`, after it has returned.

    `callback` gets the function, its arguments, its keyword arguments and its result.
    """

    def __init__(self, callback: Callable[[Any, Sequence[Any], dict[str, Any], Any], None]) -> None:
        super().__init__()
        self._callback = callback

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        result = function(*arguments, **(keywords or {}))
        if not torch.compiler.is_compiling():
            self._callback(function, arguments, keywords or {}, result)
        return result

    def start(self) -> None:
        """Inserts this mode below the script's, whose `with` blocks may end first. A default device stays lowest."""
        modes = self._list_other_modes()
        default_device = getattr(torch._GLOBAL_DEVICE_CONTEXT, "device_context", None)
        modes.insert(int(default_device in modes[:1]), self)
        _replace_modes(modes)

    def stop(self) -> None:
        """Removes this mode, if it is active."""
        _replace_modes(self._list_other_modes())

    def _list_other_modes(self) -> list[overrides.TorchFunctionMode]:
        return [mode for mode in overrides._get_current_function_mode_stack() if mode is not self]


def _replace_modes(modes: Sequence[overrides.TorchFunctionMode]) -> None:
    for _ in overrides._get_current_function_mode_stack():
        overrides._pop_mode()
    for mode in modes:
        overrides._push_mode(mode)
