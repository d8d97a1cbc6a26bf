"""A slot names a worker by its host and its local rank, which stay equal when other hosts are added or removed."""

import contextlib
from collections import Counter
from collections.abc import Collection
from pathlib import Path

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.shuffle.shard_directory import STATE_DIRECTORY_NAME, ShardDirectory


def list_slots(config: Config) -> list[str]:
    """Returns the slot of each worker index."""
    rank_counts = Counter[str]()
    slots = []
    for host in config.worker_hosts:
        slots.append(f"{host}/{rank_counts[host]}")
        rank_counts[host] += 1
    return slots


def renumber_shards(config: Config, workers: Collection[int], output_directory: Path) -> None:
    """Renames the shards of `workers` that an earlier run wrote under other indices, if the new names are free."""
    slots = list_slots(config)
    indices = {slots[worker]: worker for worker in workers}
    moves = {}
    for path in (output_directory / STATE_DIRECTORY_NAME).glob("*.slot"):
        old_worker = int(path.stem)
        if (worker := indices.get(ShardDirectory(output_directory, old_worker).read_slot(), old_worker)) != old_worker:
            moves[old_worker] = worker
    while ready := [old_worker for old_worker, worker in moves.items() if worker not in moves]:
        for old_worker in ready:
            worker = moves.pop(old_worker)
            source, target = (ShardDirectory(output_directory, index) for index in (old_worker, worker))
            # In a shared output directory, another machine may hold either lock. The shard is then received again.
            with contextlib.suppress(ConfigError), source.hold_lock(), target.hold_lock():
                if source.read_slot() == slots[worker]:
                    source.move_files(target)
