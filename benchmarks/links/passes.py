"""The align stage's traffic on the real transport: rounds of addends pushed up trees, whose answers are the totals."""

import asyncio
import struct
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import uvloop

from benchmarks.links import distance
from benchmarks.links.fleet import FORKS, Tally, bare_plan, fork
from skerry.budget.meter import Purpose
from skerry.fleet.cells import Topology, deal, rotated
from skerry.formats.plan import LinkPlan, Plan
from skerry.lab.rehearsal.forks import in_fork
from skerry.lab.rehearsal.namespaces import QUEUE_MS, Network, Rates, address
from skerry.merge.align.turns.tree import Tree
from skerry.net.packets import Packets
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Authority, Identity
from skerry.net.transport import Parcel

_NAME = struct.Struct("<II")  # the round and the slice


@dataclass(frozen=True)
class Passes:
    sites: int = 32
    slices: int = 10
    fan_in: int = 10
    slice_bytes: int = 1350
    rounds: int = 20
    rate_bytes_s: float = 62_500
    round_trip_s: float = 0.1
    queue_ms: int = QUEUE_MS
    loss: float = 0.0
    congestion: Literal["cubic", "bbr", "reno"] = "cubic"
    staggered: bool = True  # each site begins with another slice; False sends all sites to the same parent at once


def measure(trial: Passes) -> dict[str, float]:
    return in_fork(lambda: _conduct(trial))


def _conduct(trial: Passes) -> dict[str, float]:
    network = Network(
        [Rates(trial.rate_bytes_s, trial.rate_bytes_s)] * trial.sites, trial.loss, queue_ms=trial.queue_ms
    )
    for site in range(trial.sites if trial.round_trip_s else 0):
        distance.delay_uplink(site, trial.round_trip_s / 2)
    plan = bare_plan(trial.sites, trial.rate_bytes_s, LinkPlan(trial.round_trip_s, 0, 60, trial.congestion))
    step, results = FORKS.Barrier(trial.sites + 1, timeout=900), FORKS.SimpleQueue()

    def run_site(site: int, identity: Identity) -> None:
        network.enter(site)
        results.put(uvloop.run(_site(trial, plan, site, identity, step)))

    with tempfile.TemporaryDirectory() as folder:
        authority = Authority(Path(folder))
        for site, entry in enumerate(plan.sites):
            authority.issue(entry.name, Path(folder))
            fork(run_site, site, Identity.load(Path(folder)))
    step.wait()  # listening
    step.wait()  # connected
    before = sum(network.sent_bytes()), sum(network.sent_packets())
    step.wait()  # go
    step.wait()  # done
    sent_bytes, packets = sum(network.sent_bytes()) - before[0], sum(network.sent_packets()) - before[1]
    took_s, cpu_s = zip(*(results.get() for _ in plan.sites), strict=True)
    messages = 2 * trial.rounds * trial.slices * (trial.sites - 1)
    each_bytes = (1 + Packets(0).two_way_share) * trial.slice_bytes * messages / trial.sites
    return {
        "pass_s": max(took_s) / trial.rounds,
        "link_s": each_bytes / trial.rate_bytes_s / trial.rounds,
        "overhead": sent_bytes / messages / trial.slice_bytes - 1,
        "packets_a_message": packets / messages,
        "cpu_us_a_message": 1e6 * sum(cpu_s) / messages,
    }


async def _site(trial: Passes, plan: Plan, site: int, identity: Identity, step) -> tuple[float, float]:
    topology, loop = Topology(deal([""] * trial.sites)), asyncio.get_running_loop()
    arrivals: dict[bytes, asyncio.Queue] = defaultdict(asyncio.Queue)
    totals: dict[bytes, asyncio.Future] = defaultdict(loop.create_future)

    async def answer(_: int, request: bytes) -> Parcel:
        if name := request[: _NAME.size]:
            arrivals[name].put_nowait(None)
            await asyncio.shield(totals[name])
        return Parcel(request, Purpose.PASSES, bulk=bool(request))

    async def climb(round: int, slice: int) -> None:
        tree, name = Tree(topology, (), (), round, slice, trial.slices, trial.fan_in), _NAME.pack(round, slice)
        for _ in tree.below(site, lambda _: True):
            await arrivals[name].get()
        if (parent := tree.parent(site, lambda _: True)) is not None:
            addend = Parcel(name.ljust(trial.slice_bytes), Purpose.PASSES, bulk=True)
            assert await transport.call(parent, addend, patience_s=600) == addend.payload
        totals[name].set_result(None)

    addresses = [(address(host), 7000) for host in range(trial.sites)]
    transport = TcpTransport(plan, site, addresses, identity, lambda event, **fields: print(event, fields))
    await transport.start(Tally(), answer)
    await asyncio.to_thread(step.wait)
    higher = [peer for peer in topology.neighbours(site) if peer > site]
    await asyncio.gather(*(transport.call(peer, Parcel(b"", Purpose.UPKEEP), patience_s=60) for peer in higher))
    await asyncio.sleep(1 + 3 * trial.round_trip_s)
    await asyncio.to_thread(step.wait)
    await asyncio.to_thread(step.wait)
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    slices = rotated(range(trial.slices), trial.staggered * site * trial.slices // trial.sites)
    for round in range(trial.rounds):
        await asyncio.gather(*(climb(round, slice) for slice in slices))
    took_s = time.monotonic() - start_s
    await asyncio.to_thread(step.wait)
    cpu_s = time.process_time() - start_cpu_s
    await transport.close()
    return took_s, cpu_s
