"""Hosts in network namespaces of their own, on links that the kernel shapes. It needs no root.

The process that builds a `Network` moves, for good, into new user and network namespaces and becomes the router.
Each host hangs off it by a veth pair. Nothing can reach the outside, and all of it vanishes with the last process.

- Shaping is done at the router, as at a modem. On a host's own device it would reset connections.
- Hosts send one packet at a time (no segmentation offload), so that the counters see every header.
- A router needs two static ARP entries a host. A bridge would need one for each pair, and stops at 1,023 ports.
- There is no delay here, because many kernels lack netem. The transport emulates the round trip.
"""

import ipaddress
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, NamedTuple

from skerry import linux
from skerry.errors import RunFailed

_NEW_USERS, _NEW_NETWORK = 0x10000000, 0x40000000  # CLONE_NEWUSER and CLONE_NEWNET
_ROUTER = ipaddress.IPv4Address("10.200.0.1")
_ROUTER_MAC, _HOST_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
_ETHERNET_HEADER_BYTES = 14
_TRANSMITTED_COLUMN = 9  # of /proc/net/dev
_MTU_BYTES = 1500
QUEUE_MS = 500


class Rates(NamedTuple):
    up_bytes_s: float
    down_bytes_s: float


def address(host: int) -> str:
    return str(_ROUTER + 1 + host)


class Network:
    """Build it in a process with one thread, such as a fresh fork.

    `loss` is the share of packets dropped. A link carries each IP packet plus `packet_overhead_bytes`, as a VPN would.
    """

    def __init__(
        self, rates: Sequence[Rates], loss: float = 0.0, packet_overhead_bytes: int = 0, queue_ms: int = QUEUE_MS
    ) -> None:
        self._overhead_bytes, self._queue_ms = packet_overhead_bytes, queue_ms
        _become_router()
        self._router = _current_namespace()
        self._hosts = []
        for _ in rates:
            with self._visiting():
                linux.call("unshare", _NEW_NETWORK)
                self._hosts.append(_current_namespace())
        _batch("ip", (line for host in range(len(rates)) for line in self._router_side(host)))
        _batch("tc", (line for host, rate in enumerate(rates) for line in (*_redirect(host), *self._shape(host, rate))))
        for host in range(len(rates)):
            with self._visiting():
                self.enter(host)
                _batch("ip", _host_side(host))
        if loss:
            _filter("lossy", [f"numgen random mod 1000000 < {round(loss * 1_000_000)} drop"])

    def enter(self, host: int) -> None:
        """Move the calling process onto a host. Call it in a child, right after the fork."""
        linux.call("setns", self._hosts[host], _NEW_NETWORK)

    def set_rates(self, host: int, rates: Rates) -> None:
        _batch("tc", self._shape(host, rates))

    def set_dropping(self, host: int, direction: Literal["up", "down"], dropping: bool) -> None:
        """Silently drop a host's packets in one direction, or stop doing so. Calls must alternate."""
        selector = f"iif p{host}" if direction == "up" else f"to {address(host)}"
        _batch("ip", [f"rule {'add' if dropping else 'del'} {selector} blackhole"])

    def set_apart(self, pairs: Iterable[tuple[Iterable[int], Iterable[int]]]) -> None:
        """Silently drop what each pair's first hosts send to its second. This replaces the previous call."""
        lists = ([", ".join(map(address, hosts)) for hosts in pair] for pair in pairs)
        _filter("apart", [f"ip saddr {{ {senders} }} ip daddr {{ {receivers} }} drop" for senders, receivers in lists])

    def sent_bytes(self, packet_overhead_bytes: int = 0) -> list[int]:
        """The IP bytes that each host has sent, counting packets that were then dropped."""
        return [size + (packet_overhead_bytes - _ETHERNET_HEADER_BYTES) * count for size, count in self._counters()]

    def received_bytes(self, packet_overhead_bytes: int = 0) -> list[int]:
        counters = self._counters(_TRANSMITTED_COLUMN)
        return [size + (packet_overhead_bytes - _ETHERNET_HEADER_BYTES) * count for size, count in counters]

    def sent_packets(self) -> list[int]:
        return [packets for _, packets in self._counters()]

    def _counters(self, column: int = 1) -> list[tuple[int, int]]:
        """The bytes and packets at the router's end of each link. By default, those that it has received."""
        rows = (line.replace(":", " ").split() for line in Path("/proc/self/net/dev").read_text().splitlines()[2:])
        counts = {row[0]: (int(row[column]), int(row[column + 1])) for row in rows}
        return [counts[f"p{host}"] for host in range(len(self._hosts))]

    @contextmanager
    def _visiting(self) -> Iterator[None]:
        try:
            yield
        finally:
            linux.call("setns", self._router, _NEW_NETWORK)

    def _shape(self, host: int, rates: Rates) -> list[str]:
        least_burst_bytes = 2 * (_MTU_BYTES + _ETHERNET_HEADER_BYTES + self._overhead_bytes)
        return [
            f"qdisc replace dev {device}{host} root stab overhead {self._overhead_bytes - _ETHERNET_HEADER_BYTES} "
            f"tbf rate {round(8 * rate)}bit burst {max(least_burst_bytes, round(rate / 250))} "
            f"latency {self._queue_ms}ms"
            for device, rate in (("u", rates.up_bytes_s), ("p", rates.down_bytes_s))
        ]

    def _router_side(self, host: int) -> list[str]:
        far_end = f"name eth0 address {_HOST_MAC} netns /proc/{os.getpid()}/fd/{self._hosts[host]}"
        return [
            f"link add p{host} address {_ROUTER_MAC} type veth peer {far_end}",
            f"link add u{host} type ifb",
            f"link set p{host} addrgenmode none",
            f"link set u{host} addrgenmode none",
            f"link set p{host} up",
            f"link set u{host} up",
            f"route add {address(host)} dev p{host}",
            f"neighbour add {address(host)} lladdr {_HOST_MAC} dev p{host} nud permanent",
        ]


def _host_side(host: int) -> list[str]:
    return [
        "link set lo up",
        "link set eth0 addrgenmode none gso_max_segs 1",
        "link set eth0 up",
        f"address add {address(host)} peer {_ROUTER} dev eth0",
        f"route add default via {_ROUTER}",
        f"neighbour add {_ROUTER} lladdr {_ROUTER_MAC} dev eth0 nud permanent",
    ]


def _redirect(host: int) -> list[str]:
    """Only what leaves a device can be shaped, so a host's uplink takes a detour through one."""
    return [
        f"qdisc add dev p{host} ingress",
        f"filter add dev p{host} parent ffff: u32 match u32 0 0 action mirred egress redirect dev u{host}",
    ]


def _filter(chain: str, rules: Iterable[str]) -> None:
    """Replace the rules of one of the router's chains, all at once."""
    commands = [
        "add table ip skerry",
        f"add chain ip skerry {chain} {{ type filter hook forward priority 0; }}",
        f"flush chain ip skerry {chain}",
        *(f"add rule ip skerry {chain} {rule}" for rule in rules),
    ]
    _run(["nft", "-f", "-"], "\n".join(commands) + "\n")


def _become_router() -> None:
    user, group = os.getuid(), os.getgid()
    try:
        linux.call("unshare", _NEW_USERS | _NEW_NETWORK)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    except OSError as error:
        raise RunFailed(f"This machine allows no network namespaces ({error}). Use --links paced.") from error


def _current_namespace() -> int:
    return os.open("/proc/self/ns/net", os.O_RDONLY)


def _batch(tool: str, commands: Iterable[str]) -> None:
    _run([tool, "-batch", "-"], "\n".join(commands) + "\n")


def _run(command: list[str], script: str) -> None:
    tool = shutil.which(command[0], path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if tool is None:
        raise RunFailed(f"Kernel links need `{command[0]}`. Install iproute2 (and nftables, for loss and partitions).")
    done = subprocess.run([tool, *command[1:]], input=script, capture_output=True, text=True, check=False)
    if done.returncode:
        raise RunFailed(f"`{command[0]}` could not shape the links: {done.stderr.strip()}")
