"""Each check of the membership passes a correct history, and names the defect of a bad one."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from harness.faults import membership_checks
from harness.faults.history import MembershipRead, Requested, Revoked
from harness.faults.membership import parse_membership
from tests.faults.test_checker import CONFIG, FIVE_REPLICAS, HOSTS, MEMBERSHIP, REPLICAS, History

DRAIN = {"drain of worker 2": "True"}
SPARE = {"spare spare-0": "a 1"}
ADDED_WORKER = {"host of worker 3": "gpu-3", "site of worker 3": "a"}


def read_membership(history, membership, time):
    history.add(MembershipRead(membership=membership, requested_at=time - 0.5, time=time))


def add_version(history, version, time, changes=None, **fields):
    """A reader sees `version`, which no record has."""
    settings = MEMBERSHIP.settings | (changes or {})
    read_membership(history, replace(MEMBERSHIP, position=(0, version), settings=settings, **fields), time)
    for disk in history.disks:
        disk.position = (0, version)


def hand_over(history, index=2, host="spare-0", changes=SPARE, **fields):
    hosts = (*HOSTS[:index], host, *HOSTS[index + 1 :])
    return history.change_membership(changes=changes, hosts=hosts, handovers=((index, HOSTS[index], host),), **fields)


def keep_membership_on_one_disk(history):
    add_version(history, 1, 35)
    for disk in history.disks[1:]:
        disk.position = (0, 0)


def undo_confirmed_change(history):
    history.change_membership(changes=DRAIN)
    add_version(history, 2, 35)


def apply_superseded_request(history):
    """The operator has withdrawn a change whose outcome was unknown."""
    history.request({"quorum": "1"}, "unknown", time=12)
    history.request({"quorum": "default"}, time=22)
    add_version(history, 1, 35, {"quorum": "1"}, quorum=1)


def apply_request_twice(history):
    history.request(DRAIN, "unknown")
    history.request(dict.fromkeys(DRAIN), "unknown")
    for version, changes in enumerate([DRAIN, {}, DRAIN], 1):
        add_version(history, version, 30 + version, changes)


def lose_revocation(history):
    history.change_membership(changes={"revocation of gpu-2": "True"})
    add_version(history, 2, 35)


def omit_previous_replicas(history):
    history.change_membership(replicas=REPLICAS[:2])
    history.change_stored(3, previous_replicas=())


def promote_unlisted_replicas(history):
    membership = replace(MEMBERSHIP, position=(0, 1), replicas=FIVE_REPLICAS)
    history.change_stored(3, membership=membership, previous_replicas=REPLICAS)


def withdraw_removal_during_its_round(history):
    removal = {"server replica-2": None}
    settings = {key: value for key, value in MEMBERSHIP.settings.items() if key not in removal}
    history.request(removal, time=21)
    read_membership(history, replace(MEMBERSHIP, position=(0, 1), settings=settings), 22)
    history.request({key: MEMBERSHIP.settings[key] for key in removal}, time=24)
    membership = replace(MEMBERSHIP, position=(0, 2), replicas=REPLICAS[:2])
    history.change_stored(3, membership=membership, previous_replicas=REPLICAS)
    for disk in history.disks:
        disk.position = membership.position


def lower_quorum_below_rule(history):
    algorithm = replace(CONFIG.algorithm, byzantine_fraction=0.34)
    history.config = SimpleNamespace(**vars(CONFIG) | {"algorithm": algorithm})
    history.change_membership(changes={"quorum": "1"}, quorum=1)


def drain_live_worker(history, live_indices):
    changes = {"drain of worker 1": "True"}
    history.request(changes, time=32, live_indices=live_indices)
    add_version(history, 1, 35, changes)


def swap_hosts(history):
    changes = {"host of worker 1": "gpu-2", "host of worker 2": "gpu-1"}
    handovers = ((1, "gpu-1", "gpu-2"), (2, "gpu-2", "gpu-1"))
    history.change_membership(changes=changes, hosts=("gpu-0", "gpu-2", "gpu-1"), handovers=handovers)


def hand_over_two_indices(history):
    handovers = tuple((index, HOSTS[index], "spare-0") for index in (1, 2))
    history.request(SPARE, time=32)
    add_version(history, 1, 50, SPARE, hosts=("gpu-0", "spare-0", "spare-0"), handovers=handovers)


def hand_over_after(history, changes):
    history.change_membership(changes=SPARE | changes)
    handovers = ((2, "gpu-2", "spare-0"),)
    add_version(history, 2, 35, SPARE | changes, hosts=(*HOSTS[:2], "spare-0"), handovers=handovers)


def take_over_contributing_worker(history, time, dismissals=()):
    """Worker 1 last contributed to round 3, whose parent was seen at time 20. `takeover_seconds` is 15."""
    history.request(SPARE, time=32)
    fields = {"hosts": ("gpu-0", "spare-0", "gpu-2"), "handovers": ((1, "gpu-1", "spare-0"),), "dismissals": dismissals}
    add_version(history, 1, time, SPARE, **fields)


BAD_HISTORIES = {
    "check_membership_versions": {
        "version 0 has two memberships": lambda history: read_membership(history, replace(MEMBERSHIP, digest="x"), 15),
        "version 0 was in force at 34.5": lambda history: [
            history.change_membership(),
            read_membership(history, MEMBERSHIP, 35),
        ],
        "version 0 was in force at 25": lambda history: add_version(history, 1, 24),
        "round 3 has an older membership": lambda history: history.change_stored(
            2, membership=replace(MEMBERSHIP, position=(0, 1))
        ),
        "on different disks": lambda history: history.change_stored(2, 1, membership=replace(MEMBERSHIP, digest="x")),
        "version 1 is on 1 disks": keep_membership_on_one_disk,
    },
    "check_membership_requests": {
        "quorum = 1, which no operator": lambda history: history.change_membership(None, {"quorum": "1"}),
        "worker 3 = gpu-3, which no operator": lambda history: history.change_membership(None, ADDED_WORKER),
        "replica-2 = None, which no operator": lambda history: history.change_membership(None, replicas=REPLICAS[:2]),
        "replica b:1, which no operator": lambda history: history.change_membership(
            None, {"server replica-0": "replica b:1"}
        ),
        "version 1 has drain of worker 2 = True, which no operator": lambda history: [
            history.change_membership(None, DRAIN),
            history.request(DRAIN, time=32),
        ],
        "version 0 has quorum = 1": lambda history: [
            history.change_stored(
                number, membership=replace(MEMBERSHIP, settings=MEMBERSHIP.settings | {"quorum": "1"})
            )
            for number in range(4)
        ],
        "though that request was refused": lambda history: history.change_membership("refused", DRAIN),
        "version 0 has drain of worker 2 = None, after a change": lambda history: history.request(DRAIN),
        "version 2 has drain of worker 2 = None, after a change": undo_confirmed_change,
        "quorum = 1, after a change to default": apply_superseded_request,
        "more often than the 1 requests": apply_request_twice,
        "changes revocation of gpu-2 to None": lose_revocation,
    },
    "check_replica_changes": {
        "lack a majority of": lambda history: history.change_membership(replicas=REPLICAS[:1]),
        "names the previous replicas ()": omit_previous_replicas,
        "but the operator has listed": promote_unlisted_replicas,
    },
    "check_quorum_changes": {
        "round 0 has Q = 1": lambda history: history.change_stored(0, membership=replace(MEMBERSHIP, quorum=1)),
        "lowers Q from 2 to 1": lambda history: history.change_membership(changes=SPARE, quorum=1),
        "version 1 lowers Q from 2 to 1, though no operator": lambda history: [
            history.request(DRAIN, "refused"),
            history.change_membership(None, quorum=1),
        ],
        "below the 3 that the rule needs": lower_quorum_below_rule,
        "raises Q to 3": lambda history: add_version(history, 1, 35, quorum=3),
        "counts worker 3": lambda history: history.change_membership(changes=ADDED_WORKER, hosts=(*HOSTS, "gpu-3")),
        "left 1 of 2 live workers": lambda history: drain_live_worker(history, (0, 1)),
    },
    "check_handovers": {
        "has 2 of the 3 workers": lambda history: history.change_membership(hosts=HOSTS[:2]),
        "has lost a handover": lambda history: [hand_over(history), add_version(history, 2, 35, SPARE)],
        "which is no spare": lambda history: hand_over(history, changes={}),
        "a spare of site b": lambda history: hand_over(history, changes={"spare spare-0": "b 1"}),
        "a spare for 1 indices": hand_over_two_indices,
        "which is revoked": lambda history: hand_over_after(history, {"revocation of spare-0": "True"}),
        "though it is drained": lambda history: hand_over_after(history, DRAIN),
        "gpu-1 was present 14.0 s before": lambda history: take_over_contributing_worker(history, 34),
        "gpu-1 was present 13.0 s before": lambda history: take_over_contributing_worker(
            history, 33, ((0, "gpu-0", True), (0, "gpu-1", False))
        ),
        "gives worker 2 to gpu-2, not to new": lambda history: history.change_membership(
            changes={"host of worker 2": "new"}
        ),
        "shifts gpu-1 from the workers [1] to [2]": swap_hosts,
    },
    "check_index_use": {
        "from gpu-1, but that index belongs to new": lambda history: hand_over(
            history, 1, "new", {"host of worker 1": "new"}
        ),
        "round 3 contains an update of worker 1, which its membership has drained": lambda history: (
            history.change_membership(changes={"drain of worker 1": "True"})
        ),
        "worker 0, which its membership has drained or revoked": lambda history: history.change_membership(
            changes={"revocation of gpu-0": "True"}
        ),
        "after its revocation": lambda history: history.add(Revoked(host="gpu-1", time=24)),
    },
}
CORRECT_HISTORIES = {
    "drain": lambda history: history.change_membership(changes=DRAIN, quorum=1),
    "repeated drain": lambda history: [
        history.change_membership(changes=DRAIN),
        history.request(DRAIN, time=32),
        add_version(history, 1, 35, DRAIN),
    ],
    "withdrawn removal": withdraw_removal_during_its_round,
    "refusal": lambda history: history.request(DRAIN, "refused"),
    "unknown outcome that applies": lambda history: history.change_membership("unknown", DRAIN),
    "unknown outcome that does not apply": lambda history: history.request(DRAIN, "unknown"),
    "change after the last seal": lambda history: [history.request(DRAIN, time=26), add_version(history, 1, 27, DRAIN)],
    "revocation after the last update": lambda history: history.add(Revoked(host="gpu-1", time=26)),
    "pending worker": lambda history: history.change_membership(
        changes=ADDED_WORKER, hosts=(*HOSTS, "gpu-3"), pending_indices=(3,)
    ),
    "replacement": lambda history: hand_over(history, host="new", changes={"host of worker 2": "new"}),
    "takeover of a worker that never contributed": hand_over,
    "takeover after the timeout": lambda history: take_over_contributing_worker(history, 36),
    "takeover after a conviction": lambda history: take_over_contributing_worker(history, 34, ((1, "gpu-1", True),)),
    "drain with enough live workers": lambda history: drain_live_worker(history, (0, 1, 2)),
}


@pytest.mark.parametrize(
    ("check", "message"), [(check, message) for check, cases in BAD_HISTORIES.items() for message in cases]
)
def test_bad_history_is_reported(check, message):
    history = History()
    BAD_HISTORIES[check][message](history)
    assert message in "\n".join(history.find_violations()[check])


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_correct_history_passes(name):
    history = History()
    CORRECT_HISTORIES[name](history)
    assert history.find_violations() == {}


def test_parser_applies_handovers_and_hashes_unknown_fields():
    roster = {"listed_hosts": ["x", "y"], "handovers": [[1, "y", "z"], [1, "z", "w"]], "drained_indices": [0]}
    fields = {"site_runs": [["a", 2]], "quorum": 1, "replicas": [], "servers": [], "roster": roster, "version": 3}
    membership = parse_membership(fields)
    assert (membership.position, membership.hosts) == ((0, 3), ("x", "w"))
    assert [membership.is_usable(index) for index in range(2)] == [False, True]
    assert parse_membership(fields | {"added_field": 1}).digest != membership.digest


@pytest.mark.parametrize(
    ("settings", "is_reported"), [({}, True), ({"quorum": "1"}, False), (DRAIN | {"drain of worker 1": "True"}, False)]
)
def test_default_quorum_that_does_not_rise_is_reported(settings, is_reported):
    """TEST-1002"""
    membership = replace(MEMBERSHIP, quorum=1, settings=MEMBERSHIP.settings | settings)
    stored = SimpleNamespace(membership=membership, contributors=(0, 1))
    for round_count in (membership_checks.QUORUM_RISE_ROUND_COUNT - 1, membership_checks.QUORUM_RISE_ROUND_COUNT):
        rounds = dict.fromkeys(range(1, round_count + 1), stored)
        evidence = SimpleNamespace(config=CONFIG, stored=rounds, versions=[], events={Requested: []})
        messages = list(membership_checks.check_quorum_changes(evidence))
        is_due = is_reported and round_count == membership_checks.QUORUM_RISE_ROUND_COUNT
        assert messages == ["Q is still 1 in round 20, whose contributors allow 2"] * is_due
