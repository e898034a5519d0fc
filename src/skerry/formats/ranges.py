"""The rounded ranges of a site's readings, which the observer's `doctor` gathers before a run."""

from msgspec import Struct

UNSUITED = "its readings do not suit the run's scales"  # how a site's refusal begins


class Columns(Struct, frozen=True, array_like=True):
    axis: int  # counted from the end
    ranges: tuple[tuple[float, float], ...]
    far: tuple[int, ...] = ()  # the columns that have values far outside their range
    constant: tuple[int, ...] = ()  # those that never vary
    wraps: bool = False  # no layer can take their scales, so they need a `Standardized`


class SiteRanges(Struct, frozen=True, array_like=True):
    features: Columns | None = None
    targets: Columns | None = None
    suit_the_plan: bool = True
    refused_rows: int = 0  # all that the site has, if they do not
