"""Asking sites questions outside the protocols, as the observer and `doctor` do, and a site that `doctor` calls."""

import asyncio
import errno
import math
import os
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from typing import TypeVar

import msgspec

from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.daemon.folder import StateFolder
from skerry.daemon.inspection import PULSE, read_answer, readable
from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.events import unheard
from skerry.formats.messages import Inspect, Request
from skerry.formats.plan import OBSERVER
from skerry.net.addresses import AddressBook
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Identity
from skerry.net.transport import Handler, Parcel, Refusal, Replaced, Transport, Unreachable
from skerry.storage.records import Record
from skerry.waiting import now

CALL_BACK = Inspect("call_back")
HUNG_UP = "it hung up, as a site does once it has sent the observer all that the plan allows"
AT_A_TIME, TURN_S = 32, 0.25
T = TypeVar("T")
Answers = tuple[dict[str, Snapshot], dict[str, str]]  # by name: the snapshots, and why the other sites gave none


class Caller:
    def __init__(self, bundle: Bundle, transport: Transport) -> None:
        self.plan = bundle.plan
        self._transport = transport
        self._purpose = Purpose.OBSERVER if bundle.index == OBSERVER else Purpose.UPKEEP
        self._turns, self._answered_at = asyncio.Semaphore(AT_A_TIME), -math.inf

    async def ask(self, site: int, request: Request, form: type[T], expect_bytes: int = 0, hold_s: float = 0) -> T:
        """Raises `Unreachable`, with the reason. `hold_s` is how long the site may take to start its answer."""
        parcel = Parcel(msgspec.msgpack.encode(request), self._purpose)
        patience_s = self.plan.link.patience_s + hold_s
        try:
            answer = await self._transport.call(site, parcel, patience_s=patience_s, expect_bytes=expect_bytes)
        except Unreachable as error:
            reason = str(error).removeprefix(f"{self.plan.site(site).name}: ")
            if self._purpose is Purpose.OBSERVER and isinstance(error, Replaced):  # asking on would not help
                raise BadInput(str(error)) from None
            if self._purpose is Purpose.OBSERVER and reason == os.strerror(errno.ECONNRESET):
                reason = HUNG_UP
            elif self._purpose is Purpose.OBSERVER and reason in ("no reply", os.strerror(errno.ETIMEDOUT)):
                reason = "no reply: it is down or cut off, or has sent the observer all that the plan allows for now"
            raise Unreachable(reason) from None
        with readable():
            return msgspec.msgpack.decode(answer, type=form)

    async def ask_among_many(self, site: int, question: Inspect, retry_until: float = math.inf) -> bytes:
        """Handshakes that all began together would all end late, so only a few begin at a time."""
        async with self._turns:
            asking = asyncio.ensure_future(self._ask_patiently(site, question, retry_until))
            await asyncio.wait([asking], timeout=TURN_S)
        return await asking

    async def _ask_patiently(self, site: int, question: Inspect, retry_until: float) -> bytes:
        """While other sites' answers are still coming in, silence may only mean that this machine is busy."""
        while True:
            began = now()
            try:
                answer = await self.ask(site, question, bytes)
            except Unreachable:
                is_busy = now() - began >= self.plan.link.patience_s and self._answered_at >= (began + now()) / 2
                if not is_busy or now() >= retry_until:
                    raise
            else:
                self._answered_at = now()
                return answer

    async def inspect(self, question: Inspect, sites: Iterable[int], retry_until: float = math.inf) -> Answers:
        async def ask_one(site: int) -> Snapshot | str:
            try:
                return read_answer(await self.ask_among_many(site, question, retry_until))
            except Unreachable as error:
                return str(error)

        sites = list(sites)
        names = [self.plan.site(site).name for site in sites]
        answers = dict(zip(names, await asyncio.gather(*map(ask_one, sites)), strict=True))
        return (
            {name: answer for name, answer in answers.items() if not isinstance(answer, str)},
            {name: answer for name, answer in answers.items() if isinstance(answer, str)},
        )


@asynccontextmanager
async def calling(
    bundle: Bundle,
    meter: Meter,
    handler: Handler | None = None,
    index: int | None = None,
    *,
    only_looks: bool = True,
    addresses: AddressBook | None = None,
) -> AsyncIterator[Caller]:
    """With a handler, also listens on the bundle's own address. `index` is claimed in place of the bundle's."""
    index = bundle.index if index is None else index
    addresses = addresses or known_addresses(bundle)
    identity = Identity.load(bundle.identity_dir)
    transport = TcpTransport(
        bundle.plan, index, addresses, identity, unheard, listen=handler is not None, only_looks=only_looks
    )
    await transport.start(meter, handler or _refuse)
    try:
        yield Caller(bundle, transport)
    finally:
        await transport.close()


def known_addresses(bundle: Bundle, *, is_node: bool = False) -> AddressBook:
    """Only the node writes to its state."""
    record = Record(StateFolder(bundle.state_dir).moves, bundle.settings.plan)
    return AddressBook(bundle.addresses, bundle.settings.written_unix_s, record, may_write=is_node)


async def call_back(bundle: Bundle, addresses: AddressBook, meter: Meter, peer: int) -> bytes:
    """Dials a peer afresh, which shows its `doctor` whether it can accept connections. Returns why not, or nothing."""
    if peer >= len(bundle.plan.everyone):
        raise Refusal("its bundle is from before the caller was admitted")
    async with calling(bundle, meter, addresses=addresses) as caller:
        try:
            await caller.ask(peer, PULSE, bytes)
        except Unreachable as error:
            return str(error).encode()
        except OverBudget as error:
            raise Refusal(str(error)) from error
    return b""


async def _refuse(peer: int, request: bytes) -> Parcel:
    raise Refusal("a visitor answers no questions")
