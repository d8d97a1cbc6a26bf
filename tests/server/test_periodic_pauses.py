"""WRONG-116: `finish_by` with a pause, such as a validation, that only a minority of the rounds has."""

import time
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import Config, RunSettings
from pullpush.protocol.records import Commit, Record
from pullpush.server.coordinator import pacing
from tests.server.builders import create_config, create_header

LOCAL_STEPS = 50


def simulate_run(monkeypatch, round_count, available_seconds, get_paused_seconds, pause_seconds=None, term_rounds=999):
    """Returns each round's steps and the run's duration. A full round without a pause takes 1.1 s.

    The leader changes after every `term_rounds` rounds.
    """
    finish_by = datetime.fromtimestamp(available_seconds, UTC)
    config = create_config(local_steps=LOCAL_STEPS, finish_by=finish_by, pause_seconds=pause_seconds)
    config = Config(replace(config.document, run=replace(config.run, rounds=round_count)), config.path)
    now, pace, step_counts = 0.0, pacing.Pace(0, LOCAL_STEPS), []
    monkeypatch.setattr(pacing, "time", SimpleNamespace(time=lambda: now))
    while pace.schedule_round < round_count:
        if len(step_counts) % term_rounds == 0:
            pacer = pacing.Pacer()
        commit = Commit(round=0, attempt="", parent_hash="", model_hash="", schedule_round=pace.schedule_round)
        parent = Record(commit=commit, config_hash="", committed_at=0, pauses=pace.pauses)
        steps = pace.next_local_steps
        step_counts.append(steps)
        paused_seconds = get_paused_seconds(step_counts)
        header = replace(create_header(), steps=steps, train_seconds=0.02 * steps, paused_seconds=paused_seconds)
        now += header.loop_seconds + 0.1
        pace = pacer.plan_round(config, parent, [header], now)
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
        _, seconds = simulate_run(monkeypatch, round_count, available_seconds, get_paused_seconds, 2 * round_count)
        assert available_seconds - 30 < seconds < available_seconds


@pytest.mark.parametrize("term_rounds", [7, 25])
def test_changes_of_leader_make_a_late_run_neither_late_nor_early(monkeypatch, term_rounds):
    for available_seconds in range(750, 930, 10):
        _, seconds = simulate_run(monkeypatch, 300, available_seconds, pause_by_round, 600, term_rounds)
        assert available_seconds - 30 < seconds < available_seconds


@pytest.mark.parametrize("term_rounds", [999, 7])
@pytest.mark.parametrize("get_paused_seconds", [pause_by_round, pause_by_step])
def test_run_with_time_for_its_pauses_is_unchanged(monkeypatch, get_paused_seconds, term_rounds):
    assert simulate_run(monkeypatch, 300, 3.1 * 300 + 6, get_paused_seconds, 600, term_rounds)[0] == [LOCAL_STEPS] * 300


def test_undeclared_pauses_are_outages_and_not_taken_for_the_pace(monkeypatch):
    step_counts, _ = simulate_run(
        monkeypatch, 300, 1.1 * 300 + 1810, lambda counts: 600.0 * (len(counts) in (4, 9, 14))
    )
    assert step_counts == [LOCAL_STEPS] * 300


def test_late_run_with_three_long_pauses_finishes_in_time(monkeypatch):
    _, seconds = simulate_run(monkeypatch, 200, 270, lambda counts: 50.0 * (len(counts) % 40 == 0), 250)
    assert seconds < 270


def test_late_run_whose_third_pause_is_due_after_its_end_finishes_in_time(monkeypatch):
    _, seconds = simulate_run(monkeypatch, 60, 70, lambda counts: 10.0 * (len(counts) % 21 == 0), 20)
    assert seconds < 70


@pytest.mark.parametrize("paused_round", [5, 14, 20])
def test_late_run_with_one_declared_pause_finishes_in_time(monkeypatch, paused_round):
    _, seconds = simulate_run(monkeypatch, 20, 36, lambda counts: 20.0 * (len(counts) == paused_round), 20)
    assert seconds < 36


@pytest.mark.parametrize("pause_seconds", [None, 200])
def test_run_with_time_for_one_more_pause_is_unchanged(monkeypatch, pause_seconds):
    available_seconds = 1.1 * 200 + 11 * 20 + pacing.EXPORT_RESERVE_SECONDS + 1
    step_counts, _ = simulate_run(
        monkeypatch, 200, available_seconds, lambda counts: 20.0 * (len(counts) % 20 == 2), pause_seconds
    )
    assert step_counts == [LOCAL_STEPS] * 200


def test_new_leader_keeps_free_only_the_unused_part_of_the_declared_pauses(tmp_path, monkeypatch):
    """Rounds 1 and 2 claim the declared 7,200 s. Only with those still reserved is an hour too short for the run."""
    tensors = {"weight": np.zeros(4, np.float32)}
    finish_by = datetime.fromtimestamp(time.time() + 3600, UTC)
    run = RunSettings(rounds=4, local_steps=LOCAL_STEPS, finish_by=finish_by, pause_seconds=7200)
    claims = iter([3000.0, 4200.0])
    create_header = pullpush.ArrayWorker._create_header
    monkeypatch.setattr(
        pullpush.ArrayWorker,
        "_create_header",
        lambda *arguments: replace(create_header(*arguments), paused_seconds=next(claims, 0.0)),
    )
    with start_array_cluster(tmp_path, tensors, run) as cluster, pullpush.Client(cluster.config.path) as client:
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while current := worker.begin_round():
                worker.finish_round(current.local_steps, 0.1)
                cluster.processes["coordinator-0"].kill()
                cluster.start()
        records = client.get_records(1)
    assert [record.pauses.seconds for record in records] == [3000, 7200, 7200, 7200]
    assert [record.commit.next_local_steps for record in records] == [15, None, None, None]
