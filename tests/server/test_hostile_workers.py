"""Invalid requests from a worker with a valid certificate, against real server processes."""

import asyncio
import contextlib
import threading

import msgspec
import numpy as np
import psutil
import pytest

import pullpush
from harness.clusters import start_array_cluster
from harness.faults.hostile import open_request, read_reply
from pullpush.algorithm.codec import encode
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.concurrency import race
from pullpush.config import Config, RunSettings
from pullpush.errors import RefusedError, RunFailedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import ContributionHeader
from pullpush.server.commit_log.sqlite import SqliteLog
from pullpush.transport import client as transport_module
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.client import CONTRIBUTION_HEADER, VERSION_HEADER, Transport
from pullpush.transport.credentials import Identity, create_tls_context

TENSORS = {"weight": np.zeros(512, np.float32), "count": np.zeros(1, np.int64)}
HOSTILE = Identity("worker", "3")
AGGREGATOR = "aggregator-0"


@contextlib.contextmanager
def start_cluster(directory, use_etcd=False):
    run = RunSettings(rounds=2, local_steps=10, quorum=2, deadline_seconds=0.2)
    algorithm = AlgorithmSettings(rule="mean", outer_rate=1, outer_momentum=0, upload_bits=32, download_bits=32)
    with (
        start_array_cluster(directory, TENSORS, run, worker_count=4, algorithm=algorithm, use_etcd=use_etcd) as cluster,
        pullpush.Client(cluster.config.path, timeout_seconds=120) as client,
    ):
        header = ContributionHeader(
            run_id=client.get_manifest().run_id,
            round=1,
            parent_hash=client.get_head().commit.model_hash,
            nonce="first",
            steps=10,
            train_seconds=1,
            projected_seconds=1,
        )
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0).close()  # Returns once round 1 is open.
        yield cluster.config, client, header


@pytest.fixture(scope="module")
def idle_run(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("idle"), use_etcd=True) as run:
        yield run


def create_payload(value=1000.0, count=512):
    return encode(np.full(count, value, np.float32), 32)


def send_request(config, server, path, body=b"", headers=None, identity=HOSTILE):
    """Returns the reason of the refusal, or "accepted"."""

    async def send():
        transport = Transport(config, identity)
        try:
            async with transport.request(server, path, body, headers=headers):
                return "accepted"
        except RefusedError as error:
            return error.reason
        finally:
            await transport.close()

    return asyncio.run(send())


def send_contribution(config, header, payload, index=0, identity=HOSTILE, **changes):
    headers = {CONTRIBUTION_HEADER: msgspec.json.encode(msgspec.structs.replace(header, **changes)).decode()}
    return send_request(config, AGGREGATOR, f"/contribute/{index}", payload, headers, identity)


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"round": 0}, "late"),
        ({"round": 7}, "early"),
        ({"run_id": "other"}, "wrong-run"),
        ({"parent_hash": "0" * 64}, "wrong-parent"),
        ({"steps": 0}, "wrong-steps"),
        ({"steps": 10**9}, "wrong-steps"),
        ({"round": 10**30}, "malformed"),
        ({"train_seconds": -1}, "malformed"),
        ({"nonce": "x" * 1000}, "malformed"),
        ({"index": 2}, "wrong-size"),
        ({"index": -1}, "wrong-size"),
        ({"index": "x"}, "malformed"),
        ({"payload": create_payload(count=256)}, "wrong-size"),
        ({"payload": create_payload(count=2**14)}, "wrong-size"),
        ({"payload": create_payload(np.nan)}, "non-finite"),
        ({"payload": create_payload(np.inf)}, "non-finite"),
        ({"payload": create_payload(1e38)}, "non-finite"),
    ],
)
def test_invalid_contribution_is_refused_with_its_reason(idle_run, changes, reason):
    config, _, header = idle_run
    assert send_contribution(config, header, **{"payload": create_payload()} | changes) == reason


@pytest.mark.parametrize(
    ("server", "paths"),
    [
        (AGGREGATOR, ["link", "residual/1/a/0", "exchange/1/a/0", "probe", "unknown"]),
        ("replica-0", ["status", "records", "commit", "prepare", "initialize", "filter/1/a/0", "snapshot/0/a/0"]),
        ("coordinator-0", ["status", "revoke"]),
    ],
)
def test_worker_may_not_call_server_or_operator_paths(idle_run, server, paths):
    assert {send_request(idle_run[0], server, f"/{path}") for path in paths} == {"forbidden"}


@pytest.mark.parametrize("path", ["/snapshot/0", "/snapshot/-1/a/0", "/snapshot/0/a.b/0", "/candidate/x/a/0"])
def test_malformed_blob_path_is_refused(idle_run, path):
    assert send_request(idle_run[0], AGGREGATOR, path) == "malformed"


def test_other_protocol_version_is_refused(idle_run):
    assert send_request(idle_run[0], AGGREGATOR, "/contribute/0", headers={VERSION_HEADER: "0"}) == "version"


def test_certificate_of_another_run_is_refused(idle_run, tmp_path):
    config = idle_run[0]
    other = Config(config.document, tmp_path / "cluster.toml")
    create_credentials(other)
    (tmp_path / "credentials" / "ca.pem").write_bytes(config.resolve_path("credentials", "ca.pem").read_bytes())
    with pytest.raises(UnavailableError):
        send_request(other, AGGREGATOR, "/contribute/0")


def test_etcd_refuses_a_worker_certificate(idle_run, monkeypatch):
    config = idle_run[0]
    context = create_tls_context(config, HOSTILE)
    context.load_verify_locations(config.resolve_path("credentials", "etcd-ca.pem"))
    monkeypatch.setattr(transport_module, "create_tls_context", lambda *_: context)
    with pytest.raises(UnavailableError, match="unreachable"):
        send_request(config, "etcd-0", "/v3/kv/range", b'{"key": "AA=="}')


def train_honestly(config, index):
    with pullpush.ArrayWorker(TENSORS, config.path, index=index) as worker:
        while worker.begin_round():
            worker.parameters += 1
            worker.finish_round(10, 0.0)


def test_inconsistent_stalled_and_revoked_work_leaves_no_trace(tmp_path):
    with start_cluster(tmp_path) as (config, client, header):
        buffers = np.full(8, 9, np.uint8)
        assert send_contribution(config, header, create_payload()) == "accepted"
        assert send_contribution(config, header, create_payload()) == "accepted"
        assert send_contribution(config, header, buffers, index=1, nonce="second") == "accepted"

        async def stall_until_refused():
            text = msgspec.json.encode(header)
            async with open_request(config, 2, AGGREGATOR, "/contribute/0", 2048, text) as (reader, writer):
                writer.write(b"ab")
                await writer.drain()
                threads = [threading.Thread(target=train_honestly, args=(config, i), daemon=True) for i in (0, 1)]
                for thread in threads:
                    thread.start()
                return await read_reply(reader), threads

        reply, threads = asyncio.run(stall_until_refused())
        assert reply == "late"
        records = list(client.follow_commits(1))
        for thread in threads:
            thread.join()
        assert [record.contributors for record in records] == [(0, 1), (0, 1)]
        assert records[0].refusals[3] == "inconsistent"
        assert {name: set(array.tolist()) for name, array in client.get_model(1).items()} == {
            "weight": {1},
            "count": {0},
        }

        client.revoke(3)
        with pytest.raises(RunFailedError, match="revoked worker 3"):
            pullpush.ArrayWorker(TENSORS, config.path, index=3)
        assert send_contribution(config, header, create_payload()) == "revoked"


def test_revocation_that_would_leave_no_quorum_is_refused(tmp_path):
    with start_cluster(tmp_path) as (config, client, _):
        revoked = list(range(config.quorum, config.worker_count))
        for worker in (*revoked, revoked[0]):
            client.revoke(worker)
        with pytest.raises(pullpush.ConfigError, match="fewer than the quorum"):
            client.revoke(0)
        assert client.get_status().revoked == revoked


def test_deposed_leader_confirms_no_revocation(tmp_path):
    """Its successor may already have read the revoked workers."""
    with start_cluster(tmp_path) as (config, _, _), pullpush.Client(config.path, timeout_seconds=0) as client:
        client.get_status()
        log = SqliteLog(config.resolve_path(config.run.data_directory, "log.sqlite"))

        async def revoke_after_takeover():
            epoch = await log.acquire_leadership("successor", {"coordinator-0"})
            revocation = asyncio.create_task(asyncio.to_thread(client.revoke, 3))
            while not (await asyncio.wait([revocation], timeout=0.1))[0]:
                await log.renew_leadership(epoch)
            await revocation

        with pytest.raises(pullpush.UnavailableError):
            asyncio.run(revoke_after_takeover())


def test_header_that_is_not_text_is_refused(idle_run):
    async def send():
        async with open_request(idle_run[0], int(HOSTILE.name), AGGREGATOR, "/contribute/0", header=b"\xff") as streams:
            return await read_reply(streams[0])

    assert asyncio.run(send()) == "malformed"


def test_second_upload_of_a_slice_supersedes_a_stalled_one(idle_run):
    config, _, header = idle_run

    async def send():
        arguments = config, 2, AGGREGATOR, "/contribute/0", 2048, msgspec.json.encode(header)
        async with open_request(*arguments) as (first, _), open_request(*arguments) as (second, _):
            return await race(read_reply(first), read_reply(second))

    assert asyncio.run(send()) == "superseded"


def test_worker_that_is_not_in_the_cluster_file_is_refused(idle_run):
    config, _, header = idle_run
    workers = (msgspec.structs.replace(config.document.workers[0], count=5),)
    create_credentials(Config(msgspec.structs.replace(config.document, workers=workers), config.path))
    assert send_contribution(config, header, create_payload(), identity=Identity("worker", "4")) == "unknown-worker"


def test_unread_downloads_and_truncated_uploads_pin_little_memory(tmp_path):
    """The 20 snapshots take 336 MB, and the 20 uploads 168 MB."""
    tensors = {"weight": np.zeros(2**21, np.float32)}
    run = RunSettings(rounds=21, local_steps=10, quorum=1, snapshot_interval=1)
    algorithm = AlgorithmSettings(rule="mean", upload_bits=32)
    with start_array_cluster(tmp_path, tensors, run, algorithm=algorithm) as cluster:
        config = cluster.config
        with pullpush.ArrayWorker(tensors, config.path, index=0) as worker, pullpush.Client(config.path) as client:
            while worker.begin_round().number <= 20:
                worker.finish_round(10, 0.0)
            commits = [record.commit for record in client.get_records(1)]
            fields = {"run_id": client.get_manifest().run_id, "parent_hash": commits[-1].model_hash, "nonce": "a"}
        header = ContributionHeader(**fields, round=21, steps=10, train_seconds=1, projected_seconds=1)
        process = psutil.Process(cluster.processes[AGGREGATOR].pid)
        initial_bytes = process.memory_info().rss

        async def send():
            async with contextlib.AsyncExitStack() as stack:
                for commit in commits:
                    path = routes.CACHED_SNAPSHOT.get_path(commit.round, commit.attempt, 0)
                    await stack.enter_async_context(open_request(config, 0, AGGREGATOR, path))
                for _ in commits:
                    arguments = config, 0, AGGREGATOR, "/contribute/0", 2**23, msgspec.json.encode(header)
                    async with open_request(*arguments) as (_, writer):
                        writer.write(bytes(2**23 - 1))
                        await writer.drain()
                        await asyncio.sleep(0.05)
                return process.memory_info().rss

        assert asyncio.run(send()) - initial_bytes < 120e6
