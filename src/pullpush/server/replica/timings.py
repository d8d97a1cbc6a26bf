"""Copies the timings that a replica missed, since the leader sends a round's timings only once."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NoReturn

from pullpush.errors import UnavailableError
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.store import Store

_POLL_SECONDS = 1.0
_MAX_POLL_SECONDS = 30.0


async def copy_missing_timings(store: Store, peers: ReplicaSource, get_head_round: Callable[[], int]) -> NoReturn:
    """Asks the peers once for each stored round without timings: at once after a start, and less often later."""
    checked_round = 0
    poll_seconds = _POLL_SECONDS
    while True:
        last_round = get_head_round()
        await asyncio.sleep(poll_seconds)  # The leader sends timings after the commit.
        if last_round <= checked_round:
            continue
        poll_seconds = min(1.2 * poll_seconds, _MAX_POLL_SECONDS)
        with contextlib.suppress(OSError, UnavailableError):
            stored_rounds = {timings.round for timings in await asyncio.to_thread(store.read_timings)}
            if missing_rounds := set(range(checked_round + 1, last_round + 1)) - stored_rounds:
                # A peer may have the timings of a discarded round. Readers select by attempt.
                if not (copies := {(entry.round, entry.attempt): entry for entry in await peers.read_timings()}):
                    continue
                for key in sorted(copies):
                    if copies[key].round in missing_rounds:
                        store.append_timings(copies[key])
            checked_round = last_round
