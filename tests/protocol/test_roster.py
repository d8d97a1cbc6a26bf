"""The decisions on hosts, indices and the quorum."""

import random
from pathlib import Path

import msgspec
import pytest

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import ClusterFile, Config, RevokedHost, RunSettings, SpareSpec, WorkerGroup
from pullpush.errors import ConfigError, RefusedError
from pullpush.launcher.topology import plan_servers
from pullpush.protocol import roster_changes as changes
from pullpush.protocol.membership import Membership

ALGORITHM = AlgorithmSettings()
PORTS = iter(range(7400, 7410))
SERVERS = plan_servers({"a": ["server"]}, False, lambda _: next(PORTS))


def create_membership(hosts, *, count=1, spares=(), revoked=(), quorum=None):
    """A host's site is the first letter of its name."""
    document = ClusterFile(
        run=RunSettings(rounds=1, quorum=quorum),
        servers=SERVERS,
        workers=tuple(WorkerGroup(host=host, site=host[0], count=count) for host in hosts),
        spares=tuple(spares),
        revoked=tuple(map(RevokedHost, revoked)),
    )
    return Membership.from_config(Config(document, Path("cluster.toml")))


def edit_hosts(membership, hosts, **options):
    return changes.plan_edit(membership, create_membership(hosts, **options), ALGORITHM)


@pytest.mark.parametrize("hosts", [["a2", "a3"], ["a2", "a3", "a4"], ["a2", "a1", "a3"], ["a0", "a1", "a2", "a3"]])
def test_edit_that_removes_or_shifts_an_index_is_refused(hosts):
    with pytest.raises(RefusedError, match="never shifts"):
        edit_hosts(create_membership(["a1", "a2", "a3"]), hosts)


def test_renamed_entry_replaces_the_host_and_keeps_the_quorum():
    first = create_membership(["a1", "a2", "a3"], count=2)
    second = edit_hosts(first, ["a1", "a9", "a3"], count=2)
    roster = msgspec.msgpack.decode(msgspec.msgpack.encode(second), type=Membership).roster
    assert (second.quorum, roster.pending_indices, roster.host_indices["a9"]) == (first.quorum, (), [2, 3])
    assert roster.find_refusal("a9", 2, ()) is None
    assert roster.find_refusal("a2", 2, ())[0] == "revoked"
    assert roster.find_refusal("a9", 0, ())[0] == roster.find_refusal("a9", 6, ())[0] == "unknown-worker"
    assert roster.first_hosts[2] == "a2"


def test_outdated_file_undoes_no_takeover_drain_or_revocation():
    hosts, spares = ["a1", "a2", "a3", "a4"], [SpareSpec(host="spare")]
    membership = changes.add_revocations(create_membership(hosts, spares=spares), ["a2"])
    membership = changes.plan_drain(changes.plan_takeovers(membership, [1], {"spare"}), {3}, ALGORITHM)
    assert membership.roster.hosts == ("a1", "spare", "a3", "a4")
    assert edit_hosts(membership, hosts, spares=spares) == membership
    with pytest.raises(RefusedError, match="host a2, which is revoked"):
        edit_hosts(membership, [*hosts, "a2"])


def test_index_that_an_earlier_release_revoked_is_free_for_another_host():
    membership = create_membership(["a1", "a2"], count=2)
    assert membership.roster.find_revoked_indices([3]) == {3}
    roster = changes.hand_over_index(membership.roster, 3, "a3")
    assert (roster.find_revoked_indices([3]), roster.find_revoked_hosts([3])) == (set(), {"a2"})


def test_appended_replacements_never_raise_the_quorum_above_the_live_workers():
    hosts = ["a", "b", "c"]
    membership = create_membership(hosts, count=3)
    for step, host in enumerate("defghijklmnopqrstuvwxyz", 1):
        hosts.append(host)
        membership = edit_hosts(membership, hosts, count=3)
        membership = changes.count_contributors(membership, set(range(3 * step, 3 * step + 9)), ALGORITHM)
        counted_count = len(membership.roster.counted_indices)
        assert max(6, changes.compute_min_quorum(counted_count, ALGORITHM)) <= membership.quorum <= 9


def test_new_index_counts_once_it_has_contributed():
    membership = edit_hosts(create_membership(["a1"], count=6), ["a1", "a2"], count=6)
    assert membership.quorum == changes.count_contributors(membership, set(range(6)), ALGORITHM).quorum == 4
    membership = changes.count_contributors(membership, set(range(9)), ALGORITHM)
    assert (membership.quorum, membership.roster.pending_indices) == (6, (9, 10, 11))
    assert changes.count_contributors(membership, set(range(12)), ALGORITHM).quorum == 8


@pytest.mark.parametrize(
    ("quorum", "drained", "live", "expected"),
    [
        (None, range(10), range(20), 7),
        (None, range(10), range(14), "would pause the run"),
        (None, range(10, 20), range(10), 7),
        (None, range(20), range(20), "0 workers would remain"),
        (12, range(8), range(20), 12),
        (12, range(9), range(20), "11 workers would remain"),
    ],
)
def test_drain_lowers_only_a_default_quorum(quorum, drained, live, expected):
    first = create_membership(["a"], count=20, quorum=quorum)
    second = changes.plan_drain(first, set(drained), ALGORITHM)
    problem = changes.find_quorum_problem(first, second, ALGORITHM, set(live))
    assert expected in problem if isinstance(expected, str) else (second.quorum, problem) == (expected, None)


def test_quorum_stays_at_what_the_rule_needs():
    first = create_membership(["a"], count=20, quorum=5)
    for second in (edit_hosts(first, ["a"], count=20, quorum=4), edit_hosts(first, ["a", "b"], count=20, quorum=5)):
        assert "Byzantine" in changes.find_quorum_problem(first, second, ALGORITHM, set(range(20)))
        assert changes.find_quorum_problem(first, second, AlgorithmSettings(rule="mean"), set(range(20))) is None


def test_replacing_too_many_live_hosts_at_once_is_refused():
    first = create_membership(["a1", "a2", "a3"])
    second = edit_hosts(first, ["a1", "a8", "a9"])
    assert "would pause" in changes.find_quorum_problem(first, second, ALGORITHM, {0, 1, 2})
    assert changes.find_quorum_problem(first, second, ALGORITHM, {0}) is None


def test_revocation_counts_only_the_spares_that_can_take_over():
    spares = [SpareSpec(host="sa", site="a"), SpareSpec(host="sb", site="b")]
    membership = create_membership(["a1", "b1"], spares=spares)

    def find_problem(hosts, waiting_hosts):
        revoked = changes.add_revocations(membership, hosts)
        return changes.find_quorum_problem(membership, revoked, ALGORITHM, {0, 1}, waiting_hosts)

    assert find_problem({"a1"}, {"sa"}) is None
    for hosts, waiting_hosts in (({"a1"}, {"sb"}), ({"a1", "sa"}, {"sa"})):
        assert "fewer than the quorum of 2" in find_problem(hosts, waiting_hosts)


def test_listed_host_gets_its_index_back_only_if_no_spare_waits():
    membership = create_membership(["a1", "a2"], spares=[SpareSpec(host="s1", count=2), SpareSpec(host="s2")])
    hosts = []
    for _ in range(4):
        membership = changes.plan_takeovers(membership, [0], {"a1", "a2", "s1", "s2"})
        hosts.append(membership.roster.hosts[0])
    assert hosts == ["s1", "s2", "a1", "a1"]


@pytest.mark.parametrize("seed", range(10))
def test_hostile_hosts_use_one_takeover_per_index_and_move_no_other(seed):
    generator = random.Random(seed)
    spares = [SpareSpec(host=f"s{number}", count=2) for number in range(6)]
    membership = create_membership(["a1", "a2", "a3", "a4"], count=2, spares=spares)
    for _ in range(50):
        owned = [index for index, host in enumerate(membership.roster.hosts) if host in ("a1", "a2")]
        vacant = generator.sample(owned, min(len(owned), generator.randrange(3)))
        membership = changes.plan_takeovers(membership, vacant, {"a1", "a2", *(spare.host for spare in spares)})
    assert membership.roster.hosts[4:] == ("a3", "a3", "a4", "a4")
    assert [spare.used_count for spare in membership.roster.spares] == [2, 2, 0, 0, 0, 0]


@pytest.mark.parametrize(
    ("spare", "expected"),
    [
        (SpareSpec(host="a1"), "list it once"),
        (SpareSpec(host="s", site="b"), "has no workers"),
        (SpareSpec(host="../s"), "not a host name"),
    ],
)
def test_invalid_spare_is_refused(spare, expected):
    with pytest.raises(ConfigError, match=expected):
        create_membership(["a1"], spares=[spare])
