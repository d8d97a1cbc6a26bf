"""Statistics of a run, computed from its records and timings."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from statistics import fmean

import numpy as np

from pullpush.inspection.audits import summarize_audits
from pullpush.protocol.audit import AuditStatus
from pullpush.protocol.records import Record, RoundTimings

LEFT_OUT_WINDOW = 20
DOWN_WEIGHTED_WINDOW = 200
"""Honest workers are down-weighted for tens of rounds at a time, mostly as the learning rate reaches zero."""
_MIN_LEFT_OUT_WINDOW = 5
_RECOVERY_ROUND_COUNT = 3
"""The consecutive trusted rounds that end a warning. A worker that often fails also has single such rounds."""
_LEFT_OUT_TRUST = 0.1
_DOWN_WEIGHTED_TRUST = 0.7
"""Below this mean trust, a class that only the worker and a few others hold can lose tens of points of accuracy: see
journal/minorities.md.
"""


@dataclass
class WorkerTotals:
    """One worker's totals over a range of rounds."""

    round_count: int = 0
    """The rounds in which the worker was a member: after it was added, and until it was revoked or drained."""
    accepted_count: int = 0
    step_count: int = 0
    trust_sum: float = 0.0
    lowest_trusts: list[float] = field(default_factory=list)
    """`lowest_trust` of each accepted contribution. Releases up to 0.2.3 recorded none."""
    reasons: Counter[str] = field(default_factory=Counter)
    """The rounds without the worker, by reason: `filtered`, `absent`, `revoked`, `drained` or a refusal's reason."""

    @property
    def mean_lowest_trust(self) -> float | None:
        """The mean of `lowest_trusts`, if there are any."""
        return fmean(self.lowest_trusts) if self.lowest_trusts else None


@dataclass(frozen=True)
class LeftOutWorker:
    """A worker whose shard has had almost no weight in the recent rounds, or a persistently reduced weight."""

    worker: int
    site: str
    reason: str


@dataclass(frozen=True)
class RunStatistics:
    """Statistics of consecutive `records`. The first record only marks the start, and has no entry in `timings`."""

    records: Sequence[Record]
    timings: list[RoundTimings]
    known_sites: list[str]
    """The site of each worker index, for records without a membership. Empty without a cluster file."""

    @classmethod
    def select_rounds(
        cls, records: Sequence[Record], timings: list[RoundTimings], known_sites: list[str]
    ) -> "RunStatistics":
        """Returns the statistics of `records`, with the entries of the ordered `timings` for the same rounds."""
        rounds = range(records[0].round + 1, records[-1].round + 1)
        selected_timings = [timing for timing in timings if timing.round in rounds]
        return cls(records, selected_timings, known_sites)

    @property
    def rounds(self) -> Sequence[Record]:
        """The records of the training rounds."""
        return self.records[1:]

    @cached_property
    def worker_sites(self) -> list[str]:
        """The site of every worker that the run has had."""
        if self.records and (membership := self.records[-1].membership):
            return [site for site, count in membership.site_runs for _ in range(count)]
        counts = [timing.worker_count for timing in self.timings]
        counts += [contribution.worker + 1 for record in self.rounds for contribution in record.sealed]
        return self.known_sites + ["unknown"] * (max(counts, default=0) - len(self.known_sites))

    @cached_property
    def audits(self) -> AuditStatus | None:
        """The audit summary. None unless the run has auditors and `records` start at round 0."""
        return summarize_audits(self.records)

    @cached_property
    def round_seconds(self) -> list[float]:
        """The time from each commit to the next, at least 0: a change of coordinator can step the clock back."""
        return [max(after.committed_at - before.committed_at, 0.0) for before, after in pairwise(self.records)]

    @cached_property
    def worker_counts(self) -> list[int]:
        """Each round's worker count. Without a membership, it is taken from the timings or the previous round."""
        reported_counts = {timing.round: timing.worker_count for timing in self.timings}
        count = self.timings[0].worker_count if self.timings else len(self.worker_sites)
        counts = []
        for record in self.rounds:
            count = record.membership.worker_count if record.membership else reported_counts.get(record.round, count)
            counts.append(count)
        return counts

    @cached_property
    def machine_seconds(self) -> dict[str, float]:
        """The fleet's time, split into `compute` that reached a commit, `discarded` work and `waiting`."""
        timings = {timing.round: timing for timing in self.timings}
        totals = dict.fromkeys(("compute", "discarded", "waiting"), 0.0)
        for record, seconds, worker_count in zip(self.rounds, self.round_seconds, self.worker_counts, strict=True):
            timing = timings.get(record.round)
            available_seconds = seconds * (worker_count - len(record.excluded_workers))
            # Workers report their own times, so each is capped at the round's duration.
            compute = sum(
                min(contribution.train_seconds, seconds) for contribution in record.sealed if contribution.trust > 0
            )
            discarded = max(min(timing.discarded_seconds if timing else 0.0, available_seconds - compute), 0.0)
            totals["compute"] += compute
            totals["discarded"] += discarded
            totals["waiting"] += max(available_seconds - compute - discarded, 0.0)
        return totals

    @property
    def utilization(self) -> float:
        """The time in local steps that reached a commit, over workers x wall-clock time."""
        return self.machine_seconds["compute"] / (sum(self.machine_seconds.values()) or 1)

    @cached_property
    def worker_totals(self) -> list[WorkerTotals]:
        """The totals of each worker, by index."""
        workers = [WorkerTotals() for _ in self.worker_sites]
        for record, worker_count in zip(self.rounds, self.worker_counts, strict=True):
            sealed = {contribution.worker: contribution for contribution in record.sealed}
            excluded = record.excluded_workers
            for index, totals in enumerate(workers):
                if index not in sealed and (index >= worker_count or index in excluded):
                    if index in excluded:
                        totals.reasons["revoked" if index in record.revoked else "drained"] += 1
                    continue
                totals.round_count += 1
                if (contribution := sealed.get(index)) and contribution.trust > 0:
                    totals.accepted_count += 1
                    totals.step_count += contribution.steps
                    totals.trust_sum += contribution.trust
                    if contribution.lowest_trust is not None:
                        totals.lowest_trusts.append(contribution.lowest_trust)
                else:
                    totals.reasons["filtered" if contribution else record.refusals.get(index, "absent")] += 1
        return workers

    @cached_property
    def site_totals(self) -> dict[str, dict[str, float]]:
        """By site: the worker count, the fraction of accepted rounds, the mean trust and the bytes sent."""
        result = {}
        for site, worker_count in Counter(self.worker_sites).items():
            workers = [
                totals for totals, name in zip(self.worker_totals, self.worker_sites, strict=True) if name == site
            ]
            offered_count = max(sum(totals.round_count for totals in workers), 1)
            result[site] = {
                "workers": worker_count,
                "acceptance": sum(totals.accepted_count for totals in workers) / offered_count,
                "trust": sum(totals.trust_sum for totals in workers) / offered_count,
                "bytes_sent": sum(timing.site_bytes.get(site, 0) for timing in self.timings),
            }
        return result

    @cached_property
    def absent_round_counts(self) -> dict[str, int]:
        """By site: the number of rounds in which the site had workers, even drained ones, but none was sealed."""
        counts = dict.fromkeys(self.worker_sites, 0)
        for record, worker_count in zip(self.rounds, self.worker_counts, strict=True):
            expected = set(self.worker_sites[:worker_count])
            for site in expected - {self.worker_sites[contribution.worker] for contribution in record.sealed}:
                counts[site] += 1
        return counts

    @property
    def skipped_round_count(self) -> int:
        """The rounds of the schedule that were skipped for `finish_by`."""
        head, manifest = self.records[-1].commit, self.records[0].manifest
        calibration_count = sum(record.commit.rebased_layers is not None for record in self.rounds)
        # A calibration round does not advance the schedule, which later skips each whole round of their steps.
        undone_step_count = head.batch_norm.undone_step_count if head.batch_norm else 0
        undone_count = (
            undone_step_count // manifest.settings["run.local_steps"] if undone_step_count and manifest else 0
        )
        return max(head.schedule_round - head.round + calibration_count - undone_count, 0)

    @property
    def mean_step_count(self) -> float:
        """The mean number of local steps in an accepted contribution."""
        accepted_count = sum(totals.accepted_count for totals in self.worker_totals)
        return sum(totals.step_count for totals in self.worker_totals) / max(accepted_count, 1)

    def get_sync_seconds(self, quantile: float) -> float | None:
        """Returns a quantile of the sync time, or None if no round has a sync time."""
        values = [timing.sync_seconds for timing in self.timings if timing.sync_seconds is not None]
        return float(np.quantile(values, quantile)) if values else None

    def find_left_out_workers(self) -> list[LeftOutWorker]:
        """Returns the workers whose data the model is losing.

        They kept under a tenth of their nominal weight over the last LEFT_OUT_WINDOW rounds, or they are down-weighted
        both over those rounds and over the last DOWN_WEIGHTED_WINDOW rounds.
        """
        recent = self._select_last_rounds(LEFT_OUT_WINDOW)
        down_weighted = recent._find_down_weighted_workers()
        if down_weighted:
            down_weighted &= self._select_last_rounds(DOWN_WEIGHTED_WINDOW)._find_down_weighted_workers()
        result, excluded = [], self.records[-1].excluded_workers
        for index, totals in enumerate(recent.worker_totals):
            if totals.round_count < _MIN_LEFT_OUT_WINDOW or index in excluded:
                continue
            if totals.trust_sum < _LEFT_OUT_TRUST * totals.round_count or index in down_weighted:
                reasons: dict[str, float] = {
                    **totals.reasons,
                    "down-weighted": totals.accepted_count - totals.trust_sum,
                }
                result.append(LeftOutWorker(index, recent.worker_sites[index], max(reasons, key=reasons.__getitem__)))
        return result

    def find_low_tensor_trusts(self) -> dict[int, float]:
        """Returns, by worker, each mean `lowest_trust` that is under half of the worker's mean trust."""
        return {
            index: lowest_trust
            for index, totals in enumerate(self.worker_totals)
            if (lowest_trust := totals.mean_lowest_trust)
            and 2 * lowest_trust < totals.trust_sum / totals.accepted_count
        }

    def count_clipped_steps(self) -> dict[int, int]:
        """Returns the number of clipped steps of each worker that has any."""
        counts = Counter[int]()
        for member in (member for record in self.records[1:] for member in record.sealed):
            counts[member.worker] += member.clipped_step_count
        return dict(sorted((+counts).items()))

    def _select_last_rounds(self, round_count: int) -> "RunStatistics":
        return self.select_rounds(self.records[-round_count - 1 :], self.timings, self.worker_sites)

    def _find_down_weighted_workers(self) -> set[int]:
        """Returns the workers with a low mean trust, where a lost round has 0, unless they have recovered."""
        trusted_counts = Counter(
            member.worker
            for record in self.records[-_RECOVERY_ROUND_COUNT:]
            for member in record.sealed
            if member.trust >= _DOWN_WEIGHTED_TRUST
        )
        return {
            index
            for index, totals in enumerate(self.worker_totals)
            if totals.round_count >= _MIN_LEFT_OUT_WINDOW
            and totals.trust_sum < _DOWN_WEIGHTED_TRUST * totals.round_count
            and trusted_counts[index] < _RECOVERY_ROUND_COUNT
        }


def describe_left_out_workers(workers: list[LeftOutWorker]) -> list[str]:
    """Returns one warning for each site and reason."""
    groups: dict[tuple[str, str], list[str]] = {}
    for worker in workers:
        groups.setdefault((worker.site, worker.reason), []).append(str(worker.worker))
    warnings = []
    for (site, reason), indices in groups.items():
        effect = "may be losing the data of" if reason == "down-weighted" else "is not learning from"
        noun = "workers" if len(indices) > 1 else "worker"
        warnings.append(f"site {site}: the model {effect} {noun} {', '.join(indices)} ({reason} in recent rounds)")
    return warnings
