"""Selects the source of a run's rounds, retries reads, and keeps what it returns on one parent chain."""

import asyncio
import contextlib
import logging
import operator
import time
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, NoReturn, TypeVar

from pullpush.concurrency import RETRY_SECONDS, LoopThread, race, start_task
from pullpush.config import Config
from pullpush.errors import ConfigError, UnavailableError
from pullpush.protocol.records import Commit, Record, RoundTimings
from pullpush.protocol.retention import Retention
from pullpush.storage.archive import check_archive_index, check_descent_from_index
from pullpush.storage.data_origin import has_foreign_data
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.failure_file import remove_outdated_failure_file
from pullpush.storage.head import (
    MinorityHeadError,
    UnknownHeadError,
    read_checked_head,
    read_newest_majority_record,
    read_stored_head,
)
from pullpush.storage.record_chain import RecordChain
from pullpush.storage.record_spool import RecordSpool
from pullpush.storage.remote_files import Location, RemoteLocation
from pullpush.storage.remote_store import RemoteStore
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS, ReplicaSource
from pullpush.storage.retention import DeletedRounds, RetainedSource, read_retention
from pullpush.storage.sources import NoIntactCopyError, Source, list_record_batches
from pullpush.storage.store import Store
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class RunReader:
    """Reads from the replicas while they answer, and otherwise from the directories on this machine."""

    def __init__(self, path: Location | Config, timeout_seconds: float) -> None:
        self.remote_store = None
        self.location = str(path.path if isinstance(path, Config) else path)
        """The run's path or URL, for messages."""
        if isinstance(path, RemoteLocation):
            self.remote_store = RemoteStore(path)
            path = self.remote_store.directory
        self.path = path.path if isinstance(path, Config) else path
        self._timeout_seconds = timeout_seconds
        self._transport: Transport | None = None
        self._first_config = path if isinstance(path, Config) else None if path.is_dir() else Config.load(path)
        self._source: Source = DirectorySource(self.stores)
        self._head: Record | None = None
        self._chain = RecordChain()
        self.deleted = DeletedRounds(self._read_retentions)
        self._thread = LoopThread()
        try:
            self._thread.run(self._connect())
        except BaseException:
            self.close()
            raise

    @property
    def config(self) -> Config | None:
        """The newest valid version of the cluster file; None for an archive."""
        return self._transport.config if self._transport else self._first_config

    @property
    def stores(self) -> list[Store]:
        """The archive, or the directories of a one-host run's replicas as its cluster file lists them now."""
        config = self.config
        if config is None:
            return [self.remote_store or Store(self.path)]
        replicas = config.get_servers("replica") if config.is_single_host else []
        return [Store(config.get_data_directory(replica.name)) for replica in replicas]

    @property
    def is_reading_directories(self) -> bool:
        """Whether the last head came from this machine's directories, and not from the replicas."""
        return self._head is not None and isinstance(self._source, DirectorySource)

    def close(self) -> None:
        """Closes the connections."""
        self._thread.close(self._transport.close if self._transport else None)
        self.deleted.close()
        if self.remote_store:
            self.remote_store.close()

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        """Runs `coroutine` once, on the event loop that owns the connections."""
        return self._thread.run(coroutine)

    def get_head(self) -> Record:
        """Like `read_head`, but blocks and retries."""
        return self.run_read(lambda _: self.read_head(), refresh=False)

    def get_records(self, first: int, last: int | None) -> list[Record]:
        """Like `read_records`, but blocks and retries. A `last` of None is the head."""
        last_round = self.resolve_round(last)
        return self.run_read(lambda source: self.read_records(source, max(first, 0), last_round))

    def get_timings(self) -> list[RoundTimings]:
        """Returns the timings that the current source has, in round order and without duplicates."""

        async def read_timings(_: Source) -> list[RoundTimings]:
            if isinstance(self._source, ReplicaSource):
                return await self._source.read_timings()
            return [timings for store in self.stores for timings in store.read_timings()]

        if self._head and self._head.generation:
            self.get_records(0, 0)  # Completes the parent chain, which excludes the rounds that `resume` discarded.
        timings_by_round = {
            timings.round: timings
            for timings in self.run_read(read_timings)
            if not (timings.attempt and self._chain.has_other_attempt(timings.round, timings.attempt))
        }
        return [timings_by_round[round_number] for round_number in sorted(timings_by_round)]

    async def read_records(self, source: Source, first: int, last: int) -> list[Record]:
        """Returns rounds `first` to `last`. Raises IntegrityError unless they connect with the records read before."""
        records = await source.read_records(first, last)
        await self._chain.accept_records(source, records)
        return records

    async def _read_retentions(self) -> list[Retention]:
        if isinstance(self._source, ReplicaSource):
            return [status.retention for status in (await self.replicas.read_view()).valid.values()]
        return list(map(read_retention, self.stores))

    async def _connect(self) -> None:
        if config := self.config:
            if not (path := config.credentials_directory / OPERATOR.file_name).exists():
                raise ConfigError(f"{path} is missing; use the cluster file that `pullpush init` wrote, not a bundle's")
            self._transport = Transport(config, OPERATOR)
            self.replicas = ReplicaSource(self._transport)
            start_task(self._transport.follow_config(is_reader=True))
        elif self.stores[0].find_last_round() < 0:
            raise ConfigError(f"{self.location} holds no committed round; give a cluster file or an archive")

    def get_transport(self) -> Transport:
        """Returns the transport. Raises UnavailableError for an archive."""
        if self._transport is None:
            raise UnavailableError(f"{self.location} is an archive, which has no servers")
        return self._transport

    def run_read(self, read: Callable[[Source], Coroutine[Any, Any, _Result]], *, refresh: bool = True) -> _Result:
        """Retries `read` until the timeout. With `refresh`, selects the head and the source again before each retry."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            source = RetainedSource(self._source, self.deleted)
            try:
                if refresh and isinstance(self._source, ReplicaSource):
                    return self._thread.run(race(read(source), self._detect_outage(deadline)))
                return self._thread.run(read(source))
            except UnavailableError as error:
                if isinstance(error, NoIntactCopyError) or time.monotonic() > deadline or not self.config:
                    raise
            time.sleep(RETRY_SECONDS)
            if refresh:
                with contextlib.suppress(UnavailableError):
                    self._thread.run(self.read_last_committed(None))

    async def _detect_outage(self, deadline: float) -> NoReturn:
        """Raises UnavailableError once no replica answers after `deadline`. A long download does not time out."""
        while True:
            await asyncio.sleep(max(deadline - time.monotonic() - STATUS_TIMEOUT_SECONDS, STATUS_TIMEOUT_SECONDS))
            if not (await self.replicas.read_view(is_enough=lambda view: bool(view.statuses))).statuses:
                raise UnavailableError(
                    f"no replica answers, and timeout_seconds = {self._timeout_seconds:g} has passed"
                )

    def find_last_committed(self) -> tuple[Record, UnknownHeadError | None]:
        """Like `read_last_committed`, but blocks and retries."""
        return self.run_read(lambda _: self.read_last_committed(None), refresh=False)

    def find_last_committed_round(self) -> int:
        """Returns the round of `find_last_committed`, and logs a warning if there may be later ones."""
        record, head_error = self.find_last_committed()
        if head_error:
            _logger.warning("Any rounds after %d are left out: %s", record.round, head_error)
        return record.round

    def get_committed_records(self, first: int = 0) -> list[Record]:
        """Returns the records from `first` to `find_last_committed_round`."""
        return self.get_records(first, self.find_last_committed_round())

    def iterate_records(self, first: int, last: int) -> Iterator[Record]:
        """Like `get_records`, but holds one batch at a time. A record's size grows with the worker count."""
        for bounds in list_record_batches(max(first, 0), last):
            yield from self.get_records(*bounds)

    def spool_records(self, last: int, earlier: RecordSpool | None = None) -> RecordSpool:
        """Returns the records up to `last`, after the `earlier` ones from round 0.

        The newest are read first, since the parent chain grows from the head.
        """
        earlier = earlier or RecordSpool()
        batches = reversed(list_record_batches(len(earlier), last))
        return earlier.add_records(record for bounds in batches for record in self.get_records(*bounds))

    def get_commits(self, last: int) -> list[Commit]:
        """Returns the commits of rounds 0 to `last`."""
        for round_number in last, 0:  # Each extends the parent chain to that round.
            self.get_records(round_number, round_number)
        return self._chain.list_commits(last)

    async def read_head(self) -> Record:
        """Returns the head. Raises UnknownHeadError if only the directories or one host of an unfinished run answer."""
        record, head_error = await self.read_last_committed(None)
        if head_error:
            raise head_error
        return record

    async def read_last_committed(self, awaited_round: int | None) -> tuple[Record, UnknownHeadError | None]:
        """Returns the newest record that is certainly committed and, if it may not be the head, the reason.

        Makes the record's source the current one. `awaited_round` is as in `read_live_head`.
        """
        config = self.config
        record, head_error = await read_checked_head(self.replicas, awaited_round, config) if config else (None, None)
        source: Source
        if record:
            source = self.replicas
            if not self._head or record.round >= self._head.round:
                self.replicas.head = record
        else:
            record, source, head_error = await asyncio.to_thread(self._read_directories)
        await self._chain.accept_head(source, record)
        if config := self.config:
            remove_outdated_failure_file(config.path.parent, record.round)
        self._head = record
        self._source = source
        return record, head_error

    def _read_directories(self) -> tuple[Record, DirectorySource, UnknownHeadError | None]:
        """Returns the directories' last record, its source, and an error if the run may have later rounds elsewhere."""
        if not (config := self.config):
            check_archive_index(self.stores[0])
            return *read_stored_head(self.stores, is_archive=True), None
        directory = config.resolve_path(config.run.data_directory)
        if self.stores and has_foreign_data(config):
            raise UnavailableError(
                f"no replica answers, and {directory} holds a run with another run.id; give each run its own "
                "run.data_directory"
            )
        try:
            record, source = read_stored_head(self.stores, is_archive=False)
        except MinorityHeadError as error:
            return *read_newest_majority_record(self.stores), error
        problem = (
            f"no replica answers, and {directory} ends at round {record.round}, which is not final, so the run may "
            f"have later rounds elsewhere; start the servers, or name a round, as with `export --round {record.round}`"
        )
        return record, source, None if record.commit.is_final else UnknownHeadError(problem)

    def resolve_round(self, round_number: int | None) -> int:
        """Returns `round_number`, or the head's for None. Raises ConfigError if it is not committed."""
        if round_number is None:
            return self.get_head().round
        if self._head and round_number <= self._head.round:
            last_round = self._head.round
        elif self.config:
            record, head_error = self.find_last_committed()
            last_round = record.round
            if head_error and round_number > last_round:
                raise head_error
        else:  # The intact rounds of a damaged or incomplete archive stay readable by number.
            last_round = self.stores[0].find_last_round()
            check_descent_from_index(self.stores[0], min(round_number, last_round))
        if not 0 <= round_number <= last_round:
            raise ConfigError(f"round {round_number} is not committed; the rounds are 0 to {last_round}")
        return operator.index(round_number)
