"""The aggregators of three sites fit and share a whitening over TLS. The test plays the leader and the workers."""

import asyncio
import contextlib
import socket

import msgspec
import numpy as np
import pytest

from pullpush.algorithm.codec import encode
from pullpush.algorithm.sketch import decode_sketch
from pullpush.config import Config
from pullpush.errors import RefusedError
from pullpush.protocol import routes
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import AggregatorOrder, Announcement, Placement, WhiteningMessage
from pullpush.protocol.records import Commit, resolve_fixed_settings
from pullpush.server.aggregator.leader_link import LeaderLink
from pullpush.server.aggregator.service import Aggregator
from pullpush.server.aggregator.uploads import HeldSlice
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from tests.server.builders import create_config, create_header, create_receipt, create_slicing

SLICING = create_slicing((TensorSpec("weight", "float32", (64, 64)),), 1)
COLUMN_DEVIATIONS = np.where(np.arange(64) < 4, 10, 1).astype(np.float32)


class Sites:
    """One aggregator per site. The first is the fitter."""

    def __init__(self, directory):
        document = create_config(worker_count=30, site_count=3, aggregators_per_site=1).document
        with contextlib.ExitStack() as stack:
            listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in document.servers]
            servers = tuple(
                msgspec.structs.replace(server, port=listener.getsockname()[1])
                for server, listener in zip(document.servers, listeners, strict=True)
            )
        self.config = Config(msgspec.structs.replace(document, servers=servers), directory / "cluster.toml")
        create_credentials(self.config)
        self.aggregators = [Aggregator(self.config, server.name) for server in self.config.get_servers("aggregator")]
        self.head_round = -1
        self.generation = 0
        self._generator = np.random.default_rng(0)

    async def run_rounds(self, count):
        manifest = msgspec.structs.replace(SLICING.manifest, settings=resolve_fixed_settings(self.config))
        placement = Placement({aggregator.spec.site: [aggregator.name] for aggregator in self.aggregators})
        for _ in range(count):
            self.head_round += 1
            head = Commit(round=self.head_round, attempt="a", parent_hash="", model_hash="")
            announcement = Announcement(epoch=1, generation=self.generation, head=head, placement=placement)
            for aggregator in self.aggregators:
                aggregator._apply_order(LeaderLink([]), AggregatorOrder(announcement, manifest))
            while tasks := self._list_running_tasks():
                await asyncio.gather(*tasks)
            for aggregator in self.aggregators:
                self._hold_uploads(aggregator)

    def _list_running_tasks(self):
        tasks = [task for aggregator in self.aggregators for task in aggregator._whitening._tasks.values()]
        return [task for task in tasks if not task.done()]

    def _hold_uploads(self, aggregator):
        uploads = aggregator._state.uploads
        for worker, site in enumerate(self.config.worker_sites):
            if site == aggregator.spec.site:
                update = self._generator.standard_normal((64, 64), np.float32) * COLUMN_DEVIATIONS
                payload = encode(update.ravel(), uploads.bits)
                uploads.held[worker, 0] = HeldSlice(
                    create_receipt(SLICING, worker, 0, create_header()), payload, payload
                )

    def measure_shift(self):
        """Returns each aggregator's sketch of a unit shift in the columns of low variance."""
        shift = np.random.default_rng(1).standard_normal((64, 64), np.float32) * (COLUMN_DEVIATIONS == 1)
        shift /= np.linalg.norm(shift)
        all_uploads = [aggregator._state.uploads for aggregator in self.aggregators]
        payload = encode(shift.ravel(), all_uploads[0].bits)
        return np.array([decode_sketch(uploads._measure_payload(0, payload)[0]) for uploads in all_uploads])


def run_with_sites(directory, scenario):
    async def run():
        sites = Sites(directory)
        serving = asyncio.create_task(sites.aggregators[0].serve())
        await asyncio.sleep(0)  # It listens before its first await.
        try:
            await scenario(sites)
        finally:
            serving.cancel()
            for aggregator in sites.aggregators:
                await aggregator.transport.close()

    asyncio.run(run())


def is_whitened_everywhere(sketches):
    return (sketches == sketches[0]).all() and np.linalg.norm(sketches[0]) > 1.5


def test_all_sites_switch_to_each_whitening_in_the_same_round(tmp_path):
    async def check_rounds(sites):
        norms = []
        for _ in range(50):
            await sites.run_rounds(1)
            sketches = sites.measure_shift()
            assert (sketches == sketches[0]).all()
            norms.append(np.linalg.norm(sketches[0]))
        assert norms[0] < 1.1 and min(norms[11:]) > 1.5
        assert len(set(norms)) == 3

    run_with_sites(tmp_path, check_rounds)


@pytest.mark.parametrize(("restarted_index", "round_count"), [(0, 2), (1, 1)])
def test_restarted_aggregator_gets_the_whitening_from_the_others(tmp_path, restarted_index, round_count):
    async def check_restart(sites):
        await sites.run_rounds(12)
        expected = sites.measure_shift()
        sites.aggregators[restarted_index]._state.uploads = None
        await sites.run_rounds(round_count)
        assert is_whitened_everywhere(expected)
        np.testing.assert_array_equal(sites.measure_shift(), expected)

    run_with_sites(tmp_path, check_restart)


def test_run_resumed_at_an_earlier_round_gets_new_whitenings(tmp_path):
    async def check_resume(sites):
        sites.head_round = 100
        await sites.run_rounds(12)
        previous = sites.measure_shift()
        sites.head_round = 0
        sites.generation = 1
        await sites.run_rounds(13)
        assert is_whitened_everywhere(sites.measure_shift())
        assert (sites.measure_shift() != previous).any()

    run_with_sites(tmp_path, check_resume)


def test_worker_may_not_send_samples(tmp_path):
    async def check_refusal(sites):
        await sites.run_rounds(1)
        transport = Transport(sites.config, Identity("worker", "0"))
        with pytest.raises(RefusedError, match="role worker may not"):
            await transport.call(sites.aggregators[0].name, routes.WHITENING, WhiteningMessage(0, 0, b"", []))
        await transport.close()

    run_with_sites(tmp_path, check_refusal)
