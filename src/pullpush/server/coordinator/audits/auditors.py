"""Which auditors are live, and which audit each runs: a pure state machine that takes the time as an argument."""

import math
import secrets
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.state import Status
from pullpush.algorithm.audit.verdicts import Outcome
from pullpush.config import AuditorSpec
from pullpush.protocol.audit import (
    AuditorEnvironment,
    AuditorPoll,
    AuditReport,
    ReplayClaim,
    ReplayEnvironment,
    StateRequest,
    compute_environment_hash,
)
from pullpush.protocol.audit_task import AuditTask
from pullpush.server.coordinator.audits.history import AuditHistory
from pullpush.server.coordinator.audits.missing_states import Miss, MissingStates, Request
from pullpush.server.coordinator.audits.weighing import get_claim

ABSENCE_SECONDS = 10.0
"""An auditor that has not polled for this long is absent, and its audits are lost."""
_UNSERVED_ROUND_COUNT = 10
"""A worker counts as unaudited for this many rounds after one that only absent auditors can replay. An honest worker
has such rounds before an upgrade, so they must not count for long.
"""


@dataclass
class _Auditor:
    incarnation: str
    environment_hash: str
    polled_at: float
    reached_at: float = -math.inf
    """The assignment time of the newest audit for which the auditor received a state."""
    missed_at: float = -math.inf
    """When the auditor last reported a missing state."""


@dataclass(frozen=True)
class AssignedAudit:
    """One of the rule's running audits, as given to an auditor. `task.audit_id` is unique across leaders."""

    rule_id: int
    """The key in `AuditState.running_audits`."""
    task: AuditTask
    auditor: AuditorSpec
    incarnation: str
    assigned_at: float
    is_retry: bool

    @property
    def request(self) -> Request:
        """The audit as `MissingStates` sees it."""
        return Request(self.rule_id, self.task.worker, self.auditor.name, self.assigned_at)

    @property
    def state_request(self) -> StateRequest | None:
        """The request for the first round's state, or None after a reset. The replay derives the later states."""
        first, auditor = self.task.contributions[0], self.auditor
        if get_claim(first).is_reset:
            return None
        return StateRequest(
            audit_id=self.task.audit_id,
            round=first.header.round,
            auditor=auditor.name,
            host=auditor.host,
            port=auditor.port,
        )


class AuditorPool:
    """Tracks the auditors and their audits. A missing state counts only at a retry: see `MissingStates`."""

    def __init__(self) -> None:
        self.specs: dict[str, AuditorSpec] = {}
        self.environments: dict[str, ReplayEnvironment] = {}
        """By listed auditor: the environment that it last reported, to this leader or an earlier one."""
        self.assigned: dict[int, AssignedAudit] = {}
        """By `task.audit_id`."""
        self.deferred: dict[int, AssignedAudit] = {}
        """By worker: an audit that awaits its retry."""
        self.missing_states = MissingStates()
        self._cut_auditors: dict[int, str] = {}
        """By worker: the auditor at which its state timed out, although it then reached another."""
        self.unannounced_picks: dict[int, set[int]] = {}
        """By worker: the rule ids of its random picks since it was last sent an order or sealed. Its absence cannot be
        a reaction to such a pick, so the retry waits for the worker: see journal/bugs/wrong-620-long-restart.md."""
        self._auditors: dict[str, _Auditor] = {}
        self._failing_names: set[str] = set()
        """The auditors whose newest audit, in any incarnation, was lost or lacked its state."""
        self._lost_counts: dict[int, int] = {}
        """By worker: its audits since its last replay that an auditor has failed to run right after it ran another."""
        self.refuted_incarnations: Mapping[str, str] = {}
        """The ledger's `refuted_auditors`."""
        self._claimants: dict[str, list[int]] = {}
        """By environment: the workers with a round in it that an audit can name. An accused worker has one round."""
        self.moved_workers: list[int] = []
        """The workers whose rounds are in several environments."""
        self._rounds: dict[int, int] = {}
        """By worker: its newest round."""
        self._unserved: dict[int, tuple[str, int]] = {}
        """By worker: its newest environment that only absent auditors have, and its last round in it."""
        self._is_new: Mask = np.zeros(0, np.bool_)
        """By worker: whether it has no round yet."""
        self._sites = self._environment_hashes = np.array([], np.str_)

    def set_fleet(
        self,
        specs: Iterable[AuditorSpec],
        worker_sites: Sequence[str],
        history: AuditHistory,
        *,
        excluded_workers: Set[int] = frozenset(),
        byzantine_count: int = 0,
    ) -> None:
        """Sets the committed auditors `specs`, and each worker's site and newest claimed environment.

        `excluded_workers` are revoked or drained.
        """
        self.missing_states.set_fleet(worker_sites, excluded_workers, byzantine_count)
        self.specs = {spec.name: spec for spec in specs}
        self._auditors = {name: auditor for name, auditor in self._auditors.items() if name in self.specs}
        self.environments = {name: value for name, value in self.environments.items() if name in self.specs}
        self.refuted_incarnations = history.ledger.refuted_auditors
        self._sites = np.array(worker_sites)
        entries = map(history.ledger.contributions.get, range(len(worker_sites)))
        self._environment_hashes = np.array([get_claim(row[-1]).environment_hash if row else "" for row in entries])
        self._is_new = ~np.isin(np.arange(len(worker_sites)), list(history.ledger.contributions))
        self._rounds = {worker: row[-1].header.round for worker, row in history.ledger.contributions.items()}
        self._claimants, self.moved_workers = defaultdict(list), []
        accused_rounds = {worker: entry.round for worker, entry in history.ledger.accusations.items()}
        for worker, row in history.ledger.contributions.items():
            hashes = {get_claim(entry).environment_hash for entry in row}
            self.moved_workers += [worker] * (len(hashes) > 1)
            if worker in accused_rounds and history.state.standings.statuses[worker] == Status.MISMATCHED:
                claims = (get_claim(entry) for entry in row if entry.header.round == accused_rounds[worker])
                hashes = {claim.environment_hash for claim in claims}
            for environment_hash in hashes:
                self._claimants[environment_hash].append(worker)

    def add_poll(self, name: str, poll: AuditorPoll, now: float) -> list[AssignedAudit]:
        """Records a heartbeat of the auditor `name`. Removes and returns the audits that it no longer runs."""
        auditor = self._auditors.get(name)
        if auditor is None or auditor.incarnation != poll.incarnation:
            environment_hash = compute_environment_hash(poll.environment)
            auditor = self._auditors[name] = _Auditor(poll.incarnation, environment_hash, now)
            self.environments[name] = poll.environment
        auditor.polled_at = now
        own_ids = {audit_id for audit_id, audit in self.assigned.items() if audit.auditor.name == name}
        awaited_ids = own_ids.intersection(poll.awaited_audit_ids, poll.running_audit_ids)
        self.missing_states.awaited[name] = [self.assigned[audit_id].request for audit_id in awaited_ids]
        for audit_id in own_ids.intersection(poll.transfer_seconds):  # A replay can outlast another state's timeout.
            request = self.assigned[audit_id].request
            self.missing_states.add_arrival(request, poll.transfer_seconds[audit_id], is_replayed=False)
        if lost_ids := own_ids.difference(poll.running_audit_ids):
            self._failing_names.add(name)
        return [self.assigned.pop(audit_id) for audit_id in lost_ids]

    def remove_orphans(self, now: float) -> list[AssignedAudit]:
        """Removes and returns the audits whose auditor is absent, or has been moved or removed."""
        live_specs = {self.specs[name] for name in self.list_live(now)}
        orphan_ids = [audit_id for audit_id, audit in self.assigned.items() if audit.auditor not in live_specs]
        return [self.assigned.pop(audit_id) for audit_id in orphan_ids]

    def remove_void_audits(self, rule_ids: Collection[int]) -> None:
        """Removes the audits whose `rule_id` is not in `rule_ids`."""
        self.assigned = {key: audit for key, audit in self.assigned.items() if audit.rule_id in rule_ids}
        self.deferred = {worker: audit for worker, audit in self.deferred.items() if audit.rule_id in rule_ids}
        self.missing_states.remove_void_audits(rule_ids)

    def mark_informed(self, workers: Iterable[int]) -> None:
        """Records that `workers` may know of all their audits."""
        for worker in workers:
            self.unannounced_picks.pop(worker, None)

    def find_withholding(self, now: float) -> set[int]:
        """Returns the workers that have no weight until their state arrives. Each has a live auditor to send it to."""
        if not (workers := self.missing_states.find_withholding(now)):
            return workers
        masks = [self.find_readable(name) for name in self.list_live(now)]
        return {worker for worker in workers if any(mask[worker] for mask in masks)}

    def count_round(self, sealed_workers: Collection[int], connected_workers: Iterable[int]) -> None:
        """Records a committed round."""
        audits = *self.assigned.values(), *self.deferred.values()
        workers = {audit.rule_id: audit.task.worker for audit in audits if audit.task.worker in sealed_workers}
        self.missing_states.count_round(workers, connected_workers if workers else ())

    def add_audit(self, name: str, rule_id: int, task: AuditTask, now: float, *, is_retry: bool) -> AuditTask:
        """Gives `task` to the auditor `name`, and returns it with a new id."""
        task = replace(task, audit_id=secrets.randbits(62))
        incarnation = self._auditors[name].incarnation
        self.assigned[task.audit_id] = AssignedAudit(rule_id, task, self.specs[name], incarnation, now, is_retry)
        return task

    def finish_audit(self, audit: AssignedAudit, outcome: Outcome, report: AuditReport, now: float) -> Outcome | None:
        """Removes a reported audit. Returns the outcome for the rule, or None if the audit awaits a retry."""
        del self.assigned[audit.task.audit_id]
        name, worker, states = audit.auditor.name, audit.task.worker, self.missing_states
        is_replayed = outcome in (Outcome.MATCH, Outcome.MISMATCH)
        if is_replayed:
            self._lost_counts.pop(worker, None)
        elif outcome == Outcome.LOST and name not in self._failing_names:
            self._lost_counts[worker] = self._lost_counts.get(worker, 0) + 1
        self._failing_names = self._failing_names - {name} if is_replayed else self._failing_names | {name}
        states.awaited[name] = [request for request in states.awaited.get(name, ()) if request != audit.request]
        auditor, miss = self._auditors.get(name), states.misses.get(worker)
        if auditor and is_replayed and audit.state_request:
            auditor.reached_at = max(auditor.reached_at, audit.assigned_at)
            states.add_arrival(audit.request, report.state_seconds, is_replayed=True)
            if audit.is_retry and miss and miss.is_timeout and miss.request.auditor != name:
                self._cut_auditors[worker] = miss.request.auditor
        if outcome != Outcome.MISSING_STATE:
            return outcome
        if auditor:
            auditor.missed_at = now
        new_miss = Miss(audit.request, now, report.is_timeout)
        if audit.is_retry and states.is_worker_at_fault(new_miss):
            return outcome
        if miss and not audit.is_retry:
            if audit.rule_id not in self.unannounced_picks.get(worker, ()):  # The worker may be evading this audit.
                self.mark_informed([worker])
            return Outcome.LOST
        self.deferred[worker], states.misses[worker] = audit, new_miss
        return None

    def pop_retry(self, name: str, is_readable: Mask, accused: Collection[int], now: float) -> AssignedAudit | None:
        """Removes and returns a deferred audit that the auditor `name` can decide.

        Another auditor than the first gets the retry if possible. For the `accused`, that could be their accuser.
        """
        has_other = self.find_working(now, excluded_name=name)
        for worker, audit in self.deferred.items():
            is_ready = is_readable[worker] and audit.rule_id not in self.unannounced_picks.get(worker, ())
            prefers_other = audit.auditor.name == name and has_other[worker] and worker not in accused
            is_ready &= get_claim(audit.task.contributions[-1]).environment_hash == self.get_environment_hash(name)
            if is_ready and not prefers_other and self.missing_states.can_retry(worker, name):
                return self.deferred.pop(worker)
        return None

    def list_cut_workers(self, name: str, now: float) -> list[int]:
        """Returns the workers that have failed to reach the auditor `name`, and that another auditor can replay."""
        workers = [worker for worker, auditor in self._cut_auditors.items() if auditor == name]
        has_other = self.find_working(now, excluded_name=name)
        return [worker for worker in workers if has_other[worker]]

    def get_identity(self, name: str) -> tuple[str, str]:
        """Returns the name and the incarnation of an auditor that has polled."""
        return name, self._auditors[name].incarnation

    def needs_witness(self, name: str) -> bool:
        """Returns whether the auditor awaits a state, or has missed one and received none for a later audit."""
        auditor = self._auditors[name]
        awaited_times = (request.assigned_at for request in self.missing_states.awaited.get(name, ()))
        return max((auditor.missed_at, *awaited_times)) > auditor.reached_at

    def find_running_retry_witnesses(self, name: str) -> Mask:
        """Returns by worker whether its state could be the witness that an overdue retry at `name` still lacks."""
        states = self.missing_states
        retries = {audit.request for audit in self.assigned.values() if audit.is_retry}
        # The time of the timeout is unknown here. `is_worker_at_fault` checks the witness's speed.
        misses = (Miss(request, math.inf, is_timeout=True) for request in retries.intersection(states.awaited[name]))
        return self._find_witnesses(miss for miss in misses if not states.was_overtaken(miss))

    def find_deferred_retry_witnesses(self, name: str, is_readable: Mask) -> Mask:
        """Returns by worker whether its state could be the witness without which `name` cannot start a retry."""
        states = self.missing_states
        workers = (worker for worker in self.deferred if is_readable[worker] and not states.can_retry(worker, name))
        return self._find_witnesses(states.misses[worker] for worker in workers)

    def list_refuted(self) -> list[str]:
        """Returns the names of the auditors that have not restarted since another auditor refuted them."""
        refuted = self.refuted_incarnations
        return sorted(name for name, auditor in self._auditors.items() if refuted.get(name) == auditor.incarnation)

    def list_live(self, now: float) -> list[str]:
        """Returns the names of the auditors that poll, and are not refuted."""
        polling = {name for name, auditor in self._auditors.items() if now < auditor.polled_at + ABSENCE_SECONDS}
        return sorted(polling.difference(self.list_refuted()))

    def find_readable(self, name: str) -> Mask:
        """Returns by worker whether the auditor `name` has its shard, and the environment of one of its rounds."""
        has_environment = self._is_new.copy()
        has_environment[self._claimants.get(self.get_environment_hash(name), [])] = True
        return self._find_shards(name) & has_environment

    def get_environment_hash(self, name: str) -> str:
        """Returns the environment of an auditor that has polled."""
        return self._auditors[name].environment_hash

    def list_environment_hashes(self, now: float) -> tuple[set[str], set[str]]:
        """Returns the environments that the listed auditors have last reported, and those of the live ones."""
        listed = set(map(compute_environment_hash, self.environments.values()))
        return listed, set(map(self.get_environment_hash, self.list_live(now)))

    def find_audited(self, now: float) -> Mask:
        """Returns by worker whether a working auditor can replay its rounds, and has not missed its last state.

        A round in the environment of absent auditors counts for several rounds, or an attacker would alternate.
        """
        listed, live = self.list_environment_hashes(now)
        if absent := listed - live:
            workers = np.flatnonzero(np.isin(self._environment_hashes, list(absent))).tolist()
            self._unserved |= {worker: (self._environment_hashes[worker], self._rounds[worker]) for worker in workers}
        self._unserved = {
            worker: (key, number)
            for worker, (key, number) in self._unserved.items()
            if key in absent and 0 <= self._rounds.get(worker, -1) - number < _UNSERVED_ROUND_COUNT
        }
        is_audited = self.find_working(now)
        is_audited[[*self._unserved, *self._list_unreplayable()]] = False
        is_audited[list(self.missing_states.find_unanswered())] = False
        return is_audited

    def find_overdue(self) -> set[int]:
        """Returns the workers whose state is overdue, or whose replays keep failing, whoever is at fault."""
        return self.missing_states.find_overdue().union(self._list_unreplayable())

    def _list_unreplayable(self) -> list[int]:
        return [worker for worker, count in self._lost_counts.items() if count > 1]

    def find_working(self, now: float, excluded_name: str = "") -> Mask:
        """Returns by worker whether a live auditor, whose newest audit did not fail, can replay its rounds."""
        is_readable = np.zeros(len(self._sites), np.bool_)
        for name in set(self.list_live(now)) - self._failing_names - {excluded_name}:
            is_readable |= self.find_readable(name)
        return is_readable

    def has_other_auditor(self, name: str, worker: int) -> bool:
        """Returns whether a listed auditor other than `name` may be able to replay `worker`, even if it is absent."""
        others = self.specs.keys() - {name, *self.list_refuted()}
        return any(
            (self.find_readable if other in self._auditors else self._find_shards)(other)[worker] for other in others
        )

    def list_environments(self, site: str, *, is_stored_included: bool = False) -> list[ReplayEnvironment]:
        """Returns the environment of each auditor of `site`, or an empty list while they cannot judge a worker's.

        They cannot judge until one has polled, nor if no worker whose shard they read has claimed one of their
        environments. An environment that only an earlier leader has seen can be outdated, as after an upgrade.
        """
        known = self.environments if is_stored_included else self._auditors
        if not (names := [name for name in known if self.specs[name].site in (None, site)]):
            return []
        environments = [self.environments[name] for name in names]
        is_read = np.any([self._find_shards(name) for name in names], axis=0)
        claimed_hashes = set(self._environment_hashes[is_read].tolist()) - {""}
        is_unclaimed = claimed_hashes and claimed_hashes.isdisjoint(map(compute_environment_hash, environments))
        return [] if is_unclaimed else environments

    def group_environments(self) -> tuple[AuditorEnvironment, ...]:
        """Returns `environments` as the roster stores them."""
        groups = defaultdict[str, list[str]](list)
        for name, environment in sorted(self.environments.items()):
            groups[compute_environment_hash(environment)].append(name)
        return tuple(AuditorEnvironment(tuple(names), self.environments[names[0]]) for names in groups.values())

    def find_unverifiable(self, claims: Mapping[int, ReplayClaim]) -> set[int]:
        """Returns the workers whose claimed environment is not in a non-empty `list_environments` of their site."""
        sites = self._sites.tolist()
        hashes = {
            site: set(map(compute_environment_hash, self.list_environments(site, is_stored_included=True)))
            for site in set(sites)
        }
        return {
            worker
            for worker, claim in claims.items()
            if hashes[sites[worker]] and claim.environment_hash not in hashes[sites[worker]]
        }

    def _find_witnesses(self, misses: Iterable[Miss]) -> Mask:
        return np.isin(np.arange(len(self._sites)), self.missing_states.list_witness_candidates(misses))

    def _find_shards(self, name: str) -> Mask:
        site = self.specs[name].site
        is_in_site: Mask = self._sites == site if site else np.ones(len(self._sites), np.bool_)
        return is_in_site
