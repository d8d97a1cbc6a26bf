"""How the factor on the lease grows and decays."""

from types import SimpleNamespace

from pullpush.server.commit_log import lease_backoff


def test_factor_is_bounded_and_returns_to_one(monkeypatch):
    now = 0
    monkeypatch.setattr(lease_backoff, "time", SimpleNamespace(monotonic=lambda: now))
    backoff = lease_backoff.LeaseBackoff()
    assert backoff.factor == 1
    backoff.raise_factor(1000)
    backoff.raise_factor(2)
    factors = []
    for _ in range(6):
        factors.append(backoff.factor)
        now += lease_backoff.HALVING_SECONDS
    assert factors == [16, 8, 4, 2, 1, 1]


def test_factor_falls_with_the_first_round_whose_delays_are_short():
    backoff, factors = lease_backoff.LeaseBackoff(), []
    backoff.raise_factor(16)
    for delays in ([20], [0.1, 3.5, 0.1], [30], [0.9], [3.5]):
        for seconds in delays:
            backoff.add_delay(seconds, 2)
        factors.append((backoff.end_round(), backoff.factor))
    assert factors == [(False, 16), (True, 4), (False, 4), (True, 1), (False, 1)]
