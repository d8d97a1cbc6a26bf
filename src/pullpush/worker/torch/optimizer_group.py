"""Presents several optimizers as one."""

from collections.abc import Callable, Sequence
from typing import Any

from torch.optim import Optimizer

from pullpush.errors import ConfigError


class OptimizerGroup(Optimizer):
    """Exposes the parameter groups of all `members`. The script steps the members, never the group."""

    def __init__(self, members: Sequence[Optimizer]) -> None:
        self.members = list(members)

    @property
    def param_groups(self) -> list[dict[str, Any]]:  # type: ignore[override]
        """The groups of each member in turn."""
        return [group for member in self.members for group in member.param_groups]

    def zero_grad(self, set_to_none: bool = True) -> None:
        """Clears the gradients of every member."""
        for member in self.members:
            member.zero_grad()


def combine_optimizers(optimizers: Any, unwrap: Callable[[Any], Optimizer]) -> Optimizer:
    """Returns one optimizer for an optimizer or a list. Raises ConfigError if the list is empty or has duplicates."""
    members = list(map(unwrap, optimizers if isinstance(optimizers, list | tuple) else [optimizers]))
    if not members or len(set(map(id, members))) < len(members):
        raise ConfigError("pass Worker an optimizer, or a list that has each optimizer once")
    return members[0] if len(members) == 1 else OptimizerGroup(members)


def list_members(optimizer: Optimizer) -> list[Optimizer]:
    """Returns the optimizers that the script steps. The first one's steps are the local steps."""
    return optimizer.members if isinstance(optimizer, OptimizerGroup) else [optimizer]
