"""What each finished site says of its rows, and the suspects that stand out among those. Naming one changes nothing."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.formats.scorecard import Suspect
from skerry.merge.align.contradiction import FEWEST_MEMBERS, Fit, columns_of, contradicting, misfits

FEW = 0.12  # of the sites, which may all have one fault
FAR_OUT = 1.5  # times the range of the other sites
OTHER_UNIT = 2.5  # times the usual spread
IMAGE_AXES = 3  # a pixel is no sensor: how it varies depends on what a site's images show
NO_SPREAD = -1000.0  # in place of the logarithm of 0
SURELY_SEEN = 12  # other labels, that a site would have at the rate of one of the quietest

Floats = NDArray[np.float64]


class Traits(Struct, frozen=True, array_like=True):
    """They hold no reading: a column that never varies has a level of 0."""

    fit: Fit | None = None  # of the final model
    shape: tuple[int, ...] = ()  # of a row's features, if those are floats
    columns: bytes = b""  # in float16: the logarithm of each one's spread, and then each one's mean in spreads
    labels: int = 0  # that were counted, if the targets are classes or flags
    others: int = 0  # how many of them are not the commonest
    guessed: float = 0.0  # the share of the final model's guesses that are not


def by_traits(traits: Mapping[str, Traits]) -> Iterator[Suspect]:
    """The most direct evidence comes first."""
    alike, fits = defaultdict[tuple[int, ...], dict[str, bytes]](dict), {site: x.fit for site, x in traits.items()}
    for site, each in traits.items():
        if 0 < len(each.shape) < IMAGE_AXES and len(each.columns) == 4 * len(columns_of(each.shape)):
            alike[each.shape][site] = each.columns
    for shape, columns in alike.items():
        yield from _by_columns(shape, columns) if len(columns) >= FEWEST_MEMBERS else ()
    for site, finding in (misfits(fits) | contradicting(fits)).items():
        yield Suspect(site, finding.evidence)
    yield from _by_labels({site: each for site, each in traits.items() if each.labels})


def _by_columns(shape: tuple[int, ...], columns: Mapping[str, bytes]) -> Iterator[Suspect]:
    """A column in which sound sites differ widely, as a rating or a rare state does, names nobody."""
    tables = np.array([np.frombuffer(each, "<f2").reshape(2, -1) for each in columns.values()], np.float64)
    spreads, levels = np.nan_to_num(tables, neginf=NO_SPREAD).transpose(1, 0, 2)
    (spread, spread_range), (level, level_range) = _usual(spreads), _usual(levels)
    is_far = np.abs(spreads - spread) > np.maximum(math.log(OTHER_UNIT), FAR_OUT * spread_range)
    is_far &= (spread_range < math.log(OTHER_UNIT)) & (spread > NO_SPREAD)
    is_far &= (spreads == NO_SPREAD) | (np.abs(levels - level) < level_range / 2 + 0.2)  # a unit scales the mean too
    is_far &= is_far.mean(1, keepdims=True) <= 0.5  # or else the whole site is calm, as at a standstill
    is_mirrored = (np.abs(level) > np.maximum(1, level_range)) & (np.abs(levels + level) < np.abs(level) / 2)
    for number, site in enumerate(columns):
        for column in np.flatnonzero(is_far[number] | is_mirrored[number])[:1]:
            gap, place = spreads[number, column] - spread[column], np.unravel_index(columns_of(shape)[column], shape)
            if is_mirrored[number, column]:
                found = "mirrors the other sites'. Check its sign"
            elif spreads[number, column] == NO_SPREAD:
                found = "never varies, as it does at the other sites. Check whether that sensor is stuck"
            else:
                found = f"varies {math.exp(gap):.2g} times as widely as at the other sites. Check its unit"
            yield Suspect(site, f"its feature [{', '.join(map(str, place))}] {found}")


def _usual(values: Floats) -> tuple[Floats, Floats]:
    """Each column's median, and its range over all sites but the few that lie furthest from that."""
    middle = np.median(values, 0)
    return middle, 2 * np.sort(np.abs(values - middle), 0)[-1 - math.ceil(FEW * len(values))]


def _by_labels(traits: Mapping[str, Traits]) -> Iterator[Suspect]:
    rates = sorted(each.others / each.labels for each in traits.values())
    if len(rates) < FEWEST_MEMBERS:
        return
    quiet = rates[math.ceil(FEW * len(rates))]
    for site, each in traits.items():
        if not each.others and each.labels * quiet > SURELY_SEEN and each.guessed > quiet / 2:
            found = (
                f"all of its {each.labels:,} labels are the same, but {each.guessed:.1%} of the model's guesses differ"
            )
            yield Suspect(site, f"{found}. Check whether its faults are logged")
