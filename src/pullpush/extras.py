"""The optional dependencies. A server host needs none of them."""

import importlib.util
from typing import Literal

from pullpush.errors import ConfigError

Extra = Literal["torch", "report"]
_PACKAGES: dict[Extra, tuple[str, ...]] = {"torch": ("torch",), "report": ("jinja2", "matplotlib")}


def require_extra(extra: Extra, purpose: str) -> None:
    """Raises ConfigError, which names `purpose` and the install command, if a package of `extra` is missing."""
    if missing := [name for name in _PACKAGES[extra] if importlib.util.find_spec(name) is None]:
        raise ConfigError(
            f'{purpose} needs {" and ".join(missing)}; run `pip install ".[{extra}]"` in a clone of pullpush'
        )
