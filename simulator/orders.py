"""The observer's part in `skerry finish`, without its clock and its connections."""

from contextlib import suppress
from functools import partial
from random import Random

import msgspec

from simulator.fleet import GENUINE, Fleet
from skerry.formats.messages import ORDERER, Finish, Order
from skerry.net.transport import Refusal
from skerry.planning.forecast import forecast

CERTIFICATE_BYTES = 320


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
    """Hand it to one site, if that is running. The real command tells three, so this is the harder case."""
    machine = fleet.machines[site]
    signature = b"forged" if forged else GENUINE
    order = Order(cutoff_s, bytes(CERTIFICATE_BYTES), signature, quick, gives_up, excused, number)
    if not forged:
        fleet.cutoff_s = min(fleet.cutoff_s, cutoff_s)

    async def deliver() -> None:
        with suppress(Refusal):
            await transport.handler(ORDERER, msgspec.msgpack.encode(Finish(order)))

    if (incarnation := machine.incarnation) and (transport := incarnation.transport) in fleet.network.listeners[site]:
        incarnation.process.create_task(deliver())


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
