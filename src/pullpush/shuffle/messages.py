"""The aggregators' routes for a shuffle, and their messages. docs/shuffle.md has the purpose."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np
from msgspec import Struct

from pullpush.algorithm.kernels import Bytes
from pullpush.protocol.routes import MessageRoute, Route
from pullpush.shuffle.shard_index import Sample
from pullpush.transport.streams import CHUNK_SIZE, Stream

ORDER_TIMEOUT_SECONDS = 60.0
"""How long a host has to deliver a batch."""
MAX_FETCH_COUNT = 4
"""The most batches in flight to one worker. The worker's aggregator holds each batch in memory."""
SOURCE_ARGUMENT = "source"


class Order(Struct, frozen=True, tag=True):
    """Asks a host for the contents of `samples`, as a MessagePack array with nil for each unreadable sample."""

    token: str
    samples: list[Sample]


class Inventory(Struct, frozen=True, tag=True):
    """The shard indices that one aggregator stores."""

    index_ids: dict[int, str]
    """The id of each worker's shard index."""
    finished_workers: set[int]
    """The workers that have a record, and have fetched nothing since their host submitted the record."""


_OPERATOR = ("operator",)
_READERS = ("worker", "auditor", "operator")

CLEAR = MessageRoute[None, bool]("shuffle-clear", _OPERATOR)
SUBSCRIBE = Route("shuffle-subscribe", _READERS)
"""A WebSocket of `Inventory` messages and, with the argument SOURCE_ARGUMENT, of `Order` messages."""
DELIVER = Route("shuffle-deliver", ("worker",))
"""The argument is `Order.token`."""

# The first two arguments of the following routes are the worker and the id of its shard index.
STORE_INDEX = Route("shuffle-store-index", _OPERATOR)
INDEX = Route("shuffle-index", _READERS)
FETCH = Route("shuffle-fetch", ("worker",))
"""The third argument is the batch's number, and the body is the mask of the requested samples."""
RECORD = Route("shuffle-record", _READERS)
"""The body has the masks of the samples that the shard lacks, or nil to only read. The reply is the stored record."""


def stream_file(path: Path) -> Stream:
    """Returns a body with the content of `path`."""

    async def read_chunks() -> AsyncIterator[Bytes]:
        with path.open("rb") as file:
            while chunk := await asyncio.to_thread(file.read, CHUNK_SIZE):
                yield np.frombuffer(chunk, np.uint8)

    return Stream(path.stat().st_size, read_chunks())
