"""The faults file, and the injections that it comes to for one plan: which site suffers what, and when."""

import re
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Annotated, Literal, Self

from pydantic import BeforeValidator, Field, model_validator

from skerry.errors import BadInput
from skerry.fleet import units
from skerry.fleet.schema import Table, from_text, read_toml, site_index, suggest
from skerry.fleet.units import Span
from skerry.formats.plan import Plan
from skerry.planning.forecast import forecast

TIMES = ("start", "cutoff")
EVENTS = (
    *("started", "caught_up", "checkpoint", "trained", "frozen", "holding", "stored", "decided", "acknowledged_by"),
    *("saved", "excluded", "manifest", "averaged", "aligning", "turn", "aligned", "sealing", "sealed", "finished"),
    *("visit_followed", "visit_sent", "visit_stepped"),
)
_OWN_KEYS = {
    "disk": "kill",
    "silent": "kill",
    "speed": "slow",
    "offset": "clock_offset",
    "one_way": "cut_off",
    "sides": "partition",
}

Sides = tuple[frozenset[int], ...]  # of a partition


@dataclass(frozen=True)
class Moment:
    anchor: str  # one of TIMES or EVENTS
    delay: Span  # like every span here, in seconds or in T


def _split_sign(text: str) -> tuple[int, str]:
    text = text.strip().replace("\N{MINUS SIGN}", "-")
    return -1 if text.startswith("-") else 1, text.lstrip("+- ")


def _parse_offset(text: str) -> float:
    sign, amount = _split_sign(text)
    return sign * units.parse_duration(amount)


def _parse_span(text: str, sign: int = 1) -> Span:
    if text.strip().upper().endswith("T"):
        number, unit = units.split_amount(text, '"2T" or "40 s"')
        if unit.upper() == "T":
            return Span(multiple=sign * number)
    return Span(seconds=sign * units.parse_duration(text))


def _parse_moment(text: str) -> Moment:
    found = re.fullmatch(r"\s*([a-zA-Z_]+)\s*([-+\N{MINUS SIGN}].*)?", text)
    if not found:
        raise ValueError(f'"{text}" is not a moment; write it like "cutoff+0.5T", "start+40s" or "saved"')
    anchor = found[1].lower()
    if anchor not in TIMES + EVENTS:
        raise ValueError(f'there is no moment called "{found[1]}"; {suggest(anchor, TIMES + EVENTS)}')
    if not found[2]:
        return Moment(anchor, Span())
    sign, amount = _split_sign(found[2])
    if sign < 0 and anchor in EVENTS:
        raise ValueError(f'"{text}" is before an event, which cannot be foreseen; count from start or cutoff')
    return Moment(anchor, _parse_span(amount, sign))


def _parse_sites(value: object) -> float | tuple[int | str, ...]:
    if isinstance(value, str):
        return units.parse_share(value)
    if isinstance(value, list) and _is_list_of_sites(value):
        return tuple(value)
    raise ValueError(f'{value!r} is neither a share, such as "5%", nor a list of indexes or names, such as [0, 3]')


def _parse_sides(value: object) -> tuple[tuple[int | str, ...], ...]:
    if isinstance(value, list) and len(value) > 1 and all(map(_is_list_of_sites, value)):
        return tuple(map(tuple, value))
    raise ValueError(f"{value!r} is not two or more lists of indexes or names, such as [[0, 1], [2, 3]]")


def _is_list_of_sites(value: object) -> bool:
    return isinstance(value, list) and bool(value) and all(type(item) in (int, str) for item in value)


_word = from_text(lambda text: re.sub(r"[- ]", "_", text.strip().lower()))


class Fault(Table):
    kind: Annotated[Literal["kill", "pause", "cut_off", "partition", "slow", "full_disk", "clock_offset"], _word]
    sites: Annotated[float | tuple[int | str, ...], BeforeValidator(_parse_sites)] | None = None
    region: str | None = None
    sides: Annotated[tuple[tuple[int | str, ...], ...], BeforeValidator(_parse_sides)] = ()
    at: Annotated[Moment, from_text(_parse_moment)]
    spread: Annotated[Span, from_text(_parse_span)] = Span()  # each site is hit up to this much later
    lasts: Annotated[Span, from_text(_parse_span)] | None = None
    every: Annotated[Span, from_text(_parse_span)] | None = None  # the mean time from its end until it recurs
    disk: Annotated[Literal["intact", "empty", "old"], _word] = "intact"
    silent: bool = False  # peers get no reset, as after a power cut
    one_way: bool = False  # only what the site sends is lost
    speed: Annotated[float, Field(gt=0), from_text(units.parse_share)] = 0.25
    offset: Annotated[float, from_text(_parse_offset)] = 3 * 3600.0

    @model_validator(mode="after")
    def _check(self) -> Self:
        names_sites = self.sites is not None or self.region is not None
        if not names_sites and not self.sides:
            example = "sides = [[0, 1], [2, 3]]" if self.kind == "partition" else "sites = [0, 3]"
            raise ValueError(f'it strikes nobody; add sites = "5%", {example} or region = "north"')
        if self.region is not None and isinstance(self.sites, tuple):
            raise ValueError("it has both a list of sites and a region; keep one")
        for key, kind in _OWN_KEYS.items():
            if key in self.model_fields_set and self.kind != kind:
                raise ValueError(f'{key} goes only with kind = "{kind}"; remove it')
        if self.sides and names_sites:
            raise ValueError("it has sides, and also sites or a region; keep one")
        if self.kind == "partition" and "spread" in self.model_fields_set:
            raise ValueError("a partition begins for all of its sites at once; remove spread")
        if self.every and not self.lasts:
            raise ValueError('a fault that recurs must end each time; add lasts = "5min"')
        if self.every and self.kind == "partition":
            raise ValueError('a partition cannot recur; remove every, or use kind = "cut_off"')
        return self


class _FaultsFile(Table):
    fault: list[Fault] = Field(default_factory=list)


@dataclass(frozen=True, eq=False)
class Injection:
    """One fault at one site."""

    fault: Fault
    site: int
    event: str | None  # the site's first event of this name starts the delay; None counts from the run's start
    delay_s: float
    lasts_s: float | None
    sides: Sides = ()  # a partition waits for the first such event at any site
    gap_s: float | None = None  # of `every`
    seed: int = 0  # of those gaps

    def next(self) -> "Injection | None":
        """Its `delay_s` counts from the end of this one."""
        if self.gap_s is None:
            return None
        random = Random(self.seed)
        return replace(self, event=None, delay_s=random.expovariate(1 / self.gap_s), seed=random.getrandbits(64))


@dataclass(frozen=True)
class Faults:
    place: str = ""
    faults: tuple[Fault, ...] = ()
    speedup: float = 1.0  # shortens the times that are given in seconds

    @classmethod
    def read(cls, path: Path) -> Self:
        return cls(str(path), tuple(read_toml(path, _FaultsFile).fault))

    def injections(self, plan: Plan) -> list[Injection]:
        """The same for the same seed."""
        random, speedup = Random(f"faults {plan.seed}"), self.speedup
        model_s = forecast(plan).model_time_s
        injections: list[Injection] = []
        for number, fault in enumerate(self.faults, 1):
            taken = {injection.site for injection in injections if not injection.sides}
            event = fault.at.anchor if fault.at.anchor in EVENTS else None
            anchor_s = plan.cutoff_s if fault.at.anchor == "cutoff" else 0
            first_s = anchor_s + fault.at.delay.to_seconds(model_s, speedup)
            lasts_s = fault.lasts.to_seconds(model_s, speedup) if fault.lasts else None
            place = f"{self.place}: fault.#{number}"
            if fault.kind == "partition":
                sides = _sides(fault, plan, random, place)
                injections += [
                    Injection(fault, site, event, first_s, lasts_s, sides) for side in sides for site in side
                ]
                continue
            gap_s = fault.every.to_seconds(model_s, speedup) if fault.every else None
            if gap_s is not None and gap_s <= 0:
                raise BadInput(f"{place}.every: with no gap the fault never ends; remove every and lasts")
            for site in _affected_sites(fault, plan, taken, random, place):
                delay_s = first_s + random.random() * fault.spread.to_seconds(model_s, speedup)
                delay_s += random.expovariate(1 / gap_s) if gap_s else 0
                seed = random.getrandbits(64) if gap_s else 0
                injections.append(Injection(fault, site, event, delay_s, lasts_s, gap_s=gap_s, seed=seed))
        return injections


def _sides(fault: Fault, plan: Plan, random: Random, place: str) -> Sides:
    """Without `sides`, the fault's sites are one side, and all others the second."""
    if not fault.sides:
        side = frozenset(_affected_sites(fault, plan, set(), random, place))
        if len(side) == len(plan.sites):
            raise BadInput(f"{place}: all sites are on one side; leave some for the other")
        return side, frozenset(range(len(plan.everyone))) - side
    sides = tuple(frozenset(_index_of(site, plan, f"{place}.sides") for site in side) for side in fault.sides)
    for site, count in Counter(site for side in sides for site in side).items():
        if count > 1:
            raise BadInput(f"{place}.sides: {plan.site(site).name} is on {count} sides; keep it on one")
    return sides


def _affected_sites(fault: Fault, plan: Plan, taken: set[int], random: Random, place: str) -> list[int]:
    if isinstance(fault.sites, tuple):
        return sorted({_index_of(site, plan, f"{place}.sites") for site in fault.sites})
    pool = [index for index, site in enumerate(plan.sites) if fault.region in (None, site.region)]
    if not pool:
        regions = sorted({site.region for site in plan.sites} - {""})
        advice = suggest(fault.region or "", regions) if regions else "give sites.csv a region column"
        raise BadInput(f'{place}.region: no site is in "{fault.region}"; {advice}')
    if fault.sites is None:
        return pool
    random.shuffle(pool)
    pool.sort(key=taken.__contains__)  # so that two faults of 5% hit 10% of the fleet
    return sorted(pool[: max(fault.sites > 0, round(fault.sites * len(pool)))])


def _index_of(site: int | str, plan: Plan, place: str) -> int:
    names = [entry.name for entry in plan.everyone]
    if isinstance(site, str):
        return site_index(site, names, place)
    if not 0 <= site < len(names):
        raise BadInput(f"{place}: there is no site {site}; indexes run from 0 to {len(names) - 1}")
    return site
