"""One check per promise, on a recorded history and the replicas' disks. Each yields its violations as sentences."""

import bisect
import functools
import itertools
import math
import re
import statistics
from collections import Counter, defaultdict

import msgspec
from msgspec.structs import replace

from harness.faults import marks
from harness.faults.coordinate_wise import match_updates
from harness.faults.history import (
    Answered,
    ArchiveVerified,
    Configured,
    CopiesReported,
    Crashed,
    Fault,
    Finished,
    Observed,
    Resumed,
    Sent,
    StatusRead,
)
from harness.faults.membership import list_file_settings, list_replicas
from harness.faults.membership_checks import MEMBERSHIP_CHECKS, get_majority, list_versions
from harness.faults.nominal_weights import compute_gain_factors, compute_nominal_weights

STATUS_DELAY_SECONDS = 5.0
"""How long after an outage begins `status` must name its cause."""
WEIGHT_TOLERANCE = 0.02
"""Relative. The site sums and the aggregate each round a known value by up to 0.9%. A weight is read from the peak of a
block, which they keep, and compared with trusts that a record rounds by 0.5%."""
_CAUSES = {"quorum": "worker|contribution|quorum", "storage": "replica", "currency": "replica"}
_FORK_ERROR = re.compile(r"\.IntegrityError: |^worker-\d+ exited with code 1$")


class Evidence:
    """A history and the disks, indexed for the checks. `clock_error_seconds` bounds how far the clocks disagree.

    The rounds that `resume` gave up, and the events about them, are in `branches` only.
    """

    def __init__(self, config, events, disks, clock_error_seconds=0.0):
        self.config = config
        self.clock_error_seconds = clock_error_seconds
        self.branches = []
        """For each Resumed event: that, the events about the rounds that it gave up, and the Evidence before it."""
        events = sorted(events, key=lambda event: event.time)
        disks_by_name = {disk.replica: disk for disk in disks}
        for resumed in [event for event in events if isinstance(event, Resumed)]:
            events = self._separate_branch(resumed, events, disks_by_name.pop(resumed.diverged_disk))
        self.disks = list(disks_by_name.values())
        self.events = defaultdict(list)
        for event in events:
            self.events[type(event)].append(event)
        self.copies = defaultdict(list)
        for stored in itertools.chain.from_iterable(disk.rounds for disk in self.disks):
            self.copies[stored.round].append(stored)
        self.stored = {
            number: max(copies, key=lambda stored: stored.replayed_hash is not None)
            for number, copies in sorted(self.copies.items())
        }
        self.first_observed = {event.round: event for event in reversed(self.events[Observed])}
        self.first_sent_at = {event.round: event.time for event in reversed(self.events[Sent])}
        self.head_round = max(self.first_observed, default=-1)
        self._identify_coordinate_wise_updates()
        self.versions = list_versions(self)
        if configured := self.events[Configured]:
            self.initial_settings, self.initial_quorum = configured[0].settings, configured[0].quorum
        else:
            self.initial_settings = list_file_settings(msgspec.to_builtins(config.document))
            self.initial_quorum = config.quorum

    def _separate_branch(self, resumed, events, diverged_disk):
        """Appends to `branches`, and returns `events` without those about the rounds that `resumed` gave up."""
        rounds = [stored for stored in diverged_disk.rounds if stored.round > resumed.round]
        attempts = {stored.attempt for stored in rounds}
        models = {(stored.round, stored.model_hash) for stored in rounds}

        def is_given_up(event):
            if isinstance(event, Observed) and event.source == "model":
                return (event.round, event.model_hash) in models
            return getattr(event, "attempt", None) in attempts

        given_up = list(filter(is_given_up, events))
        remaining = list(itertools.filterfalse(is_given_up, events))
        earlier = [event for event in remaining if event.time < resumed.requested_at and not isinstance(event, Resumed)]
        branch = Evidence(self.config, earlier + given_up, [diverged_disk], self.clock_error_seconds)
        self.branches.append((resumed, given_up, branch))
        return remaining

    def _identify_coordinate_wise_updates(self):
        """Sets the marks of each round that has samples."""
        included = {(event.round, event.worker): event.mark for event in self.events[Answered] if event.is_included}
        sent = defaultdict(list)
        for event in self.events[Sent]:
            if included.get((event.round, event.worker), event.mark) == event.mark:
                sent[event.round, event.worker].append(event)
        for number, stored in self.stored.items():
            if stored.samples:
                candidates = [sent[number, worker] for worker in stored.contributors]
                self.stored[number] = replace(stored, marks=match_updates(self.config.algorithm, stored, candidates))

    def get_drift_gain(self):
        """Returns the cluster file's value, or for "auto" the one that round 0 stores."""
        if self.config.algorithm.drift_gain != "auto":
            return self.config.algorithm.drift_gain
        return next(disk.settings["algorithm.drift_gain"] for disk in self.disks if disk.settings)

    def get_replica_sets(self, round_number):
        """Returns the sets of which a majority must store a round, by the newest stored record up to it."""
        for number in range(round_number, -1, -1):
            if stored := self.stored.get(number):
                return list(filter(None, (stored.membership.replicas, stored.previous_replicas)))
        return [list_replicas(self.initial_settings)]


def check_durability(evidence):
    """P1: a round that anyone saw was on a majority of disks by then, still is, and replays to the same hash."""
    final_replicas = evidence.get_replica_sets(evidence.head_round)[0]
    majority = get_majority(final_replicas)
    copy_counts = Counter()
    for disk in evidence.disks:
        for stored in disk.rounds:
            seen = evidence.first_observed.get(stored.round)
            if disk.replica in final_replicas and (seen is None or stored.model_hash == seen.model_hash):
                copy_counts[stored.round] += 1
    for number in range(evidence.head_round + 1):
        copies = evidence.copies.get(number, [])
        if (copy_count := copy_counts[number]) < majority:
            yield f"round {number} is intact on {copy_count} disks, fewer than {majority}"
        for stored in copies:
            if stored.replayed_hash not in (None, stored.model_hash):
                yield f"round {number} replays to {stored.replayed_hash}, not to its recorded {stored.model_hash}"
        if copies and evidence.stored[number].replayed_hash is None:
            yield f"round {number} cannot be replayed from any disk"
    for disk in evidence.disks:
        for name in disk.wrong_snapshots:
            yield f"{disk.replica}: {name} has a valid digest but differs from the replayed model"
    for event in evidence.events[Observed]:
        stored = evidence.stored.get(event.round)
        if event.source == "model" and stored and event.model_hash != stored.model_hash:
            yield f"{event.actor} read bytes with hash {event.model_hash} for round {event.round}"
    for number, event in evidence.first_observed.items():
        if event.holders is None:
            continue
        opened_at = evidence.first_sent_at.get(number, 0)
        lost_copy_count = sum(
            fault.lost_copy_count
            for fault in evidence.events[Fault]
            if fault.started_at < event.time + 1 and fault.time > opened_at
        )
        for replicas in evidence.get_replica_sets(number):
            copy_count = len(set(event.holders) & set(replicas))
            if copy_count + lost_copy_count < get_majority(replicas):
                yield f"{event.actor} saw round {number} while it was on {copy_count} disks of {replicas}"


def check_reported_copies(evidence):
    """P1: no replica counts for a round that it lacks, and no operator is told that one on a minority is safe."""
    for event in evidence.events[CopiesReported]:
        for number, copy_count in itertools.islice(event.copy_counts.items(), 3):
            yield f"{event.claim} while round {number} was on {copy_count} of the {event.required_count} required disks"


def check_order(evidence):
    """P2: one model per round, in one chain; nobody goes back; streams have no gap; the head is linearizable."""
    observations = [event for event in evidence.events[Observed] if event.source != "model"]
    versions = defaultdict(lambda: defaultdict(set))
    for version in itertools.chain(observations, *evidence.copies.values()):
        versions["models"][version.round].add(version.model_hash)
        versions["attempts"][version.round].add(version.attempt)
        if version.round:
            versions["models"][version.round - 1].add(version.parent_hash)
        if version.contributors is not None:
            versions["contributor lists"][version.round].add(tuple(version.contributors))
    for event in evidence.events[Sent]:
        versions["models"][event.round - 1].add(event.parent_hash)
    for noun, by_round in versions.items():
        for number, values in by_round.items():
            if len(values) > 1:
                yield f"round {number} has {len(values)} {noun}: {sorted(values)}"
    latest = {}
    for event in observations:
        previous = latest.get((event.actor, event.host, event.source), -1)
        latest[event.actor, event.host, event.source] = event.round
        if event.source == "stream" and event.round not in (0, previous + 1):
            yield f"the stream of {event.actor} gave round {event.round} after round {previous}"
        if event.source != "stream" and event.round < previous:
            yield f"{event.actor} got round {event.round} after round {previous}"
    times = [event.time for event in observations]
    newest = [-1, *itertools.accumulate((event.round for event in observations), max)]
    for event in observations:
        if event.source in ("head", "new client"):
            known = newest[bisect.bisect_left(times, event.requested_at - evidence.clock_error_seconds)]
            if event.round < known:
                yield f"{event.actor} read head {event.round} at {event.time:.3f}, after round {known} had been seen"
    for event in evidence.events[Finished]:
        if event.round != evidence.head_round:
            yield f"{event.actor} finished at round {event.round}, but round {evidence.head_round} was committed"


def check_quorum(evidence):
    """P3: each aggregate holds at least Q updates that were sent from its parent, and no trace of any other."""
    sent = {(event.worker, event.mark): event for event in evidence.events[Sent]}
    for number, stored in evidence.stored.items():
        if number == 0:
            continue
        if stored.samples and not stored.marks:
            yield f"round {number} does not combine the updates that {stored.contributors} sent for it"
            continue
        if max(stored.marks, default=0) >= stored.membership.worker_count:
            yield f"round {number} has {stored.membership.worker_count} workers, but an update of {max(stored.marks)}"
        if len(stored.marks) < stored.membership.quorum:
            yield f"round {number} contains {len(stored.marks)} updates, fewer than Q = {stored.membership.quorum}"
        for worker in set(stored.marks) ^ set(stored.contributors):
            if worker in stored.marks or stored.trusts.get(worker, 1) > 30 * marks.MIN_VISIBLE_WEIGHT:
                yield f"round {number} lists {stored.contributors}, but contains updates of {sorted(stored.marks)}"
                break
        for worker, found in stored.marks.items():
            if problem := _find_update_problem(evidence, stored, sent.get((worker, found[-1])), found):
                yield f"round {number} contains an update of worker {worker} that {problem}"
        for earlier, worker in stored.traces:
            if earlier < 1 or (earlier in evidence.stored and worker not in evidence.stored[earlier].trusts):
                yield f"round {number} contains a trace of worker {worker}'s work that round {earlier} did not seal"
    for event in evidence.events[Answered]:
        if stored := evidence.stored.get(event.round):
            is_mixed_in = event.mark in stored.marks.get(event.worker, [])
            has_no_weight = event.worker in stored.trusts and event.worker not in stored.marks
            if is_mixed_in and not event.is_included:
                yield f"round {event.round} contains an update of worker {event.worker} refused as {event.reason}"
            if event.is_included and not is_mixed_in and not has_no_weight:
                yield f"round {event.round} lacks the update of worker {event.worker} that was reported as included"


def check_average(evidence):
    """P3: every value of an aggregate is its contributors' average, weighted by recorded trust and capped size."""
    sent_marks = defaultdict(set)
    get_nominal_weights = functools.cache(functools.partial(compute_nominal_weights, evidence.config))
    for event in evidence.events[Sent]:
        sent_marks[event.round, event.worker].add(event.mark)
    for number, stored in evidence.stored.items():
        if (average := stored.average) is None:
            continue
        if not _is_within_tolerance(average.shared_range, 1.0):
            yield f"round {number} holds {average.shared_range} times the values that all workers sent"
        nominal_weights = dict(enumerate(get_nominal_weights(stored.membership.worker_count)))
        weights = {worker: trust * nominal_weights.get(worker, 0) for worker, trust in stored.trusts.items()}
        for worker, weight_range in average.weight_ranges.items():
            expected = weights.get(worker, 0) / sum(weights.values())
            if not _is_within_tolerance(weight_range, expected):
                yield f"round {number} gives worker {worker} weights in {weight_range}, but records {expected:.4f}"
        # A worker that restarted may have sent several marks, so each has a lowest and a highest.
        candidates = [stored.marks.get(worker) or sent_marks[number, worker] for worker in stored.contributors]
        low = statistics.median_low([min(values, default=0) for values in candidates] or [0])
        high = statistics.median_low([max(values, default=0) for values in candidates] or [0])
        if not low <= average.buffer_mark <= high:
            yield f"round {number} has {average.buffer_mark} in a buffer whose median over the contributors is {low}"


def _is_within_tolerance(value_range, expected):
    return all(math.isclose(value, expected, rel_tol=WEIGHT_TOLERANCE) for value in value_range)


def check_refused_work(evidence):
    """P3: a worker that a round did not include drops its offset, and does not advance its drift correction."""
    for event in evidence.events[Sent]:
        if event.start_hash not in (None, event.parent_hash):
            yield f"worker {event.worker} kept an offset in round {event.round}, though the previous round left it out"
    for event in evidence.events[Answered]:
        if event.has_advanced_correction and not event.is_included:
            yield f"worker {event.worker} advanced its drift correction on its refused work of round {event.round}"


def check_drift_gain(evidence):
    """An included worker scales its drift gain by its nominal weight over its share of the data."""
    scaled_marks = {(event.worker, event.mark) for event in evidence.events[Sent] if abs(event.update_factor) > 30}
    get_gain_factors = functools.cache(functools.partial(compute_gain_factors, evidence.config))
    counts = {stored.membership.worker_count for stored in evidence.stored.values()}
    for event in evidence.events[Answered]:
        stored = evidence.stored.get(event.round)
        if event.correction_step is None or not (stored and stored.average):
            continue
        if event.worker >= stored.membership.worker_count:
            continue
        # The aggregate holds `weight` times the worker's mark, so u - d is (weight - 1) d there.
        weight = stored.average.peak_weights.get(event.worker, 0)
        factor = event.correction_step / (evidence.get_drift_gain() * (weight - 1))
        expected = get_gain_factors(stored.membership.worker_count)[event.worker]
        # A worker takes its factor when it begins a round, whose membership can change until the commit.
        parent_count = evidence.stored.get(event.round - 1, stored).membership.worker_count
        allowed = [
            get_gain_factors(count)[event.worker] for count in counts if count >= max(parent_count, event.worker + 1)
        ]
        if (event.worker, event.mark) in scaled_marks and event.has_restored_correction:
            continue  # After an update that is far larger than the others', a worker reverts its correction.
        if not any(math.isclose(factor, value, rel_tol=WEIGHT_TOLERANCE) for value in allowed):
            yield f"round {event.round}: worker {event.worker} scaled its gain by {factor:.3f}, not {expected:.3f}"


def check_resumption(evidence):
    """`resume` gives up only rounds that no answering replica holds. They stay on their disk, and are not served."""
    for resumed, given_up, branch in evidence.branches:
        prefix = f"resume from round {resumed.round}: "
        if resumed.round < resumed.stored_round:
            yield f"{prefix}a replica that answered had round {resumed.stored_round}"
        for number in range(resumed.round + 1, branch.head_round + 1):
            stored = branch.stored.get(number)
            if stored is None or stored.replayed_hash != stored.model_hash:
                yield f"{prefix}round {number} is not intact in {resumed.diverged_disk}"
        for event in given_up:
            is_head_read = isinstance(event, Observed) and event.source in ("head", "new client")
            is_late = event.requested_at > resumed.time if is_head_read else event.time > resumed.rejoined_at
            if is_late and getattr(event, "source", None) != "model":  # The new history may repeat a model's bytes.
                yield f"{prefix}{event.actor} was given the old round {event.round} at {event.time:.3f}"
        for check in (check_order, check_quorum, check_average):
            yield from (f"before the {prefix}{message}" for message in check(branch))


def check_archives(evidence):
    """`verify` accepts no archive that lacks a round or has a damaged file, and `archive` leaves no such archive."""
    for event in evidence.events[ArchiveVerified]:
        if event.defects and event.error is None:
            yield f"verify accepted an archive with missing or damaged {event.defects}"
        if event.is_complete and (event.defects or event.error):
            yield f"archive returned, but left {event.defects}; verify: {event.error}"


def _find_update_problem(evidence, stored, sent, found):
    parent = evidence.stored.get(stored.round - 1)
    if len(found) > 1 or found == [marks.GARBLED]:
        return f"differs between slices or is a mixture: marks {found}"
    if sent is None:
        return "it never sent"
    if (sent.round, sent.parent_hash) != (stored.round, stored.parent_hash):
        return f"was sent for round {sent.round} with parent {sent.parent_hash}"
    if not evidence.config.min_local_steps <= sent.steps <= evidence.config.run.local_steps:
        return f"has {sent.steps} steps"
    if parent and parent.probe:
        # A median includes a scaled update, whose offset is then scaled too. The probe's round count has no offset.
        max_offset = marks.AMPLITUDE * (abs(sent.update_factor) if stored.samples else 1)
        is_other_round = abs(sent.start_probe[0] - parent.probe[0]) > marks.AMPLITUDE
        if is_other_round or math.dist(sent.start_probe, parent.probe) > max_offset:
            return "did not start from the parent model"
    return None


def is_cause_named(status, outage):
    return status.state == "paused" and re.search(_CAUSES[outage], status.reason)


def check_pause(evidence):
    """P4: no round is trained and committed within an outage, `status` names the cause, and training resumes."""
    error = evidence.clock_error_seconds
    for fault in evidence.events[Fault]:
        if not fault.outage:
            continue
        description = f"the {fault.outage} outage from {fault.started_at:.3f} to {fault.time:.3f}"
        for number, event in evidence.first_observed.items():
            if fault.started_at + error < evidence.first_sent_at.get(number, 0) and event.time < fault.time - error:
                yield f"round {number} was committed during {description}"
        statuses = [status for status in evidence.events[StatusRead] if fault.started_at < status.time < fault.time]
        is_named = any(is_cause_named(status, fault.outage) for status in statuses)
        if not is_named and statuses and statuses[-1].time > fault.started_at + STATUS_DELAY_SECONDS:
            yield f"status did not name the cause of {description}: {statuses[-1].state}, {statuses[-1].reason!r}"
        if not any(sent_at > fault.time for sent_at in evidence.first_sent_at.values()):
            yield f"training did not resume after {description}"


def check_liveness(evidence):
    """No worker, reader or server failed by itself, and the run never stalled."""
    crashes = [crash for crash in evidence.events[Crashed] if not _is_caused_by_resumption(evidence, crash)]
    for (actor, error), count in Counter((crash.actor, crash.error) for crash in crashes).items():
        yield f"{actor}, {count} times: {error}"


def _is_caused_by_resumption(evidence, crash):
    """A worker or a client that has seen a round which `resume` gives up must raise IntegrityError."""
    return _FORK_ERROR.search(crash.error) and any(
        resumed.requested_at < crash.time < resumed.rejoined_at for resumed, _, _ in evidence.branches
    )


def check_coverage(evidence):
    """The history has a trained round and two readers, without which the other checks pass trivially."""
    if evidence.head_round < 1:
        yield "no trained round was observed"
    reader_count = len({event.actor for event in evidence.events[Observed] if event.source == "head"})
    if reader_count < 2:
        yield f"{reader_count} readers read the head; at least 2 are needed"


CHECKS = (
    check_durability,
    check_reported_copies,
    check_order,
    check_quorum,
    check_average,
    check_refused_work,
    check_drift_gain,
    check_resumption,
    *MEMBERSHIP_CHECKS,
    check_archives,
    check_pause,
    check_liveness,
    check_coverage,
)


def find_violations(evidence):
    """Returns the violations by the name of their check, without the checks that found none."""
    return {check.__name__: violations for check in CHECKS if (violations := list(check(evidence)))}
