"""Reads a run: its head, any round's model and the stream of commits."""

import contextlib
import operator
import time
from collections.abc import Callable, Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import Self

from pullpush.client.archiver import Archiver, retry_through_outages
from pullpush.client.model_loader import ModelLoader
from pullpush.client.operations import call_leader, resume_replicas
from pullpush.client.reader import RunReader
from pullpush.concurrency import RETRY_SECONDS
from pullpush.config import Config
from pullpush.errors import ConfigError, RefusedError, RunFailedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.layout import Array
from pullpush.protocol.messages import ReplicaStatus, RunStatus, StoredEvaluations
from pullpush.protocol.records import Manifest, Record, RoundTimings
from pullpush.storage.archive import INDEX_FILE_NAME, check_unindexed_archive
from pullpush.storage.export import check_export_path, is_path_unused, write_average, write_export
from pullpush.storage.failure_file import read_failure_file
from pullpush.storage.model_average import ModelAverage, compute_round_weights
from pullpush.storage.sources import RECORD_BATCH_SIZE
from pullpush.storage.url_store import check_durable_location, open_store
from pullpush.transport.credentials import record_revocations

_FAILURE_POLL_SECONDS = 2.0


class Client:
    """A blocking reader of a live run (give its cluster file) or of an archive (give its directory or URL).

    A run on one host whose replicas are all stopped is read from their directories. A read that cannot be answered
    correctly within `timeout_seconds` raises UnavailableError. A record that no parent chain connects with those
    that this client has read before raises IntegrityError. Use a client from one thread at a time.
    """

    def __init__(self, path: str | PathLike[str], *, timeout_seconds: float = 30) -> None:
        self._reader = RunReader(path, timeout_seconds)
        self._models = ModelLoader(self._reader)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def config(self) -> Config | None:
        """The newest valid version of the cluster file; None for an archive."""
        return self._reader.config

    def close(self) -> None:
        """Closes the connections."""
        self._reader.close()

    def get_head(self) -> Record:
        """Returns the newest committed round. It is never older than one that any reader or worker has seen."""
        return self._reader.get_head()

    def get_manifest(self) -> Manifest:
        """Returns what round 0 fixed: the tensors and the settings."""
        manifest = self.get_records(0, 0)[0].manifest
        assert manifest is not None
        return manifest

    def get_records(self, first: int = 0, last: int | None = None) -> list[Record]:
        """Returns the records of rounds `first` to `last`, by default the head."""
        return self._reader.get_records(first, last)

    def get_model(self, round_number: int | None = None) -> dict[str, Array]:
        """Returns a round's tensors, checked against its model hash. The default is the head."""
        self._models.load_round(round_number)
        return {name: array.copy() for name, array in self._models.get_state().get_tensors().items()}

    def export(self, path: str | PathLike[str], round_number: int | None = None, *, overwrite: bool = False) -> Record:
        """Writes a round's model as a safetensors file and returns its record.

        Without `overwrite`, raises ConfigError if `path` holds anything but this run's export of this or a prior round.
        """
        record = self._models.load_round(round_number)
        if not overwrite:
            check_export_path(Path(path), record.round, lambda number: self.get_records(number, number)[0])
        write_export(Path(path), self._models.get_state(), record)
        return record

    def export_average(
        self,
        path: str | PathLike[str],
        round_number: int | None = None,
        *,
        round_count: int | None = None,
        decay: float | None = None,
        overwrite: bool = False,
    ) -> range:
        """Writes the average of the last `round_count` models up to a round, and returns the rounds that it covers.

        With `decay`, each model has that part of its successor's weight. Floating-point buffers are averaged too; other
        buffers are the last round's. Without `overwrite`, raises ConfigError if `path` holds anything.
        """
        if not overwrite and not is_path_unused(Path(path)):
            raise ConfigError(f"{path} exists, so it is not replaced by an average; move it, or choose another path")
        weights = compute_round_weights(self._reader.resolve_round(round_number), round_count, decay)
        rounds = range(min(weights), max(weights) + 1)
        layout = self._models.slicing.layout
        state = self._models.get_state()
        average = ModelAverage(layout)
        for number, weight in weights.items():
            record = self._models.load_round(number)
            average.add_model(state.views, weight)
        description = f"rounds {rounds[0]} to {rounds[-1]}, decay {decay or 1}, last model {record.commit.model_hash}"
        write_average(Path(path), average.get_tensors(state.get_tensors()), layout.specs, description)
        return rounds

    def follow_commits(self, first: int = 0) -> Iterator[Record]:
        """Yields every record from round `first` on, in order. Waits through outages; ends after the final round.

        If the run has failed, raises RunFailedError after its last record.
        """
        for records in self._follow_batches(max(operator.index(first), 0)):
            yield from records

    def _follow_batches(self, first: int) -> Iterator[list[Record]]:
        failure = None
        checked_at = time.monotonic()
        while True:
            with contextlib.suppress(UnavailableError):
                head = self._reader.run_coroutine(self._reader.read_head(first))
                if first <= head.round:
                    records = self.get_records(first, min(head.round, first + RECORD_BATCH_SIZE))
                    first += len(records)
                    yield records
                    failure = None
                    checked_at = time.monotonic()
                    continue
                if head.commit.is_final or not self.config:
                    return
            if failure:  # Only now, because a round may have committed just before the failure.
                raise RunFailedError(f"the run failed: {failure}")
            if time.monotonic() > checked_at + _FAILURE_POLL_SECONDS:
                failure = self.get_failure()
                checked_at = time.monotonic()
            time.sleep(RETRY_SECONDS)

    def verify(self) -> Iterator[Record]:
        """Replays the whole run and yields each record once it is checked. Raises IntegrityError at the first defect.

        Checks the hash chain, the quorum, that the stored aggregates and snapshots reproduce every model hash, and
        that an archive was copied completely. The replay starts after any rounds that the replicas have deleted.
        """
        from pullpush.storage.verification import verify_rounds

        records = self.get_records()
        first_round = self._reader.get_retention().first.round
        yield from verify_rounds(self._reader.run_read, self._models.slicing, records[first_round:])
        if archive := self._reader.archive:
            check_unindexed_archive(archive, records[-1])

    def archive(
        self,
        directory: str | PathLike[str],
        *,
        follow: bool = False,
        keep_rounds: int | None = None,
        wait_for_evaluations: Callable[[], None] = lambda: None,
    ) -> Record:
        """Copies the run to a directory or a URL, or extends and repairs an earlier copy. Returns the last record.

        With `follow`, it waits through outages and copies each new round, as `follow_commits` yields them. With
        `keep_rounds`, the replicas delete older rounds than that many, once they are verified in the archive.
        `wait_for_evaluations` is called before the evaluations are copied for the last time.
        """
        if keep_rounds is not None and (keep_rounds < 1 or not self.config):
            raise ConfigError(f"keep_rounds needs a run's cluster file and a count of at least 1, not {keep_rounds}")
        if keep_rounds is not None:
            check_durable_location(directory)
        store = open_store(directory)
        store.has_file(INDEX_FILE_NAME)  # A wrong endpoint or missing credentials fail now, even with `follow`.

        def copy_run() -> Archiver:
            self.get_head()
            archiver = Archiver(self._reader, self._models.slicing, store, keep_rounds)
            archiver.copy_run()
            return archiver

        if not follow:
            wait_for_evaluations()
            return copy_run().last_record
        archiver = retry_through_outages(copy_run)
        archiver.follow_run(self._follow_batches(archiver.last_record.round + 1), wait_for_evaluations)
        return archiver.last_record

    def get_timings(self) -> list[RoundTimings]:
        """Returns the timings of the rounds that have them, in order."""
        self.get_head()
        return self._reader.get_timings()

    def get_stored_evaluations(self) -> StoredEvaluations | None:
        """Returns the replicas' copy of evaluations.jsonl. It is None for an archive, and without an evaluator."""
        return self._reader.get_stored_evaluations()

    def store_evaluations(self, lines: list[bytes]) -> bool:
        """Adds lines to that copy, and returns whether a majority of the replicas have them."""
        return bool(self.config) and self._reader.run_coroutine(self._reader.replicas.send_evaluations(lines))

    def get_status(self) -> RunStatus:
        """Returns the leader's view. Raises UnavailableError at once if no coordinator leads."""
        return self._reader.run_coroutine(call_leader(self._reader.get_transport(), routes.RUN_STATUS, None))

    def get_failure(self) -> str | None:
        """Returns why the run has failed, if it has: from the leader, or without one from the launcher's record."""
        with contextlib.suppress(UnavailableError):
            status = self.get_status()
            return status.reason if status.state == "failed" else None
        return read_failure_file(self.config.path.parent) if self.config else None

    def get_replica_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Returns each replica's status, or None for one that does not answer."""
        listed_names = [replica.name for replica in self._reader.get_transport().config.get_servers("replica")]
        view = self._reader.run_coroutine(self._reader.replicas.read_view())
        return {name: view.statuses.get(name) for name in (*listed_names, *sorted(view.replica_sets.names))}

    def skip_replicas(self, names: Iterable[str]) -> None:
        """Until the next call, takes these replicas for unreachable, so that no read waits for their timeouts."""
        if self.config:
            self._reader.replicas.skipped = frozenset(names)

    def resume(self, round_number: int) -> None:
        """Makes the replicas that answer go on from `round_number`, without waiting for the others any longer.

        Any later round that only the others hold is given up. Raises ConfigError unless `round_number` is the newest
        round of those that answer, or 0 if they hold none.
        """
        self._reader.run_read(lambda _: resume_replicas(self._reader, round_number), refresh=False)

    def revoke(self, *worker_indices: int) -> None:
        """Refuses workers for the rest of the run.

        Raises ConfigError, and revokes none, if an index is unknown or fewer workers than the quorum would remain.
        """
        indices = list(map(operator.index, worker_indices))
        try:
            self._reader.run_read(
                lambda _: call_leader(self._reader.get_transport(), routes.REVOKE, set(indices)), refresh=False
            )
        except RefusedError as error:
            raise ConfigError(error.detail) from None
        record_revocations(self._reader.get_transport().config, indices)
