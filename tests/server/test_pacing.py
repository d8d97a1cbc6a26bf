"""How a run is fitted into the time until `finish_by`, on a simulated clock."""

import msgspec
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from pullpush.server.coordinator.pacing import EXPORT_RESERVE_SECONDS, RoundCost, measure_round_cost, plan_pace
from pullpush.server.coordinator.round_state import RoundState, estimate_deadline
from tests.server.builders import create_config, create_header, create_slicing

LOCAL_STEPS = 100
MIN_LOCAL_STEPS = 10
FEWEST_STEPS = 30
seeded = settings(derandomize=True, deadline=None)
round_counts = st.integers(1, 2000)
costs = st.builds(RoundCost, st.floats(0.001, 0.2), st.floats(0, 3))


def get_round_seconds(cost, step_count):
    return step_count * cost.step_seconds + cost.overhead_seconds


def simulate_run(round_count, seconds_left, cost, outages=None, first_step_factor=1, deadline_steps=None):
    """Returns each round's steps and the time left at the end. `outages` delays rounds, by index."""
    completed_count, step_counts, measured = 0, [LOCAL_STEPS], []
    while True:
        outage_seconds = (outages or {}).get(len(measured), 0)
        step_seconds = cost.step_seconds * (1 if measured else first_step_factor)
        seconds_left -= outage_seconds + min(step_counts[-1], deadline_steps or LOCAL_STEPS) * step_seconds
        measured.append(RoundCost(step_seconds, cost.overhead_seconds + outage_seconds if measured else 0))
        pace = plan_pace(
            completed_count=completed_count,
            round_count=round_count,
            local_steps=LOCAL_STEPS,
            min_local_steps=MIN_LOCAL_STEPS,
            deadline_seconds=deadline_steps and deadline_steps * cost.step_seconds,
            seconds_left=seconds_left,
            costs=measured,
        )
        assert completed_count < pace.schedule_round <= round_count
        assert pace.schedule_round < round_count or completed_count == round_count - 1
        assert FEWEST_STEPS <= pace.next_local_steps <= LOCAL_STEPS
        seconds_left -= cost.overhead_seconds
        completed_count = pace.schedule_round
        if completed_count == round_count:
            return step_counts, seconds_left
        step_counts.append(pace.next_local_steps)


@seeded
@given(round_counts, costs, st.dictionaries(st.sampled_from([0, 2, 7, 20]), st.floats(0, 1e4)))
def test_waiting_never_changes_a_run_that_still_has_time(round_count, cost, outages):
    seconds = round_count * get_round_seconds(cost, LOCAL_STEPS + 1) + sum(outages.values()) + EXPORT_RESERVE_SECONDS
    step_counts, _ = simulate_run(round_count, seconds + 0.01, cost, outages)
    assert step_counts == [LOCAL_STEPS] * round_count


@seeded
@given(round_counts, costs, st.integers(FEWEST_STEPS + 1, LOCAL_STEPS))
def test_late_run_shortens_its_rounds_and_skips_none(round_count, cost, affordable_steps):
    seconds = round_count * get_round_seconds(cost, affordable_steps) + 3 * get_round_seconds(cost, LOCAL_STEPS)
    step_counts, seconds_left = simulate_run(round_count, seconds + EXPORT_RESERVE_SECONDS, cost)
    assert len(step_counts) == round_count
    assert sum(step_counts) >= (affordable_steps - 1) * round_count
    assert seconds_left > 0


@seeded
@given(round_counts, costs, st.integers(12, 500))
@example(56, RoundCost(0.001, 2.9357438424595546), 13)
def test_very_late_run_completes_its_schedule_and_uses_its_time(round_count, cost, affordable_count):
    assume(affordable_count < round_count)
    shortest_seconds = get_round_seconds(cost, FEWEST_STEPS)
    seconds = affordable_count * shortest_seconds + 3 * get_round_seconds(cost, LOCAL_STEPS)
    step_counts, seconds_left = simulate_run(round_count, seconds + EXPORT_RESERVE_SECONDS, cost)
    assert len(step_counts) >= affordable_count
    assert seconds_left > 0


@seeded
@given(st.integers(4, 2000), costs, st.floats(1, 100))
def test_slow_first_round_skips_nothing(round_count, cost, factor):
    seconds = (round_count + factor) * get_round_seconds(cost, LOCAL_STEPS) + EXPORT_RESERVE_SECONDS
    step_counts, _ = simulate_run(round_count, seconds, cost, first_step_factor=factor)
    assert len(step_counts) == round_count
    assert step_counts[2:] == [LOCAL_STEPS] * (round_count - 2)


@seeded
@given(st.integers(100, 2000), costs, st.floats(-1e4, EXPORT_RESERVE_SECONDS))
def test_run_that_cannot_finish_in_time_keeps_its_schedule(round_count, cost, seconds_after_outage):
    seconds = 1e6 + 21 * get_round_seconds(cost, LOCAL_STEPS) + seconds_after_outage - cost.overhead_seconds
    step_counts, _ = simulate_run(round_count, seconds, cost, {20: 1e6})
    assert step_counts == [LOCAL_STEPS] * round_count


@seeded
@given(round_counts, costs, st.integers(MIN_LOCAL_STEPS, LOCAL_STEPS))
def test_run_that_fits_with_its_fixed_deadline_is_unchanged(round_count, cost, deadline_steps):
    seconds = round_count * get_round_seconds(cost, deadline_steps + 1) + EXPORT_RESERVE_SECONDS + 0.01
    step_counts, _ = simulate_run(round_count, seconds, cost, deadline_steps=deadline_steps)
    assert step_counts == [LOCAL_STEPS] * round_count


def test_late_run_orders_no_fewer_steps_than_its_fixed_deadline_allows():
    cost = RoundCost(0.1, 0.1)
    step_counts, seconds_left = simulate_run(60, 50 * get_round_seconds(cost, 20), cost, deadline_steps=20)
    assert len(step_counts) < 60
    assert set(step_counts) == {LOCAL_STEPS}
    assert seconds_left > 0


def test_minority_of_false_claims_does_not_change_the_cost():
    headers = [create_header()] * 9
    lying = [msgspec.structs.replace(headers[0], train_seconds=1e7)]
    assert measure_round_cost(headers + lying, 1.5) == RoundCost(1 / 500, 0.5)


@pytest.mark.parametrize("deadline_seconds", [2.2, 3.0, 6.0])
def test_straggler_at_a_fixed_deadline_costs_no_more_steps_than_the_missing_time(deadline_seconds):
    """WRONG-9: the median worker needs 2 s for 200 steps, and the run has 70% of the time."""
    config = create_config(local_steps=200, deadline_seconds=deadline_seconds)
    workers = set(range(config.worker_count))
    seconds_left = EXPORT_RESERVE_SECONDS + 0.7 * config.run.rounds * (deadline_seconds + 0.1)
    completed_count, step_count, total_step_count, round_costs = 0, 200, 0, []
    while completed_count < config.run.rounds:
        seconds = 0.01 * step_count
        header = msgspec.structs.replace(
            create_header(projected_seconds=seconds), steps=step_count, train_seconds=seconds
        )
        shortened_steps = step_count if step_count < 200 else None
        state = RoundState(config, create_slicing(), 5, estimate_deadline([header]), shortened_steps)
        state.check_seal(0, workers, workers)
        round_seconds = state.deadline_at + 0.1
        round_costs.append(measure_round_cost([header], round_seconds, state.limit_to_fixed_deadline(round_seconds)))
        seconds_left -= round_seconds
        total_step_count += step_count
        pace = plan_pace(
            completed_count=completed_count,
            round_count=config.run.rounds,
            local_steps=200,
            min_local_steps=20,
            deadline_seconds=deadline_seconds,
            seconds_left=seconds_left,
            costs=round_costs,
        )
        completed_count, step_count = pace.schedule_round, pace.next_local_steps
    assert seconds_left > 0
    assert total_step_count > 0.67 * 200 * config.run.rounds
