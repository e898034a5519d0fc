"""A run's faults as a plain list, which stays the same test whatever becomes of the code that drew it."""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Literal

from msgspec import Struct

from simulator.faults import Heal, Trouble, each
from skerry.errors import BadInput
from skerry.formats.plan import Plan
from skerry.lab.rehearsal.faults import Faults, Injection


class Strike(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The kinds and their settings are those of a faults file."""

    kind: Literal["kill", "pause", "cut_off", "partition", "slow", "full_disk", "clock_offset"]
    sites: tuple[int, ...]
    at_s: float  # after the cutoff
    lasts_s: float | None = None
    is_wiped: bool = False
    silent: bool = False
    speed: float = 1.0
    offset_s: float = 0.0
    others: tuple[int, ...] = ()  # from which a partition cuts the sites off

    def begin(self, trouble: Trouble) -> Heal:
        match self.kind:
            case "kill":
                disk: Literal["empty", "intact"] = "empty" if self.is_wiped else "intact"
                if self.lasts_s is None:
                    return each(partial(_kill, trouble, self.silent), self.sites)
                return each(partial(trouble.crash, power_loss=self.silent, disk=disk), self.sites)
            case "partition":
                return trouble.isolate(self.sites, self.others)
            case "slow":
                return each(partial(trouble.slow_down, speed=self.speed), self.sites)
            case "clock_offset":
                return each(partial(trouble.shift_clock, error_s=self.offset_s), self.sites)
        plain = {"pause": trouble.pause, "cut_off": trouble.go_offline, "full_disk": trouble.fill_disk}
        return each(plain[self.kind], self.sites)


def drawn(faults: Faults, plan: Plan, until_s: float) -> list[Strike]:
    """Those that a rehearsal with this plan's seed would suffer, up to so long after the start."""
    strikes = (strike for each in faults.injections(plan) for strike in _strikes(each, plan, until_s))
    return sorted(strikes, key=lambda strike: strike.at_s)


def schedule(trouble: Trouble, strikes: Sequence[Strike]) -> None:
    timeline = trouble.fleet.timeline

    def begin(strike: Strike) -> None:
        heal = strike.begin(trouble)
        if strike.lasts_s is not None:
            timeline.after(strike.lasts_s, heal)

    for strike in strikes:
        timeline.at(trouble.fleet.plan.cutoff_s + strike.at_s, begin, strike)


def _kill(trouble: Trouble, silent: bool, site: int) -> Heal:
    trouble.fleet.machines[site].is_dead = True
    return trouble.crash(site, power_loss=silent)


def _strikes(first: Injection, plan: Plan, until_s: float) -> Iterator[Strike]:
    fault = first.fault
    if first.event or fault.one_way or fault.disk == "old":
        raise BadInput('the simulator takes no fault that waits for an event, is one_way, or has disk = "old"')
    speed, offset_s = fault.speed if fault.kind == "slow" else 1.0, fault.offset * (fault.kind == "clock_offset")
    others = tuple(sorted(site for side in first.sides if first.site not in side for site in side))
    injection: Injection | None = first
    at_s = 0.0
    while injection and (at_s := at_s + injection.delay_s) < until_s:
        when = round(at_s - plan.cutoff_s, 3), first.lasts_s
        yield Strike(fault.kind, (first.site,), *when, fault.disk == "empty", fault.silent, speed, offset_s, others)
        at_s, injection = at_s + (first.lasts_s or 0), injection.next()
