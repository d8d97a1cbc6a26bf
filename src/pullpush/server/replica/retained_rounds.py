"""Deletes archived rounds from a replica. The files are far behind the head, so this needs no lock on the chain."""

import asyncio
import contextlib
import logging

import msgspec

from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol.retention import Retention
from pullpush.protocol.round_copies import describe_rounds, list_ranges
from pullpush.server.coordinator.audits.history import Ledger
from pullpush.server.replica.chain import Chain
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.retention import apply_retention, is_own_history, merge_retentions
from pullpush.transport.service import Call

_POLL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class _StoredLedger(msgspec.Struct):
    """The part of the audited rule's stored state that names the auditable rounds."""

    ledger: Ledger


class RetainedRounds:
    """Adopts a retention from the operator, or from a peer that has it."""

    def __init__(self, chain: Chain) -> None:
        self._chain = chain
        self._lock = asyncio.Lock()

    async def handle_retain(self, call: Call, retention: Retention) -> bool:
        """Serves `routes.RETAIN`. The rounds that an audit can need are kept."""
        await self._adopt_retention(retention, is_from_peer=False)
        return True

    async def follow_peers(self, peers: ReplicaSource) -> None:
        """Adopts the peers' retentions that this replica has missed, or has lost with its disk. Never returns."""
        while True:
            await self._chain.changed.wait_until(lambda: self._chain.head)
            for status in (await peers.read_view()).statuses.values():
                known = self._chain.source.retention
                if merge_retentions([known, status.retention]) != known:
                    with contextlib.suppress(*TRANSIENT_ERRORS):
                        await self._adopt_retention(status.retention, is_from_peer=True)
            await asyncio.sleep(_POLL_SECONDS)

    async def _exclude_auditable_rounds(self, retention: Retention) -> Retention:
        """Returns `retention` without each auditable round and those that rebuild its parent.

        It reads this replica's copy of the rule's state, since a full disk leaves the run without a leader. A round
        that this state can no longer name is named by no later state.
        """
        chain, slicing, state_id = self._chain, self._chain.slicing, self._chain.filter_files.newest
        if state_id is None and chain.head and chain.head.commit.is_final:  # It was restored from an archive.
            return retention
        if state_id is None or slicing.get_snapshot_round(state_id.round) < retention.verified.round:
            raise UnavailableError("this replica does not know yet which rounds an audit can need")
        content = await chain.filter_files.read_state(state_id)
        ledger = msgspec.msgpack.decode(content.data, type=_StoredLedger).ledger if len(content) else Ledger()
        auditable_rounds = {entry.header.round for entries in ledger.contributions.values() for entry in entries}
        needed = (range(slicing.get_snapshot_round(number - 1), number + 1) for number in auditable_rounds)
        return msgspec.structs.replace(
            retention, deleted_rounds=list_ranges(retention.list_rounds().difference(*needed))
        )

    async def _adopt_retention(self, retention: Retention, *, is_from_peer: bool) -> None:
        """Deletes the rounds. Raises a transient error unless this replica's own history is far enough past them."""
        chain, verified_round = self._chain, retention.verified.round
        if not all(0 < first <= last < verified_round for first, last in retention.deleted_rounds):
            raise RefusedError("malformed", f"deleted_rounds must be between round 0 and round {verified_round}")
        async with self._lock:
            if not chain.head or verified_round > chain.slicing.get_deletion_limit(chain.head_round):
                raise UnavailableError(f"the head, round {chain.head_round}, is too close to round {verified_round}")
            if not (chain.slicing.list_stored_parts(verified_round) and is_own_history(chain.store, retention)):
                raise RefusedError("conflict", f"this replica lacks the snapshot round {tuple(retention.verified)}")
            if not is_from_peer and chain.slicing.manifest.settings.get("algorithm.rule") == "audited":
                retention = await self._exclude_auditable_rounds(retention)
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
