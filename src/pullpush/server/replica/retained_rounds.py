"""Deletes archived rounds from a replica. The files are far behind the head, so this needs no lock on the chain."""

import asyncio
import contextlib
import logging

from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol.retention import Retention
from pullpush.protocol.round_copies import describe_rounds
from pullpush.server.replica.chain import Chain
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.retention import apply_retention, is_own_history, merge_retentions
from pullpush.transport.service import Call

_POLL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class RetainedRounds:
    """Adopts a retention from the operator, or from a peer that has it."""

    def __init__(self, chain: Chain) -> None:
        self._chain = chain
        self._lock = asyncio.Lock()

    async def handle_retain(self, call: Call, retention: Retention) -> bool:
        """Serves `routes.RETAIN`."""
        await self._adopt_retention(retention)
        return True

    async def follow_peers(self, peers: ReplicaSource) -> None:
        """Adopts the peers' retentions that this replica has missed, or has lost with its disk. Never returns."""
        while True:
            await self._chain.changed.wait_until(lambda: self._chain.head)
            for status in (await peers.read_view()).statuses.values():
                known = self._chain.source.retention
                if merge_retentions([known, status.retention]) != known:
                    with contextlib.suppress(*TRANSIENT_ERRORS):
                        await self._adopt_retention(status.retention)
            await asyncio.sleep(_POLL_SECONDS)

    async def _adopt_retention(self, retention: Retention) -> None:
        """Deletes the rounds. Raises a transient error unless this replica's own history is far enough past them."""
        chain, verified_round = self._chain, retention.verified.round
        if not all(0 < first <= last < verified_round for first, last in retention.deleted_rounds):
            raise RefusedError("malformed", f"deleted_rounds must be between round 0 and round {verified_round}")
        async with self._lock:
            if not chain.head or verified_round > chain.slicing.get_deletion_limit(chain.head_round):
                raise UnavailableError(f"the head, round {chain.head_round}, is too close to round {verified_round}")
            if not (chain.slicing.list_stored_parts(verified_round) and is_own_history(chain.store, retention)):
                raise RefusedError("conflict", f"this replica lacks the snapshot round {tuple(retention.verified)}")
            known = chain.source.retention
            chain.source.retention = merged = merge_retentions([known, retention])  # Ends the repair of those rounds.
            try:
                await asyncio.to_thread(apply_retention, chain.store, merged)
            except OSError as error:
                chain.source.retention = known
                raise UnavailableError(f"cannot write to {chain.store.directory}: {error.strerror}") from None
        chain.missing.discard_rounds(merged.list_rounds())
        if rounds := merged.list_rounds() - known.list_rounds():
            _logger.info("deleted %s, which the archive %s has verified", describe_rounds(rounds), merged.archive)
