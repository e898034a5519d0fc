"""One fault that heals, at any moment of the passes or the seal. The run must ship nearly what its calm twin does."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache
from random import Random

from simulator.broken import require
from simulator.checks import Checks
from simulator.faults import Heal, Trouble, each
from simulator.fleet import Event, Fleet, simulate
from simulator.orders import give_order
from simulator.plans import HOUR_S, Setting, with_seating
from simulator.scenario import SETTLING_S, Outcome, Storm, judge, unexcused
from simulator.stand_ins import weight_of

TWIN_SHARE = 0.9  # of its passes, or of those that had been made when an order came
LASTS_S = 20, 150, 400, 1200
ORDERED_SHARE = 0.3
PARTS = 3
HELD_S, MISSED_PASSES = 400, 3  # every plan here can wait that long for a heavy site, once it has missed so many


FAULTS: dict[str, Callable[[Trouble, Sequence[int]], Heal]] = {
    "split": Trouble.isolate,
    "offline": lambda trouble, sites: each(trouble.go_offline, sites),
    "pause": lambda trouble, sites: each(trouble.pause, sites),
    "power": lambda trouble, sites: each(lambda site: trouble.crash(site, power_loss=True), sites),
    "full disks": lambda trouble, sites: each(trouble.fill_disk, sites),
    "trainers fail": lambda trouble, sites: trouble.upset_trainers(sites, "fails"),
    "trainers hang": lambda trouble, sites: trouble.upset_trainers(sites, "hangs"),
    "bad batches": lambda trouble, sites: trouble.upset_trainers(sites, "bad batches"),
}


def draw_setting(random: Random, *, whole: bool) -> Setting:
    """With bytes and time to spare, so that a fault need cost nothing else."""
    cells, size = random.choice([(2, 4), (2, 6), (3, 4), (3, 5), (4, 4), (5, 4) if whole else (1, 6)])
    setting = Setting(cells * size, size, duration_s=6 * HOUR_S, linger_s=2 * SETTLING_S, steps=4, spare_models=3)
    setting = replace(setting, round_trip_s=random.choice([0.05, 0.6, 1.2]), coarse=True)
    return replace(setting, turns="whole", passes=8) if whole else replace(setting, passes=24)


class HealingFault(Storm):
    def __init__(self, fleet: Fleet, random: Random, at_s: float, twin_passes: int, turnout: list[float]) -> None:
        super().__init__(fleet, random)
        self._passes, everyone = twin_passes, range(len(fleet.machines))
        cell, name, lasts_s = random.choice(fleet.plan.cells), random.choice(list(FAULTS)), random.choice(LASTS_S)
        across = list(map(random.choice, fleet.plan.cells))
        halves = everyone[: len(everyone) // 2], random.sample(everyone, len(everyone) // 2)
        sites = random.choice([cell[:1], cell[: len(cell) // 2], cell, across, *halves, everyone, everyone])
        fleet.timeline.at(at_s, self._strike, lambda: FAULTS[name](self.trouble, sites), lasts_s)
        if random.random() < ORDERED_SHARE:
            fleet.timeline.at(at_s + random.uniform(-0.1, 1.1) * lasts_s, self._order, random.choice(everyone))
        self._until_s, self._turnout = at_s + 1.1 * lasts_s, turnout * (lasts_s <= HELD_S)

    def run(self) -> None:
        self._fleet.run_for(self._until_s)

    def check_cost(self) -> None:
        passes, cut_short = shipped_passes(self._fleet), self._fleet.finals[0].manifest.cut_short
        require(passes >= TWIN_SHARE * self._passes - 1, f"healing: {passes} passes for {self._passes}; {cut_short}")
        for site, twins in enumerate(self._turnout):
            is_heavy = weight_of(site) > self._fleet.plan.may_miss * sum(map(weight_of, range(len(self._turnout))))
            own, least = self._fleet.annals.passes_of(site), is_heavy * TWIN_SHARE * twins - MISSED_PASSES
            require(own >= least, f"healing: site {site} was in {own:.3g} passes for {twins:.3g}")

    def _order(self, site: int) -> None:
        self._passes = min(self._passes, self._fleet.annals.most_passes)
        self._turnout = []
        give_order(self._fleet, site, self._fleet.cutoff_s, quick=True)

    def _schedule(self, kind: Callable[[int], Heal]) -> None:
        """No other fault strikes."""


def shipped_passes(fleet: Fleet) -> int:
    return sum(correction.best_pass for correction in fleet.finals[0].manifest.corrections)


@cache
def _twin(setting: Setting) -> tuple[float, float, int, list[float]]:
    """When its passes began, when it was sealed, how many it shipped, and how many each site was in."""
    with simulate(setting.plan(), 0, parts=PARTS) as twin:
        twin.network.whole_gossip = True
        require(twin.run_until(lambda: twin.finals, SETTLING_S), "progress: the twin has no final model")
        turnout = [twin.annals.passes_of(site) for site in range(setting.sites)]
        return twin.events("averaged")[-1].time_s, twin.events("sealed")[0].time_s, shipped_passes(twin), turnout


def run_seed(seed: int, *, whole: bool = False) -> tuple[Outcome, list[Event]]:
    random = Random(f"healing {seed}")
    setting = draw_setting(random, whole=whole)
    setting = with_seating(setting, seed)
    began_s, sealed_s, passes, turnout = _twin(setting)
    with simulate(setting.plan(), seed, parts=PARTS) as fleet:
        fleet.network.whole_gossip = True
        checks, storm = Checks(fleet), HealingFault(fleet, random, random.uniform(began_s, sealed_s), passes, turnout)
        return unexcused(*judge(seed, setting, fleet, checks, storm))
