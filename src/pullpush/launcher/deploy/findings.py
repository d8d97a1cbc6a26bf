"""What `pullpush check` reports."""

from typing import Literal

from msgspec import Struct

Topic = Literal["placement", "certificates", "model", "deadline", "reachability", "link", "replica", "disk", "plan"]


class Finding(Struct, frozen=True, omit_defaults=True):
    """One line of the result."""

    level: Literal["ok", "warning", "error"]
    topic: Topic
    message: str
    figures: dict[str, float] = {}
    """The numbers of a `plan` line by name, for scripts."""
