"""A worker's copy of the committed model, which it advances from commit to commit."""

import contextlib
import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future

from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.concurrency import LoopThread
from pullpush.errors import IntegrityError
from pullpush.protocol import routes
from pullpush.protocol.layout import Array
from pullpush.protocol.messages import JoinReply
from pullpush.protocol.records import Commit
from pullpush.protocol.routes import Route
from pullpush.storage.model_state import ModelState, Observer, Slicing
from pullpush.worker.candidate_model import CandidateModel
from pullpush.worker.connection import Connection
from pullpush.worker.downloader import Downloader, OutdatedError, PrefetchedSlice
from pullpush.worker.transfers import order_slices

MAX_CATCH_UP_COUNT = 16
"""Committed blobs may have to come from a replica first, so more of those reads overlap."""
_Blob = tuple[Route, Commit, int]
"""The arguments of `Downloader.download_blob`."""

_logger = logging.getLogger(__name__)


class CommittedModel:
    """`state` is the model of `commit`, verified by its hash. The methods block the training thread."""

    def __init__(self, thread: LoopThread, connection: Connection, slicing: Slicing, consensus: ConsensusState) -> None:
        self.state = ModelState(slicing)
        self.commit: Commit
        self.downloader = Downloader(connection, slicing)
        self._thread = thread
        self._connection = connection
        self._consensus = consensus
        self._candidate = CandidateModel(self.state)
        self._slice_order = order_slices(slicing, connection.index)

    def load_head(self, reply: JoinReply, tensors: Mapping[str, Array]) -> None:
        """Loads the last commit of `reply`. If `tensors` are the model of round 0, that need not be downloaded."""
        if reply.commits[0].round == 0:
            self.state.load_tensors(tensors)
            if self.state.compute_hash() == reply.first_commit.model_hash:
                with contextlib.suppress(OutdatedError):
                    return self._replay_commits(reply.commits)
        self._load_snapshot(reply)

    def wait_for_commit(self, coefficients: OuterCoefficients, should_stop: Callable[[], bool]) -> None:
        """Returns once the next round is committed or `should_stop`. Meanwhile it derives that round's model.

        `coefficients` are those that the commit is expected to have.
        """
        round_number = self.commit.round + 1
        self._thread.submit(self.downloader.enable_prefetch(round_number))
        self._candidate.attempt_id = None  # After a divergence, the consensus state lacks the slices that it has.

        def has_work() -> bool:
            return should_stop() or self._find_unapplied_slice() is not None

        while True:
            announcement = self._thread.run(self._connection.wait_for_head(round_number, should_stop=has_work))
            if announcement.head.round >= round_number or should_stop():
                return
            if prefetched := self._find_unapplied_slice():
                if prefetched.attempt_id != self._candidate.attempt_id:
                    self._consensus.revert_absorption()
                    self._candidate.begin_attempt(prefetched.attempt_id, coefficients)
                observe = self._consensus.absorb_tentatively
                self._candidate.apply_slice(prefetched.slice_index, prefetched.payload, self.state, observe)

    def advance_to(self, head: Commit, is_included: bool = False) -> None:
        """Advances to `head` or a later commit. Raises IntegrityError if that does not descend from `commit`.

        If `head` is the next commit and `is_included`, the consensus state absorbs its aggregate.
        """
        current = self.commit
        commits = [current, head]
        is_derived = self._candidate.is_derived_for(head)
        if is_derived and is_included:
            self._consensus.confirm_absorption()
        else:
            self._consensus.revert_absorption()
        if (head.round - 1, head.parent_attempt) != current.id:
            reply = self._thread.run(self._connection.join_run(current.id))
            if reply.commits[0].round > current.round + 1:
                return self._load_snapshot(reply)
            commits = [current, *(commit for commit in reply.commits if commit.round > current.round)]
            is_included = False
        observe = self._consensus.absorb_aggregate if is_included else None
        try:
            if is_derived and commits == [current, head]:
                self._adopt_candidate(head, observe)
            else:
                self._replay_commits(commits, observe)
        except (IntegrityError, OutdatedError) as error:
            if isinstance(error, IntegrityError):
                _logger.warning("worker %d downloads the whole state again: %s", self._connection.index, error)
            self._consensus.reset()
            self._load_snapshot(self._thread.run(self._connection.join_run(current.id)))

    def _find_unapplied_slice(self) -> PrefetchedSlice | None:
        for prefetched in self.downloader.prefetched_slices:
            is_selected = prefetched.attempt_id == self._candidate.attempt_id
            is_applied = is_selected and prefetched.slice_index in self._candidate.applied_indices
            if prefetched.attempt_id.round == self.commit.round + 1 and not is_applied:
                return prefetched
        return None

    def _adopt_candidate(self, commit: Commit, observe: Observer | None) -> None:
        indices = [index for index in self._slice_order if index not in self._candidate.applied_indices]
        blobs = [(routes.CACHED_AGGREGATE, commit, index) for index in indices]
        for (_, _, index), payload in self._iterate_downloads(blobs):
            self._candidate.apply_slice(index, payload, self.state, observe)
        self.state = self._candidate.exchange_state(commit, self.state)
        self.commit = commit

    def _load_snapshot(self, reply: JoinReply) -> None:
        """Loads the last commit of `reply`, or a later one if the replicas have deleted its snapshot meanwhile."""
        while True:
            with contextlib.suppress(OutdatedError):
                return self._download_state(reply)
            reply = self._thread.run(self._connection.join_run(reply.commits[-1].id))

    def _download_state(self, reply: JoinReply) -> None:
        commits = {0: reply.first_commit, reply.commits[0].round: reply.commits[0]}
        parts = self.state.slicing.list_snapshot_parts(reply.commits[0].round)
        snapshot_parts = [(routes.CACHED_SNAPSHOT, commits[round_number], index) for round_number, index in parts]
        self._replay_commits(reply.commits, snapshot_parts=snapshot_parts)

    def _replay_commits(
        self, commits: list[Commit], observe: Observer | None = None, snapshot_parts: Iterable[_Blob] = ()
    ) -> None:
        """Advances the state from that of `commits[0]` to that of `commits[-1]`, and checks its hash.

        With `snapshot_parts`, it first loads the state of `commits[0]` from them.
        """
        blobs = list(snapshot_parts)
        blobs += [(routes.CACHED_AGGREGATE, commit, index) for commit in commits[1:] for index in self._slice_order]
        for (route, commit, index), payload in self._iterate_downloads(blobs):
            if route is routes.CACHED_SNAPSHOT:
                self.state.load_snapshot_part(commit.round, index, payload)
            else:
                self.state.apply_slice(index, payload, commit.outer_coefficients, observe=observe)
        self.state.check_hash(commits[-1])
        self.commit = commits[-1]

    def _iterate_downloads(self, blobs: list[_Blob]) -> Iterator[tuple[_Blob, Bytes]]:
        """Yields the blobs in order. Later ones download meanwhile, also across rounds."""
        downloads = deque[Future[Bytes]]()
        try:
            for position, blob in enumerate(blobs):
                for later in blobs[position + len(downloads) : position + MAX_CATCH_UP_COUNT]:
                    downloads.append(self._thread.submit(self.downloader.download_blob(*later)))
                yield blob, downloads.popleft().result()
        finally:
            for download in downloads:
                download.cancel()
