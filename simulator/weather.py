"""Churn that never stops. The fleet must seal in time with most of its passes, though nothing ever heals for good."""

import os
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from typing import Literal

from simulator.broken import Broken, require
from simulator.checks import Checks
from simulator.faults import Heal, Trouble
from simulator.fleet import Event, Fleet, simulate
from simulator.loop import Livelock
from simulator.plans import HOUR_S, Setting, planned_passes, with_seating
from simulator.scenario import Outcome
from simulator.stand_ins import weight_of
from simulator.summary import summary
from simulator.visit_checks import mean_steps
from skerry.formats.plan import Plan

Kind = Literal["link", "pause", "power"]
PASSES_SHARE = 0.8  # of the planned ones
LATENESS = 2.0  # in durations of the run: a small cell often lacks its quorum, and the plan leaves no time for that
LEAD_SPELLS = 8  # before the cutoff, when the churn begins
FINISHING_SPELLS = 30  # after the seal, by which every site has been there for long enough to fetch it
STEPS = (
    "manifest",
    "averaged",
    "passes_held",
    "result_written",
    "visits_over",
    "turn_over",
    "aligned",
    "sealed",
    "finished",
)
TOLD_VISITS = 20  # one in so many
SLOWNESS = 10


@dataclass(frozen=True)
class Weather:
    spell_s: float  # the mean
    share: float = 0.15  # of the time
    kind: Kind = "link"
    from_s: float = 10.0
    away_s: tuple[float, float] | None = (
        None  # from when after the cutoff a third of the sites are offline, and how long
    )
    slow_share: float = 0.0  # of the sites, whose processors are ten times slower
    slow_links_share: float = 0.0  # and whose links are
    packet_loss: float = 0.0
    region_s: tuple[float, float] | None = None  # like `away_s`, for the sites of one region
    dead_share: float = 0.0  # of the sites, which die for good between the cutoff and the planned end of the passes

    def begin(self, trouble: Trouble, random: Random) -> None:
        faults: dict[Kind, Callable[[int], Heal]] = {
            "link": trouble.go_offline,
            "pause": trouble.pause,
            "power": partial(trouble.crash, power_loss=True),
        }
        fleet, timeline = trouble.fleet, trouble.fleet.timeline
        if self.share:
            timeline.at(self.from_s, trouble.churn, faults[self.kind], self.share, self.spell_s, random)
        for machine in random.sample(fleet.machines, round(self.slow_share * len(fleet.machines))):
            trouble.slow_arithmetic(machine.site, SLOWNESS)
        for machine in random.sample(fleet.machines, round(self.slow_links_share * len(fleet.machines))):
            trouble.slow_down(machine.site, 1 / SLOWNESS)
        fleet.network.packet_loss = self.packet_loss
        for site, each in enumerate(fleet.plan.sites) if self.region_s else ():
            if each.region == fleet.plan.sites[0].region and self.region_s:
                after_s, lasts_s = self.region_s
                timeline.at(fleet.cutoff_s + after_s, lambda s=site, t=lasts_s: timeline.after(t, faults[self.kind](s)))
        for site in random.sample(range(len(fleet.machines)), round(self.dead_share * len(fleet.machines))):
            assert fleet.plan.align
            timeline.at(fleet.cutoff_s + random.uniform(0, fleet.plan.align.expected_s), trouble.die, site)
        if self.away_s:
            by_region = sorted(
                range(len(fleet.machines)), key=lambda site: (fleet.plan.sites[site].region, random.random())
            )
            third, (after_s, lasts_s) = by_region[: len(by_region) // 3], self.away_s
            for site in third:
                timeline.at(
                    fleet.cutoff_s + after_s, lambda site=site: timeline.after(lasts_s, faults[self.kind](site))
                )


def demand_progress(fleet: Fleet, weather: Weather, by_s: float, passes_share: float = PASSES_SHARE) -> None:
    """Runs the fleet to its end, and raises `Broken` unless that came in time."""
    plan = fleet.plan
    assert plan.align
    require(fleet.run_until(lambda: fleet.finals, by_s - fleet.now_s), f"progress: no final model by {by_s:.0f} s")
    manifest, planned = fleet.finals[0].manifest, planned_passes(plan)
    passes = sum(correction.passes for correction in manifest.corrections)
    require(passes >= passes_share * planned, f"progress: {passes} of {planned} passes; {manifest.cut_short}")
    dead = sum(weight_of(machine.site) for machine in fleet.machines if machine.is_dead)
    is_excused = dead > plan.may_miss * sum(each.weight for each in manifest.contributors)
    require(not manifest.unheard or is_excused, f"progress: `verify` would fail the model for {manifest.unheard}")
    steps = mean_steps(fleet, manifest) + plan.align.sums.closing_passes if plan.align.visits else passes
    require(steps >= passes_share * planned, f"progress: {steps:.1f} steps in {passes} passes, of {planned}")
    within_s = FINISHING_SPELLS * max(weather.spell_s, plan.link.patience_s) + plan.align.duration_s
    fleet.run_until(lambda: all(machine.final or machine.is_dead for machine in fleet.machines), within_s)
    late = [machine.site for machine in fleet.machines if not (machine.final or machine.is_dead)]
    require(not late, f"progress: sites {late} lack the final model {within_s:.0f} s after the first had it")


def draw(random: Random) -> tuple[Setting, Weather]:
    """The budget is ample, since what outages cost in bytes does not shrink with a model as small as this one."""
    cell_size = random.choice([6, 8, 12])
    cells = random.choice([1, 2, 3] if cell_size == 6 else [1, 1, 2] if cell_size == 8 else [1])
    setting = Setting(
        sites=cell_size * cells + random.randrange(3),
        cell_size=cell_size,
        round_trip_s=random.choice([0.05, 0.6, 1.2]),
        packet_overhead_bytes=60,
        duration_s=2 * HOUR_S,
        linger_s=100 * HOUR_S,
        steps=16,
        passes=random.choice([24, 32]),
        spare_models=3,
    )
    kinds: list[Kind] = ["link", "link", "pause", "power"]
    return setting, Weather(random.choice([10, 30, 60, 300]), kind=random.choice(kinds))


def run_seed(seed: int, *, whole: bool = False) -> tuple[Outcome, list[Event]]:
    random = Random(f"weather {seed}")
    setting, weather = draw(random)
    if whole:
        setting = replace(
            setting, turns="whole", sites=setting.sites + setting.cell_size, passes=random.choice([8, 12])
        )
    plan = (setting := with_seating(setting, seed)).plan()
    spell_s = max(weather.spell_s, 60) if weather.kind == "power" else weather.spell_s  # restarts forfeit bytes
    weather = replace(weather, spell_s=spell_s, from_s=plan.cutoff_s - LEAD_SPELLS * spell_s)
    with simulate(plan, seed, parts=random.randint(1, 12) if whole else None) as fleet:
        broken = endure(fleet, weather, random, LATENESS * plan.duration_s)
        return Outcome.of(seed, setting, fleet, "broken" if broken else "finished", broken), fleet.history


def endure(fleet: Fleet, weather: Weather, random: Random, by_s: float) -> Broken | None:
    """Returns the first promise that was broken."""
    checks, trouble = Checks(fleet), Trouble(fleet)
    weather.begin(trouble, random)
    fleet.timeline.calls_left *= 100
    try:
        try:
            demand_progress(fleet, weather, by_s)
        finally:
            checks.safety(trouble.harmed)
    except Broken as error:
        return error.with_traceback(None)
    except Livelock as error:
        return Broken(f"progress: {error}")
    return None


def measure(
    plan: Plan,
    weather: Weather,
    seed: int,
    tell: Callable[[str], None],
    parts: int | None = None,
    trace: Path | None = None,
    visits: int | None = None,
) -> Broken | None:
    """One run, which must end by the plan's deadline. Tells when the first site got to each step.

    With `visits`, it ends after so many, and nothing is checked.
    """
    with simulate(plan, seed, parts=parts) as fleet, (trace or Path(os.devnull)).open("w") as file:
        fleet.network.whole_gossip = True
        seen: set[tuple[str, object]] = set()
        numbers: set[int] = set()

        def watch(_: object, event: Event) -> None:
            print(event, file=file)
            is_new = event.name == "visit" and event.fields["number"] not in numbers
            numbers.update([event.fields["number"]] if is_new else ())
            is_step = event.name in STEPS or (is_new and len(numbers) % TOLD_VISITS == 1)
            if is_step and (step := (event.name, event.fields.get("number"))) not in seen:
                seen.add(step)
                counts = (f"{key} {value}" for key, value in event.fields.items() if isinstance(value, int))
                tell(f"{event.time_s / HOUR_S:6.2f} h {event.name} {', '.join(counts)}")

        fleet.watchers.append(watch)
        try:
            if visits is None:
                return endure(fleet, weather, Random(seed), plan.duration_s)
            weather.begin(Trouble(fleet), Random(seed))
            fleet.timeline.calls_left *= 100
            fleet.run_until(lambda: len(numbers) > visits, plan.duration_s)
            return None
        finally:
            tell("\n".join(summary(fleet)))
            if trace:  # again, with the faults, which no watcher sees
                file.seek(0)
                file.writelines(f"{event}\n" for event in fleet.history)
