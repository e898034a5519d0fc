"""Asking sites questions without taking part in the run. The observer does it, and so does `doctor`."""

import asyncio
import errno
import multiprocessing
import os
from collections.abc import AsyncIterator, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import uvloop

from skerry import linux
from skerry.budget.meter import Meter, Purpose
from skerry.daemon.call_back import refuse
from skerry.daemon.inspection import read_answer
from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.messages import ORDERER, Inspect, Request
from skerry.formats.plan import OBSERVER
from skerry.net.tcp import TcpTransport, Unmetered
from skerry.net.tls.identity import Identity
from skerry.net.transport import Handler, Parcel, Transport, Unreachable

SITES_A_SHARE = 128

T = TypeVar("T")
Answers = tuple[dict[str, Snapshot], dict[str, str]]  # by name: the snapshots, and why the other sites gave none


class Caller:
    def __init__(self, bundle: Bundle, transport: Transport) -> None:
        self.plan = bundle.plan
        self._transport = transport
        self._purpose = Purpose.OBSERVER if bundle.index == OBSERVER else Purpose.UPKEEP

    async def ask(self, site: int, request: Request, form: type[T], expect_bytes: int = 0, hold_s: float = 0) -> T:
        """Raises `Unreachable`, with the reason. `hold_s` is how long the site may take to start its answer."""
        parcel = Parcel(msgspec.msgpack.encode(request), self._purpose)
        patience_s = self.plan.link.patience_s + hold_s
        try:
            answer = await self._transport.call(site, parcel, patience_s=patience_s, expect_bytes=expect_bytes)
            return msgspec.msgpack.decode(answer, type=form)
        except Unreachable as error:
            reason = str(error).removeprefix(f"{self.plan.sites[site].name}: ")
            if self._purpose is Purpose.OBSERVER and reason == os.strerror(errno.ECONNRESET):
                reason = "it hung up, as a site does once it has sent the observer all that the plan allows"
            raise Unreachable(reason) from None
        except msgspec.DecodeError:
            raise Unreachable("its answer cannot be read; install the same version of skerry on both") from None

    async def inspect(self, question: Inspect, sites: Iterable[int]) -> Answers:
        async def ask_one(site: int) -> Snapshot | str:
            try:
                return read_answer(await self.ask(site, question, bytes))
            except Unreachable as error:
                return str(error)

        sites = list(sites)
        names = [self.plan.sites[site].name for site in sites]
        answers = dict(zip(names, await asyncio.gather(*map(ask_one, sites)), strict=True))
        return (
            {name: answer for name, answer in answers.items() if not isinstance(answer, str)},
            {name: answer for name, answer in answers.items() if isinstance(answer, str)},
        )


@asynccontextmanager
async def calling(
    bundle: Bundle, meter: Meter, handler: Handler | None = None, index: int | None = None
) -> AsyncIterator[Caller]:
    """With a handler, also listens on the bundle's own address. `index` is claimed in place of the bundle's."""
    index = bundle.index if index is None else index
    identity = Identity.load(bundle.identity_dir)
    transport = TcpTransport(
        bundle.plan, index, bundle.addresses, identity, lambda *_, **__: None, listen=handler is not None
    )
    await transport.start(meter, handler or refuse)
    try:
        yield Caller(bundle, transport)
    finally:
        await transport.close()


@asynccontextmanager
async def observing(bundle: Bundle, *, ordering: bool = False) -> AsyncIterator[Caller]:
    """The observer has no budget of its own. Each site meters and caps what it sends in answer."""
    if bundle.index != OBSERVER:
        raise BadInput(f'{bundle.path} is the bundle of the site "{bundle.name}"; use the observer\'s bundle')
    linux.raise_file_limit()  # one socket for each site
    async with calling(bundle, Unmetered(), index=ORDERER if ordering else OBSERVER) as caller:
        yield caller


def inspect_fleet(bundle: Bundle, question: Inspect) -> Answers:
    """A thousand handshakes take seconds of one core, so a large fleet is shared out among processes."""
    sites = range(len(bundle.plan.sites))
    shares = [sites[first : first + SITES_A_SHARE] for first in sites[::SITES_A_SHARE]]
    inspect = partial(_inspect_share, bundle.path, question)
    if len(shares) == 1:
        return inspect(sites)
    with ProcessPoolExecutor(len(shares), multiprocessing.get_context("fork")) as pool:
        snapshots, unreachable = zip(*pool.map(inspect, shares), strict=True)
    return (
        {name: snapshot for share in snapshots for name, snapshot in share.items()},
        {name: reason for share in unreachable for name, reason in share.items()},
    )


def _inspect_share(bundle_path: Path, question: Inspect, sites: range) -> Answers:
    async def inspect() -> Answers:
        async with observing(Bundle.open(bundle_path)) as observer:
            return await observer.inspect(question, sites)

    return uvloop.run(inspect())
