"""Splits a site's time into computing, sending, receiving, disk and waiting, from the samples of the kernel's counters.

Each second is divided once. Computing takes the processor time that the site used in it. The link then takes the time
that the bytes of its busier direction need at the full rate, and the disk takes the time in which the machine's disk
had work. What is left is waiting. So a link that runs at half of its rate counts as half waiting.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.samples import Sample
from skerry.formats.plan import SitePlan
from skerry.net.packets import Packets

_PACKETS = Packets(0)


class Spent(NamedTuple):
    """The first five add up to the time that has passed."""

    computing_s: float
    sending_s: float
    receiving_s: float
    disk_s: float
    waiting_s: float
    queued_s: float  # in which a thread was ready, but had no processor
    sent_bytes: float  # with headers
    received_bytes: float
    resent_bytes: float

    @staticmethod
    def total(each: Iterable["Spent"]) -> "Spent":
        return Spent(*sum(map(np.array, each), np.zeros(len(Spent._fields))))

    @property
    def times_s(self) -> tuple[float, ...]:
        return self[:5]


@dataclass(frozen=True)
class Usage:
    """One site's running totals, with a row for each sample."""

    times: NDArray[np.float64]
    totals: NDArray[np.float64]

    def between(self, begin: float, end: float) -> Spent:
        return Spent(*(float(np.diff(np.interp([begin, end], self.times, each))[0]) for each in self.totals.T))


def usages(samples: list[Sample], sites: Mapping[str, SitePlan]) -> dict[str, Usage]:
    """Of the sites on the machine that made these samples."""
    rows = defaultdict(list)
    for sample in samples:
        for name, used in sample.sites.items():
            sent = used.sent_bytes + used.sent_packets * _PACKETS.header_bytes
            received = used.received_bytes * (1 + _PACKETS.header_share)
            used_s = np.array([used.daemon_ms + used.trainer_ms, sample.disk_ms, used.queued_ms]) / 1000
            rows[name].append((sample.time, *used_s, sent, received, used.resent_bytes))
    return {name: _usage(np.array(each), sites[name]) for name, each in rows.items()}


def _usage(rows: NDArray[np.float64], site: SitePlan) -> Usage:
    times, processor_s, disk_s, queued_s, sent, received, resent = rows.T
    up_s, down_s = sent / site.up_bytes_s, received / site.down_bytes_s
    left_s, taken_s = np.diff(times, prepend=times[0]), []
    for wanted_s in processor_s, up_s * (up_s >= down_s), down_s * (up_s < down_s), disk_s:
        taken_s.append(np.minimum(left_s, wanted_s))
        left_s = left_s - taken_s[-1]
    return Usage(times, np.column_stack([*taken_s, left_s, queued_s, sent, received, resent]).cumsum(axis=0))
