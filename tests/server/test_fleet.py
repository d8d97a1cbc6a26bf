"""Which workers a round waits for."""

from pullpush.server.fleet import Fleet


def test_worker_that_missed_two_rounds_is_expected_only_in_every_16th_until_it_delivers():
    fleet, expected_rounds = Fleet({0, 1}), []
    for round_number in range(1, 43):
        if 1 in fleet.get_expected(round_number, set()):
            expected_rounds.append(round_number)
        fleet.close_round(round_number, {0, 1} if round_number >= 40 else {0}, 1.0)
    assert expected_rounds == [1, 2, 16, 32, 41, 42]
