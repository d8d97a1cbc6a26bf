"""Finds what an open epoch delegates to. Python closes a dropped generator, and `yield from` passes that on."""

import gc
from _thread import LockType
from collections.abc import Iterator
from multiprocessing.synchronize import Lock
from types import BuiltinMethodType, FrameType, GeneratorType, MethodType


def find_shared_delegate(epoch: object) -> object | None:
    """Returns an iterator that dropping `epoch` would close, although an object outside its frames refers to it."""
    iterators = list_nested_iterators(epoch)
    for iterator in iterators:
        if isinstance(iterator, GeneratorType) and hasattr(iterator.gi_yieldfrom, "close"):
            for referrer in gc.get_referrers(iterator.gi_yieldfrom):
                if referrer is not iterators and type(referrer) not in (GeneratorType, FrameType):
                    return iterator.gi_yieldfrom
    return None


def holds_lock(epoch: object) -> bool:
    """Returns whether a generator of `epoch` is suspended in the `with` block of a lock that is not reentrant."""
    generators = [iterator for iterator in list_nested_iterators(epoch) if isinstance(iterator, GeneratorType)]
    methods = [value for value in gc.get_referents(*generators) if isinstance(value, BuiltinMethodType | MethodType)]
    return any(isinstance(method.__self__, LockType | Lock) for method in methods)


def list_nested_iterators(epoch: object) -> list[object]:
    """Returns `epoch` and the iterators that it reads from, in this process."""
    iterators = [epoch]
    for iterator in iterators:
        attributes = getattr(iterator, "__dict__", {})
        dataset_iterator = getattr(attributes.get("_dataset_fetcher"), "dataset_iter", None)
        for value in (*gc.get_referents(iterator), *attributes.values(), dataset_iterator):
            if isinstance(value, Iterator) and id(value) not in map(id, iterators):
                iterators.append(value)
    return iterators
