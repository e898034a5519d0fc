"""Ordering a run to end its training now, or its aligning too. It is one of the orders of `ops.orders`."""

import logging
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.fleet.cells import majority
from skerry.formats.messages import FinishReply
from skerry.formats.orders import End, Terms
from skerry.formats.plan import Plan
from skerry.merge.align.visits.caller import READY_SHARE
from skerry.ops.orders import Survey, give_order, notes_of
from skerry.ops.steering import check_started, resume
from skerry.planning.buffers import check_buffers_settled
from skerry.planning.extension import added_s
from skerry.planning.forecast import forecast

log = logging.getLogger(__name__)

_UNTRAINED = (
    "no site that answers has trained yet, so the run would end without a model. "
    "Try again once `status` shows some steps. To call the run off, stop the nodes"
)
_TOO_SOON = "--give-up drops passes, so try --quick first, and give up only if they cannot be written or scored"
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
    plan = bundle.plan
    given = await give_order(bundle, partial(_end, bundle, quick=quick, anyway=anyway, gives_up=gives_up))
    end, fleet = given.deed, given.before
    assert isinstance(end, End)
    if fleet.terms.is_paused and fleet.phases != {"finished"}:
        log.warning("The run was paused, so this order resumes it too.")
        await give_order(bundle, partial(resume, plan))
    short = (cell for cell in plan.cells if len(fleet.replies.keys() & cell) < majority(len(cell)))
    awaited = tuple(plan.sites[site].name for cell in short for site in cell if site not in fleet.replies)
    is_aligning = any(reply.aligning for reply in fleet.replies.values())
    merge_s = None if awaited else _merge_s(plan, fleet.terms, quick=end.quick, is_aligning=is_aligning)
    return Ordered(
        end.cutoff_s, fleet.elapsed_s, end.cutoff_s < fleet.cutoff_s, given.told, end.quick, merge_s, awaited
    )


def _end(bundle: Bundle, fleet: Survey, *, quick: bool, anyway: bool, gives_up: bool) -> End:
    """The new cutoff is set by the fleet's own clock. It leaves the order time to spread."""
    plan, replies = bundle.plan, fleet.replies.values()
    fleet.check_timed()
    check_started(fleet)
    cutoff_s = min(fleet.cutoff_s, fleet.elapsed_s + plan.link.patience_s)
    if cutoff_s < fleet.cutoff_s:
        if {reply.readiness for reply in replies} == {"untrained"} and not bundle.settings.salvages:
            raise BadInput(_UNTRAINED)
        if not anyway:
            check_buffers_settled(plan.layout, plan.gossip, cutoff_s / plan.cutoff_s)
    was_quick = any(reply.quick for reply in replies)
    if gives_up and not was_quick:
        raise BadInput(_TOO_SOON)
    if quick or was_quick or not any(reply.aligning for reply in replies):
        return End(cutoff_s, quick or was_quick, gives_up)
    is_holding, is_stalled = any(reply.is_holding for reply in replies), _is_stalled(plan, fleet.replies)
    number = 1 + max(reply.number for reply in replies) if is_holding or is_stalled else 0
    is_first = fleet.cutoff_s == plan.cutoff_s and not any(isinstance(deed, End) for deed in fleet.deeds)
    quick = is_first and not number  # so repeating an order never changes it
    log.warning(_ENDS_ALIGNING if quick else _GOES_ON if is_holding else _STALLED if is_stalled else _ALIGNS_ON)
    return End(cutoff_s, quick, False, tuple(sorted(_absent(fleet.replies))) if is_holding else (), number)


def _merge_s(plan: Plan, terms: Terms, *, quick: bool, is_aligning: bool) -> float:
    expected = forecast(plan)
    if not (quick and plan.align):
        return expected.window_s + added_s(plan, terms)
    return plan.align.seal_s + (2 * plan.align.handover_s if is_aligning else expected.commit_window_s)


def ordered_cutoff_s(bundle: Bundle) -> float:
    """Since the start, by the orders that this bundle has seen. A pause that has no end yet may have one elsewhere."""
    terms = Terms.of(deeds := [order.deed for order in notes_of(bundle).orders])
    cutoff_s = min([bundle.plan.cutoff_s, *(deed.cutoff_s for deed in deeds if isinstance(deed, End))])
    return Terms(terms.pauses[: len(terms.pauses) - terms.is_paused]).since_start_s(cutoff_s)


def ordered_deadline_s(bundle: Bundle) -> float:
    """Likewise, but there is none while a pause has no end."""
    terms = Terms.of(order.deed for order in notes_of(bundle).orders)
    return terms.since_start_s(bundle.plan.duration_s + terms.by_s)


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
