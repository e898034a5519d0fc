"""Erasure codes against three whole copies: one cell stores and adds real contributions over kernel-shaped links.

Every site encodes its contribution, and its holders pull their fragments and sync them. Then some sites fall silent,
and the others add every contribution, decoding those of the dead. Each sum is compared with one made without any
network. Decisions, detecting deaths and spreading the sums would be the same in all schemes, and are left out.

Usage, after `pip install pyeclib`: python -m experiments.merge.erasure [--dead 0 2 8] [--seed N]
"""

import argparse
import asyncio
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import uvloop
from pyeclib.ec_iface import ECDriver

from benchmarks.links.fleet import FORKS, Tally, bare_plan, fork
from skerry.budget.meter import Purpose
from skerry.fleet.cells import Topology
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import LinkPlan
from skerry.lab.rehearsal.forks import in_fork
from skerry.lab.rehearsal.namespaces import Network, Rates, address
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Authority, Identity
from skerry.net.transport import Parcel
from skerry.storage.sqlite import SqliteDisk
from skerry.tensors.codec import Codec

SITES, PIECES, VALUES, BITS = 32, 128, 1_000_000, 11
RATE_BYTES_S, PATIENCE_S, BATCH_BYTES = 62_500, 60, 50_000
CELL = Topology((tuple(range(SITES)),))
CODEC = Codec(Layout((TensorSpec("weight", (VALUES,), "float32"),)), BITS, PIECES)
PIECE_BYTES = CODEC.sizes.contribution_bytes // PIECES
HEADER_BYTES, LENGTH_BYTES = 80, 4  # pyeclib's, before each fragment; and ours, before each piece of a stripe


@dataclass(frozen=True)
class Scheme:
    """A *stripe* of `span` pieces becomes `fragments` fragments, of which any `needed` give it back."""

    name: str
    needed: int
    fragments: int
    span: int = 1

    def holder(self, owner, fragment):
        if self.needed == 1:
            return CELL.keepers(owner)[fragment]
        if self.span == 1:
            return (owner + round(SITES * (fragment + 1) / (self.fragments + 1))) % SITES
        return fragment % SITES  # so the fragments that hold plain pieces go to the sites that add those pieces

    def encode(self, pieces):
        if self.needed == 1:
            return pieces * self.fragments
        longest = max(map(len, pieces))
        return self._code.encode(b"".join(len(p).to_bytes(LENGTH_BYTES) + p.ljust(longest) for p in pieces))

    def decode(self, fragments, place):
        if self.needed == 1:
            return fragments[0]
        stripe = self._code.decode(fragments)
        return unpadded(stripe[place * len(stripe) // self.span :])

    @cached_property
    def _code(self):
        return ECDriver(k=self.needed, m=self.fragments - self.needed, ec_type="isa_l_rs_cauchy")


SCHEMES = (
    Scheme("Three whole copies", 1, 3),
    Scheme("Any 8 of 16", 8, 16),
    Scheme("Any 32 of 64, across the slices", SITES, 2 * SITES, span=SITES),
)


def unpadded(data):
    return data[LENGTH_BYTES : LENGTH_BYTES + int.from_bytes(data[:LENGTH_BYTES])]


class Site:
    def __init__(self, scheme, me, pieces, transport, disk):
        self.scheme, self.me, self.pieces, self.transport, self.disk = scheme, me, pieces, transport, disk
        self.held = {f"piece {me} {index}": piece for index, piece in enumerate(pieces)}
        self.coding_s = 0.0
        self._lanes = defaultdict(lambda: asyncio.Semaphore(2))

    def encode(self):
        span = self.scheme.span
        for stripe in range(PIECES // span):
            fragments = self._timed(self.scheme.encode, self.pieces[stripe * span : (stripe + 1) * span])
            self.held |= {f"{self.me} {stripe} {index}": fragment for index, fragment in enumerate(fragments)}

    async def answer(self, _, request):
        return Parcel(
            msgspec.msgpack.encode([self.held[k] for k in msgspec.msgpack.decode(request)]), Purpose.SUM, True
        )

    async def store(self):
        scheme, wanted = self.scheme, defaultdict(list)
        for owner in range(SITES):
            ours = [index for index in range(scheme.fragments) if scheme.holder(owner, index) == self.me]
            wanted[owner] = [f"{owner} {stripe} {index}" for stripe in range(PIECES // scheme.span) for index in ours]
        await self.disk.put(await self._pull(wanted))

    async def add(self, dead):
        ours = [p for p in range(PIECES) if next(w for w in CELL.workers(0, p) if w not in dead) == self.me]
        sources = {(owner, piece): self._sources(owner, piece, dead) for owner in range(SITES) for piece in ours}
        wanted = defaultdict(list)
        for site, key in dict.fromkeys(source for each in sources.values() for source in each):
            wanted[site].append(key)
        await self._pull(wanted)
        parts = {piece: [self._part(sources[owner, piece], piece) for owner in range(SITES)] for piece in ours}
        return {piece: CODEC.add_parts(piece, parts[piece], [1] * SITES) for piece in ours}

    def _sources(self, owner, piece, dead):
        """The sites and keys of what gives this piece most cheaply."""
        scheme = self.scheme
        stripe, place = divmod(piece, scheme.span)
        fragments = [(scheme.holder(owner, index), f"{owner} {stripe} {index}") for index in range(scheme.fragments)]
        if scheme.span > 1 and fragments[place][0] == self.me:
            return [fragments[place]]
        live = [fragment for fragment in fragments if fragment[0] not in dead]
        Random(f"{owner} {stripe} {self.me}").shuffle(live)
        chosen = sorted(live, key=lambda fragment: fragment[0] != self.me)[: scheme.needed]
        are_ours = len(chosen) == scheme.needed and all(site == self.me for site, _ in chosen)
        return chosen if owner in dead or are_ours else [(owner, f"piece {owner} {piece}")]

    def _part(self, sources, piece):
        found = [self.held[key] for _, key in sources]
        if sources[0][1].startswith("piece"):
            return found[0]
        if len(found) < self.scheme.needed:  # the fragment is the piece itself
            return unpadded(found[0][HEADER_BYTES:])
        return self._timed(self.scheme.decode, found, piece % self.scheme.span)

    async def _pull(self, wanted):
        fragment_bytes = PIECE_BYTES * self.scheme.span // self.scheme.needed

        def size_bytes(key):
            return PIECE_BYTES if key.startswith("piece") else fragment_bytes

        async def pull(site, keys):
            request, expect_bytes = Parcel(msgspec.msgpack.encode(keys), Purpose.SUM), sum(map(size_bytes, keys))
            async with self._lanes[site]:
                answer = await self.transport.call(site, request, patience_s=PATIENCE_S, expect_bytes=expect_bytes)
            self.held |= dict(zip(keys, msgspec.msgpack.decode(answer), strict=True))

        count, missing = BATCH_BYTES // fragment_bytes, {s: keys for s, keys in wanted.items() if s != self.me}
        await asyncio.gather(*(pull(s, k[i : i + count]) for s, k in missing.items() for i in range(0, len(k), count)))
        return {key: self.held[key] for keys in wanted.values() for key in keys}

    def _timed(self, work, *arguments):
        began_s, result = time.thread_time(), work(*arguments)
        self.coding_s += time.thread_time() - began_s
        return result


def is_recoverable(scheme, dead):
    def live(owner):
        return sum(scheme.holder(owner, index) not in dead for index in range(scheme.fragments))

    return all(live(owner) >= scheme.needed for owner in dead)


def measure(scheme, contributions, dead):
    """Call it in a fork. Returns the cells of a row of the table."""
    network = Network([Rates(RATE_BYTES_S, RATE_BYTES_S)] * SITES)
    plan = bare_plan(SITES, RATE_BYTES_S, LinkPlan(0.0, 0, PATIENCE_S, "cubic"))
    step, results = FORKS.Barrier(SITES + 1, timeout=900), FORKS.SimpleQueue()

    async def take_part(me, identity, folder):
        transport = TcpTransport(plan, me, [(address(host), 7000) for host in range(SITES)], identity, print)
        with closing(SqliteDisk(folder / f"{me}.db")) as disk:
            site = Site(scheme, me, contributions[me], transport, disk)
            site.encode()
            await transport.start(Tally(), site.answer)
            await asyncio.to_thread(step.wait)
            for peer in range(me):
                await transport.call(peer, Parcel(msgspec.msgpack.encode([]), Purpose.SUM), patience_s=PATIENCE_S)
            for phase in (site.store, partial(site.add, dead)):
                await asyncio.to_thread(step.wait)
                await asyncio.to_thread(step.wait)
                sums = await phase() if phase == site.store or me not in dead else {}
            await asyncio.to_thread(step.wait)
            results.put((sums, site.coding_s))

    def run_site(me, identity, folder):
        network.enter(me)
        uvloop.run(take_part(me, identity, folder))

    with tempfile.TemporaryDirectory() as folder:
        authority = Authority(Path(folder))
        for me, entry in enumerate(plan.sites):
            authority.issue(entry.name, Path(folder))
            fork(run_site, me, Identity.load(Path(folder)), Path(folder))
        step.wait()
        step.wait()  # connected
        before_bytes, began_s = np.array(network.sent_bytes()), time.monotonic()
        step.wait()
        step.wait()  # stored
        stored_s = time.monotonic()
        for site in dead:
            network.set_dropping(site, "up", True)
            network.set_dropping(site, "down", True)
        step.wait()
        step.wait()  # added
        ended_s, sent_bytes = time.monotonic(), (network.sent_bytes() - before_bytes) / CODEC.sizes.contribution_bytes
        sums, coding_s = zip(*(results.get() for _ in range(SITES)), strict=True)
    plain = {p: CODEC.add_parts(p, [pieces[p] for pieces in contributions], [1] * SITES) for p in range(PIECES)}
    assert {piece: total for each in sums for piece, total in each.items()} == plain
    model_s = 4 * VALUES / RATE_BYTES_S
    times = (f"{(end_s - began_s) / model_s:.2f} T" for end_s in (stored_s, ended_s))
    return f"{sent_bytes.mean():.2f} C", f"{sent_bytes.max():.2f} C", *times, f"{1000 * max(coding_s):.0f} ms"


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--dead", type=int, nargs="+", default=[0, 2, 8, 15])
    parser.add_argument("--scheme", type=int, nargs="+", default=range(len(SCHEMES)))
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    random, initial = np.random.default_rng(options.seed), {"weight": np.zeros(VALUES, np.float32)}
    states = ({"weight": random.standard_normal(VALUES, np.float32)} for _ in range(SITES))
    contributions = [CODEC.encode(state, initial, 1, 1, site) for site, state in enumerate(states)]
    order = random.permutation(SITES).tolist()
    print("| Storage | Dead | Sent by the mean site | By the busiest | Stored | Added | Coding, at the busiest |")
    for scheme in (SCHEMES[index] for index in options.scheme):
        for dead in (set(order[:count]) for count in options.dead):
            cells = ["must wait"]
            if is_recoverable(scheme, dead):
                cells = in_fork(partial(measure, scheme, contributions, dead))
            print("|", " | ".join([scheme.name, str(len(dead)), *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
