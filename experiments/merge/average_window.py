"""The simulated time to the average, with the kills of `benchmarks.fleet window`. See journal/average-window.md."""

from collections import Counter
from functools import partial

import click
from msgspec.structs import replace

from benchmarks.rehearsals import FLEET
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.milestones import milestones
from simulator.plans import HOUR_S, START_UNIX_S
from simulator.stand_ins import SizeOnlyCodec
from skerry.budget.meter import COMMIT_PURPOSES
from skerry.fleet.config import load_fleet
from skerry.fleet.units import parse_share
from skerry.planning.forecast import forecast
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe_run

TRAINING_S, DOWN_S = 60.0, 10.0


@click.command(context_settings={"show_default": True})
@click.option("--sites", default=600)
@click.option("--killed", type=parse_share, default="5%", help="Half silently and for good, and half for 10 s.")
@click.option("--seed", default=0)
def main(sites, killed, seed):
    reference = load_fleet(FLEET, sites, seed)
    plan = make_plan(reference, *describe_run(reference))
    plan = replace(plan, start_unix_s=START_UNIX_S, cutoff_s=TRAINING_S, align=None)
    plan = replace(plan, gossip=replace(plan.gossip, rounds=1))
    expected = forecast(plan)
    with simulate(plan, seed, SizeOnlyCodec) as fleet:
        fleet.network.whole_gossip, trouble = True, Trouble(fleet)
        victims = fleet.random.sample(range(sites), round(killed * sites))
        for number, site in enumerate(victims):
            at_s = TRAINING_S + fleet.random.uniform(0, expected.commit_floor_s)
            fleet.timeline.at(at_s, partial(trouble.crash, site, power_loss=number % 2 == 0))
            if number % 2:
                fleet.timeline.at(at_s + DOWN_S, fleet.start, fleet.machines[site])
        fleet.run_for(TRAINING_S + expected.commit_floor_s + DOWN_S)
        assert fleet.finish(within_s=HOUR_S)
        report(fleet, set(victims[::2]), expected.model_time_s)


def report(fleet, lost, model_time_s):
    def times_t(name):
        firsts = {event.site: event.time_s for event in reversed(fleet.events(name)) if event.site not in lost}
        return [((time_s - TRAINING_S) / model_time_s, f"site-{site}") for site, time_s in firsts.items()]

    for line in milestones(times_t):
        click.echo(line)
    sent = sum(fleet.network.sent_bytes, Counter())
    sent_kb = sum(sent[purpose] for purpose in COMMIT_PURPOSES) / len(fleet.machines) / 1000
    contributors = len(fleet.finals[0].manifest.contributors)
    click.echo(f"window_T={max(times_t('averaged'))[0]:.3f} sent_kB={sent_kb:.0f} contributors={contributors}")


if __name__ == "__main__":
    main()
