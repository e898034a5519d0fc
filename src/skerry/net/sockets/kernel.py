"""What the transport asks of Linux's TCP: its settings, and its counters (tcp(7), linux/tcp.h)."""

import errno
import socket
import struct
from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address
from typing import NamedTuple

from skerry.errors import BadInput
from skerry.formats.plan import LinkPlan

Address = tuple[str, int]

ETHERNET_MSS = 1460  # also on loopback, so that a rehearsal pays for as many headers
_UNSENT_BYTES = 4096  # the most that waits in the kernel, ahead of the next control message
_LEAST_GIVE_UP_S = 10
_TCP_INFO = struct.Struct("=2xB13xI36xI40xI16xQ8xI4xI4xI44xQQ8xI")
_TCP_NOTSENT_LOWAT = 25  # which some builds of Python do not name
TCP_SAVE_SYN, _TCP_SAVED_SYN = 27, 28
_TCP_FASTOPEN_NO_COOKIE = 34
_TCP_RTO_MAX_MS, _RETRY_RANGE_S = 44, (1, 120)  # since Linux 6.15
_SO_MAX_PACING_RATE = 47


class Counters(NamedTuple):
    timeouts: int  # of the oldest packet that is not acknowledged
    segment_bytes: int  # the payload of a full packet
    acked_ms_ago: int
    packets_resent: int
    bytes_acked: int
    packets_sent: int  # of every kind, resent ones included
    bytes_unsent: int
    data_packets_received: int
    bytes_sent: int  # payload, resent bytes included
    bytes_resent: int
    packets_out_of_order: int  # received


def counters(sock: socket.socket) -> Counters:
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return Counters._make(_TCP_INFO.unpack(info))


def require_counters() -> None:
    """An older kernel, or a sandbox that stands in for one, returns fewer counters."""
    with socket.socket() as sock:
        if len(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)) < _TCP_INFO.size:
            raise BadInput(
                "This kernel does not count a socket's bytes, so no budget can hold. Use Linux 5.4 or later."
            )


def plain_address(host: str) -> IPv4Address | IPv6Address:
    """A socket that listens on both families shows an IPv4 address inside an IPv6 one."""
    address = ip_address(host)
    return (address.ipv4_mapped or address) if isinstance(address, IPv6Address) else address


def ip_version(sock: socket.socket) -> int:
    return plain_address(sock.getsockname()[0]).version


def new_socket(family: int, link: LinkPlan, mss_bytes: int = ETHERNET_MSS) -> socket.socket:
    """Sockets that a listener accepts inherit all of these settings."""
    sock = socket.socket(family)
    sock.setblocking(False)
    # Also when dialling, or a borrowed port could keep a restarted site on this machine from listening.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # Closing sends one reset and drops the rest, so a killed process's kernel does not go on sending.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    for option, value in (
        (socket.TCP_NODELAY, 1),
        (socket.TCP_MAXSEG, mss_bytes),
        (_TCP_NOTSENT_LOWAT, _UNSENT_BYTES),
    ):
        sock.setsockopt(socket.IPPROTO_TCP, option, value)
    give_up_after(sock, link.patience_s)
    with suppress(PermissionError, FileNotFoundError):  # a kernel that lacks or forbids it keeps its default
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, link.congestion.encode())
    return sock


def give_up_after(sock: socket.socket, patience_s: float) -> None:
    """The kernel ends a dial that gets no answer, and a connection whose bytes the other end does not take."""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * max(_LEAST_GIVE_UP_S, 2 * patience_s)))


def retry_within(sock: socket.socket, wait_s: float) -> bool:
    """Bounds the kernel's waits between tries at a lost packet, which double otherwise. False if it cannot."""
    least_s, most_s = _RETRY_RANGE_S
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, round(1000 * min(max(least_s, wait_s), most_s)))
        return True
    return False


def space_packets(sock: socket.socket, rate_bytes_s: float) -> None:
    """Pacing our writes is not enough. On a long link they gather behind TCP's window, and leave it as one burst.

    Any limit also makes the kernel spread each window over its round trip, in pairs of packets.
    """
    sock.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, min(round(rate_bytes_s), 2**31 - 1))


def dial(sock: socket.socket, address: Address, first_bytes: bytes) -> int:
    """Start to connect, with `first_bytes` inside the SYN (RFC 7413). Returns how many of them the kernel took."""
    with suppress(BlockingIOError):
        try:
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_FASTOPEN_NO_COOKIE, 1)
            return sock.sendto(first_bytes, socket.MSG_FASTOPEN, address)
        except OSError as error:
            if error.errno not in (errno.EOPNOTSUPP, errno.ENOPROTOOPT):  # turned off, or unknown to this kernel
                raise
        sock.connect(address)
    return 0


def syn_had_payload(sock: socket.socket) -> bool:
    """For a socket whose listener has `TCP_SAVE_SYN`. The kernel keeps the headers, which give the packet's length."""
    headers = sock.getsockopt(socket.IPPROTO_TCP, _TCP_SAVED_SYN, 512)
    is_ipv6 = bool(headers) and headers[0] >> 4 == 6
    return (int.from_bytes(headers[4:6]) + 40 if is_ipv6 else int.from_bytes(headers[2:4])) > len(headers)


def acknowledge_lazily(sock: socket.socket) -> None:
    """After each pause Linux acknowledges every packet for a while, not every second one. This does not last."""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
