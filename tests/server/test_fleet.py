"""Which workers a round waits for."""

import asyncio
import time

from pullpush.protocol.messages import WorkerReport
from pullpush.server.coordinator.fleet import Fleet
from tests.server.builders import create_config
from tests.server.test_round_state import check_seal, deliver, open_round


def test_worker_that_missed_two_rounds_is_expected_only_in_every_16th_until_it_delivers():
    fleet, expected_rounds = Fleet({0, 1}, lambda: 2), []
    for round_number in range(1, 43):
        if 1 in fleet.get_expected(round_number, set()):
            expected_rounds.append(round_number)
        fleet.close_round(round_number, {0, 1} if round_number >= 40 else {0}, 1.0)
    assert expected_rounds == [1, 2, 16, 32, 41, 42]


def test_round_does_not_wait_for_very_few_workers_that_have_neither_delivered_nor_verified_the_head():
    workers = set(range(100))
    fleet = Fleet(workers, lambda: 100)
    assert fleet.get_expected(1, set()) == workers
    fleet.close_round(1, workers - {0, 1, 2, 3}, 1.0)
    assert fleet.get_expected(2, set()) == workers
    fleet.add_report(0, WorkerReport(kind="verified", round=1), 2)
    fleet.add_report(1, WorkerReport(kind="verified", round=0), 2)
    assert fleet.get_expected(2, set()) == workers - {1, 2, 3}
    assert fleet.get_expected(16, set()) == workers


def test_round_1_waits_10_seconds_after_its_quorum_for_workers_that_are_starting():
    state, connected = open_round(create_config(), number=1, deadline=1.0), set(range(15))
    deliver(state, connected, 2)
    assert not check_seal(state, 11.9, connected).should_seal
    assert check_seal(state, 12, connected).should_seal


def test_last_step_claimed_after_the_seal_does_not_shorten_the_sync_time():
    """WRONG-19"""
    workers = set(range(20))
    fleet = Fleet(workers, lambda: 20)
    fleet.close_round(1, workers, 10.0, sealed_at=time.monotonic() - 2)
    for worker in workers:
        fleet.add_report(worker, WorkerReport(kind="verified", round=1, waited_seconds=0 if worker == 19 else 2), 2)
    assert asyncio.run(fleet.measure_sync(1))[0] >= 2
