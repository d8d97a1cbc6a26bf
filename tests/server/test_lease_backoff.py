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
