"""What a trainer offers its daemon from the average to the seal, and the orders that it gets in answer."""

from msgspec import Struct

from skerry.formats.align import Turn, TurnReport
from skerry.formats.class_shares import Present
from skerry.formats.withheld import Withheld
from skerry.merge.align.contradiction import Finding, Fit
from skerry.merge.align.whole.kinds import Kinds
from skerry.merge.align.whole.steering import Reading, Steering


class Offer(Struct, tag=True):
    """The trainer has applied this many passes of the turn. Each field after `lineage` answers one order."""

    tag: int | None = None  # of the turn's baton; None while it rests
    passes: int = 0
    lineage: bytes = b""
    addends: list[bytes] | None = None  # one for each slice, or for each part of a whole pass
    done: bool = False  # it sees no gain in more passes
    report: TurnReport | None = None
    handover: tuple[list[bytes], list[bytes]] | None = None  # the correction's chunks, and the optimizer's
    scores: Withheld | None = None
    kinds: Kinds | None = None
    reading: Reading | None = None  # None from a trainer that gives no gradients
    fit: Fit | None = None  # with the addends of a sketched pass: the last that it has measured
    has_failed: bool = False  # no batch gave a gradient; or in `Correct`, the model was not finite


class Begin(Struct, tag=True):
    """Also when the trainer has applied a pass that the turn's members did not keep."""

    tag: int
    turn: Turn
    correction: list[bytes]
    state: list[bytes]
    wanted: bool  # the turn is at the next pass, so addends for it are worth computing


class Totals(Struct, tag=True):
    totals: list[bytes]
    progress: float  # of the turn
    lineage: bytes
    missed: list[int]  # the slices that lack this site's addend
    wanted: bool
    finding: Finding | None = None  # why the site is to have no share in the next pass
    present: Present = ()  # for that pass
    passes: int = 0  # of all turns, with this one


class Again(Struct, tag=True):
    """Try other batches for the same pass."""

    wanted: bool = True


class End(Struct, tag=True):
    """Hand the model over, and rest."""


class Rest(Struct, tag=True):
    pass


class Score(Struct, tag=True):
    """Score this correction and the average on the site's withheld rows, and rest."""

    correction: list[bytes] | None
    adjusts: bool


class Read(Struct, tag=True):
    """Tell the `kinds` and the `reading`. This and the next three are the errands of whole passes."""


class Load(Struct, tag=True):
    weights: dict[int, bytes]  # by block, in float32


class Pass(Struct, tag=True):
    """Take a gradient at the weights that were just loaded."""

    steering: Steering
    within_s: float
    size: float
    present: Present = ()


class Correct(Struct, tag=True):
    """Hand over the weights that were just loaded."""


Errand = Read | Load | Pass | Correct
Order = Begin | Totals | Again | End | Rest | Score | Errand
