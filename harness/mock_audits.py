"""Mock workers and auditors that speak the protocol to real servers, one step at a time."""

import asyncio
import contextlib
import secrets
import time

import msgspec
import numpy as np
from aiohttp import WSMsgType

import pullpush
from harness.clusters import start_array_cluster
from pullpush.algorithm.codec import encode
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.client.operations import call_leader
from pullpush.concurrency import TRANSIENT_ERRORS, LoopThread, gather_all, start_task
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.files import compute_hash
from pullpush.protocol import routes
from pullpush.protocol.announcement_stream import decode_announcement
from pullpush.protocol.audit import AuditorPoll, AuditReport, ReplayClaim, compute_environment_hash
from pullpush.protocol.messages import ContributionHeader
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import CONTRIBUTION_HEADER, Transport
from pullpush.transport.credentials import OPERATOR, Identity, get_host_identity

TENSORS = {"weight": np.zeros(1024, np.float32)}
ENVIRONMENT = {"device": "cpu"}
TIMEOUT_SECONDS = 60
# Without a drift correction, the sketch that a matching replay reports is zero.
SETTINGS = AlgorithmSettings(rule="audited", byzantine_fraction=0.2, drift_gain=0, upload_bits=32, download_bits=32)


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.02)
    return value


class MockWorker:
    """Obeys `must_reset`, and uploads noise. `claim_changes` are applied to each claim."""

    def __init__(self, config, index, host):
        self.index = index
        self.transport = Transport(config, get_host_identity(host, index))
        self.announcement = None
        self.claim_changes = {}
        self.header_changes = {}
        self.slice_hashes = {}
        """By round."""
        self._subscriptions = [start_task(self._subscribe(spec.name)) for spec in config.get_servers("coordinator")]

    async def _subscribe(self, coordinator):
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                async with self.transport.subscribe(coordinator, routes.SUBSCRIBE.get_path()) as websocket:
                    announcement = None
                    async for message in websocket:
                        if message.type == WSMsgType.BINARY:
                            announcement = decode_announcement(message.data, announcement)
                            self.announcement = announcement or self.announcement
            await asyncio.sleep(0.1)

    async def contribute(self, slicing):
        announcement = self.announcement
        round_number = announcement.head.round + 1
        claim = ReplayClaim(
            state_hash=f"state-{self.index}-{round_number}",
            batch_count=10,
            is_reset=announcement.audit.must_reset or not self.slice_hashes,
            rate_sums=np.ones(len(slicing.manifest.tensors), np.float32).tobytes(),
            environment_hash=compute_environment_hash(ENVIRONMENT),
        )
        header = ContributionHeader(
            run_id=slicing.manifest.run_id,
            round=round_number,
            parent_hash=announcement.head.model_hash,
            nonce=secrets.token_hex(8),
            steps=10,
            train_seconds=TIMEOUT_SECONDS,
            projected_seconds=TIMEOUT_SECONDS,  # So that a round waits for every subscribed worker.
            replay=msgspec.structs.replace(claim, **self.claim_changes),
        )
        headers = {
            CONTRIBUTION_HEADER: msgspec.json.encode(msgspec.structs.replace(header, **self.header_changes)).decode()
        }
        generator = np.random.default_rng([self.index, round_number])
        hashes = []
        for index in slicing.indices:
            payload = encode(generator.standard_normal(slicing.get_payload_size(index, 32) // 4, np.float32), 32)
            target = announcement.placement.get_upload_target(announcement.site, index)
            async with self.transport.request(target, routes.CONTRIBUTE.get_path(index), payload, headers=headers):
                hashes.append(compute_hash(payload))
        self.slice_hashes[round_number] = tuple(hashes)

    async def close(self):
        for task in self._subscriptions:
            task.cancel()
        await self.transport.close()


class MockAuditor:
    """Takes and reports audits only when told to."""

    def __init__(self, fleet, name):
        self.fleet = fleet
        self.identity = Identity("auditor", name)
        self.environment = ENVIRONMENT
        self.incarnation = "first"
        self.running_ids = set()

    def poll(self, has_idle_slot=True):
        poll = AuditorPoll(
            incarnation=self.incarnation,
            environment=self.environment,
            running_audit_ids=tuple(self.running_ids),
            has_idle_slot=has_idle_slot,
        )
        if task := self.fleet.call(self.identity, routes.POLL_AUDIT, poll):
            self.running_ids.add(task.audit_id)
        return task

    def report(self, task, outcome="match", **changes):
        report = AuditReport(
            audit_id=task.audit_id,
            outcome=outcome,
            mismatched_round=task.contributions[-1].header.round if outcome == "mismatch" else None,
            correction_sketches=bytes(4 * TENSOR_SKETCH_SIZE),
        )
        is_running = self.fleet.call(self.identity, routes.REPORT_AUDIT, msgspec.structs.replace(report, **changes))
        self.running_ids.discard(task.audit_id)
        return is_running

    def take_task(self, worker):
        """Passes the other workers' audits until it gets one of `worker`."""
        while (task := self.poll()).worker != worker:
            self.report(task)
        return task


class MockFleet:
    """The workers, the auditors and the operator of a running cluster."""

    def __init__(self, cluster, client, thread):
        self.cluster = cluster
        self.client = client
        self.workers = {}
        self.auditors = [MockAuditor(self, name) for name in cluster.config.auditors]
        self._thread = thread
        self._transports = {}
        self._slicing = Slicing(client.get_manifest())

    def call(self, identity, route, message, server=None):
        """Calls `server`, or else the leader, until it is available."""

        async def call_until_answered():
            if identity not in self._transports:
                self._transports[identity] = Transport(self.cluster.config, identity)
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while True:
                    with contextlib.suppress(UnavailableError):
                        if server:
                            return await self._transports[identity].call(server, route, message)
                        return await call_leader(self._transports[identity], route, message, 10)
                    await asyncio.sleep(0.1)

        return self._thread.run(call_until_answered())

    def get_status(self):
        return self.call(OPERATOR, routes.RUN_STATUS, None)

    def get_roster(self):
        return self.call(OPERATOR, routes.MEMBERSHIP, None).roster

    def pardon(self, *workers):
        self.call(OPERATOR, routes.PARDON, set(workers))

    def report_hosts(self):
        """Makes every spare a waiting one, for five seconds. Returns the assignment."""
        return self.call(OPERATOR, routes.HOST_REPORT, b"")

    def start_worker(self, index, host=None):
        async def create_worker():
            return MockWorker(self.cluster.config, index, host or self.cluster.config.worker_hosts[index])

        self.stop_worker(index)
        worker = self.workers[index] = self._thread.run(create_worker())
        wait_until(lambda: worker.announcement)
        return worker

    def stop_worker(self, index):
        if worker := self.workers.pop(index, None):
            self._thread.run(worker.close())

    def wait_for_announcement(self, predicate):
        workers = self.workers.values()
        wait_until(lambda: all(w.announcement.placement.owners and predicate(w.announcement) for w in workers))

    def send_contributions(self, indices=None):
        self.wait_for_announcement(lambda _: True)
        workers = [self.workers[index] for index in indices or self.workers]
        self._thread.run(gather_all(worker.contribute(self._slicing) for worker in workers))

    def run_rounds(self, count=1):
        """Returns the last record. The auditors send a heartbeat in each round."""
        for _ in range(count):
            for auditor in self.auditors:
                auditor.poll(has_idle_slot=False)
            round_number = max(worker.announcement.head.round for worker in self.workers.values()) + 1
            self.wait_for_announcement(lambda announcement, head=round_number - 1: announcement.head.round == head)
            self.send_contributions()
            self.wait_for_announcement(lambda announcement, head=round_number: announcement.head.round == head)
        return self.client.get_records(round_number, round_number)[0]

    def convict(self, worker):
        """Reports two mismatches, and returns once the conviction is committed."""
        for auditor in (self.auditors[0], self.auditors[-1]):
            auditor.report(auditor.take_task(worker), "mismatch", detail="slice 0 differs")
        wait_until(lambda: worker in self.get_roster().list_convicted_workers())
        self.stop_worker(worker)

    def restart_servers(self, names=None, while_stopped=lambda: None):
        """Kills and restarts the servers, and returns once a new leader has announced a round."""
        epoch = max(worker.announcement.epoch for worker in self.workers.values())
        for name in names or self.cluster.processes:
            self.cluster.processes[name].kill()
        while_stopped()
        self.cluster.start()
        self.wait_for_announcement(lambda announcement: announcement.epoch != epoch)

    async def close(self):
        await gather_all(peer.close() for peer in (*self.workers.values(), *self._transports.values()))


@contextlib.contextmanager
def start_mock_fleet(
    directory, *, tensors=TENSORS, rounds=200, quorum=3, takeover_seconds=None, has_polled=True, **options
):
    """`options` are those of `LocalCluster.create`."""
    run = RunSettings(rounds=rounds, local_steps=10, quorum=quorum, takeover_seconds=takeover_seconds)
    options = {"worker_count": 5, "auditor_count": 1, "sketch_seed": 0, "algorithm": SETTINGS} | options
    with (
        start_array_cluster(directory, tensors, run, **options) as cluster,
        pullpush.Client(cluster.config.path, timeout_seconds=TIMEOUT_SECONDS) as client,
    ):
        thread = LoopThread()
        fleet = MockFleet(cluster, client, thread)
        try:
            for auditor in fleet.auditors if has_polled else ():
                auditor.poll(has_idle_slot=False)
            for index in range(options["worker_count"]):
                fleet.start_worker(index)
            yield fleet
        finally:
            thread.close(fleet.close)
