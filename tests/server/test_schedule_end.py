"""Real servers under `finish_by`. Each worker claims the training time that its clock is made to show."""

import time
from datetime import UTC, datetime, timedelta

import numpy as np

import pullpush
from harness.clusters import start_array_cluster
from pullpush.config import RunSettings

TENSORS = {"weight": np.zeros(512, np.float32)}


def run_rounds(directory, monkeypatch, *, round_count, finish_in_seconds, step_seconds, max_round_count):
    """Returns the steps that each round asked for, and the commits."""
    finish_by = datetime.now(UTC) + timedelta(seconds=finish_in_seconds)
    run = RunSettings(rounds=round_count, local_steps=100, finish_by=finish_by, deadline_seconds=1e6)
    read_clock = time.monotonic
    step_counts = []
    commits = []
    monkeypatch.setattr(time, "monotonic", lambda: read_clock() + step_seconds * sum(step_counts))
    with (
        start_array_cluster(directory, TENSORS, run) as cluster,
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
    ):
        while len(commits) < max_round_count and (current := worker.begin_round()):
            assert worker.is_round_over(current.local_steps)
            assert not worker.is_round_over(current.local_steps - 1)
            step_counts.append(current.local_steps)
            worker.parameters += 1
            worker.finish_round(current.local_steps, 1.0)
            commits.append(worker.verified_commit)
    return step_counts, commits


def test_run_goes_on_unchanged_after_finish_by_has_passed(tmp_path, monkeypatch):
    options = {"round_count": 100, "finish_in_seconds": 0, "step_seconds": 0, "max_round_count": 5}
    step_counts, commits = run_rounds(tmp_path, monkeypatch, **options)
    assert step_counts == [100] * 5
    assert [(commit.schedule_round, commit.is_final) for commit in commits] == [(n, False) for n in range(1, 6)]


def test_late_run_shortens_its_rounds(tmp_path, monkeypatch):
    """The time allows 50.25, 50.77, 51.29 and 51.82 steps. Only 280 s of real time in a round would change a count."""
    options = {"round_count": 100, "finish_in_seconds": 4_975_000, "step_seconds": 1000, "max_round_count": 5}
    step_counts, commits = run_rounds(tmp_path, monkeypatch, **options)
    assert step_counts == [100, 50, 50, 51, 51]
    assert [commit.schedule_round for commit in commits] == [1, 2, 3, 4, 5]


def test_run_that_skips_rounds_ends_with_a_plain_average(tmp_path, monkeypatch):
    options = {"round_count": 100, "finish_in_seconds": 3500, "step_seconds": 10, "max_round_count": 100}
    step_counts, commits = run_rounds(tmp_path, monkeypatch, **options)
    assert step_counts[:4] == [100, 30, 30, 30]
    final = commits[-1]
    assert final.round < 50
    assert (final.schedule_round, final.is_final, final.outer_rate, final.outer_momentum) == (100, True, 1.0, 0.0)
