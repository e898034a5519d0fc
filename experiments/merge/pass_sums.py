"""The shape of a pass's sum, and the ways of agreeing on it, in the fault simulator. See journal/agreeing-on-a-pass.md.

python -m experiments.merge.pass_sums --sites 600 --slices 1 --variant shipped --killed 0.025
"""

import itertools
import random
from contextlib import ExitStack
from dataclasses import replace as replace_position
from statistics import median
from unittest import mock

import click
from msgspec.structs import replace

from simulator.fleet import simulate
from simulator.plans import Setting
from simulator.stand_ins import SizeOnlyCodec
from skerry.budget.meter import Purpose
from skerry.formats.gossip import GossipPlan
from skerry.merge.align import log, slice_sum, tree
from skerry.planning.align_schedule import sum_bytes, sum_s
from skerry.planning.costs import Costs

PASSES = 32


def private_suspicion():
    """No shared list of the absent: each site finds the dead for itself."""
    advance = log.Log._advance

    def forgetting(self, entry, totals):
        advance(self, entry, totals)
        self.positions[-1] = replace_position(self.positions[-1], absent=frozenset())

    return mock.patch.object(log.Log, "_advance", forgetting)


def substitutes_redo():
    """As in the commit: a substitute root adds for itself, and does not adopt what others were told."""
    poll = slice_sum.SliceSum._hear_from

    async def deaf(self, peer):
        with_children = peer in self._awaited_children()
        settle, self._settle = self._settle, lambda total: self._unwilling.add(peer) if with_children else settle(total)
        try:
            await poll(self, peer)
        finally:
            vars(self).pop("_settle", None)

    return mock.patch.object(slice_sum.SliceSum, "_hear_from", deaf)


VARIANTS = {
    "shipped": ExitStack,
    "stars": lambda: mock.patch.object(tree, "LEAST_FAN_IN", 64),
    "private-suspicion": private_suspicion,
    "substitutes-redo": substitutes_redo,
}


@click.command()
@click.option("--sites", default=600)
@click.option("--slices", type=int, help="In place of the planner's choice.")
@click.option("--variant", type=click.Choice(list(VARIANTS)), default="shipped")
@click.option("--killed", default=0.0, help="The share of sites that die while aligning, half of them silently.")
@click.option("--real-size", is_flag=True)
@click.option("--seed", default=1)
def main(sites, slices, variant, killed, real_size, seed):
    link = {"parameters": 50_000_000, "rate_bytes_s": 250_000.0, "round_trip_s": 1.2} if real_size else {}
    plan = Setting(sites, duration_s=72 * 3600, steps=2048, passes=None, **link).plan()
    costs, align = Costs.of(plan.sites, plan.cells, plan.link.round_trip_s, 0), plan.align
    size = replace(align.sums.each_pass, slices=slices or align.sums.each_pass.slices)
    work_s = align.pass_s - sum_s(align.sums.each_pass, costs)
    align = replace(align, sums=replace(align.sums, each_pass=size, passes=PASSES), pass_s=sum_s(size, costs) + work_s)
    plan = replace(plan, align=replace(align, pass_bytes=sum_bytes(size, costs)), gossip=GossipPlan(), cutoff_s=120.0)
    with VARIANTS[variant](), simulate(plan, seed, SizeOnlyCodec) as fleet:
        fleet.timeline.calls_left *= 100
        fleet.run_for(100)
        for machine in fleet.machines:
            machine.incarnation.learner.gradient_s = work_s
        chance = random.Random(seed)
        for number, machine in enumerate(chance.sample(fleet.machines, round(killed * sites))):
            at_s = plan.cutoff_s + chance.uniform(align.preview_s, align.expected_s)
            fleet.timeline.at(at_s, lambda m=machine, silent=number % 2: fleet.crash(m, power_loss=silent))
        fleet.run_until(lambda: fleet.history[-1].name == "aligned", align.duration_s)
        ended = fleet.machines[fleet.events("aligned")[0].site].incarnation.site.align.log.positions[1:]
        times_s = [after.elapsed_s - before.elapsed_s for before, after in itertools.pairwise(ended)]
        sent = [each[Purpose.PASSES] / len(times_s) for each in fleet.network.sent_bytes]
        click.echo(
            f"{variant}, {sites} sites, {size.slices} slices, {killed:.1%} killed: {len(times_s)} passes in"
            f" {sum(times_s):.0f} s (forecast {PASSES * align.pass_s:.0f}), median"
            f" {median(times_s):.2f} s; {median(sent) / 1e3:.1f} kB a pass at the median site and {max(sent) / 1e3:.1f}"
            f" at the busiest, for {(size.addend_bytes + size.total_bytes) / 1e3:.1f} of payload;"
            f" {len(fleet.events('replayed'))} replays"
        )


if __name__ == "__main__":
    main()
