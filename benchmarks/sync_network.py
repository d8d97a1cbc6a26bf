"""Hosts and sites as network namespaces on one machine, with capped links. The links add no latency."""

import contextlib
import ctypes
import itertools
import json
import os
import subprocess

_CLONE_NEWNET = 0x40000000
_MTU = 9000
_libc = ctypes.CDLL(None, use_errno=True)


def _call_libc(function, *arguments):
    if function(*arguments):
        raise OSError(ctypes.get_errno(), f"{function.__name__} failed; run this under `unshare --map-root-user --net`")


def _run_commands(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


class CappedNetwork:
    """Each host has a link to its site's router, and each pair of routers has one. Rates apply to each direction.

    `hosts[site]` are addresses. The namespaces end with this process and its children.
    """

    def __init__(self, sites, host_count, host_gigabits, site_gigabits):
        self.hosts = {site: [f"10.{i}.{j}.2" for j in range(host_count)] for i, site in enumerate(sites)}
        self._descriptors = {}
        for name in (*sites, *itertools.chain(*self.hosts.values())):
            with self.enter(None):
                _call_libc(_libc.unshare, _CLONE_NEWNET)
                self._descriptors[name] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
                _run_commands("ip link set lo up", "sysctl -q net.ipv4.ip_forward=1")
        for i, site in enumerate(sites):
            for j, host in enumerate(self.hosts[site]):
                self._add_link(
                    host_gigabits, (site, f"host{j}", f"10.{i}.{j}.1", ""), (host, "uplink", host, "default")
                )
        for (i, first), (j, second) in itertools.combinations(enumerate(sites), 2):
            self._add_link(
                site_gigabits,
                (first, f"site{j}", f"172.{16 + i}.{j}.1", f"10.{j}.0.0/16"),
                (second, f"site{i}", f"172.{16 + i}.{j}.2", f"10.{i}.0.0/16"),
            )

    @contextlib.contextmanager
    def enter(self, name):
        """Moves this thread, and so the processes that it starts, to a host or a site's router."""
        with open("/proc/thread-self/ns/net", "rb") as previous:
            try:
                if name:
                    _call_libc(_libc.setns, self._descriptors[name], _CLONE_NEWNET)
                yield
            finally:
                _call_libc(_libc.setns, previous.fileno(), _CLONE_NEWNET)

    def count_site_bytes(self):
        """Returns what each site has sent to the others, by the kernel's counters. They include all headers."""
        totals = {}
        for site in self.hosts:
            with self.enter(site):
                queues = json.loads(subprocess.check_output(["tc", "-json", "-statistics", "qdisc"]))
            totals[site] = sum(queue["bytes"] for queue in queues if queue["dev"].startswith("site"))
        return totals

    def _add_link(self, gigabits, *ends):
        """An end is a namespace, a device, an address, and the destinations to route through the other end."""
        with self.enter(ends[0][0]):
            namespace = f"/proc/{os.getpid()}/fd/{self._descriptors[ends[1][0]]}"
            _run_commands(f"ip link add name {ends[0][1]} type veth peer name {ends[1][1]} netns {namespace}")
        for (name, device, address, route), (_, _, gateway, _) in itertools.permutations(ends):
            with self.enter(name):
                _run_commands(
                    f"ip address add {address}/24 dev {device}",
                    f"ip link set {device} up mtu {_MTU}",
                    f"tc qdisc add dev {device} root tbf rate {gigabits}gbit burst 1mb latency 50ms",
                    *([f"ip route add {route} via {gateway}"] if route else []),
                )
