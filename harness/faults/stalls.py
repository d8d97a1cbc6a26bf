"""Servers whose event loop stops in every attempt of one round, and the leases after that."""

import logging
import time

from pullpush.server.aggregator.service import Aggregator
from pullpush.server.commit_log import lease_backoff
from pullpush.server.commit_log.interface import LEASE_SECONDS
from pullpush.server.coordinator import leader


def stall_leaders_in_round_2(_):
    """For `defects`: every leader's event loop stops for longer than a lease, as on a host without a free core."""
    prepare_attempt = leader.prepare_attempt

    async def prepare_after_stall(term, collector, attempt, *arguments):
        if attempt.round == 2:
            time.sleep(1.75 * LEASE_SECONDS)
        return await prepare_attempt(term, collector, attempt, *arguments)

    leader.prepare_attempt = prepare_after_stall


def stall_aggregators_in_round_2(_):
    """For `defects`: likewise for every aggregator, at its first slice of each attempt."""
    handle_reduce, attempts = Aggregator._handle_reduce, set()

    async def reduce_after_stall(aggregator, link, plan, *arguments):
        if plan.round == 2 and plan.attempt not in attempts:
            attempts.add(plan.attempt)
            time.sleep(1.75 * LEASE_SECONDS)
        return await handle_reduce(aggregator, link, plan, *arguments)

    Aggregator._handle_reduce = reduce_after_stall


def begin_after_an_overload(_):
    """For `defects`: each coordinator starts with the longest lease, which time does not shorten."""
    initialize, lower_factor = lease_backoff.LeaseBackoff.__init__, lease_backoff.LeaseBackoff.lower_factor

    def initialize_with_backoff(backoff):
        initialize(backoff)
        backoff.raise_factor(lease_backoff.MAX_FACTOR)

    def lower_and_log(backoff, factor):
        lower_factor(backoff, factor)
        logging.getLogger("pullpush").warning("is shortened: %s", backoff.factor < lease_backoff.MAX_FACTOR)

    lease_backoff.HALVING_SECONDS = 1e6
    lease_backoff.LeaseBackoff.__init__ = initialize_with_backoff
    lease_backoff.LeaseBackoff.lower_factor = lower_and_log
