"""Links, cuts and noise: when bytes leave one machine and whether they reach another.

A link is a queue in each direction, kept as the time at which it will next be idle. Bulk flows put one chunk at a
time into it, so they take turns. A control message goes ahead of the bulk queue and pushes it back.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from random import Random
from typing import Any

from simulator.loop import Timeline
from skerry.budget.meter import Purpose
from skerry.formats.plan import Plan
from skerry.net.packets import SEGMENT_BYTES

LEAST_TIMEOUT_S = 0.2  # Linux's


@dataclass
class Link:
    up_bytes_s: float
    down_bytes_s: float
    speed: float = 1.0  # the share of those rates that it really carries
    _control_idle_s: float = 0.0
    _up_idle_s: float = 0.0
    _down_idle_s: float = 0.0

    def send(self, now_s: float, size_bytes: float, *, bulk: bool) -> float:
        """Queue bytes on the uplink, and return when the last of them leaves."""
        takes_s = size_bytes / (self.up_bytes_s * self.speed)
        self._up_idle_s = max(self._up_idle_s, now_s) + takes_s
        if bulk:
            return self._up_idle_s
        self._control_idle_s = max(self._control_idle_s, now_s) + takes_s
        return self._control_idle_s

    def receive(self, now_s: float, left_s: float, size_bytes: float, *, bulk: bool) -> float:
        """Queue bytes on the downlink, and return when the last of them is through, leaving aside the distance.

        They take their own share of the downlink and no more, however long their sender takes to get them out.
        """
        self._down_idle_s = max(self._down_idle_s, now_s) + size_bytes / (self.down_bytes_s * self.speed)
        return max(self._down_idle_s, left_s) if bulk else left_s


@dataclass(frozen=True, eq=False)
class Cut:
    """Packets from `sources` to `targets` vanish. A firewall stops only new connections in that direction."""

    sources: frozenset[int]
    targets: frozenset[int]
    firewall: bool = False


@dataclass(frozen=True)
class Noise:
    """The chance, for each message, of each mishap."""

    lost: float = 0.0  # and its connection is reset, since TCP loses nothing quietly
    late: float = 0.0  # held for up to `latest_s`, and delivered even if its sender has died meanwhile
    repeated: float = 0.0  # a request is handled again, up to `latest_s` later
    latest_s: float = 0.0


@dataclass
class Network:
    timeline: Timeline
    plan: Plan
    random: Random
    cuts: list[Cut] = field(default_factory=list)
    noise: Noise | None = None
    packet_loss: float = 0.0  # the share of packets, each way
    whole_gossip: bool = False  # a turn goes as one chunk, which is faster to simulate and costs the same bytes

    def __post_init__(self) -> None:
        self.one_way_s = self.plan.link.round_trip_s / 2
        self.listeners: list[list[Any]] = [[] for _ in self.plan.everyone]  # the transports at each site's address
        self.dark: set[int] = set()  # sites without power, whose kernel does not even refuse a connection
        self.offline: set[int] = set()  # cut off from everyone, without the cost of looking through so many cuts
        self.sent_bytes: list[Counter[Purpose]] = [Counter() for _ in self.plan.everyone]  # in all lives and copies

    def lossy_s(self, size_bytes: int, *, is_last: bool) -> float:
        """How long lost packets keep a connection busy with these bytes.

        Its rate is that of Mathis et al. (1997). A timeout follows when the last packet is lost, or another twice.
        """
        loss, round_trip_s, packets = self.packet_loss, 2 * self.one_way_s, size_bytes // SEGMENT_BYTES
        took_s, timeout_s = packets * round_trip_s * math.sqrt(loss / 1.5), LEAST_TIMEOUT_S + round_trip_s
        chance = is_last * loss + 2 * packets * loss**2
        while self.random.random() < chance:
            took_s, timeout_s, chance = took_s + timeout_s, 2 * timeout_s, 2 * loss
        return took_s

    def passes(self, source: int, target: int, *, dialling: bool = False) -> bool:
        for cut in self.cuts:
            if source in cut.sources and target in cut.targets and (dialling or not cut.firewall):
                return False
        return source not in self.offline and target not in self.offline
