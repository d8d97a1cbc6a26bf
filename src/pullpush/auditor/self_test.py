"""Tests that a script replays: one process records two rounds, and a fresh process repeats each round."""

import asyncio
import contextlib
import math
import tempfile
import time
from pathlib import Path
from typing import NamedTuple, Self

from pullpush.auditor.fork_server import ForkServer, Script
from pullpush.auditor.replay_process import ReplayError, start_replay
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.protocol.audit import ReplayEnvironment
from pullpush.worker.audit.replay_files import Recording, ReplayedRound, ReplayJob, ReplayResult, ReplaySetup

_ADVICE = (
    "A round must depend only on the model, the optimizer, the batches and `worker.round`. Look for a counter or a "
    "moving average that the loop or a sampler keeps, a change in one epoch that later epochs rely on (`epoch == 5` "
    "in place of `epoch >= 5`), a buffer with persistent=False, a generator that the script seeds by itself or not at "
    "all, a shard whose order differs between starts (os.listdir, a set), or a use of LOCAL_RANK or the clock"
)


class ScriptProfile(NamedTuple):
    """The self-test's measurements of a script."""

    environment: ReplayEnvironment
    group_keys: tuple[str, ...]
    state_size: int
    start_seconds: float
    """The time until a fresh interpreter had recorded its rounds, which is an upper bound on a start."""
    round_seconds: float

    @classmethod
    def from_recording(cls, recording: Recording, start_seconds: float) -> Self:
        """Returns the profile of `recording`, without its recorded rounds."""
        return cls(
            recording.environment, recording.group_keys, recording.state_size, start_seconds, recording.round_seconds
        )

    def create_job(self, rounds: tuple[ReplayedRound, ...], sketch_seed: int | None = None) -> ReplayJob:
        """Returns the job that replays `rounds` as the self-test did."""
        return ReplayJob(
            rounds=rounds, environment=self.environment, group_keys=self.group_keys, sketch_seed=sketch_seed
        )


def check_replay(config: Config, script: Script, worker_index: int | None = None) -> ReplayEnvironment:
    """Raises ConfigError with the cause unless `script` replays. Needs no servers; call it before starting threads."""
    with ForkServer(script) as fork_server, tempfile.TemporaryDirectory() as directory:
        index = select_tested_worker(config, None) if worker_index is None else worker_index
        return asyncio.run(run_self_test(fork_server, config, index, Path(directory))).environment


def select_tested_worker(config: Config, site: str | None) -> int:
    """Returns the last of the site's workers with the largest shard. Index 0 would hide a script's default index."""
    indices = [index for index, worker_site in enumerate(config.worker_sites) if site in (None, worker_site)]
    if not indices:
        raise ConfigError(f"{config.path}: the auditor's site {site!r} has no workers")
    return max(indices, key=lambda index: (config.shard_sizes[index], index))


async def run_self_test(fork_server: ForkServer, config: Config, worker_index: int, directory: Path) -> ScriptProfile:
    """Like `check_replay`, but returns the profile, and leaves `fork_server` with the script's libraries imported."""
    identity = worker_index, config.worker_count
    try:
        started_at = time.monotonic()
        recording = await _record_rounds(fork_server, config, worker_index, directory)
        profile = ScriptProfile.from_recording(recording, time.monotonic() - started_at)
        await fork_server.preload_modules(recording.modules, recording.variables, recording.import_path)
        setup = ReplaySetup(input_directory=str(directory), manifest=recording.manifest)
        for replayed in recording.rounds:
            async with start_replay(fork_server, config, setup, *identity) as process:
                process.send_job(profile.create_job((replayed,)))
                result = await process.wait_for_result(ReplayResult, math.inf)
            if result.outcome != "match":
                raise ConfigError(
                    f"the script does not replay, so audits would convict honest workers. In a fresh process of "
                    f"worker {worker_index}, {result.detail}. {_ADVICE}"
                )
    except ReplayError as error:
        raise ConfigError(f"the script cannot be audited: as worker {worker_index} of the self-test, {error}") from None
    return profile


async def _record_rounds(fork_server: ForkServer, config: Config, worker_index: int, directory: Path) -> Recording:
    """Records with LOCAL_RANK 1 if workers share hosts and this host has that device. A replay has LOCAL_RANK 0."""

    async def record_with_local_rank(local_rank: int) -> Recording:
        setup = ReplaySetup(input_directory=str(directory))
        async with start_replay(fork_server, config, setup, worker_index, config.worker_count, local_rank) as process:
            return await process.wait_for_result(Recording, math.inf)

    if len({group.host for group in config.document.workers}) < config.worker_count:
        with contextlib.suppress(ReplayError):
            return await record_with_local_rank(1)
    return await record_with_local_rank(0)
