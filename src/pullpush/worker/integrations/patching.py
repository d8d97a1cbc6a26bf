"""Wraps a method of one of a trainer's objects, where its callbacks offer no hook."""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any


@contextlib.contextmanager
def replace_attribute(owner: object, name: str, wrapper: Callable[..., Any], *arguments: Any) -> Iterator[None]:
    """Within the block, `owner.name(...)` calls `wrapper(original, *arguments, ...)`."""
    setattr(owner, name, partial(wrapper, getattr(owner, name), *arguments))
    try:
        yield
    finally:
        delattr(owner, name)
