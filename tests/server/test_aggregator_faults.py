"""Transfers between workers and aggregators that stall, break off or cannot begin."""

import asyncio
import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from harness.clusters import start_array_cluster
from harness.floods import AGGREGATOR, CONNECTION_ERRORS, format_request, open_connection, read_response
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.errors import RefusedError, RunFailedError
from pullpush.protocol.messages import AggregatorReport, Refusal, WorkerReport
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.fleet import MAX_DIVERGENCE_COUNT, Fleet
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import CONTRIBUTION_HEADER
from pullpush.worker.uploader import Uploader
from tests.server.builders import create_config, create_header, create_receipt
from tests.server.test_round_state import SLICING, open_round


def train_round(worker):
    worker.begin_round()
    worker.parameters += 1
    return worker.finish_round(10, 1.0).is_included


def test_stalled_download_ends_when_its_round_is_dropped(tmp_path):
    """SECURITY-3: the aggregate is far larger than the sockets' buffers."""
    tensors = {"weight": np.zeros(2**23, np.float32)}
    run = RunSettings(rounds=3, local_steps=10)

    async def read_after_next_round(config, worker):
        async with open_connection(config, 0, AGGREGATOR) as (reader, writer):
            writer.write(format_request(f"/aggregate/1/{worker.verified_commit.attempt}/0"))
            assert b" 200 " in await reader.readuntil(b"\r\n\r\n")
            assert train_round(worker)
            with pytest.raises(CONNECTION_ERRORS):
                await reader.readexactly(tensors["weight"].nbytes)

    with (
        start_array_cluster(tmp_path, tensors, run, algorithm=AlgorithmSettings(download_bits=32)) as cluster,
        pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker,
    ):
        assert train_round(worker)
        asyncio.run(read_after_next_round(cluster.config, worker))


def test_median_commits_with_a_cut_link_between_two_sites(tmp_path):
    """HANG-8: in a worker's file, the aggregator beyond the cut has a port that refuses connections."""
    tensors = {"weight": np.zeros(3 * 2**17, np.float32)}
    run = RunSettings(rounds=2, local_steps=10, quorum=3)
    options = {"worker_count": 3, "site_count": 3, "algorithm": AlgorithmSettings(rule="median")}
    with ThreadPoolExecutor(3) as executor, contextlib.ExitStack() as stack:
        config = stack.enter_context(start_array_cluster(tmp_path, tensors, run, **options)).config
        closed_socket = stack.enter_context(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        with pullpush.Client(config.path) as client:
            client.get_head()
            leader_site = config.servers[client.get_status().leader].site
        workers = []
        for index, site in enumerate(config.worker_sites):
            cut_site = next((name for name in "abc" if name not in (site, leader_site) and site != leader_site), None)
            servers = tuple(
                replace(server, port=closed_socket.getsockname()[1])
                if (server.role, server.site) == ("aggregator", cut_site)
                else server
                for server in config.document.servers
            )
            replace(config.document, servers=servers).save(tmp_path / f"{site}.toml")
            workers.append(stack.enter_context(pullpush.ArrayWorker(tensors, tmp_path / f"{site}.toml", index=index)))
        assert all(executor.map(train_round, workers, timeout=90))


@pytest.mark.parametrize(("rule", "site_count"), [("spectral", 1), ("median", 1), ("spectral", 2)])
def test_round_commits_without_an_aggregator_that_only_the_servers_reach(tmp_path, rule, site_count):
    """HANG-136: in the workers' file, aggregator-0 has a port that refuses connections."""
    tensors = {"weight": np.zeros(2 * 2**17, np.float32)}
    run = RunSettings(rounds=3, local_steps=10, quorum=2)
    options = {"worker_count": 2, "site_count": site_count, "aggregators_per_site": 2 // site_count}
    with ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        cluster = start_array_cluster(tmp_path, tensors, run, algorithm=AlgorithmSettings(rule=rule), **options)
        document = stack.enter_context(cluster).config.document
        closed_socket = stack.enter_context(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        servers = tuple(
            replace(server, port=closed_socket.getsockname()[1]) if server.name == "aggregator-0" else server
            for server in document.servers
        )
        replace(document, servers=servers).save(path := tmp_path / "workers.toml")

        def train_first_round(index):
            return train_round(stack.enter_context(pullpush.ArrayWorker(tensors, path, index=index)))

        assert all(executor.map(train_first_round, range(2), timeout=60))


def test_truncated_and_revoked_uploads_are_recorded(tmp_path):
    """OTHER-3"""
    tensors = {"weight": np.zeros(512, np.float32)}
    run = RunSettings(rounds=1000, local_steps=10, quorum=1)

    async def send_uploads(config, manifest, head):
        header = replace(create_header(head.round + 1), run_id=manifest.run_id, parent_hash=head.model_hash, steps=10)
        size = Slicing(manifest).get_payload_size(0, config.algorithm.upload_bits)
        fields = f"Content-Length: {size}\r\n{CONTRIBUTION_HEADER}: {msgspec.json.encode(header).decode()}\r\n"
        request = format_request("/contribute/0", fields=fields) + bytes(size)
        async with open_connection(config, 1, AGGREGATOR) as (_, truncated_writer):
            truncated_writer.write(request[:-1])
            async with open_connection(config, 2, AGGREGATOR) as (reader, writer):
                writer.write(request)
                await read_response(reader)

    with (
        start_array_cluster(tmp_path, tensors, run, worker_count=3) as cluster,
        pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker,
        pullpush.Client(cluster.config.path) as client,
    ):
        client.revoke(2)
        expected = {1: "truncated", 2: "revoked"}
        deadline = time.monotonic() + 40
        # The aggregator may learn of the revocation, or of the closed connection, a round late.
        while client.get_head().refusals != expected and time.monotonic() < deadline:
            asyncio.run(send_uploads(cluster.config, client.get_manifest(), worker.verified_commit))
            assert train_round(worker)
        assert client.get_head().refusals == expected


def test_duplicate_refusal_does_not_discard_a_slice_of_the_same_report():
    """HANG-32"""
    collector = mock.Mock(state=open_round(create_config()))
    collector._term.config = collector.state.config
    collector._term.run.revoked = frozenset()
    collector._term.run.head.commit.model_hash = create_header().parent_hash
    report = AggregatorReport(
        "first", [create_receipt(SLICING, 0, 0, create_header())], [Refusal(0, 0, 5, "duplicate")]
    )
    Collector._add_report(collector, AGGREGATOR, report)
    assert collector.state.has_receipts
    collector.links.discard_slice.assert_not_called()


def test_workers_that_recovered_from_nan_do_not_count_as_diverged_after_an_aggregator_restarts():
    """WRONG-202"""
    config = create_config(4, 1, quorum=3)
    state = open_round(config)
    collector = mock.Mock(state=state, fleet=Fleet(set(range(4)), lambda: 4))
    collector._term.config = config
    collector._term.run.revoked = frozenset()
    collector._term.run.head.commit.model_hash = create_header().parent_hash

    def report_divergence(worker):
        for _ in range(MAX_DIVERGENCE_COUNT):
            Collector.add_worker_report(collector, worker, WorkerReport("diverged", state.number))

    for worker in (0, 1):
        report_divergence(worker)
        for index in SLICING.indices:
            report = AggregatorReport("first", [create_receipt(SLICING, worker, index, create_header())])
            Collector._add_report(collector, state.placement.get_upload_target(config.worker_sites[0], index), report)
    assert state.contributions.keys() == {0, 1}
    state.set_placement(replace(state.placement, incarnations={}), 0)
    Collector._check_divergence(collector)
    for worker in (0, 1):
        report_divergence(worker)
    with pytest.raises(RunFailedError, match="2 of 4 workers"):
        Collector._check_divergence(collector)


def test_worker_resends_a_slice_that_its_predecessors_late_upload_displaced(tmp_path, monkeypatch):
    """HANG-192"""
    tensors = {"weight": np.zeros(2 * 2**17, np.float32)}
    send_slice = Uploader._send_slice
    is_displaced = asyncio.Event()
    refusals = []

    async def send_with_late_upload(uploader, name, header, index, payload):
        if index == 1:
            await is_displaced.wait()
        await send_slice(uploader, name, header, index, payload)
        if not is_displaced.is_set():
            await asyncio.sleep(0.3)  # The receipts and the refusal have to reach the leader in separate reports.
            headers = {CONTRIBUTION_HEADER: msgspec.json.encode(replace(header, nonce="predecessor")).decode()}
            try:
                async with uploader._connection.transport.request(name, "/contribute/0", payload, headers=headers):
                    pass
            except RefusedError as error:
                refusals.append(error.reason)
            await asyncio.sleep(0.3)
            is_displaced.set()

    monkeypatch.setattr(Uploader, "_send_slice", send_with_late_upload)
    run = RunSettings(rounds=2, local_steps=10)
    with (
        start_array_cluster(tmp_path, tensors, run, aggregators_per_site=2) as cluster,
        pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker,
    ):
        assert train_round(worker)
    assert refusals == ["duplicate"]
