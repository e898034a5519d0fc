"""The links between rehearsed sites, which the launcher can slow or cut from the outside, through shared memory."""

import ctypes
import itertools
import math
import mmap
import socket
from collections.abc import Collection, Iterator, Sequence
from functools import cache

import numpy as np

from skerry.fleet.roster import Address
from skerry.formats.plan import Plan
from skerry.lab.rehearsal import namespaces
from skerry.lab.rehearsal.faults import Sides
from skerry.lab.rehearsal.namespaces import Network, Rates
from skerry.net.link_emulator import EmulatedLink

_PORT = 7400  # each namespace has its own


class Conditions(ctypes.Structure):
    _fields_ = (
        ("speed", ctypes.c_double),
        ("cut_off", ctypes.c_bool),
        ("one_way", ctypes.c_bool),
        ("clock_offset_s", ctypes.c_double),
        ("wake_at_s", ctypes.c_double),  # on the monotonic clock
    )


class Links:
    """Each site paces itself and delays its own messages. That needs no tools, and works between machines too."""

    def __init__(self, plan: Plan, emulate_delay: bool = True) -> None:
        self._plan = plan
        self._round_trip_s = plan.link.round_trip_s if emulate_delay else 0.0
        table = Conditions * len(plan.everyone)
        self.conditions = table.from_buffer(mmap.mmap(-1, ctypes.sizeof(table)))
        for conditions in self.conditions:
            conditions.speed, conditions.wake_at_s = 1.0, math.inf
        count = len(plan.everyone)
        self._apart = np.frombuffer(mmap.mmap(-1, count * count), bool).reshape(count, count)
        self._reservations: list[socket.socket] = []

    def addresses(self) -> Sequence[Address]:
        """Loopback ports that stay ours while a site is down, because we hold a socket on each that never listens."""
        for _ in self._plan.everyone:
            self._reservations.append(reservation := socket.socket())
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return [reservation.getsockname() for reservation in self._reservations]

    def enter(self, site: int) -> None:
        """Called in the site's process, right after the fork."""

    def emulated(self, site: int, addresses: Sequence[Address]) -> EmulatedLink:
        entry, resolve = self._plan.site(site), cache(socket.gethostbyname)
        index_at = {(resolve(host), port): index for index, (host, port) in enumerate(addresses)}
        return EmulatedLink(
            self._round_trip_s,
            entry.up_bytes_s,
            entry.down_bytes_s,
            self.conditions[site],
            is_apart=lambda address: bool(self._apart[site, index_at[address]]),
        )

    def set(self, site: int, speed: float, up_is_cut: bool, down_is_cut: bool) -> None:
        conditions = self.conditions[site]
        conditions.speed, conditions.one_way, conditions.cut_off = speed, not down_is_cut, up_is_cut

    def set_partitions(self, partitions: Collection[Sides]) -> None:
        """All that are in force now."""
        apart = np.zeros_like(self._apart)
        for one, other in _opposite_sides(partitions):
            apart[np.ix_(one, other)] = True
        self._apart[:] = apart

    def billed_bytes(self) -> list[tuple[int, int]] | None:
        """What each site has sent and received by the kernel's count, if it keeps one."""
        return None


class KernelLinks(Links):
    """Each site has a network namespace, and the kernel shapes, drops and counts its packets."""

    def __init__(self, plan: Plan, loss: float) -> None:
        super().__init__(plan)
        rates = [Rates(site.up_bytes_s, site.down_bytes_s) for site in plan.everyone]
        self._network = Network(rates, loss, plan.link.packet_overhead_bytes)
        self._applied = [(1.0, False, False)] * len(plan.everyone)

    def addresses(self) -> Sequence[Address]:
        return [(namespaces.address(site), _PORT) for site in range(len(self._plan.everyone))]

    def enter(self, site: int) -> None:
        self._network.enter(site)

    def set(self, site: int, speed: float, up_is_cut: bool, down_is_cut: bool) -> None:
        (speed_before, up_was_cut, down_was_cut), entry = self._applied[site], self._plan.site(site)
        if speed != speed_before:
            self._network.set_rates(site, Rates(speed * entry.up_bytes_s, speed * entry.down_bytes_s))
        if up_is_cut != up_was_cut:
            self._network.set_dropping(site, "up", up_is_cut)
        if down_is_cut != down_was_cut:
            self._network.set_dropping(site, "down", down_is_cut)
        self._applied[site] = (speed, up_is_cut, down_is_cut)

    def set_partitions(self, partitions: Collection[Sides]) -> None:
        self._network.set_apart(_opposite_sides(partitions))

    def billed_bytes(self) -> list[tuple[int, int]]:
        overhead_bytes = self._plan.link.packet_overhead_bytes
        sent, received = self._network.sent_bytes(overhead_bytes), self._network.received_bytes(overhead_bytes)
        return list(zip(sent, received, strict=True))


def _opposite_sides(partitions: Collection[Sides]) -> Iterator[tuple[list[int], list[int]]]:
    for sides in partitions:
        for one, other in itertools.permutations(sides, 2):
            yield sorted(one), sorted(other)
