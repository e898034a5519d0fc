"""Which members of a pass have rows that contradict the fleet's, and so get no share in it.

A large loss is no evidence: a site may be noisy, or know what no other does. Its targets must be the model's own
outputs with another sign or unit, or depend on nothing in its rows while other sites' do. Nothing is remembered, so a
site is back as soon as that ends. Rows that are only not learned yet look like the second kind, and
`passes.source.private_trial` brings their site back. See journal/bad-sites.md.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from functools import reduce
from operator import or_
from statistics import median_low, mode
from typing import Literal, NamedTuple, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple
from numpy.typing import NDArray

FEWEST_MEMBERS = 4
MOST_COLUMNS = 96  # of a row's values. Of more, every site takes the same few
APART = 0.5  # of the range of the others' means in a column, and of the site's spread in it
FIRST_PROGRESS = 0.15  # until then every site trains the model, so that it can learn an unusual one
SURE, PLAINLY = 3.0, 10.0  # standard errors
MOST = 0.7  # of the members
LONE_SHARE = 0.25  # of a site's classes. If the others lack more, they cannot contradict it
HARDLY, MIRRORED, OTHER_UNIT = 0.3, -0.5, 1.5  # times the usual slope
NEARLY = 1.2  # a slope that is within this factor of 1 shows that the model suits the site
LEARNED = 0.1  # the usual squared correlation, below which sound sites may still be unlearned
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
    of_features: float  # the same without the outputs, which may have learned random labels by heart
    fails_unseen: bool = False  # on withheld rows, the model does worse than that constant
    visit: int = 0  # tells models apart: a member that has missed a visit has measured an older one
    classes: bytes = b""  # a bit for each class or flag that occurs. Quantities have none
    features: bytes = b""  # with quantities: the means and then the spreads of `columns_of`, in bfloat16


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


class _Usual(NamedTuple):
    """Medians. What most sites do not surely show is NaN, so that nothing follows from it."""

    loss: float
    slope: float
    reverse: float
    dependence: float  # for each row, as is the next
    of_features: float
    visit: int
    gain: float  # the share of the constant's loss that the model saves


def columns_of(shape: tuple[int, ...]) -> NDArray[np.int64]:
    """Their places in a flat row. A prime stride meets every sensor of a window."""
    return np.unique(np.arange(MOST_COLUMNS) * 1_000_003 % math.prod(shape))


def left_out(fits: Mapping[int, Fit | None], progress: float) -> dict[int, Finding]:
    return contradicting(fits) if progress >= FIRST_PROGRESS else {}


def is_doubtful(fit: Fit) -> bool:
    """Whether it is worth comparing with others."""
    is_unrelated = (fit.of_features if fit.fails_unseen else fit.dependence) < SURE
    return is_unrelated or not (fit.classes or 1 / NEARLY < fit.slope < NEARLY)


def contradicting(given: Mapping[Site, Fit | None]) -> dict[Site, Finding]:
    if len(fits := _sound(given)) < FEWEST_MEMBERS:
        return {}
    usual = _usual(fits.values())
    found = {member: finding for member, fit in fits.items() if (finding := _finding(fit, usual))}
    others = [fit for member, fit in fits.items() if member not in found]
    return {
        member: finding
        for member, finding in found.items()
        if not (_is_alone if finding.fault == "unrelated" else _is_apart)(fits[member], others)
    }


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
    if not usual.slope * usual.reverse > LEARNED:
        return False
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
        of_most([fit.of_features / fit.rows for fit in fits if fit.of_features > SURE]),
        mode(fit.visit for fit in fits),
        median_low(1 - fit.loss / fit.constant for fit in fits),
    )


def _finding(fit: Fit, usual: _Usual) -> Finding | None:
    loss, slope, doubt = fit.loss / usual.loss, fit.slope / usual.slope, SURE * fit.error / usual.slope
    if min(fit.loss, fit.constant) > NO_EASIER * usual.loss:
        is_ignored = abs(slope) < HARDLY and slope + doubt < 1 and fit.reverse < HARDLY * usual.reverse
        is_ignored &= not fit.rows * usual.dependence < 2 * SURE  # so few rows can hide a dependence by chance
        would_show = fit.rows * usual.dependence > PLAINLY and fit.slope < SURE * fit.error
        is_by_heart = fit.fails_unseen and fit.of_features < SURE and fit.rows * usual.of_features > PLAINLY
        is_random = fit.dependence < SURE and (would_show or (is_ignored and loss > MORE_LOSS))
        if is_by_heart or (is_random and _pulls_against(fit, usual)):
            return Finding("unrelated", loss)
    if fit.classes or fit.visit != usual.visit or not slope * fit.reverse > AS_CLOSELY * usual.reverse:
        return None
    if loss > LOSS_OF_SIGN and slope + doubt < MIRRORED:
        return Finding("sign", loss, slope)
    is_scaled = slope - doubt > OTHER_UNIT or 0 < slope < 1 / OTHER_UNIT - doubt
    return Finding("unit", loss, slope) if loss > LOSS_OF_UNIT and is_scaled else None


def _pulls_against(fit: Fit, usual: _Usual) -> bool:
    """Whether the answers that suit the other sites are wrong here, so that this one's gradients undo theirs.

    Guesses cost at least as much on shuffled rows as they save on sound ones. A model that tells the site's rows from
    the others' falls back to the constant instead, and can go on to learn them.
    """
    return fit.loss / fit.constant - 1 > AS_CLOSELY * usual.gain


def _classes(fit: Fit) -> int:
    return int.from_bytes(fit.classes, "little")


def _is_apart(fit: Fit, others: Sequence[Fit]) -> bool:
    """Whether its features may be those of another machine, such as one that really consumes power."""
    alike = (each.features for each in (fit, *others) if len(each.features) == len(fit.features))
    if len(packed := list(alike)) < FEWEST_MEMBERS or len(fit.features) % 4:
        return True
    values = (np.frombuffer(b"".join(packed), "<u2").astype(np.uint32) << 16).view(np.float32)
    means, spreads = np.split(np.nan_to_num(values).astype(float).reshape(len(packed), len(fit.features) // 2), 2, 1)
    low, high = means[1:].min(0), means[1:].max(0)
    return bool((np.maximum(low - means[0], means[0] - high) > APART * np.maximum(high - low, spreads[0])).any())


def _is_alone(fit: Fit, others: Sequence[Fit]) -> bool:
    classes, known = _classes(fit), reduce(or_, map(_classes, others), 0)
    return (classes & ~known).bit_count() > LONE_SHARE * classes.bit_count()


def _sound(fits: Mapping[Site, Fit | None]) -> dict[Site, Fit]:
    return {
        site: fit
        for site, fit in fits.items()
        if fit and math.isfinite(sum(astuple(fit)[:-2]))
        if min(fit.rows, fit.loss, fit.constant) > 0 and fit.error >= 0 and (fit.slope > 0) == (fit.reverse > 0)
    }
