"""Stores a run's failure, and its clearing by `retry`, as durably as a commit.

See journal/bugs/wrong-180-forgotten-failure.md.
"""

from pullpush.protocol.messages import RunFailure
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.coordinator.term import Term


async def store_failure(term: Term, failure: RunFailure) -> None:
    """Returns once the commit log and a write quorum of the replicas hold `failure`. Raises DeposedError."""
    await term.log.write_failure(term.epoch, failure)
    await term.store_failure(failure)


async def recover_failure(term: Term, view: ReplicaView) -> RunFailure | None:
    """Returns the open round's failure, cleared or not, and stores it again in case a predecessor was interrupted."""
    if failure := view.find_failure(term.run.head, term.run.logged_failure):
        await store_failure(term, failure)
    return failure
