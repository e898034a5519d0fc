"""What sites say to each other while they align. `merge.align` explains the terms."""

from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from skerry.formats.align import Candidate, Course, Turn, TurnReport

Count = Annotated[int, Meta(ge=0)]
Sites = tuple[Count, ...]
Link = tuple[Count, Count]  # a site, and one that it cannot reach


class Beginning(NamedTuple):
    """What has arrived of a piece: see `merge.pieces.resume`."""

    size_bytes: Count
    digest: bytes


class Message(Struct, frozen=True, array_like=True, omit_defaults=True):
    pass


class Handover(Message, frozen=True):
    """Names all that a turn starts from."""

    course: Course = Course()
    model: Candidate | None = None  # None is the average
    state: bytes = b""  # the name of the optimizer's chunks
    best: Candidate | None = None  # of the earlier models


class Baton(Message, frozen=True):
    """Says whose turn it is."""

    number: Count  # of the batons that led to it
    handover: Handover
    turn: Turn | None  # None once aligning is over
    dark: Sites = ()  # cells that were skipped, and have not been seen since
    trouble: str | None = None  # the last thing that cost passes


class Rank(NamedTuple):
    """Every site follows the highest baton that it has heard of."""

    is_over: bool
    number: int
    passes: int
    tag: int  # from its digest


class Look(Message, frozen=True, tag=23):
    """Answered with `Sight`."""

    rank: Rank
    baton: Baton | None = None  # if the peer is thought to lack it
    is_warning: bool = False  # the peer's cell is about to be skipped, or the asker has given up its turn as stuck


class Sight(Message, frozen=True):
    rank: Rank
    is_able: bool  # as far as it knows, a majority of its cell can work
    is_stalled: bool  # its cell has the turn, and the round is long overdue
    has_left: bool = False  # for the seal
    rounds: int = 0  # in its log, if it has the turn
    baton: Baton | None = None  # if it is higher than the asker's
    was_stuck: bool = False  # it has left because the turn could not go on, and not for lack of bytes
    left_with: Handover | None = None  # if that is further on than its baton's
    is_writing: bool = False  # it has left, and waits for a trainer to write its passes
    lacks_trainers: bool = False  # its cell has the turn, and can only wait for them


class AskHeld(Message, frozen=True, tag=24):
    """Answered with the furthest `Handover` whose chunks the peer holds, and can pay to send."""

    should_fetch: bool = False  # the present one, for the asker, which cannot reach its makers


class AskFit(Message, frozen=True, tag=25):
    """Answered with `Fitted`."""


class Fitted(Message, frozen=True):
    fit: bytes = b""  # the last that the peer has measured: see `merge.align.contradiction`


class SliceName(NamedTuple):
    """One slice of one round of one turn."""

    tag: int  # of the turn's baton
    round: Count
    slice: Count
    lineage: bytes | None  # of the rounds before it: see `merge.align.turns.log`. None asks for a round of any lineage


class Result(Message, frozen=True):
    """What a trainer made of a turn, and how many members' trainers made the same bytes."""

    correction: bytes
    state: bytes
    report: TurnReport
    maker: Count  # one of them
    votes: Count
    stopped_gaining: bool = False


class Addend(Message, frozen=True, tag=20):
    """The sum of a subtree. The answer is held until the total is known."""

    name: SliceName
    payload: bytes
    adders: Sites  # whose gradients are in the payload; in a roll call, those that are ready
    idle: Sites = ()  # the others that were heard from
    short: Count = 0  # of all those, the ones that lack the bytes or the need for all planned passes
    left: Count = 0  # the sum of how many more passes each of those wants
    leaving: Sites = ()  # sites that can relay no more
    back: Sites = ()  # absent sites that ask to be counted in again
    slow: Sites = ()  # whose links have become slow, or are so no longer
    coming: Count = 0  # in a roll call, how many expect to be ready later
    results: tuple[Result, ...] = ()  # in a roll call after the last pass
    affords: Count | None = None  # there too: the passes that the poorest of those can still pay for
    links: tuple[Link, ...] = ()  # that have broken, or are broken no longer
    late: Count = 0  # in a roll call after the last pass: those that wanted fewer passes for lack of time
    gone: Sites = ()  # children that were left out of a brisk pass; or awaited sites whose trainers take no part
    lacks: dict[Count, Count] = {}  # in its count: for each slice, how many sites lack the total
    untended: Count = 0  # in a roll call, how many would be ready but for a trainer that is gone or failing
    saving: Sites = ()  # that have become short of bytes, or are so no longer
    fetching: Sites = ()  # that still lack the average or the hand-over


class PollTotal(Message, frozen=True, tag=21):
    """Answered with the total if the peer has it."""

    name: SliceName
    least_rounds: Count = 0  # the total is wanted only from a log of this length or more
    sites: Count = 0  # in the addend that the asker has sent the peer
    holds: bool = False  # if the peer has that, it answers as it would have answered the addend
    is_kept: bool = False  # by the count of a brisk pass. Other polls get a total of such a pass only from the log


class Total(Message, frozen=True):
    payload: bytes
    lineage: bytes  # under which it was added up
    left: Count  # the passes that the turn has left, with this one
    toggled: Sites = ()  # the difference between its adders and those of the round before
    missing: Sites = ()  # or the void slices, in the count of a brisk pass, which is never logged
    back: Sites = ()
    slow: Sites = ()
    leaving: Sites = ()
    must_wait: bool = False  # a roll call found too few ready
    baton: Baton | None = None  # the next one, which ends the turn
    links: tuple[Link, ...] = ()
    unsettles: bool = False  # its missing sites count towards churn, unlike those that 0.7.0 or earlier logged
    lacks_trainers: bool = False  # a roll call found none that is ready or coming
    awaited: Sites = ()  # the passes are held for these
    saving: Sites = ()


class AlignReply(Message, frozen=True):
    """The answer to `Addend` and `PollTotal`."""

    rounds: int  # in the peer's log
    total: Total | None = None
    working: bool = False  # the peer is at work on the slice, or soon will be
    forked: bool = False  # its log has another lineage
    lineage: bytes = b""  # of its whole log, if forked
    lacks_addend: bool = False  # of the asker
    is_stranded: bool = False  # it is the slice's root, and has no majority
    has_strayed: bool = False  # it has sent its addend to another site than the asker


AlignRequest = Look | AskHeld | AskFit | Addend | PollTotal
