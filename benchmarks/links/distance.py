"""A round trip that TCP itself sees, for kernels without netem.

The router sends each host's packets through a TUN device, and a process hands them back later. Each host has its own
process, so that a busy machine does not stall all links at once.
"""

import fcntl
import os
import select
import struct
import subprocess
import time
from collections import deque
from pathlib import Path

from benchmarks.links.fleet import fork

_TUNSETIFF, _IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def delay_uplink(host: int, delay_s: float) -> None:
    """Call it on the router of a `skerry.lab.rehearsal.namespaces.Network`."""
    name, table = f"far{host}", 1000 + host
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _IFF_TUN_WITHOUT_HEADER))
    for scope in "all", name:
        Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")
    commands = f"link set {name} up\nroute add default dev {name} table {table}\nrule add iif p{host} lookup {table}"
    subprocess.run(["/sbin/ip", "-batch", "-"], input=commands, text=True, check=True)
    fork(_relay, device, delay_s)


def _relay(device: int, delay_s: float) -> None:
    travelling: deque[tuple[float, bytes]] = deque()
    while True:
        wait_s = max(0, travelling[0][0] - time.monotonic()) if travelling else None
        if select.select([device], [], [], wait_s)[0]:
            travelling.append((time.monotonic() + delay_s, os.read(device, 2048)))
        while travelling and travelling[0][0] <= time.monotonic():
            os.write(device, travelling.popleft()[1])
