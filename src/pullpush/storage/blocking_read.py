"""The interface through which synchronous code reads from a source."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Iterator, Sequence
from functools import partial
from typing import Any, Protocol, TypeVar

from pullpush.concurrency import start_task
from pullpush.storage.sources import Source

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class ReadRunner(Protocol):
    """Runs a read to completion. A retry may get another source, for example after the replicas have stopped."""

    def __call__(self, read: Callable[[Source], Coroutine[Any, Any, _Result]], /) -> _Result:
        """Returns the result of `read`, or raises its last error."""


def iterate_reads(
    run_read: ReadRunner,
    read: Callable[[Source, _Item], Coroutine[Any, Any, _Result]],
    items: Sequence[_Item],
    window: int,
) -> Iterator[_Result]:
    """Yields `read` of each item in order, with up to `window` of them running. A failure restarts those."""
    pending: deque[asyncio.Task[_Result]] = deque()

    async def read_item(index: int, source: Source) -> _Result:
        pending.extend(start_task(read(source, item)) for item in items[index + len(pending) : index + window])
        try:
            return await pending.popleft()
        except BaseException:
            while pending:
                pending.pop().cancel()
            raise

    for index in range(len(items)):
        yield run_read(partial(read_item, index))
