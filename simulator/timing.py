"""How long the merge takes and what it costs, with real byte counts and no arithmetic."""

import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from simulator.faults import Trouble
from simulator.fleet import Event, Fleet, Machine, simulate
from simulator.milestones import milestones
from simulator.plans import Setting
from simulator.stand_ins import SizeOnlyCodec
from skerry.budget.meter import MERGE_PURPOSES, Purpose
from skerry.fleet.units import format_duration
from skerry.planning.forecast import forecast

SLOW_SPEED = 0.25
TELL_EVERY_S = 60


@dataclass(frozen=True)
class Timing:
    """Times are in T from the cutoff, and bytes in models. Only sites that were neither killed nor slowed count."""

    bits: float | None
    cutoff_h: float
    model_time_s: float
    floor_T: float
    forecast_T: float
    window_T: float
    restarted_window_T: float | None  # until the sites that were killed and came back have finished too
    slow_window_T: float | None  # until the slowed sites have finished too
    unfinished: int
    contributors: int
    milestones: list[str]
    mean_models: dict[str, float]
    forecast_models: dict[str, float]
    most_models: float
    most_merge_models: float

    def __str__(self) -> str:
        lines = [
            f"{self.bits or 'lossless'} bits, T = {self.model_time_s:.0f} s, cutoff at {self.cutoff_h:.2f} h",
            f"window {self.window_T:.2f} T = {self.window_T / self.floor_T:.2f} x the floor of {self.floor_T:.2f} T"
            f" (forecast {self.forecast_T:.2f} T); {self.contributors} contributors, {self.unfinished} unfinished",
            *([f"the restarted sites finish at {self.restarted_window_T:.2f} T"] if self.restarted_window_T else []),
            *([f"the slow sites finish at {self.slow_window_T:.2f} T"] if self.slow_window_T else []),
            *self.milestones,
            *(
                f"{name:>9}: {amount:.3f} M a site (forecast {self.forecast_models.get(name, 0):.3f})"
                for name, amount in self.mean_models.items()
            ),
            f"the most that a site sent: {self.most_models:.2f} M in all, {self.most_merge_models:.2f} M for the merge",
        ]
        return "\n".join(lines)


def measure(
    setting: Setting,
    seed: int,
    killed_share: float = 0,
    slow_share: float = 0,
    tell: Callable[[str], None] = lambda _: None,
) -> tuple[Timing, list[Event]]:
    """Kills fall evenly over the floor's length. Half are power losses for good; the others restart within a T."""
    plan = setting.plan()
    expected = forecast(plan)
    with simulate(plan, seed, SizeOnlyCodec) as fleet:
        fleet.network.whole_gossip = True
        fleet.watchers.append(_progress(tell))
        trouble = Trouble(fleet)
        killed, slowed = round(killed_share * setting.sites), round(slow_share * setting.sites)
        victims = fleet.random.sample(fleet.machines, killed + slowed)
        for turn, machine in enumerate(victims[:killed]):
            at_s = plan.cutoff_s + fleet.random.uniform(0, expected.floor_s)
            fleet.timeline.at(at_s, partial(trouble.crash, machine.site, power_loss=turn % 2 == 0))
            if turn % 2:
                fleet.timeline.at(at_s + fleet.random.uniform(0.1, 1) * expected.model_time_s, fleet.start, machine)
        for machine in victims[killed:]:
            machine.link.speed = SLOW_SPEED
        fleet.run_for(plan.cutoff_s + expected.floor_s + (expected.model_time_s if killed else 0))
        fleet.finish(within_s=20 * expected.floor_s)
        if errors := fleet.timeline.unseen_errors():
            raise errors[0]
        return _timing(fleet, {machine.site for machine in victims[killed:]}), fleet.history


def _progress(tell: Callable[[str], None]) -> Callable[[Machine, Event], None]:
    """A large fleet takes an hour or more."""
    began_s, ticks = time.monotonic(), 0

    def look(_: Machine, event: Event) -> None:
        nonlocal ticks
        if ticks < (ticks := int((time.monotonic() - began_s) / TELL_EVERY_S)):
            tell(f"{event.time_s / 3600:.2f} h simulated in {format_duration(ticks * TELL_EVERY_S)}")

    return look


def _timing(fleet: Fleet, slowed: set[int]) -> Timing:
    plan, expected = fleet.plan, forecast(fleet.plan)
    model_s, model_bytes = expected.model_time_s, expected.model_bytes
    restarted = {machine.site for machine in fleet.running() if len(fleet.events("started", machine.site)) > 1}
    sites = [machine.site for machine in fleet.running() if machine.site not in slowed | restarted]

    def times(name: str, among: set[int]) -> list[tuple[float, str]]:
        firsts = {event.site: event.time_s for event in reversed(fleet.events(name)) if event.site in among}
        return [((time_s - plan.cutoff_s) / model_s, plan.sites[site].name) for site, time_s in firsts.items()]

    sent = [fleet.network.sent_bytes[site] for site in sites]
    total: Counter[Purpose] = sum(sent, Counter())
    return Timing(
        bits=plan.merge.bits,
        cutoff_h=plan.cutoff_s / 3600,
        model_time_s=model_s,
        floor_T=expected.floor_s / model_s,
        forecast_T=expected.window_s / model_s,
        window_T=max(times("finished", set(sites)), default=(float("inf"),))[0],
        restarted_window_T=max(times("finished", restarted), default=(None,))[0],
        slow_window_T=max(times("finished", slowed), default=(None,))[0],
        unfinished=sum(not machine.final for machine in fleet.running()),
        contributors=len(fleet.finals[0].manifest.contributors) if fleet.finals else 0,
        milestones=list(milestones(lambda name: times(name, set(sites)))),
        mean_models={purpose.name.lower(): total[purpose] / len(sites) / model_bytes for purpose in sorted(total)},
        forecast_models={name: amount / model_bytes for name, amount in expected.bytes_by_purpose.items()},
        most_models=max(counts.total() for counts in sent) / model_bytes,
        most_merge_models=max(sum(counts[purpose] for purpose in MERGE_PURPOSES) for counts in sent) / model_bytes,
    )
