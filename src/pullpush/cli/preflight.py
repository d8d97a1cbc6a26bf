"""`pullpush check`: the faults of a deployment that can be found before a night is lost to them."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Literal

import numpy as np
from msgspec import Struct

from pullpush.algorithm.codec import get_encoded_size
from pullpush.cli.bundles import load_certificate
from pullpush.cli.etcd_gateway import EtcdGateway
from pullpush.config import Config, Role, ServerSpec
from pullpush.errors import PullPushError
from pullpush.protocol.credentials import OPERATOR
from pullpush.protocol.layout import Layout, describe_arrays
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.model_file import load_model
from pullpush.protocol.transport import Transport

_EXPIRY_WARNING = timedelta(days=30)
_TIMEOUT_SECONDS = 5.0
_PROBE_SIZES = (2**18, 2**21, 2**24)
_PROBE_SECONDS = 0.3
_SLOW_LINK_SECONDS = 10.0
_RECORD_BYTES_PER_WORKER = 100
_FILE_OVERHEAD_BYTES = 4096
_DISK_MARGIN = 1.2


class Finding(Struct, frozen=True):
    """One line of the result."""

    level: Literal["ok", "warning", "error"]
    topic: Literal["placement", "certificates", "deadline", "reachability", "link", "disk"]
    message: str


def run_checks(config: Config) -> list[Finding]:
    """Checks the files on this machine, and then the servers, which must be running."""
    now = datetime.now(UTC)
    tensors, specs = load_model(config.resolve_path(config.run.initial_model))
    layout = Layout(specs or describe_arrays(tensors))
    findings = [*check_placement(config), *check_certificates(config, now)]
    if config.run.finish_by and config.run.finish_by < now:
        findings.append(Finding("error", "deadline", f"run.finish_by = {config.run.finish_by.isoformat()} has passed"))
    return findings + asyncio.run(_check_servers(config, layout))


def check_placement(config: Config) -> list[Finding]:
    """Reports what the loss of one site would stop. With fewer than three sites no placement can avoid that."""
    site_sizes = Counter(config.worker_sites)
    sites = sorted({*site_sizes, *(server.site for server in config.servers.values())})
    level: Literal["warning", "error"] = "error" if len(sites) > 2 else "warning"
    findings = []
    for site in sites:
        problems = []
        roles: tuple[Role, ...] = ("replica", "etcd", "coordinator", "aggregator")
        for role in roles:
            servers = config.get_servers(role)
            required_count = len(servers) // 2 + 1 if role in ("replica", "etcd") else 1
            if servers and (count := sum(server.site != site for server in servers)) < required_count:
                problems.append(f"{count} of {len(servers)} {role} servers ({required_count} needed)")
        remaining_count = config.worker_count - site_sizes[site]
        if remaining_count < config.quorum:
            problems.append(f"{remaining_count} workers for a quorum of {config.quorum}")
        elif remaining_count - 2 * config.byzantine_count < config.quorum and site in site_sizes:
            message = (
                f"losing site {site} leaves {remaining_count} workers, and the filter may leave out "
                f"{2 * config.byzantine_count}; run.quorum = {config.quorum} may then be out of reach"
            )
            findings.append(Finding("warning", "placement", message))
        if problems:
            findings.append(Finding(level, "placement", f"losing site {site} leaves {', '.join(problems)}"))
        if site in site_sizes and all(server.site != site for server in config.get_servers("aggregator")):
            message = f"site {site} has no aggregator, so each of its workers' updates crosses a site link"
            findings.append(Finding("warning", "placement", message))
    for role in ("replica", "etcd"):
        hosts = Counter(server.host for server in config.get_servers(role))
        if hosts and hosts.total() % 2 == 0:
            message = f"{hosts.total()} {role} servers tolerate no more failures than {hosts.total() - 1}"
            findings.append(Finding("warning", "placement", message))
        for host in (host for host, count in hosts.items() if 2 * count >= hosts.total()):
            message = f"host {host} has {hosts[host]} of {hosts.total()} {role} servers, so losing it stops the run"
            findings.append(Finding("warning", "placement", message))
    return findings or [Finding("ok", "placement", f"the run survives the loss of any one of {len(sites)} sites")]


def check_certificates(config: Config, now: datetime) -> Iterator[Finding]:
    """Reports the earliest expiry among the certificates on this machine."""
    paths = sorted(config.resolve_path(config.run.credentials_directory).glob("*.pem"))
    if expiries := {path.name: load_certificate(path).not_valid_after_utc for path in paths}:
        name, expiry = min(expiries.items(), key=lambda item: item[1])
        end = max(now, config.run.finish_by or now)
        if expiry > end + _EXPIRY_WARNING:
            yield Finding("ok", "certificates", f"all {len(paths)} are valid until {expiry:%Y-%m-%d}")
        else:
            message = f"{name} is valid only until {expiry:%Y-%m-%d %H:%M} UTC; issue new credentials with `init`"
            yield Finding("warning" if expiry > end else "error", "certificates", message)


def estimate_replica_bytes(config: Config, layout: Layout, first_round: int) -> int:
    """Returns the bytes that a replica stores for the rounds from `first_round` to the last."""
    round_count = config.run.rounds + 1 - first_round
    round_bytes = get_encoded_size(layout.value_count, config.algorithm.download_bits) + layout.buffer_size
    round_bytes += _RECORD_BYTES_PER_WORKER * config.worker_count + 2 * _FILE_OVERHEAD_BYTES
    snapshot_bytes = 8 * layout.value_count + layout.buffer_size
    snapshot_count = math.ceil(round_count / config.run.snapshot_interval)
    return round_count * round_bytes + snapshot_count * snapshot_bytes + layout.constant_size * (first_round == 0)


def check_disks(config: Config, layout: Layout, statuses: Mapping[str, ReplicaStatus]) -> Iterator[Finding]:
    """Compares each replica host's free space with what its replicas will store."""
    required_bytes: Counter[str] = Counter()
    free_bytes = {}
    for name, status in statuses.items():
        host = config.servers[name].host
        required_bytes[host] += estimate_replica_bytes(config, layout, status.head.round + 1 if status.head else 0)
        free_bytes[host] = status.free_bytes
        if status.problem:
            yield Finding("warning", "disk", f"{name}: {status.problem}")
    for host, size in required_bytes.items():
        free = free_bytes[host]
        message = f"{host} has {free / 1e9:.3g} GB free, and the remaining rounds need {size / 1e9:.3g} GB"
        yield Finding("error" if free < size else "warning" if free < _DISK_MARGIN * size else "ok", "disk", message)


async def _check_servers(config: Config, layout: Layout) -> list[Finding]:
    transport = Transport(config, OPERATOR)
    statuses: dict[str, ReplicaStatus] = {}

    async def find_problem(server: ServerSpec) -> str | None:
        try:
            if server.role == "etcd":
                await asyncio.to_thread(EtcdGateway(config).check_voting, server)
            elif server.role == "replica":
                statuses[server.name] = await transport.call(
                    server.name, "/status", None, ReplicaStatus, idle_seconds=_TIMEOUT_SECONDS
                )
            else:
                await transport.call(server.name, "/ping", None, float, idle_seconds=_TIMEOUT_SECONDS)
        except PullPushError as error:
            return str(error)
        return None

    try:
        servers = list(config.servers.values())
        problems = dict(zip(servers, await asyncio.gather(*map(find_problem, servers)), strict=True))
        host_servers = defaultdict(list)
        for server in servers:
            host_servers[server.host].append(server)
        findings = []
        for host, local in host_servers.items():
            label = f"{host} (site {local[0].site})"
            if failed := [server for server in local if problems[server]]:
                message = f"{label}: no answer from {', '.join(each.name for each in failed)}; {problems[failed[0]]}"
                findings.append(Finding("error", "reachability", message))
            else:
                findings.append(Finding("ok", "reachability", f"{label}: all {len(local)} servers answer"))
            if answering := [server for server in local if server not in failed and server.role != "etcd"]:
                findings.append(await _check_link(transport, answering[0], layout))
        return findings + list(check_disks(config, layout, statuses))
    finally:
        await transport.close()


async def _check_link(transport: Transport, server: ServerSpec, layout: Layout) -> Finding:
    """Sends growing payloads until one takes long enough to give a rate."""
    try:
        for size in (0, *_PROBE_SIZES):
            started_at = time.monotonic()
            await transport.fetch(server.name, "/probe", np.zeros(size, np.uint8), idle_seconds=60)
            seconds = time.monotonic() - started_at
            if size and seconds > _PROBE_SECONDS:
                break
    except PullPushError as error:
        return Finding("error", "link", str(error))
    aggregate_seconds = seconds * get_encoded_size(layout.value_count, transport.config.algorithm.download_bits) / size
    message = (
        f"{8 * size / seconds / 1e6:,.0f} Mbit/s from here to {server.host} (site {server.site}), "
        f"or {aggregate_seconds:.2g} s for a round's aggregate"
    )
    return Finding("warning" if aggregate_seconds > _SLOW_LINK_SECONDS else "ok", "link", message)
