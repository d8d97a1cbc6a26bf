"""Measures the inputs of round_model.py that the link checks do not give: the hosts' rate and the CPU's passes."""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.codec import encode
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.concurrency import gather_all
from pullpush.config import Config, ServerSpec
from pullpush.launcher.deploy.round_model import CpuSeconds
from pullpush.protocol import routes
from pullpush.protocol.layout import TensorSpec
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR

MEASURE_IDLE_SECONDS = 120
_MAX_SAMPLE_VALUE_COUNT = 2**23
"""Larger than a CPU's cache, so that the time of a pass is proportional to the size from here on."""
_REPEAT_COUNT = 3


async def measure_host_rate(config: Config) -> float:
    """Returns the bytes per second out of the slowest aggregator host, while all of them send."""
    transport = Transport(config, OPERATOR)
    hosts = list({server.host: server for server in config.get_servers("aggregator")}.values())
    site_hosts = defaultdict[str, list[ServerSpec]](list)
    for server in hosts:
        site_hosts[server.site].append(server)

    async def measure_host(source: ServerSpec) -> float:
        neighbors = site_hosts[source.site]
        targets = [neighbors[neighbors.index(source) - 1]]
        if len(neighbors) == 1 and len(site_hosts) > 1:  # Its site links together give a lower bound.
            targets = [servers[0] for site, servers in site_hosts.items() if site != source.site]
        links = await gather_all(
            transport.call(source.name, routes.MEASURE, target.name, idle_seconds=MEASURE_IDLE_SECONDS)
            for target in targets
        )
        return sum(link.bytes_per_second for link in links)

    try:
        return min(await gather_all(map(measure_host, hosts)))
    finally:
        await transport.close()


def measure_cpu_seconds(config: Config, slicing: Slicing) -> CpuSeconds:
    """Times the run's own kernels on this machine, on a model of limited size."""
    value_count = min(slicing.layout.value_count, _MAX_SAMPLE_VALUE_COUNT)
    tensors = (TensorSpec("sample", "float32", (value_count,)),)
    state = ModelState(Slicing(replace(slicing.manifest, tensors=tensors, slice_count=1)))
    consensus = ConsensusState(slicing.manifest.get_algorithm(config), state.slicing.layout.block_tensors)
    consensus.local[:] = np.random.default_rng(0).standard_normal(value_count, np.float32)
    aggregate = encode(consensus.local.copy(), slicing.manifest.download_bits)
    coefficients = OuterCoefficients(rate=1.0, momentum=0.5)

    def time_pass(function: Callable[[], object]) -> float:
        durations = []
        for _ in range(_REPEAT_COUNT):  # The first call also loads the kernels and maps the pages.
            started_at = time.perf_counter()
            function()
            durations.append(time.perf_counter() - started_at)
        return statistics.median(durations) * slicing.layout.value_count / value_count

    return CpuSeconds(
        encode=time_pass(consensus.encode_update),
        apply=time_pass(lambda: state.apply_slice(0, aggregate, coefficients, observe=consensus.absorb_aggregate)),
        hash=time_pass(state.compute_hash),
        restart=time_pass(lambda: consensus.begin_round(state.parameters, spread=1.0)),
    )
