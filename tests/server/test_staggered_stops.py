"""When workers stop. Simulated fleets run the real estimators in a closed loop, on a mock clock."""

import asyncio
import math
from types import SimpleNamespace

import numpy as np
import pytest

from pullpush.protocol.lateness import MAX_MISS_COUNT, compute_grace_seconds
from pullpush.server.aggregator import upload_window
from pullpush.server.aggregator.upload_window import TimedUpload, UploadWindow, estimate_window
from pullpush.worker import round_timer
from pullpush.worker.round_timer import RoundTimer, UploadSample, compute_upload_position

DEADLINE = 20.0
COMMIT_SECONDS = 0.05


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    for module in (round_timer, upload_window):
        monkeypatch.setattr(module, "time", clock)
    return clock


def find_stop_time(clock, timer, position=0.0, expected_seal_at=math.inf, step_seconds=0.0):
    """Starts a round at the time 0, and returns when `timer` ends it."""
    clock.now = low = 0.0
    timer.start_round(None, position, expected_seal_at)
    high = DEADLINE
    for _ in range(20):
        clock.now = (low + high) / 2
        low, high = (low, clock.now) if timer.is_upload_due(DEADLINE, step_seconds) else (clock.now, high)
    return high


def create_timer(clock, upload_seconds, window_seconds=0.0, *, is_staggered=True):
    timer = RoundTimer(is_staggered=is_staggered)
    for seconds in upload_seconds:
        find_stop_time(clock, timer)
        timer.finish_round(UploadSample(seconds, 1.0, window_seconds), is_late=False)
    return timer


def simulate_slow_worker(clock, upload_seconds, others_seconds):
    """Returns each round's stop time, or None for a miss. The other workers deliver after `others_seconds`."""
    timer, stops, miss_count, sealed_at = RoundTimer(is_staggered=True), [], 0, math.inf
    for seconds in upload_seconds:
        stopped_at = find_stop_time(clock, timer, expected_seal_at=sealed_at)
        last_at = DEADLINE + compute_grace_seconds(DEADLINE) if miss_count < MAX_MISS_COUNT else 0
        sealed_at = max(others_seconds, min(stopped_at + seconds, last_at))
        is_late = stopped_at + seconds > sealed_at
        elapsed_seconds = min(seconds, sealed_at + COMMIT_SECONDS - stopped_at)
        sample = UploadSample(elapsed_seconds, float(elapsed_seconds == seconds), None)
        timer.finish_round(sample if elapsed_seconds > 0 else None, is_late=is_late)
        miss_count = miss_count + 1 if is_late else 0
        stops.append(None if is_late else stopped_at)
    return stops


def share_link(stops, link_seconds):
    """Returns the delivery times of uploads that begin at `stops`, and share a link for `link_seconds` in total."""
    remaining, deliveries, now = np.full(len(stops), link_seconds / len(stops)), np.full(len(stops), np.inf), 0.0
    while np.isinf(deliveries).any():
        is_active = (stops <= now) & np.isinf(deliveries)
        next_at = stops[stops > now].min(initial=np.inf)
        if is_active.any():
            next_at = min(next_at, now + remaining[is_active].min() * is_active.sum())
            remaining[is_active] -= (next_at - now) / is_active.sum()
        now = next_at
        deliveries[is_active & (remaining < 1e-9)] = now
    return deliveries


def measure_round(clock, window, round_number, starts, ends):
    """Passes uploads with these times through `window`, in the order of their events."""

    async def upload_all():
        futures, tasks = [asyncio.Future() for _ in starts], []
        events = [(at, False, i) for i, at in enumerate(starts)] + [(at, True, i) for i, at in enumerate(ends)]
        for clock.now, is_end, worker in sorted(events):
            if is_end:
                header = SimpleNamespace(round=round_number)
                futures[worker].set_result(SimpleNamespace(header=header, worker=worker, slice_index=0))
            else:
                tasks.append(asyncio.create_task(window.measure_upload(futures[worker], 1000)))
            await asyncio.sleep(0)
        await asyncio.gather(*tasks)

    asyncio.run(upload_all())


def simulate_site(clock, link_seconds, worker_count=24, uplink_seconds=0.0):
    """Returns each round's stops and deliveries. All uploads need `link_seconds` by round, and one `uplink_seconds`."""
    timers, window, rounds = [RoundTimer(is_staggered=True) for _ in range(worker_count)], UploadWindow(), []
    for number, seconds in enumerate(link_seconds):
        positions = [compute_upload_position(index, number) for index in range(worker_count)]
        stops = np.array([find_stop_time(clock, *arguments) for arguments in zip(timers, positions, strict=True)])
        deliveries = np.maximum(share_link(stops, seconds), stops + uplink_seconds)
        measure_round(clock, window, number, stops, deliveries)
        for timer, duration, delivered_at in zip(timers, deliveries - stops, deliveries, strict=True):
            is_late = delivered_at > DEADLINE + compute_grace_seconds(DEADLINE)
            timer.finish_round(UploadSample(duration, 1.0, window.seconds), is_late=is_late)
        rounds.append((stops, deliveries))
    return rounds


def test_positions_spread_over_a_host_and_rotate():
    positions = np.array([[compute_upload_position(index, number) for index in range(8, 16)] for number in range(100)])
    assert np.diff(np.sort(positions), axis=1).min() > 0.08
    assert positions.mean(axis=0) == pytest.approx(0.5, abs=0.02)


@pytest.mark.parametrize(
    ("position", "window_seconds", "is_staggered", "expected_lead_seconds"),
    [
        (1.0, 0.0, True, 0.4),
        (0.0, 2.0, True, 0.5),
        (0.5, 2.0, True, 0.5 + 0.75),
        (1.0, 2.5, True, 2.5),
        (0.0, 2.5, False, 2.5),
        (1.0, 2.5, False, 2.5),
        (1.0, 3.0, True, 0.4 + 0.12 * DEADLINE),
        (1.0, 99.0, True, 0.4 + 0.12 * DEADLINE),
    ],
)
def test_stops_are_spread_over_the_window_and_the_remaining_queue_is_reserved(
    clock, position, window_seconds, is_staggered, expected_lead_seconds
):
    timer = create_timer(clock, [0.4] * 2, window_seconds, is_staggered=is_staggered)
    assert DEADLINE - find_stop_time(clock, timer, position) == pytest.approx(expected_lead_seconds, abs=1e-3)


@pytest.mark.parametrize("window_seconds", [0.0, 2.0, 5.0, 9.0, 99.0])
@pytest.mark.parametrize("upload_seconds", [[0.1] * 3, [0.4] * 3, [1.0] * 3, [0.1, 1.5, 1.6], [0.1, 6.0, 6.5]])
def test_stagger_costs_at_most_12_percent_of_the_round(clock, upload_seconds, window_seconds):
    """A worker whose uploads do not queue loses no more, whatever window other workers cause."""
    stopped_at = find_stop_time(clock, create_timer(clock, upload_seconds, window_seconds), position=1.0)
    unstaggered_timer = create_timer(clock, upload_seconds, window_seconds, is_staggered=False)
    assert stopped_at > find_stop_time(clock, unstaggered_timer) - 0.12 * DEADLINE - 1e-3
    if len(set(upload_seconds)) == 1:
        assert stopped_at > 0.88 * DEADLINE - upload_seconds[0] - 1e-3


@pytest.mark.parametrize("link_seconds", [0.4, 1.7, 4.0, 6.0, 9.0])
def test_saturated_site_takes_as_many_steps_as_without_staggering(clock, link_seconds):
    """The deadline is fixed, so some worker must stop `link_seconds` before it."""
    all_stops = np.array([stops for stops, _ in simulate_site(clock, [link_seconds] * 16)])
    assert all_stops.min() > 0.88 * DEADLINE - link_seconds and all_stops[-4:].mean() > DEADLINE - link_seconds


@pytest.mark.parametrize("others_seconds", [DEADLINE - 0.3, DEADLINE / 2])
@pytest.mark.parametrize("upload_seconds", [1.5, 4.5, 8.5])
@pytest.mark.parametrize("earlier_count", [0, 4])
def test_worker_with_a_slow_uplink_returns_and_stays(clock, earlier_count, upload_seconds, others_seconds):
    """HANG-1071"""
    stops = simulate_slow_worker(clock, [0.01] * earlier_count + [upload_seconds] * 12, others_seconds)
    assert stops[-5:] == pytest.approx([DEADLINE - upload_seconds] * 5, abs=1e-3)


def test_upload_of_over_half_a_round_is_delivered(clock):
    assert simulate_slow_worker(clock, [14.0] * 12, DEADLINE)[-5:] == pytest.approx([DEADLINE - 14] * 5, abs=1e-3)


@pytest.mark.parametrize("outage_round_count", [1, 6])
def test_reserve_recovers_with_the_first_complete_upload(clock, outage_round_count):
    stops = simulate_slow_worker(clock, [0.1] * 3 + [math.inf] * outage_round_count + [0.1] * 2, DEADLINE)
    assert stops[-1] == pytest.approx(DEADLINE - 0.1, abs=1e-3)


def test_pause_during_an_upload_costs_a_tenth_of_the_next_round(clock):
    timer = create_timer(clock, [0.1] * 3)
    timer.finish_round(UploadSample(1000.0, 0.0, None), is_late=True)
    assert find_stop_time(clock, timer) == pytest.approx(0.9 * DEADLINE - 0.2, abs=1e-3)


@pytest.mark.parametrize(("step_seconds", "expected_lead_seconds"), [(0.5, 0.0), (2.0, 1.4)])
def test_step_that_would_end_after_the_grace_period_is_not_begun(clock, step_seconds, expected_lead_seconds):
    stopped_at = find_stop_time(clock, RoundTimer(is_staggered=True), step_seconds=step_seconds)
    assert DEADLINE - stopped_at == pytest.approx(expected_lead_seconds, abs=1e-3)


def test_projection_includes_the_first_measured_setup(clock):
    timer = RoundTimer(is_staggered=True)
    timer.start_round(clock.now - 0.5, 0.0, math.inf)
    assert timer.project_round_seconds(10.0) == 10.5


@pytest.mark.parametrize("link_seconds", [0.4, 1.7])
def test_mean_wait_is_shorter_than_the_time_that_the_link_needs(clock, link_seconds):
    for stops, deliveries in simulate_site(clock, [link_seconds] * 12)[-4:]:
        assert deliveries.max() - stops.mean() < 0.75 * link_seconds


@pytest.mark.parametrize("window_seconds", [4.0, 7.0])
def test_projected_deadline_limits_the_steps_that_the_first_position_loses(clock, window_seconds):
    timer = create_timer(clock, [1.0, 2.0], window_seconds)
    lead_seconds = DEADLINE - find_stop_time(clock, timer, position=1.0)
    assert timer.project_round_seconds(15.0) - lead_seconds == pytest.approx(0.88 * 15, abs=1e-3)


def test_queue_at_one_aggregator_is_not_taken_for_a_slow_uplink(clock):
    timer = RoundTimer(is_staggered=True)
    for _ in range(3):
        timer.finish_round(UploadSample(1.5, 1.0, 2.0, unqueued_seconds=0.1), is_late=False)
    assert find_stop_time(clock, timer, 0.0) - find_stop_time(clock, timer, 1.0) == pytest.approx(1.8, abs=1e-3)


def test_spread_does_not_grow_if_only_the_uplinks_are_slow(clock):
    for stops, _ in simulate_site(clock, [0.01] * 30, uplink_seconds=1.0):
        assert np.ptp(stops) <= 0.5


def test_stops_return_to_the_deadline_after_a_congestion(clock):
    """OTHER-1071"""
    rounds = simulate_site(clock, [0.01] * 3 + [2.0] * 4 + [0.01] * 4)
    assert rounds[6][0].min() < DEADLINE - 1
    assert rounds[-1][0].min() > DEADLINE - 0.05


def test_saturated_site_delivers_within_the_grace_period(clock):
    """OTHER-1073"""
    for _, deliveries in simulate_site(clock, [6.0] * 20)[6:]:
        assert deliveries.max() < DEADLINE + compute_grace_seconds(DEADLINE)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="OTHER-1073: three short uploads narrow a worker's window"
)
def test_large_saturated_site_delivers_within_the_grace_period(clock):
    for _, deliveries in simulate_site(clock, [6.0] * 30, worker_count=64)[8:]:
        assert deliveries.max() < DEADLINE + compute_grace_seconds(DEADLINE)


def test_window_follows_the_link_despite_a_burst_and_slow_senders():
    queued = [TimedUpload(i / 100, (i + 1) / 100, 1000) for i in range(80)]
    burst = [TimedUpload(5.0, 5.001, 1000)] * 10
    slow = [TimedUpload(-50.0, 50.0, 1000)] * 10
    assert estimate_window(queued + burst + slow) == pytest.approx(1.0)


def test_window_excludes_idle_time(clock):
    window = UploadWindow()
    starts = np.arange(8.0)
    for number in range(2):
        measure_round(clock, window, number, starts, starts + 0.01)
    assert window.seconds == pytest.approx(0.08)


def test_one_slow_round_does_not_move_the_stops(clock):
    timer = create_timer(clock, [0.1] * 3)
    timer.finish_round(UploadSample(9.0, 1.0, 9.0), is_late=False)
    assert find_stop_time(clock, timer, position=1.0) == pytest.approx(DEADLINE - 0.1, abs=1e-3)


def test_steps_get_half_of_the_round_after_a_slow_first_upload(clock):
    assert find_stop_time(clock, create_timer(clock, [99.0])) == pytest.approx(DEADLINE / 2, abs=1e-3)


def test_paused_aggregator_of_a_small_model_leaves_no_large_window(clock):
    """The round after the pause has the reserve of a miss."""
    rounds = simulate_site(clock, [0.01] * 4 + [9.0] + [0.01] * 4)
    assert np.ptp(rounds[5][0]) < 0.05
    assert min(stops.min() for stops, _ in rounds[6:]) > DEADLINE - 0.05
