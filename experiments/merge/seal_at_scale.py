"""What the seal alone costs a large simulated fleet, by who proposes when. See journal/seal.md.

python -m experiments.merge.seal_at_scale 600 logarithmic none
"""

import sys
from contextlib import ExitStack
from random import Random
from statistics import mean
from unittest import mock

from simulator.checks import Checks
from simulator.fleet import Incarnation
from skerry.budget.meter import Purpose
from skerry.formats.manifest import Record
from skerry.merge.average.commit import Commit
from skerry.merge.merge import Merge
from skerry.merge.seal import stage
from tests.simulator.given import ALIGNING_S, sealing

ORDERS = {
    "logarithmic": stage.gaps_before,
    "linear": float,
    "random": lambda place: Random(place).uniform(0, 4),
    "at-once": lambda _: 0.0,
}
OUTAGE_S = 3600


async def skip_commit(commit):
    await commit._member.caught_up.wait()
    await commit._clock.until_cutoff()
    return [Record(site, b"", 50 + site * 7919 % 400, 1) for site in range(len(commit._context.plan.sites))], [b""]


async def skip_sum(merge, *_):
    return await merge._learner.initial()


def main(sites, order, fault):
    with ExitStack() as stack:
        for owner, name, value in (
            (Commit, "run", skip_commit),
            (Merge, "_assemble", skip_sum),
            (Checks, "safety", lambda *_: None),
            (Checks, "progress", lambda _: "finished"),
            (stage, "gaps_before", ORDERS[order]),
            (Incarnation, "_gossip", mock.AsyncMock()),
        ):
            stack.enter_context(mock.patch.object(owner, name, value))
        makers = (0,) if fault == "one-maker" else None
        fleet, trouble = stack.enter_context(sealing(sites, 32, makers=lambda _: makers, duration_s=6 * 3600))
        fleet.run_for(fleet.plan.cutoff_s + ALIGNING_S - 2 - fleet.now_s)
        first, cells = stage.proposers(fleet.plan), fleet.plan.cells
        dead = {"5%": first[: sites // 20], "cells": [site for cell in cells[: (len(cells) - 1) // 2] for site in cell]}
        for site in dead.get(fault, ()):
            trouble.crash(site, power_loss=True)
        if fault == "split":
            heal = trouble.isolate([site for cell in cells[: len(cells) // 2] for site in cell])
            fleet.run_for(OUTAGE_S)
            heal()
        began_s = fleet.now_s
        fleet.finish(within_s=4 * OUTAGE_S)
        sent = [each[Purpose.SEAL] for each in fleet.network.sent_bytes]
        print(
            f"{sites} sites, {order}, {fault}: {len(fleet.finals)} finished in {fleet.now_s - began_s:.0f} s "
            f"({(fleet.now_s - began_s) / fleet.plan.link.patience_s:.1f} patiences), "
            f"{len(fleet.events('proposing'))} attempts, {mean(sent) / 1e3:.1f} kB a site, "
            f"{max(sent) / 1e3:.0f} at most, {fleet.finals[0].manifest.withheld.sites} judged",
            flush=True,
        )


if __name__ == "__main__":
    main(int(sys.argv[1]), *sys.argv[2:])
