"""The observer's part in `skerry finish`, `pause`, `resume` and `extend`, without its clock and its connections."""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from random import Random

import msgspec

from simulator.broken import require
from simulator.fleet import CERTIFICATE_BYTES, GENUINE, Fleet
from skerry.daemon.site import Site
from skerry.formats.messages import ORDERER, Trade
from skerry.formats.orders import Deed, End, Extend, Order, Pause, Resume
from skerry.net.transport import Refusal
from skerry.planning.forecast import forecast


def give_order(
    fleet: Fleet,
    site: int,
    cutoff_s: float,
    *,
    forged: bool = False,
    quick: bool = False,
    gives_up: bool = False,
    excused: tuple[int, ...] = (),
    number: int = 0,
) -> None:
    """Hand it to one site, if that is running. The real command tells three or more, so this is the harder case."""
    give(fleet, site, End(cutoff_s, quick, gives_up, excused, number), forged=forged)


def give(fleet: Fleet, site: int, deed: Deed, *, forged: bool = False) -> None:
    machine, order = fleet.machines[site], Order(deed, bytes(CERTIFICATE_BYTES), b"forged" if forged else GENUINE)
    if isinstance(deed, End) and not forged:
        fleet.cutoff_s = min(fleet.cutoff_s, deed.cutoff_s)
    if not forged:
        fleet.deeds.append(deed)

    async def deliver() -> None:
        with suppress(Refusal):
            await transport.handler(ORDERER, msgspec.msgpack.encode(Trade(orders=(order,))))

    if (incarnation := machine.incarnation) and (transport := incarnation.transport) in fleet.network.listeners[site]:
        incarnation.process.create_task(deliver())


def pause(fleet: Fleet, sites: Iterable[int]) -> Pause:
    deed = Pause(len(fleet.terms.pauses), fleet.now_s + fleet.plan.link.patience_s)
    for site in sites:
        give(fleet, site, deed)
    return deed


def resume(fleet: Fleet, sites: Iterable[int], paused: Pause) -> None:
    for site in sites:
        give(fleet, site, Resume(paused, fleet.now_s + fleet.plan.link.patience_s))


def repeat_orders(fleet: Fleet) -> None:
    """As an operator does whose order may have been lost with the few sites that took it."""
    deeds = [deed for deed in dict.fromkeys(fleet.deeds) if not isinstance(deed, End)]
    for machine in fleet.running()[:1] if deeds else ():
        fleet.run_for(fleet.plan.link.patience_s)  # or a site that has just started is not listening yet
        for deed in reversed(deeds):
            give(fleet, machine.site, deed)


def check_orders(fleet: Fleet) -> None:
    """At the end, each site's budget, deadline and clock show every genuine order once. The sums are made anew here."""
    extensions = [deed for deed in fleet.deeds if isinstance(deed, Extend)]
    by_s, budget_bytes = (max([0, *(getattr(deed, name) for deed in extensions)]) for name in ("by_s", "budget_bytes"))
    pauses_s = {deed.pause.number: deed.at_s - deed.pause.at_s for deed in fleet.deeds if isinstance(deed, Resume)}
    for machine in fleet.running() if extensions or pauses_s else ():
        assert machine.incarnation
        status = machine.incarnation.ask(Site.status)
        found = status.budget_bytes, status.extended_s, round(status.paused_s), status.is_paused
        cap_bytes = max(budget_bytes, fleet.plan.site(machine.site).budget_bytes)
        expected = cap_bytes, by_s, round(sum(pauses_s.values())), False
        require(found == expected, f"orders: {status.site} stands at {found}, and not at {expected}")


def draw_orders(fleet: Fleet, random: Random) -> None:
    """One order, and perhaps a forged one before it and a repeat after it, each to a site drawn at random.

    In one run of three, a quick order follows at some time in the merge.
    """
    patience_s = fleet.plan.link.patience_s
    fleet.cutoff_s = random.uniform(0.2, 1) * fleet.plan.cutoff_s
    moments_s = {
        fleet.cutoff_s: False,
        fleet.cutoff_s + random.expovariate(1 / (4 * patience_s)): False,
        random.uniform(0.5, 1) * fleet.cutoff_s: True,
    }
    for cutoff_s, forged in list(moments_s.items())[: random.randint(1, 3)]:
        site = random.randrange(len(fleet.machines))
        fleet.timeline.at(max(0, cutoff_s - patience_s), partial(give_order, fleet, site, cutoff_s, forged=forged))
    if fleet.plan.align and random.random() < 1 / 3:
        order = partial(give_order, fleet, random.randrange(len(fleet.machines)), fleet.cutoff_s, quick=True)
        fleet.timeline.at(fleet.cutoff_s + random.uniform(0, forecast(fleet.plan).window_s), order)
