"""Which members of a visit have rows that contradict the fleet's, and so get no share in it.

A large loss is no evidence: a site may be noisy, or know what no other does. Its targets must be the model's own
outputs with another sign or unit, or depend on nothing in its rows while other sites' do. Nothing is remembered, so a
site is back as soon as that ends. See journal/bad-sites.md.
"""

import math
from collections.abc import Collection, Mapping
from functools import reduce
from operator import or_
from statistics import median_low
from typing import Literal, NamedTuple, TypeVar

from msgspec import Struct
from msgspec.structs import astuple

FEWEST_MEMBERS = 4
FIRST_PROGRESS = 0.15  # until then every site trains the model, so that it can learn an unusual one
SURE, PLAINLY = 3.0, 10.0  # standard errors
MOST = 0.7  # of the members
LONE_SHARE = 0.25  # of a site's classes. If the others lack more, they cannot contradict it
HARDLY, MIRRORED, OTHER_UNIT = 0.3, -0.5, 1.5  # times the usual slope
AS_CLOSELY = 0.5  # times the usual squared correlation
NO_EASIER, LOSS_OF_SIGN, LOSS_OF_UNIT = 0.9, 2.0, 8.0  # times the usual loss
MORE_LOSS, FAR_LESS = 1.25, 0.5  # times the usual loss and slopes: a misfit is beyond both of these,
FAR_MORE_LOSS, LESS = 4.0, 0.85  # or both of these

Fault = Literal["unrelated", "sign", "unit", "misfit"]
Site = TypeVar("Site")


class Fit(Struct, frozen=True, array_like=True):
    """How the shared model's outputs and a site's targets vary together. A class counts as its chance."""

    rows: float  # that make up the variance of the targets. Rows of one usual class hardly count
    loss: float  # the default one for such targets
    constant: float  # the loss of the best guess that is the same for all of the site's rows
    slope: float  # of the targets on the outputs. It is near 1 at a site that the model has learned, however noisy
    error: float  # the standard error of that
    reverse: float  # the slope of the outputs on the targets, which a site's mix of classes does not change
    dependence: float  # of the targets on anything in the features or the outputs, in standard errors
    classes: bytes = b""  # a bit for each class or flag that occurs. Quantities have none


class Finding(Struct, frozen=True, array_like=True):
    fault: Fault
    loss: float  # times the usual
    slope: float = 0.0  # likewise

    @property
    def evidence(self) -> str:
        moves = f"its targets move {self.slope:.2g} times as far as the model's outputs"
        found = {
            "unrelated": "its targets depend on nothing in its rows. Check its labels, and for stuck sensors",
            "sign": "its targets fall where the model's outputs rise. Check their sign",
            "unit": f"{moves}. Check their unit",
            "misfit": f"{moves}. Check its sensors and labels",
        }
        return f"its loss is {self.loss:,.1f} times its peers', and {found[self.fault]}"

    @property
    def reason(self) -> str:
        return f"it was left out of the passes: {self.evidence}"


class _Usual(NamedTuple):
    """Medians. What most sites do not surely show is NaN, so that nothing follows from it."""

    loss: float
    slope: float
    reverse: float
    dependence: float  # for each row


def left_out(fits: Mapping[int, Fit | None], progress: float) -> dict[int, Finding]:
    return contradicting(fits) if progress >= FIRST_PROGRESS else {}


def contradicting(given: Mapping[Site, Fit | None]) -> dict[Site, Finding]:
    """The fits are of one model."""
    if len(fits := _sound(given)) < FEWEST_MEMBERS:
        return {}
    usual = _usual(fits.values())
    found = {member: finding for member, fit in fits.items() if (finding := _finding(fit, usual))}
    known = reduce(or_, (_classes(fit) for member, fit in fits.items() if member not in found), 0)
    return {member: finding for member, finding in found.items() if not _is_alone(_classes(fits[member]), known)}


def misfits(given: Mapping[Site, Fit | None]) -> dict[Site, Finding]:
    """Sites of which the model expects more than it gets. Each may be sound and not learned, so none is left out."""
    if len(fits := _sound(given)) < FEWEST_MEMBERS:
        return {}
    usual = _usual(fits.values())
    return {
        site: Finding("misfit", fit.loss / usual.loss, fit.slope / usual.slope)
        for site, fit in fits.items()
        if _is_misfit(fit, usual)
    }


def _is_misfit(fit: Fit, usual: _Usual) -> bool:
    """Noise in quantities leaves their slope as it is, and is no fault."""
    slope, reverse = (fit.slope + SURE * fit.error) / min(1, usual.slope), fit.reverse / usual.reverse
    if fit.loss > FAR_MORE_LOSS * usual.loss:
        return reverse < LESS and (bool(fit.classes) or slope < LESS)
    return fit.loss > MORE_LOSS * usual.loss and max(slope, reverse) < FAR_LESS


def _usual(fits: Collection[Fit]) -> _Usual:
    def of_most(values: list[float]) -> float:
        return median_low(values) if len(values) >= MOST * len(fits) else math.nan

    learned = [fit for fit in fits if fit.slope > SURE * fit.error]
    return _Usual(
        median_low(fit.loss for fit in fits),
        of_most([fit.slope for fit in learned]),
        of_most([fit.reverse for fit in learned]),
        of_most([fit.dependence / fit.rows for fit in fits if fit.dependence > SURE]),
    )


def _finding(fit: Fit, usual: _Usual) -> Finding | None:
    loss, slope, doubt = fit.loss / usual.loss, fit.slope / usual.slope, SURE * fit.error / usual.slope
    if fit.dependence < SURE and min(fit.loss, fit.constant) > NO_EASIER * usual.loss:
        is_ignored = abs(slope) < HARDLY and slope + doubt < 1 and fit.reverse < HARDLY * usual.reverse
        would_show = fit.rows * usual.dependence > PLAINLY and fit.slope < SURE * fit.error
        return Finding("unrelated", loss) if would_show or (is_ignored and loss > MORE_LOSS) else None
    if fit.classes or not slope * fit.reverse > AS_CLOSELY * usual.reverse:
        return None
    if loss > LOSS_OF_SIGN and slope + doubt < MIRRORED:
        return Finding("sign", loss, slope)
    is_scaled = slope - doubt > OTHER_UNIT or 0 < slope < 1 / OTHER_UNIT - doubt
    return Finding("unit", loss, slope) if loss > LOSS_OF_UNIT and is_scaled else None


def _classes(fit: Fit) -> int:
    return int.from_bytes(fit.classes, "little")


def _is_alone(classes: int, known: int) -> bool:
    return (classes & ~known).bit_count() > LONE_SHARE * classes.bit_count()


def _sound(fits: Mapping[Site, Fit | None]) -> dict[Site, Fit]:
    return {
        site: fit
        for site, fit in fits.items()
        if fit and math.isfinite(sum(astuple(fit)[:-1]))
        if min(fit.rows, fit.loss) > 0 and fit.error >= 0 and (fit.slope > 0) == (fit.reverse > 0)
    }
