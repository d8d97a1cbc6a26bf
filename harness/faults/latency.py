"""Latency between the sites of a Network, through a TUN device, since not every kernel has netem."""

import fcntl
import os
import queue
import struct
import subprocess
import sys
import threading
import time

from pullpush.launcher.processes import ManagedProcess

_DEVICE = "latency"
_MTU = 60000
"""Large packets keep the forwarding process cheap."""
_TUNSETIFF = 0x400454CA
_IFF_TUN_NO_PI = 0x1001


def start_latency(network, get_site, round_trip_seconds):
    """Delays the packets between hosts for which `get_site` differs. Returns the process that forwards them."""
    commands = [f"tuntap add {_DEVICE} mode tun", f"link set {_DEVICE} mtu {_MTU} txqueuelen 10000 up"]
    commands.append(f"route add default dev {_DEVICE} table 100")
    for host in network.hosts:
        subprocess.run([*network.get_command_prefix(host), *f"ip link set uplink mtu {_MTU}".split()], check=True)
        commands.append(f"link set site-{host} mtu {_MTU}")
        addresses = [address for other, address in network.hosts.items() if get_site(other) != get_site(host)]
        commands += [f"rule add iif site-{host} to {address} lookup 100 priority 1000" for address in addresses]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    for device in ("all", _DEVICE):
        with open(f"/proc/sys/net/ipv4/conf/{device}/rp_filter", "w") as file:
            file.write("0")
    process = ManagedProcess(_DEVICE, [sys.executable, "-m", __name__, str(round_trip_seconds / 2)], None)
    process.start()
    return process


def _forward_packets(delay_seconds):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", _DEVICE.encode(), _IFF_TUN_NO_PI))
    packets = queue.SimpleQueue()

    def read_packets():
        while True:
            packet = os.read(descriptor, _MTU)
            packets.put((time.monotonic() + delay_seconds, packet))

    threading.Thread(target=read_packets, daemon=True).start()
    while True:
        due_at, packet = packets.get()
        if (remaining_seconds := due_at - time.monotonic()) > 0:
            time.sleep(remaining_seconds)
        os.write(descriptor, packet)


if __name__ == "__main__":
    _forward_packets(float(sys.argv[1]))
