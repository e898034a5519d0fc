"""The part of a plan that says how sites align the average of their models."""

from collections.abc import Iterable

from msgspec import UNSET, Struct, UnsetType

ORDERED, SHORT_OF_BYTES = "`skerry finish` closed it", "sites ran out of bytes for it"  # why aligning was cut short
BACK_TOO_LATE = "sites with much weight or classes of their own came back too late for the passes to learn their rows"
GIVEN_UP = "`skerry finish --give-up` dropped the passes that no trainer had written"
FINAL_EXTRA_BITS = 2  # no pass mends the rounding of the closing's correction, which few sites have to fetch


class SumSize(Struct, frozen=True):
    """One fleet-wide sum. It is cut into slices, and each slice is added up along a tree of its own.

    The sizes are for all slices together, and are limits.
    """

    slices: int
    addend_bytes: int  # of one site's own addend, and of a partial sum on its way up a tree
    total_bytes: int  # of the finished sum, on its way down
    fan_in: int = 6  # the most children of a site in a tree


class AlignSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """journal/step.md and journal/aligning.md say what each gains by itself."""

    bits: float = 2.0  # for each value of a pass
    fleet_rows: int = 8192  # in a pass of the closing, over all sites
    turn_rows: int = 2048  # and in one of another turn
    blind_epochs: float = 4.0  # how often the passes may go through the rows, where no withheld ones can stop them
    kept: float = 0.995  # of a remainder, from one pass to the next
    adapt: float = 0.8  # the share of a pass that goes to tensors by what they gain
    rate: float = 0.02  # of a tensor's first steps, against the spread of its weights
    rate_gain: float = 0.12  # the share by which a usual slope changes a rate
    overshoot: float = 0.85  # rates settle where this much of the slope after a step, on average, is uphill
    least_rate: float = 0.0016
    reach: float = 3.0  # a run's steps, added up as noise, stay within this many times a tensor's spread
    directions: int = 16  # that are whitened, on each side of a matrix
    ridge: float = 0.1  # a direction with more than this many times the mean energy is whitened
    steep: float = 1.0  # and one with more than this many is damped once more
    prior: float = 0.5  # the weight of the even covariance that whitening starts from
    saved_spacing: float = 1.0  # of the directions in a hand-over, against the spread of the others
    covariance_memory: float = 0.995  # of those directions, from one step to the next
    memory: float = 0.95  # of the squares that scale a step
    decay: float = 6.0  # the most that matrices fade over all passes for overfitting, as a logarithm
    turns_decay: float = 2.5  # and in turns, as far as each cell can teach again what the others knew
    tail: float = 0.4  # the last share of the passes, over which the rate falls to nothing
    closing_pace: float = 0.3  # the share of the rate that the closing goes back up to, after turns


class AlignPlan(Struct, frozen=True):
    """Cells take turns, `width` of them at a time, and then all sites make the closing passes together.

    A site can pay for `site_passes` passes, and for a hand-over before each of its turns and before the closing.
    """

    each_pass: SumSize
    laps: int  # the turns of each cell; a fleet of one cell has none, and only closes
    turn_passes: int
    closing_passes: int
    width: int
    correction_bits: float
    handover_bytes: int  # the most that the correction and the optimizer's state may take together
    handover_passes: float = 0.0  # what a hand-over costs a site, in passes
    settings: AlignSettings = AlignSettings()

    @property
    def final_bits(self) -> float:
        return self.correction_bits + FINAL_EXTRA_BITS

    @property
    def site_passes(self) -> int:
        return self.laps * self.turn_passes + self.closing_passes

    def turns(self, cells: int) -> int:
        """Before the closing."""
        return self.laps * (cells // self.width)

    def passes(self, cells: int) -> int:
        return self.turns(cells) * self.turn_passes + self.closing_passes


class Turn(Struct, frozen=True):
    """The passes that some cells make together. The closing is a turn of every cell that can work."""

    number: int  # from 0
    cells: tuple[int, ...]
    passes: int  # at most
    start: float  # the share of aligning that is done before it
    end: float  # and after it
    share: float = 1.0  # of the fleet's cells that take it
    is_closing: bool = True


class TurnReport(Struct, frozen=True):
    """What a turn's totals show. Losses are means over its members' withheld rows, or None where nobody could tell."""

    passes: int
    weight: float = 0.0  # of the members that sent
    average_loss: float | None = None  # of the fleet's average
    loss_in: float | None = None  # of the model that was handed in
    loss_out: float | None = None  # and of the one that is handed on
    earlier_in: float | None = None  # those two in the members' previous turn
    earlier_out: float | None = None
    is_falling: bool = False  # the loss still fell near the turn's end
    adjusts: bool = False  # every loss is adjusted for its site's mix of classes
    undone: int = 0  # the closing's passes after the one that found its best weights, which it has gone back to


class Course(Struct, frozen=True):
    """Steers the turns, and travels with each hand-over. `merge/align/turns/course.py` has its rules."""

    turns: int = 0  # that are done
    passes: int = 0
    progress: float = 0.0
    place: int = 0  # in the order of cells, lap after lap
    width: int = 1
    spent: dict[int, float] = {}  # by a member of each cell, in passes
    affords: dict[int, int] = {}  # what each cell's poorest member could still pay for after its last turn, in passes
    effort: int = 0  # the passes in the model or left out by choice, each counted once for each cell of its turn
    is_level: bool = False  # a lap gained nothing, so all but one of the others were left out
    is_closed: bool = False  # the closing is done
    is_falling: bool = False  # more passes would have given a better model
    adjusts: bool = False
    average_loss: float | None = None  # on withheld rows, over the last lap or so
    loss: float | None = None
    best_turn: int | None = None  # of those before the last, by the next turn's withheld rows; None for the average
    best_gain: float = 0.0  # the share of the average's loss that it saved
    gained: float = 0.0  # from one lap to the next, and forgotten in between, over the last half lap or so
    forgotten: float = 0.0
    compared: int = 0  # cells in those means, since the turns last widened
    is_idle: bool | UnsetType = UNSET  # whole passes have learned nothing. Unset, a baton has its earlier bytes
    bought: tuple[int, int, int] | UnsetType = UNSET  # a site's passes by `skerry extend`, as laps and closing passes


class Candidate(Struct, frozen=True, array_like=True):
    """A correction that the fleet may seal."""

    digest: bytes  # the name of its chunks: see `formats.chunks`
    turn: int  # that made it
    passes: int  # with gradients, in that turn and those that led to it
    shaped_by: bytes  # bit `site % 8` of byte `site // 8` is set if a gradient of that site was in one of those passes
    cells: tuple[int, ...]  # whose members made it, and hold its chunks
    adjusts: bool = False  # the passes tuned the loss as adjusted for each site's mix of classes
    maker: int | None = None  # a member whose own trainer made these very bytes
    finished_by: bytes = b""  # like `shaped_by`, for the last few passes
    undone: int = 0  # the last of its `passes`, which did harm and are not in it

    @property
    def shapers(self) -> list[int]:
        return marked(self.shaped_by)

    @property
    def finishers(self) -> list[int]:
        return marked(self.finished_by)


def bitmap(sites: Iterable[int]) -> bytes:
    bits = sum(1 << site for site in set(sites))
    return bits.to_bytes(-(-bits.bit_length() // 8), "little")


def marked(sites: bytes) -> list[int]:
    bits = int.from_bytes(sites, "little")
    return [site for site in range(bits.bit_length()) if bits >> site & 1]


class Outcome(Struct, frozen=True, array_like=True):
    """Sites may differ on it."""

    candidates: tuple[Candidate, ...] = ()  # the last model, and then the best earlier one
    cut_short: str | None = None  # why, as a clause such as "the fleet ran out of bytes"
    is_falling: bool = False  # more passes would have given a better model
    is_idle: bool = False  # whole passes have learned nothing


class AlignStatus(Struct, frozen=True):
    """As of the last hand-over that the site has heard of, or of the last pass if the turn is its own."""

    passes: int = 0
    best_pass: int = 0  # the same, or 0 while no model has beaten the average
    loss_before: float | None = None  # of the average, on withheld rows; None if no site had any
    loss_after: float | None = None
    turn: int = 0  # from 0
    turns: int = 1  # expected in all, with the closing
    cells: tuple[int, ...] = ()  # whose turn it is; none once aligning is over
    progress: float = 0.0  # from 0 to 1
    left_s: float = 0.0  # at the pace so far
    cut_short: str | None = None
    retreats: int = 0  # of whole passes: to the average, for a lower rate
    is_idle: bool = False  # whole passes have learned nothing
    more_passes: int = 0  # sketched ones, that `skerry extend` has added to the plan's
