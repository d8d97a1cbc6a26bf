"""The checks of the committed membership. See journal/membership-checker.md."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from harness.faults.history import MembershipRead, Requested, Revoked, Sent
from harness.faults.membership import Membership, list_changes, list_replicas

QUORUM_RISE_ROUND_COUNT = 20
"""The leader raises Q beside the rounds, so no record says in which round a rise was due."""


@dataclass
class Version:
    """All reads of one version. It took effect before `first_seen_at`, and was still in force at `last_read_at`."""

    membership: Membership
    first_seen_at: float = math.inf
    last_read_at: float = -math.inf

    def __str__(self):
        return f"version {self.membership.position[1]}"


def get_majority(replicas):
    return len(replicas) // 2 + 1


def _list_included_updates(evidence):
    """Yields each stored round with the Sent event of each update that it contains."""
    for event in evidence.events[Sent]:
        stored = evidence.stored.get(event.round)
        if stored and event.mark in stored.marks.get(event.worker, []):
            yield stored, event


def list_versions(evidence):
    """Returns the versions that anyone read, oldest first. A record is a read that began with its last update."""
    error = evidence.clock_error_seconds
    last_sent_at = defaultdict(lambda: -math.inf)
    for stored, event in _list_included_updates(evidence):
        last_sent_at[stored.round] = max(last_sent_at[stored.round], event.time)
    reads = [(event.membership, event.requested_at, event.time) for event in evidence.events[MembershipRead]]
    for number, stored in evidence.stored.items():
        seen = evidence.first_observed.get(number)
        reads.append((stored.membership, last_sent_at[number], seen.time if seen else math.inf))
    versions = {}
    for membership, requested_at, seen_at in reads:
        version = versions.setdefault((membership.position, membership.digest), Version(membership))
        version.first_seen_at = min(version.first_seen_at, seen_at + error)
        version.last_read_at = max(version.last_read_at, requested_at - error)
    return [versions[key] for key in sorted(versions)]


def check_membership_versions(evidence):
    """One membership per version, in one order for all readers and records. The newest is on a majority of disks."""
    for older, newer in itertools.combinations(evidence.versions, 2):
        if older.membership.position == newer.membership.position:
            differences = list_changes(older.membership.settings, newer.membership.settings)
            yield f"{older} has two memberships; their settings differ in {differences}"
        elif older.last_read_at > newer.first_seen_at:
            yield f"{older} was in force at {older.last_read_at:.3f}, after {newer} had been seen"
    for number, stored in evidence.stored.items():
        if len({(copy.membership.digest, copy.previous_replicas) for copy in evidence.copies[number]}) > 1:
            yield f"round {number} has different memberships on different disks"
        if (parent := evidence.stored.get(number - 1)) and stored.membership.position < parent.membership.position:
            yield f"round {number} has an older membership than its parent"
    if seen := [version for version in evidence.versions if version.first_seen_at < math.inf]:
        replicas = evidence.get_replica_sets(evidence.head_round)[0]
        position = seen[-1].membership.position
        holders = [disk for disk in evidence.disks if disk.replica in replicas and disk.position >= position]
        if len(holders) < get_majority(replicas):
            yield f"{seen[-1]} is on {len(holders)} disks, fewer than {get_majority(replicas)}"


def check_membership_requests(evidence):
    """Each setting is what an operator asked for: no confirmed change is lost, and a refused one changes nothing."""
    requests = defaultdict(list)
    for event in evidence.events[Requested]:
        for key in event.changes:
            requests[key].append(event)
    initial = evidence.initial_settings
    change_counts = Counter()
    previous = initial
    for version in evidence.versions:
        settings = version.membership.settings
        for key in initial.keys() | settings.keys() | requests.keys():
            if problem := _find_setting_problem(version, key, initial.get(key), requests[key]):
                yield f"{version} has {key} = {settings.get(key)}, {problem}"
        for key, value in list_changes(previous, settings).items():
            change_counts[key, value] += 1
            request_count = sum(event.changes[key] == value and event.outcome != "refused" for event in requests[key])
            if change_counts[key, value] > request_count:
                yield f"{version} changes {key} to {value} more often than the {request_count} requests for that"
        previous = settings


def _find_setting_problem(version, key, initial_value, requests):
    """Treats one setting as a register. A request with an unknown outcome can apply until a later one is confirmed."""
    value = version.membership.settings.get(key)
    matching = [event for event in requests if event.changes[key] == value]
    matching = [event for event in matching if event.requested_at < version.first_seen_at]
    end_times = [event.time for event in matching if event.outcome != "refused"]
    end_times += [-math.inf] * (value == initial_value)
    if not end_times:
        return "though that request was refused" if matching else "which no operator had requested"
    if key.startswith("revocation"):  # The membership may get it later; `check_index_use` covers its effect.
        return None
    for event in requests:
        is_other_value = event.outcome == "confirmed" and event.changes[key] != value
        if is_other_value and max(end_times) < event.requested_at and event.time < version.last_read_at:
            return f"after a change to {event.changes[key]} was confirmed at {event.time:.3f}"
    return None


def check_replica_changes(evidence):
    """A record changes the replicas only to the listed ones, keeps a majority of the old set, and names that set."""
    for number, stored in evidence.stored.items():
        parent = evidence.stored.get(number - 1)
        if parent is None and number > 0:
            continue
        new = stored.membership.replicas
        old = parent.membership.replicas if parent else new
        expected_previous = () if new == old else old
        if stored.previous_replicas != expected_previous:
            yield f"round {number} names the previous replicas {stored.previous_replicas}, not {expected_previous}"
        if len(set(new) & set(old)) < get_majority(old):
            yield f"round {number} has the replicas {new}, which lack a majority of {old}"
        # The operator can withdraw a change while its round is open, and the next round then undoes it.
        positions = (parent or stored).membership.position, stored.membership.position
        memberships = [version.membership for version in evidence.versions]
        listed = {
            list_replicas(other.settings) for other in memberships if positions[0] <= other.position <= positions[1]
        }
        if (new != old or number == 0) and new not in listed:
            yield f"round {number} sets the replicas to {new}, but the operator has listed {listed}"


def _compute_min_quorum(evidence, membership):
    """Returns 2f + 1 for the indices that are neither drained nor pending."""
    algorithm = evidence.config.algorithm
    indices = set(range(membership.worker_count)).difference(membership.pending_indices)
    count = sum(f"drain of worker {index}" not in membership.settings for index in indices)
    return 1 if algorithm.rule == "mean" else 2 * math.floor(algorithm.byzantine_fraction * count + 1e-9) + 1


def _list_requested_keys(evidence, older, newer):
    """Returns the settings of the requests that can have applied between two versions."""
    return {
        key
        for event in evidence.events[Requested]
        if event.outcome != "refused" and event.requested_at < newer.first_seen_at
        if event.outcome == "unknown" or event.time > older.last_read_at
        for key in event.changes
    }


def check_quorum_changes(evidence):
    """P4: only an operator lowers Q, and not below 2f + 1. A default Q rises no higher than the contributors."""
    if (first := evidence.stored.get(0)) and first.membership.quorum != evidence.initial_quorum:
        yield f"round 0 has Q = {first.membership.quorum}, but its cluster file has {evidence.initial_quorum}"
    for older, newer in itertools.pairwise(evidence.versions):
        old, new = older.membership, newer.membership
        keys = _list_requested_keys(evidence, older, newer)
        earlier = [stored for stored in evidence.stored.values() if stored.membership.position < new.position]
        if new.quorum < old.quorum and not any(key.startswith(("quorum", "drain")) for key in keys):
            yield f"{newer} lowers Q from {old.quorum} to {new.quorum}, though no operator drained or changed it"
        if new.quorum < min(old.quorum, min_quorum := _compute_min_quorum(evidence, new)):
            yield f"{newer} lowers Q to {new.quorum}, below the {min_quorum} that the rule needs"
        contributor_count = max((len(stored.contributors) for stored in earlier[-3:]), default=0)
        if new.quorum > max(old.quorum, contributor_count) and "quorum" not in keys:
            yield f"{newer} raises Q to {new.quorum}, but the last rounds had {contributor_count} contributors"
        contributors = set().union(*(stored.contributors for stored in earlier))
        for index in {*old.pending_indices, *range(old.worker_count, new.worker_count)} - contributors:
            if index not in new.pending_indices and f"drain of worker {index}" not in keys | new.settings.keys():
                yield f"{newer} counts worker {index}, which has not contributed"
    for event in evidence.events[Requested]:
        yield from _check_remaining_workers(evidence, event)
    yield from _check_quorum_rises(evidence)


def _compute_default_quorum(evidence, membership, indices):
    """The formula of docs/configuration.md, for the workers `indices`."""
    site_sizes = Counter(membership.settings[f"site of worker {index}"] for index in indices).values()
    count = len(indices)
    byzantine_count = math.floor(evidence.config.algorithm.byzantine_fraction * count + 1e-9)
    reachable_count = count - 2 * byzantine_count - (max(site_sizes) if len(site_sizes) > 2 else 0)
    return max(min(math.ceil(2 * count / 3), reachable_count), math.ceil(0.4 * count))


def _check_quorum_rises(evidence):
    """A default Q does not stay below the default of both the contributors and the counted workers."""
    low_counts = Counter()
    for number, stored in sorted(evidence.stored.items()):
        membership = stored.membership
        counted = [i for i in range(membership.worker_count) if f"drain of worker {i}" not in membership.settings]
        present = [index for index in counted if index in stored.contributors and membership.is_usable(index)]
        expected = min(_compute_default_quorum(evidence, membership, indices) for indices in (counted, present))
        is_default = membership.settings["quorum"] == "default" and not membership.pending_indices
        if is_default and membership.quorum < expected:
            low_counts[membership.position] += 1
            if low_counts[membership.position] == QUORUM_RISE_ROUND_COUNT:
                yield f"Q is still {membership.quorum} in round {number}, whose contributors allow {expected}"


def _check_remaining_workers(evidence, event):
    """A confirmed change leaves Q of the workers that were live, if Q were live before."""
    before = [version.membership for version in evidence.versions if version.first_seen_at <= event.requested_at]
    after = [version.membership for version in evidence.versions if version.last_read_at >= event.time]
    if event.outcome == "confirmed" and event.live_indices and before and after:
        old, new = before[-1], after[0]
        live = [index for index in event.live_indices if old.is_usable(index)]
        remaining = [index for index in live if new.is_usable(index) and new.hosts[index] == old.hosts[index]]
        if len(live) >= old.quorum and len(remaining) < new.quorum:
            yield f"the change {event.changes} left {len(remaining)} of {len(live)} live workers for Q = {new.quorum}"


def check_handovers(evidence):
    """An index never shifts. Only an operator's edit moves it, or a spare replaces its absent or dismissed host."""
    for older, newer in itertools.pairwise(evidence.versions):
        old, new = older.membership, newer.membership
        if new.worker_count < old.worker_count:
            yield f"{newer} has {new.worker_count} of the {old.worker_count} workers of {older}"
            continue
        if new.handovers[: len(old.handovers)] != old.handovers:
            yield f"{newer} has lost a handover of {older}"
        keys = _list_requested_keys(evidence, older, newer)
        handovers = new.handovers[len(old.handovers) :]
        for index, former_host, host in handovers:
            is_edit = f"host of worker {index}" in keys and f"spare {host}" not in old.settings | new.settings
            if not is_edit and (problem := _find_takeover_problem(evidence, older, newer, index, former_host, host)):
                yield f"{newer} hands worker {index} from {former_host} to {host}, {problem}"
        for index, host in enumerate(old.hosts):
            key = f"host of worker {index}"
            expected = host if new.settings[key] == old.settings[key] else new.settings[key]
            new_hosts = [new_host for worker, _, new_host in handovers if worker == index]
            if expected not in (host, *new_hosts) or new.hosts[index] != [host, *new_hosts][-1]:
                yield f"{newer} gives worker {index} to {new.hosts[index]}, not to {expected}"
        for host in set(old.hosts) & set(new.hosts):
            old_indices, new_indices = (_list_listed_indices(membership, host) for membership in (old, new))
            if old_indices - new_indices and new_indices - old_indices:
                yield f"{newer} shifts {host} from the workers {sorted(old_indices)} to {sorted(new_indices)}"


def _list_listed_indices(membership, host):
    return {index for index in range(membership.worker_count) if membership.settings[f"host of worker {index}"] == host}


def _find_takeover_problem(evidence, older, newer, index, former_host, host):
    old, new = older.membership, newer.membership
    settings = old.settings | new.settings
    if host != settings[f"host of worker {index}"]:
        if not (spare := settings.get(f"spare {host}")):
            return "which is no spare"
        site, count = spare.split()
        if site not in ("any", settings[f"site of worker {index}"]):
            return f"a spare of site {site}"
        if sum(new_host == host for _, _, new_host in new.handovers) > int(count):
            return f"a spare for {count} indices"
    if f"revocation of {host}" in old.settings:
        return "which is revoked"
    if all(f"drain of worker {index}" in membership.settings for membership in (old, new)):
        return "though it is drained"
    if f"revocation of {former_host}" in settings or any(
        event.host == former_host for event in evidence.events[Revoked]
    ):
        return None
    for worker, dismissed_host, is_conviction in old.dismissals + new.dismissals:
        if dismissed_host == former_host and (is_conviction or worker == index):
            return None
    # A worker that contributed to a round was present when that round's parent was announced.
    present_times = [
        evidence.first_observed[stored.round - 1].time
        for stored, event in _list_included_updates(evidence)
        if (event.worker, event.host) == (index, former_host) and stored.membership.position < new.position
        if stored.round - 1 in evidence.first_observed
    ]
    absent_seconds = newer.first_seen_at - max(present_times, default=-math.inf)
    if absent_seconds < min(float(membership.settings["takeover_seconds"]) for membership in (old, new)):
        return f"though {former_host} was present {absent_seconds:.1f} s before"
    return None


def check_index_use(evidence):
    """A round has an index's update only from that index's host, and none from a drained or revoked one."""
    revoked_at = {event.host: event.time + evidence.clock_error_seconds for event in reversed(evidence.events[Revoked])}
    for stored, event in _list_included_updates(evidence):
        if event.worker >= stored.membership.worker_count:
            continue  # `check_quorum` reports it.
        prefix = f"round {stored.round} contains an update of worker {event.worker}"
        host = stored.membership.hosts[event.worker]
        if event.host not in (None, host):
            yield f"{prefix} from {event.host}, but that index belongs to {host}"
        if not stored.membership.is_usable(event.worker):
            yield f"{prefix}, which its membership has drained or revoked"
        if event.time > revoked_at.get(event.host or host, math.inf):
            yield f"{prefix} that was sent after its revocation"


MEMBERSHIP_CHECKS = (
    check_membership_versions,
    check_membership_requests,
    check_replica_changes,
    check_quorum_changes,
    check_handovers,
    check_index_use,
)
