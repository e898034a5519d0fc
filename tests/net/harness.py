"""A few transports on loopback, in one event loop."""

import asyncio
import functools
import socket
from contextlib import asynccontextmanager
from types import SimpleNamespace

import uvloop

from benchmarks.links.fleet import Tally, bare_plan
from skerry.budget.meter import Purpose
from skerry.formats.messages import Urgency
from skerry.formats.plan import OBSERVER, LinkPlan
from skerry.net.link_emulator import EmulatedLink
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import OBSERVER_NAME, Authority, Identity
from skerry.net.transport import Parcel, Refusal

PATIENCE_S = 30


def on_loop(test):
    """Run an async test, and fail it if any callback or task raised unseen."""

    async def watched(**arguments):
        unseen = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: unseen.append(context))
        await asyncio.wait_for(test(**arguments), 60)
        assert not unseen

    return functools.wraps(test)(lambda **arguments: uvloop.run(watched(**arguments)))


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


class Site:
    """Answers b"hold" once released, b"refuse" never, b"size N [URGENCY]" with bulk, and the rest with an echo."""

    def __init__(self):
        self.meter, self.events, self.callers = Tally(), [], []
        self.release, self.holding = asyncio.Event(), 0
        self.faults = SimpleNamespace(cut_off=False, one_way=False, speed=1.0)

    async def handle(self, caller, request):
        self.callers.append(caller)
        if request == b"refuse":
            raise Refusal("not today")
        if request.startswith(b"size "):
            size_bytes, *urgency = map(int, request.split()[1:])
            return Parcel(bytes(size_bytes), Purpose.SUM, True, *map(Urgency, urgency))
        if request == b"hold":
            self.holding += 1
            try:
                await self.release.wait()
            finally:
                self.holding -= 1
        return Parcel(request, Purpose.DECIDE, bulk=len(request) > 1000)

    async def ask(self, peer, request=b"ping", patience_s=PATIENCE_S, expect_bytes=0, purpose=Purpose.DECIDE):
        parcel = Parcel(request, purpose, bulk=len(request) > 1000)
        return await self.transport.call(peer, parcel, patience_s=patience_s, expect_bytes=expect_bytes)

    async def pull(self, peer, size_bytes, patience_s=PATIENCE_S, urgency=Urgency.KEEPING):
        parcel = Parcel(b"size %d %d" % (size_bytes, urgency), Purpose.SUM, urgency=urgency)
        return await self.transport.call(peer, parcel, patience_s=patience_s, expect_bytes=size_bytes)

    def emit(self, event, /, **fields):
        self.events.append((event, fields))

    @property
    def connections(self):
        return self.transport._all()


class Fleet:
    def __init__(self, folder, sites, rate_bytes_s, round_trip_s, patience_s):
        self.folder, self.authority = folder, Authority(folder / "authority")
        self.plan = bare_plan(sites, rate_bytes_s, LinkPlan(round_trip_s, 0, patience_s))
        self.reserved, self.started = [], []
        self.addresses = [self.reserve() for _ in range(sites)]

    def reserve(self):
        """A port that nobody else is given, though a site may still listen on it."""
        self.reserved.append(sock := socket.socket())
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        return sock.getsockname()

    def identity(self, index, authority=None):
        name = OBSERVER_NAME if index == OBSERVER else self.plan.sites[index].name
        (authority or self.authority).issue(name, self.folder / "identity")
        return Identity.load(self.folder / "identity")

    async def start(self, index, *, plan=None, identity=None, addresses=None, emulated=False, **options):
        site, plan = Site(), plan or self.plan
        if emulated:
            rate_bytes_s = plan.sites[index].up_bytes_s
            options["link"] = EmulatedLink(plan.link.round_trip_s, rate_bytes_s, rate_bytes_s, site.faults)
        identity = identity or self.identity(index)
        site.transport = TcpTransport(plan, index, addresses or self.addresses, identity, site.emit, **options)
        await site.transport.start(site.meter, site.handle)
        self.started.append(site)
        return site

    async def start_all(self, **options):
        return [await self.start(index, **options) for index in range(len(self.addresses))]


@asynccontextmanager
async def fleet_of(folder, sites=2, rate_bytes_s=1e8, round_trip_s=0.0, patience_s=PATIENCE_S):
    fleet = Fleet(folder, sites, rate_bytes_s, round_trip_s, patience_s)
    try:
        yield fleet
    finally:
        await asyncio.gather(*(site.transport.close() for site in fleet.started))
        for sock in fleet.reserved:
            sock.close()
