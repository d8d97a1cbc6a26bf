"""Which auditors are live, and which audit each runs: a pure state machine that takes the time as an argument."""

import math
import secrets
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.verdicts import Outcome
from pullpush.config import AuditorSpec
from pullpush.protocol.audit import AuditorPoll, ReplayClaim, ReplayEnvironment, StateRequest, compute_environment_hash
from pullpush.protocol.audit_task import AuditTask
from pullpush.server.coordinator.audits.history import AuditHistory
from pullpush.server.coordinator.audits.weighing import get_claim

ABSENCE_SECONDS = 10.0
"""An auditor that has not polled for this long is absent, and its audits are lost."""
_START_SECONDS = 30.0
"""How long a new leader waits for all auditors of a shard, before it names only some of their environments."""


@dataclass
class _Auditor:
    incarnation: str
    environment: ReplayEnvironment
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
    """Tracks the auditors and their audits.

    A missing state counts only at a retry, by an auditor that another worker has reached since the first miss. An
    auditor that workers cannot reach would otherwise retire the whole fleet.
    """

    def __init__(self, now: float) -> None:
        self._started_at = now
        self.specs: dict[str, AuditorSpec] = {}
        self.assigned: dict[int, AssignedAudit] = {}
        """By `task.audit_id`."""
        self.deferred: dict[int, tuple[AssignedAudit, float]] = {}
        """By worker: an audit that awaits its retry, and when its state was reported missing."""
        self.uninformed_workers: set[int] = set()
        """Those that have neither been sent an order nor been sealed since a random pick. Such an absence cannot be a
        reaction to the pick, so the retry waits for the worker: see journal/bugs/wrong-620-long-restart.md."""
        self._auditors: dict[str, _Auditor] = {}
        self._failing_names: set[str] = set()
        """The auditors whose newest audit, in any incarnation, was lost or lacked its state."""
        self.refuted_incarnations: Mapping[str, str] = {}
        """The ledger's `refuted_auditors`."""
        self._sites = self._environment_hashes = np.array([], np.str_)

    def set_fleet(self, specs: Iterable[AuditorSpec], worker_sites: Sequence[str], history: AuditHistory) -> None:
        """Sets the committed auditors `specs`, and each worker's site and newest claimed environment."""
        self.specs = {spec.name: spec for spec in specs}
        self._auditors = {name: auditor for name, auditor in self._auditors.items() if name in self.specs}
        self.refuted_incarnations = history.ledger.refuted_auditors
        self._sites = np.array(worker_sites)
        entries = map(history.ledger.contributions.get, range(len(worker_sites)))
        self._environment_hashes = np.array([get_claim(row[-1]).environment_hash if row else "" for row in entries])

    def add_poll(self, name: str, poll: AuditorPoll, now: float) -> list[AssignedAudit]:
        """Records a heartbeat of the auditor `name`. Removes and returns the audits that it no longer runs."""
        auditor = self._auditors.get(name)
        if auditor is None or auditor.incarnation != poll.incarnation:
            environment_hash = compute_environment_hash(poll.environment)
            auditor = self._auditors[name] = _Auditor(poll.incarnation, poll.environment, environment_hash, now)
        auditor.polled_at = now
        own_ids = {audit_id for audit_id, audit in self.assigned.items() if audit.auditor.name == name}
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
        self.deferred = {worker: entry for worker, entry in self.deferred.items() if entry[0].rule_id in rule_ids}

    def add_audit(self, name: str, rule_id: int, task: AuditTask, now: float, *, is_retry: bool) -> AuditTask:
        """Gives `task` to the auditor `name`, and returns it with a new id."""
        task = replace(task, audit_id=secrets.randbits(62))
        incarnation = self._auditors[name].incarnation
        self.assigned[task.audit_id] = AssignedAudit(rule_id, task, self.specs[name], incarnation, now, is_retry)
        return task

    def finish_audit(self, audit: AssignedAudit, outcome: Outcome, now: float) -> None:
        """Removes a reported audit, and records whether its auditor received the worker's state."""
        del self.assigned[audit.task.audit_id]
        name = audit.auditor.name
        is_replayed = outcome in (Outcome.MATCH, Outcome.MISMATCH)
        self._failing_names = self._failing_names - {name} if is_replayed else self._failing_names | {name}
        if auditor := self._auditors.get(name):
            if outcome == Outcome.MISSING_STATE:
                auditor.missed_at = now
            elif is_replayed and audit.state_request:
                auditor.reached_at = max(auditor.reached_at, audit.assigned_at)

    def pop_retry(self, name: str, is_readable: Mask) -> AssignedAudit | None:
        """Removes and returns a deferred audit that the auditor `name` can decide."""
        for worker, (audit, missed_at) in self.deferred.items():
            is_ready = is_readable[worker] and worker not in self.uninformed_workers
            if is_ready and self._auditors[name].reached_at > missed_at:
                del self.deferred[worker]
                return audit
        return None

    def get_identity(self, name: str) -> tuple[str, str]:
        """Returns the name and the incarnation of an auditor that has polled."""
        return name, self._auditors[name].incarnation

    def is_reachable(self, name: str) -> bool:
        """Returns False if the auditor reported a missing state, and has received no state for a later audit."""
        return self._auditors[name].missed_at <= self._auditors[name].reached_at

    def find_withholding(self) -> set[int]:
        """Returns the workers whose state timed out at an auditor that has received the state of a later audit."""
        workers = {audit.task.worker for audit in self.assigned.values() if audit.is_retry}
        for worker, (audit, _) in self.deferred.items():
            if (auditor := self._auditors.get(audit.auditor.name)) and auditor.reached_at > audit.assigned_at:
                workers.add(worker)
        return workers

    def list_refuted(self) -> list[str]:
        """Returns the names of the auditors that have not restarted since another auditor refuted them."""
        refuted = self.refuted_incarnations
        return sorted(name for name, auditor in self._auditors.items() if refuted.get(name) == auditor.incarnation)

    def list_live(self, now: float) -> list[str]:
        """Returns the names of the auditors that poll, and are not refuted."""
        polling = {name for name, auditor in self._auditors.items() if now < auditor.polled_at + ABSENCE_SECONDS}
        return sorted(polling.difference(self.list_refuted()))

    def find_readable(self, name: str) -> Mask:
        """Returns by worker whether the auditor `name` has its shard, and the environment of its newest claim."""
        hashes = self._environment_hashes
        is_readable: Mask = self._find_shards(name) & (
            (hashes == self._auditors[name].environment_hash) | (hashes == "")
        )
        return is_readable

    def find_audited(self, now: float) -> Mask:
        """Returns by worker whether a live auditor, whose newest audit did not fail, can replay its rounds."""
        is_audited = np.zeros(len(self._sites), np.bool_)
        for name in set(self.list_live(now)) - self._failing_names:
            is_audited |= self.find_readable(name)
        return is_audited

    def has_other_auditor(self, name: str, worker: int) -> bool:
        """Returns whether a listed auditor other than `name` may be able to replay `worker`, even if it is absent."""
        others = self.specs.keys() - {name, *self.list_refuted()}
        return any(
            (self.find_readable if other in self._auditors else self._find_shards)(other)[worker] for other in others
        )

    def list_environments(self, site: str, now: float) -> list[ReplayEnvironment]:
        """Returns the environments of the auditors of `site`, or an empty list while they cannot judge a worker's.

        They cannot judge until they have polled, nor if no worker whose shard they read has claimed one of their
        environments.
        """
        names = [name for name, spec in self.specs.items() if spec.site in (None, site)]
        auditors = {name: self._auditors[name] for name in names if name in self._auditors}
        if not auditors or (len(auditors) < len(names) and now < self._started_at + _START_SECONDS):
            return []
        environments = {auditor.environment_hash: auditor.environment for auditor in auditors.values()}
        is_read = np.any([self._find_shards(name) for name in auditors], axis=0)
        claimed_hashes = set(self._environment_hashes[is_read].tolist()) - {""}
        return [] if claimed_hashes and claimed_hashes.isdisjoint(environments) else list(environments.values())

    def find_unverifiable(self, claims: Mapping[int, ReplayClaim], now: float) -> set[int]:
        """Returns the workers whose claimed environment is not in a non-empty `list_environments` of their site."""
        sites = self._sites.tolist()
        hashes = {site: set(map(compute_environment_hash, self.list_environments(site, now))) for site in set(sites)}
        return {
            worker
            for worker, claim in claims.items()
            if hashes[sites[worker]] and claim.environment_hash not in hashes[sites[worker]]
        }

    def _find_shards(self, name: str) -> Mask:
        site = self.specs[name].site
        is_in_site: Mask = self._sites == site if site else np.ones(len(self._sites), np.bool_)
        return is_in_site
