"""The auditor's process, which runs the self-test and then takes audits from the leader until the run ends."""

import asyncio
import contextlib
import logging
import secrets
import shutil
import tempfile
from pathlib import Path

from pullpush.auditor.fork_server import ForkServer, Script
from pullpush.auditor.model_cache import ModelCache
from pullpush.auditor.replayer import Audit, Replayer
from pullpush.auditor.self_test import ScriptProfile, run_self_test, select_tested_worker
from pullpush.auditor.setting_history import SettingHistory
from pullpush.auditor.state_inbox import StateInbox
from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, create_event_loop, race, start_task, try_each
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.logs import JsonFormatter
from pullpush.protocol import routes
from pullpush.protocol.audit import AuditorPoll, AuditReport
from pullpush.protocol.records import Record
from pullpush.protocol.routes import MessageRoute, Reply, Request
from pullpush.storage.head import read_live_head
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.budget import BASE_LIMITS, Limit, charge_log_record
from pullpush.transport.credentials import Identity, read_sketch_seed
from pullpush.transport.service import Service
from pullpush.worker.environment import select_worker_state_directory
from pullpush.worker.script_settings import ScriptSettings

_CALL_IDLE_SECONDS = 4.0
_HEAD_INTERVAL_SECONDS = 2.0
_BUSY_POLL_SECONDS = 0.5
_MAX_BYTES_PER_VALUE = 32
"""Allows eight float32 vectors beyond the self-test's state, since a script can add parameter groups later."""

_logger = logging.getLogger(__name__)


def run_auditor(config: Config, name: str, script: Script) -> None:
    """Runs the auditor `name` until the run ends. Call before starting threads. Safe to kill at any moment.

    Raises ConfigError if the script does not replay.
    """
    if name not in config.auditors:
        raise ConfigError(f"{config.path}: there is no auditor named {name!r}")
    with ForkServer(script) as fork_server:
        handler = logging.StreamHandler()
        handler.setFormatter(JsonFormatter(name))
        handler.addFilter(charge_log_record)
        logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)

        async def serve() -> None:
            auditor = Auditor(config, name, fork_server)
            async with contextlib.aclosing(auditor):
                await auditor.serve()

        with asyncio.Runner(loop_factory=create_event_loop) as runner:
            runner.run(serve())


class Auditor(Service):
    """The auditor service.

    It accepts one audit more than it has slots, so that starts and transfers overlap replays.
    """

    def __init__(self, config: Config, name: str, fork_server: ForkServer) -> None:
        super().__init__(config, name)
        self._spec = config.auditors[name]
        self._fork_server = fork_server
        self._sketch_seed = read_sketch_seed(config)
        self._source = ReplicaSource(self.transport, self._spec.site)
        self._audits: dict[int, Audit] = {}
        self._leader_name = ""

    def _find_endpoint(self, config: Config) -> tuple[Identity, tuple[str, int]]:
        spec = config.auditors[self.name]
        return Identity("auditor", self.name), (spec.host, spec.port)

    async def aclose(self) -> None:
        """Closes the connections."""
        await self.transport.close()

    async def run(self) -> None:
        """Takes audits until the run has ended."""
        directory = (select_worker_state_directory(self.config) / "auditors" / self.name).absolute()
        shutil.rmtree(directory, ignore_errors=True)  # A killed earlier process may have left its inputs.
        directory.mkdir(0o700, parents=True)
        try:
            await race(self._wait_for_final_round(), self._take_audits(directory))
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    async def _wait_for_final_round(self) -> None:
        while True:
            self._fork_server.check_alive()
            with contextlib.suppress(*TRANSIENT_ERRORS):
                if (head := await read_live_head(self._source, None)) and head.commit.is_final:
                    return
            await asyncio.sleep(_HEAD_INTERVAL_SECONDS)

    async def _take_audits(self, directory: Path) -> None:
        index = select_tested_worker(self.config, self._spec.site)
        _logger.info("testing whether the script replays, as worker %d", index)
        with tempfile.TemporaryDirectory(dir=directory) as test_directory:
            profile = await run_self_test(self._fork_server, self.config, index, Path(test_directory))
        _logger.info("the script replays; a round takes %.2f s in %s", profile.round_seconds, profile.environment)
        replayer = self._create_replayer(profile, await self._read_first_record(), directory)
        incarnation = secrets.token_hex(8)
        loop = asyncio.get_running_loop()
        while True:
            has_idle_slot = self._has_idle_slot()
            poll = AuditorPoll(
                incarnation=incarnation,
                environment=profile.environment,
                running_audit_ids=tuple(self._audits),
                awaited_audit_ids=tuple(key for key, audit in self._audits.items() if audit.awaited),
                transfer_seconds={
                    key: audit.transfer_seconds
                    for key, audit in self._audits.items()
                    if audit.transfer_seconds is not None
                },
                has_idle_slot=has_idle_slot,
            )
            try:
                task = await self._call_leader(routes.POLL_AUDIT, poll)
            except TRANSIENT_ERRORS:
                await asyncio.sleep(2 * RETRY_SECONDS)
                continue
            replayer.inbox.record_leader_contact()
            if task and task.audit_id not in self._audits:
                self._audits[task.audit_id] = audit = Audit(task)
                start_task(self._complete_audit(replayer, audit))
            deadline = loop.time() + _BUSY_POLL_SECONDS
            while not self._has_idle_slot() and loop.time() < deadline:
                await asyncio.sleep(0.02)

    def _has_idle_slot(self) -> bool:
        # If a slow upload holds a slot, one more audit shows the leader whether the link is the cause.
        audits = [audit for audit in self._audits.values() if audit.holds_slot]
        return len(audits) <= self._spec.count + any(audit.awaited for audit in audits)

    async def _read_first_record(self) -> Record:
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                self._source.head = await read_live_head(self._source, None)
                if self._source.head:
                    return await self._source.read_record(0)
            await asyncio.sleep(2 * RETRY_SECONDS)

    def _create_replayer(self, profile: ScriptProfile, first_record: Record, directory: Path) -> Replayer:
        assert first_record.manifest is not None and first_record.membership is not None
        first_record.manifest.check_config(self.config)
        cache = ModelCache(self._source, first_record.manifest)
        max_state_size = 2 * profile.state_size + _MAX_BYTES_PER_VALUE * cache.slicing.layout.value_count
        inbox = StateInbox(max_state_size, lambda path: self.transport.request(self._leader_name, path))
        byte_count = inbox.max_state_size + BASE_LIMITS["received bytes"].capacity
        self.budgets.set_limits({**BASE_LIMITS, "received bytes": Limit(2 * byte_count, byte_count)})
        self.add_route(routes.STORE_STATE, lambda call: inbox.receive_state(call, self.get_host(call)))
        return Replayer(
            config=self.config,
            fork_server=self._fork_server,
            profile=profile,
            cache=cache,
            inbox=inbox,
            slots=asyncio.Semaphore(self._spec.count),
            sketch_seed=self._sketch_seed,
            directory=directory,
            first_worker_count=first_record.membership.worker_count,
            setting_history=SettingHistory(self._source, first_record, ScriptSettings.from_config(self.config)),
        )

    async def _complete_audit(self, replayer: Replayer, audit: Audit) -> None:
        task = audit.task
        try:
            report = await replayer.run_audit(audit)
            audit.is_stalled = True
            rounds = [contribution.header.round for contribution in task.contributions]
            phases = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in audit.seconds.items())
            summary = f"{report.outcome} ({phases}) {report.detail}".strip()
            if not await self._send_report(report):
                _logger.info("worker %d, rounds %s: the leader has dropped this audit", task.worker, rounds)
            else:
                level = logging.INFO if report.outcome == "match" else logging.WARNING
                _logger.log(level, "worker %d, rounds %s: %s", task.worker, rounds, summary)
            if report.outcome == "lost":  # Delay, so that a persistent fault does not consume picks at full speed.
                audit.is_stalled = False
                await asyncio.sleep(1)
        finally:
            del self._audits[task.audit_id]

    async def _send_report(self, report: AuditReport) -> bool:
        """Retries until the leader has `report`. Returns whether the leader still had the audit as running."""
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                return await self._call_leader(routes.REPORT_AUDIT, report)
            await asyncio.sleep(2 * RETRY_SECONDS)

    async def _call_leader(self, route: MessageRoute[Request, Reply], message: Request) -> Reply:
        """Calls `route` on the last known leader first, then on the others.

        A standby answers that it is unavailable.
        """

        async def call_coordinator(name: str) -> Reply:
            try:
                reply = await self.transport.call(name, route, message, idle_seconds=_CALL_IDLE_SECONDS)
            except TRANSIENT_ERRORS:
                self._leader_name = "" if name == self._leader_name else self._leader_name
                raise
            self._leader_name = name
            return reply

        names = [spec.name for spec in self.config.get_servers("coordinator")]
        return await try_each(sorted(names, key=lambda name: name != self._leader_name), call_coordinator)
