"""Reads a run: its head, any round's model and the stream of commits."""

import asyncio
import contextlib
import itertools
import operator
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError, RefusedError, RunFailedError, UnavailableError
from pullpush.protocol.concurrency import RETRY_SECONDS, LoopThread, gather_all, start_task
from pullpush.protocol.credentials import OPERATOR
from pullpush.protocol.failure_file import read_failure_file
from pullpush.protocol.head import read_live_head, read_stored_head
from pullpush.protocol.layout import Array
from pullpush.protocol.messages import ReplicaStatus, RunStatus
from pullpush.protocol.model_file import save_model
from pullpush.protocol.records import Manifest, Record, RoundTimings
from pullpush.protocol.sources import (
    RECORD_BATCH_SIZE,
    STATUS_TIMEOUT_SECONDS,
    DirectorySource,
    ReplicaSource,
    Source,
    check_parent,
)
from pullpush.protocol.store import Store
from pullpush.protocol.transport import Transport

if TYPE_CHECKING:
    from pullpush.protocol.model_state import ModelState

_FAILURE_POLL_SECONDS = 2.0

_Result = TypeVar("_Result")


class Client:
    """A blocking reader of a live run (give its cluster file) or of an archive (give its directory).

    A run on one host whose replicas are all stopped is read from their directories. A read that cannot be answered
    correctly within `timeout_seconds` raises UnavailableError. Use a client from one thread at a time.
    """

    def __init__(self, path: str | PathLike[str], *, timeout_seconds: float = 30) -> None:
        self._path, self._timeout_seconds = Path(path), timeout_seconds
        self._transport: Transport | None = None
        self._first_config = None if self._path.is_dir() else Config.load(path)
        directories = [self._path]
        if self.config:
            replicas = self.config.get_servers("replica") if self.config.is_single_host else []
            directories = [self.config.get_data_directory(replica.name) for replica in replicas]
        self._stores = [Store(directory) for directory in directories]
        self._source: Source = DirectorySource(self._stores)
        self._head: Record | None = None
        self._state: ModelState | None = None
        self._state_round: int | None = None
        self._thread = LoopThread()
        try:
            self._thread.run(self._connect())
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def config(self) -> Config | None:
        """The newest valid version of the cluster file; None for an archive."""
        return self._transport.config if self._transport else self._first_config

    def close(self) -> None:
        """Closes the connections."""
        self._thread.close(self._transport.close if self._transport else None)

    def get_head(self) -> Record:
        """Returns the newest committed round. It is never older than one that any reader or worker has seen."""
        return self._retry(lambda: self._read_head(None), refresh=False)

    def get_manifest(self) -> Manifest:
        """Returns what round 0 fixed: the tensors and the settings."""
        return self._get_state().slicing.manifest

    def get_records(self, first: int = 0, last: int | None = None) -> list[Record]:
        """Returns the records of rounds `first` to `last`, by default the head."""
        stop = self._resolve_round(last)
        return self._retry(lambda: self._source.read_records(max(first, 0), stop))

    def get_model(self, round_number: int | None = None) -> dict[str, Array]:
        """Returns a round's tensors, checked against its model hash. The default is the head."""
        self._load_round(round_number)
        return {name: array.copy() for name, array in self._get_state().get_tensors().items()}

    def export(self, path: str | PathLike[str], round_number: int | None = None) -> Record:
        """Writes a round's model as a safetensors file and returns its record."""
        record, state = self._load_round(round_number), self._get_state()
        metadata = {"pullpush.round": str(record.round), "pullpush.model_hash": record.commit.model_hash}
        save_model(path, state.get_tensors(), state.slicing.layout.specs, metadata)
        return record

    def follow_commits(self, first: int = 0) -> Iterator[Record]:
        """Yields every record from round `first` on, in order. Waits through outages; ends after the final round.

        If the run has failed, raises RunFailedError after its last record.
        """
        first, failure, checked_at = max(operator.index(first), 0), None, time.monotonic()
        while True:
            with contextlib.suppress(UnavailableError):
                head = self._thread.run(self._read_head(first))
                if first <= head.round:
                    records = self.get_records(first, min(head.round, first + RECORD_BATCH_SIZE))
                    first += len(records)
                    yield from records
                    failure, checked_at = None, time.monotonic()
                    continue
                if head.commit.is_final or not self.config:
                    return
            if failure:  # Only now, because a round may have committed just before the failure.
                raise RunFailedError(f"the run failed: {failure}")
            if time.monotonic() > checked_at + _FAILURE_POLL_SECONDS:
                failure, checked_at = self.get_failure(), time.monotonic()
            time.sleep(RETRY_SECONDS)

    def verify(self) -> Iterator[Record]:
        """Replays the whole run and yields each record once it is checked. Raises IntegrityError at the first defect.

        Checks the hash chain, the quorum, and that the stored aggregates and snapshots reproduce every model hash.
        """
        from pullpush.protocol.model_state import ModelState

        slicing, records = self._get_state().slicing, self.get_records()
        state, commits = ModelState(slicing), [record.commit for record in records]
        aggregates: AsyncIterator[list[Bytes]] | None = None

        async def read_round() -> tuple[list[Bytes], list[Bytes]]:
            """Returns the aggregate and the snapshot of `commit`. After a failure, the read-ahead starts again."""
            nonlocal aggregates
            indices = slicing.list_stored_parts(commit.round)
            parts = await gather_all(self._source.read_snapshot_part(commit, index) for index in indices)
            current, aggregates = aggregates or self._source.iterate_aggregates(slicing, commits[commit.round :]), None
            payloads, aggregates = await anext(current), current
            return payloads, parts

        self._retry(lambda: self._source.load_snapshot(state, commits[0]))
        yield records[0]
        for record, (parent, commit) in zip(records[1:], itertools.pairwise(commits), strict=True):
            if len(set(record.contributors)) < record.quorum:
                raise IntegrityError(f"round {record.round} has fewer contributors than its quorum of {record.quorum}")
            check_parent(parent, commit)
            payloads, parts = self._retry(read_round)
            state.apply_aggregate(payloads, commit.outer_rate, commit.outer_momentum)
            state.check_hash(commit)
            for index, part in enumerate(parts):
                if not np.array_equal(part, np.concatenate(state.get_snapshot_part(commit.round, index))):
                    raise IntegrityError(
                        f"part {index} of the snapshot of round {commit.round} differs from the replay"
                    )
            yield record

    def archive(self, directory: str | PathLike[str]) -> Record:
        """Copies the run to `directory`, or extends an earlier copy there, and returns the last record copied."""
        store, slicing, records = Store(Path(directory)), self._get_state().slicing, self.get_records()
        store.create()
        last = store.find_last_round()
        if last >= len(records) or (last >= 0 and store.read_record(last) != records[last]):
            raise ConfigError(f"{directory} already holds another run; choose an empty directory")
        for record in records[last + 1 :]:
            self._retry(lambda: self._source.copy_round(slicing, record, store))  # noqa: B023 - called at once
        stored_rounds = {timings.round for timings in store.read_timings()}
        for timings in self.get_timings():
            if timings.round not in stored_rounds:
                store.append_timings(timings)
        return records[-1]

    def get_timings(self) -> list[RoundTimings]:
        """Returns the timings of the rounds that have them, in order."""
        self.get_head()
        if isinstance(self._source, ReplicaSource):
            found = self._thread.run(self._source.read_timings())
        else:
            found = [timings for store in self._stores for timings in store.read_timings()]
        return [timings for _, timings in sorted({timings.round: timings for timings in found}.items())]

    def get_status(self) -> RunStatus:
        """Returns the leader's view. Raises UnavailableError at once if no coordinator leads."""
        return self._thread.run(self._call_leader("/status", None, RunStatus))

    def get_failure(self) -> str | None:
        """Returns why the run has failed, if it has: from the leader, or without one from the launcher's record."""
        with contextlib.suppress(UnavailableError):
            status = self.get_status()
            return status.reason if status.state == "failed" else None
        return read_failure_file(self.config.path.parent) if self.config else None

    def get_replica_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Returns each replica's status, or None for one that does not answer."""
        self._get_transport()
        return self._thread.run(self._replicas.read_statuses())

    def revoke(self, *worker_indices: int) -> None:
        """Refuses workers for the rest of the run.

        Raises ConfigError, and revokes none, if an index is unknown or fewer workers than the quorum would remain.
        """
        indices = list(map(operator.index, worker_indices))
        try:
            self._retry(lambda: self._call_leader("/revoke", indices, bool), refresh=False)
        except RefusedError as error:
            raise ConfigError(error.detail) from None

    async def _connect(self) -> None:
        if config := self.config:
            if not (path := config.credentials_directory / OPERATOR.file_name).exists():
                raise ConfigError(f"{path} is missing; use the cluster file that `pullpush init` wrote, not a bundle's")
            self._transport = Transport(config, OPERATOR)
            self._replicas = ReplicaSource(self._transport)
            start_task(self._transport.follow_config())
        elif self._stores[0].find_last_round() < 0:
            raise ConfigError(f"{self._path} holds no committed round; give a cluster file or an archive")

    def _get_transport(self) -> Transport:
        if self._transport is None:
            raise UnavailableError(f"{self._path} is an archive, which has no servers")
        return self._transport

    def _retry(self, read: Callable[[], Coroutine[Any, Any, _Result]], *, refresh: bool = True) -> _Result:
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                return self._thread.run(read())
            except UnavailableError:
                if time.monotonic() > deadline or not self.config:
                    raise
            time.sleep(RETRY_SECONDS)
            if refresh:
                with contextlib.suppress(UnavailableError):
                    self._thread.run(self._read_head(None))

    async def _read_head(self, awaited_round: int | None) -> Record:
        head = (
            await read_live_head(self._replicas, self.config.replica_majority, awaited_round) if self.config else None
        )
        source: Source
        if head:
            source = self._replicas
        else:
            head, source = await asyncio.to_thread(read_stored_head, self._stores)
        if self._head and head.round < self._head.round:
            raise UnavailableError(
                f"the replicas have round {head.round}, but round {self._head.round} was read before"
            )
        self._head, self._source = head, source
        if self._transport:
            self._replicas.head = head
        return head

    def _resolve_round(self, round_number: int | None) -> int:
        if round_number is None:
            return self.get_head().round
        head = self._head if self._head and round_number <= self._head.round else self.get_head()
        if not 0 <= round_number <= head.round:
            raise ConfigError(f"round {round_number} is not committed; the rounds are 0 to {head.round}")
        return operator.index(round_number)

    def _get_state(self) -> "ModelState":
        # Imported here because it loads Numba, which reading records does not need.
        from pullpush.protocol.model_state import ModelState, Slicing

        if self._state is None:
            manifest = self.get_records(0, 0)[0].manifest
            assert manifest is not None
            self._state = ModelState(Slicing(manifest))
        return self._state

    def _load_round(self, round_number: int | None) -> Record:
        target, state = self._resolve_round(round_number), self._get_state()

        async def load() -> Record:
            current, self._state_round = self._state_round, None
            if current is None or not state.slicing.get_snapshot_round(target) - 1 <= current <= target:
                current = await self._source.load_newest_snapshot(state, target)
            records = await self._source.read_records(current, target)
            await self._source.replay_commits(state, [record.commit for record in records[1:]])
            state.check_hash(records[-1].commit)
            self._state_round = target
            return records[-1]

        return self._retry(load)

    async def _call_leader(self, path: str, message: object, reply_type: type[_Result]) -> _Result:
        transport, causes = self._get_transport(), []
        tasks = [
            start_task(transport.call(server.name, path, message, reply_type, idle_seconds=STATUS_TIMEOUT_SECONDS))
            for server in transport.config.get_servers("coordinator")
        ]
        for finished in asyncio.as_completed(tasks):
            try:
                return await finished
            except UnavailableError as error:
                causes.append(str(error))
        raise UnavailableError(f"no coordinator leads the run ({'; '.join(sorted(causes))})")
