"""The list of one worker's samples: an SQLite file that the operator writes and an aggregator serves."""

import contextlib
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec import Struct

from pullpush.errors import IntegrityError

MAX_BATCH_BYTES = 2 * 2**20
"""A larger sample is a batch of its own."""
MAX_BATCH_SAMPLES = 2048
MAX_SAMPLE_BYTES = 64 * 2**20

Masks = dict[int, int]
"""A set of samples, as a mask per batch number. Bit i of a mask stands for the batch's sample i. No mask is 0."""


class Sample(Struct, frozen=True, array_like=True, gc=False):
    """One file. `name` is its path under its host's source directory, and starts with its class directory."""

    name: bytes
    size: int
    digest: bytes


class Batch(Struct, frozen=True, array_like=True):
    """The samples that one request moves from `host`, which is in `site`."""

    host: str
    site: str
    samples: list[Sample]

    def select_samples(self, mask: int) -> dict[int, Sample]:
        """Returns the samples of `mask`, by their index in this batch."""
        return {index: sample for index, sample in enumerate(self.samples) if mask >> index & 1}


class ShardHeader(Struct, frozen=True, kw_only=True):
    """The metadata of a `ShardIndex`."""

    nonce: str
    """Differs with each `pullpush index`, so that no record or request of an earlier index applies."""
    site_worker_count: int
    """The number of workers that share this worker's site links."""
    sample_count: int
    max_missing_count: int
    class_names: list[bytes]


def group_batches(host: str, site: str, samples: Iterable[Sample]) -> Iterator[Batch]:
    """Splits one host's `samples` at MAX_BATCH_BYTES and MAX_BATCH_SAMPLES."""
    batch, byte_count = Batch(host, site, []), 0
    for sample in samples:
        if batch.samples and (byte_count + sample.size > MAX_BATCH_BYTES or len(batch.samples) == MAX_BATCH_SAMPLES):
            yield batch
            batch, byte_count = Batch(host, site, []), 0
        batch.samples.append(sample)
        byte_count += sample.size
    yield batch


def write_shard_index(path: Path, header: ShardHeader, batches: Iterable[Batch]) -> None:
    """Creates the file `path`, which must not exist."""
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.executescript(
            "PRAGMA synchronous = OFF; CREATE TABLE header (content);"
            "CREATE TABLE batches (number INTEGER PRIMARY KEY, content)"
        )
        database.execute("INSERT INTO header VALUES (?)", [msgspec.msgpack.encode(header)])
        database.executemany("INSERT INTO batches VALUES (?, ?)", enumerate(map(msgspec.msgpack.encode, batches)))


def compute_index_id(path: Path) -> str:
    """Returns the hash by which requests name the shard index at `path`."""
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(2**20):
            hasher.update(chunk)
    return hasher.hexdigest()


class ShardIndex:
    """Reads a shard index, from any thread. Raises IntegrityError unless its hash is `index_id`."""

    def __init__(self, path: Path, index_id: str) -> None:
        if compute_index_id(path) != index_id:
            raise IntegrityError(f"the shard index {path} does not match its hash; run `pullpush index` again")
        self.id = index_id
        self.path = path
        self._database = sqlite3.connect(path, check_same_thread=False, cached_statements=0)
        self._database.execute("PRAGMA cache_size = 16")
        (content,) = self._database.execute("SELECT content FROM header").fetchone()
        self.header = msgspec.msgpack.decode(content, type=ShardHeader)
        self.batch_count: int = self._database.execute("SELECT count(*) FROM batches").fetchone()[0]

    def read_batch(self, number: int) -> Batch:
        """Returns the batch `number`, which must be below `batch_count`."""
        (content,) = self._database.execute("SELECT content FROM batches WHERE number = ?", [number]).fetchone()
        return msgspec.msgpack.decode(content, type=Batch)


def count_samples(masks: Masks) -> int:
    """Returns the size of the set `masks`."""
    return sum(mask.bit_count() for mask in masks.values())


def encode_mask(mask: int) -> bytes:
    """Returns `mask` as bytes, since MessagePack integers have only 64 bits. `int.from_bytes` is the inverse."""
    return mask.to_bytes((mask.bit_length() + 7) // 8)


def encode_masks(masks: Masks | None) -> bytes:
    """Returns `masks` as MessagePack."""
    return msgspec.msgpack.encode(masks and {number: encode_mask(mask) for number, mask in masks.items()})


def decode_masks(content: bytes | memoryview) -> Masks | None:
    """Reverses `encode_masks`."""
    masks: dict[int, bytes] | None = msgspec.msgpack.decode(content, type=dict[int, bytes] | None)
    return None if masks is None else {number: int.from_bytes(mask) for number, mask in masks.items() if any(mask)}
