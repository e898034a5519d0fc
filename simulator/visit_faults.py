"""Small fleets with whole passes, and random faults of which most strike a site at some point of its visit."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from random import Random

from simulator import owner_faults
from simulator.broken import require
from simulator.checks import Checks
from simulator.faults import Heal
from simulator.fleet import Event, Fleet, Machine, simulate
from simulator.orders import draw_orders, give_order
from simulator.plans import HOUR_S, Setting, planned_passes, with_seating
from simulator.scenario import BURSTS_S, LONGEST_FAULT_S, SETTLING_S, Outcome, Storm, draw_loss, judge, unexcused

MOMENTS = "visit", "visit_followed", "visit_sent", "visit_stepped", "visit_offered", "visits_over"
AIMED_SHARE = 0.75
BRIEF_SHARE, PASSES_SHARE = 0.1, 0.8  # faults that last this share of the visits' time leave that share of the passes


def draw_setting(random: Random, *, small: bool = False) -> Setting:
    cells = random.choice([2, 2, 3, 3, 3, 4, 5])
    cell_size = random.choice([4, 4, 5] if cells > 2 else [4, 5, 6, 8])
    return Setting(
        sites=cells * cell_size + random.randrange(3),
        cell_size=cell_size,
        parameters=200_000 if small else 1_000_000,
        rate_bytes_s=random.choice([62_500, 125_000]),
        round_trip_s=random.choice([0.05, 0.6, 1.2]),
        packet_overhead_bytes=random.choice([0, 60]),
        duration_s=3 * HOUR_S,
        linger_s=2 * SETTLING_S,
        steps=8,
        passes=random.choice([4, 4, 6, 8, None]),
        turns="whole",
    )


class VisitStorm(Storm):
    def __init__(self, fleet: Fleet, random: Random) -> None:
        self._troubled_s = 0.0
        super().__init__(fleet, random)
        for kind in random.choices([self._cut_cell_off, self._slow_arithmetic], k=random.choice([0, 0, 1, 2])):
            self._schedule(kind)

    def strike_owners(self, random: Random) -> None:
        for name in random.choices(list(owner_faults.KINDS), k=random.choice([0, 1, 1, 2])):
            kind = partial(owner_faults.KINDS[name], self.trouble)
            self._aim(lambda site, kind=kind: self._strike(partial(kind, site)))  # type: ignore[misc]

    def order_to_close(self) -> None:
        fleet, random = self._fleet, self._random
        self._aim(lambda _: give_order(fleet, random.randrange(len(fleet.machines)), fleet.cutoff_s, quick=True))

    def check_cost(self) -> None:
        """Faults that soon heal cost time, and not passes."""
        fleet = self._fleet
        is_lasting = self._gone or any(machine.trainer_broken for machine in fleet.machines)
        is_ordered = any(event.fields.get("quick") for event in fleet.history)
        if not (is_lasting or is_ordered) and fleet.loss(10**6) < 1 and self._troubled_s < BRIEF_SHARE * self._align_s:
            _check_passes(fleet)

    def _schedule(self, kind: Callable[[int], Heal]) -> None:
        if self._random.random() < AIMED_SHARE:
            self._aim(lambda site: self._strike(partial(kind, site)))
        else:
            super()._schedule(kind)

    def _aim(self, strike: Callable[[int], None]) -> None:
        """At a site that has just got to some moment of some visit, or at its caller. The last visit has no owners."""
        fleet, random, align = self._fleet, self._random, self._fleet.plan.align
        assert align and align.visits
        name, is_last = random.choice(MOMENTS), random.random() < 0.15
        number = random.choice([1, *(random.randint(1, align.visits.laps * len(fleet.plan.cells)) for _ in range(4))])
        passed_over = iter(range(random.randrange(3)))
        delay_s = random.choice([0, random.uniform(0, 2), random.uniform(0, (1 + 3 * is_last) * align.visits.visit_s)])
        at_caller = random.random() < 0.5

        def is_due(machine: Machine, event: Event) -> bool:
            if is_last:
                return event.name == "visit" and _is_closing(machine)
            return event.name == name and event.fields.get("number", number) >= number

        def watch(machine: Machine, event: Event) -> None:
            if is_due(machine, event) and next(passed_over, None) is None:
                fleet.watchers.remove(watch)
                caller = event.fields.get("caller") if at_caller else None
                fleet.timeline.after(delay_s, strike, int(caller.removeprefix("site-")) if caller else machine.site)

        fleet.watchers.append(watch)

    def _heal_after(self, delay_s: float, heal: Heal, notes: list[Event]) -> None:
        self._troubled_s += delay_s
        super()._heal_after(delay_s, heal, notes)

    def _cut_cell_off(self, site: int) -> Heal:
        return self.trouble.isolate(self._fleet.topology.members(site))

    def _slow_arithmetic(self, site: int) -> Heal:
        """For good."""
        self.trouble.slow_arithmetic(site, 10)
        return lambda: None


class LastingFault(VisitStorm):
    """One site is struck for longer than the whole run. The others must seal in time, with their passes."""

    def __init__(self, fleet: Fleet, random: Random) -> None:
        super().__init__(fleet, random)
        trouble = self.trouble
        kinds: list[Callable[[int], Heal]] = [
            self._crash,
            self._cut_one_way,
            self._slow_down,
            self._break_trainer,
            trouble.pause,
            trouble.fill_disk,
            partial(trouble.slow_arithmetic, slowness=100),
        ]
        kind = random.choice(kinds)
        self._aim(lambda site: self._strike(partial(kind, site), LONGEST_FAULT_S))

    def check_cost(self) -> None:
        fleet = self._fleet
        sealed_s, by_s = fleet.events("sealed")[0].time_s, fleet.plan.duration_s
        require(sealed_s <= by_s, f"cost: one site's fault delayed the seal to {sealed_s:.0f} s, past {by_s:.0f}")
        _check_passes(fleet)

    def _schedule(self, kind: Callable[[int], Heal]) -> None:
        """No other fault strikes."""


def _check_passes(fleet: Fleet) -> None:
    manifest, planned = fleet.finals[0].manifest, planned_passes(fleet.plan)
    passes = sum(correction.passes for correction in manifest.corrections)
    require(passes >= PASSES_SHARE * planned, f"cost: {passes} of {planned} passes; {manifest.cut_short}")


def _is_closing(machine: Machine) -> bool:
    align = machine.incarnation and machine.incarnation.site.align
    return bool(align and align.visits and align.visits.ring.baton.course.closings)


def run_seed(
    seed: int, *, small: bool = False, finish: bool = False, steer: bool = False
) -> tuple[Outcome, list[Event]]:
    random = Random(f"whole {seed}")
    setting = draw_setting(random, small=small)
    if Random(f"poor {seed}").random() < 0.2 and setting.sites >= 12:
        setting = replace(setting, poor_sites=1, budget_models=8)
    with simulate((setting := with_seating(setting, seed)).plan(), seed, parts=random.randint(1, 12)) as fleet:
        fleet.network.whole_gossip = True
        fleet.timeline.burst_s, fleet.loss = random.choice(BURSTS_S), draw_loss(random)
        if finish and random.random() < 0.3:
            draw_orders(fleet, random)
        checks, storm = Checks(fleet), VisitStorm(fleet, random)
        storm.strike_owners(Random(f"owners {seed}"))
        if finish:
            storm.order_to_close()
        if steer:
            storm.steer(Random(f"steering {seed}"))
        return unexcused(*judge(seed, setting, fleet, checks, storm))


def run_lasting(seed: int) -> tuple[Outcome, list[Event]]:
    random = Random(f"lasting {seed}")
    setting = with_seating(draw_setting(random), seed)
    with simulate(setting.plan(), seed) as fleet:
        fleet.network.whole_gossip, fleet.timeline.burst_s = True, random.choice(BURSTS_S)
        return unexcused(*judge(seed, setting, fleet, Checks(fleet), LastingFault(fleet, random)))
