"""Which of the script's copies of the weights are moving averages, for a process that has not seen them updated.

A key is the CRC-32 of the names of a copy and of its source. See journal/moving-averages.md.
"""

from collections import Counter
from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta, Struct

MAX_KEY_COUNT = 16
_MAX_WORKER_COUNT = 16
"""The most workers with keys of their own, since every worker downloads each commit. The lowest indices are kept."""

Keys = Annotated[tuple[Annotated[int, Meta(ge=0, lt=2**32)], ...], Meta(max_length=MAX_KEY_COUNT)]


class AverageKeys(Struct, frozen=True):
    """The keys that the sealed workers have reported in all rounds so far."""

    shared: tuple[int, ...] = ()
    """The keys that more than `byzantine_count` workers have reported in one round. They apply to every worker."""
    by_worker: dict[int, tuple[int, ...]] = {}
    """The other keys, as of an average that only worker 0 keeps. They apply only to the worker that reported them."""

    def get_keys(self, worker: int) -> tuple[int, ...]:
        """Returns the keys that apply to `worker`."""
        return self.shared + self.by_worker.get(worker, ())


def add_reports(parent: AverageKeys | None, reports: Mapping[int, Keys], byzantine_count: int) -> AverageKeys | None:
    """Returns the keys of a commit, from its parent's and each sealed worker's. Returns None if there are none."""
    parent = parent or AverageKeys()
    counts = Counter(key for keys in reports.values() for key in set(keys))
    confirmed = sorted(key for key, count in counts.items() if count > byzantine_count)
    shared = tuple(dict.fromkeys([*parent.shared, *confirmed]))[:MAX_KEY_COUNT]
    newest = parent.by_worker | {worker: keys for worker, keys in reports.items() if keys}
    remainders = [(worker, tuple(key for key in keys if key not in shared)) for worker, keys in sorted(newest.items())]
    by_worker = dict([(worker, keys) for worker, keys in remainders if keys][:_MAX_WORKER_COUNT])
    return AverageKeys(shared, by_worker) if shared or by_worker else None
