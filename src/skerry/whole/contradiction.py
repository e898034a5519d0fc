"""Which members of a visit have rows that contradict the fleet's, and so get no share in it.

A large loss is no evidence: a site may be noisy, or know what no other does. So the model must fit the other members,
and a site's targets must either be the model's own outputs with another sign or unit, or depend on nothing in its
rows. Nothing is remembered, so a site is back as soon as that ends.
"""

import math
from collections.abc import Collection, Mapping
from functools import reduce
from operator import or_
from statistics import median_low
from typing import Literal, NamedTuple

from msgspec import Struct

FEWEST_MEMBERS = 4
FIRST_PROGRESS = 0.15  # until then every site trains the model, so that it can learn an unusual one
SURE = 3.0  # standard errors
LEARNED_SHARE = 0.7  # of the members, whose targets the model must surely follow
LONE_SHARE = 0.25  # of a site's classes. If the others lack more, they cannot contradict it
HARDLY, MIRRORED, OTHER_UNIT = 0.3, -0.5, 1.5  # times the usual slope
AS_CLOSELY = 0.5  # times the usual squared correlation
LEAST_LOSS = {"unrelated": 1.25, "sign": 2.0, "unit": 8.0}  # times the usual

Fault = Literal["unrelated", "sign", "unit"]


class Fit(Struct, frozen=True, array_like=True):
    """How the shared model's outputs and a site's targets vary together. A class counts as its chance."""

    loss: float  # the default one for such targets
    slope: float  # of the targets on the outputs. It is near 1 at a site that the model has learned, however noisy
    error: float  # the standard error of that
    reverse: float  # the slope of the outputs on the targets, which a site's mix of classes does not change
    dependence: float  # of the targets on anything in the features or the outputs, in standard errors
    classes: bytes = b""  # a bit for each class or flag that occurs. Quantities have none


class Finding(Struct, frozen=True, array_like=True):
    fault: Fault
    loss: float  # times the usual
    slope: float  # likewise

    @property
    def reason(self) -> str:
        found = {
            "unrelated": "its targets depend on nothing in its rows. Check its labels, and for stuck sensors",
            "sign": "its targets fall where the model's outputs rise. Check their sign",
            "unit": f"its targets move {self.slope:.2g} times as far as the model's outputs. Check their units",
        }
        return f"it was left out of the passes: its loss is {self.loss:,.1f} times its peers', and {found[self.fault]}"


class _Usual(NamedTuple):
    loss: float
    slope: float
    reverse: float


def left_out(given: Mapping[int, Fit | None], progress: float) -> dict[int, Finding]:
    """The fits are of one model. Under half of the members can be found, since each has more than the median loss."""
    fits = {member: fit for member, fit in given.items() if fit and _is_sound(fit)}
    if progress < FIRST_PROGRESS or not (usual := _usual(fits.values())):
        return {}
    found = {member: finding for member, fit in fits.items() if (finding := _finding(fit, usual))}
    known = reduce(or_, (_classes(fit) for member, fit in fits.items() if member not in found))
    return {member: finding for member, finding in found.items() if not _is_alone(_classes(fits[member]), known)}


def _usual(fits: Collection[Fit]) -> _Usual | None:
    learned = [fit for fit in fits if fit.slope > SURE * fit.error]
    if len(fits) < FEWEST_MEMBERS or len(learned) < LEARNED_SHARE * len(fits):
        return None
    slope, reverse = median_low(fit.slope for fit in learned), median_low(fit.reverse for fit in learned)
    return _Usual(median_low(fit.loss for fit in fits), slope, reverse)


def _finding(fit: Fit, usual: _Usual) -> Finding | None:
    loss, slope, doubt = fit.loss / usual.loss, fit.slope / usual.slope, SURE * fit.error / usual.slope
    is_in_step = not fit.classes and slope * fit.reverse > AS_CLOSELY * usual.reverse
    is_ignored = abs(slope) < HARDLY and slope + doubt < 1 and fit.reverse < HARDLY * usual.reverse
    fault: Fault
    if is_ignored and fit.dependence < SURE:
        fault = "unrelated"
    elif is_in_step and slope + doubt < MIRRORED:
        fault = "sign"
    elif is_in_step and (slope - doubt > OTHER_UNIT or 0 < slope < 1 / OTHER_UNIT - doubt):
        fault = "unit"
    else:
        return None
    return Finding(fault, loss, slope) if loss > LEAST_LOSS[fault] else None


def _classes(fit: Fit) -> int:
    return int.from_bytes(fit.classes, "little")


def _is_alone(classes: int, known: int) -> bool:
    return (classes & ~known).bit_count() > LONE_SHARE * classes.bit_count()


def _is_sound(fit: Fit) -> bool:
    return fit.loss > 0 and fit.error >= 0 and math.isfinite(fit.loss + fit.slope + fit.error + fit.reverse)
