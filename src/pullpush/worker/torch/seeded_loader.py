"""Loads the batches of a map-style DataLoader by key, so that a batch is the same in any process."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

from torch.utils.data import DataLoader, Dataset, get_worker_info

from pullpush.worker.torch.loader_contents import OwnGenerators, list_nested_owners
from pullpush.worker.torch.seeding import Purpose, Seeds
from pullpush.worker.torch.set_epoch_calls import call_set_epoch


class BatchKey(NamedTuple):
    """`indices` is what the loader's sampler or batch sampler gave at `offset` in `epoch`."""

    epoch: int
    offset: int
    indices: Any


class SeededLoader:
    """A second DataLoader with the present dataset, collation and workers of `loader`, which stays usable by itself."""

    def __init__(self, loader: DataLoader[Any], seeds: Seeds, generators: OwnGenerators) -> None:
        self._keys = _Keys()
        self._dataset = _SeededDataset(loader, seeds, generators)
        self._loader: DataLoader[Any] = DataLoader(
            self._dataset,
            batch_size=None,
            sampler=self._keys,
            collate_fn=_keep_batch,
            num_workers=loader.num_workers,
            pin_memory=loader.pin_memory,
            pin_memory_device=loader.pin_memory_device,
            timeout=loader.timeout,
            worker_init_fn=partial(_initialize_worker, loader.worker_init_fn),
            multiprocessing_context=loader.multiprocessing_context,
            prefetch_factor=loader.prefetch_factor,
            persistent_workers=loader.persistent_workers,
        )

    def load_batches(self, keys: Iterator[BatchKey], epoch: int, *, is_set_by_script: bool) -> Iterator[Any]:
        """Call after the dataset's `set_epoch`. Batches that an earlier call has prefetched are dropped."""
        self._dataset.epoch = None if is_set_by_script else epoch
        self._keys.keys = keys
        return iter(self._loader)

    def close(self) -> None:
        """Stops persistent workers. The garbage collector would close their queues first, and then wait for them."""
        self._loader._iterator = None


class _Keys:
    def __init__(self) -> None:
        self.keys: Iterator[BatchKey] = iter(())

    def __iter__(self) -> Iterator[BatchKey]:
        return self.keys


class _SeededDataset(Dataset[Any]):
    def __init__(self, loader: DataLoader[Any], seeds: Seeds, generators: OwnGenerators) -> None:
        self.dataset: Any = loader.dataset
        self.epoch: int | None = None
        """The argument of the dataset's last `set_epoch`; None if the script calls that method itself."""
        self._collate = loader.collate_fn
        self._is_batched = loader.batch_sampler is not None
        self._seeds = seeds
        self._generators = generators
        self._has_generators = False

    def __getitem__(self, key: BatchKey) -> Any:
        # A persistent worker has an old copy of the dataset.
        if self.epoch not in (None, key.epoch) and hasattr(self.dataset, "set_epoch"):
            self._seeds.seed_global_generators(Purpose.EPOCH, key.epoch, 0)
            call_set_epoch(self.dataset, key.epoch)
            self.epoch = key.epoch
            self._has_generators = False
        if not self._has_generators:  # `worker_init_fn` and `set_epoch` may replace or seed the generators.
            self._generators.collect_from(list_nested_owners([self.dataset, self._collate]), includes_partners=True)
            self._has_generators = True
        self._seeds.seed_global_generators(Purpose.AUGMENTATION, key.epoch, key.offset)
        self._seeds.seed_own_generators(self._generators, Purpose.AUGMENTATION, key.epoch, key.offset)
        if not self._is_batched:
            return self._collate(self.dataset[key.indices])
        if get_samples := getattr(self.dataset, "__getitems__", None):
            return self._collate(get_samples(key.indices))
        return self._collate([self.dataset[index] for index in key.indices])


def _keep_batch(batch: Any) -> Any:
    return batch


def _initialize_worker(initialize: Callable[[int], None] | None, worker_id: int) -> None:
    """Puts the script's own dataset into the read-only `get_worker_info()`, and calls `initialize`."""
    info: Any = get_worker_info()
    object.__setattr__(info, "dataset", info.dataset.dataset)
    if initialize:
        initialize(worker_id)
