"""The promises of an audited run, checked on its records from round 0 on. Each check yields its violations.

The workers of `FaultCluster` cannot be replayed, so these checks take records, and not its `Evidence`.
"""

import itertools


def _list_convictions(record):
    """Returns the (worker, host) of each conviction, by whether it was pardoned."""
    entries = record.membership.roster.dismissals
    return {(entry.worker, entry.host, entry.rounds): entry.is_pardoned for entry in entries if entry.is_conviction}


def check_weightless(records):
    """P3: Q contributions have weight. After a failed audit, only a suspended worker that Q needs has any."""
    for record in records[1:]:
        weighted = [member.worker for member in record.sealed if member.trust > 0]
        quorum = record.membership.quorum
        if len(weighted) < quorum or weighted != list(record.contributors):
            yield f"round {record.round} gives weight to {weighted}, with Q = {quorum} and {record.contributors} listed"
        hosts = record.membership.roster.hosts
        last_events = {event.worker: event for event in record.audit_events if event.host == hosts[event.worker]}
        for worker in last_events.keys() & weighted:
            verdict = last_events[worker].verdict
            if verdict == "retired" or (verdict in ("suspended", "reset") and len(weighted) > quorum):
                yield f"round {record.round} gives weight to worker {worker} after the verdict {verdict}"


def check_convicted_hosts(records):
    """No round seals any index of a host whose conviction stands."""
    for record in records:
        convicted_hosts = {host for (_, host, _), is_pardoned in _list_convictions(record).items() if not is_pardoned}
        for member in record.sealed:
            if (host := record.membership.roster.hosts[member.worker]) in convicted_hosts:
                yield f"round {record.round} contains worker {member.worker} of the convicted host {host}"


def check_convictions_remain(records):
    """A conviction stays in every later record. The record in which it appears, or is pardoned, has that event."""
    for parent, record in itertools.pairwise(records):
        before, after = _list_convictions(parent), _list_convictions(record)
        for worker, host, _ in before.keys() - after.keys():
            yield f"round {record.round} lacks the conviction of worker {worker} on host {host}"
        expected = {(*key[:2], "convicted") for key in after.keys() - before.keys()}
        expected |= {
            (*key[:2], "pardoned") for key, is_pardoned in after.items() if is_pardoned != before.get(key, False)
        }
        events = {(event.worker, event.host, event.verdict) for event in record.audit_events}
        for worker, host, verdict in expected.symmetric_difference(
            event for event in events if event in expected or event[2] == "convicted"
        ):
            yield f"the events and the roster of round {record.round} disagree on {verdict} worker {worker} of {host}"


def check_late_picks(records):
    """A round is audited only after the next one has committed, and only if it sealed that worker."""
    for record in records:
        for event in record.audit_events:
            for number in event.rounds:
                if number > record.round - 2 or all(member.worker != event.worker for member in records[number].sealed):
                    yield f"round {record.round} has a verdict on round {number} of worker {event.worker}"


def find_audit_violations(records):
    """Returns the violations by the name of their check, without the checks that found none."""
    checks = check_weightless, check_convicted_hosts, check_convictions_remain, check_late_picks
    return {check.__name__: violations for check in checks if (violations := list(check(records)))}
