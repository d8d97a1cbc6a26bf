"""A worker's copy of the committed model, which it advances from commit to commit."""

import contextlib
import logging
from collections import deque
from collections.abc import Iterator, Mapping, Sequence

from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import LoopThread
from pullpush.errors import IntegrityError, SupersededError
from pullpush.protocol import routes
from pullpush.protocol.layout import Array
from pullpush.protocol.messages import JoinReply, WorkerReport
from pullpush.protocol.records import Commit
from pullpush.protocol.routes import Route
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.worker.chain_mark import ChainMark
from pullpush.worker.connection import Connection
from pullpush.worker.downloader import Downloader
from pullpush.worker.transfers import order_slices

_logger = logging.getLogger(__name__)


class CommittedModel:
    """Holds `state`, the model of `commit`, verified by its hash. The methods block the training thread."""

    def __init__(
        self, thread: LoopThread, connection: Connection, slicing: Slicing, consensus: ConsensusState, mark: ChainMark
    ) -> None:
        self.state = ModelState(slicing)
        self.commit: Commit
        self.downloader = Downloader(connection, slicing)
        self._thread = thread
        self._connection = connection
        self._consensus = consensus
        self._mark = mark
        self._has_unused_snapshot = False
        """Whether no contribution of this worker was committed since it began to load a snapshot."""

    def load_head(self, reply: JoinReply, tensors: Mapping[str, Array]) -> None:
        """Loads the last commit of `reply`. If `tensors` are the model of round 0, that need not be downloaded."""
        self.state.load_tensors(tensors)
        if reply.commits[0].round == 0 and self.state.compute_hash() == reply.first_commit.model_hash:
            with contextlib.suppress(SupersededError):
                return self._replay_commits(reply.commits)
        self._load_snapshot(reply)

    def advance_to(self, head: Commit, is_included: bool = False) -> None:
        """Advances to `head` or a later commit. Raises IntegrityError if the run does not descend from `commit`.

        If `head` is the next commit and `is_included`, the consensus state absorbs its aggregate.
        """
        current = self.commit
        commits = [current, head]
        if is_included:
            self._has_unused_snapshot = False
        if (head.round - 1, head.parent_attempt) != current.id:
            reply = self._thread.run(self._connection.join_run(current.id))
            if reply.commits[0].round > current.round + 1:
                return self._load_snapshot(reply)
            commits = [current, *(commit for commit in reply.commits if commit.round > current.round)]
            is_included = False
        if head in commits[1:]:  # Readers may have `head` already, and this process may end during the download.
            self._mark.save_commit(head, self._connection.announcement)
        try:
            self._replay_commits(commits, is_included)
        except SupersededError:
            if is_included:  # The consensus state may have absorbed only some slices.
                self._consensus.reset()
            self._load_snapshot(self._thread.run(self._connection.join_run(current.id)))
        except IntegrityError as error:
            if error is self._connection.error:  # The run left this history, so the download was not at fault.
                raise
            _logger.warning("worker %d downloads the whole state again: %s", self._connection.index, error)
            self._consensus.reset()
            self._load_snapshot(self._thread.run(self._connection.join_run(current.id)))

    def _load_snapshot(self, reply: JoinReply) -> None:
        while True:
            if self._has_unused_snapshot:  # Retention would otherwise outrun this download as it did the previous one.
                self._thread.run(self._connection.send_report(WorkerReport("superseded", reply.commits[-1].round)))
            self._has_unused_snapshot = True
            with contextlib.suppress(SupersededError):
                return self._download_snapshot(reply)
            reply = self._thread.run(self._connection.join_run(reply.commits[-1].id))

    def _download_snapshot(self, reply: JoinReply) -> None:
        """Loads the newest snapshot of `reply` and its later commits. Keeps constants that the hash confirms."""
        state, slicing = self.state, self.state.slicing
        snapshot_round = slicing.get_snapshot_round(reply.commits[-1].round)
        commits = [commit for commit in reply.commits if commit.round >= snapshot_round]
        for index, payload in self._download_blobs(routes.CACHED_SNAPSHOT, commits[0], slicing.indices):
            state.load_snapshot_part(snapshot_round, index, payload)
        if slicing.layout.constant_size and state.compute_hash() != commits[0].model_hash:
            indices = [slicing.constant_index]
            for index, payload in self._download_blobs(routes.CACHED_SNAPSHOT, reply.first_commit, indices):
                state.load_snapshot_part(0, index, payload)
        self._replay_commits(commits)

    def _download_blobs(self, route: Route, commit: Commit, indices: Sequence[int]) -> Iterator[tuple[int, Bytes]]:
        """Yields each index with its blob, in order. An error cancels the remaining downloads."""
        downloads = deque(self._thread.submit(self.downloader.download_blob(route, commit, index)) for index in indices)
        try:
            for index in indices:
                yield index, downloads.popleft().result()
        finally:
            for download in downloads:
                download.cancel()

    def _replay_commits(self, commits: list[Commit], is_included: bool = False) -> None:
        """Advances the state from `commits[0]` to `commits[-1]`, and checks the model hash."""
        observe = self._consensus.absorb_aggregate if is_included else None
        indices = order_slices(self.state.slicing, self._connection.index)
        for commit in commits[1:]:
            for index, payload in self._download_blobs(routes.CACHED_AGGREGATE, commit, indices):
                self.state.apply_slice(index, payload, commit.outer_coefficients, observe=observe)
        self.state.check_hash(commits[-1])
        self.commit = commits[-1]
        self._mark.save_commit(self.commit, self._connection.announcement)
