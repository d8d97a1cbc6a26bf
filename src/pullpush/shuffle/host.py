"""`pullpush shuffle` on one machine: as a worker host that exchanges samples, or from the operator's copy."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Collection
from pathlib import Path

from rich.progress import Progress

from pullpush.concurrency import gather_all, race, start_task
from pullpush.config import Config
from pullpush.shuffle.links import AggregatorLinks
from pullpush.shuffle.receiver import ShardReceiver, ShardResult, ShuffleOptions
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity


@contextlib.asynccontextmanager
async def _open_links(
    config: Config, identity: Identity, source_directory: Path | None, progress: Progress
) -> AsyncIterator[AggregatorLinks]:
    def print_line(message: str) -> None:
        progress.console.print(message, soft_wrap=True)

    transport = Transport(config, identity)
    links = AggregatorLinks(transport, os.fsencode(source_directory) if source_directory else None, print_line)
    task = start_task(links.run())
    try:
        yield links
    finally:
        task.cancel()
        await asyncio.wait([task])
        await transport.close()


async def exchange_samples(
    config: Config,
    identity: Identity,
    workers: Collection[int],
    source_directory: Path,
    options: ShuffleOptions,
    progress: Progress,
) -> list[ShardResult]:
    """Receives the shards of `workers`, and serves `source_directory` until all other workers have their shards."""
    async with _open_links(config, identity, source_directory, progress) as links:
        receivers = [ShardReceiver(worker, links, options, progress) for worker in workers]
        results = await gather_all(receiver.receive_shard(may_record=True) for receiver in receivers)

        def list_unfinished() -> list[int]:
            return [worker for worker in links.list_unfinished_workers() if worker not in workers]

        async def wait_for_peers() -> None:
            task = progress.add_task("Workers that have finished", total=config.worker_count)
            while unfinished := list_unfinished():
                progress.update(task, completed=config.worker_count - len(unfinished))
                await asyncio.sleep(0.1)
            progress.remove_task(task)

        if list_unfinished() and (errors := [result for result in results if isinstance(result, Exception)]):
            links.log(f"{errors[0]}. This host still serves its samples")
        received_at = max(receiver.received_at for receiver in receivers)
        await race(wait_for_peers(), options.wait_for_timeout(lambda: max(received_at, links.delivered_at)))
        if unfinished := list_unfinished():
            links.log(f"{len(unfinished)} other workers have not finished, such as {unfinished[:20]}")
        return results


async def copy_shards(
    config: Config,
    identity: Identity,
    workers: Collection[int],
    options: ShuffleOptions,
    progress: Progress,
    *,
    may_record: bool,
) -> list[ShardResult]:
    """Builds the recorded shards of `workers` from the operator's copy, one at a time."""
    async with _open_links(config, identity, None, progress) as links:
        results = []
        for worker in workers:
            for task in progress.task_ids:
                progress.remove_task(task)
            receiver = ShardReceiver(worker, links, options, progress)
            results.append(await receiver.receive_shard(may_record=may_record))
            if not receiver.received_at:  # Each further worker would wait for the same timeout.
                break
        return results
