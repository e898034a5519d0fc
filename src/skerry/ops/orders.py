"""Giving a live run an order. Every site is asked where it stands, and those that answer are told. They tell the rest.

The bundle notes the orders that it has seen. So a command that is repeated gives the same order again, even while the
only sites that took it are away.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from statistics import median

import msgspec

from skerry.daemon.calling import AT_A_TIME, TURN_S, Caller
from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.messages import Finish, FinishReply, Trade
from skerry.formats.orders import Deed, Order, Terms
from skerry.net.tls.greeting import OTHER_RUN
from skerry.net.tls.identity import Identity
from skerry.net.tls.signatures import sign_order
from skerry.net.transport import Unreachable
from skerry.ops.observer import observing
from skerry.storage.files import write_atomically
from skerry.verify.orders import OrderRecord, notes_path
from skerry.waiting import now

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Survey:
    """Where the fleet stands, by the sites that have answered."""

    replies: dict[int, FinishReply]
    deeds: list[Deed]  # of all earlier orders
    since_start_s: float  # with the time of pauses

    @property
    def terms(self) -> Terms:
        return Terms.of(self.deeds)

    @property
    def elapsed_s(self) -> float:
        return self.terms.elapsed_s(self.since_start_s)

    @property
    def cutoff_s(self) -> float:
        return min(reply.cutoff_s for reply in self.replies.values())

    def check_timed(self) -> None:
        """Before an order that names a moment. A clock that no cell has agreed on may be wrong by any amount."""
        if all(reply.elapsed_s is None for reply in self.replies.values()):
            raise RunFailed("no site took the order (none that answers has met its cell yet); try again")

    @property
    def phases(self) -> set[str]:
        return {reply.phase for reply in self.replies.values()}


@dataclass(frozen=True)
class Given:
    before: Survey
    deed: Deed
    told: list[str]
    untold: list[str]

    @property
    def is_new(self) -> bool:
        return self.deed not in self.before.deeds


async def give_order(bundle: Bundle, choose: Callable[[Survey], Deed]) -> Given:
    """`choose` raises `BadInput` if the fleet cannot take the order. Nothing has changed then."""
    names, reasons = [site.name for site in bundle.plan.everyone], list[str]()
    known = {order.id: order for order in notes_of(bundle).orders}
    replies, starts_at, turns = dict[int, FinishReply](), dict[int, float](), asyncio.Semaphore(AT_A_TIME)
    async with observing(bundle, ordering=True) as observer:

        async def look(site: int) -> None:
            try:
                async with turns:  # handshakes that all began together would all end late
                    asking = asyncio.ensure_future(observer.ask(site, Trade(tuple(known)), Trade))
                    await asyncio.wait([asking], timeout=TURN_S)
                known.update({order.id: order for order in (await asking).orders})
                replies[site] = await observer.ask(site, Finish(None), FinishReply)
                starts_at[site] = now() - replies[site].since_start_s
            except Unreachable as error:
                reasons.append(f"{names[site]}: {error}")

        async def tell(site: int) -> bool:
            try:
                return order.id in (await observer.ask(site, Trade(tuple(known), (order,)), Trade)).held
            except Unreachable as error:
                reasons.append(f"{names[site]}: {error}")
                return False

        await asyncio.gather(*map(look, range(len(names))))
        if not replies:
            raise _failure(reasons)
        timed = [site for site, reply in replies.items() if reply.elapsed_s is not None] or replies
        since_start_s = now() - median(starts_at[site] for site in timed)
        survey = Survey(replies, [order.deed for order in known.values()], since_start_s)
        order = sign_order(bundle.identity_dir, bundle.plan.digest, choose(survey))
        known[order.id] = order
        outcomes = await asyncio.gather(*map(tell, sorted(replies)))
    if not (told := [names[site] for site, has_it in zip(sorted(replies), outcomes, strict=True) if has_it]):
        raise _failure(reasons)
    note_orders(bundle, known.values())
    return Given(survey, order.deed, told, sorted(set(names) - set(told), key=names.index))


def _failure(reasons: list[str]) -> Exception:
    if other := next((reason for reason in reasons if OTHER_RUN in reason), None):
        return BadInput(f"the order is for another run than the sites are in ({other}). Use that run's observer")
    return RunFailed(f"no site took the order ({reasons[-1]}); try again")


def notes_of(bundle: Bundle) -> OrderRecord:
    return OrderRecord.read(notes_path(bundle.path, bundle.settings.plan))


def note_orders(bundle: Bundle, orders: Iterable[Order]) -> OrderRecord:
    authority = Identity.load(bundle.identity_dir).authority_pem
    record = OrderRecord(authority, tuple(dict.fromkeys([*notes_of(bundle).orders, *orders])))
    try:
        write_atomically(notes_path(bundle.path, bundle.settings.plan), msgspec.json.encode(record))
    except OSError as error:
        log.warning("The order stands, but cannot be noted here (%s), so `fetch --wait` may notice it late.", error)
    return record


async def gather_orders(bundle: Bundle, observer: Caller, snapshots: Mapping[str, Snapshot]) -> OrderRecord:
    """Asks only the sites that have a larger budget than the noted orders give, as from another copy of the bundle."""
    record, plan = notes_of(bundle), bundle.plan
    terms = record.terms(plan)
    for index, site in enumerate(plan.everyone):
        if site.name in snapshots and snapshots[site.name].site.budget_bytes > terms.cap_bytes(site):
            with suppress(Unreachable):
                record = note_orders(bundle, (await observer.ask(index, Trade(), Trade)).orders)
                terms = record.terms(plan)
    return record
