"""Decides whether a state that has not arrived is its worker's fault: a pure state machine that takes the time.

A worker is at fault only if a witness shows that the auditor, and the link from the worker's site, worked meanwhile.
See journal/standing.md.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass
from typing import NamedTuple

OVERDUE_ROUND_COUNT = 3
"""A worker that is sealed in this many rounds while an auditor waits for its state is evidently up."""
_WITNESS_SPEED_FACTOR = 3
"""A witness's state must have arrived this many times sooner than the missing one has been awaited. Transfers over one
link differ in speed, so no exact test exists.
"""
_RECONNECT_SECONDS = 3.0
"""A worker that could not connect tries again within this time."""
_MAX_ARRIVAL_COUNT = 256


class Request(NamedTuple):
    """One auditor's request for one state."""

    rule_id: int
    worker: int
    auditor: str
    assigned_at: float


class _Arrival(NamedTuple):
    worker: int
    assigned_at: float
    seconds: float
    is_replayed: bool


@dataclass(frozen=True)
class Miss:
    """A request that ended without a usable state."""

    request: Request
    missed_at: float
    is_timeout: bool
    """False if the worker has answered, which rules out the link."""


class MissingStates:
    """Tracks the states that have arrived, and those that are awaited or await a retry."""

    def __init__(self) -> None:
        self.misses: dict[int, Miss] = {}
        """By worker: the miss whose retry has not ended."""
        self.awaited: dict[str, list[Request]] = {}
        """By auditor: the requests that it reports as unanswered for longer than a transfer should take."""
        self._arrivals = defaultdict[str, deque[_Arrival]](lambda: deque(maxlen=_MAX_ARRIVAL_COUNT))
        self._sealed_counts = Counter[int]()
        """By rule id: the rounds that have sealed the audit's worker since the audit was first assigned."""
        self._connected_counts = Counter[int]()
        """By rule id: the most workers of that worker's site that were connected in one of those rounds."""
        self._sites: Sequence[str] = ()
        self._large_sites: Set[str] = set()
        self._limit = 1

    def set_fleet(self, worker_sites: Sequence[str], excluded_workers: Set[int], byzantine_count: int) -> None:
        """Sets each worker's site. `excluded_workers` are revoked or drained, and so cannot be witnesses."""
        self._sites, self._limit = worker_sites, max(byzantine_count, 1)
        sizes = Counter(site for worker, site in enumerate(worker_sites) if worker not in excluded_workers)
        self._large_sites = {site for site, size in sizes.items() if size > self._limit}

    def add_arrival(self, request: Request, seconds: float, *, is_replayed: bool) -> None:
        """Records that the state of `request` arrived after `seconds`. Only its replay shows that it was usable."""
        arrival, arrivals = _Arrival(request.worker, request.assigned_at, seconds, is_replayed), self._arrivals
        if arrival not in arrivals[request.auditor]:
            arrivals[request.auditor].append(arrival)

    def count_round(self, workers: Mapping[int, int], connected_workers: Iterable[int]) -> None:
        """Records a committed round. `workers` has, by rule id, the audited workers that it sealed."""
        self._sealed_counts.update(workers.keys())
        counts = Counter(self._sites[worker] for worker in connected_workers if worker < len(self._sites))
        self._connected_counts |= Counter({rule_id: counts[self._sites[worker]] for rule_id, worker in workers.items()})

    def remove_void_audits(self, rule_ids: Collection[int]) -> None:
        """Forgets the audits that are not among `rule_ids`."""
        self.misses = {worker: miss for worker, miss in self.misses.items() if miss.request.rule_id in rule_ids}
        self.awaited = {name: [r for r in rows if r.rule_id in rule_ids] for name, rows in self.awaited.items()}
        for rule_id in self._sealed_counts.keys() - rule_ids:
            del self._sealed_counts[rule_id], self._connected_counts[rule_id]

    def can_retry(self, worker: int, auditor: str) -> bool:
        """Returns whether `auditor` has had a witness since the miss of `worker`, so that a second miss would count."""
        miss = self.misses[worker]
        return self._has_witness(miss, auditor, miss.missed_at)

    def list_witness_candidates(self, misses: Iterable[Miss]) -> list[int]:
        """Returns the workers whose states could be a witness for one of `misses`."""
        sites = set(map(self._get_witness_site, misses))
        return [worker for worker, site in enumerate(self._sites) if site in sites or None in sites]

    def find_withholding(self, now: float) -> set[int]:
        """Returns the workers that lose their weight until their state arrives."""
        answered = {
            worker
            for worker, miss in self.misses.items()
            if not miss.is_timeout and self._has_witness(miss, miss.request.auditor, miss.request.assigned_at)
        }
        silent = self._find_silent(now)
        return answered if len(silent) > self._limit else answered | silent

    def is_worker_at_fault(self, miss: Miss) -> bool:
        """Returns whether the `miss` of a retry counts.

        The link can have failed again since `can_retry`. More than f silent workers include an honest one.
        """
        return not miss.is_timeout or (
            self.was_overtaken(miss) and len(self._find_silent(miss.missed_at)) <= self._limit
        )

    def find_unanswered(self) -> set[int]:
        """Returns the workers that contribute while a miss awaits its retry, whoever is at fault."""
        return {worker for worker, miss in self.misses.items() if self._sealed_counts[miss.request.rule_id]}

    def find_overdue(self) -> set[int]:
        """Returns the workers that contribute while their state is overdue, whoever is at fault."""
        return self.find_unanswered().union(request.worker for request in self._list_overdue_requests())

    def _list_overdue_requests(self) -> list[Request]:
        requests = (request for rows in self.awaited.values() for request in rows)
        return [request for request in requests if self._sealed_counts[request.rule_id] >= OVERDUE_ROUND_COUNT]

    def _find_silent(self, now: float) -> set[int]:
        """Returns the contributing workers that have not answered an auditor that has had a witness meanwhile."""
        overdue = self._list_overdue_requests()
        timeouts = (self.misses[worker] for worker in self.find_unanswered() if self.misses[worker].is_timeout)
        misses = *timeouts, *(Miss(request, now, is_timeout=True) for request in overdue)
        return {miss.request.worker for miss in misses if self.was_overtaken(miss)}

    def was_overtaken(self, miss: Miss) -> bool:
        """Returns whether a witness arrived while the request was open, and early enough for its worker to follow."""
        request = miss.request
        return self._has_witness(miss, request.auditor, request.assigned_at, miss.missed_at - _RECONNECT_SECONDS)

    def _get_witness_site(self, miss: Miss) -> str | None:
        """Returns None if a worker of any site is a witness. All workers of a site of at most f can be Byzantine.

        The same holds for the connected workers of a site, if the missing one has shown that the site is not cut off.
        """
        site, rule_id = self._sites[miss.request.worker], miss.request.rule_id
        is_small = (
            self._sealed_counts[rule_id] >= OVERDUE_ROUND_COUNT and self._connected_counts[rule_id] <= self._limit
        )
        return site if miss.is_timeout and site in self._large_sites and not is_small else None

    def _has_witness(self, miss: Miss, auditor: str, since: float, until: float = math.inf) -> bool:
        """Returns whether `auditor` has received, by `until`, a comparable state that was requested after `since`.

        A transfer suffices as the witness for a timeout. An unusable state can be the fault of the auditor's replays.
        """
        site = self._get_witness_site(miss)
        waited_seconds = miss.missed_at - miss.request.assigned_at if miss.is_timeout else math.inf
        return any(
            since < arrival.assigned_at <= until - arrival.seconds
            and _WITNESS_SPEED_FACTOR * arrival.seconds <= waited_seconds
            and site in (None, self._sites[arrival.worker])
            and (miss.is_timeout or arrival.is_replayed)
            for arrival in self._arrivals[auditor]
        )
