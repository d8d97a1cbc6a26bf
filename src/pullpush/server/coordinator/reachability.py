"""The live aggregators that workers report as unreachable. See journal/bugs/hang-136-unreachable-aggregator.md."""

from collections import Counter, defaultdict
from collections.abc import Collection, Set
from typing import NamedTuple

from pullpush.config import Config

REPORT_TIMEOUT_SECONDS = 30.0
"""A worker repeats its report at least twice in this time, until the aggregator answers."""


class Exclusions(NamedTuple):
    """The aggregators that a placement should avoid.

    f workers alone can exclude an aggregator only for a site in which no other worker is connected.
    """

    site_aggregators: frozenset[tuple[str, str]] = frozenset()
    """Pairs of a site and an aggregator that its workers should not upload to."""
    owners: frozenset[str] = frozenset()
    """The aggregators that more than f workers cannot reach."""
    has_cut_link: bool = False
    """Whether more than f workers cannot reach some aggregator."""


class Reachability:
    """The time of each worker's newest report about each aggregator."""

    def __init__(self) -> None:
        self._reported_at: dict[tuple[str, int], float] = {}

    def add_report(self, aggregator: str, worker: int, now: float) -> None:
        """Records that `worker` cannot reach `aggregator`."""
        self._reported_at[aggregator, worker] = now

    def remove_outdated_reports(self, aggregators: Collection[str], workers: Set[int], now: float) -> None:
        """Keeps only the recent reports of `workers` about `aggregators`."""
        self._reported_at = {
            (name, worker): reported_at
            for (name, worker), reported_at in self._reported_at.items()
            if name in aggregators and worker in workers and now < reported_at + REPORT_TIMEOUT_SECONDS
        }

    def find_exclusions(self, config: Config, connected: Set[int]) -> Exclusions:
        """Excludes an aggregator for a reporter's site if more than f workers, or the whole site, report it."""
        if not self._reported_at:
            return Exclusions()
        site_counts = defaultdict[str, Counter[str]](Counter)
        for name, worker in self._reported_at:
            site_counts[name][config.worker_sites[worker]] += 1
        site_sizes = Counter(config.worker_sites[worker] for worker in connected)
        owners = frozenset(name for name, counts in site_counts.items() if counts.total() > config.byzantine_count)
        site_aggregators = frozenset(
            (site, name)
            for name, counts in site_counts.items()
            for site, count in counts.items()
            if name in owners or count == site_sizes[site]
        )
        reporter_count = len({worker for _, worker in self._reported_at})
        return Exclusions(site_aggregators, owners, reporter_count > config.byzantine_count)

    def describe_reports(self) -> str:
        """Returns a suffix for the status's reason."""
        counts = Counter(name for name, _ in self._reported_at)
        return "".join(f"; {name} is unreachable for {count} of the workers" for name, count in sorted(counts.items()))
