"""Runs one server as the whole of a process."""

import asyncio
import gc
import logging
import pkgutil
import resource
import sys
from concurrent.futures import ThreadPoolExecutor

from threadpoolctl import threadpool_limits

from pullpush.concurrency import create_event_loop
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.logs import JsonFormatter
from pullpush.storage.data_origin import check_run_id
from pullpush.transport.budget import charge_log_record
from pullpush.transport.service import Service

THREAD_COUNT = 6
"""Each thread gets its own malloc arena, and more of them add memory but no speed."""
_SWITCH_INTERVAL_SECONDS = 0.0005
"""How long a thread waits for the GIL after each NumPy call or handshake step while the event loop is busy."""
_SERVICES = {
    "aggregator": "pullpush.server.aggregator.service:Aggregator",
    "coordinator": "pullpush.server.coordinator.service:Coordinator",
    "replica": "pullpush.server.replica.service:Replica",
}
"""The service class by role. A process imports only its own class, which saves a few MB."""
_RESERVED_DESCRIPTORS = 64
"""File descriptors for files, the event loop and clients."""


def _check_descriptor_limit(config: Config, name: str, max_descriptors: int) -> None:
    """Raises ConfigError if the server cannot hold one connection for each worker and launcher that it serves."""
    server = config.servers[name]
    workers, spares = config.document.workers, config.document.spares
    peer_counts = {
        # In an audited run each worker has a second connection, for /auditors-ready.
        "coordinator": config.worker_count * (2 if config.algorithm.rule == "audited" else 1)
        + 2 * (len({group.host for group in workers}) + len(spares)),
        "aggregator": config.worker_sites.count(server.site),
    }
    required_count = peer_counts.get(server.role, 0) + 2 * len(config.servers) + _RESERVED_DESCRIPTORS
    if max_descriptors < required_count:
        raise ConfigError(
            f"{name} needs at least {required_count} file descriptors, but the hard limit is {max_descriptors}; "
            "raise it with `ulimit -Hn` or systemd's LimitNOFILE"
        )


def run_server(config: Config, name: str) -> None:
    """Serves until the process is killed, which is safe at any moment. Logs JSON lines to standard error."""
    if name not in config.servers or config.servers[name].role not in _SERVICES:
        raise ConfigError(f"{config.path}: there is no coordinator, aggregator or replica named {name!r}")
    check_run_id(config)
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(name))
    handler.addFilter(charge_log_record)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    _, max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    _check_descriptor_limit(config, name, max_descriptors)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(max_descriptors, 1 << 20), max_descriptors))
    service_type: type[Service] = pkgutil.resolve_name(_SERVICES[config.servers[name].role])
    threadpool_limits(1)  # The matrices are small, and one thread keeps the weights reproducible.
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    gc.collect()
    # A full collection starts only after long-lived objects have grown by 25%. Freezing the imported objects lowers
    # that threshold, so that the reference cycles of closed connections do not accumulate.
    gc.freeze()

    async def serve() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        await service_type(config, name).serve()

    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(serve())
