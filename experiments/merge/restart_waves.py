"""What waves of restarts cost a cell whose commit has no more than its planned bytes.

python -m experiments.merge.restart_waves fleet --seed 1

`fleet` restarts every site three times, and `loop` a third of them seven times. A run takes a minute or two.
"""

from random import Random
from statistics import mean, median

import click

from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import Setting
from simulator.stand_ins import SizeOnlyCodec
from skerry.budget.meter import COMMIT_PURPOSES, Purpose

T_S = 16
UNSPENT_BYTES = 150_000  # beyond the commit's, when the restarts begin
LINK = {"rate_bytes_s": 250_000, "round_trip_s": 0.05, "packet_overhead_bytes": 80}


@click.command()
@click.argument("kind", type=click.Choice(["none", "fleet", "loop"]))
@click.option("--sites", default=32)
@click.option("--seed", default=1)
def main(kind: str, sites: int, seed: int) -> None:
    plan = Setting(sites, precision=10.5, budget_models=3.33, steps=2, duration_s=600, linger_s=1e6, **LINK).plan()
    random, start_bytes = Random(seed), plan.budget.merge_bytes + UNSPENT_BYTES
    waves = [(range(sites), at, 0.4, 0.6) for at in (-3.5, 0.3, 2)] if kind == "fleet" else []
    if kind == "loop":
        looping = random.sample(range(sites), sites // 3)
        waves = [(looping, -4.5 + 1.2 * wave, 0.3, 0.9) for wave in range(7)]
    with simulate(plan, seed, SizeOnlyCodec) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(plan.cutoff_s - 5 * T_S)
        for machine in fleet.machines:
            machine.incarnation.ask(
                lambda site: site.account.record(site.account.ledger.bulk_room - start_bytes, Purpose.STRANGERS)
            )
        before = [sent.copy() for sent in fleet.network.sent_bytes]
        for victims, at_t, lasts_t, spread_t in waves:
            for site in victims:
                at_s = plan.cutoff_s + (at_t + random.uniform(0, spread_t)) * T_S
                fleet.timeline.at(at_s, trouble.crash, site)
                fleet.timeline.at(at_s + lasts_t * T_S, fleet.start, fleet.machines[site])
        fleet.run_for(9.2 * T_S)
        finished = fleet.finish(5 * T_S)
        sent = [now - then for now, then in zip(fleet.network.sent_bytes, before, strict=True)]
        rooms = [machine.incarnation.site.account.ledger.bulk_room for machine in fleet.machines]
        fleet.run_for(40 * T_S if finished else 0)
        click.echo(f"finished: {finished}; saved: {len({event.site for event in fleet.events('saved')})}")
        click.echo(f"kB left at the median site: {median(rooms) // 1000}")
        click.echo(f"kB forfeited: {(start_bytes - mean(rooms) - mean(each.total() for each in sent)) // 1000}")
        for purpose in (Purpose.UPKEEP, *COMMIT_PURPOSES):
            click.echo(f"kB for {purpose.name.lower()}: {mean(each[purpose] for each in sent) // 1000}")


if __name__ == "__main__":
    main()
