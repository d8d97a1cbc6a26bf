"""Workers stop in turn, over the time that their aggregators need for all uploads."""

from types import SimpleNamespace

import numpy as np
import pytest

from pullpush.server.aggregator.upload_window import UploadWindow
from pullpush.worker import round_timer
from pullpush.worker.round_timer import RoundTimer, compute_upload_position


def find_stop_time(monkeypatch, position, uploads, *, is_staggered=True):
    """`uploads` are the earlier rounds' pairs of the upload's duration and the window."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(round_timer, "time", clock)
    timer = RoundTimer(is_staggered=is_staggered)
    for seconds, window_seconds in uploads:
        timer.is_upload_due(20.0)
        timer.add_upload(seconds, window_seconds)
    timer.start_round(None, position)
    while not timer.is_upload_due(20.0):
        clock.now += 0.001
    return pytest.approx(clock.now, abs=0.002)


def test_positions_spread_over_a_host_and_rotate():
    positions = np.array([[compute_upload_position(index, number) for index in range(8, 16)] for number in range(100)])
    assert np.diff(np.sort(positions), axis=1).min() > 0.08
    assert positions.mean(axis=0) == pytest.approx(0.5, abs=0.02)


@pytest.mark.parametrize(
    ("position", "window_seconds", "expected"),
    [(0.0, 2.0, 19.9), (0.5, 2.0, 18.9), (1.0, 0.0, 19.9), (1.0, 99.0, 17.5)],
)
def test_stop_precedes_the_deadline_by_a_bounded_part_of_the_window(monkeypatch, position, window_seconds, expected):
    assert find_stop_time(monkeypatch, position, [(0.1, window_seconds)]) == expected


@pytest.mark.parametrize(("window_seconds", "expected"), [(0.0, 18.5), (2.0, 19.9)])
def test_earlier_time_in_the_queue_is_not_reserved_again(monkeypatch, window_seconds, expected):
    assert find_stop_time(monkeypatch, 0.0, [(seconds, window_seconds) for seconds in (0.1, 1.5, 1.6)]) == expected


def test_time_in_the_queue_stays_reserved_as_far_as_the_stops_are_not_spread(monkeypatch):
    uploads = [(seconds, 9.0) for seconds in (0.1, 8.0, 9.0)]
    assert find_stop_time(monkeypatch, 0.0, uploads) == 20 - (8 - 2.4)
    assert find_stop_time(monkeypatch, 1.0, uploads, is_staggered=False) == 20 - 8


def test_window_follows_the_link_despite_bursts_and_slow_senders():
    window = UploadWindow()
    for round_number, byte_count in ((1, 200_000_000), (1, 200_000_000), (2, 1)):
        window.add_slice(round_number, byte_count)
    assert window.get_seconds() == 0
    for byte_count in [25e6] * 10 + [150e6] + [100] * 20 + [0] * 100:
        window.add_sample(int(byte_count), 0.1)
    assert window.get_seconds() == pytest.approx(0.9 * 1.6)


def test_paused_aggregator_of_a_small_model_has_no_large_window():
    window = UploadWindow()
    window.add_sample(100, 5.0)
    for round_number in (1, 2):
        window.add_slice(round_number, 500_000)
    assert 0 < window.get_seconds() < 0.02
