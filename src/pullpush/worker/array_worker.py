"""The worker's round loop on flat NumPy arrays. Read `ArrayWorker.finish_round` first."""

import asyncio
import operator
import os
import secrets
import time
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from os import PathLike
from typing import Any, Self

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules.new_data import estimate_model_norm
from pullpush.algorithm.shard_weights import compute_gain_factors
from pullpush.concurrency import LoopThread, start_task
from pullpush.config import get_worker_name
from pullpush.errors import ConfigError
from pullpush.protocol.audit import ReplayClaim
from pullpush.protocol.batch_norm import BatchNormReport
from pullpush.protocol.class_list import ClassList
from pullpush.protocol.layout import Array, TensorSpec, describe_arrays
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import Announcement, ContributionHeader, WorkerReport
from pullpush.protocol.records import Commit
from pullpush.protocol.training_metrics import MetricValues
from pullpush.storage.model_file import save_model
from pullpush.storage.model_state import Slicing
from pullpush.worker.audit.link import AuditLink
from pullpush.worker.audit.state_store import StateStore
from pullpush.worker.chain_mark import ChainMark
from pullpush.worker.committed_model import CommittedModel
from pullpush.worker.connection import Connection
from pullpush.worker.correction_copies import CorrectionCopies
from pullpush.worker.correction_files import CorrectionFiles
from pullpush.worker.environment import (
    INITIAL_MODEL_VARIABLE,
    REPLAY_DIRECTORY_VARIABLE,
    load_worker_config,
    resolve_worker_index,
    select_worker_state_directory,
)
from pullpush.worker.pauses import PauseTracker
from pullpush.worker.round_arrays import Outcome, Round, RoundArrays, create_round
from pullpush.worker.round_timer import RoundTimer, UploadSample, compute_upload_position
from pullpush.worker.transfers import order_slices
from pullpush.worker.uploader import Uploader
from pullpush.worker.views import ViewDict
from pullpush.worker_status import (
    HEARTBEAT_SECONDS,
    record_contribution,
    record_error,
    record_final_model,
    record_liveness,
    record_phase,
    record_progress,
    record_start,
    record_wait,
)

_VECTOR_NAMES = ("parameters", "start", "correction")


async def _send_heartbeats() -> None:
    while True:
        await asyncio.sleep(HEARTBEAT_SECONDS)
        record_liveness()


class ArrayWorker:
    """Takes part in a run with a model given as NumPy arrays. The constructor blocks until the run is reachable.

    `tensors` holds the round's start after `begin_round`, and must hold the local model at `finish_round`. Its
    parameters are float32 views of `parameters`. After each local step, add `learning_rate * correction` to them.
    Assigning to one of these arrays, or to `tensors`, copies the values into the existing memory. In an audited run the
    constructor raises ConfigError unless `has_replay_claims` is set, as `Worker` does, since only `Worker` knows all
    inputs of a round.
    """

    audit: AuditLink | None = None
    """The link to the auditors; None unless the run is audited."""
    _correction_files: CorrectionFiles | None = None
    _min_local_steps: int

    @record_wait("idle")
    def __init__(
        self,
        tensors: Mapping[str, Array],
        cluster_file: str | PathLike[str] | None = None,
        *,
        specs: Iterable[TensorSpec] | None = None,
        index: int | None = None,
        has_replay_claims: bool = False,
    ) -> None:
        specs = tuple(specs or describe_arrays(tensors))
        if path := os.environ.get(INITIAL_MODEL_VARIABLE):
            save_model(path, tensors, specs)
            raise SystemExit(0)
        record_start()
        self.config = load_worker_config(cluster_file)
        if REPLAY_DIRECTORY_VARIABLE in os.environ or (
            self.config.algorithm.rule == "audited" and not has_replay_claims
        ):
            raise ConfigError(
                "an auditor cannot replay the rounds of an ArrayWorker, whose optimizer and data are the script's own; "
                "use pullpush.Worker, or start the run without auditors"
            )
        self.index = resolve_worker_index(self.config, index)
        self.milestones: dict[str, float] = {}
        """`time.monotonic()` at which the last round was `encoded`, `delivered`, `sealed`, `committed` and `verified`.
        """
        self._thread = LoopThread()
        self._connection: Connection
        try:
            self._connection = self._thread.run(self._create_connection())
            self._join_run(tensors, specs)
        except BaseException:
            self.close()
            raise
        self._round: Round | None = None
        self._local_steps = self.config.run.local_steps
        self._outvoted_round_count = 0
        self._timer = RoundTimer(is_staggered=self.config.run.stagger_stops is not False)
        self._pauses = PauseTracker()
        self._uploader = Uploader(self._connection)

    @property
    def verified_commit(self) -> Commit:
        """The newest commit whose model hash this worker has checked."""
        return self._committed.commit

    @property
    def min_local_steps(self) -> int:
        """The fewest steps that the servers accept in the open round."""
        return min(self._min_local_steps, self._local_steps)

    @property
    def parameters(self) -> Floats:
        """The local model's parameters, as one float32 array."""
        return self.arrays.parameters

    @property
    def start(self) -> Floats:
        """The values of `parameters` at the round's start. The array is allocated on first use."""
        return self.arrays.consensus.start

    @property
    def correction(self) -> Floats:
        """The drift correction."""
        return self.arrays.correction

    @cached_property
    def _assigned_vectors(self) -> dict[str, ViewDict]:
        return {}

    def __setattr__(self, name: str, value: Any) -> None:
        if name in _VECTOR_NAMES:
            self._assigned_vectors.setdefault(name, ViewDict({name: getattr(self, name)}))[name] = value
        elif isinstance(current := vars(self).get(name), ViewDict):
            current.assign_entries(value)
        else:
            super().__setattr__(name, value)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        record_error(error)
        self.close()

    def close(self) -> None:
        """Leaves the run. The others continue without this worker."""
        if self._correction_files:
            self._correction_files.close()
        self._thread.close(self._connection.transport.close if hasattr(self, "_connection") else None)
        record_phase("closed")

    def begin_round(self) -> Round | None:
        """Sets `tensors` to the open round's start, and returns that Round. Raises RunFailedError if the run failed.

        Returns None once the run has ended; `tensors` is then the final committed model.
        """
        current = self.wait_for_round()
        self.arrays.load_start(current)
        return current

    @record_wait("training")
    def wait_for_round(self) -> Round | None:
        """Like `begin_round`, but leaves `arrays.load_start` to the caller."""
        committed = self._committed
        while (head := self._thread.run(self._connection.wait_for_head(0)).head).round > committed.commit.round:
            self._consensus.drop_offset()  # The offset belongs to a round that this worker missed.
            committed.advance_to(head)
            self._send_report(WorkerReport("verified", committed.commit.round))
        head = committed.commit
        if head.is_final:
            if self._correction_files:
                self._correction_files.remove_files()
            record_final_model()
            return None
        if self._thread.run(self._connection.wait_for_head(0)).shard_checksum not in (None, self._shard_checksum):
            self._set_gain_factor(self._thread.run(self._connection.join_run()).membership)
        is_consecutive = self._round is not None and self._round.number == head.round
        announced_at = self._connection.opened_at if is_consecutive else None
        position = compute_upload_position(self.index, head.round)
        self._timer.start_round(announced_at, position, self._connection.expected_seal_at)
        self._pauses.start_round(self._timer.started_at)
        self._lower_min_local_steps()
        self._local_steps = head.next_local_steps or self.config.run.local_steps
        if self._uploader.refusal == "wrong-steps":
            self._local_steps = max(self._local_steps, self._min_local_steps)
        self._round = create_round(
            head,
            self.arrays,
            self.config.run.rounds,
            local_steps=self._local_steps,
            min_local_steps=self.min_local_steps,
            gain_factor=float(self._consensus.gain_factor),
        )
        return self._round

    def declare_classes(self, labels: Iterable[tuple[int, str]]) -> None:
        """Declares each label index's class name.

        If other workers' names differ, the next commit raises ConfigError.
        """
        self._thread.run(self._connection.declare_classes(ClassList.from_entries(labels)))

    def is_round_over(self, step_count: int) -> bool:
        """Returns whether to stop after `step_count` steps: at `local_steps`, or in time to upload by the deadline."""
        record_progress(step_count)
        self._pauses.record_steps(step_count, time.monotonic())
        if step_count >= self._local_steps or self._is_superseded():
            return True
        due_at = self._pauses.extend_deadline(self._connection.due_at)
        if not self._timer.is_upload_due(due_at, self._pauses.predict_step_seconds()):
            return False
        self._lower_min_local_steps()
        return step_count >= self._min_local_steps

    @record_wait("training")
    def finish_round(
        self,
        step_count: int,
        learning_rate_sums: float | Mapping[str, float],
        *,
        schedule_digest: str = "",
        batch_norm: BatchNormReport | None = None,
        clipped_step_count: int = 0,
        replay: ReplayClaim | None = None,
        metrics: MetricValues | None = None,
        last_round_setup_seconds: float = 0.0,
        on_encoded: Callable[[], None] | None = None,
    ) -> Outcome:
        """Contributes `parameters - start` and blocks until the round is committed, with or without this contribution.

        Returns at once if local training diverged or `min_local_steps` was raised above `step_count`; the next round
        then starts from the committed model.

        `learning_rate_sums` is the learning rate summed over the steps taken, for all parameters or by name.
        `schedule_digest` identifies the learning-rate schedule in up to 16 characters, and is compared among the
        workers whose digests have the same prefix before any colon. Raises ConfigError if a nonempty digest differs
        from the majority's in two consecutive rounds. `on_encoded` is called before the commit is applied, and only
        once the upload has ended, so that it takes no CPU time from the upload. `last_round_setup_seconds` is the
        extra time that the caller needs before the steps of the run's last round, whose deadline then allows for it.
        """
        current = self._round
        if current is None or current.number <= self.verified_commit.round:
            raise RuntimeError("finish_round needs a round from begin_round")
        if len(schedule_digest) > 16:
            raise ValueError(f"schedule_digest has {len(schedule_digest)} characters; the limit is 16")
        for views in self.tensors, *self._assigned_vectors.values():
            views.check_assignments()
        stopped_at = time.monotonic()
        train_seconds = stopped_at - self._timer.started_at - self._pauses.paused_seconds
        # A loop with several steps per batch can exceed `local_steps`, and msgspec cannot encode a NumPy integer.
        step_count = min(operator.index(step_count), self.config.run.local_steps)

        # Contribute: encode and upload the update, unless the round was committed during the local steps.
        header = None
        refusal = None
        sample = None
        if not self._is_superseded():
            self.arrays.record_work(current, step_count, learning_rate_sums)
            extra_seconds = last_round_setup_seconds if current.schedule_round + 2 == self.config.run.rounds else 0.0
            header = self._create_header(current, step_count, train_seconds, extra_seconds, schedule_digest)
            header = replace(header, batch_norm=batch_norm, clipped_step_count=clipped_step_count, replay=replay)
            header = replace(header, metrics=metrics or {}, average_keys=self.arrays.average_keys)
            header = replace(header, parameter_bounds=self.arrays.parameter_bounds)
            sample = self._upload_until_commit(header, stopped_at, on_encoded)
            refusal = self._uploader.refusal
        if refusal == "non-finite":
            self._consensus.reset()
            if self._correction_files:
                self._correction_files.remove_files()
            self._send_report(WorkerReport("diverged", current.number))
            return Outcome(False, refusal)
        if header and self._is_step_minimum_outdated(header):
            config = self._thread.run(self._connection.join_run()).membership.apply_to(self.config)
            self._min_local_steps = max(config.min_local_steps, step_count + 1)
            if not self._wait_for_sealed_attempt(header):
                self._consensus.reset()
                return Outcome(False, refusal)

        # Apply: download the committed aggregate, make the outer step and verify the model hash.
        announcement = self._thread.run(self._connection.wait_for_head(current.number))
        is_included = header is not None and announcement.sealed_nonce == header.nonce
        is_late = not is_included and refusal in (None, "late")
        self._timer.finish_round(sample if is_included or is_late else None, is_late=is_late)
        if is_included:
            self._check_schedule(announcement)
        if header and is_included and self.audit:
            self._absorb_audited_round(header, announcement.head)
        else:
            self._committed.advance_to(announcement.head, is_included)
        sealed_at = self._committed.downloader.sealed_at  # A quick commit overtakes the announcement of its attempt.
        self.milestones["sealed"] = sealed_at if sealed_at > stopped_at else self._connection.opened_at
        self.milestones["committed"] = self._connection.opened_at
        self.milestones["verified"] = time.monotonic()
        if self.verified_commit.is_final:  # A loop that counts its rounds does not call `begin_round` again.
            record_final_model()

        # Report: the leader stores these durations with the round's timings.
        verified_round = self.verified_commit.round
        if is_included:
            self._send_report(WorkerReport("verified", verified_round, waited_seconds=time.monotonic() - stopped_at))
            record_contribution()
            if not self._is_plain_mean() and self._consensus.has_diverged(self.verified_commit.spread):
                # The rule clipped the diverged update, but the drift correction and the offset that result from it
                # would make the next rounds diverge too.
                self._consensus.reset()
                if self._correction_files:
                    self._correction_files.load_correction(verified_round)
            elif self._correction_files and self.algorithm.drift_gain:
                self._correction_files.record_round(current.number)
            return Outcome(True)
        self._send_report(WorkerReport("verified", verified_round, discarded_seconds=train_seconds))
        return Outcome(False, refusal or "late")

    async def _create_connection(self) -> Connection:
        start_task(_send_heartbeats())
        return Connection(self.config, self.index)

    def _set_gain_factor(self, membership: Membership) -> None:
        shard_sizes = np.array(membership.apply_to(self.config).shard_sizes)
        self._consensus.gain_factor = compute_gain_factors(self.config.algorithm, shard_sizes)[self.index]
        self._shard_checksum = membership.compute_shard_checksum()

    def _join_run(self, tensors: Mapping[str, Array], specs: tuple[TensorSpec, ...]) -> None:
        mark = ChainMark(self.config, self.index, select_worker_state_directory(self.config) / "marks")
        reply = self._thread.run(mark.join_run(self._connection))
        reply.manifest.check_config(self.config)
        self._min_local_steps = reply.membership.apply_to(self.config).min_local_steps
        self.algorithm = reply.manifest.get_algorithm(self.config)
        """The run's `[algorithm]` table, with each "auto" resolved."""
        self.seed = reply.manifest.seed
        self._slicing = slicing = Slicing(reply.manifest)
        slicing.layout.check_specs(specs)

        directory, run_id = select_worker_state_directory(self.config), reply.manifest.run_id
        if self.algorithm.rule == "audited":  # A request for a state can time out during the model's download.
            store = StateStore(directory / "states" / get_worker_name(self.index), run_id)
            self.audit = AuditLink(self._thread, self._connection, store)

        self._consensus = ConsensusState(self.algorithm, slicing.layout.block_tensors)
        self._set_gain_factor(reply.membership)
        self._committed = CommittedModel(self._thread, self._connection, slicing, self._consensus, mark)
        self._committed.load_head(reply, tensors)
        self._set_arrays(RoundArrays(self._committed.state, self._consensus, self.algorithm))
        if average_keys := self.verified_commit.average_keys:
            self.arrays.stored_average_keys = average_keys.get_keys(self.index)

        if self.audit:  # An auditor could not rebuild a correction that came from an 8-bit copy.
            return
        copies = CorrectionCopies(self._thread, self._connection) if self.algorithm.drift_gain else None
        self._correction_files = CorrectionFiles(directory / "corrections", run_id, self.index, self.correction, copies)
        self._correction_files.restore_correction(self.verified_commit.round)

    def _set_arrays(self, arrays: RoundArrays) -> None:
        self.arrays = arrays
        self.layout = arrays.layout
        self.channel_values = arrays.channel_values
        """This worker's copy of each channel's value, which `begin_round` resets to the committed one."""
        self.tensors = arrays.tensors

    def _absorb_audited_round(self, header: ContributionHeader, head: Commit) -> None:
        """Advances exactly to the commit that includes `header`, since an auditor's replay absorbs only that commit."""
        assert self.audit is not None
        if head.round > header.round:
            commits = self._thread.run(self._connection.join_run(self.verified_commit.id)).commits
            head = next((commit for commit in commits if commit.round == header.round), head)
        self.arrays.scale_correction(head.correction_factor)
        self._committed.advance_to(head, is_included=True)
        # No audit checks the state that a calibration round produces, so a reset follows it.
        if self.verified_commit.round == header.round and head.rebased_layers is None:
            self.audit.absorbed_nonce = header.nonce

    def _is_plain_mean(self) -> bool:
        rule = self.algorithm.rule
        return rule == "mean" or (rule == "trimmed_mean" and not self.config.byzantine_count)

    def _send_report(self, report: WorkerReport) -> None:
        self._thread.run(self._connection.send_report(report))

    def _lower_min_local_steps(self) -> None:
        """Adopts the announced `min_local_steps` if it is lower. `finish_round` learns a higher one from a refusal."""
        if (announcement := self._connection.announcement) and announcement.min_local_steps:
            self._min_local_steps = min(self._min_local_steps, announcement.min_local_steps)

    def _is_step_minimum_outdated(self, header: ContributionHeader) -> bool:
        """Returns whether the servers refused a step count that `is_round_over` allows."""
        is_allowed = self.min_local_steps <= header.steps < self.config.run.local_steps
        return is_allowed and self._uploader.refusal == "wrong-steps"

    def _wait_for_sealed_attempt(self, header: ContributionHeader) -> bool:
        """Returns whether an attempt that was sealed before a repeated upload has committed the contribution."""
        connection = self._connection

        def is_unsealed() -> bool:
            return connection.announcement is None or connection.announcement.attempt is None

        announcement = self._thread.run(connection.wait_for_head(header.round, should_stop=is_unsealed))
        return announcement.sealed_nonce == header.nonce

    def _check_schedule(self, announcement: Announcement) -> None:
        # Requires two consecutive mismatches, since another math library may round a single learning rate differently.
        self._outvoted_round_count = self._outvoted_round_count + 1 if announcement.has_other_schedule else 0
        if self._outvoted_round_count >= 2 and not announcement.head.is_final:
            raise ConfigError(
                f"the learning-rate schedule of worker {self.index} differs from that of other workers in round "
                f"{announcement.head.round}; size it from load_worker_config().run, not from the length of the loader"
            )

    def _is_superseded(self) -> bool:
        announcement = self._connection.announcement
        assert announcement is not None
        return announcement.head.round > self.verified_commit.round or announcement.failure is not None

    def _create_header(
        self, current: Round, step_count: int, train_seconds: float, extra_seconds: float, schedule_digest: str
    ) -> ContributionHeader:
        compute_seconds = train_seconds * current.local_steps / max(step_count, 1)
        compute_seconds += self._pauses.predict_paused_seconds(current.local_steps)
        layout, parameters = self.arrays.layout, self.arrays.committed.parameters
        return ContributionHeader(
            run_id=self._slicing.manifest.run_id,
            round=current.number,
            parent_hash=current.parent_hash,
            nonce=secrets.token_hex(8),
            steps=step_count,
            train_seconds=train_seconds,
            projected_seconds=self._timer.project_round_seconds(compute_seconds + extra_seconds),
            paused_seconds=self._pauses.paused_seconds,
            model_norm=estimate_model_norm(layout.get_view(spec, parameters) for spec in layout.get_specs("parameter")),
            schedule_digest=schedule_digest,
        )

    def _upload_until_commit(
        self, header: ContributionHeader, stopped_at: float, on_encoded: Callable[[], None] | None
    ) -> UploadSample:
        """Offers the update until the round is committed or the update is non-finite."""
        uploader = self._uploader
        uploader.begin_contribution()
        uploads = []

        def wait_for_commit(should_return: Callable[[], bool] = lambda: False) -> None:
            def should_stop() -> bool:
                has_failed = uploader.error is not None or uploader.refusal == "non-finite"
                return has_failed or self._is_step_minimum_outdated(header) or should_return()

            self._thread.run(self._connection.wait_for_head(header.round, should_stop=should_stop))

        try:
            for index in order_slices(self._slicing, self.index):
                uploads.append(
                    self._thread.submit(uploader.upload_slice(header, index, self.arrays.encode_slice(index)))
                )
            self.milestones["encoded"] = time.monotonic()
            self._thread.submit(self._committed.downloader.enable_prefetch(header.round))
            if on_encoded:
                wait_for_commit(lambda: uploader.acknowledged_count == len(uploads))
                on_encoded()
            wait_for_commit()
        finally:
            for upload in uploads:
                upload.cancel()
        if uploader.error:
            raise uploader.error
        sample = self._thread.run(uploader.measure_contribution(stopped_at))
        self.milestones["delivered"] = stopped_at + sample.seconds
        return sample
