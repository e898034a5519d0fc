"""The listening socket, and what keeps strangers from spending the site's budget.

A dialler's first bytes are a preamble with a token that only the fleet knows. A connection without the token is closed
before the site pays for a handshake. Even so, the kernel has answered it with a few packets. Once those have used up
the strangers' allowance, a filter in the kernel drops every SYN that does not carry the token, as the fleet's own SYNs
do. Strangers then cost nothing, and peers still get in.

A dialler that has the token and still fails the handshake (a stolen bundle, a replayed preamble) has its address
blocked while the filter is on, for twice as long each time.

Recent kernels allow such a filter only with CAP_NET_ADMIN. Without it the budget comes first: the listener stops
accepting, so that its queue fills and the kernel drops every SYN. The site keeps its connections, and can still dial.
"""

import asyncio
import ctypes
import errno
import ipaddress
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress

from blake3 import blake3

from skerry.budget.meter import Meter, Purpose
from skerry.errors import RunFailed
from skerry.formats.plan import LinkPlan
from skerry.net.sockets.kernel import Address, new_socket, plain_address

_TOKEN_BYTES = 8
PREAMBLE = struct.Struct(f">{_TOKEN_BYTES}si")  # the token, and the index that the dialler will prove

_BACKLOG = 128
_VISIT_BYTES = 4000  # about the most that one more connection can cost before it has proved anything
_MOST_BLOCKED = 64
_SHORTAGES = errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM
_REST_S = 0.5
_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27

# Classic BPF (the kernel's Documentation/networking/filter.rst). On a TCP socket, offset 0 is the TCP header.
_LOAD_BYTE, _LOAD_WORD, _LOAD_WORD_AFTER_X, _AND, _SHIFT_RIGHT, _COPY_TO_X = 0x30, 0x20, 0x40, 0x54, 0x74, 0x07
_IF_EQUAL, _IF_ANY_BIT, _RETURN = 0x15, 0x45, 0x06
_IP_HEADER = 2**32 - 0x100000
_Instruction = tuple[int, int, int, int]  # the operation, how many to skip if true and if false, the operand
_PASS: _Instruction = (_RETURN, 0, 0, 2**32 - 1)
_DROP: _Instruction = (_RETURN, 0, 0, 0)


def fleet_token(knock_key: bytes) -> bytes:
    return blake3(b"token", key=knock_key).digest(_TOKEN_BYTES)


def can_filter() -> bool:
    with socket.socket() as probe, suppress(PermissionError):
        _attach(probe, [_PASS])
        return True
    return False


class Listener:
    def __init__(
        self, address: Address, link: LinkPlan, token: bytes, meter: Meter, admit: Callable[[socket.socket, str], None]
    ) -> None:
        self._link, self._token, self._meter, self._admit = link, token, meter, admit
        self._loop = asyncio.get_running_loop()
        self._sock = _listen(address, link)
        self._program, self._can_filter = [_PASS], can_filter()
        self._blocked: dict[str, tuple[float, float]] = {}  # by address: until when, and for how long
        self._timer: asyncio.TimerHandle | None = None
        self._watch()
        self.review()

    def block(self, host: str) -> None:
        """Note that a dialler at this address had the token, and failed the handshake."""
        if not self._affords(Purpose.STRANGERS):
            _, last_s = self._blocked.pop(host, (0, self._link.patience_s / 2))
            self._blocked[host] = (time.monotonic() + 2 * last_s, 2 * last_s)
            if len(self._blocked) > _MOST_BLOCKED:
                del self._blocked[next(iter(self._blocked))]

    def review(self) -> None:
        """Let in everyone, only those with the token, or nobody, as the budget allows."""
        if self._sock.fileno() < 0:
            return
        if not self._affords(Purpose.UPKEEP):
            program = [_DROP]
        elif self._affords(Purpose.STRANGERS):
            program = [_PASS]
        else:
            blocked = [host for host, (until_s, _) in self._blocked.items() if until_s > time.monotonic()]
            program = _token_filter(self._token, blocked)
        if program != self._program:
            self._program = program
            if self._can_filter:
                _attach(self._sock, program)
            else:
                self._sock.listen(_BACKLOG if program == [_PASS] else 0)
                self._watch()
        if self._timer:
            self._timer.cancel()
        self._timer = None if program == [_PASS] else self._loop.call_later(self._link.patience_s, self.review)

    def limit_segments(self, mss_bytes: int) -> None:
        self._sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, mss_bytes)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._loop.remove_reader(self._sock.fileno())
        self._sock.close()

    def _affords(self, purpose: Purpose) -> bool:
        return self._meter.affords(_VISIT_BYTES, purpose, bulk=False)

    def _watch(self) -> None:
        if self._sock.fileno() < 0:
            return
        if self._can_filter or self._program == [_PASS]:
            self._loop.add_reader(self._sock.fileno(), self._accept)
        else:
            self._loop.remove_reader(self._sock.fileno())

    def _accept(self) -> None:
        """Takes all that wait. A busy event loop comes round too seldom to take them one by one."""
        while self._accept_one() and (self._can_filter or self._program == [_PASS]):
            pass

    def _accept_one(self) -> bool:
        try:
            sock, (host, *_) = self._sock.accept()
        except OSError as error:  # unless we are short of something, nobody waits
            if error.errno in _SHORTAGES:
                self._loop.remove_reader(self._sock.fileno())  # or the dialler, who still waits, would wake us at once
                self._loop.call_later(_REST_S, self._watch)
            return False
        sock.setblocking(False)
        with suppress(FileNotFoundError):  # it inherits the listener's filter, if there is one
            sock.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)
        self._admit(sock, host)
        self.review()
        return True


def _listen(address: Address, link: LinkPlan) -> socket.socket:
    """Listen on the roster's address alone if this machine has it. Behind a name or a NAT, listen on all."""
    host, port = address
    try:
        own = ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        own = ipaddress.ip_address("::" if socket.has_dualstack_ipv6() else "0.0.0.0")
    sock = new_socket(socket.AF_INET6 if own.version == 6 else socket.AF_INET, link)
    try:
        if own.version == 6:
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        try:
            sock.bind((str(own), port))
        except OSError as error:
            if error.errno != errno.EADDRNOTAVAIL:
                raise
            sock.bind(("", port))
        sock.listen(_BACKLOG)
    except OSError as error:
        sock.close()
        raise RunFailed(
            f"Cannot listen on {host}:{port} ({error.strerror}). Stop whatever uses that port, or change the address."
        ) from None
    return sock


def _token_filter(token: bytes, blocked: list[str]) -> list[_Instruction]:
    """Pass all but SYNs, and those only with the token. Loading past a packet's end drops it."""
    program = [(_LOAD_BYTE, 0, 0, 13), (_IF_ANY_BIT, 1, 0, 0x02), _PASS]
    for host in blocked:
        source = plain_address(host)
        last_word = _IP_HEADER + (12 if source.version == 4 else 20)
        program += [(_LOAD_WORD, 0, 0, last_word), (_IF_EQUAL, 0, 1, int(source) % 2**32), _DROP]
    program += [(_LOAD_BYTE, 0, 0, 12), (_AND, 0, 0, 0xF0), (_SHIFT_RIGHT, 0, 0, 2), (_COPY_TO_X, 0, 0, 0)]
    for offset in range(0, len(token), 4):
        word = int.from_bytes(token[offset : offset + 4])
        program += [(_LOAD_WORD_AFTER_X, 0, 0, offset), (_IF_EQUAL, 1, 0, word), _DROP]
    return [*program, _PASS]


def _attach(sock: socket.socket, program: list[_Instruction]) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
    sock.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", len(program), ctypes.addressof(code)))
