"""Asking sites questions without taking part in the run. The observer does it, and so does `doctor`."""

import asyncio
import resource
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from typing import TypeVar

import msgspec
import uvloop

from skerry.budget.meter import Meter, Purpose
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.messages import Inspect, Request
from skerry.formats.plan import OBSERVER
from skerry.net.identity import Identity
from skerry.net.tcp import TcpTransport, Unmetered
from skerry.net.transport import Handler, Parcel, Refusal, Transport, Unreachable
from skerry.node.inspection import read_answer
from skerry.node.snapshot import Snapshot

T = TypeVar("T")


class Caller:
    def __init__(self, bundle: Bundle, transport: Transport) -> None:
        self.plan = bundle.plan
        self._transport = transport
        self._purpose = Purpose.OBSERVER if bundle.index == OBSERVER else Purpose.UPKEEP

    async def ask(self, site: int, request: Request, form: type[T], hold_s: float = 0, expect_bytes: int = 0) -> T:
        """Raises `Unreachable`, with the reason."""
        parcel = Parcel(msgspec.msgpack.encode(request), self._purpose)
        patience_s = self.plan.link.patience_s + hold_s
        try:
            answer = await self._transport.call(site, parcel, patience_s=patience_s, expect_bytes=expect_bytes)
            return msgspec.msgpack.decode(answer, type=form)
        except Unreachable as error:
            raise Unreachable(str(error).removeprefix(f"{self.plan.sites[site].name}: ")) from None
        except msgspec.DecodeError:
            raise Unreachable("its answer cannot be read; install the same version of skerry on both") from None

    async def survey(self, question: Inspect, sites: Iterable[int]) -> tuple[dict[str, Snapshot], dict[str, str]]:
        """Each site's snapshot by its name, and for each of the others, why there is none."""

        async def inspect(site: int) -> Snapshot | str:
            try:
                return read_answer(await self.ask(site, question, bytes))
            except Unreachable as error:
                return str(error)

        sites = list(sites)
        names = [self.plan.sites[site].name for site in sites]
        answers = dict(zip(names, await asyncio.gather(*map(inspect, sites)), strict=True))
        return (
            {name: answer for name, answer in answers.items() if not isinstance(answer, str)},
            {name: answer for name, answer in answers.items() if isinstance(answer, str)},
        )


@asynccontextmanager
async def calling(bundle: Bundle, meter: Meter, handler: Handler | None = None) -> AsyncIterator[Caller]:
    """With a handler, also listens on the bundle's own address."""
    identity = Identity.load(bundle.identity_dir)
    transport = TcpTransport(
        bundle.plan, bundle.index, bundle.addresses, identity, lambda *_, **__: None, listen=handler is not None
    )
    await transport.start(meter, handler or _refuse)
    try:
        yield Caller(bundle, transport)
    finally:
        await transport.close()


@asynccontextmanager
async def observing(bundle: Bundle) -> AsyncIterator[Caller]:
    """The observer has no budget of its own. Each site meters and caps what it sends in answer."""
    if bundle.index != OBSERVER:
        raise BadInput(f'{bundle.path} is the bundle of the site "{bundle.name}"; use the observer\'s bundle')
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # one socket for each site
    async with calling(bundle, Unmetered()) as caller:
        yield caller


def survey_fleet(bundle: Bundle, question: Inspect) -> tuple[dict[str, Snapshot], dict[str, str]]:
    async def survey() -> tuple[dict[str, Snapshot], dict[str, str]]:
        async with observing(bundle) as observer:
            return await observer.survey(question, range(len(bundle.plan.sites)))

    return uvloop.run(survey())


async def _refuse(peer: int, request: bytes) -> Parcel:
    raise Refusal("the observer answers no questions")
