"""The leader's decisions on slow and cut servers, against a model of the hosts' links."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.server_probes import ProbeResult, SlowServer
from pullpush.server.coordinator import server_probes
from pullpush.server.coordinator.server_probes import find_cuts, find_slow_servers, has_recovered
from pullpush.server.coordinator.server_verdicts import (
    COMPARISON_INTERVAL,
    MAX_RECOVERY_CHECK_COUNT,
    RECOVERED_FACTOR,
    Load,
    RecoveryChecks,
    SurveySchedule,
    ThroughputHistory,
    select_cut_aggregators,
)

HOST_RATE = 250e6
SITE_RATE = 125e6
LOAD = Load(byte_count=200_000_000, round_seconds=13)


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    """Its `now` is the sum of the pauses between probes."""
    clock = SimpleNamespace(now=0.0)

    async def advance_clock(seconds):
        clock.now += seconds

    monkeypatch.setattr(server_probes, "asyncio", SimpleNamespace(sleep=advance_clock, gather=asyncio.gather))
    return clock


def create_servers(hosts):
    """A host's name begins with its site. Each has an aggregator, and `a1`, `b1` and `c1` a coordinator too."""
    roles = [("aggregator", host) for host in hosts] + [("coordinator", host) for host in ("a1", "b1", "c1")]
    return [
        ServerSpec(name=f"{role}-{host}", role=role, site=host[0], host=host, port=1)
        for role, host in roles
        if host in hosts
    ]


TWO_PER_SITE = create_servers([site + number for site in "abcd" for number in "12"])
ONE_PER_SITE = create_servers(["a1", "b1", "c1", "d1"])
AGGREGATORS = [server for server in TWO_PER_SITE if server.role == "aggregator"]


def create_transport(servers, rates, get_factor=lambda target: 1, busy_hosts=(), has_uploads=True):
    """`rates` has those of the hosts and of the sites' links that differ from the defaults.

    Workers use 98% of the link of each of `busy_hosts`, which may be a function of the probe's target.
    """
    specs = {server.name: server for server in servers}

    async def call(witness, route, order, **options):
        ends = specs[witness], specs[order.target]
        limits = [rates.get(end.host, HOST_RATE) for end in ends]
        limits += [rates.get(end.site, SITE_RATE) for end in ends if ends[0].site != ends[1].site]
        hosts = busy_hosts(order.target) if callable(busy_hosts) else busy_hosts
        worker_rates = [0.98 * limit * (end.host in hosts) for end, limit in zip(ends, limits, strict=False)]
        echo_rate = min(*limits, limits[0] - worker_rates[0], limits[1] - worker_rates[1]) * get_factor(order.target)
        return ProbeResult(echo_rate + worker_rates[1], echo_rate, limits[1] * has_uploads, worker_rates[0])

    return SimpleNamespace(call=call)


def list_slow_names(servers, rates, load=LOAD, **options):
    async def collect_names():
        transport = create_transport(servers, rates, **options)
        return {name async for name, _ in find_slow_servers(transport, servers, load)}

    return asyncio.run(collect_names())


@pytest.mark.parametrize("servers", [TWO_PER_SITE, ONE_PER_SITE, create_servers(["a1", "b1", "c1"])])
def test_every_server_of_a_slow_host_is_found_and_no_other(servers):
    for host in {server.host for server in servers}:
        assert list_slow_names(servers, {host: 1e6}) == {server.name for server in servers if server.host == host}


@pytest.mark.parametrize(
    ("name", "factors"),
    [
        ("aggregator-a2", [1, 0.001]),  # The substitute is busy during one probe.
        ("aggregator-a2", [1, 0.001, 0.001, 0.001]),
        ("aggregator-a1", [250]),  # The host slows down after the survey's first probe of its aggregator.
        ("aggregator-a1", [None]),  # The probe fails.
        ("aggregator-a1", [1, None, None]),
    ],
)
def test_aggregator_of_a_slow_host_is_found_before_its_coordinator_despite_outliers(name, factors):
    remaining_factors = iter(factors)

    def get_factor(target):
        if (factor := next(remaining_factors, 1) if target == name else 1) is None:
            raise UnavailableError(target)
        return factor

    async def collect_names():
        transport = create_transport(TWO_PER_SITE, {"a1": 1e6}, get_factor)
        return [name async for name, _ in find_slow_servers(transport, TWO_PER_SITE, LOAD)]

    assert asyncio.run(collect_names()) == ["aggregator-a1", "coordinator-a1"]


@pytest.mark.parametrize("servers", [TWO_PER_SITE, ONE_PER_SITE])
def test_aggregator_is_kept_if_only_the_coordinator_of_its_host_is_slow(servers):
    def get_factor(target):
        return 0.001 if target == "coordinator-a1" else 1

    hosts = sorted({server.host for server in servers})
    for busy_hosts in ((), *itertools.combinations(hosts[1:], 2), hosts[1:]):
        assert list_slow_names(servers, {}, get_factor=get_factor, busy_hosts=busy_hosts) == {"coordinator-a1"}


def test_aggregator_is_kept_if_its_coordinator_is_slow_because_of_the_link_between_sites():
    assert list_slow_names(ONE_PER_SITE, {"a": 1e6}) == {"coordinator-a1"}


def test_two_slow_hosts_are_found():
    assert list_slow_names(TWO_PER_SITE, {"a2": 1e6, "b2": 20e6}) == {"aggregator-a2", "aggregator-b2"}


@pytest.mark.parametrize(
    ("servers", "rates"),
    [
        (TWO_PER_SITE, {server.host: 1e6 for server in TWO_PER_SITE}),
        (ONE_PER_SITE, {server.host: 1e6 for server in ONE_PER_SITE}),
        (TWO_PER_SITE, {"d2": HOST_RATE / 2.5}),
        (TWO_PER_SITE, {"d": 1e6}),  # Borrowing would send all of the site's uploads over its slow link.
        (ONE_PER_SITE, {"d": 1e6}),
        (ONE_PER_SITE, {"d": SITE_RATE / 4}),
        (TWO_PER_SITE, {"d1": 20e6, "d2": 20e6}),
        (create_servers(["a1", "b1"]), {"a1": 1e6}),  # No third host can tell which of the two is slow.
    ],
)
def test_no_server_is_slow_without_a_much_faster_substitute(servers, rates):
    assert list_slow_names(servers, rates) == set()


@pytest.mark.parametrize("servers", [TWO_PER_SITE, create_servers(["a1", "b1", "c1"])])
def test_workers_that_saturate_any_set_of_hosts_cause_no_finding(servers):
    hosts = sorted({server.host for server in servers})
    for busy_hosts in (*itertools.combinations(hosts, 1), *itertools.combinations(hosts, 2), hosts[1:]):
        assert list_slow_names(servers, {}, busy_hosts=busy_hosts) == set()


def test_slow_host_is_found_while_workers_saturate_every_link():
    busy_hosts = {server.host for server in TWO_PER_SITE}
    assert list_slow_names(TWO_PER_SITE, {"d2": 1e6}, busy_hosts=busy_hosts) == {"aggregator-d2"}


@pytest.mark.parametrize("servers", [TWO_PER_SITE, create_servers(["a1", "b1", "c1"])])
@pytest.mark.parametrize("busy_hosts", [["a2", "b1"], ["c1"], ["a2", "b1", "b2", "c1", "c2", "d1", "d2"]])
def test_workers_that_saturate_other_hosts_for_a_round_hide_no_slow_host(clock, servers, busy_hosts):
    rates = {"a1": SITE_RATE / 5} | dict.fromkeys("abcd", HOST_RATE)
    names = list_slow_names(servers, rates, busy_hosts=lambda target: busy_hosts * (clock.now < LOAD.round_seconds))
    assert names == {"aggregator-a1", "coordinator-a1"}


@pytest.mark.xfail(strict=True, reason="OTHER-1361: no probe is free of the workers' traffic")
def test_workers_that_saturate_the_witness_for_good_hide_no_slow_host():
    assert list_slow_names(TWO_PER_SITE, {"d2": HOST_RATE / 10}, busy_hosts=["d1"]) == {"aggregator-d2"}


def test_workers_that_saturate_the_witness_during_the_probes_of_one_host_cause_no_finding(clock):
    def list_busy_hosts(target):
        return [server.host for server in TWO_PER_SITE if server.host != "d2" and target == "aggregator-d2"]

    assert not list_slow_names(TWO_PER_SITE, {}, busy_hosts=list_busy_hosts)


def test_workers_that_saturate_the_other_hosts_for_a_round_cause_no_recovery(clock):
    *others, target = AGGREGATORS
    hosts = [server.host for server in others]
    transport = create_transport(AGGREGATORS, {"d2": 25e6}, busy_hosts=lambda _: hosts * (clock.now < 13))
    finding = SlowServer(25e6, "aggregator-d1", HOST_RATE)
    assert not asyncio.run(has_recovered(transport, target, finding, others, LOAD, is_comparison_due=True))


def test_only_aggregator_is_found_although_its_probes_get_a_small_share_of_its_link():
    def get_factor(target):
        return 0.2 if target == "aggregator-d1" else 1

    assert list_slow_names(ONE_PER_SITE, {"d1": 1e6}, get_factor=get_factor) == {"aggregator-d1"}


@pytest.mark.xfail(strict=True, reason="no probe tells a host that sends slowly from a slow link out of its site")
def test_only_aggregator_that_is_slow_only_outward_is_found():
    def get_factor(target):
        return 0.01 if target == "aggregator-d1" else 1

    assert list_slow_names(ONE_PER_SITE, {}, get_factor=get_factor) == {"aggregator-d1"}


@pytest.mark.xfail(strict=True, reason="OTHER-1240: without uploads, a slow link between sites looks like a slow host")
def test_only_aggregator_behind_a_slow_site_link_is_kept_while_its_workers_catch_up():
    assert "aggregator-d1" not in list_slow_names(ONE_PER_SITE, {"d": 1e6}, has_uploads=False)


def test_new_connection_to_the_substitute_hides_no_slow_host():
    """HANG-1300"""
    transport, connections = create_transport(AGGREGATORS, {"d1": 2e6}), set()

    async def call(witness, route, order, **options):
        result = await transport.call(witness, route, order)
        is_new = (witness, order.target) not in connections and witness[-2] != order.target[-2]
        connections.add((witness, order.target))
        return ProbeResult(1e6, 1e6, result.peak_upload_rate) if is_new else result

    async def collect_names():
        return [name async for name, _ in find_slow_servers(SimpleNamespace(call=call), AGGREGATORS, LOAD)]

    assert asyncio.run(collect_names()) == ["aggregator-d1"]


@pytest.mark.parametrize(
    ("pattern", "expected"), [([None], True), ([1, None, 1, None], True), (itertools.repeat(None), False)]
)
def test_slow_host_is_found_although_some_of_its_probes_fail(pattern, expected):
    """HANG-1300. A host whose probes all fail may only be cut from the witness."""
    factors = iter(pattern)

    def get_factor(target):
        if target == "aggregator-d2" and next(factors, 1) is None:
            raise UnavailableError(target)
        return 1

    assert list_slow_names(TWO_PER_SITE, {"d2": 1e6}, get_factor=get_factor) == (
        {"aggregator-d2"} if expected else set()
    )


def test_slow_link_that_does_not_delay_a_round_is_ignored():
    assert list_slow_names(TWO_PER_SITE, {"d2": 1e6}, Load(byte_count=100_000, round_seconds=1)) == set()
    assert list_slow_names(TWO_PER_SITE, {"d2": 10e6}, Load(LOAD.byte_count, round_seconds=600)) == set()


@pytest.mark.parametrize("pattern", [[0.01, 0.01, 1], [0.2] * 6 + [1]])
def test_server_that_is_slow_in_only_some_probes_is_kept(pattern):
    factors = itertools.cycle(pattern)

    def get_factor(target):
        return next(factors) if target == "aggregator-d2" else 1

    assert list_slow_names(TWO_PER_SITE, {}, get_factor=get_factor) == set()


@pytest.mark.parametrize("load", [LOAD, Load(10_000_000, 1)])
def test_rate_at_which_a_server_recovers_is_well_above_that_at_which_it_is_slow(load):
    rates = [HOST_RATE / 1.02**exponent for exponent in range(400)]
    highest_slow_rate = max(rate for rate in rates if load.is_slower(rate, HOST_RATE))
    assert load.is_slower(1.3 * highest_slow_rate, HOST_RATE, RECOVERED_FACTOR)


@pytest.mark.parametrize(
    ("rates", "expected"),
    [({"d2": 1e6}, False), ({"d2": 10e6}, False), ({}, True), ({server.host: 10e6 for server in TWO_PER_SITE}, True)],
)
def test_recovery_is_relative_to_the_present_rate_of_the_substitute(rates, expected):
    *others, target = AGGREGATORS
    finding = SlowServer(1e6, "aggregator-d1", SITE_RATE)
    assert asyncio.run(has_recovered(create_transport(AGGREGATORS, rates), target, finding, others, LOAD)) == expected


@pytest.mark.parametrize(
    ("rates", "busy_hosts", "expected"),
    [
        ({server.host: 5e6 for server in AGGREGATORS}, (), True),
        ({}, [server.host for server in AGGREGATORS[:-1]], True),
        ({"d2": 5e6}, (), False),
    ],
)
def test_wrong_rate_in_a_finding_does_not_prevent_the_recovery(rates, busy_hosts, expected):
    *others, target = AGGREGATORS
    transport = create_transport(AGGREGATORS, rates, busy_hosts=busy_hosts)
    finding, checks = SlowServer(5e6, "aggregator-d1", SITE_RATE), RecoveryChecks()

    def run_check():
        is_due = checks.is_comparison_due(target.name)
        has_passed = asyncio.run(has_recovered(transport, target, finding, others, LOAD, is_comparison_due=is_due))
        return checks.add_check(target.name, has_passed)

    assert any(run_check() for _ in range(2 * COMPARISON_INTERVAL)) == expected


def test_hung_workers_trigger_exponentially_fewer_surveys():
    schedule = SurveySchedule()
    assert [number for number in range(1, 100) if schedule.add_round(0.89, 100)] == [1, 2, 4, 8, 16, 32, 64]
    assert schedule.add_round(0.6, 100)  # A further loss lowers the throughput.
    assert not schedule.add_round(1, 100) and schedule.add_round(0.89, 100)


@pytest.mark.parametrize("survey_seconds", [0.5, 3, 30])
def test_surveys_that_are_always_due_take_a_fifth_of_the_time(survey_seconds):
    schedule, now, pauses = SurveySchedule(), 0, []
    for _ in range(10):
        pauses.append(schedule.add_survey(now, now + survey_seconds))
        now += survey_seconds + pauses[-1]
    assert pauses[0] <= 5 and pauses[-4:] == [4 * survey_seconds] * 4
    assert schedule.add_survey(now + 60, now + 60 + survey_seconds) == pauses[0]


def test_each_relapse_doubles_the_checks_for_a_recovery():
    checks = RecoveryChecks()
    assert not any(checks.add_check("server", has_passed) for has_passed in [True, True, False] * 10)
    counts = [next(count for count in itertools.count(1) if checks.add_check("server", True)) for _ in range(8)]
    assert counts == [3, 6, 12, 24, 48, *[MAX_RECOVERY_CHECK_COUNT] * 3]


def test_lasting_drop_of_the_throughput_asks_for_a_few_surveys():
    history = ThroughputHistory()
    assert [history.add_round(100) for _ in range(9)] == [True] + [False] * 8
    assert [history.add_round(70) for _ in range(9)] == [True] * 5 + [False] * 4


def create_cuts(first_hosts, second_hosts):
    pairs = itertools.product(first_hosts.split(), second_hosts.split())
    return {(f"aggregator-{first}", f"aggregator-{second}") for first, second in pairs}


@pytest.mark.parametrize(
    ("servers", "cuts", "expected_hosts", "has_other_cuts"),
    [
        (TWO_PER_SITE, create_cuts("b2", "a2 c2 d2"), {"b2"}, False),
        (TWO_PER_SITE, create_cuts("a2", "b1 b2 c1 c2 d1 d2"), {"a2"}, False),
        (TWO_PER_SITE, create_cuts("a2", "b2"), {"b2"}, False),
        (TWO_PER_SITE, create_cuts("b1 b2", "c1 c2"), set(), True),
        (TWO_PER_SITE, create_cuts("b1 b2", "c1 c2") | create_cuts("d2", "a1 a2"), {"d2"}, True),
        (ONE_PER_SITE, create_cuts("b1", "c1"), set(), True),
        (ONE_PER_SITE, create_cuts("a1", "b1 c1 d1"), {"a1"}, False),
        (ONE_PER_SITE, create_cuts("b2", "c1"), set(), False),
    ],
)
def test_aggregator_is_avoided_unless_owners_in_site_a_bypass_the_cut(servers, cuts, expected_hosts, has_other_cuts):
    avoided, has_cuts = select_cut_aggregators([spec for spec in servers if spec.role == "aggregator"], cuts, "a")
    assert ({name.removeprefix("aggregator-") for name in avoided}, has_cuts) == (expected_hosts, has_other_cuts)


def test_only_repeated_failures_between_aggregators_that_answer_the_leader_are_cuts():
    lasting_cuts = create_cuts("b2", "c2 d2")
    brief_cuts = create_cuts("a1", "b1")

    async def fetch(name, path, body):
        if name == "aggregator-d1":
            raise UnavailableError(name)

    async def call(source, route, names, **options):
        assert route is routes.PING_SERVERS
        failed = {name for name in names if (source, name) in lasting_cuts | brief_cuts or name == "aggregator-d1"}
        brief_cuts.difference_update((source, name) for name in names)
        return failed

    assert asyncio.run(find_cuts(SimpleNamespace(call=call, fetch=fetch), AGGREGATORS)) == lasting_cuts
