"""Clears a local run's failure when its command is repeated, as `pullpush retry` does."""

from pullpush.client import Client
from pullpush.config import Config
from pullpush.launcher.local.local_cluster import find_last_stored_round, list_replica_stores
from pullpush.server.replica.stored_failure import StoredFailure

_LEADER_TIMEOUT_SECONDS = 120.0


def clear_stored_failure(config: Config) -> None:
    """Does what `pullpush retry` does, if a replica's directory holds a failure. The servers must be starting."""
    failures = [StoredFailure(store.directory).failure for store in list_replica_stores(config)]
    last_round = find_last_stored_round(config)
    if any(failure and not failure.is_cleared and failure.head_id.round == last_round for failure in failures):
        with Client(config, timeout_seconds=_LEADER_TIMEOUT_SECONDS) as client:
            client.retry()
