"""Fleets with sites that only receive or relay, and with sites that are admitted at any moment, under all faults."""

from dataclasses import replace
from random import Random

from simulator import scenario, visit_faults
from simulator.broken import require
from simulator.checks import Checks
from simulator.fleet import Event, Fleet, simulate
from simulator.plans import with_seating
from simulator.scenario import BURSTS_S, Outcome, Storm, judge, unexcused
from skerry.formats.plan import SiteRole
from skerry.planning.forecast import forecast

ROLES: list[SiteRole] = ["receives", "receives", "relays"]


def check_associates(fleet: Fleet) -> None:
    """Besides the promises, which hold for them as for any site."""
    plan = fleet.plan
    rowless = {site.name for site in plan.everyone if not site.has_rows}
    for event in fleet.events("waiting"):
        require(rowless.isdisjoint(event.fields["sites"]), f"associates: {event}")
    for event in (each for each in fleet.history if each.site >= len(plan.sites)):
        require(event.name not in ("frozen", "holding", "proposing", "visit_stepped"), f"associates: {event}")
    require(
        not fleet.finals or rowless.isdisjoint(fleet.finals[0].manifest.shaped_by), "associates: shaped without rows"
    )


def run_seed(seed: int, *, whole: bool = False, steer: bool = False) -> tuple[Outcome, list[Event]]:
    random = Random(f"associates {seed}")
    setting = with_seating((visit_faults if whole else scenario).draw_setting(random), seed)
    admitted = random.sample(ROLES, random.randint(1, 3))
    setting = replace(setting, roles=tuple(random.choices(ROLES, k=random.randrange(4))), admitted=tuple(admitted))
    with simulate(plan := setting.plan(), seed, parts=random.randint(1, 12)) as fleet:
        fleet.network.whole_gossip, fleet.timeline.burst_s = True, random.choice(BURSTS_S)
        for machine in fleet.machines[-len(admitted) :]:
            in_merge_s = plan.cutoff_s + random.uniform(0, 1.2) * forecast(plan).window_s
            fleet.timeline.at(random.choice([random.uniform(0, plan.cutoff_s), in_merge_s]), fleet.start, machine)
        checks, storm = Checks(fleet), (visit_faults.VisitStorm if whole else Storm)(fleet, random)
        if steer:
            storm.steer(Random(f"steering {seed}"))
        return unexcused(*judge(seed, setting, fleet, checks, storm, check_associates))
