"""Auditor machines with a limited capacity. They report what a replay would find, without running it."""

from dataclasses import dataclass, field

import numpy as np

from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT, assign_audit, list_retained_rounds
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.state import Audit, AuditState
from pullpush.algorithm.audit.verdicts import Outcome, ReplayResult, Verdict, apply_result
from pullpush.algorithm.kernels import Floats, Indices
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.server.coordinator.audits.missing_states import OVERDUE_ROUND_COUNT


@dataclass(frozen=True, kw_only=True)
class AuditOptions:
    """The auditors, the spares, and the faults of honest machines. Durations are in rounds."""

    auditor_fraction: float = 0.04
    """Of the fleet, rounded down, and at least one machine."""
    are_auditors_per_site: bool = True
    """Whether each auditor reads only one site's shards, if there are enough for every site."""
    replay_duration: float = 1.0
    """Per replayed round, whatever its steps. A real round also has a sync, which a replay does not."""
    fetch_duration: float = 0.2
    """Per audit: the part of the start-up and of the state's transfer during which the auditor is idle. Real
    audits take 1 to 3 s more than the steps of a round of 14 s."""
    report_delay: float = 1.5
    """The time for which an audit waits behind the auditor's previous one, while its state arrives. With it, the median
    verdict on round r is in round r + 5, as with real auditors."""
    state_timeout: float = 2.2
    """Of each of the two tries to get a state. It is 30 s: 2.2 rounds of 14 s, or 30 rounds of a second."""
    has_witnesses: bool = True
    """Whether other states overtake an unanswered request, so that its worker loses its weight before the timeout."""
    lost_audit_probability: float = 0.02
    outage_range: tuple[float, float] = (0.0, 0.0)
    """The part of the run in which all auditors are down."""
    spare_fraction: float = 0.1
    spare_delay: int = 10
    crash_probability: float = 0.0
    """Per honest worker and round. A crash loses all stored states, and the worker misses `restart_delay` rounds."""
    restart_delay: int = 5


@dataclass(frozen=True)
class StoredRound:
    """What the replay of one contribution would find."""

    is_forged: bool
    """Whether the upload, the header or the next state differs from an honest worker's with that starting state."""
    is_withheld: bool
    correction_sketches: Floats | None
    """Of the correction after the round. None stands for exactly what the leader expects."""
    cleared_sketch: Floats | None = None
    """Of the update from a cleared state, if the leader has a probe of this contribution."""
    is_unanswered: bool = False
    """Whether the worker ignores a request for the state. With `is_withheld`, it answers that the state is lost."""


@dataclass
class AuditorPool:
    """Runs the audits that the product's functions assign, in continuous time. Round r commits at time r."""

    options: AuditOptions
    policy: AuditPolicy
    secret: bytes
    readable_masks: list
    generator: np.random.Generator
    stored_rounds: list[dict[int, StoredRound]]
    """By worker and round: those whose starting states the worker still has."""
    idle_times: list[float]
    reports: list[tuple] = field(default_factory=list)
    """The results on their way to the leader: (arrival time, audit id, worker, result)."""
    verdicts: list[tuple[int, int, Verdict]] = field(default_factory=list)
    """(newest committed round, worker, verdict)"""
    replay_count: int = 0
    request_times: dict[int, float] = field(default_factory=dict)
    """By audit id: the time of a request for a state that its worker does not answer."""

    @classmethod
    def create(cls, options: AuditOptions, policy: AuditPolicy, sites: Indices, seed: int) -> "AuditorPool":
        """Returns idle auditors for workers at `sites`."""
        count = max(int(options.auditor_fraction * len(sites)), 1)
        site_count = sites.max() + 1
        is_local = options.are_auditors_per_site and count >= site_count
        # The default attackers are in site 0, which gets the fewest auditors.
        masks = [(sites == site_count - 1 - index % site_count) | (not is_local) for index in range(count)]
        generator = np.random.default_rng([seed, 77])
        return cls(options, policy, generator.bytes(32), masks, generator, [{} for _ in sites], [0.0] * count)

    def store_round(self, worker: int, round_number: int, stored_round: StoredRound) -> None:
        """Records a contribution."""
        self.stored_rounds[worker][round_number] = stored_round

    def list_overdue(self, state: AuditState, delay: float = OVERDUE_ROUND_COUNT) -> tuple[int, ...]:
        """Returns the workers that have left a request unanswered for `delay` rounds at the seal after `state`."""
        times, now = self.request_times, state.round_number + 1
        return tuple(audit.worker for key, audit in state.running_audits.items() if times.get(key, now) < now - delay)

    def list_withholding(self, state: AuditState) -> tuple[int, ...]:
        """Returns the workers that have no weight in the round after `state` for lack of their states."""
        timeout = self.options.state_timeout
        return self.list_overdue(state, min(OVERDUE_ROUND_COUNT, timeout) if self.options.has_witnesses else timeout)

    def _delete_states(self, state: AuditState) -> None:
        """Workers keep only what the protocol tells them to, so a pick of any other round finds its state missing."""
        retained_rounds = list_retained_rounds(state)
        for worker, rounds in enumerate(self.stored_rounds):
            for number in set(sorted(rounds)[: 1 - RETAINED_STATE_COUNT]) - retained_rounds.get(worker, set()):
                del rounds[number]

    def _replay(self, audit: Audit) -> tuple[ReplayResult, int]:
        """Returns the result, and the number of rounds that it takes to replay."""
        rounds = [self.stored_rounds[audit.worker].get(number) for number in audit.rounds]
        if self.generator.random() < self.options.lost_audit_probability:
            return ReplayResult(Outcome.LOST), len(rounds)
        if any(stored is None or stored.is_withheld or stored.is_unanswered for stored in rounds):
            return ReplayResult(Outcome.MISSING_STATE), 1  # The auditor waits that long for the state.
        for index, stored in enumerate(rounds):
            if stored.is_forged:  # Before a second replay, its auditor must match some other worker's round.
                return ReplayResult(Outcome.MISMATCH, audit.rounds[index]), index + 1 + audit.has_mismatched
        if (sketches := rounds[-1].correction_sketches) is None:
            sketches = np.pad(audit.correction, ((0, 0), (0, TENSOR_SKETCH_SIZE - audit.correction.shape[1])))
        return ReplayResult(Outcome.MATCH, None, sketches, rounds[-1].cleared_sketch), len(rounds) + bool(audit.probe)

    def run_round(self, state: AuditState, is_up: bool) -> AuditState:
        """Returns `state` after all that the auditors do from its round's commit until the next round is sealed."""
        start_time, end_time = state.round_number, state.round_number + 1
        self._delete_states(state)
        self.idle_times = [max(time, start_time if is_up else end_time) for time in self.idle_times]
        while True:
            auditor = int(np.argmin(self.idle_times))
            time = self.idle_times[auditor]
            self.reports.sort(key=lambda report: report[:2])
            while self.reports and self.reports[0][0] <= time and self.reports[0][0] < end_time:
                _, audit_id, worker, result = self.reports.pop(0)
                state, verdict = apply_result(state, audit_id, result, self.policy)
                self.verdicts.append((start_time, worker, verdict))
            if time >= end_time:
                return state
            state, audit_id = assign_audit(state, self.readable_masks[auditor], self.policy, self.secret)
            if audit_id is None:
                self.idle_times[auditor] = end_time
                continue
            audit = state.running_audits[audit_id]
            result, replay_count = self._replay(audit)
            self.replay_count += replay_count
            self.idle_times[auditor] += self.options.fetch_duration + replay_count * self.options.replay_duration
            arrival_time = self.idle_times[auditor] + self.options.report_delay
            stored = self.stored_rounds[audit.worker].get(audit.rounds[-1])
            if result.outcome == Outcome.MISSING_STATE and stored and stored.is_unanswered:
                self.request_times[audit_id] = time
                arrival_time += 2 * self.options.state_timeout
            self.reports.append((arrival_time, audit_id, audit.worker, result))
