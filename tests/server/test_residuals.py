"""The aggregators' error feedback across attempts, rounds and owners, over TLS."""

import asyncio
import contextlib
import socket
from functools import partial

import msgspec
import numpy as np

from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import Config
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import AggregatorOrder, Announcement, Placement, ReducePlan
from pullpush.protocol.records import Commit, resolve_fixed_settings
from pullpush.server.aggregator.leader_link import LeaderLink
from pullpush.server.aggregator.service import Aggregator
from pullpush.transport.certificate_authority import create_credentials
from tests.server.builders import create_config, create_slicing

VALUE_COUNT = 600 * 256  # Two segments.
NAMES = [f"aggregator-{index}" for index in range(3)]


def draw_updates(seed):
    return np.random.default_rng(seed).standard_normal((len(NAMES), VALUE_COUNT), np.float32)


class Sites:
    """One aggregator with one contribution in each site."""

    def __init__(self, config):
        manifest = create_slicing((TensorSpec("weight", "float32", (VALUE_COUNT,)),), 1, 3).manifest
        self.manifest = msgspec.structs.replace(manifest, settings=resolve_fixed_settings(config))
        self.services = [Aggregator(config, name) for name in NAMES]
        self.commit(0, "first")

    def commit(self, round_number, attempt, **fields):
        head = Commit(round=round_number, attempt=attempt, parent_hash="", model_hash="", **fields)
        for service in self.services:
            link = LeaderLink("", [])
            link.manifest = self.manifest
            service._apply_order(link, AggregatorOrder(Announcement(epoch=1, head=head, placement=Placement())))

    async def run_attempt(self, round_number, attempt, updates, owner=NAMES[0]):
        """Returns the decoded aggregate."""
        fields = {"slice_index": 0, "sources": NAMES, "contributor_count": 3, "byzantine_count": 0, "tokens": [0]}
        plan = ReducePlan(round=round_number, attempt=attempt, owner=owner, weights=np.float32(1).tobytes(), **fields)
        jobs = []
        for service, update in zip(self.services, updates, strict=True):
            service._state.uploads.get_payloads = lambda *_, update=update: [encode(update.copy(), 32)]
            jobs.append(service._start_job(plan, asyncio.Lock()))
        for job in jobs:
            await job.wait_for_aggregate()
        payload = np.concatenate([piece async for piece in jobs[0].open_stored_aggregate().pieces])
        return decode(payload, 3, np.empty(VALUE_COUNT, np.float32))


def run_on_sites(directory, function):
    document = create_config(20, 3, 1, AlgorithmSettings(upload_bits=32, download_bits=3)).document
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in document.servers]
    servers = tuple(
        msgspec.structs.replace(spec, port=port) for spec, port in zip(document.servers, ports, strict=True)
    )
    directory.mkdir()
    config = Config(msgspec.structs.replace(document, servers=servers), directory / "cluster.toml")
    create_credentials(config)

    async def run():
        sites = Sites(config)
        tasks = [asyncio.create_task(service.serve()) for service in sites.services]
        await asyncio.sleep(0)  # They listen before their first await.
        try:
            return await function(sites)
        finally:
            for task, service in zip(tasks, sites.services, strict=True):
                task.cancel()
                await service.transport.close()

    return asyncio.run(run())


def run_rounds(directory, round_count, owners=NAMES[:1], attempts=("good",)):
    """Returns the aggregate of each round."""

    async def run(sites):
        aggregates = []
        for number in range(1, round_count + 1):
            for attempt in attempts:
                updates = draw_updates(number if attempt == "good" else 100 + number)
                aggregate = await sites.run_attempt(number, attempt, updates, owners[number % len(owners)])
                aggregates += [aggregate] if attempt == "good" else []
            sites.commit(number, "good")
        assert all(len(service._state.residuals) <= 2 for service in sites.services)
        return np.array(aggregates)

    return run_on_sites(directory, run)


def test_errors_do_not_accumulate(tmp_path):
    errors = run_rounds(tmp_path / "run", 30) - [draw_updates(number).sum(axis=0) for number in range(1, 31)]
    assert np.linalg.norm(errors.sum(axis=0)) < 1.2 * np.linalg.norm(errors[0])


def test_aggregates_depend_neither_on_the_owners_nor_on_failed_attempts(tmp_path):
    expected = run_rounds(tmp_path / "fixed", 4)
    np.testing.assert_array_equal(run_rounds(tmp_path / "rotating", 4, NAMES), expected)
    np.testing.assert_array_equal(run_rounds(tmp_path / "failed", 4, NAMES, ("earlier", "good", "later")), expected)


def test_no_residual_survives_a_calibration_or_a_round_that_others_committed(tmp_path):
    async def run(sites):
        aggregates = [await sites.run_attempt(1, "good", draw_updates(1))]
        sites.commit(1, "good", rebased_layers=())
        aggregates.append(await sites.run_attempt(2, "good", draw_updates(1)))
        sites.commit(2, "elsewhere")
        return [*aggregates, await sites.run_attempt(3, "good", draw_updates(1))]

    async def run_first_attempt(sites, number):
        sites.commit(number - 1, "earlier")
        return await sites.run_attempt(number, "good", draw_updates(1))

    expected = [run_on_sites(tmp_path / str(number), partial(run_first_attempt, number=number)) for number in (1, 2, 3)]
    np.testing.assert_array_equal(run_on_sites(tmp_path / "run", run), expected)
