"""The seal decision, slice placement and the schedule."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.protocol.lateness import GRACE_FRACTION
from pullpush.protocol.messages import Refusal
from pullpush.server.coordinator.exchange import find_slow_sites
from pullpush.server.coordinator.placement import place_slices
from pullpush.server.coordinator.round_state import RESEND_SECONDS, RoundState, estimate_deadline
from tests.server.builders import create_config, create_header, create_receipt, create_slicing, list_live_aggregators

SLICING = create_slicing()
DEADLINE = 10.0
GRACE = GRACE_FRACTION * DEADLINE
seeded = settings(derandomize=True, deadline=None, database=None)


def open_round(config, number=5, deadline=DEADLINE):
    state = RoundState(config, SLICING, number, deadline)
    state.set_placement(place_slices(config, SLICING, list_live_aggregators(config)), 0)
    check_seal(state, 0)
    return state


def check_seal(state, now, connected=None):
    connected = set(range(state.config.worker_count)) if connected is None else connected
    return state.check_seal(now, connected, connected)


def deliver(state, workers, now, indices=SLICING.indices, **header):
    for worker in workers:
        for index in indices:
            target = state.placement.get_upload_target(state.config.worker_sites[worker], index)
            receipt = create_receipt(SLICING, worker, index, create_header(state.number, **header), token=index)
            state.add_receipt(target, receipt, now)


@pytest.mark.parametrize(("workers", "sites", "expected"), [(256, 4, 142), (16, 4, 10), (9, 1, 6), (1, 1, 1)])
def test_default_quorum(workers, sites, expected):
    assert create_config(workers, sites).quorum == expected


def test_seals_at_once_when_every_connected_worker_delivered():
    state = open_round(create_config())
    deliver(state, range(15), 1)
    assert not check_seal(state, 1).should_seal
    assert check_seal(state, 1, connected=set(range(15))).should_seal


def test_waits_below_the_quorum_and_names_the_absent_site():
    state = open_round(create_config(quorum=16))
    deliver(state, range(15), 1)
    decision = check_seal(state, 1e6, connected=set(range(15)))
    assert not decision.should_seal
    assert decision.reason == "15 of 16 contributions; site d has 0 of 5 workers connected"


@seeded
@given(st.lists(st.floats(0, 100), min_size=9, max_size=9))
def test_byzantine_workers_cannot_hold_a_round_past_one_grace(delivery_times):
    state = open_round(create_config(100))
    deliver(state, range(10, 100), DEADLINE - 1)
    for worker, delivered_at in enumerate(sorted(delivery_times)):
        if delivered_at < DEADLINE + GRACE:
            deliver(state, [worker], delivered_at)
    assert not check_seal(state, DEADLINE + GRACE - 0.01).should_seal
    assert check_seal(state, DEADLINE + GRACE).should_seal


def test_steady_deliveries_of_a_congested_site_extend_the_grace():
    state = open_round(create_config(100))
    deliver(state, range(75), 9)
    for worker in range(75, 90):
        now = DEADLINE + (worker - 74) * GRACE / 2
        assert not check_seal(state, now).should_seal
        deliver(state, [worker], now)


def test_inherited_deadline_is_shortened_only_once_a_majority_delivered():
    state = open_round(create_config())
    deliver(state, range(10), 1)
    state.shorten_inherited_deadline(1)
    assert state.deadline_at == DEADLINE
    deliver(state, [10], 2)
    for now in (2, 3):
        state.shorten_inherited_deadline(now)
        assert state.deadline_at == pytest.approx(2 + RESEND_SECONDS + 0.01 * DEADLINE)


@pytest.mark.parametrize(("old_seconds", "new_seconds"), [(3600, 2), (2, 3600), (None, 2), (3600, None)])
def test_changed_fixed_deadline_applies_to_the_open_round(old_seconds, new_seconds):
    """HANG-1004"""
    state = open_round(create_config(deadline_seconds=old_seconds))
    deliver(state, range(19), 1)
    state.config = create_config(deadline_seconds=new_seconds)
    assert not check_seal(state, 1.5).should_seal
    assert state.deadline_at == (new_seconds or DEADLINE)
    assert check_seal(state, 1.2 * state.deadline_at).should_seal


def test_a_minority_cannot_stretch_the_deadline():
    honest = [create_header(projected_seconds=10)] * 90
    assert estimate_deadline(honest + [create_header(projected_seconds=1e7)] * 10) == estimate_deadline(honest)


@pytest.mark.parametrize(("fast_seconds", "expected_seconds"), [(9.8, 9.8), (0.0, 9.6)])
def test_deadline_follows_the_fast_workers_within_four_percent_of_the_median(fast_seconds, expected_seconds):
    headers = [create_header(projected_seconds=seconds) for seconds in [10] * 80 + [fast_seconds] * 20]
    assert estimate_deadline(headers) == pytest.approx(1.01 * expected_seconds + 0.1)


def test_lost_aggregator_voids_its_contributions_until_they_are_sent_again():
    config = create_config()
    state = open_round(config)
    deliver(state, range(20), 1)
    live = list_live_aggregators(config)
    del live[state.placement.sites["a"][1]]
    state.set_placement(place_slices(config, SLICING, live, state.placement), DEADLINE)
    assert set(state.contributions) == set(range(5, 20))
    assert not check_seal(state, DEADLINE + RESEND_SECONDS).should_seal
    deliver(state, range(5), DEADLINE + 1, indices=[1, *SLICING.channel_names])
    assert check_seal(state, DEADLINE + 1).should_seal


def test_restarted_worker_replaces_only_an_incomplete_contribution():
    state = open_round(create_config())
    deliver(state, [0], 1, indices=[1])
    deliver(state, [1], 1)
    target = state.placement.sites["a"][1]
    assert state.add_refusal(target, Refusal(1, 1, state.number, "duplicate")) is None
    assert state.add_refusal(target, Refusal(0, 1, state.number, "duplicate")) == 1
    deliver(state, [0], 2, nonce="second")
    assert set(state.contributions) == {0, 1}


def test_filtered_set_stays_open_until_another_worker_delivers():
    state = open_round(create_config())
    deliver(state, range(12), 1)
    state.reject_sealed(set(range(12)), 10)
    assert "the filter left 10 of 11" in check_seal(state, 100).reason
    deliver(state, [12], 100)
    assert check_seal(state, 101).should_seal


receipts = st.tuples(st.integers(0, 3), st.sampled_from(SLICING.indices), st.sampled_from([4, 5, 5, 5]), st.booleans())


@settings(seeded, max_examples=300)
@given(st.lists(receipts | st.sampled_from(["aggregator-0", "aggregator-1"]), min_size=20, max_size=80))
def test_sealed_set_has_a_quorum_of_complete_consistent_and_held_contributions(events):
    config = create_config(4, 1, quorum=2)
    state = open_round(config)
    live = list_live_aggregators(config)
    held = {}
    for now, event in enumerate(events):
        if isinstance(event, str):  # That aggregator restarts.
            live[event] = str(now)
            held = {key: value for key, value in held.items() if key[0] != event}
            state.set_placement(place_slices(config, SLICING, live, state.placement), now)
        else:
            worker, index, round_number, is_second = event
            target = state.placement.sites["a"][index]
            header = create_header(round_number, str(is_second))
            held[target, now] = worker, index, header
            state.add_receipt(target, create_receipt(SLICING, worker, index, header, token=now), now)
        for worker, contribution in state.contributions.items():
            assert contribution.header.round == state.number
            expected = [(worker, index, contribution.header) for index in SLICING.indices]
            assert [held[location] for location in contribution.locations] == expected
        assert not check_seal(state, now).should_seal or len(state.contributions) >= config.quorum


@seeded
@given(st.sets(st.integers(0, 7), max_size=7), st.sampled_from(["spectral", "median"]))
def test_placement_moves_only_lost_slices_and_prefers_the_own_site(lost, rule):
    config = create_config(algorithm=AlgorithmSettings(rule=rule))
    slicing = create_slicing(slice_count=4)
    before = place_slices(config, slicing, list_live_aggregators(config))
    live = {f"aggregator-{index}": "first" for index in range(8) if index not in lost}
    after = place_slices(config, slicing, live, before)
    assert set(after.owners) <= live.keys()
    for site, names in after.sites.items():
        has_aggregator = any(config.servers[name].site == site for name in live)
        for old, new in zip(before.sites[site], names, strict=True):
            assert new in live
            assert new == old or old not in live
            assert config.servers[new].site == site or not has_aggregator


@pytest.mark.parametrize(("slow_seconds", "expected_owner_sites"), [(0.35, "abcd"), (1.0, "abc")])
def test_site_with_slow_links_owns_no_slice(slow_seconds, expected_owner_sites):
    config = create_config()
    slicing = create_slicing(slice_count=8)
    live = list_live_aggregators(config)
    sites = {name: config.servers[name].site for name in live}
    arrivals = [
        (owner, {source: slow_seconds if "d" in (sites[owner], site) else 0.2 for source, site in sites.items()})
        for owner in live
    ]
    placement = place_slices(config, slicing, live, slow_sites=find_slow_sites(config, arrivals))
    assert {sites[name] for name in placement.owners} == set(expected_owner_sites)
    assert {sites[name] for name in placement.sites["d"]} == {"d"}


def test_owners_are_spread_evenly_over_the_sites():
    config = create_config()
    owners = place_slices(config, create_slicing(slice_count=8), list_live_aggregators(config)).owners[:8]
    assert Counter(config.servers[name].site for name in owners) == dict.fromkeys("abcd", 2)


def test_flapping_aggregator_without_slices_does_not_postpone_the_seal():
    config = create_config()
    live = list_live_aggregators(create_config())
    del live["aggregator-1"]
    state = RoundState(config, SLICING, 5, DEADLINE)
    for now in range(12):
        flapping = {"aggregator-1": "first"} if now % 2 else {}
        state.set_placement(place_slices(config, SLICING, live | flapping, state.placement), now)
        deliver(state, range(19), now)
        decision = check_seal(state, now)
    assert decision.should_seal


def test_first_f_deliveries_do_not_set_the_first_deadline():
    """SECURITY-5"""
    state = open_round(create_config(30, quorum=4), number=1, deadline=None)
    deliver(state, range(2), 0, projected_seconds=1e7)
    for worker in range(3, 30):
        deliver(state, [worker], 5, projected_seconds=5)
        check_seal(state, 5)
    assert check_seal(state, 15).should_seal


def test_lower_quorum_ends_a_pause_that_the_filter_caused():
    """HANG-9"""
    state = open_round(create_config(quorum=18))
    deliver(state, range(20), 1)
    state.reject_sealed(set(range(20)), 17)
    assert not check_seal(state, 100).should_seal
    state.config = create_config(quorum=15)
    assert check_seal(state, 100).should_seal


def test_new_placement_or_roster_unpacks_no_sketch_again():
    state = open_round(create_config())
    deliver(state, range(3), 1)
    contributions = dict(state.contributions)
    state.set_placement(state.placement, 2)
    state.set_hosts(dict.fromkeys(range(3), ""), 2)
    assert all(state.contributions[worker] is contributions[worker] for worker in range(3))
