"""Ordering a run to end its training now, or its aligning too. A few sites are told, and they tell the rest."""

import asyncio
import logging
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial

import msgspec

from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.fleet.cells import majority
from skerry.fleet.units import format_duration
from skerry.formats.documents import read_json
from skerry.formats.messages import Finish, FinishReply, Order
from skerry.formats.plan import Plan
from skerry.merge.visits.caller import READY_SHARE
from skerry.net.tls.signatures import sign_order
from skerry.net.transport import Unreachable
from skerry.ops.observer import observing
from skerry.planning.buffers import check_buffers_settled
from skerry.planning.forecast import forecast
from skerry.storage.files import write_atomically

log = logging.getLogger(__name__)

ENOUGH_SITES = 3
FIRST_BATCH = 4  # each later batch of sites is twice as large
_CUTOFFS_FILE = "cutoffs.json"  # in the observer's bundle: the ordered cutoff of each plan, by its digest
_UNTRAINED = (
    "no site that answers has trained yet, so the run would end without a model. "
    "Try again once `status` shows some steps. To call the run off, stop the nodes"
)
_TOO_SOON = "--give-up drops passes, so try --quick first, and give up only if `status` then waits for trainers"
_ENDS_ALIGNING = "The fleet is already aligning, so this order ends that, as --quick does."
_GOES_ON = "The passes wait for absent or slow sites, so this order lets them go on. To end them instead, add --quick."
_STALLED = "The passes wait for more sites or trainers, and go on once those are back. To end them, add --quick."
_ALIGNS_ON = "The fleet is aligning or sealing, as the earlier order asked. To cut that short, add --quick."


@dataclass(frozen=True)
class Ordered:
    cutoff_s: float
    elapsed_s: float
    is_new: bool  # if not, training had already been told to end, or had ended
    told: list[str]
    quick: bool = False  # aligning closes at once, and the fleet seals what it has
    merge_s: float | None = 0.0  # about how long the rest takes, from the cutoff or from now; None without a quorum
    awaited: tuple[str, ...] = ()  # the silent sites of the cells that were seen to lack one


async def order_finish(bundle: Bundle, *, quick: bool = False, anyway: bool = False, gives_up: bool = False) -> Ordered:
    """The new cutoff is set by a site's clock, since the fleet follows its own. It leaves the order time to spread."""
    plan, reasons, silent, heard = bundle.plan, list[str](), set[int](), set[int]()
    async with observing(bundle, ordering=True) as observer:

        async def ask(sites: list[int], order: Order | None) -> dict[int, FinishReply]:
            async def ask_one(site: int) -> FinishReply | None:
                try:
                    reply = await observer.ask(site, Finish(order), FinishReply)
                except Unreachable as error:
                    reasons.append(f"{plan.sites[site].name}: {error}")
                    silent.add(site)
                    return None
                silent.update(reply.awaited if reply.elapsed_s is not None else ())
                heard.add(site)
                return reply

            replies = zip(sites, await asyncio.gather(*map(ask_one, sites)), strict=True)
            return {site: reply for site, reply in replies if reply}

        ordered, order, is_untrained, excused, number = None, None, False, set[int](), 0
        for batch in _batches(len(plan.sites)):
            if ordered is None:
                replies = await ask(batch, None)
                if not (clocks := [reply.elapsed_s for reply in replies.values() if reply.elapsed_s is not None]):
                    reasons += [f"{plan.sites[site].name}: it has not yet met its cell" for site in replies]
                    continue
                if (elapsed_s := max(clocks)) < 0:
                    raise BadInput(f"the run starts in {format_duration(-elapsed_s)}; to call it off, stop the nodes")
                known_s, soon_s = min(reply.cutoff_s for reply in replies.values()), elapsed_s + plan.link.patience_s
                readiness = [reply.readiness for reply in replies.values()]
                if soon_s < known_s and {*readiness} == {"untrained"} and not bundle.settings.salvages:
                    is_untrained = True
                    continue
                if soon_s < known_s and not anyway:
                    check_buffers_settled(plan.layout, plan.gossip, soon_s / plan.cutoff_s)
                is_aligning = any(reply.aligning for reply in replies.values())
                was_quick = any(reply.quick for reply in replies.values())
                if gives_up and not was_quick:
                    raise BadInput(_TOO_SOON)
                quick |= was_quick
                if is_aligning and not quick:  # repeating an order never changes it
                    fleet = replies | await ask(list(range(len(plan.sites))), None)  # a wait may be known to one only
                    is_holding, is_stalled = any(reply.is_holding for reply in fleet.values()), _is_stalled(plan, fleet)
                    excused = _absent(fleet) if is_holding else set()
                    number = 1 + max(reply.number for reply in fleet.values()) if is_holding or is_stalled else 0
                    has_order = any(reply.has_order for reply in fleet.values())
                    is_first = known_s == plan.cutoff_s and not has_order and plan.digest not in _noted(bundle)
                    quick = is_first and not number
                    waits = _GOES_ON if is_holding else _STALLED if is_stalled else _ALIGNS_ON
                    log.warning(_ENDS_ALIGNING if quick else waits)
                merge_s = _merge_s(plan, quick=quick, is_aligning=is_aligning)
                ordered = Ordered(min(known_s, soon_s), elapsed_s, soon_s < known_s, [], quick, merge_s)
                sign = partial(sign_order, bundle.identity_dir, plan.digest, ordered.cutoff_s)
                order = sign(quick=quick, gives_up=gives_up, excused=tuple(sorted(excused)), number=number)
                batch = list(replies)
            ordered.told.extend(plan.sites[site].name for site in await ask(batch, order))
            if len(ordered.told) >= ENOUGH_SITES:
                break
    if not ordered and is_untrained:
        raise BadInput(_UNTRAINED)
    if not ordered or not ordered.told:
        raise RunFailed(f"no site took the order ({reasons[-1]}); try again")
    _note(bundle, ordered)
    return _awaiting(ordered, plan, silent - heard)


def _noted(bundle: Bundle) -> dict[str, float]:
    return read_json(path, dict[str, float], "delete it") if (path := bundle.path / _CUTOFFS_FILE).exists() else {}


def _note(bundle: Bundle, ordered: Ordered) -> None:
    try:
        write_atomically(bundle.path / _CUTOFFS_FILE, msgspec.json.encode({bundle.plan.digest: ordered.cutoff_s}))
    except OSError as error:
        log.warning("The order stands, but cannot be noted here (%s), so `fetch --wait` may notice it late.", error)


def _awaiting(ordered: Ordered, plan: Plan, silent: set[int]) -> Ordered:
    short = (cell for cell in plan.cells if len(set(cell) - silent) < majority(len(cell)))
    names = tuple(plan.sites[site].name for cell in short for site in cell if site in silent)
    return replace(ordered, merge_s=None, awaited=names) if names else ordered


def _merge_s(plan: Plan, *, quick: bool, is_aligning: bool) -> float:
    expected = forecast(plan)
    if not (quick and plan.align):
        return expected.window_s
    return plan.align.seal_s + (2 * plan.align.handover_s if is_aligning else expected.commit_window_s)


def ordered_cutoff_s(bundle: Bundle) -> float:
    """The plan's cutoff, or the earlier one that was ordered with this bundle."""
    return _noted(bundle).get(bundle.settings.plan, bundle.plan.cutoff_s)


def _absent(replies: dict[int, FinishReply]) -> set[int]:
    """One that answers is not down, whoever cannot reach it."""
    down = {site for reply in replies.values() for site in reply.down}
    return down.difference(replies).union(*(reply.absent for reply in replies.values()))


def _is_stalled(plan: Plan, replies: dict[int, FinishReply]) -> bool:
    """Sites take a while to name that wait, so the cells that have a quorum and their trainers are counted too."""

    def is_able(cell: Iterable[int]) -> bool:
        heard = [replies[site] for site in cell if site in replies]
        trainers = sum(not reply.lacks_trainer for reply in heard)
        return any(not reply.awaited for reply in heard) and trainers >= READY_SHARE * len(heard)

    cells = sum(map(is_able, plan.cells))
    return cells < majority(len(plan.cells)) or any(reply.is_stalled for reply in replies.values())


def _batches(count: int) -> Iterator[list[int]]:
    sites, size = random.sample(range(count), count), FIRST_BATCH
    while sites:
        yield sites[:size]
        sites, size = sites[size:], 2 * size
