"""The model so far: the newest one that a site has met in the passes. See journal/the-model-so-far.md."""

from msgspec import Struct

from skerry.formats.plan import Plan
from skerry.formats.tally import Tally

CURRENT_PREFIX = "current/"
LOSSES_KEPT = 8
RECENT_SHARE = 0.05  # of the planned passes


class Sums(Struct, frozen=True, array_like=True):
    """Of one set of a site's rows, which has at least `least_rows`."""

    rows: int
    tally: Tally  # they stand for all of the site's rows
    class_rows: tuple[int, ...] = ()  # none if the tally lacks a column for each class or flag


class Current(Struct, frozen=True, array_like=True):
    name: str  # the same at every site that has this model
    passes: int
    weight: int = 0  # the site's rows
    losses: tuple[float, ...] = ()  # on the rows that judge: of the last few such models, with this one
    withheld: Sums | None = None  # on those rows
    heldout: Sums | None = None  # on those of `site_heldout`
    is_sampled: bool = False  # the first may have trained


class Offered(Struct, frozen=True, array_like=True):
    """A site's answer to `fetch --current`. It keeps the model that it offers until it is next asked."""

    phase: str
    current: Current | None
    room_bytes: int  # that it can spend on it
    newest_passes: int


def current_series(name: str, bits: float) -> str:
    return f"{CURRENT_PREFIX}{name}/{bits:g}"


def recent_passes(plan: Plan) -> int:
    """Models that lie no further apart than this count as alike."""
    return int(RECENT_SHARE * plan.align.passes(len(plan.cells))) if plan.align else 0
