"""A sequence of records that keeps only their commits in memory. A record's size grows with the worker count."""

import tempfile
import threading
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, overload

import msgspec

from pullpush.protocol.records import AttemptId, Commit, Record

MAX_MEMORY_BYTES = 32 * 2**20
"""A larger spool moves to a temporary file."""
_DECODER = msgspec.msgpack.Decoder(Record)


class _Entry(NamedTuple):
    commit: Commit
    offset: int
    size: int


class _SpoolFile:
    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115 - closed by the finalizer
        weakref.finalize(self, self._file.close)
        self._lock = threading.Lock()
        self._entries: dict[AttemptId, _Entry] = {}

    def write_record(self, record: Record) -> _Entry:
        """Writes each record once, however often a failed pass of `archive` adds it again."""
        with self._lock:
            if record.commit.id not in self._entries:
                offset, size = self._file.seek(0, 2), self._file.write(msgspec.msgpack.encode(record))
                self._entries[record.commit.id] = _Entry(record.commit, offset, size)
            return self._entries[record.commit.id]

    def read_record(self, entry: _Entry) -> Record:
        with self._lock:
            self._file.seek(entry.offset)
            return _DECODER.decode(self._file.read(entry.size))


class RecordSpool(Sequence[Record]):
    """Immutable. Each access decodes a record again, and a slice shares the file."""

    def __init__(self, file: _SpoolFile | None = None, entries: Sequence[_Entry] = ()) -> None:
        self._file = file or _SpoolFile()
        self._entries = entries

    @property
    def commits(self) -> list[Commit]:
        """The records' commits, which need no read."""
        return [entry.commit for entry in self._entries]

    def add_records(self, records: Iterable[Record]) -> "RecordSpool":
        """Returns a spool that also has `records`, ordered by round."""
        entries = *self._entries, *map(self._file.write_record, records)
        return RecordSpool(self._file, sorted(entries, key=lambda entry: entry.commit.round))

    def __len__(self) -> int:
        return len(self._entries)

    def __iter__(self) -> Iterator[Record]:
        return map(self._file.read_record, self._entries)

    @overload
    def __getitem__(self, index: int) -> Record: ...

    @overload
    def __getitem__(self, index: slice) -> "RecordSpool": ...

    def __getitem__(self, index: int | slice) -> "Record | RecordSpool":
        if isinstance(index, slice):
            return RecordSpool(self._file, self._entries[index])
        return self._file.read_record(self._entries[index])
