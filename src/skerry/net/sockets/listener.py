"""The site's port, and what keeps callers from spending its budget.

A dialler's first bytes are a preamble with a token that only the fleet knows. A connection without the token is closed
before the site pays for a handshake. Even so, the kernel has answered it with a few packets. So the port has three
sockets, and the kernel picks one for each SYN:

- The fleet's, if the SYN carries the token, or comes from a neighbour's address from which no stranger has called.
- The others', whose queue is no longer than the strangers' allowance can pay for.
- One whose queue is always full, so that the SYN is dropped and costs nothing. It takes the others once that allowance
  is spent, and callers that must pause: see `skerry.net.sockets.pauses`.
"""

import asyncio
import bisect
import errno
import ipaddress
import socket
import time
from collections.abc import Callable, Iterable
from contextlib import suppress

from blake3 import blake3

from skerry.budget.meter import Meter, Purpose
from skerry.errors import RunFailed
from skerry.formats.plan import LinkPlan
from skerry.net.sockets.kernel import TCP_SAVE_SYN, Address, new_socket, plain_address, syn_had_payload
from skerry.net.sockets.pauses import VISIT_BYTES, Pauses
from skerry.net.sockets.steering import TOKEN_BYTES, Door, Instruction, always, fingerprint, is_visiting, sorting, steer

_BACKLOG = 128
_MOST_MET = 64
_SHORTAGES = errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM
_REST_S = 0.5


def fleet_token(knock_key: bytes) -> bytes:
    return blake3(b"token", key=knock_key).digest(TOKEN_BYTES)


class Listener:
    def __init__(
        self,
        address: Address,
        link: LinkPlan,
        token: bytes,
        meter: Meter,
        pauses: Pauses,
        neighbours: Iterable[str],
        admit: Callable[[socket.socket, str], None],
    ) -> None:
        self._link, self._token, self._meter, self._pauses, self._admit = link, token, meter, pauses, admit
        self._loop = asyncio.get_running_loop()
        self._fleet = _listen(address, link)
        self._fleet.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)  # only now, or a second node could bind too
        self._others = self._another_door(_BACKLOG)
        self._nowhere: socket.socket | None = None
        self._neighbours = dict.fromkeys(filter(None, map(_in_digits, neighbours)))
        self._met: dict[str, None] = {}  # addresses from which a caller has proved its key, oldest first
        self._unstripped: dict[str, None] = {}  # and those from which a SYN has come with its payload
        self._program: list[Instruction] = []
        self._sorted_by: object = None
        self._timer: asyncio.TimerHandle | None = None
        self._watch()
        self.review()

    def note_proof(self, host: str) -> None:
        """Such a caller still gets in once strangers do not, even on a path that strips a SYN's payload."""
        _remember(self._met, str(plain_address(host)))

    def note_stranger(self, host: str) -> None:
        """Every address that the kernel would take for this one loses the fleet's door."""
        word = fingerprint(host, self._token)
        for known in (self._neighbours, self._met):
            for each in [each for each in known if fingerprint(each, self._token) == word]:
                del known[each]

    def review(self) -> None:
        """Let in everyone, only the fleet, or nobody, as the budget allows."""
        if self._fleet.fileno() < 0:
            return
        is_spent = not self._meter.affords(VISIT_BYTES, Purpose.UPKEEP, bulk=False)
        visits = bisect.bisect(range(1, _BACKLOG + 1), False, key=lambda count: not self._affords_strangers(count))
        in_force = self._pauses.in_force(time.monotonic())
        paused = [(host, claim) for host, claim in in_force if not self._may_knock(host, claim)]
        known = [*self._neighbours, *(() if visits else self._met)]
        drops_some = is_spent or not visits or bool(in_force)
        if self._sorted_by != (is_spent, visits, paused, known):
            self._sorted_by = is_spent, visits, paused, known
            if drops_some and self._nowhere is None:
                self._open_nowhere()
            self._others.listen(max(1, visits - 1))  # a queue takes one more than its backlog
            program = sorting(self._token, paused, known, Door.OTHERS if visits else Door.NOWHERE)
            steer(self._fleet, always(Door.NOWHERE) if is_spent else program)
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_later(self._link.patience_s / 4, self.review) if drops_some else None

    def limit_segments(self, mss_bytes: int) -> None:
        for sock in (self._fleet, self._others):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, mss_bytes)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        for sock in (self._fleet, self._others):
            self._loop.remove_reader(sock.fileno())
        for sock in filter(None, (self._nowhere, self._others, self._fleet)):
            sock.close()

    def _may_knock(self, host: str, claim: int | None) -> bool:
        return is_visiting(claim) and host not in self._unstripped and self._pauses.knocks_left > 0

    def _affords_strangers(self, visits: int) -> bool:
        return self._meter.affords(visits * VISIT_BYTES, Purpose.STRANGERS, bulk=False)

    def _another_door(self, backlog: int) -> socket.socket:
        sock = _socket(self._fleet.family, self._link)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        sock.bind(self._fleet.getsockname())
        sock.listen(backlog)
        return sock

    def _open_nowhere(self) -> None:
        """A call from this machine fills its queue for good. If that cannot be made, the first stranger's does."""
        steer(self._fleet, always(Door.FLEET))
        self._nowhere = self._another_door(0)
        steer(self._fleet, always(Door.NOWHERE))
        with socket.socket(self._fleet.family) as own, suppress(OSError):
            own.settimeout(_REST_S)
            own.connect(self._fleet.getsockname())

    def _watch(self) -> None:
        for sock in (self._fleet, self._others):
            if sock.fileno() >= 0:
                self._loop.add_reader(sock.fileno(), self._accept, sock)

    def _accept(self, door: socket.socket) -> None:
        """Takes all that wait. A busy event loop comes round too seldom to take them one by one."""
        while True:
            try:
                sock, (host, *_) = door.accept()
            except OSError as error:  # unless we are short of something, nobody waits
                if error.errno in _SHORTAGES:
                    self._loop.remove_reader(door.fileno())  # or the dialler, who still waits, would wake us at once
                    self._loop.call_later(_REST_S, self._watch)
                return
            sock.setblocking(False)
            if syn_had_payload(sock):
                _remember(self._unstripped, host)
            self._admit(sock, host)
            self.review()


def _remember(hosts: dict[str, None], host: str) -> None:
    hosts[host] = None
    if len(hosts) > _MOST_MET:
        del hosts[next(iter(hosts))]


def _in_digits(host: str) -> str | None:
    with suppress(ValueError):
        return str(plain_address("127.0.0.1" if host == "localhost" else host))
    return None


def _socket(family: int, link: LinkPlan) -> socket.socket:
    sock = new_socket(family, link)
    sock.setsockopt(socket.IPPROTO_TCP, TCP_SAVE_SYN, 1)
    if family == socket.AF_INET6:
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    return sock


def _listen(address: Address, link: LinkPlan) -> socket.socket:
    """Listen on the roster's address alone if this machine has it. Behind a name or a NAT, listen on all."""
    host, port = address
    try:
        own = ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        own = ipaddress.ip_address("::" if socket.has_dualstack_ipv6() else "0.0.0.0")
    sock = _socket(socket.AF_INET6 if own.version == 6 else socket.AF_INET, link)
    try:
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
