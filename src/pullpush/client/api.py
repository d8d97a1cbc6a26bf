"""Reads a run: its head, any round's model and the stream of commits."""

import contextlib
import logging
import operator
import time
from collections.abc import Callable, Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import Self

from pullpush.client.archiver import Archiver, open_destination
from pullpush.client.copies import check_archived_rounds, check_replica_copies
from pullpush.client.evaluations import publish_evaluation_lines, read_evaluation_lines
from pullpush.client.local_copy import (
    check_stored_records,
    find_external_source,
    find_last_majority_round,
    list_local_stores,
)
from pullpush.client.membership import change_membership, read_membership, read_provisional_membership
from pullpush.client.model_loader import ModelLoader
from pullpush.client.operations import call_leader, resume_replicas
from pullpush.client.reader import RunReader
from pullpush.client.revocations import read_run_revocations
from pullpush.concurrency import RETRY_SECONDS
from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError, RefusedError, RunFailedError, UnavailableError
from pullpush.protocol import roster_changes, routes
from pullpush.protocol.layout import Array
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import ReplicaStatus, RunStatus
from pullpush.protocol.records import Manifest, Record, RoundTimings
from pullpush.protocol.roster import Dismissal, Roster, merge_convictions
from pullpush.revocation_files import mark_convictions, record_revocations
from pullpush.storage.archive import (
    check_archive_end,
    check_archived_cluster_file,
    check_archived_evaluations,
    declare_archive_end,
    is_replica_directory,
)
from pullpush.storage.export import check_export_path, write_export
from pullpush.storage.failure_file import read_failure_file, remove_failure_file
from pullpush.storage.head import UnknownHeadError
from pullpush.storage.model_average import write_average
from pullpush.storage.record_spool import RecordSpool
from pullpush.storage.remote_files import RemoteLocation, parse_location, stage_file
from pullpush.storage.sources import RECORD_BATCH_SIZE

_FAILURE_POLL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class Client:
    """A blocking reader of a live run (give its cluster file) or of an archive (give its directory or URL).

    The head is the newest committed round. If all replicas of a run on one host are stopped, the client reads their
    directories, whose last round counts as the head only if it is final. A read that cannot be answered correctly
    within `timeout_seconds` raises UnavailableError. A record that is not on the same parent chain as the records read
    before raises IntegrityError. Use a client from one thread at a time.
    """

    def __init__(self, path: str | PathLike[str] | RemoteLocation | Config, *, timeout_seconds: float = 30) -> None:
        self._reader = RunReader(path if isinstance(path, Config) else parse_location(path), timeout_seconds)
        self._models = ModelLoader(self._reader)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def config(self) -> Config | None:
        """The newest valid version of the cluster file; None for an archive."""
        return self._reader.config

    @property
    def path(self) -> Path:
        """The path of the cluster file or the archive.

        For a URL, a temporary copy of the archive without its rounds.
        """
        return self._reader.path

    def find_external_source(self) -> str | None:
        """Returns where `verify` reads the rounds ("servers" or a directory), or None if `path` itself stores them."""
        return find_external_source(self._reader)

    def get_used_archive(self) -> str | None:
        """Returns the archive from which this client has read rounds that the replicas have deleted, or None."""
        return self._reader.deleted.used_archive

    def close(self) -> None:
        """Closes the connections."""
        self._reader.close()

    def get_head(self) -> Record:
        """Returns the newest committed round. It is never older than one that any reader or worker has seen."""
        return self._reader.get_head()

    def find_last_committed(self) -> tuple[Record, bool]:
        """Returns the last record that is certainly committed, and whether it is known to be the head.

        The flag is False if the run is unfinished, and the record comes from its stopped servers' directories, or from
        only one of its replicas' hosts.
        """
        record, head_error = self._reader.find_last_committed()
        return record, head_error is None

    def get_committed_records(self, first: int = 0) -> list[Record]:
        """Returns the records from `first` to `find_last_committed`, and logs a warning if there may be later ones."""
        return self._reader.get_committed_records(first)

    def iterate_committed_records(self, first: int = 0) -> Iterator[Record]:
        """Like `get_committed_records`, with memory that does not grow with the records."""
        return self._reader.iterate_records(first, self._reader.find_last_committed_round())

    def spool_records(self, last: int | None = None) -> RecordSpool:
        """Returns the records from round 0 to `last`, by default `find_last_committed`, in a temporary file."""
        return self._reader.spool_records(self._reader.find_last_committed_round() if last is None else last)

    def get_manifest(self) -> Manifest:
        """Returns the manifest of round 0, which fixes the run's tensors and settings."""
        manifest = self.get_records(0, 0)[0].manifest
        assert manifest is not None
        return manifest

    def get_records(self, first: int = 0, last: int | None = None) -> list[Record]:
        """Returns the records of rounds `first` to `last`, by default the head."""
        return self._reader.get_records(first, last)

    def get_model(self, round_number: int | None = None) -> dict[str, Array]:
        """Returns a round's tensors, checked against its model hash. The default is the head."""
        self._load_round(round_number)
        return {name: array.copy() for name, array in self._models.get_state().get_tensors().items()}

    def export(
        self, path: str | PathLike[str] | RemoteLocation, round_number: int | None = None, *, overwrite: bool = False
    ) -> Record:
        """Writes a round's model as a safetensors file, which may be at a URL, and returns its record.

        Without `overwrite`, raises ConfigError if `path` exists and is not this run's export of the same or an earlier
        round.
        """
        location = parse_location(path)
        record = self._load_round(round_number)
        with stage_file(location, is_read=not overwrite) as local_path:
            if not overwrite:
                check_export_path(local_path, record.round, lambda number: self.get_records(number, number)[0])
            write_export(local_path, self._models.get_state(), record)
        return record

    def export_average(
        self,
        path: str | PathLike[str] | RemoteLocation,
        round_count: int,
        last_round: int | None = None,
        *,
        overwrite: bool = False,
    ) -> Record:
        """Writes the mean of the `round_count` models up to `last_round`, and returns the record of `last_round`.

        `last_round` is by default the head. Without `overwrite`, raises ConfigError if `path` exists.
        """
        location = parse_location(path)
        last = self._load_round(last_round)
        # Round 0 is untrained, and the models before a calibration round have another scale.
        commits = self._reader.get_commits(last.round)
        rebased = [commit.round for commit in commits if commit.rebased_layers is not None]
        if not 1 <= round_count <= (limit := last.round - max(rebased, default=0)):
            raise ConfigError(f"an average up to round {last.round} can have 1 to {limit} rounds, not {round_count}")
        rounds = range(last.round + 1 - round_count, last.round + 1)
        with stage_file(location, is_read=not overwrite) as local_path:
            if local_path.exists() and not overwrite:
                raise ConfigError(
                    f"{local_path} exists, so it is not replaced by an average; move it, or choose another path"
                )
            write_average(local_path, map(self._models.replay_round, rounds), f"{rounds[0]}-{rounds[-1]}")
        return last

    def _load_round(self, round_number: int | None) -> Record:
        """Loads a round's model. For a directory, None requires a final last round or a complete archive."""
        record = self._models.load_round(round_number)
        if round_number is None and not self.config and not record.commit.is_final:
            store = self._reader.stores[0]
            check_archive_end(store, record)
            if is_replica_directory(store):
                raise UnknownHeadError(
                    f"{store.location} is one replica's directory, and its last round, {record.round}, is not final, "
                    f"so the run may have later rounds; name a round, as with `export --round {record.round}`"
                )
        return record

    def follow_commits(self, first: int = 0) -> Iterator[Record]:
        """Yields every record from round `first` on, in order. Waits through outages; ends after the final round.

        If the run has failed, raises RunFailedError after its last record.
        """
        first = max(operator.index(first), 0)
        failure = None
        checked_at = time.monotonic()
        while True:
            with contextlib.suppress(UnavailableError):
                head, _ = self._reader.run_coroutine(self._reader.read_last_committed(first))
                if first <= head.round:
                    records = self.get_records(first, min(head.round, first + RECORD_BATCH_SIZE))
                    first += len(records)
                    yield from records
                    failure = None
                    checked_at = time.monotonic()
                    continue
                if head.commit.is_final or not self.config:
                    return
            if failure:  # Raised one pass later, since a round may have committed just before the failure.
                raise RunFailedError(f"the run failed: {failure}")
            if time.monotonic() > checked_at + _FAILURE_POLL_SECONDS:
                failure = self.get_failure()
                checked_at = time.monotonic()
            time.sleep(RETRY_SECONDS)

    def verify(self, last_round: int | None = None) -> Iterator[Record]:
        """Replays the whole run and yields each record once it is checked. Raises IntegrityError at the first defect.

        Checks the hash chain, the quorum, that the stored aggregates and snapshots reproduce every model hash, and that
        an archive was copied completely or a run passes `check_copies`. If the given directory stores rounds, only its
        own files count. `last_round` is the expected number of the last round. It is required for an unfinished archive
        without an index file, and `verify` then writes that file.
        """
        from pullpush.storage.verification import verify_rounds

        reader = self._reader
        end_round = reader.find_last_committed_round()
        if stores := list_local_stores(reader):
            end_round = min(end_round, max(0, *(store.find_last_round() for store in stores)))
            check_stored_records(stores, reader.iterate_records(0, end_round))
            if self.config and self.config.is_single_host:
                end_round = min(end_round, find_last_majority_round(stores))
        slicing = self._models.get_state().slicing
        commits, records = reader.get_commits(end_round), reader.iterate_records(0, end_round)
        yield from verify_rounds(
            reader.run_read, slicing, commits, records, stores, is_archive=not self.config, deleted=reader.deleted
        )
        if last_round is not None and last_round != end_round:
            raise (IntegrityError if last_round > end_round else ConfigError)(
                f"the rounds of {reader.location} end at round {end_round}, expected {last_round}"
            )
        if not self.config:
            (last_record,) = self.get_records(end_round, end_round)
            (check_archive_end if last_round is None else declare_archive_end)(reader.stores[0], last_record)
            check_archived_cluster_file(self._reader.stores[0])
            check_archived_evaluations(self._reader.stores[0])
        else:
            retention = check_replica_copies(reader, slicing)
            check_archived_rounds(reader, slicing, retention, read_content=not reader.deleted.used_archive)

    def check_copies(self) -> None:
        """Waits until a majority of the replicas stores every round. A new replica votes before it has them all.

        Raises UnavailableError after `timeout_seconds`, and IntegrityError at once if some round is on no replica.
        It reads the rounds that the replicas have deleted from their archive, and raises if that fails.
        """
        if self.config:
            slicing = self._models.get_state().slicing
            check_archived_rounds(self._reader, slicing, check_replica_copies(self._reader, slicing), read_content=True)

    def wait_for_copies(self, poll: Callable[[], object] = lambda: None) -> None:
        """Like `check_copies`, but after each timeout of the replicas it logs the cause, calls `poll` and goes on."""
        while self.config:
            try:
                slicing = self._models.get_state().slicing
                retention = check_replica_copies(self._reader, slicing)
            except UnavailableError as error:
                if isinstance(error, IntegrityError) or self._reader.is_reading_directories:
                    raise
                _logger.warning("Waiting, since %s", error)
            else:
                return check_archived_rounds(self._reader, slicing, retention, read_content=True)
            poll()

    def archive(
        self,
        directory: str | PathLike[str] | RemoteLocation,
        *,
        follow: bool = False,
        keep_rounds: int | None = None,
        wait_for_evaluations: Callable[[Record], object] = lambda record: None,
    ) -> Record:
        """Copies the run to a directory or a URL, or extends and repairs an earlier copy. Returns the last record.

        With `follow`, it waits through outages and copies each later round. It then calls `wait_for_evaluations` with
        the final record before the last copy, or raises RunFailedError or OverdueError once a run that has ended early
        is copied.

        With `keep_rounds`, the replicas delete the rounds that are verified in the archive, except at least the last
        `keep_rounds`. Set it to bound their disk use. It is off by default since the archive then holds the only copy:
        see journal/retention.md.
        """
        if keep_rounds is not None and (operator.index(keep_rounds) < 1 or not self.config):
            raise ConfigError(f"keep_rounds must be at least 1, and needs a run's cluster file; got {keep_rounds}")
        location = parse_location(directory)
        if not (follow and self.config):  # Fails before the destination is created.
            record, _ = self._reader.find_last_committed()
            if not self.config:
                check_archive_end(self._reader.stores[0], record)
        with open_destination(self._reader, location) as store:
            archiver = Archiver(self, self._reader, self._models, store, keep_rounds)
            return archiver.follow_run(wait_for_evaluations) if follow and self.config else archiver.copy_once()

    def get_revocations(self) -> set[str | int]:
        """Returns the revoked hosts, from this machine's files and from the replicas that answer.

        The result includes revocations that are in no record yet. An integer is a worker index that a release up to
        0.2.3 has revoked.
        """
        return {entry for entry in read_run_revocations(self._reader)[0] if not isinstance(entry, Dismissal)}

    def get_convictions(self) -> list[Dismissal]:
        """Returns the audits' convictions, pardoned or not, from the same sources as `get_revocations`."""
        return merge_convictions((), read_run_revocations(self._reader)[0])

    def get_revoked_workers(self) -> set[int]:
        """Returns the worker indices that the newest record assigns to a revoked host."""
        revocations, roster = read_run_revocations(self._reader)
        if roster := roster or (Roster.from_config(self.config) if self.config else None):
            return set(roster.find_revoked_indices(revocations))
        return {index for index in revocations if isinstance(index, int)}

    def read_evaluation_lines(self) -> list[bytes] | None:
        """Returns the local and the replicas' lines of evaluations.jsonl, or None if no evaluator has started."""
        return read_evaluation_lines(self._reader)

    def publish_evaluation_lines(self, lines: list[bytes]) -> None:
        """Appends `lines` to evaluations.jsonl on a majority of the replicas. Does nothing if read from directories."""
        publish_evaluation_lines(self._reader, lines)

    def get_timings(self) -> list[RoundTimings]:
        """Returns the timings of the rounds that have them, in order."""
        self.find_last_committed()
        return self._reader.get_timings()

    def get_status(self) -> RunStatus:
        """Returns the run's status from the leader. Raises UnavailableError at once if no coordinator leads."""
        return self._reader.run_coroutine(call_leader(self._reader.get_transport(), routes.RUN_STATUS, None))

    def get_failure(self) -> str | None:
        """Returns why the run has failed, or None. Asks the leader, and otherwise reads the launcher's failure file."""
        with contextlib.suppress(UnavailableError):
            status = self.get_status()
            return status.reason if status.state == "failed" else None
        if not (config := self.config) or not read_failure_file(config):
            return None
        with contextlib.suppress(UnavailableError):  # Removes the file if a round has committed since.
            self._reader.run_coroutine(self._reader.read_last_committed(None))
        return read_failure_file(config, are_servers_running=any(self.get_replica_statuses().values()))

    def get_replica_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Returns each replica's status, or None for one that does not answer."""
        listed_names = [replica.name for replica in self._reader.get_transport().config.get_servers("replica")]
        view = self._reader.run_coroutine(self._reader.replicas.read_view())
        return {name: view.statuses.get(name) for name in (*listed_names, *sorted(view.replica_sets.names))}

    def resume(self, round_number: int) -> None:
        """Makes the replicas that answer continue from `round_number`, without waiting for the other replicas.

        Any later round that only the other replicas hold is discarded. Raises ConfigError unless `round_number` is the
        newest round of the replicas that answer, or 0 if they hold none.
        """
        resume_replicas(self._reader, round_number)

    def get_membership(self) -> Membership:
        """Returns the current workers, quorum and servers, which can be newer than the head's."""
        return self._reader.run_read(lambda _: read_membership(self._reader.get_transport()), refresh=False)

    def change_membership(self, change: Callable[[Membership], Membership]) -> Membership:
        """Commits `change(membership)` by compare-and-swap, and returns the result. `change` must be idempotent.

        Raises ConfigError, and changes nothing, if the result is invalid. After UnavailableError the change may still
        take effect.
        """
        transport = self._reader.get_transport()
        try:
            return self._reader.run_read(lambda _: change_membership(transport, change), refresh=False)
        except RefusedError as error:
            raise ConfigError(error.detail) from None

    def retry(self) -> bool:
        """Clears the run's failure, so that its workers can try the round again. Returns whether the run had failed."""
        transport = self._reader.get_transport()
        was_failed = self._reader.run_read(lambda _: call_leader(transport, routes.RETRY, None), refresh=False)
        remove_failure_file(transport.config.path.parent)
        if transport.config.algorithm.rule == "audited":
            with contextlib.suppress(OSError):
                mark_convictions(transport.config, is_complete=False)
        return was_failed

    def revoke(self, *targets: int | str) -> dict[str, list[int]]:
        """Revokes hosts for the rest of the run, and returns the worker indices of each host.

        A target is a host's name or one of its worker indices. Raises ConfigError, and revokes nothing, if a target is
        unknown or fewer workers than the quorum would remain.
        """
        transport = self._reader.get_transport()
        membership = self._reader.run_read(lambda _: read_provisional_membership(transport), refresh=False)
        roster = roster_changes.get_roster(membership)
        try:
            # A retry names the same hosts, even if a spare has taken over their indices meanwhile.
            hosts = roster_changes.resolve_hosts(roster, _convert_targets(targets))
            self._reader.run_read(lambda _: call_leader(transport, routes.REVOKE, hosts), refresh=False)
        except RefusedError as error:
            raise ConfigError(error.detail) from None
        record_revocations(transport.config, hosts)
        return {host: roster.host_indices.get(host, []) for host in sorted(hosts)}

    def pardon(self, *indices: int) -> None:
        """Withdraws the convictions of `indices`. Raises ConfigError, and pardons none, if any is not convicted."""
        transport, workers = self._reader.get_transport(), set(map(operator.index, indices))
        try:
            self._reader.run_read(lambda _: call_leader(transport, routes.PARDON, workers), refresh=False)
        except RefusedError as error:
            raise ConfigError(error.detail) from None
        with contextlib.suppress(OSError, IntegrityError):
            self.get_convictions()  # Records the pardon for `init --template`.

    def drain(self, *targets: int | str, undo: bool = False) -> list[int]:
        """Excludes workers from the run and from the default quorum, and returns their indices.

        A target is a worker index or a host's name. `undo` readmits the targets. Raises ConfigError, and drains
        nothing, if a target is unknown or the run would lose its quorum.
        """
        algorithm = self._reader.get_transport().config.algorithm
        indices: set[int] = set()

        def plan_change(membership: Membership) -> Membership:
            nonlocal indices
            indices = roster_changes.resolve_indices(roster_changes.get_roster(membership), _convert_targets(targets))
            if undo:
                return roster_changes.plan_readmission(membership, indices)
            return roster_changes.plan_drain(membership, indices, algorithm)

        self.change_membership(plan_change)
        return sorted(indices)


def _convert_targets(targets: Iterable[int | str]) -> list[int | str]:
    return [target if isinstance(target, str) else operator.index(target) for target in targets]
