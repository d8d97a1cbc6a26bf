"""Finds the wrappers, optimizers and schedulers that a script has created, but has not passed to Worker."""

import gc
from itertools import chain, compress, tee
from typing import Any, TypeVar

_Instance = TypeVar("_Instance")


def list_subclasses(*base_classes: type) -> list[type]:
    """Returns `base_classes` and their subclasses at any depth."""
    classes = list(base_classes)
    for known_class in classes:
        classes.extend(known_class.__subclasses__())
    return classes


def find_objects(classes: set[type]) -> list[Any]:
    """Returns the live objects whose type is one of `classes`."""
    # One call into C, so that no other thread runs while this one refers to a tuple that the other is still building.
    objects, copies = tee(chain.from_iterable(map(gc.get_objects, [None])))
    return list(compress(objects, map(classes.__contains__, map(type, copies))))


def find_instances(*base_classes: type[_Instance]) -> list[_Instance]:
    """Returns the live instances of Python classes and their subclasses."""
    classes = list_subclasses(*base_classes)
    # For a few classes, this is faster than `find_objects`.
    return [referrer for referrer in gc.get_referrers(*classes) if type(referrer) in classes]
