"""OTHER-3: a single refused upload appears in the record of its own round."""

import asyncio

import msgspec
import numpy as np
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from harness.floods import AGGREGATOR, format_request, open_connection, read_response
from pullpush.config import RunSettings
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import CONTRIBUTION_HEADER
from tests.server.builders import create_header
from tests.server.test_aggregator_faults import train_round

TENSORS = {"weight": np.zeros(512, np.float32)}
TRUNCATED_WORKER = 1
REVOKED_WORKER = 2


async def send_as_revoked_worker(config, request):
    async with open_connection(config, REVOKED_WORKER, AGGREGATOR) as (reader, writer):
        writer.write(request)
        return str(await read_response(reader))


async def send_refused_uploads(config, manifest, head):
    header = replace(create_header(head.round + 1), run_id=manifest.run_id, parent_hash=head.model_hash, steps=10)
    size = Slicing(manifest).get_payload_size(0, config.algorithm.upload_bits)
    fields = f"Content-Length: {size}\r\n{CONTRIBUTION_HEADER}: {msgspec.json.encode(header).decode()}\r\n"
    upload = format_request("/contribute/0", fields=fields) + bytes(size)
    # The model has no slice 99, so the refusal of this request is not recorded.
    probe = format_request("/contribute/99", fields=fields) + bytes(size)
    async with asyncio.timeout(40):
        while "revoked" not in await send_as_revoked_worker(config, probe):
            await asyncio.sleep(0.1)
    async with open_connection(config, TRUNCATED_WORKER, AGGREGATOR) as (_, writer):
        writer.write(upload[:-1])
        assert "revoked" in await send_as_revoked_worker(config, upload)
    await send_as_revoked_worker(config, probe)  # The aggregator handles the closed connection before this handshake.


def test_single_truncated_or_revoked_upload_is_recorded_in_its_round_only(tmp_path):
    run = RunSettings(rounds=3, local_steps=10, quorum=1)
    with (
        start_array_cluster(tmp_path, TENSORS, run, worker_count=3) as cluster,
        pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
        pullpush.Client(cluster.config.path) as client,
    ):
        assert train_round(worker)
        client.revoke(REVOKED_WORKER)
        asyncio.run(send_refused_uploads(cluster.config, client.get_manifest(), worker.verified_commit))
        assert train_round(worker)
        assert train_round(worker)
        refusals = [record.refusals for record in client.get_records(1, 3)]
    assert refusals == [{}, {TRUNCATED_WORKER: "truncated", REVOKED_WORKER: "revoked"}, {}]
