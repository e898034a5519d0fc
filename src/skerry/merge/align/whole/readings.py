"""What each member says before a visit, and what the fleet knows from all visits so far.

A run that is upgraded resumes with what it has stored. So new fields go at the end, and have defaults.
"""

from statistics import median_low

from msgspec import Struct

from skerry.formats.class_shares import Unrecorded
from skerry.merge.align.contradiction import Finding, Fit
from skerry.merge.align.whole.harm import Harm
from skerry.merge.align.whole.learning import Learning
from skerry.merge.align.whole.losses import Loss, Losses
from skerry.merge.align.whole.pace import Attempt
from skerry.merge.align.whole.steps import Pace

MARGIN = 12.0


class Reading(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a member says before a visit. Its losses are from its last visit."""

    rows: int
    classes: dict[int, int] = {}  # the rows of each, if the metric counts all classes alike
    trained: Loss = Loss()  # of the view, on the rows that the gradient was taken on
    withheld: Loss = Loss()  # of the view, on the rows that steer
    average: Loss = Loss()  # of the average, on those same rows
    fit: Fit | None = None  # of the view
    leaning: float | None = None  # of the view, by its `ClassMix`, if the task has any class anywhere
    visit: int = 0  # whose view that was, as its steering counted
    drawn: tuple[Loss, Loss] | None = None  # of the view and the average, on the same rows drawn by their `worths`
    returned: float = 0.0  # how far the mean loss was above the average's after an absence, until that is made up for
    floor: float | None = None  # the share of their floors that small matrices can bear, if it has measured that
    enlarged: Loss = Loss()  # of the view with its matrices `ENLARGED`, on the rows that steer
    lacks_a_class: bool = False  # most rows of some class were at absent sites
    has_classes: bool = False  # the task predicts those
    has_quantities: bool = False
    unrecorded: Unrecorded = ()


class Steering(Struct, frozen=True, array_like=True):
    """The first four fields are for one visit, and the others are what all visits so far have shown."""

    pace: Pace = Pace(0.0)
    adjusts: bool = False  # the loss, for each site's mix of classes
    shares: dict[int, float] = {}  # by member. Any other has none
    is_falling: bool = False
    counted: bytes = b""  # a bit for each site that is in the next two
    rows: int = 0
    outside: dict[int, float] | tuple[float, ...] = ()  # see `unrecorded`. Up to 0.13.0 a list had another meaning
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
    lap: int = 0  # the most visits since a member's last one, if it has missed none
    cell_loss: float | None = None  # the withheld one of this visit's members
    growth: Losses = Losses()  # on withheld rows: of the enlarged views, and of the views

    @property
    def sites(self) -> int:
        return int.from_bytes(self.counted).bit_count()

    @property
    def unrecorded(self) -> Unrecorded:
        """Of the sites that are `counted`."""
        return tuple(self.outside.values()) if isinstance(self.outside, dict) else ()

    @property
    def worths(self) -> tuple[float, ...]:
        """By class: a member draws each row with a chance in this proportion. Empty if all rows count alike."""
        return tuple(1 / (rows + 1) for rows in self.classes)

    @property
    def margins(self) -> tuple[float, ...]:
        """By class. A few rows that are drawn often are soon known by heart, and fresh ones then lose narrowly.

        So a class with fewer rows than the usual one must win by more (Cao et al. 2019): journal/refresh.md.
        """
        usual = median_low([*filter(None, self.classes)] or [1])
        return tuple(MARGIN * (rows**-0.25 - usual**-0.25) if 0 < rows < usual else 0.0 for rows in self.classes)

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


def bitmap(bits: int) -> bytes:
    return bits.to_bytes(bits.bit_length() // 8 + 1, "little")
