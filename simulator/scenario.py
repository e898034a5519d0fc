"""From a seed to a fleet, a series of faults, their healing, and the verdict."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from random import Random

from blake3 import blake3

from simulator.broken import Broken
from simulator.checks import OUT_OF_BUDGET, Checks
from simulator.faults import DiskFate, Heal, Trouble
from simulator.fleet import Event, Fleet, Machine, simulate
from simulator.loop import Livelock
from simulator.network import Noise
from simulator.orders import check_orders, draw_orders, give, pause, repeat_orders, resume
from simulator.plans import HOUR_S, Setting
from simulator.stand_ins import Loss
from simulator.summary import summary
from skerry.fleet.cells import KEEPERS, majority
from skerry.formats.orders import Extend
from skerry.planning.forecast import forecast

LONGEST_FAULT_S = 24 * HOUR_S
SETTLING_S = 6 * 24 * HOUR_S  # retries back off in proportion to the outage, so healing can take days to be noticed
BURSTS_S = 0, 0, 0.005, 0.03, 0.15
DISK_FATES: list[DiskFate] = ["intact", "intact", "intact", "empty", "empty", "old", "old", "corrupt", "torn"]
TRIGGERS = (
    "caught_up",
    "frozen",
    "holding",
    "stored",
    "decided",
    "acknowledged_by",
    "saved",
    "manifest",
    "finished",
)
LATER_TRIGGERS = "averaged", "turn", "aligned", "sealing", "proposing", "sealed"


@dataclass(frozen=True)
class Outcome:
    seed: int
    setting: Setting
    ending: str
    broken: Broken | None
    faults: Counter[str]
    cut_short: str | None  # why aligning was
    fingerprint: str  # of the whole history
    summary: tuple[str, ...]

    @staticmethod
    def of(seed: int, setting: Setting, fleet: Fleet, ending: str, broken: Broken | None) -> "Outcome":
        faults = Counter(event.name.removeprefix("FAULT ") for event in fleet.history if "FAULT" in event.name)
        cut_short = fleet.finals[0].manifest.cut_short if fleet.finals else None
        fingerprint = blake3(repr(fleet.history).encode()).hexdigest(length=8)
        return Outcome(seed, setting, ending, broken, faults, cut_short, fingerprint, tuple(summary(fleet)))


def draw_setting(random: Random, *, small: bool = False) -> Setting:
    """With `small`, nine models in ten have 200,000 parameters. Upkeep then takes a far larger share of the budget."""
    size = random.random()
    if size < 0.5:
        sites = cell_size = random.randint(4, 7)
    elif size < 0.8:
        sites, cell_size = random.randint(8, 13), random.choice([4, 4, 5, 6, 8])
    elif size < 0.95:  # three cells, which may lose one
        sites, cell_size = random.randint(12, 15), 4
    elif size < 0.99:
        sites, cell_size = random.randint(14, 24), random.choice([5, 7, 8, 16])
    else:
        sites, cell_size = round(25 * 4 ** random.random()), random.choice([5, 8, 10])
    lossless = random.random() < 0.25
    return Setting(
        sites=sites,
        cell_size=cell_size,
        parameters=200_000 if random.random() >= 0.1 and small else 1_000_000,
        budget_models=12 if lossless else 5,
        precision="lossless" if lossless else random.choice([None, None, 4.0, 8.0]),
        rate_bytes_s=random.choice([62_500, 125_000]),
        round_trip_s=random.choice([0.05, 0.6, 1.2]),
        packet_overhead_bytes=random.choice([0, 60]),
        duration_s=2 * HOUR_S if lossless else HOUR_S,  # or its commit would leave no time for aligning
        linger_s=2 * SETTLING_S,
        steps=64,
        passes=random.choice([0, 16, 16, 24]),
    )


def draw_loss(random: Random) -> Loss:
    """In one run of five, models are worse than the average from some pass on."""
    turning = random.choice([0, 8, 16, 32]) if random.random() < 0.2 else math.inf
    return lambda passes: 1 / (1 + passes) if passes < turning else 2


class Storm:
    """Draws faults. Most fall in the merge, many at the very moment of an event or a write."""

    def __init__(self, fleet: Fleet, random: Random) -> None:
        self.trouble = Trouble(fleet)
        self._fleet, self._random = fleet, random
        expected = forecast(fleet.plan)
        self._window_s, self._align_s = expected.commit_window_s, expected.window_s - expected.commit_window_s
        self._unhealed = 0
        self._gone: set[int] = set()
        self._over, self._steering = False, random
        kinds: dict[Callable[[int], Heal], int] = {
            self._crash: 8,
            self._crash_at_an_operation: 6,
            self._crash_again_and_again: 1,
            self._die: 3,
            self._lose_holders: 1,
            self._lose_cell: 2,
            self._delay_trainers: 2,
            self._restart_everyone: 2,
            self._clone: 2,
            self.trouble.pause: 2,
            self.trouble.fill_disk: 2,
            self._rot: 1,
            self._partition: 4,
            self._flap: 2,
            self._cut_one_way: 3,
            self._noise: 3,
            self._slow_down: 2,
            self._slow_processors: 1,
            self._stutter: 2,
            self._shift_clock: 3,
            self._break_trainer: 1,
            self.trouble.gossip_greedily: 1,
        }
        enabled = random.sample(list(kinds), random.choice([2, 4, len(kinds)]))  # a few kinds at a time go deeper
        count = random.choice([0, 1, 2, 2, 3, 3, 4, 5, 6, 8]) + len(fleet.machines) // 10
        for kind in random.choices(enabled, [kinds[kind] for kind in enabled], k=count):
            self._schedule(kind)

    def run(self) -> None:
        """Let the faults strike and pass."""
        self._fleet.run_for(self._fleet.cutoff_s + self._align_s + 4 * self._window_s)
        if (align := self._fleet.plan.align) and not self._fleet.events("sealed"):
            self._fleet.run_until(lambda: self._fleet.events("sealing"), align.duration_s)
            self._fleet.run_for(4 * self._window_s)
        self._over = True
        while self._unhealed:
            self._fleet.run_for(self._window_s)
        repeat_orders(self._fleet)

    def steer(self, random: Random) -> None:
        """Pauses and extensions come like faults, each to a few sites. Some are forged, and some are given twice."""
        self._steering = random
        for kind in random.choices([self._pause, self._extend], k=random.randint(1, 4)):
            self._schedule(kind)

    def _pause(self, site: int) -> Heal:
        if self._fleet.terms.is_paused:
            return lambda: None
        self._fleet.record(self._fleet.machines[site], "FAULT order to pause")
        paused = pause(self._fleet, self._told())
        return lambda: resume(self._fleet, self._told(), paused)

    def _extend(self, site: int) -> Heal:
        fleet, random = self._fleet, self._steering
        budget_bytes = round(random.choice([0, 1.02, 1.1]) * fleet.plan.site(site).budget_bytes)
        deed = Extend(random.choice([0, 1]) * random.uniform(0, self._align_s), budget_bytes)
        fleet.record(fleet.machines[site], "FAULT order to extend", deed=deed)
        for told in self._told():
            give(fleet, told, deed)
            give(fleet, told, Extend(HOUR_S, 2 * budget_bytes), forged=True)
        return lambda: give(fleet, site, deed)

    def _told(self) -> list[int]:
        sites = [machine.site for machine in self._fleet.running()] or [0]
        return self._steering.sample(sites, min(len(sites), self._steering.randint(1, 3)))

    def check_cost(self) -> None:
        """Of the faults, once the fleet has finished."""

    def _schedule(self, kind: Callable[[int], Heal]) -> None:
        fleet, random = self._fleet, self._random
        site = random.randrange(len(fleet.machines))
        strike = partial(self._strike, partial(kind, site))
        choice = random.random()
        if choice < 0.15:
            fleet.timeline.at(random.choice([random.uniform(0, 5), random.uniform(0, fleet.cutoff_s)]), strike)
        elif choice < 0.25 and self._align_s:
            self._after("averaged", random.uniform(0, self._align_s), strike)
        elif choice < 0.35 and self._align_s:
            self._after("sealing", random.uniform(0, 2) * fleet.plan.align.seal_s if fleet.plan.align else 0, strike)
        elif choice < 0.6:
            fleet.timeline.at(fleet.cutoff_s + random.uniform(-0.3, 1.5) * self._window_s, strike)
        else:
            name = random.choice(LATER_TRIGGERS if self._align_s and random.random() < 0.5 else TRIGGERS)
            delay_s = random.choice([0, 0, random.uniform(0, 2)])
            if name == "proposing":  # at whichever site that is
                return self._after(name, 2 * delay_s, lambda: self._strike(partial(kind, fleet.events(name)[0].site)))
            self._after(name, delay_s, strike, random.choice([site, *fleet.topology.keepers(site)[:2]]))

    def _after(self, name: str, delay_s: float, strike: Callable[[], None], witness: int | None = None) -> None:
        """Counted from the next such event at the witness, or at any site."""

        def watch(machine: Machine, event: Event) -> None:
            if event.name == name and witness in (None, machine.site):
                self._fleet.watchers.remove(watch)
                self._fleet.timeline.after(delay_s, strike)

        self._fleet.watchers.append(watch)

    def _strike(self, fault: Callable[[], Heal], lasts_s: float | None = None) -> None:
        if self._over:
            return
        history = self._fleet.history
        known = len(history)
        heal = fault()
        self._heal_after(lasts_s or self._duration_s(), heal, history[known : known + 1])

    def _heal_after(self, delay_s: float, heal: Heal, notes: list[Event]) -> None:
        self._unhealed += 1
        self._fleet.timeline.after(delay_s, self._heal, heal, notes)

    def _heal(self, heal: Heal, notes: list[Event]) -> None:
        self._unhealed -= 1
        for note in notes:
            self._fleet.history.append(Event(self._fleet.now_s, note.site, note.name.replace("FAULT", "END OF"), {}))
        heal()
        for site in self._gone:
            self._fleet.crash(self._fleet.machines[site])

    def _duration_s(self) -> float:
        if self._random.random() < 0.08:
            return self._random.choice([HOUR_S, LONGEST_FAULT_S])
        return math.exp(self._random.uniform(math.log(0.1), math.log(4 * self._window_s)))

    def _crash(self, site: int) -> Heal:
        return self.trouble.crash(site, power_loss=self._random.random() < 0.5, disk=self._random.choice(DISK_FATES))

    def _crash_at_an_operation(self, site: int) -> Heal:
        count = int(math.exp(self._random.uniform(0, 6))) - 1
        self.trouble.at_operation(site, count, partial(self._strike, partial(self._crash, site)))
        return lambda: None

    def _crash_again_and_again(self, site: int) -> Heal:
        delay_s = 0.0
        for _ in range(self._random.randint(2, 8)):
            down_s = self._random.uniform(0.1, 5)
            self._fleet.timeline.after(delay_s, self._strike, partial(self._crash, site), down_s)
            delay_s += down_s + self._random.uniform(0, self._window_s / 4)
        return lambda: None

    def _die(self, site: int) -> Heal:
        """For good. Each cell keeps a majority, and one more for a member that must catch up."""
        members = self._fleet.topology.members(site)
        if len(set(members) - self._gone - {site}) >= max(majority(len(members)) + 1, KEEPERS):
            self._gone.add(site)
            self.trouble.crash(site, power_loss=self._random.random() < 0.5)
        return lambda: None

    def _lose_cell(self, site: int) -> Heal:
        """For good, as soon as most members of every other cell have the average. A majority of cells is left."""
        fleet, members = self._fleet, self._fleet.topology.members(site)
        others = [cell for cell in fleet.plan.cells if cell != members and not self._gone.issuperset(cell)]
        averaged = {event.site for event in fleet.events("averaged")} - self._gone
        if len(others) < majority(len(fleet.plan.cells)):
            return lambda: None
        if any(len(averaged.intersection(cell)) < majority(len(cell)) for cell in others):
            self._after("averaged", 0, partial(self._strike, partial(self._lose_cell, site)))
            return lambda: None
        self._gone.update(members)
        for member in members:
            self.trouble.crash(member, power_loss=True)
        return lambda: None

    def _delay_trainers(self, site: int) -> Heal:
        """A restart of everyone or of one cell, after which trainers take long to load their data."""
        for machine in self._fleet.machines:
            machine.trainer_start_s = self._random.uniform(1, 8) * self._fleet.plan.link.patience_s
        return self._restart_everyone(site)

    def _lose_holders(self, site: int) -> Heal:
        """Three or all four of them. Those that the cell cannot spare live on, but lose every piece.

        Half of the time three lose their checkpoints too, so that the fourth has all there is.
        """
        holders = [site, *self._fleet.topology.keepers(site)[:KEEPERS]]
        victims = self._random.sample(holders, self._random.choice([3, 4]))
        leaves_one = len(victims) == KEEPERS and self._fleet.random.random() < 0.5
        for holder in victims:
            self._die(holder)
            self.trouble.rot_pieces(holder, 1, checkpoint=leaves_one)
        return lambda: None

    def _restart_everyone(self, site: int) -> Heal:
        sites = self._random.choice([range(len(self._fleet.machines)), self._fleet.topology.members(site)])
        power_loss, unlucky = self._random.random() < 0.5, self._random.choice(DISK_FATES)
        starts = [self.trouble.crash(s, power_loss=power_loss, disk=unlucky if s == site else "intact") for s in sites]

        def heal() -> None:
            for start in starts:
                self._heal_after(self._random.uniform(0, 30), start, [])

        return heal

    def _clone(self, site: int) -> Heal:
        return self.trouble.clone(site, self._random.choice(["intact", "old", "empty"]))

    def _rot(self, site: int) -> Heal:
        return self.trouble.rot_pieces(site, self._random.choice([0.05, 0.5, 1]))

    def _some_sites(self, site: int, most_share: float) -> list[int]:
        pool = self._random.choice([range(len(self._fleet.machines)), self._fleet.topology.members(site)])
        return [site, *self._random.sample(pool, self._random.randint(0, int(most_share * len(pool))))]

    def _partition(self, site: int) -> Heal:
        if self._random.random() < 0.15:
            return self.trouble.isolate([site, *self._fleet.topology.keepers(site)[:KEEPERS]])
        return self.trouble.isolate(self._some_sites(site, 0.5))

    def _flap(self, site: int) -> Heal:
        sites, period_s = self._some_sites(site, 0.3), self._random.uniform(1, 3 * self._fleet.plan.link.patience_s)
        for turn in range(self._random.randint(2, 12)):
            down_s = self._random.uniform(0.2, 0.8) * period_s
            self._fleet.timeline.after(turn * period_s, self._strike, partial(self.trouble.isolate, sites), down_s)
        return lambda: None

    def _cut_one_way(self, site: int) -> Heal:
        others = self._random.choice([self._some_sites(site, 1), range(len(self._fleet.machines))])
        outgoing, firewall = self._random.random() < 0.5, self._random.random() < 0.3
        return self.trouble.cut_one_way(site, others, outgoing=outgoing, firewall=firewall)

    def _noise(self, _: int) -> Heal:
        """Never for long: it strikes every message, so days of it would only measure how fast a budget burns."""
        lost, late, repeated = (self._random.choice([0, 0.002, 0.02]) for _ in range(3))
        noise = Noise(lost, late, repeated, latest_s=self._random.choice([0.5, 4]) * self._fleet.plan.link.patience_s)
        self._strike(partial(self.trouble.add_noise, noise), self._random.uniform(0.1, 2) * self._window_s)
        return lambda: None

    def _slow_down(self, site: int) -> Heal:
        return self.trouble.slow_down(site, self._random.choice([0.03, 0.25]))

    def _slow_processors(self, site: int) -> Heal:
        return self.trouble.slow_processors(self._some_sites(site, 1), self._random.choice([0.003, 0.03]))

    def _stutter(self, site: int) -> Heal:
        """Sites run in short spells, so all that was sent to them meanwhile is delivered in a burst."""
        period_s = self._random.uniform(0.1, 1) * self._fleet.plan.link.patience_s
        for each in set(self._some_sites(site, 1)):
            phase_s = self._random.uniform(0, period_s)
            for turn in range(self._random.randint(4, 16)):
                pause = partial(self.trouble.pause, each)
                self._fleet.timeline.after(phase_s + turn * period_s, self._strike, pause, 0.9 * period_s)
        return lambda: None

    def _shift_clock(self, site: int) -> Heal:
        """At any time, the wrong clocks are a minority of every majority of the cell."""
        members = self._fleet.topology.members(site)
        wrong = sum(self._fleet.machines[member].clock_error_s != 0 for member in members)
        if wrong + 1 > (majority(len(members)) - 1) // 2:
            return lambda: None
        return self.trouble.shift_clock(site, self._random.choice([-1, 1]) * self._random.choice([60, 5 * HOUR_S]))

    def _break_trainer(self, site: int) -> Heal:
        self.trouble.break_trainer(site)
        return self.trouble.crash(site)


def run_seed(
    seed: int, *, small: bool = False, finish: bool = False, steer: bool = False
) -> tuple[Outcome, list[Event]]:
    return unexcused(*run_once(seed, small, finish=finish, steer=steer))


def unexcused(outcome: Outcome, history: list[Event]) -> tuple[Outcome, list[Event]]:
    """No number of restarts excuses a run that ends out of budget."""
    if outcome.ending == OUT_OF_BUDGET:
        outcome = replace(outcome, ending="broken", broken=Broken(f"progress: {OUT_OF_BUDGET}"))
    return outcome, history


def run_once(
    seed: int, small: bool, spare_models: float = 0, *, finish: bool = False, steer: bool = False
) -> tuple[Outcome, list[Event]]:
    random = Random(seed)
    setting = replace(draw_setting(random, small=small), spare_models=spare_models)
    with simulate(setting.plan(), seed) as fleet:
        fleet.timeline.burst_s = Random(f"bursts {seed}").choice(BURSTS_S)
        fleet.loss = draw_loss(Random(f"losses {seed}"))
        if finish:
            draw_orders(fleet, Random(f"orders {seed}"))
        checks, storm = Checks(fleet), Storm(fleet, random)
        if steer:
            storm.steer(Random(f"steering {seed}"))
        return judge(seed, setting, fleet, checks, storm)


def judge(
    seed: int, setting: Setting, fleet: Fleet, checks: Checks, storm: Storm, *more: Callable[[Fleet], None]
) -> tuple[Outcome, list[Event]]:
    broken, ending = None, "broken"
    try:
        storm.run()
        fleet.finish(SETTLING_S)
        fleet.run_for(HOUR_S)
        checks.safety(storm.trouble.harmed)
        for check in more:
            check(fleet)
        verdict = checks.progress()
        if verdict == "finished":
            checks.survivors_are_saved(SETTLING_S)
            checks.safety(storm.trouble.harmed)
            checks.seal.came_in_time()
            storm.check_cost()
            check_orders(fleet)
        ending = verdict
    except Broken as error:
        broken = error.with_traceback(None)
    except Livelock as error:
        broken = Broken(f"progress: {error}")
    return Outcome.of(seed, setting, fleet, ending, broken), fleet.history
