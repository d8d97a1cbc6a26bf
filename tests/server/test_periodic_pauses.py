"""WRONG-116: `finish_by` with a pause, such as a validation, that only a minority of the rounds has."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pullpush.config import Config
from pullpush.server.coordinator import pacing
from tests.server.builders import create_config, create_header

LOCAL_STEPS = 50


def simulate_run(monkeypatch, round_count, available_seconds, get_paused_seconds):
    """Returns each round's steps and the run's duration. A full round without a pause takes 1.1 s."""
    finish_by = datetime.fromtimestamp(available_seconds, UTC)
    config = create_config(local_steps=LOCAL_STEPS, finish_by=finish_by)
    config = Config(replace(config.document, run=replace(config.run, rounds=round_count)), config.path)
    now, pacer, pace, step_counts = 0.0, pacing.Pacer(), pacing.Pace(0, LOCAL_STEPS), []
    monkeypatch.setattr(pacing, "time", SimpleNamespace(time=lambda: now))
    while pace.schedule_round < round_count:
        steps = pace.next_local_steps
        step_counts.append(steps)
        paused_seconds = get_paused_seconds(step_counts)
        header = replace(create_header(), steps=steps, train_seconds=0.02 * steps, paused_seconds=paused_seconds)
        now += header.loop_seconds + 0.1
        pace = pacer.plan_round(config, pace.schedule_round, [header], now)
        pacer.close_round()
    return step_counts, now


def pause_by_round(step_counts):
    return 10.0 * (len(step_counts) % 5 == 0)


def pause_by_step(step_counts):
    return 10.0 * (sum(step_counts) // 250 - sum(step_counts[:-1]) // 250)


@pytest.mark.parametrize("round_count", [60, 300])
@pytest.mark.parametrize("get_paused_seconds", [pause_by_round, pause_by_step])
def test_late_run_with_periodic_pauses_finishes_in_time_and_uses_it(monkeypatch, get_paused_seconds, round_count):
    for percentage in range(60, 100):
        available_seconds = 3.1 * round_count * percentage / 100
        _, seconds = simulate_run(monkeypatch, round_count, available_seconds, get_paused_seconds)
        assert available_seconds - 30 < seconds < available_seconds


@pytest.mark.parametrize("get_paused_seconds", [pause_by_round, pause_by_step])
def test_run_with_time_for_its_pauses_is_unchanged(monkeypatch, get_paused_seconds):
    assert simulate_run(monkeypatch, 300, 3.1 * 300 + 30, get_paused_seconds)[0] == [LOCAL_STEPS] * 300


def test_two_outages_of_the_workers_are_not_taken_for_the_pace(monkeypatch):
    step_counts, _ = simulate_run(monkeypatch, 300, 1.1 * 300 + 1210, lambda counts: 600.0 * (len(counts) in (9, 11)))
    assert step_counts == [LOCAL_STEPS] * 300


@pytest.mark.xfail(strict=True, reason="WRONG-116: the first two pauses are taken for outages")
def test_late_run_with_three_long_pauses_finishes_in_time(monkeypatch):
    _, seconds = simulate_run(monkeypatch, 200, 270, lambda counts: 50.0 * (len(counts) % 40 == 0))
    assert seconds < 270


def test_pauses_that_have_ceased_reserve_no_time():
    pauses = [pacing.RoundPause(600.0 * (index in (4, 9, 14)), LOCAL_STEPS) for index in range(40)]
    assert pacing.estimate_periodic_pauses(pauses[:20])[0] == 600
    assert pacing.estimate_periodic_pauses(pauses) == (0, 0)


def test_late_run_whose_third_pause_is_due_after_its_end_finishes_in_time(monkeypatch):
    _, seconds = simulate_run(monkeypatch, 60, 70, lambda counts: 10.0 * (len(counts) % 21 == 0))
    assert seconds < 70


@pytest.mark.xfail(strict=True, reason="WRONG-116: an early first pause overstates the rate of the pauses")
def test_run_with_time_for_one_more_pause_is_unchanged(monkeypatch):
    available_seconds = 1.1 * 200 + 11 * 20 + pacing.EXPORT_RESERVE_SECONDS + 1
    step_counts, _ = simulate_run(monkeypatch, 200, available_seconds, lambda counts: 20.0 * (len(counts) % 20 == 2))
    assert step_counts == [LOCAL_STEPS] * 200
