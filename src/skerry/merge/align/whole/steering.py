"""What each visit's loss is, and what each member counts for. `tuning` sets how fast it goes.

Nobody can survey the fleet. So all that is known of it is in the `Steering`, which goes from cell to cell, and takes in
the `Reading` of each member of one cell at a time.
"""

import math
from collections.abc import Mapping
from itertools import zip_longest
from statistics import median_low

from msgspec.structs import replace

from skerry.formats.whole import WholeSettings
from skerry.merge.align.contradiction import left_out
from skerry.merge.align.whole.losses import Loss as Loss
from skerry.merge.align.whole.losses import mean_loss
from skerry.merge.align.whole.readings import Reading as Reading
from skerry.merge.align.whole.readings import Steering as Steering
from skerry.merge.align.whole.readings import bitmap
from skerry.merge.align.whole.tuning import MEMORY, tuned

MOST_CLASSES, MOST_SITES, MOST_ROWS = 1 << 14, 1 << 16, 1 << 40
USUAL_MEMBERS = 32  # whose shares add up to about 1
SMALL_SITE = 0.25  # of the mean site's share
MOST_LEANING = 0.1  # of a model on the plain loss, which won at 0.05 and lost 8 points at 0.25


def steer(
    settings: WholeSettings,
    last: Steering,
    readings: Mapping[int, Reading],
    progress: float,
    share: float,
    lap: int = 0,
) -> Steering:
    """For a visit by these members, which begins at this `progress` and takes this `share` of all visits.

    A member that is left out has no share and no say.
    """
    scheduled, progress = progress, max(progress, last.furthest)
    readings = {member: each for member, each in sorted(readings.items()) if _is_sound(member, each)}
    found = left_out({member: each.fit for member, each in readings.items()}, progress)
    readings = {member: each for member, each in readings.items() if member not in found}
    leanings = [min(1.0, max(-1.0, each.leaning)) for each in readings.values() if each.leaning is not None]
    kept = math.exp(-share / MEMORY)
    now = replace(
        _surveyed(last, readings),
        visits=last.visits + 1,
        furthest=progress,
        left_out=found,
        lap=lap,
        cell_loss=mean_loss({member: each.withheld for member, each in readings.items()}),
        leaning=kept * last.leaning + (1 - kept) * median_low(leanings or [last.leaning]),
    )
    adjusts = last.adjusts or now.leaning > MOST_LEANING
    shares = _shares(now, readings)
    now = tuned(settings.pace, last, now, readings, shares, scheduled, share)
    return replace(now, adjusts=adjusts, shares={member: _tempered(each, progress) for member, each in shares.items()})


def _surveyed(known: Steering, readings: Mapping[int, Reading]) -> Steering:
    """Each site counts once, at its first visit."""
    counted = int.from_bytes(known.counted, "little")
    if not (new := {member: each for member, each in readings.items() if not counted >> member & 1}):
        return known
    counted |= sum(1 << member for member in new)
    rows, classes = known.rows + sum(each.rows for each in new.values()), list(known.classes)
    for each in new.values():
        for label, count in each.classes.items():
            classes += [0] * (label + 1 - len(classes))
            classes[label] += count
    lines = zip_longest(known.unrecorded, *(each.unrecorded for each in new.values()), fillvalue=0.0)
    outside = dict(enumerate(map(math.fsum, lines)))
    return replace(known, counted=bitmap(counted), rows=rows, classes=tuple(classes), outside=outside or ())


def _shares(known: Steering, readings: Mapping[int, Reading]) -> dict[int, float]:
    sites, worths = known.sites, known.worths
    whole = sum(rows * worth for rows, worth in zip(known.classes, worths, strict=True))

    def part(reading: Reading) -> float:
        worth = sum(rows * worths[label] for label, rows in reading.classes.items() if label < len(worths))
        return min(1.0, worth / whole if worth and whole else reading.rows / known.rows)

    return {member: part(each) * sites / USUAL_MEMBERS for member, each in readings.items()}


def _tempered(share: float, progress: float) -> float:
    """A few large sites would make most of each pass. So they count by a root at first, and in full by the end."""
    return share / math.pow(max(1.0, share * USUAL_MEMBERS / SMALL_SITE), (1 - progress**4) / 2)


def _is_sound(member: int, reading: Reading) -> bool:
    return (
        0 <= member < MOST_SITES
        and 0 < reading.rows < MOST_ROWS
        and all(0 <= each < MOST_ROWS for each in reading.unrecorded)
        and all(0 <= label < MOST_CLASSES and 0 <= rows < MOST_ROWS for label, rows in reading.classes.items())
    )
