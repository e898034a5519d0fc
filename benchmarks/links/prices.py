"""What the transport's smallest acts cost. One site dials 100 others on loopback, all in this process."""

import asyncio
import resource
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import uvloop

from benchmarks.links.fleet import Tally, bare_plan
from skerry.budget.meter import Purpose
from skerry.formats.plan import LinkPlan
from skerry.lab.rehearsal.forks import in_fork
from skerry.lab.rehearsal.namespaces import Network, Rates
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Authority, Identity
from skerry.net.transport import Parcel

_PEERS, _MESSAGE_BYTES, _BULK_BYTES = 100, 50, 10**6


@dataclass(frozen=True)
class Price:
    """For both ends together."""

    wire_bytes: int
    cpu_us: int


@dataclass(frozen=True)
class Prices:
    first_call: Price  # with the handshake and the close
    lone_call: Price
    call_in_a_series: Price
    megabyte: Price
    connection_end_memory_bytes: int


def measure_prices() -> Prices:
    def conduct() -> Prices:
        Network([Rates(1e6, 1e6)]).enter(0)  # for a loopback with every port free
        return uvloop.run(_measure())

    return in_fork(conduct)


async def _measure() -> Prices:
    async def answer(_: int, request: bytes) -> Parcel:
        return Parcel(bytes(int(request)), Purpose.SUM, bulk=int(request) > _MESSAGE_BYTES)

    async def price(size_bytes: int, calls: int = 1) -> Price:
        before_bytes, before_s = meter.spent.total(), time.process_time()
        request = Parcel(b"%*d" % (_MESSAGE_BYTES, size_bytes), Purpose.SUM)
        for peer in range(1, _PEERS + 1):
            for _ in range(calls):
                await transports[0].call(peer, request, patience_s=60, expect_bytes=size_bytes)
        await asyncio.sleep(2)  # until the meter has been settled with the kernel
        wire_bytes, cpu_us = meter.spent.total() - before_bytes, 1e6 * (time.process_time() - before_s)
        return Price(round(wire_bytes / calls / _PEERS), round(cpu_us / calls / _PEERS))

    plan, meter, transports = bare_plan(_PEERS + 1, 1e9, LinkPlan(0, 0, 60)), Tally(), []
    addresses = [("127.0.0.1", 7000 + site) for site in range(_PEERS + 1)]
    with tempfile.TemporaryDirectory() as folder:
        authority = Authority(Path(folder))
        for site, entry in enumerate(plan.sites):
            authority.issue(entry.name, Path(folder))
            transports.append(TcpTransport(plan, site, addresses, Identity.load(Path(folder)), print))
            await transports[-1].start(meter, answer)
    before_bytes = _resident_bytes()
    first_call = await price(_MESSAGE_BYTES)
    memory_bytes = (_resident_bytes() - before_bytes) // (2 * _PEERS)
    lone_call, in_a_series = await price(_MESSAGE_BYTES), await price(_MESSAGE_BYTES, calls=50)
    return Prices(first_call, lone_call, in_a_series, await price(_BULK_BYTES), memory_bytes)


def _resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()
