"""What the directories of a local run's replicas hold. Majorities are counted over the recorded membership."""

import contextlib

from pullpush.config import Config
from pullpush.errors import IntegrityError
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaSets, find_newest_record
from pullpush.storage.store import Store


def find_stored_head(config: Config) -> Record | None:
    """Returns the newest record that any replica of the cluster file holds. It may be on a minority."""
    return find_newest_record(_read_listed_heads(config))


def has_stored_final_round(config: Config) -> bool:
    """Returns whether a final record is on a majority of the replicas that it names."""
    for head in _read_listed_heads(config):
        if head and head.commit.is_final:
            replica_sets = ReplicaSets.from_record(head, config)
            if replica_sets.has_majority([name for name in replica_sets.names if _read_head(config, name) == head]):
                return True
    return False


def _read_listed_heads(config: Config) -> list[Record | None]:
    return [_read_head(config, server.name) for server in config.get_servers("replica")]


def _read_head(config: Config, replica_name: str) -> Record | None:
    """Returns None if the replica's directory is empty, or if its newest record is damaged."""
    store = Store(config.get_data_directory(replica_name))
    if (last_round := store.find_last_round()) >= 0:
        with contextlib.suppress(IntegrityError):
            return store.read_record(last_round)
    return None
