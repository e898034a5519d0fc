"""How fast each visit goes, what its loss is, and what each member counts for.

Nobody can survey the fleet. So all that is known of it is in the `Steering`, which goes from cell to cell, and takes in
the `Reading` of each member of one cell at a time.
"""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.whole import PaceSettings, WholeSettings
from skerry.whole.class_mix import NO_EVIDENCE, wants_adjustment
from skerry.whole.contradiction import Finding, Fit, left_out
from skerry.whole.steps import Pace

MOST_CLASSES, MOST_SITES, MOST_ROWS = 1 << 14, 1 << 16, 1 << 40
USUAL_MEMBERS = 32  # whose shares add up to about 1
MEMORY = 0.04  # the share of all visits over which losses are averaged
LATE, FALLING = 0.8, 0.97  # a loss that ends below this share of what it was at that progress is still falling


class Loss(NamedTuple):
    sum: float = 0.0
    rows: int = 0


class Reading(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a member says before a visit. Its losses are from its last visit, and none is of fewer than `least_rows`."""

    rows: int
    evidence: tuple[float, ...] = ()  # of its `ClassMix`
    classes: dict[int, int] = {}  # the rows of each, if the metric counts all classes alike
    trained: Loss = Loss()  # of the view, on the rows that the gradient was taken on
    withheld: Loss = Loss()  # of the view, on the rows that steer
    average: Loss = Loss()  # of the average, on those same rows
    fit: Fit | None = None  # of the view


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
    gain: tuple[float, float, float] = (0.0, 0.0, 0.0)  # fading sums: withheld loss, the average's, and their rows
    overfit: tuple[float, float, float] = (0.0, 0.0, 0.0)  # the same for withheld and trained loss
    late_loss: float | None = None
    left_out: dict[int, Finding] = {}  # the members of this visit whose rows contradict the others'

    @property
    def worths(self) -> tuple[float, ...]:
        """By class: a member draws each row with a chance in this proportion. Empty if all rows count alike."""
        return tuple(1 / (rows + 1) for rows in self.classes)

    @property
    def loss(self) -> float | None:
        return self.gain[0] / self.gain[2] if self.gain[2] else None

    @property
    def average_loss(self) -> float | None:
        return self.gain[1] / self.gain[2] if self.gain[2] else None


def steer(
    settings: WholeSettings, last: Steering, readings: Mapping[int, Reading], progress: float, share: float
) -> Steering:
    """For a visit by these members, which begins at this `progress` and takes this `share` of all visits.

    A member that is left out has no share and no say.
    """
    readings = {member: each for member, each in sorted(readings.items()) if _is_sound(member, each)}
    found = left_out({member: each.fit for member, each in readings.items()}, progress)
    readings = {member: each for member, each in readings.items() if member not in found}
    kept, members = math.exp(-share / MEMORY), readings.values()
    now = replace(
        _surveyed(last, readings),
        gain=_faded(last.gain, kept, ((each.withheld, each.average) for each in members)),
        overfit=_faded(last.overfit, kept, ((each.withheld, each.trained) for each in members)),
    )
    late_loss = now.loss if progress < LATE else last.late_loss
    return replace(
        now,
        pace=_pace(settings.pace, now, progress + share / 2, share),
        adjusts=bool(now.evidence) and not now.classes and wants_adjustment(np.array(now.evidence), now.rows),
        shares=_shares(now, readings),
        is_falling=now.loss is not None and late_loss is not None and now.loss < FALLING * late_loss,
        late_loss=late_loss,
        left_out=found,
    )


def _pace(settings: PaceSettings, known: Steering, progress: float, share: float) -> Pace:
    """The rate rises, stays and falls. The decay follows it, and grows as the model learns its rows by heart."""
    rate = max(0.0, min(1.0, progress / settings.warm_up, (1 - progress) / settings.tail))
    area = 1 - (settings.warm_up + settings.tail) / 2
    withheld, trained, _ = known.overfit
    ratio = min(2.0, withheld / trained) if withheld > trained > 0 else 1.0
    decay = min(settings.most_decay, settings.decay * math.pow(ratio, settings.decay_power))
    return Pace(rate, min(0.5, decay * rate * share / area))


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
        counted=counted.to_bytes(counted.bit_length() // 8 + 1, "little"),
        rows=rows,
        evidence=tuple(evidence.tolist()) if evidence.any() else (),
        classes=tuple(classes),
    )


def _shares(known: Steering, readings: Mapping[int, Reading]) -> dict[int, float]:
    sites, worths = int.from_bytes(known.counted).bit_count(), known.worths
    whole = sum(rows * worth for rows, worth in zip(known.classes, worths, strict=True))

    def part(reading: Reading) -> float:
        worth = sum(rows * worths[label] for label, rows in reading.classes.items() if label < len(worths))
        return min(1.0, worth / whole if worth and whole else reading.rows / known.rows)

    return {member: part(each) * sites / USUAL_MEMBERS for member, each in readings.items()}


def _faded(
    sums: tuple[float, float, float], kept: float, pairs: Iterable[tuple[Loss, Loss]]
) -> tuple[float, float, float]:
    """Both losses of a member count by the rows of its first, so that what sets sites apart cancels."""
    firsts, seconds, rows = (kept * each for each in sums)
    for first, second in pairs:
        if first.rows > 0 and second.rows > 0 and abs(first.sum) + abs(second.sum) < 1e100:
            firsts, seconds = firsts + first.sum, seconds + second.sum * first.rows / second.rows
            rows += first.rows
    return firsts, seconds, rows


def _is_sound(member: int, reading: Reading) -> bool:
    return (
        0 <= member < MOST_SITES
        and 0 < reading.rows < MOST_ROWS
        and len(reading.evidence) in (0, len(NO_EVIDENCE))
        and all(abs(each) < 4 * MOST_ROWS for each in reading.evidence)
        and all(0 <= label < MOST_CLASSES and 0 <= rows < MOST_ROWS for label, rows in reading.classes.items())
    )
