"""Servers whose event loop stops in every attempt of one round."""

import time

from pullpush.server.aggregator.service import Aggregator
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
