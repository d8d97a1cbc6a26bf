"""`pullpush check`: the faults of a deployment that can be found before its run starts.

An error is a fault that would stop the run: the loss of one of three or more sites would lose the quorum, a majority or
the last coordinator or aggregator; a certificate expires before `finish_by`; the servers hold another run; a server
does not answer; or the remaining rounds do not fit on a disk. Small margins are warnings: 30 days for a certificate, 10
s for a clock or for one aggregate on a link, and 20% for a disk.

Link rates are measured between an aggregator of each pair of sites, or between the first three hosts of a single site.
Each probe sends up to 90 MB. The disk estimate uses the settings of round 0, and assumes that no more rounds are
skipped.
"""

import asyncio
import contextlib
import itertools
import math
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Literal

import numpy as np
from msgspec import Struct

from pullpush.algorithm.codec import get_encoded_size
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.client import Client
from pullpush.config import Config, Role, ServerSpec
from pullpush.errors import ConfigError, PullPushError, UnavailableError
from pullpush.inspection.server_health import ServerHealth, probe_servers
from pullpush.launcher.deploy.bundles import is_bundle_file, list_host_identities, load_certificate
from pullpush.launcher.deploy.member_check import find_member_problems
from pullpush.launcher.initial_model import check_baseline_model, check_initial_model
from pullpush.protocol import routes
from pullpush.protocol.channels import CHANNELS, create_channels
from pullpush.protocol.layout import Layout
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Manifest, resolve_algorithm
from pullpush.server.coordinator.placement import choose_slice_count
from pullpush.server.replica.readiness_proofs import FORMER_HOSTS_PROBLEM
from pullpush.storage.model_file import load_initial_model
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR

_EXPIRY_WARNING = timedelta(days=30)
_MAX_CLOCK_OFFSET_SECONDS = 10.0
_MAX_PROBED_HOST_COUNT = 3
_ROUND_ZERO_TIMEOUT_SECONDS = 30.0
_SLOW_LINK_SECONDS = 10.0
_RECORD_BYTES_PER_WORKER = 100
_MANIFEST_BYTES_PER_TENSOR = 200
_FILE_OVERHEAD_BYTES = 4096
_DISK_MARGIN = 1.2


class Finding(Struct, frozen=True):
    """One line of the result."""

    level: Literal["ok", "warning", "error"]
    topic: Literal[
        "placement", "certificates", "model", "deadline", "reachability", "link", "replica", "disk", "audits"
    ]
    message: str


def run_checks(config: Config, wait_seconds: float = 0) -> list[Finding]:
    """Checks the files on this machine and the servers, after waiting up to `wait_seconds` for all to be ready."""
    with Client(config.path, timeout_seconds=0) as client:
        layout = load_initial_model(config.initial_model_path)[1]
        deadline = time.monotonic() + wait_seconds
        while True:
            health = asyncio.run(probe_servers(config))
            member_problems = list(find_member_problems(config, health))
            is_ready = health.is_ready and not member_problems
            heads = [status.head for status in health.replicas.values() if status.head]
            first_record = None
            with contextlib.suppress(UnavailableError, ConfigError):
                first_record = client.get_records(0, 0)[0] if heads else None
            # Empty replicas are ready before round 0 commits.
            extra_seconds = _ROUND_ZERO_TIMEOUT_SECONDS if is_ready else 0
            if (is_ready and first_record) or time.monotonic() >= deadline + extra_seconds:
                break
            time.sleep(1)
        head = max(heads, key=lambda record: record.round, default=None)
        now = datetime.now(UTC)
        revoked = client.get_revoked_workers().union(head.excluded_workers if head else ())
        findings = check_placement(config, revoked, head.membership if head else None)
        findings += check_certificates(config, now)
        findings += [Finding("error", "placement", problem) for problem in member_problems]
        manifest = first_record.manifest if first_record else None
        if first_record and manifest:
            try:
                check_initial_model(config, first_record)
                manifest.check_config(config)
            except ConfigError as error:
                findings.append(Finding("error", "model", str(error)))
        elif not health.problems:
            problem = "cannot be read" if heads else "is not committed"
            message = f"round 0 {problem}, so it was not compared; {_read_leader_state(client)}"
            findings.append(Finding("error" if is_ready else "warning", "model", message))
    if not (head and head.commit.is_final):
        findings += [*check_deadline(config, health, now), *_check_baseline(config)]
    findings += [*_check_hosts(config, health), *asyncio.run(_check_links(config, health, layout))]
    return findings + list(check_disks(config, layout, health.replicas, manifest))


def run_offline_checks(config: Config) -> list[Finding]:
    """Checks only the files on this machine, as before any host is rented."""
    now = datetime.now(UTC)
    findings = [*check_placement(config), *check_certificates(config, now), *_check_baseline(config)]
    return findings + list(check_deadline(config, ServerHealth(), now))


def _check_baseline(config: Config) -> Iterator[Finding]:
    """Reports a `gate.baseline_model` that cannot be loaded. A bundle does not include that file."""
    try:
        if not is_bundle_file(config):
            check_baseline_model(config)
    except ConfigError as error:
        yield Finding("error", "model", str(error))


def _read_leader_state(client: Client) -> str:
    try:
        status = client.get_status()
    except PullPushError as error:
        return str(error)
    return f"{status.state}: {status.reason}"


def check_deadline(config: Config, health: ServerHealth, now: datetime) -> Iterator[Finding]:
    """Reports a `finish_by` that has passed, and coordinators whose clock offsets would shift it."""
    if not config.run.finish_by:
        return
    if config.run.finish_by < now:
        yield Finding("error", "deadline", f"run.finish_by = {config.run.finish_by.isoformat()} has passed")
    for server in config.get_servers("coordinator"):
        if abs(offset := health.clock_offsets.get(server.name, 0)) > _MAX_CLOCK_OFFSET_SECONDS:
            message = f"the clock of {server.host} differs from this machine's by {offset:+.0f} s; synchronize them"
            yield Finding("warning", "deadline", message)


def check_placement(
    config: Config, revoked: Collection[int] = (), committed: Membership | None = None
) -> list[Finding]:
    """Reports hosts with both roles, and whether losing one site stops the run, an error from three sites up."""
    keeps_quorum = config.run.quorum is None and committed and committed.has_default_quorum
    quorum = committed.quorum if committed and keeps_quorum else config.quorum
    revoked = config.revoked_workers.union(revoked)
    site_sizes = Counter(site for index, site in enumerate(config.worker_sites) if index not in revoked)
    sites = sorted({*site_sizes, *(server.site for server in config.servers.values())})
    level: Literal["warning", "error"] = "error" if len(sites) > 2 else "warning"
    findings = []
    for site in sites:
        problems = []
        roles: tuple[Role, ...] = ("replica", "etcd", "coordinator", "aggregator")
        for role in roles:
            servers = config.get_servers(role)
            required_count = config.get_required_count(role)
            count = len([server for server in servers if server.site != site])
            if servers and count < required_count:
                problems.append(f"{count} of {len(servers)} {role} servers ({required_count} needed)")
            elif role == "replica":
                remaining_hosts = {server.host for server in servers if server.site != site}
                if len(remaining_hosts) == 1 < len({server.host for server in servers}):
                    problems.append("replicas on one host (2 needed)")
        remaining_count = site_sizes.total() - site_sizes[site]
        if remaining_count < quorum:
            problems.append(f"{remaining_count} workers for a quorum of {quorum}")
        elif remaining_count - 2 * config.byzantine_count < quorum and site in site_sizes:
            message = (
                f"losing site {site} leaves {remaining_count} workers, and the filter may leave out "
                f"{2 * config.byzantine_count}; run.quorum = {quorum} may then be out of reach"
            )
            findings.append(Finding("warning", "placement", message))
        if problems:
            findings.append(Finding(level, "placement", f"losing site {site} leaves {', '.join(problems)}"))
        if site in site_sizes and all(server.site != site for server in config.get_servers("aggregator")):
            message = f"site {site} has no aggregator, so each of its workers' updates crosses a site link"
            findings.append(Finding("warning", "placement", message))
    for role in ("replica", "etcd"):
        hosts = Counter(server.host for server in config.get_servers(role))
        needs_both_hosts = role == "replica" and len(hosts) == 2
        if hosts and hosts.total() % 2 == 0 and not needs_both_hosts:
            message = f"{hosts.total()} {role} servers tolerate no more failures than {hosts.total() - 1}"
            findings.append(Finding("warning", "placement", message))
        for host in (host for host, count in hosts.items() if needs_both_hosts or 2 * count >= hosts.total()):
            message = f"host {host} has {hosts[host]} of {hosts.total()} {role} servers, so losing it stops the run"
            findings.append(Finding("warning", "placement", message))
    for host in sorted(list_host_identities(config).keys() & {server.host for server in config.servers.values()}):
        message = f"host {host} has both roles; its workers can read its servers' keys unless they run as another user"
        findings.append(Finding("warning", "placement", message))
    return findings or [Finding("ok", "placement", f"the run survives the loss of any one of {len(sites)} sites")]


def check_certificates(config: Config, now: datetime) -> Iterator[Finding]:
    """Reports the earliest expiry among the certificates on this machine."""
    paths = sorted(config.credentials_directory.glob("*.pem"))
    if expiries := {path.name: load_certificate(path).not_valid_after_utc for path in paths}:
        name, expiry = min(expiries.items(), key=lambda item: item[1])
        end = max(now, config.run.finish_by or now)
        if expiry > end + _EXPIRY_WARNING:
            yield Finding("ok", "certificates", f"all {len(paths)} are valid until {expiry:%Y-%m-%d}")
        else:
            message = (
                f"{name} is valid only until {expiry:%Y-%m-%d %H:%M} UTC; stop all hosts, delete "
                f"{paths[0].parent}/*.pem, run `init` and copy the bundles"
            )
            yield Finding("warning" if expiry > end else "error", "certificates", message)


def estimate_replica_bytes(config: Config, layout: Layout, first_round: int, manifest: Manifest | None = None) -> int:
    """Returns the bytes that a replica stores from `first_round` on. Round 0's `manifest` overrides `config`."""
    settings = manifest.settings if manifest else {}
    download_bits = (manifest or resolve_algorithm(config)).download_bits
    snapshot_interval = (manifest or config.run).snapshot_interval
    round_count: int = settings.get("run.rounds", config.run.rounds) + 1 - first_round
    channel_bytes = sum(channel.size for channel in create_channels(CHANNELS, layout).values())
    round_bytes = get_encoded_size(layout.value_count, download_bits) + channel_bytes
    round_bytes += _RECORD_BYTES_PER_WORKER * config.worker_count + 3 * _FILE_OVERHEAD_BYTES
    part_count = choose_slice_count(config, layout) + len(CHANNELS)
    snapshot_bytes = 8 * layout.value_count + channel_bytes + part_count * _FILE_OVERHEAD_BYTES
    snapshot_count = math.ceil(round_count / snapshot_interval)
    constant_bytes = layout.constant_size + _MANIFEST_BYTES_PER_TENSOR * len(layout.specs) if first_round == 0 else 0
    rule_state = FilterState(np.zeros(0, np.float32), config.worker_count, len(layout.get_specs("parameter")))
    rule_bytes = 2 * rule_state.values.nbytes  # The states of the head and of the open round.
    return round_count * round_bytes + snapshot_count * snapshot_bytes + constant_bytes + rule_bytes


def check_disks(
    config: Config, layout: Layout, statuses: Mapping[str, ReplicaStatus], manifest: Manifest | None = None
) -> Iterator[Finding]:
    """Compares each replica host's free space with what its replicas will store."""
    required_bytes: Counter[str] = Counter()
    free_bytes = {}
    disk_hosts = _group_hosts_by_disk(config, statuses)
    for name, status in statuses.items():
        host = disk_hosts[name]
        first_round = status.head.commit.schedule_round + 1 if status.head else 0
        missing_count = sum(last + 1 - first for first, last in status.missing_rounds)
        required_bytes[host] += estimate_replica_bytes(config, layout, max(first_round - missing_count, 0), manifest)
        free_bytes[host] = status.free_bytes
        if status.problem:
            is_blocked = status.problem.startswith(FORMER_HOSTS_PROBLEM)
            yield Finding("error" if is_blocked else "warning", "replica", f"{name}: {status.problem}")
    for host, size in required_bytes.items():
        free = free_bytes[host]
        message = f"{host} has {free / 1e9:,.2f} GB free, and the remaining rounds need {size / 1e9:,.2f} GB"
        if free < size:
            yield Finding("error", "disk", message)
        elif free < _DISK_MARGIN * size:
            yield Finding("warning", "disk", message)
        else:
            yield Finding("ok", "disk", message)


def _group_hosts_by_disk(config: Config, statuses: Mapping[str, ReplicaStatus]) -> dict[str, str]:
    """Returns each replica's host, or one label for the hosts whose directories share a file system of this machine."""
    labels = {name: config.servers[name].host for name in statuses}
    device_hosts = defaultdict(set)
    for name, status in statuses.items():
        directory = config.get_data_directory(name)
        with contextlib.suppress(OSError):
            if math.isclose(shutil.disk_usage(directory).free, status.free_bytes, rel_tol=0.05):  # Otherwise a copy.
                device_hosts[directory.stat().st_dev].add(labels[name])
    for hosts in device_hosts.values():
        if len(hosts) > 1:
            label = f"the file system of {', '.join(sorted(hosts))}"
            labels |= {name: label for name, host in labels.items() if host in hosts}
    return labels


def _check_hosts(config: Config, health: ServerHealth) -> Iterator[Finding]:
    host_servers = defaultdict(list)
    for server in config.servers.values():
        host_servers[server.host].append(server)
    for host, servers in host_servers.items():
        label = f"{host} (site {servers[0].site})"
        if failed := [server.name for server in servers if server.name in health.problems]:
            message = f"{label}: no answer from {', '.join(failed)}; {health.problems[failed[0]]}"
            yield Finding("error", "reachability", message)
        else:
            yield Finding("ok", "reachability", f"{label}: every server answers")


async def _check_links(config: Config, health: ServerHealth, layout: Layout) -> list[Finding]:
    """Measures between one aggregator of each site or, if there is only one site, between its first hosts."""
    aggregators = [server for server in config.get_servers("aggregator") if server.name not in health.problems]
    endpoints = list({server.site: server for server in aggregators}.values())
    if len(endpoints) == 1:
        endpoints = list({server.host: server for server in aggregators}.values())[:_MAX_PROBED_HOST_COUNT]
    transport = Transport(config, OPERATOR)

    async def check_link(source: ServerSpec, target: ServerSpec) -> Finding:
        label = f"{source.host} (site {source.site}) to {target.host} (site {target.site})"
        try:
            rate = await transport.call(source.name, routes.MEASURE, target.name, idle_seconds=120)
        except PullPushError as error:
            return Finding("error", "link", f"{label}: {error}")
        seconds = get_encoded_size(layout.value_count, resolve_algorithm(config).download_bits) / rate
        message = f"{label}: {8 * rate / 1e6:,.0f} Mbit/s, or {seconds:,.1f} s for a round's aggregate"
        return Finding("warning" if seconds > _SLOW_LINK_SECONDS else "ok", "link", message)

    try:
        return [await check_link(source, target) for source, target in itertools.combinations(endpoints, 2)]
    finally:
        await transport.close()
