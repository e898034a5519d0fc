"""Sets each visit's rate and decay by what the members have measured. `pace` has the schedule that they follow."""

import math
from collections.abc import Mapping
from statistics import median_low

import numpy as np
from msgspec.structs import replace

from skerry.formats.whole import PaceSettings
from skerry.merge.align.whole.harm import Harm
from skerry.merge.align.whole.learning import Learning
from skerry.merge.align.whole.losses import Loss, each_bounded
from skerry.merge.align.whole.pace import (
    EARLY,
    LAST_BOOST,
    Attempt,
    are_unlike,
    boost_for,
    classifiers_decay,
    decay_for,
    slope_of,
)
from skerry.merge.align.whole.readings import Reading, Steering, bitmap

LEAST_EVENNESS = 0.6
MEMORY = 0.04  # the share of all visits over which losses are averaged
TRIAL, LAST_RETREAT = 0.25, 0.6  # of the progress: the latest that rows known by heart, and any harm, bring a retreat
NOTICED, GIVEN_UP = 0.08, 0.2  # of the progress: an attempt that has learned nothing for so long is reported, and ended
SETTLING = 0.06  # of the progress after a retreat, in which a confident model may learn to bear the shorter steps
CLEAR_GAIN = 0.75  # the withheld loss over the average's
BY_HEART = 3.0  # the withheld loss over the trained one, at which few rows are replacing what a parent knew
LATE, FALLING = 0.8, 0.97  # a loss that ends below this share of what it was at that progress is still falling


def tuned(
    settings: PaceSettings,
    last: Steering,
    now: Steering,
    readings: Mapping[int, Reading],
    shares: Mapping[int, float],
    scheduled: float,
    share: float,
) -> Steering:
    """`now` has counted the visit and its members, who have these `shares`. It takes this `share` of all visits."""
    progress = now.furthest
    kept, early = math.exp(-share / MEMORY), int.from_bytes(last.early, "little")
    if progress < EARLY:
        early |= sum(1 << member for member, each in readings.items() if each.withheld.rows)
    typical = {member: each for member, each in readings.items() if early >> member & 1 or not early}
    floors = [each.floor for each in readings.values() if each.floor is not None and 0 < each.floor <= 1]
    now = replace(
        now,
        early=bitmap(early),
        floor=max(last.floor or 0.0, median_low(floors)) if floors else last.floor,
        gain=last.gain.plus(kept, each_bounded({at: (each.withheld, each.average) for at, each in readings.items()})),
        overfit=last.overfit.plus(kept, {member: (each.withheld, each.trained) for member, each in typical.items()}),
        growth=last.growth.plus(kept, {member: (each.enlarged, each.withheld) for member, each in readings.items()}),
    )
    is_unlike = are_unlike(now.overfit) if progress < EARLY else last.is_unlike
    now = _tried(settings, _attended(now, [*readings, *now.left_out], progress), readings, shares, progress, kept)
    now = replace(now, attempt=replace(now.attempt, start=min(now.attempt.start, scheduled)))
    fresh = (now.sites - last.sites) / max(1, now.sites)
    evenness = round(last.evenness + fresh * (_evenness(list(shares.values())) - last.evenness), 6)
    now = replace(now, evenness=evenness, is_unlike=is_unlike)
    pace = now.attempt.pace(settings, _decay(settings, now, [*readings.values()]), scheduled, share)
    boost = _boost(settings, now, share, has_quantities=any(each.has_quantities for each in readings.values()))
    late_loss = now.loss if progress < LATE else last.late_loss
    return replace(
        now,
        pace=pace._replace(rate=evenness * pace.rate, floor=now.floor or 1.0, boost=boost),
        is_falling=now.loss is not None and late_loss is not None and now.loss < FALLING * late_loss,
        late_loss=late_loss,
    )


def _decay(settings: PaceSettings, now: Steering, readings: list[Reading]) -> float:
    if 2 * sum(each.lacks_a_class for each in readings) > len(readings):  # nobody could teach it again
        return now.evenness * settings.decay
    if now.is_redrawn:
        return settings.balanced_decay
    decay = decay_for(settings, None if now.is_unlike else now.overfit)
    if (slope := _slope(settings, now)) is not None and any(each.has_classes for each in readings):
        decay = max(decay, classifiers_decay(settings, slope))
    return now.evenness * decay


def _boost(settings: PaceSettings, now: Steering, share: float, *, has_quantities: bool) -> float:
    """None for a model that cannot even bear the usual steps."""
    if (slope := _slope(settings, now)) is None or (now.floor or 1.0) < 1:
        return 1.0
    is_gaining = now.furthest < LAST_BOOST and now.gain.first < now.gain.second
    boost = boost_for(now.pace.boost, slope, share) if is_gaining else now.pace.boost
    return max(boost, settings.least_boost or 1.0) if has_quantities else boost


def _slope(settings: PaceSettings, now: Steering) -> float | None:
    """None for a start that is worth keeping, or if withheld rows say nothing of the loss that trains."""
    return None if settings.has_parent or now.attempt.number or now.is_redrawn else slope_of(now.growth)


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
    is_settling = attempt.number and not settings.has_parent and progress < attempt.start + SETTLING
    if (worse.is_clear(now.sites) and not is_settling) or by_heart.is_clear(now.sites) or is_futile:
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


def _evenness(shares: list[float]) -> float:
    """Uneven members make a pass as noisy as fewer even ones would. This is the root of that fraction."""
    return max(LEAST_EVENNESS, sum(shares) / math.hypot(*shares) / math.sqrt(len(shares))) if any(shares) else 1.0
