"""Reads an epoch of each kind of loader from a given position. `select_source` refuses other loaders."""

import itertools
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Protocol, TypeVar

import numpy as np
import torch
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

from pullpush.errors import ConfigError
from pullpush.worker.torch.loader_contents import OwnGenerators
from pullpush.worker.torch.seeded_loader import BatchKey, SeededLoader
from pullpush.worker.torch.seeding import Purpose, Seeds
from pullpush.worker.torch.set_epoch_calls import call_set_epoch, is_set_by_script, watch_set_epoch

Batch = TypeVar("Batch")
_Item = TypeVar("_Item", covariant=True)


class Indexable(Protocol[_Item]):
    """A sequence of batches without `__iter__`."""

    def __len__(self) -> int: ...

    def __getitem__(self, offset: int, /) -> _Item: ...


Loader = Iterable[Batch] | Indexable[Batch] | Callable[[int], Iterable[Batch]]

UNKNOWN_EPOCH = -1


@dataclass
class Cursor:
    """The position of a worker's next batch."""

    first_round: int
    """The round in which the worker started."""
    position: int
    """The batches since the start of the run. A restarted worker counts every committed round as a full round."""
    epoch: int = UNKNOWN_EPOCH
    """Unknown until the first batch, since the script may change the loader's length before it."""
    offset: int = 0
    """The batches since the start of `epoch`."""
    epoch_shift: int = 0
    """Added to `epoch` once an indexed loader is ahead of the position at which a restart would continue."""

    @property
    def epoch_number(self) -> int:
        """The argument of `set_epoch`, from which the epoch's seeds are derived."""
        return self.epoch + self.epoch_shift


class BatchSource(ABC):
    """Reads batches from one kind of loader, and seeds the global generators from the cursor before each."""

    is_indexed = False
    """Whether the source can reach any position without loading a batch."""
    is_stream = False
    """Whether the source must load earlier batches again, or repeat them, in order to continue after `restart`."""
    can_resume = True
    """Whether a closed epoch can continue at its offset. Otherwise `restart` takes effect in the next epoch."""

    def __init__(self, loader: Any, seeds: Seeds, batches_per_step: int) -> None:
        self.loader = loader
        self._seeds = seeds
        self._batches_per_step = batches_per_step
        self._sampler_generators = OwnGenerators()

    @abstractmethod
    def locate_position(self, position: int) -> tuple[int, int]:
        """Returns the epoch and the offset at which a worker continues after `position` batches."""

    @abstractmethod
    def read_epoch(self, cursor: Cursor) -> Iterator[Any]:
        """Yields the rest of the cursor's epoch. The caller advances the cursor after each batch."""

    def count_batches(self) -> int:
        """Returns the length that the loader states, or 0."""
        try:
            return len(self.loader)
        except (TypeError, NotImplementedError):
            return 0

    def close(self) -> None:  # noqa: B027
        """Stops the processes that the source keeps between epochs."""

    def restart(self) -> None:
        """Makes the next `read_epoch` use the script's loader as it is then, with new loader workers."""
        self.close()

    def _begin_epoch(self, epoch_number: int) -> None:
        components = _list_components(self.loader)
        # A stream's own generator may divide the data among the workers, so it keeps the script's seed.
        stream = getattr(self.loader, "dataset", self.loader)
        self._sampler_generators.collect_from([component for component in components if component is not stream])
        self._seeds.seed_own_generators(self._sampler_generators, Purpose.EPOCH, epoch_number, 0)
        for component in components[2:] if self._is_epoch_set_by_script() else components:
            if _has_set_epoch(component):
                self._seeds.seed_global_generators(Purpose.EPOCH, epoch_number, 0)
                call_set_epoch(component, epoch_number)

    def _is_epoch_set_by_script(self) -> bool:
        """Returns whether to leave the epoch of the loader and its dataset alone. A stream's is its position."""
        return False

    def _seed_items(self, items: Iterable[Any], purpose: Purpose, epoch: int, first_offset: int = 0) -> Iterator[Any]:
        """Seeds the global generators before each item is drawn."""
        self._seeds.seed_global_generators(purpose, epoch, first_offset)
        for offset, item in enumerate(items, first_offset + 1):
            yield item
            self._seeds.seed_global_generators(purpose, epoch, offset)


class _SequenceSource(BatchSource):
    is_indexed = True

    def locate_position(self, position: int) -> tuple[int, int]:
        return divmod(position, max(len(self.loader), 1))

    def read_epoch(self, cursor: Cursor) -> Iterator[Any]:
        self._begin_epoch(cursor.epoch_number)
        batches = (self.loader[offset] for offset in range(cursor.offset, len(self.loader)))
        return self._seed_items(batches, Purpose.STEP, cursor.epoch_number, cursor.offset)


class _MapStyleSource(BatchSource):
    is_indexed = True

    def __init__(self, loader: Any, seeds: Seeds, batches_per_step: int) -> None:
        super().__init__(loader, seeds, batches_per_step)
        self._sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
        self._seeded_loader: SeededLoader | None = None
        self._dataset_generators = OwnGenerators()
        self._may_count_epochs = any(map(_may_count_epochs, _list_components(loader)[2:]))
        self._opened_epoch_count = 0
        watch_set_epoch(loader)
        watch_set_epoch(loader.dataset)

    def locate_position(self, position: int) -> tuple[int, int]:
        # The script's own sampler may go on beyond its length, so `_skip_to_cursor` measures its first epoch.
        return (0, position) if self._may_count_epochs else _divide_position(position, self._sampler)

    def read_epoch(self, cursor: Cursor) -> Iterator[Any]:
        keys = _skip_to_cursor(partial(self._generate_keys, cursor), cursor)
        if not (self._seeded_loader and self.loader.persistent_workers):
            self._seeded_loader = SeededLoader(self.loader, self._seeds, self._dataset_generators)
        # The loader seeds its workers.
        self._seeds.seed_global_generators(Purpose.EPOCH, cursor.epoch_number, 1 + cursor.offset)
        for batch in self._seeded_loader.load_batches(
            keys, cursor.epoch_number, is_set_by_script=self._is_epoch_set_by_script()
        ):
            self._seeds.seed_global_generators(Purpose.STEP, cursor.epoch_number, cursor.offset)
            yield batch

    def close(self) -> None:
        if self._seeded_loader:
            self._seeded_loader.close()
        self._seeded_loader = None

    def _is_epoch_set_by_script(self) -> bool:
        return is_set_by_script(self.loader) or is_set_by_script(self.loader.dataset)

    def _generate_keys(self, cursor: Cursor, epoch: int) -> Iterator[BatchKey]:
        if self._may_count_epochs:
            for skipped_epoch in range(self._opened_epoch_count, cursor.epoch):
                self._begin_epoch(skipped_epoch)
                deque(self._sampler, maxlen=0)
        self._opened_epoch_count = max(self._opened_epoch_count, cursor.epoch) + 1
        self._begin_epoch(epoch)
        batches = self._seed_items(self._sampler, Purpose.SAMPLER, epoch)
        return (BatchKey(epoch, offset, indices) for offset, indices in enumerate(batches))


class _StreamSource(BatchSource):
    """A stream with `set_epoch`. A restart begins an epoch whose number exceeds every earlier epoch's.

    `set_epoch` need not change the order, so the restart also loads and discards the batches before its position.
    """

    is_stream = True
    _persistent_iterator: Any = None

    def close(self) -> None:
        self._persistent_iterator = None

    def locate_position(self, position: int) -> tuple[int, int]:
        offset = 0 if self._has_shuffling_sampler() else _divide_position(position, self.loader)[1]
        return position // self._batches_per_step, offset

    def _has_shuffling_sampler(self) -> bool:
        """Returns whether the loader is map-style and shuffles. Even a subclass of DataLoader follows its samplers."""
        if not isinstance(self.loader, DataLoader) or isinstance(self.loader.dataset, IterableDataset):
            return False
        samplers = _list_components(self.loader)[2:]
        return any(hasattr(part, "generator") or getattr(part, "shuffle", False) for part in samplers)

    def read_epoch(self, cursor: Cursor) -> Iterator[Any]:
        return _skip_to_cursor(self._generate_batches, cursor)

    def _generate_batches(self, epoch: int) -> Iterator[Any]:
        self._begin_epoch(epoch)
        if isinstance(self.loader, DataLoader) and _has_set_epoch(self.loader.dataset):
            self.restart()  # Persistent workers keep their copies of the dataset.
        return self._seed_items(self._iterate_loader(), Purpose.STEP, epoch)

    def _iterate_loader(self) -> Iterator[Any]:
        """Takes a persistent iterator out of the loader, since the script's own `iter(loader)` would rewind it."""
        owner = getattr(self.loader, "base_dataloader", self.loader)  # Accelerate's wrapper
        batches = self.loader
        if isinstance(owner, DataLoader) and owner.persistent_workers and not hasattr(owner, "next_iter_state"):
            owner._iterator = self._persistent_iterator
            batches = iter(self.loader)
            first_batches = list(itertools.islice(batches, 1))
            self._persistent_iterator, owner._iterator = owner._iterator, None
            while first_batches:
                yield first_batches.pop()
        for batch in batches:  # noqa: UP028 (`yield from` would close a stream that is its own iterator)
            yield batch


class _RepeatingSource(_StreamSource):
    """A stream with `allow_repeats`, for which a restart skips nothing."""

    can_resume = False

    def locate_position(self, position: int) -> tuple[int, int]:
        return position // self._batches_per_step, 0


class _StatefulSource(_StreamSource):
    """torchdata's StatefulDataLoader. The script may save its state, so the batches must come from the loader."""

    def restart(self) -> None:
        self.loader._iterator = None

    def locate_position(self, position: int) -> tuple[int, int]:
        if self.loader.next_iter_state is not None:
            return position // self._batches_per_step, 0
        return super().locate_position(position)


class _FunctionSource(BatchSource):
    """A function `create_batches`. All calls form one epoch, so the cursor does not depend on where each ends."""

    def locate_position(self, position: int) -> tuple[int, int]:
        return 0, position

    def read_epoch(self, cursor: Cursor) -> Iterator[Any]:
        while True:
            position = cursor.position
            start_step, skipped_count = divmod(position, self._batches_per_step)
            self._seeds.seed_global_generators(Purpose.EPOCH, 0, start_step)
            batches = self._seed_items(self.loader(start_step), Purpose.STEP, 0, position - skipped_count)
            yield from itertools.islice(batches, skipped_count, None)
            if cursor.position == position:
                raise ConfigError(
                    f"create_batches({start_step}) gave no batch for worker {self._seeds.worker_index}; it must "
                    "give batches for any start_step, for instance by taking it modulo the length of the data"
                )


def select_source(loader: Loader[Any], seeds: Seeds, batches_per_step: int, *, allow_repeats: bool) -> BatchSource:
    """Returns the source for `loader`. Raises ConfigError if a restart would repeat batches, unless `allow_repeats`."""
    source_class: type[BatchSource]
    is_data_loader = isinstance(loader, DataLoader)
    dataset = loader.dataset if isinstance(loader, DataLoader) else None
    if getattr(type(loader), "__iter__", None) is DataLoader.__iter__ and not isinstance(dataset, IterableDataset):
        source_class = _MapStyleSource
    elif is_data_loader and hasattr(loader, "next_iter_state"):
        source_class = _StatefulSource
    elif isinstance(loader, Sequence | torch.Tensor | np.ndarray) or _is_indexable_only(loader):
        source_class = _SequenceSource
    elif not isinstance(loader, Iterable):
        if not callable(loader):
            raise ConfigError(f"iterate() takes a loader or a function create_batches(start_step), not {loader!r:.80}")
        source_class = _FunctionSource
    elif allow_repeats:
        source_class = _RepeatingSource
    elif _has_set_epoch(loader) or _has_set_epoch(dataset):
        source_class = _StreamSource
    else:
        name = type(loader).__name__ + (f" of {type(dataset).__name__}" if is_data_loader else "")
        raise ConfigError(
            f"iterate() cannot position its loader ({name}), so a restarted worker would repeat its first batches. "
            "Pass a map-style DataLoader or a list without any wrapper, a stream with set_epoch(epoch), "
            "or a function create_batches(start_step) that returns the batches from that step on. If repeats "
            "are impossible or harmless, as with a queue, pass allow_repeats=True"
        )
    return source_class(loader, _adapt_samplers(loader, seeds), batches_per_step)


def _adapt_samplers(loader: object, seeds: Seeds) -> Seeds:
    """Reseeds samplers whose own seed would give all workers the same order, and returns the seeds for `loader`."""
    samplers = _list_components(loader)[2:]
    shared_seeds = replace(seeds, is_order_shared=True)
    for sampler in samplers:
        # A sampler with another number of replicas divides the data among the workers, and keeps its seed.
        if isinstance(sampler, DistributedSampler) and sampler.num_replicas == seeds.rank_count:
            sampler.seed = shared_seeds.derive_seeds(Purpose.SAMPLER, -1, 0, 1)[0]
        elif type(sampler).__name__ == "SeedableRandomSampler":  # Accelerate's, and so the Trainer's.
            sampler.initial_seed = shared_seeds.derive_seeds(Purpose.SAMPLER, -1, 0, 1)[0]
    is_divided = any(hasattr(sampler, name) for sampler in samplers for name in ("num_replicas", "num_processes"))
    return shared_seeds if is_divided else seeds


def _is_indexable_only(loader: object) -> bool:
    return not isinstance(loader, Iterable) and hasattr(loader, "__getitem__") and hasattr(loader, "__len__")


def _has_set_epoch(component: object) -> bool:
    return callable(getattr(component, "set_epoch", None))


def _may_count_epochs(sampler: object) -> bool:
    """Returns whether `sampler` is the script's own, and cannot be told the epoch."""
    return sampler is not None and not (_has_set_epoch(sampler) or type(sampler).__module__.startswith("torch."))


def _list_components(loader: object) -> list[Any]:
    """Returns the loader, its dataset, and then its samplers. A sampler can wrap another."""
    components = [loader, getattr(loader, "dataset", None)]
    for component in components:
        for sampler in (getattr(component, name, None) for name in ("batch_sampler", "sampler")):
            if id(sampler) not in map(id, components):
                components.append(sampler)
    return components


def _divide_position(position: int, batches: Any) -> tuple[int, int]:
    """Returns the epoch and the offset of `position`. Without a length, `_skip_to_cursor` finds the epoch."""
    try:
        return divmod(position, max(len(batches), 1))
    except (TypeError, NotImplementedError):
        return 0, position


def _skip_to_cursor(open_epoch: Callable[[int], Iterator[Any]], cursor: Cursor) -> Iterator[Any]:
    """Returns the rest of the cursor's epoch. Moves a cursor whose offset is beyond the end to a later epoch."""
    while True:
        items = open_epoch(cursor.epoch_number)
        length = sum(1 for _ in itertools.islice(items, cursor.offset))
        if length in (0, cursor.offset):
            return items
        cursor.epoch += cursor.offset // length
        cursor.offset %= length
