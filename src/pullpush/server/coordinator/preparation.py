"""From the seal to the commit: the aggregators sum an attempt, and a majority of the replicas derive and store it."""

import asyncio
import logging
from typing import Any

from msgspec.structs import replace

from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, gather_all, race, start_task
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import PrepareReply, PrepareRequest
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.server.coordinator.attempt import Attempt
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.replica_watch import POLL_SECONDS
from pullpush.server.coordinator.rule_state import RuleState
from pullpush.server.coordinator.state_sender import StateSender
from pullpush.server.coordinator.term import Term

EXCLUSION_SECONDS = 15.0
"""How long an aggregator gets no slices after failing the third or a later attempt of a round."""

_Prepared = tuple[PrepareReply, RuleState]

_logger = logging.getLogger(__name__)


async def prepare_attempt(
    term: Term, collector: Collector, attempt: Attempt, replica_sets: ReplicaSets
) -> _Prepared | None:
    """Returns the majority's reply and the stored rule state, or None if the attempt was abandoned."""
    orders = attempt.reduce_orders
    incarnations = {name: attempt.placement.incarnations[name] for name, _ in orders}

    def exclude_aggregator(name: str) -> None:
        collector.links.exclude_aggregator(name, EXCLUSION_SECONDS if collector.abandoned_count >= 2 else 0)

    async def run_exchange() -> _Prepared:
        await collector.exchange.run(orders, collector.links.send_plans, exclude_aggregator)
        return await asyncio.Future()

    async def watch_links() -> _Prepared:
        await collector.changed.wait_until(lambda: not incarnations.items() <= collector.links.live.items())
        raise UnavailableError("an aggregator was lost")

    async def watch_replica_change() -> _Prepared:
        """Abandons an attempt whose change of the replicas was withdrawn, since the new replicas may never answer."""
        while replica_sets.sets <= term.get_replica_sets(term.membership).sets:
            await asyncio.sleep(POLL_SECONDS)
        raise UnavailableError("the change of the replicas no longer applies")

    def plan_preparation(replica: str) -> PrepareRequest:
        return replace(attempt.plan_preparation(replica), ballot=term.replicas.ballot)

    async def store_attempt() -> _Prepared:
        """Sends the rule's state in a separate request, so that a replica fetches the aggregate concurrently."""
        encoding = start_task(asyncio.to_thread(attempt.create_rule_state, term.run.rule_state, term.run.generation))
        sender = StateSender(term, encoding)
        attempt.state_relays = sender.relays
        storing = term.replicas.call_majority(replica_sets, routes.PREPARE, plan_preparation, sender.send_state)
        results: list[Any] = await gather_all([storing, sender.wait_for_state()])
        return results[0], results[1]

    collector.wait_reason = f"summing and storing {len(attempt.contributors)} contributions"
    try:
        return await race(run_exchange(), store_attempt(), watch_links(), watch_replica_change())
    except TRANSIENT_ERRORS as error:
        _logger.warning("abandoned attempt %s of round %d: %s", attempt.id, attempt.round, error)
        collector.exchange.record_failure(is_repeated=collector.abandoned_count > 0)
        term.attempt_id = None
        collector.abandoned_count += 1
        collector.update_placement()
        await asyncio.sleep(RETRY_SECONDS)
        return None
