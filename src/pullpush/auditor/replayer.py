"""Runs one audit, and attributes a failure to the worker or to the auditor. Read `Replayer._judge_job` first."""

import asyncio
import contextlib
import math
import tempfile
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from pullpush.auditor.fork_server import ForkServer
from pullpush.auditor.model_cache import ModelCache
from pullpush.auditor.replay_process import (
    MachineFaultError,
    ReplayError,
    ReplayProcess,
    ReplayTimeoutError,
    start_replay,
)
from pullpush.auditor.self_test import ScriptProfile
from pullpush.auditor.setting_history import SettingHistory
from pullpush.auditor.state_inbox import Delivery, StateInbox
from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.audit import AuditReport, ReplayClaim, compute_environment_hash
from pullpush.protocol.audit_task import AuditTask
from pullpush.worker.audit.replay_files import ReplayedRound, ReplayInputs, ReplayJob, ReplayResult, ReplaySetup
from pullpush.worker.script_settings import ScriptSettings

_BASE_TIMEOUT_SECONDS = 30.0
_TIMEOUT_FACTOR = 10
"""Multiplies the self-test's durations. A later round can train more layers, and replays share the machine."""
_PROMPT_SECONDS = 3.0
_PROMPT_BYTES_PER_SECOND = 50e6
"""If a state takes longer than _PROMPT_SECONDS plus its size at this rate, its audit counts as stalled. The auditor
then accepts further audits, unless the upload is in progress.
"""
_MAX_DETAIL_LENGTH = 600
_UNKNOWN_SETTINGS = "the worker's cluster file has settings that no round has had; give its host a new bundle"


@dataclass
class Audit:
    """A running audit."""

    task: AuditTask
    is_stalled: bool = False
    """Whether the audit only waits for the worker's state, or for the leader to accept its report."""
    awaited: Delivery | None = None
    """The state for which the audit has stalled, until it arrives."""
    state_seconds: float = 0.0
    transfer_seconds: float | None = None
    """`state_seconds`, scaled up if the upload is smaller than the self-test's state, since it is not yet verified."""
    seconds: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    """The duration of each phase. The waits for the state and for the script's start overlap the earlier phases."""

    @property
    def holds_slot(self) -> bool:
        """Whether the audit uses the CPU or the link."""
        return not self.is_stalled or bool(self.awaited and self.awaited.is_in_progress)

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        """Adds the duration of the block to `seconds`."""
        started_at = time.monotonic()
        try:
            yield
        finally:
            self.seconds[name] += time.monotonic() - started_at


@dataclass(frozen=True)
class Replayer:
    """Runs audits. Scripts start and inputs arrive in advance; only the replay itself holds one of the `slots`."""

    config: Config
    fork_server: ForkServer
    profile: ScriptProfile
    cache: ModelCache
    inbox: StateInbox
    slots: asyncio.Semaphore
    sketch_seed: int
    directory: Path
    first_worker_count: int
    """The size of the fleet in round 0."""
    setting_history: SettingHistory

    async def run_audit(self, audit: Audit) -> AuditReport:
        """Runs `audit` and returns its report.

        The outcome is `lost` after a fault of this auditor or of the servers.
        """
        audit_id = audit.task.audit_id
        try:
            with tempfile.TemporaryDirectory(dir=self.directory, ignore_cleanup_errors=True) as directory:
                result = await self._judge_task(audit, ReplayInputs(Path(directory)))
        except (OSError, MachineFaultError, *TRANSIENT_ERRORS) as error:
            return AuditReport(audit_id=audit_id, outcome="lost", detail=_shorten_text(str(error)))
        return AuditReport(
            audit_id=audit_id,
            outcome=result.outcome,
            mismatched_round=result.mismatched_round,
            digest=result.digest,
            correction_sketches=result.correction_sketches,
            cleared_sketch=result.cleared_sketch,
            detail=_shorten_text(result.detail),
            replay_seconds=audit.seconds["replay"],
            state_seconds=audit.state_seconds,
            is_timeout=audit.awaited is not None and not audit.awaited.is_done,
        )

    async def _judge_task(self, audit: Audit, inputs: ReplayInputs) -> ReplayResult:
        task = audit.task
        claims = [contribution.header.replay for contribution in task.contributions]
        own_hash = compute_environment_hash(self.profile.environment)
        if any(claim is None or claim.environment_hash != own_hash for claim in claims):
            return ReplayResult(outcome="missing_state", detail="the worker claims another environment")
        assert claims[0] is not None
        first_round = task.contributions[0].header.round
        state_path, state_size = inputs.get_state_path(first_round), self.profile.state_size
        async with contextlib.AsyncExitStack() as early_start:
            with self.inbox.expect_state(task.audit_id, first_round, task.host, state_path, state_size) as delivery:
                process: ReplayProcess | None = await early_start.enter_async_context(
                    self._start_replay(task, inputs, claims[0])
                )
                with audit.measure_phase("model"):
                    rounds = [await self.cache.write_inputs(entry, inputs) for entry in task.contributions]
                if not claims[0].is_reset:
                    prompt_seconds = _PROMPT_SECONDS + state_size / _PROMPT_BYTES_PER_SECOND
                    with audit.measure_phase("state"):
                        if not await self.inbox.wait_for_answer(delivery, prompt_seconds):
                            await early_start.aclose()
                            process, audit.is_stalled, audit.awaited = None, True, delivery
                        if problem := await self.inbox.wait_for_state(delivery):
                            return ReplayResult(outcome="missing_state", detail=f"round {first_round}: {problem}")
                    audit.is_stalled, audit.awaited = False, None
                    audit.state_seconds = delivery.received_at - delivery.expected_at
                    if self.inbox.has_bypassed_others(delivery):
                        audit.state_seconds = math.inf
                    size_ratio = state_size / state_path.stat().st_size
                    audit.transfer_seconds = audit.state_seconds * max(size_ratio, 1)
            chains = _split_at_restarts(rounds)
            job_starts = [chain[0] for chain in chains[1:]] + rounds[-1:] * task.needs_cleared_sketch
            saved_rounds = tuple(replayed.commit.round for replayed in job_starts if not replayed.claim.is_reset)
            for chain in chains:
                job = replace(self.profile.create_job(chain, self.sketch_seed), saved_rounds=saved_rounds)
                result = await self._judge_job(audit, inputs, job, process)
                if result.outcome == "mismatch" and not await self._find_settings(task, chain[0].claim):
                    return ReplayResult(outcome="missing_state", detail=f"{result.detail}; {_UNKNOWN_SETTINGS}")
                if result.outcome != "match":
                    return result
                process = None
        if task.needs_cleared_sketch:
            with contextlib.suppress(ReplayError, OSError):
                cleared = await self._run_job(audit, inputs, replace(job, rounds=job.rounds[-1:], kind="cleared"), None)
                return replace(result, cleared_sketch=cleared.cleared_sketch)
        return result

    async def _judge_job(
        self, audit: Audit, inputs: ReplayInputs, job: ReplayJob, process: ReplayProcess | None
    ) -> ReplayResult:
        """Runs `job`, and blames the worker for a failure only if a control run without the worker's state succeeds.

        Raises UnavailableError otherwise, or MachineFaultError. A crash must happen twice, but a timeout only once,
        since a worker could otherwise occupy the slot for twice as long. The leader has each mismatch replayed again.
        """
        for _ in range(2):
            try:
                return await self._run_job(audit, inputs, job, process)
            except MachineFaultError:
                raise
            except ReplayError as error:
                failure, process = error, None
            if isinstance(failure, ReplayTimeoutError):
                break
        try:
            await self._run_job(audit, inputs, replace(job, rounds=job.rounds[:1], kind="control"), None)
        except ReplayError as error:
            raise UnavailableError(f"without the worker's state too, {error}") from None
        return ReplayResult(outcome="missing_state", detail=f"with the worker's state, {failure}")

    async def _run_job(
        self, audit: Audit, inputs: ReplayInputs, job: ReplayJob, process: ReplayProcess | None
    ) -> ReplayResult:
        async with contextlib.AsyncExitStack() as stack:
            claim = None if job.kind == "control" else job.rounds[0].claim
            process = process or await stack.enter_async_context(self._start_replay(audit.task, inputs, claim))
            with audit.measure_phase("start"):
                await process.wait_until_ready(_BASE_TIMEOUT_SECONDS + _TIMEOUT_FACTOR * self.profile.start_seconds)
            async with self.slots:
                process.send_job(job)
                timeout_seconds = _BASE_TIMEOUT_SECONDS + _TIMEOUT_FACTOR * self.profile.round_seconds * len(job.rounds)
                with audit.measure_phase("replay"):
                    return await process.wait_for_result(ReplayResult, timeout_seconds)

    async def _find_settings(self, task: AuditTask, claim: ReplayClaim) -> ScriptSettings | None:
        """A worker can read an edit shortly before it is committed, so the round after the audited ones counts too."""
        last_round = task.contributions[-1].header.round + 1
        return await self.setting_history.find_settings(claim.setting_digests, last_round)

    @contextlib.asynccontextmanager
    async def _start_replay(
        self, task: AuditTask, inputs: ReplayInputs, claim: ReplayClaim | None
    ) -> AsyncIterator[ReplayProcess]:
        """Starts the script with the worker count and the settings of `claim`, if the run can have had them."""
        setup = ReplaySetup(input_directory=str(inputs.directory), manifest=self.cache.slicing.manifest)
        worker_count = claim.worker_count if claim else 0
        if not max(self.first_worker_count, task.worker + 1) <= worker_count <= task.worker_count:
            worker_count = task.worker_count
        settings = (claim and await self._find_settings(task, claim)) or self.setting_history.own_settings
        async with start_replay(
            self.fork_server, self.config, setup, task.worker, worker_count, 0, settings
        ) as process:
            yield process


def _split_at_restarts(rounds: Sequence[ReplayedRound]) -> list[tuple[ReplayedRound, ...]]:
    """Splits `rounds` at each reset and each change of the claimed configuration, where the worker can have restarted.

    Raises UnavailableError if a contribution is missing.
    """
    chains: list[tuple[ReplayedRound, ...]] = [(rounds[0],)]
    for replayed in rounds[1:]:
        previous = chains[-1][-1]
        if not replayed.claim.is_reset and previous.contribution.next_round != replayed.commit.round:
            raise UnavailableError(f"the task lacks the contribution that precedes round {replayed.commit.round}")
        old, new = ((claim.worker_count, claim.setting_digests) for claim in (previous.claim, replayed.claim))
        if replayed.claim.is_reset or old != new:
            chains.append((replayed,))
        else:
            chains[-1] += (replayed,)
    return chains


def _shorten_text(text: str) -> str:
    """Shortens `text`, which a worker can influence. Keeps both ends, since a traceback ends with its cause."""
    text = "".join(character if character.isprintable() else " " for character in text)
    half = _MAX_DETAIL_LENGTH // 2
    return text if len(text) <= _MAX_DETAIL_LENGTH else f"{text[:half]} ... {text[-half:]}"
