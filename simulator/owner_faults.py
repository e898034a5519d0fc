"""Faults that strike the two sites which hold a lot of whole passes: its owner and its standby."""

from collections.abc import Callable

from simulator.faults import DiskFate, Heal, Trouble, each
from simulator.fleet import Event, Fleet
from skerry.budget.meter import Purpose
from skerry.formats.align_messages import Sites


def seats(fleet: Fleet) -> tuple[Sites, ...]:
    """Each lot's owner and standby, by the newest baton of any running site."""
    aligning = (machine.incarnation.site.align for machine in fleet.machines if machine.incarnation)
    batons = [align.visits.ring.baton for align in aligning if align and align.visits]
    return max(batons, key=lambda baton: baton.number).seats if batons else ()


def pair_of(fleet: Fleet, site: int) -> Sites:
    """Those of a lot in which the site has a seat, or else of any lot."""
    pairs = seats(fleet) or ((site,),)
    return next((pair for pair in pairs if site in pair), pairs[site % len(pairs)])


def lose_both(trouble: Trouble, site: int, disk: DiskFate) -> Heal:
    return each(lambda owner: trouble.crash(owner, power_loss=True, disk=disk), pair_of(trouble.fleet, site))


def split_off_both(trouble: Trouble, site: int) -> Heal:
    """They still reach each other."""
    return trouble.isolate(pair_of(trouble.fleet, site))


def make_rivals(trouble: Trouble, site: int) -> Heal:
    """Each takes the other for gone, while all members reach both."""
    owner, *others = pair_of(trouble.fleet, site)
    return trouble.isolate([owner], others)


def drain(trouble: Trouble, site: int, left_share: float) -> Heal:
    """For good. The owner has only this share of a visit's bytes left for the passes."""
    fleet, owner = trouble.fleet, pair_of(trouble.fleet, site)[0]
    if (incarnation := fleet.machines[owner].incarnation) and fleet.plan.align and fleet.plan.align.visits:
        fleet.history.append(Event(fleet.now_s, owner, "FAULT short of bytes", {"sites": [owner]}))
        left_bytes, account = round(left_share * fleet.plan.align.visits.visit_bytes), incarnation.site.account
        with incarnation.process.running():
            account.record(max(0, account.ledger.align_room - left_bytes), Purpose.PASSES)
    return lambda: None


KINDS: dict[str, Callable[[Trouble, int], Heal]] = {
    "both lose power": lambda trouble, site: lose_both(trouble, site, "intact"),
    "both are wiped": lambda trouble, site: lose_both(trouble, site, "empty"),
    "both are rolled back": lambda trouble, site: lose_both(trouble, site, "old"),
    "both are split off": split_off_both,
    "rivals": make_rivals,
    "short of bytes": lambda trouble, site: drain(trouble, site, 2),
}
