"""A network namespace per site, routed through this process's own, so that the kernel really drops packets."""

import contextlib
import itertools
import os
import socket
import subprocess
import time
from pathlib import Path

from pullpush.launcher.processes import ManagedProcess

NAMESPACE_COMMAND = ("unshare", "--user", "--map-root-user", "--net")
"""Prefix for the process that creates a Network."""
_FORMER_TABLE = 100


def _run_command(command, prefix=()):
    subprocess.run([*prefix, *command.split()], check=True)


class Network:
    """Site i has 10.0.i.2 in the subnet 10.0.i.0/24. This process reaches every site through any partition."""

    def __init__(self, sites):
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError(f"a Network needs an empty network namespace; run under `{' '.join(NAMESPACE_COMMAND)}`")
        self.hosts = {site: f"10.0.{index}.2" for index, site in enumerate(sites)}
        self._addresses = {site: [host] for site, host in self.hosts.items()}
        self._holders = {}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name in ("all", "default"):  # A replaced machine sends from its successor's addresses.
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        _run_command("ip link set lo up")
        _run_command("ip link add name sink type veth peer name sink-peer")
        for site in sites:
            self._create_namespace(site)

    def _get_subnet_address(self, site, number):
        return f"{self.hosts[site].rpartition('.')[0]}.{number}"

    def _create_namespace(self, site):
        holder = self._holders[site] = ManagedProcess(site, ["unshare", "--net", "sleep", "inf"], None)
        holder.start()
        while os.readlink(self.get_namespace_path(site)) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        _run_command(f"ip link add name site-{site} type veth peer name uplink netns {holder.pid}")
        _run_command(f"ip address add {self._get_subnet_address(site, 1)}/24 dev site-{site}")
        _run_command(f"ip link set site-{site} up")
        for command in (
            *(f"ip address add {address}/24 dev uplink" for address in self._addresses[site]),
            "ip link set uplink up",
            "ip link set lo up",
            f"ip route add default via {self._get_subnet_address(site, 1)}",
        ):
            _run_command(command, self.get_command_prefix(site))

    @contextlib.contextmanager
    def replace_machine(self, site):
        """Gives `site` a new namespace with the same addresses. No packet reaches the former one, which then ends."""
        former_holder = self._holders[site]
        _run_command(f"ip link set site-{site} down")
        _run_command(f"ip address flush dev site-{site}")
        _run_command(f"ip link set site-{site} name former")
        self._create_namespace(site)
        _run_command("ip link set former up")
        _run_command(f"ip route add {self._get_subnet_address(site, 0)}/24 dev former table {_FORMER_TABLE}")
        try:
            yield
        finally:
            _run_command("ip link delete former")
            former_holder.kill()

    @contextlib.contextmanager
    def connect_former_machine(self, site, other_site):
        """Within `replace_machine`, leads `other_site` to the former machine of `site`, as a stale name lookup does."""
        rules = (
            f"iif site-{other_site} to {self.hosts[site]}/24 lookup {_FORMER_TABLE}",
            f"iif former to {self.hosts[other_site]}/24 lookup main",
        )
        for rule in rules:
            _run_command(f"ip rule add {rule}")
        try:
            yield
        finally:
            for rule in rules:
                _run_command(f"ip rule delete {rule}")

    def get_namespace_path(self, site):
        return f"/proc/{self._holders[site].pid}/ns/net"

    def get_command_prefix(self, site):
        return ["nsenter", f"--net={self.get_namespace_path(site)}"]

    def add_address(self, site, number):
        """Returns a further address of `site`, which ends in `number`."""
        address = self._get_subnet_address(site, number)
        self._addresses[site].append(address)
        _run_command(f"ip address add {address}/24 dev uplink", self.get_command_prefix(site))
        return address

    def close(self):
        for holder in self._holders.values():
            holder.kill()

    @contextlib.contextmanager
    def drop_packets(self, sources, targets, *, is_one_way=False):
        """Drops what the sites in `sources` send to those in `targets`, and by default also the reverse."""
        pairs = list(itertools.product(sources, targets))
        pairs += [] if is_one_way else [pair[::-1] for pair in pairs]
        rules = [f"from {self.hosts[source]}/24 to {self.hosts[target]}/24 blackhole" for source, target in pairs]
        subprocess.run(
            ["ip", "-batch", "-"], input="\n".join(f"rule add {rule}" for rule in rules), text=True, check=True
        )
        try:
            yield
        finally:
            for rule in rules:
                _run_command(f"ip rule delete {rule}")

    @contextlib.contextmanager
    def lose_packets(self, site):
        """Drops one in 16 of the packets to and from a site, chosen by the low bits of the IP identification."""
        _run_command(f"tc qdisc add dev site-{site} clsact")
        try:
            for direction in ("ingress", "egress"):
                match = "protocol ip u32 match u8 5 0x0f at 5"
                _run_command(
                    f"tc filter add dev site-{site} {direction} {match} action mirred egress redirect dev sink"
                )
            yield
        finally:
            _run_command(f"tc qdisc delete dev site-{site} clsact")

    @contextlib.contextmanager
    def delay_packets(self, site):
        """Limits the traffic to a site to 8 Mbit/s behind a queue of up to 300 ms."""
        _run_command(f"tc qdisc add dev site-{site} root tbf rate 8mbit burst 16kb latency 300ms")
        try:
            yield
        finally:
            _run_command(f"tc qdisc delete dev site-{site} root")
