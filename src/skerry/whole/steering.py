"""How fast each visit goes, what its loss is, and what each member counts for.

Nobody can survey the fleet. So all that is known of it is in the `Steering`, which goes from cell to cell, and takes in
the `Reading` of each member of one cell at a time.
"""

import math
from collections.abc import Mapping
from statistics import median_low

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.whole import PaceSettings, WholeSettings
from skerry.whole.class_mix import NO_EVIDENCE, wants_adjustment
from skerry.whole.contradiction import Finding, Fit, left_out
from skerry.whole.harm import Harm
from skerry.whole.learning import Learning
from skerry.whole.losses import Loss as Loss
from skerry.whole.losses import Losses, each_bounded
from skerry.whole.pace import EARLY, Attempt, are_unlike, decay_for
from skerry.whole.steps import Pace

MOST_CLASSES, MOST_SITES, MOST_ROWS = 1 << 14, 1 << 16, 1 << 40
USUAL_MEMBERS = 32  # whose shares add up to about 1
SMALL_SITE = 0.25  # of the mean site's share
LEAST_EVENNESS = 0.6
MOST_LEANING = 0.1  # of a model on the plain loss, which won at 0.05 and lost 8 points at 0.25
MEMORY = 0.04  # the share of all visits over which losses are averaged
TRIAL, LAST_RETREAT = 0.25, 0.6  # of the progress: the latest that rows known by heart, and any harm, bring a retreat
NOTICED, GIVEN_UP = 0.08, 0.2  # of the progress: an attempt that has learned nothing for so long is reported, and ended
CLEAR_GAIN = 0.75  # the withheld loss over the average's
BY_HEART = 3.0  # the withheld loss over the trained one, at which few rows are replacing what a parent knew
LATE, FALLING = 0.8, 0.97  # a loss that ends below this share of what it was at that progress is still falling


class Reading(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a member says before a visit. Its losses are from its last visit."""

    rows: int
    evidence: tuple[float, ...] = ()  # of its `ClassMix`
    classes: dict[int, int] = {}  # the rows of each, if the metric counts all classes alike
    trained: Loss = Loss()  # of the view, on the rows that the gradient was taken on
    withheld: Loss = Loss()  # of the view, on the rows that steer
    average: Loss = Loss()  # of the average, on those same rows
    fit: Fit | None = None  # of the view
    leaning: float | None = None  # of the view, by its `ClassMix`
    visit: int = 0  # whose view that was, as its steering counted
    drawn: tuple[Loss, Loss] | None = None  # of the view and the average, on the same rows drawn by their `worths`
    returned: float = 0.0  # how far the mean loss was above the average's after an absence, until that is made up for
    floor: float | None = None  # the share of their floors that small matrices can bear, if it has measured that


class Steering(Struct, frozen=True, array_like=True):
    """The first four fields are for one visit, and the others are what all visits so far have shown."""

    pace: Pace = Pace(0.0)
    adjusts: bool = False  # the loss, for each site's mix of classes
    shares: dict[int, float] = {}  # by member. Any other has none
    is_falling: bool = False
    counted: bytes = b""  # a bit for each site that is in the next three
    rows: int = 0
    evidence: tuple[float, ...] = ()  # the mean by rows
    classes: tuple[int, ...] = ()
    gain: Losses = Losses()  # on withheld rows: of the views, and of the average
    overfit: Losses = Losses()  # of the views: on withheld rows, and on trained ones
    is_unlike: bool = False  # those two were apart from the start
    attempt: Attempt = Attempt()
    late_loss: float | None = None
    left_out: dict[int, Finding] = {}  # the members of this visit whose rows contradict the others'
    leaning: float = 0.0  # a fading mean of the cells' medians
    evenness: float = 1.0  # of each site's cell at its first visit, in the mean. The rate goes by it
    visits: int = 0  # with this one
    early: bytes = b""  # a bit for each site that `is_unlike` speaks for. Only those set the decay, if there are any
    worse: Harm = Harm()  # in this attempt: the views, against the average
    by_heart: Harm = Harm()  # withheld rows, against trained ones
    seen: bytes = b""  # each site's last visit, in two bytes, while a retreat may come
    away: int = 0  # the most visits that lay between two of any site's, less those that have followed since
    furthest: float = 0.0  # progress. Only the rate goes back with the schedule
    floor: float | None = None  # the highest that a cell's median member has measured
    learning: Learning = Learning()  # in this attempt
    is_idle: bool = False  # the passes have learned nothing, although they have had time to

    @property
    def sites(self) -> int:
        return int.from_bytes(self.counted).bit_count()

    @property
    def worths(self) -> tuple[float, ...]:
        """By class: a member draws each row with a chance in this proportion. Empty if all rows count alike."""
        return tuple(1 / (rows + 1) for rows in self.classes)

    @property
    def is_redrawn(self) -> bool:
        """Withheld rows have the sites' own mix, so their loss says nothing of a model that is trained for another."""
        return any(self.classes) and max(self.classes) > 2 * median_low(filter(None, self.classes))

    @property
    def loss(self) -> float | None:
        return self.gain.first / self.gain.rows if self.gain.rows else None

    @property
    def average_loss(self) -> float | None:
        return self.gain.second / self.gain.rows if self.gain.rows else None


def steer(
    settings: WholeSettings, last: Steering, readings: Mapping[int, Reading], progress: float, share: float
) -> Steering:
    """For a visit by these members, which begins at this `progress` and takes this `share` of all visits.

    A member that is left out has no share and no say.
    """
    scheduled, progress = progress, max(progress, last.furthest)
    readings = {member: each for member, each in sorted(readings.items()) if _is_sound(member, each)}
    found = left_out({member: each.fit for member, each in readings.items()}, progress)
    readings = {member: each for member, each in readings.items() if member not in found}
    kept, early = math.exp(-share / MEMORY), int.from_bytes(last.early, "little")
    if progress < EARLY:
        early |= sum(1 << member for member, each in readings.items() if each.withheld.rows)
    typical = {member: each for member, each in readings.items() if early >> member & 1 or not early}
    leanings = [min(1.0, max(-1.0, each.leaning)) for each in readings.values() if each.leaning is not None]
    floors = [each.floor for each in readings.values() if each.floor is not None and 0 < each.floor <= 1]
    now = replace(
        _surveyed(last, readings),
        visits=last.visits + 1,
        early=_bitmap(early),
        floor=max(last.floor or 0.0, median_low(floors)) if floors else last.floor,
        leaning=kept * last.leaning + (1 - kept) * median_low(leanings or [last.leaning]),
        gain=last.gain.plus(kept, each_bounded({at: (each.withheld, each.average) for at, each in readings.items()})),
        overfit=last.overfit.plus(kept, {member: (each.withheld, each.trained) for member, each in typical.items()}),
    )
    adjusts = bool(now.evidence) and not now.classes and wants_adjustment(np.array(now.evidence), now.rows)
    adjusts = adjusts and (last.adjusts or now.leaning > MOST_LEANING)
    is_unlike = are_unlike(now.overfit) if progress < EARLY else last.is_unlike
    shares = _shares(now, readings)
    now = _tried(settings.pace, _attended(now, [*readings, *found], progress), readings, shares, progress, kept)
    now = replace(now, furthest=progress, attempt=replace(now.attempt, start=min(now.attempt.start, scheduled)))
    fresh = (now.sites - last.sites) / max(1, now.sites)
    evenness = round(last.evenness + fresh * (_evenness(list(shares.values())) - last.evenness), 6)
    decay = evenness * decay_for(settings.pace, None if is_unlike else now.overfit)
    decay = settings.pace.balanced_decay if now.is_redrawn else decay
    pace = now.attempt.pace(settings.pace, decay, scheduled, share)
    late_loss = now.loss if progress < LATE else last.late_loss
    return replace(
        now,
        pace=pace._replace(rate=evenness * pace.rate, floor=now.floor or 1.0),
        evenness=evenness,
        is_unlike=is_unlike,
        adjusts=adjusts,
        shares={member: _tempered(each, progress) for member, each in shares.items()},
        is_falling=now.loss is not None and late_loss is not None and now.loss < FALLING * late_loss,
        late_loss=late_loss,
        left_out=found,
    )


def _tried(
    settings: PaceSettings,
    now: Steering,
    readings: Mapping[int, Reading],
    shares: Mapping[int, float],
    progress: float,
    kept: float,
) -> Steering:
    """An attempt fails if its loss is far above the average's on the same rows, or if it learns nothing at all.

    The first from a parent also fails if it soon knows its rows by heart, since a new class makes any model beat that.
    """
    attempt, worse, by_heart = replace(now.attempt, visits=now.attempt.visits + 1), Harm(), Harm()
    fresh = {member: each for member, each in readings.items() if now.visits - each.visit <= attempt.own_visits}
    if progress <= LAST_RETREAT:
        pairs = {member: _beside_the_average(each, now.is_redrawn) for member, each in fresh.items()}
        worse = now.worse.plus(pairs, shares, settings.harm)
    if settings.has_parent and not attempt.number and progress < TRIAL:
        pairs = {member: (each.withheld, each.trained) for member, each in fresh.items()}
        by_heart = now.by_heart.plus(pairs, shares, BY_HEART - 1)
    learning = now.learning.plus(kept, (each.fit for each in fresh.values() if each.fit))
    is_idle = learning.is_nothing and progress >= NOTICED if learning.is_known else now.is_idle
    has_gained = now.gain.first < CLEAR_GAIN * now.gain.second  # as by telling sites apart, which no `Fit` shows
    is_futile = (
        is_idle and learning.is_known and not has_gained and attempt.start + GIVEN_UP <= progress <= LAST_RETREAT
    )
    if worse.is_clear(now.sites) or by_heart.is_clear(now.sites) or is_futile:
        attempt, worse, by_heart, learning = Attempt(attempt.number + 1, progress), Harm(), Harm(), Learning()
    return replace(now, attempt=attempt, worse=worse, by_heart=by_heart, learning=learning, is_idle=is_idle)


def _attended(now: Steering, members: list[int], progress: float) -> Steering:
    """A member that has restarted does not know whether it has missed visits."""
    if progress > LAST_RETREAT:
        return replace(now, seen=b"")
    seen = np.frombuffer(now.seen.ljust(2 * max(members, default=-1) + 2, b"\0"), "<u2").astype(np.int64)
    away = max(now.away - 1, now.visits - int(seen[members].min(initial=now.visits)))
    seen[members] = now.visits
    return replace(now, seen=seen.astype("<u2").tobytes(), away=away)


def _beside_the_average(reading: Reading, is_redrawn: bool) -> tuple[Loss, Loss]:
    """What the others' passes did to a site's rows while it was away is no fault of the rate."""
    view, average = (reading.drawn or (Loss(), Loss())) if is_redrawn else (reading.withheld, reading.average)
    return view, Loss(average.sum + reading.returned * average.rows, average.rows)


def _bitmap(bits: int) -> bytes:
    return bits.to_bytes(bits.bit_length() // 8 + 1, "little")


def _surveyed(known: Steering, readings: Mapping[int, Reading]) -> Steering:
    """Each site counts once, at its first visit."""
    counted = int.from_bytes(known.counted, "little")
    if not (new := {member: each for member, each in readings.items() if not counted >> member & 1}):
        return known
    counted |= sum(1 << member for member in new)
    parts: list[Steering | Reading] = [known, *new.values()]
    rows, classes = sum(each.rows for each in parts), list(known.classes)
    evidence = np.average([each.evidence or NO_EVIDENCE for each in parts], 0, [each.rows for each in parts])
    for each in new.values():
        for label, count in each.classes.items():
            classes += [0] * (label + 1 - len(classes))
            classes[label] += count
    return replace(
        known,
        counted=_bitmap(counted),
        rows=rows,
        evidence=tuple(evidence.tolist()) if evidence.any() else (),
        classes=tuple(classes),
    )


def _shares(known: Steering, readings: Mapping[int, Reading]) -> dict[int, float]:
    sites, worths = known.sites, known.worths
    whole = sum(rows * worth for rows, worth in zip(known.classes, worths, strict=True))

    def part(reading: Reading) -> float:
        worth = sum(rows * worths[label] for label, rows in reading.classes.items() if label < len(worths))
        return min(1.0, worth / whole if worth and whole else reading.rows / known.rows)

    return {member: part(each) * sites / USUAL_MEMBERS for member, each in readings.items()}


def _evenness(shares: list[float]) -> float:
    """Uneven members make a pass as noisy as fewer even ones would. This is the root of that fraction."""
    return max(LEAST_EVENNESS, sum(shares) / math.hypot(*shares) / math.sqrt(len(shares))) if any(shares) else 1.0


def _tempered(share: float, progress: float) -> float:
    """A few large sites would make most of each pass. So they count by a root at first, and in full by the end."""
    return share / math.pow(max(1.0, share * USUAL_MEMBERS / SMALL_SITE), (1 - progress**4) / 2)


def _is_sound(member: int, reading: Reading) -> bool:
    return (
        0 <= member < MOST_SITES
        and 0 < reading.rows < MOST_ROWS
        and len(reading.evidence) in (0, len(NO_EVIDENCE))
        and all(abs(each) < 4 * MOST_ROWS for each in reading.evidence)
        and all(0 <= label < MOST_CLASSES and 0 <= rows < MOST_ROWS for label, rows in reading.classes.items())
    )
