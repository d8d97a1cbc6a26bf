"""The command line and the environment of one etcd member. journal/etcd-membership.md explains the flags."""

import os
import platform
import re
import socket
import subprocess
from collections.abc import Mapping

from yarl import URL

from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError
from pullpush.launcher.topology import find_etcd
from pullpush.transport.credentials import ETCD_AUTHORITY, Identity, get_credentials_path


def _format_url(host: str, port: int | None) -> str:
    return f"https://{URL.build(scheme='https', host=host).host_subcomponent}:{port}"


def get_peer_url(member: ServerSpec) -> str:
    """Returns the URL at which the other members reach `member`."""
    return _format_url(member.host, member.peer_port)


def get_listen_addresses(member: ServerSpec) -> list[tuple[str, int]]:
    """Returns the client and the peer address. etcd binds only to IP addresses."""
    host = str(socket.getaddrinfo(member.listen_host or member.host, None)[0][4][0])
    return [(host, member.listen_port or member.port), (host, member.peer_port or 0)]


def build_command(config: Config, member: ServerSpec) -> list[str]:
    """Returns the command that starts `member` from its data directory."""
    client_url, peer_url = (_format_url(*address) for address in get_listen_addresses(member))
    certificate = get_credentials_path(config, Identity("etcd", member.name).file_name)
    authority = get_credentials_path(config, f"{ETCD_AUTHORITY}.pem")
    tls = ("client-cert-auth", f"cert-file={certificate}", f"key-file={certificate}", f"trusted-ca-file={authority}")
    return [
        find_etcd(),
        f"--name={member.name}",
        f"--data-dir={config.get_data_directory(member.name)}",
        f"--listen-client-urls={client_url}",
        f"--listen-peer-urls={peer_url}",
        f"--advertise-client-urls={_format_url(member.host, member.port)}",
        f"--initial-advertise-peer-urls={get_peer_url(member)}",
        *(f"--{prefix}{flag}" for prefix in ("", "peer-") for flag in tls),
        "--heartbeat-interval=100",
        "--election-timeout=600",  # Losing the leader's host needs an election, since etcd's leader is moved there.
        "--pre-vote",
        "--auto-compaction-mode=revision",
        "--auto-compaction-retention=1000",
        "--snapshot-count=5000",  # The log since the last snapshot stays in memory, by default 100,000 entries.
        # The check refuses a learner while any other member is down, though a learner never counts for a quorum.
        "--strict-reconfig-check=false",
        "--logger=zap",
        "--log-level=error",
    ]


def get_bootstrap_flags(peer_urls: Mapping[str, str], state: str, token: str = "pullpush") -> list[str]:
    """Returns the further flags of a member with no data, for a `state` of `new` or `existing`."""
    members = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    return [f"--initial-cluster={members}", f"--initial-cluster-state={state}", f"--initial-cluster-token={token}"]


def read_etcd_version() -> tuple[int, int]:
    """Returns the major and the minor version of the etcd on PATH. Raises ConfigError if it is older than 3.4."""
    command = [find_etcd(), "--version"]
    result = subprocess.run(command, env=build_environment(), capture_output=True, text=True, check=False)
    match = re.search(r"etcd Version: (\d+)\.(\d+)", result.stdout)
    if not match or (version := (int(match[1]), int(match[2]))) < (3, 4):
        output = (result.stdout + result.stderr).strip()
        raise ConfigError(f"etcd 3.4 or later is required, but `{' '.join(command)}` printed {output!r}")
    return version


def get_version_flags(version: tuple[int, int]) -> list[str]:
    """Returns the flags whose names depend on etcd's `version`."""
    # Peers are authenticated by their certificates; behind NAT or on a second interface their addresses differ.
    if version < (3, 6):
        return ["--experimental-peer-skip-client-san-verification"]
    return ["--peer-skip-client-san-verification"]


def build_environment() -> dict[str, str]:
    """Returns this process's environment without its etcd settings, which would conflict with the flags."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
    environment.setdefault("GOGC", "25")  # The default lets the heap reach twice its live size.
    if platform.machine() == "aarch64":  # etcd 3.4 exits there without this variable.
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment | {"NO_PROXY": "*"}
