"""`pullpush index`: updates the index file, and stores each worker's shard index on an aggregator of its site."""

import asyncio
import contextlib
import secrets
import tempfile
from collections.abc import Collection, Iterator
from pathlib import Path

from msgspec import Struct
from rich.progress import Progress

from pullpush.concurrency import gather_all
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.protocol import routes
from pullpush.revocation_files import read_revocations
from pullpush.shuffle import messages
from pullpush.shuffle.sample_index import SampleIndex, list_class_names
from pullpush.shuffle.shard_index import Batch, ShardHeader, compute_index_id, encode_masks, write_shard_index
from pullpush.shuffle.slots import list_slots
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR


class IndexSummary(Struct, frozen=True):
    """The result of `pullpush index`."""

    sample_count: int
    class_count: int
    hashed_count: int
    """The number of new and changed files."""
    assigned_count: int
    """The number of new files, plus the files that moved to another worker to keep the shards equal."""


def index_samples(
    config: Config,
    copy_directory: Path,
    index_path: Path,
    max_missing: float,
    progress: Progress,
    *,
    offline: bool,
    exclusions: Collection[int | str] = (),
) -> IndexSummary:
    """Updates the index file and, unless `offline`, starts a new shuffle.

    A shard may lack the fraction `max_missing` of its samples. `exclusions` are the indices and hosts that the run has
    drained or revoked.
    """
    if len(set(config.shard_sizes)) > 1:
        raise ConfigError(
            f"{config.path} has unequal shard_sizes, but shuffled shards are equal; delete them and run `pullpush init`"
        )
    host_sites = dict(zip(config.worker_hosts, config.worker_sites, strict=True))
    class_names = list_class_names(copy_directory, host_sites)
    unused_workers = _list_unused_workers(config, exclusions)
    workers = [worker for worker in range(config.worker_count) if worker not in unused_workers]
    with contextlib.closing(SampleIndex(index_path)) as index:
        task = progress.add_task("Indexing", total=None)
        hashed_count = index.scan_copy(copy_directory, host_sites, lambda count: progress.advance(task, count))
        index.renumber_workers(list_slots(config))
        sample_counts, assigned_count = index.assign_workers(workers)
        progress.update(task, total=sum(sample_counts.values()))

        def iterate_shards() -> Iterator[tuple[int, ShardHeader, list[Batch]]]:
            task = progress.add_task("Uploading", total=sum(sample_counts.values()))
            for worker, batch_iterator in index.iterate_shards(host_sites):
                # An unused index may never train, so it repeats another worker's share, for a spare that takes it.
                batches = list(batch_iterator)
                for receiver in (worker, *unused_workers[workers.index(worker) :: len(workers)]):
                    header = ShardHeader(
                        nonce=secrets.token_hex(16),
                        site_worker_count=config.worker_sites.count(config.worker_sites[receiver]),
                        sample_count=sample_counts[worker],
                        max_missing_count=int(max_missing * sample_counts[worker]),
                        class_names=class_names,
                    )
                    yield receiver, header, batches
                progress.advance(task, sample_counts[worker])

        if not offline:
            asyncio.run(_upload_shards(config, iterate_shards(), unused_workers))
    return IndexSummary(sum(sample_counts.values()), len(class_names), hashed_count, assigned_count)


def _list_unused_workers(config: Config, exclusions: Collection[int | str]) -> list[int]:
    """Returns the indices that are drained or whose listed host is revoked. Raises ConfigError if there is no other."""
    revocations = {*read_revocations(config), *config.revoked_hosts, *config.revoked_workers, *exclusions}
    workers = [worker for worker, host in enumerate(config.worker_hosts) if {worker, host} & revocations]
    if len(workers) == config.worker_count:
        raise ConfigError(f"{config.path} has only revoked and drained worker hosts, so no host could send its samples")
    return workers


async def _upload_shards(
    config: Config, shards: Iterator[tuple[int, ShardHeader, list[Batch]]], unused_workers: list[int]
) -> None:
    transport = Transport(config, OPERATOR)
    aggregators = transport.config.get_servers("aggregator")
    try:
        # PING first, so that no aggregator drops its records while another is down.
        for route in (routes.PING, messages.CLEAR):
            await gather_all(transport.call(server.name, route, None, idle_seconds=60) for server in aggregators)
        for worker, header, batches in shards:
            candidates = [server for server in aggregators if server.site == config.worker_sites[worker]] or aggregators
            with tempfile.TemporaryDirectory() as directory:
                write_shard_index(path := Path(directory, "index"), header, batches)
                url_path = messages.STORE_INDEX.get_path(worker, index_id := compute_index_id(path))
                server = candidates[worker % len(candidates)].name
                async with transport.request(server, url_path, messages.stream_file(path), idle_seconds=60):
                    pass
            if worker in unused_workers:  # Its host cannot record the shard, and no other host is to wait for that.
                await transport.fetch(server, messages.RECORD.get_path(worker, index_id), encode_masks({}))
    finally:
        await transport.close()
