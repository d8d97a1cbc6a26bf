"""Turns a loader into an endless stream of batches that a restarted worker does not replay from its beginning."""

import contextlib
import itertools
import pickle
import random
import time
from collections.abc import Generator, Iterable, Iterator, Mapping, Sized
from typing import Any, TypeVar

import numpy as np
import torch
from torch.utils.data import BatchSampler, DataLoader, IterableDataset

from pullpush.errors import ConfigError, EmptyShardError
from pullpush.worker.torch.batch_fingerprint import Fingerprint, compute_fingerprint, find_equal_arrays
from pullpush.worker.torch.stream_delegation import find_shared_delegate, holds_lock, list_nested_iterators

Batch = TypeVar("Batch")

_MAX_SKIP_SECONDS = 30.0
"""A stream may be endless, and skipping all earlier batches could take as long as the run so far."""


def repeat_batches(
    loader: Iterable[Batch], worker_index: int, past_step_count: int, *, is_first_call: bool = True
) -> Generator[Batch, None, None]:
    """Yields epoch after epoch. `past_step_count` is the number of steps in the rounds committed before this call.

    After such rounds, a loader that shuffles gets a new seed, and one in fixed order skips that many batches, modulo
    its length. Epochs are numbered from `past_step_count`, so that `set_epoch` does not repeat an earlier order.
    Only a worker's first call skips a stream that depends on random numbers, which may shuffle it or only augment it.
    """
    components: list[Any] = []
    custom_samplers: list[Any] = []
    is_shuffled = False
    for part in _list_loaders(loader):
        batch_sampler = getattr(part, "batch_sampler", None)
        sampler = getattr(batch_sampler, "sampler", getattr(part, "sampler", None))
        if isinstance(sampler, BatchSampler):  # The dataset takes lists of indices.
            components.append(batch_sampler)
            batch_sampler, sampler = sampler, getattr(sampler, "sampler", None)
        components += [part, sampler, batch_sampler, getattr(part, "dataset", None)]
        is_shuffled |= _is_reshuffled(sampler)
        if _is_custom_sampler(sampler) or _is_custom_sampler(batch_sampler):
            custom_samplers.append(sampler if batch_sampler is None else batch_sampler)
    skipped_count = 0
    resumed_stream = None
    kept_iterators: list[Iterable[Batch]] = []
    if past_step_count > 0:
        _reseed_generators(components, [worker_index, past_step_count])
        if any(getattr(component, "next_iter_state", None) is not None for component in components):
            pass  # torchdata's StatefulDataLoader continues from the state that the script has loaded.
        elif (length := _get_length(loader)) is not None:
            position = past_step_count % max(length, 1)
            if not is_shuffled and not custom_samplers:
                skipped_count = position
            elif not is_shuffled:
                states = [(part, _read_state(part)) for part in _list_other_generators(components)]
                if all(_has_fixed_start(part, components, past_step_count) for part in custom_samplers):
                    resumed_stream = _skip_stream(loader, position)  # An endless sampler can claim any length.
                else:
                    used_generators = [part for part, state in states if _read_state(part) != state]
                    _reseed_other_generators(used_generators, [worker_index, past_step_count])
        elif not isinstance(loader, Iterator):
            resumed_stream = _resume_stream(loader, components, past_step_count, is_first_call, kept_iterators)
    for epoch in itertools.count(past_step_count):
        is_empty = skipped_count == 0 and resumed_stream is None
        if resumed_stream is None:
            _set_epoch(components, epoch)
        batches, resumed_stream = resumed_stream or itertools.islice(loader, skipped_count, None), None
        for batch in batches:
            is_empty = False
            yield batch
        if is_empty:
            problem = f"the loader of worker {worker_index} gave no batch"
            if epoch == past_step_count:
                raise EmptyShardError(f"{problem}; its shard is empty, or smaller than one batch with drop_last=True")
            raise ConfigError(f"{problem}; it is an iterator that cannot restart")
        skipped_count = 0


def _list_loaders(loader: object) -> list[object]:
    """Returns `loader` and the iterables that it wraps, as a prefetcher or a progress bar does."""
    loaders = [loader]
    for wrapper in loaders:
        if isinstance(wrapper, DataLoader):
            continue
        for value in _list_members(wrapper):
            # A configuration with attribute access is a mapping, and seems to have every attribute.
            is_loader = isinstance(value, Iterable) and not isinstance(value, Mapping) and hasattr(value, "__dict__")
            if is_loader and id(value) not in map(id, loaders):
                loaders.append(value)
    return loaders


def _list_members(wrapper: object, member_type: type = DataLoader) -> Iterator[object]:
    """Yields the attributes, and the instances of `member_type` that they hold in a list, a tuple or a dict."""
    for value in getattr(wrapper, "__dict__", {}).values():
        yield value
        if isinstance(value, list | tuple | dict):
            members = dict.values(value) if isinstance(value, dict) else value
            yield from (member for member in members if isinstance(member, member_type))


def _is_reshuffled(sampler: object) -> bool:
    """Returns whether `_reseed_generators` or `_set_epoch` is known to change the order."""
    if isinstance(getattr(sampler, "generator", False), torch.Generator | None):
        return True
    return bool(getattr(sampler, "shuffle", False)) and hasattr(sampler, "set_epoch")


def _is_custom_sampler(sampler: object) -> bool:
    return isinstance(sampler, Iterable) and not type(sampler).__module__.startswith(("torch.", "builtins"))


def _set_epoch(components: list[Any], epoch: int) -> None:
    for component in components:
        if callable(getattr(component, "set_epoch", None)):
            component.set_epoch(epoch)
        if isinstance(component, DataLoader) and hasattr(component.dataset, "set_epoch"):
            component._iterator = None  # Persistent workers keep their copies of the dataset, so they must restart.


def _get_length(loader: object) -> int | None:
    """Returns None for a stream. A wrapper can have a `__len__` that only passes the call on to one."""
    if not isinstance(loader, Sized) or isinstance(getattr(loader, "dataset", None), IterableDataset):
        return None
    try:
        return len(loader)
    except Exception:
        return None


def _has_fixed_start(sampler: Iterable[Any], components: list[Any], first_epoch: int) -> bool:
    first_indices = []
    for epoch in (0, first_epoch):
        _set_epoch(components, epoch)
        first_indices.append(compute_fingerprint(list(itertools.islice(sampler, 1))))
    return bool(first_indices[0]) and first_indices[0] == first_indices[1]


def _resume_stream(
    loader: Iterable[Batch],
    components: list[Any],
    past_step_count: int,
    is_first_call: bool,
    kept_iterators: list[Iterable[Batch]],
) -> Iterator[Batch] | None:
    """Skips a stream if two epochs start with the same samples. Any other may consume a queue, so it loses no batch.

    An epoch that reads a shared iterator goes to `kept_iterators`: dropping it could close that iterator.
    """
    batches: list[Batch] = []
    stored_iterators = {id(iterator): iterator for iterator in _list_stored_iterators(components)}
    continued_epochs: list[Iterable[Batch]] = []
    members = [member for part in components if not isinstance(part, DataLoader) for member in _list_members(part)]
    has_lock = any(hasattr(type(member), "acquire") for member in members)  # A kept epoch could hold it forever.
    has_workers = any(isinstance(part, DataLoader) and part.num_workers > 0 for part in components)

    def read_fingerprint(source: Iterable[Batch]) -> Fingerprint:
        source = itertools.islice(source, None)
        new_batches = list(itertools.islice(source, 1))
        delegate = find_shared_delegate(source)
        if isinstance(delegate, Generator) and id(delegate) in stored_iterators:
            continued_epochs.append(source)
        reads_stored_iterator = not stored_iterators.keys().isdisjoint(map(id, list_nested_iterators(source)))
        is_shared = delegate is not None or reads_stored_iterator
        if continued_epochs or (is_shared and not has_lock and not holds_lock(source)):
            kept_iterators.append(source)
        batches.extend(new_batches)
        return compute_fingerprint(new_batches)

    _set_epoch(components, 0)
    # A position that the script has loaded may hold for the first epoch only.
    for _ in range(2 if is_first_call and not has_workers else 1):
        with _fork_generators(components) if is_first_call else contextlib.nullcontext():
            first = read_fingerprint(loader)
        # No epoch can restart an earlier generator, and a second one could wait for a lock of the first.
        if continued_epochs:
            return itertools.chain(batches, continued_epochs[-1])
    if not batches:
        return None
    if any(callable(getattr(component, "set_epoch", None)) for component in components):
        batches.clear()  # The batch of epoch 0 could be a replay.
    _set_epoch(components, past_step_count)
    stream = itertools.islice(loader, None)
    second = read_fingerprint(stream)
    if first != second:
        # Labels identify the samples despite augmentation, unless they are noise or all batches have the same.
        if label_paths := find_equal_arrays(first, second):
            stream = itertools.islice(loader, None)
            third, fourth = read_fingerprint(stream), read_fingerprint(stream)
            label_paths &= find_equal_arrays(second, third) - find_equal_arrays(third, fourth)
        if not label_paths:
            return itertools.chain(batches, stream)
    else:
        with torch.random.fork_rng(devices=[]):
            third = read_fingerprint(stream)
        if second != third == read_fingerprint(stream):
            return stream  # A batch depends on torch's generator, which has a new seed, and not on its position.
    del stream  # Stops its loader workers.
    return _skip_stream(loader, past_step_count)


def _list_stored_iterators(components: list[Any]) -> list[object]:
    """Returns the iterators among the attributes of `components` and of the datasets that they wrap."""
    parts = [part for part in components if not isinstance(part, DataLoader)]
    for part in parts:
        for member in _list_members(part, IterableDataset):
            if isinstance(member, IterableDataset | Iterator) and id(member) not in map(id, parts):
                parts.append(member)
    return [part for part in parts if isinstance(part, Iterator)]


@contextlib.contextmanager
def _fork_generators(components: list[Any]) -> Iterator[None]:
    """Makes the next epoch draw the same random numbers as one that starts in this context."""
    torch_states = [(part, part.get_state()) for part in (torch.default_generator, *_list_generators(components))]
    python_state, numpy_state = random.getstate(), np.random.get_state()
    yield
    random.setstate(python_state)
    np.random.set_state(numpy_state)
    for generator, state in torch_states:
        generator.set_state(state)
    for component in components:
        if isinstance(component, DataLoader):
            component._iterator = None  # Persistent workers are seeded only when they start.


def _list_generators(components: list[Any]) -> list[torch.Generator]:
    generators = (getattr(component, "generator", None) for component in components)
    return [generator for generator in generators if isinstance(generator, torch.Generator)]


def _skip_stream(loader: Iterable[Batch], count: int) -> Iterator[Batch]:
    """Returns the rest of an epoch after `count` batches, modulo its length, or after _MAX_SKIP_SECONDS."""
    stream = itertools.islice(loader, None)
    deadline = time.monotonic() + _MAX_SKIP_SECONDS
    skipped_count = 0
    for _ in itertools.islice(stream, count):
        skipped_count += 1
        if time.monotonic() > deadline:
            return stream
    return _skip_stream(loader, count % skipped_count) if 0 < skipped_count < count else stream


def _derive_seed(seed: int, entropy: list[int]) -> int:
    return int(np.random.SeedSequence([seed, *entropy]).generate_state(1)[0])


def _reseed_generators(components: list[Any], entropy: list[int]) -> None:
    torch.manual_seed(_derive_seed(torch.initial_seed(), entropy))
    for generator in _list_generators(components):
        generator.manual_seed(_derive_seed(generator.initial_seed(), entropy))


def _list_other_generators(components: list[Any]) -> list[Any]:
    """Returns Python's and NumPy's global generators, and those among the attributes of `components`."""
    members = [member for component in components for member in getattr(component, "__dict__", {}).values()]
    classes = random.Random, np.random.RandomState, np.random.Generator
    return [random, np.random, *(member for member in members if type(member) in classes)]


def _read_state(generator: Any) -> bytes:
    if generator is random:
        return pickle.dumps(random.getstate())
    return pickle.dumps(np.random.get_state() if generator is np.random else generator)


def _reseed_other_generators(generators: list[Any], entropy: list[int]) -> None:
    for generator in generators:
        seed = _derive_seed(int(generator.random() * 2**53), entropy)
        if isinstance(generator, np.random.Generator):
            generator.bit_generator.state = type(generator.bit_generator)(seed).state
        else:
            generator.seed(seed)
