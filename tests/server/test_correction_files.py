"""A restarted worker keeps its drift correction."""

import contextlib
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import LARGE_RUN_SETTINGS, start_array_cluster
from pullpush import ArrayWorker
from pullpush.algorithm.codec import SEGMENT_BLOCKS
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.config import RunSettings
from pullpush.worker.correction_files import CorrectionFiles

TENSORS = {"weight": np.zeros(512, np.float32)}
VALUE_COUNT = (SEGMENT_BLOCKS + 1) * BLOCK_SIZE


def train_rounds(cluster, round_count, before_close=lambda: None, after_round=lambda worker: None):
    """Starts two workers with opposite gradients and a common one. Returns their final corrections."""

    def train_worker(worker):
        for _ in range(round_count):
            worker.begin_round()
            worker.parameters += (3, -1)[worker.index] + worker.correction
            assert worker.finish_round(10, 1.0).is_included
            after_round(worker)
        worker.begin_round()
        before_close()
        return worker.correction.copy()

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as executor:
        workers = executor.map(lambda index: ArrayWorker(TENSORS, cluster.config.path, index=index), range(2))
        return list(executor.map(train_worker, list(map(stack.enter_context, workers))))


def test_restart_before_the_last_round_does_not_change_the_corrections(tmp_path):
    run = RunSettings(rounds=5, local_steps=10, quorum=2)
    with start_array_cluster(tmp_path / "uninterrupted", TENSORS, run, worker_count=2) as cluster:
        expected = train_rounds(cluster, 5)
    with start_array_cluster(tmp_path / "restarted", TENSORS, run, worker_count=2) as cluster:
        train_rounds(cluster, 4)
        assert np.abs(expected).min() > 1
        np.testing.assert_allclose(train_rounds(cluster, 1), expected, rtol=0.01)
        assert list(cluster.config.get_data_directory("corrections").iterdir()) == []


def save_rounds(directory, round_numbers):
    """Continues from the stored files, and stores a correction that is filled with each round number."""
    correction = np.zeros(VALUE_COUNT, np.float32)
    files = CorrectionFiles(directory, "run", 0, correction)
    files.load_correction(round_numbers[0] - 1)
    for round_number in round_numbers:
        correction[:] = round_number
        files.save_correction(round_number)


def load_round(directory, head_round, run_id="run"):
    """Loads from a copy, since loading sets the file aside."""
    correction = np.zeros(VALUE_COUNT, np.float32)
    with tempfile.TemporaryDirectory() as copy_directory:
        shutil.copytree(directory, copy_directory, dirs_exist_ok=True)
        CorrectionFiles(Path(copy_directory), run_id, 0, correction).load_correction(head_round)
    (value,) = np.unique(correction.round())
    return value


@pytest.mark.parametrize("round_count", [3, 4])
def test_files_hold_the_last_two_rounds_also_across_a_restart(tmp_path, round_count):
    save_rounds(tmp_path, range(1, round_count))
    save_rounds(tmp_path, [round_count])
    actual = [load_round(tmp_path, round_count + offset) for offset in (5, 0, -1, -2)]
    assert actual == [round_count, round_count, round_count - 1, 0]


def test_correction_is_stored_after_a_load_once_in_each_period_and_on_closing(tmp_path):
    correction = np.zeros(VALUE_COUNT, np.float32)
    files = CorrectionFiles(tmp_path, "run", 0, correction)
    stored_rounds = []
    for round_number in range(1, 13):
        correction[:] = round_number
        if round_number == 10:
            files.load_correction(round_number)
        else:
            files.record_round(round_number)
        stored_rounds.append(load_round(tmp_path, round_number))
    assert stored_rounds == [1] * 7 + [8, 8, 1, 11, 11]
    files.close()
    assert load_round(tmp_path, 12) == 12


@pytest.mark.parametrize("size", [0, 3, 1000])
def test_interrupted_write_leaves_the_previous_round(tmp_path, size):
    save_rounds(tmp_path, [1, 2])
    path = tmp_path / "worker-0.1"
    path.write_bytes(path.read_bytes()[:size])
    assert load_round(tmp_path, 2) == 1


def test_correction_of_another_run_is_ignored(tmp_path):
    save_rounds(tmp_path, [1, 2])
    assert load_round(tmp_path, 2, "another run") == 0


def test_unwritable_directory_gives_one_warning(tmp_path, caplog):
    (tmp_path / "file").touch()
    save_rounds(tmp_path / "file" / "corrections", [1, 2])
    assert len(caplog.records) == 1
    assert "cannot store the drift correction" in caplog.text


def test_correction_that_ends_each_restart_is_loaded_once(tmp_path):
    """HANG-94"""
    correction = np.zeros(256, np.float32)
    files = CorrectionFiles(tmp_path, "run", 0, correction)
    for round_number in (1, 2):
        correction[:] = round_number
        files.save_correction(round_number)
    for expected in (2, 1, 0):
        correction[:] = 0
        CorrectionFiles(tmp_path, "run", 0, correction).load_correction(2)
        np.testing.assert_allclose(correction, expected, rtol=0.01)


def test_clipped_update_does_not_enlarge_the_correction(tmp_path):
    def train_worker(index):
        with ArrayWorker(TENSORS, cluster.config.path, index=index) as worker:
            worker.begin_round()
            worker.parameters += 1 if index else 1e6
            worker.finish_round(10, 1.0)
            return np.abs(worker.correction).max()

    run = RunSettings(rounds=5, local_steps=10, quorum=4)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=4) as cluster, ThreadPoolExecutor(4) as executor:
        assert max(executor.map(train_worker, range(4))) < 100


def test_round_after_a_clipped_update_starts_from_the_commit_and_the_previous_correction(tmp_path):
    """HANG-94"""

    def train_worker(index):
        with ArrayWorker(TENSORS, cluster.config.path, index=index) as worker:
            for update in (1 + index, 1 + index if index else 1e6):
                worker.begin_round()
                previous_correction = worker.correction.copy()
                worker.parameters += update
                worker.finish_round(10, 1.0)
            worker.begin_round()
            assert np.abs(worker.parameters).max() < 100
            return worker.correction.copy(), previous_correction

    run = RunSettings(rounds=5, local_steps=10, quorum=4)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=4) as cluster, ThreadPoolExecutor(4) as executor:
        (actual, expected), *_ = executor.map(train_worker, range(4))
    assert expected.min() > 0.1
    np.testing.assert_allclose(actual, expected, rtol=0.01)


@pytest.mark.parametrize("rule", ["mean", "trimmed_mean"])
def test_distinct_update_enters_its_correction_under_a_plain_mean(tmp_path, monkeypatch, rule):
    """HANG-94. That rule clips nothing, so the corrections sum to zero only if every worker advances its own."""

    def train_worker(index):
        with ArrayWorker(TENSORS, cluster.config.path, index=index) as worker:
            worker.begin_round()
            worker.parameters += index == 3
            worker.finish_round(10, 1.0)
            return worker.correction[0]

    run = RunSettings(rounds=5, local_steps=10, quorum=4)
    options = {"algorithm": replace(LARGE_RUN_SETTINGS, rule=rule), "shard_sizes": (100, 100, 100, 1)}
    if rule == "trimmed_mean":  # It ignores the shard sizes, so it would take over 30 workers to pass the limit.
        monkeypatch.setattr("pullpush.algorithm.consensus._MAX_UPDATE_RATIO", 2)
    with (
        start_array_cluster(tmp_path, TENSORS, run, worker_count=4, **options) as cluster,
        ThreadPoolExecutor(4) as executor,
    ):
        *_, correction = executor.map(train_worker, range(4))
    weight = 1 / 301 if rule == "mean" else 1 / 4
    assert correction == pytest.approx((weight - 1) * LARGE_RUN_SETTINGS.drift_gain, rel=0.02)
