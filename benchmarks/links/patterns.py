"""The merge's traffic patterns, on the real transport, with each site in a namespace behind a kernel-shaped link."""

import asyncio
import random
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple

import uvloop

from benchmarks.links import distance
from benchmarks.links.fleet import FORKS, Tally, bare_plan, fork
from skerry.budget.meter import Purpose
from skerry.formats.messages import Urgency
from skerry.formats.plan import LinkPlan, Plan
from skerry.lab.rehearsal.forks import in_fork
from skerry.lab.rehearsal.namespaces import QUEUE_MS, Network, Rates, address
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Authority, Identity
from skerry.net.transport import Parcel, Unreachable

ETHERNET_BYTES = 14  # the shaper counts it, so the plan treats it as a VPN's overhead
_FLOOR_SHARE = (1514 + 66 / 2) / 1448  # full packets, and an acknowledgement for every second one


@dataclass(frozen=True)
class Trial:
    pattern: Literal["store", "sum", "latecomer"]
    rate_bytes_s: float = 250_000
    round_trip_s: float = 0.0
    loss: float = 0.0
    queue_ms: int = QUEUE_MS
    link_s: float = 30  # the payload that a site pulls, in seconds of its link
    batch_bytes: int = 2**18
    depth: int = 2  # pulls outstanding with each peer
    peers: int = 32  # of the patterns "sum" and "latecomer"
    congestion: Literal["cubic", "bbr", "reno"] = "cubic"
    granted: bool = True  # False leaves the downlink to TCP
    slow_sites: int = 0  # that run at a quarter of the planned rate
    patience_s: float = 30

    @property
    def sites(self) -> int:
        return 16 if self.pattern == "store" else self.peers + 1

    @property
    def urgency(self) -> Urgency:
        return Urgency.KEEPING if self.pattern == "store" else Urgency.ADDING

    def sources(self, site: int) -> list[int]:
        if self.pattern == "store":  # three owners and six relays
            return [(site + step) % self.sites for step in (4, 8, 12, 1, 3, 5, 7, 9, 11)]
        others = [(site + step) % self.sites for step in range(1, self.sites)]
        return others if self.pattern == "sum" or site == 0 else []

    @property
    def flow_bytes(self) -> int:
        return round(self.link_s * self.rate_bytes_s / len(self.sources(0)))


class SiteResult(NamedTuple):
    took_s: float
    unreachable: int
    metered_bytes: int
    slow_after_s: float | None
    cpu_s: float


class Result(NamedTuple):
    time_over_floor: float  # of the slowest site; the floor is the payload in full packets, plus one round trip
    overhead: float  # IP bytes of all sites, over the payload, less one
    meter_over_counter: tuple[float, float]  # the least and the most of any site, handshakes and closing included
    sites: list[SiteResult]


def measure(trial: Trial) -> Result:
    return in_fork(lambda: _conduct(trial))


def _conduct(trial: Trial) -> Result:
    speeds = [0.25 if site < trial.slow_sites else 1 for site in range(trial.sites)]
    rates = [Rates(trial.rate_bytes_s * speed, trial.rate_bytes_s * speed) for speed in speeds]
    network = Network(rates, trial.loss, queue_ms=trial.queue_ms)
    for site in range(trial.sites if trial.round_trip_s else 0):
        distance.delay_uplink(site, trial.round_trip_s / 2)
    link = LinkPlan(trial.round_trip_s, ETHERNET_BYTES, trial.patience_s, trial.congestion)
    plan = bare_plan(trial.sites, trial.rate_bytes_s, link)
    step, results = FORKS.Barrier(trial.sites + 1, timeout=600), FORKS.SimpleQueue()

    def run_site(site: int, identity: Identity) -> None:
        network.enter(site)
        results.put((site, uvloop.run(_site(trial, plan, site, identity, step))))

    with tempfile.TemporaryDirectory() as folder:
        authority = Authority(Path(folder))
        for site, entry in enumerate(plan.sites):
            authority.issue(entry.name, Path(folder))
            fork(run_site, site, Identity.load(Path(folder)))

    step.wait()  # listening
    step.wait()  # connected
    before_bytes = sum(network.sent_bytes())
    step.wait()  # go
    step.wait()  # done
    wire_bytes = sum(network.sent_bytes()) - before_bytes
    sites = [result for _, result in sorted(results.get() for _ in plan.sites)]
    counted = zip(sites, network.sent_bytes(), network.sent_packets(), strict=True)
    ratios = [site.metered_bytes / (size + ETHERNET_BYTES * packets) for site, size, packets in counted]
    payload_bytes = trial.flow_bytes * sum(len(trial.sources(site)) for site in range(trial.sites))
    floor_s = trial.link_s * _FLOOR_SHARE / min(speeds) + trial.round_trip_s
    took_s = max(site.took_s for site in sites)
    return Result(took_s / floor_s, wire_bytes / payload_bytes - 1, (min(ratios), max(ratios)), sites)


async def _site(trial: Trial, plan: Plan, site: int, identity: Identity, step) -> SiteResult:
    async def answer(_: int, request: bytes) -> Parcel:
        return Parcel(bytes(int(request)), Purpose.SUM, bulk=True, urgency=trial.urgency)

    async def pull(peer: int, size_bytes: int) -> None:
        nonlocal unreachable
        request = Parcel(b"%30d" % size_bytes, Purpose.SUM, urgency=trial.urgency)
        expect_bytes = size_bytes * trial.granted
        while True:
            try:
                payload = await transport.call(peer, request, patience_s=trial.patience_s, expect_bytes=expect_bytes)
                assert len(payload) == size_bytes
                return
            except Unreachable:
                unreachable += 1
                await asyncio.sleep(1)

    async def pull_all(peer: int) -> None:
        starts = range(0, trial.flow_bytes, trial.batch_bytes)
        sizes = (min(trial.batch_bytes, trial.flow_bytes - start) for start in starts)

        async def lane() -> None:
            for size_bytes in sizes:
                await pull(peer, size_bytes)

        await asyncio.gather(*(lane() for _ in range(trial.depth)))

    async def notice_slowness() -> float:
        while not transport.is_slow():
            await asyncio.sleep(0.25)
        return time.monotonic() - start_s

    meter, unreachable = Tally(), 0
    addresses = [(address(host), 7000) for host in range(trial.sites)]
    transport = TcpTransport(plan, site, addresses, identity, lambda event, **fields: print(event, fields))
    await transport.start(meter, answer)
    await asyncio.to_thread(step.wait)
    await asyncio.gather(*(pull(peer, 0) for peer in trial.sources(site)))
    await asyncio.sleep(3 + 3 * trial.round_trip_s)  # connections have gone idle by the time of a real merge
    await asyncio.to_thread(step.wait)
    await asyncio.to_thread(step.wait)
    await asyncio.sleep(random.uniform(0, 0.2))
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    slowness = asyncio.create_task(notice_slowness())
    await asyncio.gather(*map(pull_all, trial.sources(site)))
    took_s = time.monotonic() - start_s
    await asyncio.to_thread(step.wait)
    cpu_s = time.process_time() - start_cpu_s
    await transport.close()
    return SiteResult(took_s, unreachable, meter.spent.total(), slowness.result() if slowness.done() else None, cpu_s)
