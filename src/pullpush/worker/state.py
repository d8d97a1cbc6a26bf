"""All that one round of a worker hands to the next."""

from collections.abc import Mapping
from typing import Protocol

from pullpush.protocol.layout import Array


class StateHolder(Protocol):
    """A part of a worker whose behavior in a round depends on earlier rounds. Both calls are made between rounds."""

    def export_state(self) -> dict[str, Array]:
        """Returns every value that a new instance needs in order to compute the next round bit for bit."""

    def import_state(self, state: Mapping[str, Array]) -> None:
        """Adopts a result of `export_state`. Raises ValueError if a name, dtype or shape does not fit."""
