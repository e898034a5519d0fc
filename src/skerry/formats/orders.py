"""What the observer can order a live run to do.

A site keeps the set of all orders that it has heard of, and what it does is a function of that set. So an order counts
once, however often and in whatever sequence it arrives. A new kind of deed must keep that so: it states where things
are to stand, and never a change to where they stood.
"""

import math
from collections.abc import Iterable
from functools import reduce
from operator import xor
from typing import Annotated, NamedTuple, Self

from blake3 import blake3
from msgspec import Meta, msgpack
from msgspec.structs import replace

from skerry.formats.align_messages import Count, Message
from skerry.formats.plan import SitePlan

Seconds = Annotated[float, Meta(ge=0, le=1e9)]


class End(Message, frozen=True, tag="finish"):
    """End training at this time on the run's clock."""

    cutoff_s: Seconds
    quick: bool = False  # and close aligning at once
    gives_up: bool = False  # and seal without the passes that no trainer has written
    excused: tuple[Count, ...] = ()  # the sites for which the passes do not wait, until they are back
    number: Count = 0  # of the orders that were given while the passes waited


class Pause(Message, frozen=True, tag="pause"):
    number: Count  # of the pauses before it
    at_s: Seconds  # since the run's start, with the time of earlier pauses


class Resume(Message, frozen=True, tag="resume"):
    pause: Pause
    at_s: Seconds


class Extend(Message, frozen=True, tag="extend"):
    by_s: Seconds = 0  # after the plan's deadline
    budget_bytes: Count = 0  # of every site that had less, as billed


class Admit(Message, frozen=True, tag="admit"):
    """The run has this associate, under this index."""

    index: Count
    site: SitePlan
    address: tuple[str, int]


Deed = End | Pause | Resume | Extend | Admit


class Order(Message, frozen=True):
    """The signature covers the deed and the plan's digest."""

    deed: Deed
    certificate: bytes
    signature: bytes

    @property
    def id(self) -> int:
        return int.from_bytes(blake3(msgpack.encode(self)).digest(6))


class Terms(NamedTuple):
    """What a set of orders to pause, resume and extend comes to."""

    pauses: tuple[tuple[float, float], ...] = ()  # from when to when since the start, in order. The last may be endless
    by_s: float = 0.0
    budget_bytes: int = 0

    @classmethod
    def of(cls, deeds: Iterable[Deed]) -> Self:
        """A pause that was ordered twice, as on both sides of a split, begins and ends at the earlier moments."""
        begins, ends, by_s, budget_bytes = dict[int, float](), dict[int, float](), 0.0, 0
        for deed in deeds:
            if isinstance(deed, Extend):
                by_s, budget_bytes = max(by_s, deed.by_s), max(budget_bytes, deed.budget_bytes)
            if isinstance(deed, Resume):
                ends[deed.pause.number] = min(deed.at_s, ends.get(deed.pause.number, math.inf))
            if isinstance(pause := deed.pause if isinstance(deed, Resume) else deed, Pause):
                begins[pause.number] = min(pause.at_s, begins.get(pause.number, math.inf))
        pauses, end_s = list[tuple[float, float]](), 0.0
        for number in sorted(begins):
            begin_s = max(end_s, begins[number])
            end_s = max(begin_s, ends.get(number, math.inf if number == max(begins) else begin_s))
            pauses.append((begin_s, end_s))
        return cls(tuple(pauses), by_s, budget_bytes)

    @property
    def is_paused(self) -> bool:
        """Or is about to be."""
        return bool(self.pauses) and self.pauses[-1][1] == math.inf

    @property
    def is_extended(self) -> bool:
        return bool(self.by_s or self.budget_bytes)

    def elapsed_s(self, since_start_s: float) -> float:
        """On the run's clock."""
        return since_start_s - sum(max(0.0, min(since_start_s, end_s) - begin_s) for begin_s, end_s in self.pauses)

    def since_start_s(self, elapsed_s: float) -> float:
        """When the run's clock will show that."""
        for begin_s, end_s in self.pauses:
            elapsed_s += end_s - begin_s if elapsed_s > begin_s else 0
        return elapsed_s

    def billed_bytes(self, site: SitePlan) -> int:
        return max(site.billed_budget_bytes, self.budget_bytes)

    def applied(self, site: SitePlan) -> SitePlan:
        stated_bytes = site.stated_budget_bytes and self.billed_bytes(site)
        return replace(site, budget_bytes=self.cap_bytes(site), stated_budget_bytes=stated_bytes)

    def cap_bytes(self, site: SitePlan) -> int:
        """The most that it may send. As in the plan, a share of its bill is left for what it cannot meter."""
        return site.budget_bytes * self.billed_bytes(site) // site.billed_budget_bytes


class Purchase(NamedTuple):
    """What an extension adds to the plan, for the usual site."""

    more_bytes: int = 0
    more_s: float = 0.0  # for passes
    site_passes: int = 0  # that it takes part in
    passes: int = 0  # of the whole fleet
    lacking_s: float = 0.0  # the further time that it would take to spend the bytes


def mark_of(ids: Iterable[int]) -> int:
    """Two sites with the same mark have the same orders."""
    return reduce(xor, ids, 0)
