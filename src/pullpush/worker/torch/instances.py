"""Finds the wrappers, optimizers and schedulers that a script has created, but has not passed to Worker."""

import gc
from typing import TypeVar

_Instance = TypeVar("_Instance")


def find_instances(*base_classes: type[_Instance]) -> list[_Instance]:
    """Returns the live instances of Python classes and their subclasses. It undoes `gc.freeze`, which hides them."""
    gc.unfreeze()
    classes = list(base_classes)
    for known_class in classes:
        classes.extend(known_class.__subclasses__())
    # Unlike `gc.get_objects`, this takes no reference to a tuple that another thread is still building.
    return [referrer for referrer in gc.get_referrers(*classes) if type(referrer) in classes]
