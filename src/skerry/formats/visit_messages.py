"""What sites say to each other in whole passes. `merge.align.visits` explains the terms."""

from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated, NamedTuple, Self

from msgspec import Meta, field

from skerry.formats.align import Candidate
from skerry.formats.align_messages import Beginning, Count, Message, Sites
from skerry.formats.orders import Purchase
from skerry.formats.visits import Lineage


class Holder(NamedTuple):
    site: Count
    number: Count  # of the visit in which it made its state, or is about to
    steps: Count  # that led to it


class Rota(Message, frozen=True):
    """Which cells are on shift. `merge/align/visits/shifts.py` has its rules."""

    lap: Sites = ()  # the cells that rotate in this lap, unless all do
    joining: Sites = ()  # those of them that were not in the lap before
    joined: Sites = ()  # likewise, one lap earlier
    owed: tuple[Count, ...] = ()  # the visits that each cell has left in this round
    rounds: Count = 0
    has_losses: bool = False  # withheld ones above 0, without which no forgetting can be measured
    joining_losses: tuple[float, ...] = ()  # the logarithms of cells' withheld losses, in this round
    leaving_losses: tuple[float, ...] = ()
    forgetting: float = 0.0  # the highest of any round: the first of those losses over the second
    is_over: bool = False


class Course(Message, frozen=True):
    """How far the visits have come. `merge/align/visits/course.py` has its rules."""

    affords: tuple[float, ...]  # the visits that each cell can still pay for
    visit_bytes: float  # what a lap has lately cost a member
    visit_s: float  # and how long a visit has taken
    tries: Count = 0  # visits that had owners
    passes: Count = 0  # the steps that led to the mean weight's newest state
    progress: float = 0.0
    elapsed_s: float = 0.0  # without long outages
    is_ordered: bool = False  # to close
    closings: Count = 0  # cells that were asked to write the result
    trouble: str | None = None  # the last thing that cost passes
    shaped_by: bytes = b""  # as in `Candidate`, of the steps that 0.8.0 made. Later states list their own
    finished_by: bytes = b""
    is_finishing: bool = False  # so the members of this visit count as finishers
    average_s: float = 0.0  # from the cutoff to the first visit
    yielded_s: float = 0.0  # of their time, that the visits give up so that the run ends by its deadline
    earlier_progress: float = 0.0  # before the last visit that had owners
    idle: Count = 0  # visits in a row that have made no step and no result
    dark: Sites = ()  # cells that did not take their last visit
    is_overdue: bool = False  # the run's deadline has passed
    missed: bytes = b""  # a bit for each site that could give no gradient at its cell's last roll call,
    away: bytes = b""  # at the last two,
    excused: bytes = b""  # and since it was waited for in vain
    held_s: float = 0.0  # for which the baton has waited for them
    untaught: tuple[tuple[float, float], ...] = ()  # rising levels of `Waits.untaught`, and from what progress
    departures: Count = 0  # roll calls that have missed a member which the one before had found
    skips: Count = 0  # visits that dark cells have not taken
    was_set_back: bool = False  # for sites that have returned, so the visits may go on for longer
    lost_s: float = 0.0  # of `elapsed_s`, what went into waiting for sites that were away
    calm_s: float = 0.0  # how long a visit has taken when none was
    counted_s: float = 0.0  # `elapsed_s - lost_s` at the end of the last visit
    rota: Rota = Rota()
    is_unlearned: bool = False  # sites have returned when too few visits were left to go back to where they left
    extension: Purchase | None = None
    unawaited: Count = 0  # visits that were made while more weight was away than may be missed
    dry: Sites = ()  # cells whose working members could not pay for their last visit
    turn: Count = 0  # the cell that is being called, or else is next in the ring

    @property
    def bought(self) -> Purchase:
        return self.extension or Purchase()


class Baton(Message, frozen=True):
    """All that a visit starts from."""

    number: Count  # from 1, and counting the cells that rest or were skipped, so it names the cell
    course: Course
    holders: tuple[tuple[Holder, ...], ...] = ()  # of each part's states, the newest first
    steering: bytes = b""
    seats: tuple[Sites, ...] = ()  # each lot's owner and standby
    missed_calls: tuple[
        tuple[Count, Count], ...
    ] = ()  # those of them that have missed roll calls, and how many in a row


class Lot(Message, frozen=True):
    """Parts that are owned together."""

    parts: Sites
    owners: Sites  # the owner, and its standby if it has one
    relays: dict[Count, Count]  # whom a member asks for the update, if not the owner


class Roster(Message, frozen=True, tag=50):
    """The caller sends it to all that answered the roll call."""

    baton: Baton
    caller: Count
    line: Sites  # those members, in the order in which they stand in to pass the baton on
    senders: Sites = ()  # of gradients
    slow: Sites = ()  # nobody waits for these
    lots: tuple[Lot, ...] = ()
    views: tuple[tuple[Lineage, Sites], ...] = ()  # of each part: the one to go on from, and some members that have it
    writers: Count = 0  # in the last visit, so many of the line's first can write the result
    sizes: tuple[tuple[Count, float], ...] = ()  # of the gradients of poor senders, against the usual
    awaited: Sites = ()  # senders that have lagged and have classes of their own, without which no owner steps


class RollCall(Message, frozen=True, tag=51):
    """Answered with `Presence`."""

    number: Count


class Presence(Message, frozen=True):
    number: Count  # of the highest baton that the member knows
    is_promised: bool = False  # to this caller, and not to a rival
    lineages: tuple[Lineage, ...] = ()  # none unless it can own and relay
    reading: bytes | None = None  # None unless it can give a gradient
    is_coming: bool = False  # it expects to, later
    was_awaited: bool = False  # in vain, for an earlier visit
    spare_bytes: int = 0
    lap_bytes: Count = 0  # what its last lap cost it, if it knows
    is_slow: bool = False
    best_bytes_s: Count = 0  # the rate of its quickest download lately, if it has had any
    can_write: bool = False  # the result
    has_refused: bool = False  # to do so, since the weights are not finite
    has_failed: bool = False  # its trainer gave no gradient when it was last asked, or most members are out of reach
    cannot_own: bool = False  # for that lack, a failing disk, or since its last states took several visits to fetch
    has_lagged: bool = False  # most owners have stepped without it, in any visit since it started


class Probe(Message, frozen=True, tag=52):
    """Answered with `Seen`."""

    number: Count  # of the highest baton that the asker knows
    needs_quorum: bool = False  # so a peer is able only if it reaches a majority of its cell


class Seen(Message, frozen=True):
    is_able: bool = False  # to call a visit
    is_working: bool = False  # in a visit, at that number or beyond, that has not been passed on
    baton: Baton | None = None  # if it is higher
    is_over: bool = False
    is_apart: bool = False  # from a member that others reach, whom its roll call would leave out


class Offer(Message, frozen=True, tag=53):
    """Answered with `Fetched`, which has payloads once the cell has had this visit or a later one."""

    baton: Baton
    hold_s: Annotated[float, Meta(ge=0)] = 0


class Wanted(IntEnum):
    STATES = 0  # what takes the asker's states of these parts to the peer's, if those have more steps
    VIEWS = 1  # what takes the asker's views of these parts to the peer's, as they are
    UPDATES = 2  # the same, once the peer has this visit's changes of a lot
    GRADIENTS = 3  # for a lot
    STEPPING = 4  # once the peer's step of a lot is near: each part's steps
    PASSED = 5  # nothing, once the baton has gone on
    MADE = 6  # in the last visit: the `Candidate` that the peer has made
    KEPT = 7  # nothing, once the peer has its chunks, and has passed them on
    SAFE = 8  # nothing, once the peer knows that enough members have them
    NEWS = 9  # like `VIEWS`, but only if the peer's are further on
    STEPPED = 10  # nothing, once the peer's steps of these parts are over
    VIEWS_STEPS = 11  # the steps that are in the peer's views of these parts
    STATE_OF_VIEW = 12  # those views, as states
    READY = 13  # nothing, if the peer's trainer is at work, its batches no longer fail, and it has a quorum
    OTHER_READY = 14  # the same of that site, for an asker that cannot reach it
    STEP = 15  # like `STATES`, once the peer has made this visit's step


class Fetch(Message, frozen=True, tag=54):
    """Answered with `Fetched`."""

    wanted: Wanted
    number: Count
    caller: Count = 0
    which: Sites = ()  # parts, or one lot
    lineages: tuple[Lineage, ...] = ()  # of the asker's views or states
    hold_s: Annotated[float, Meta(ge=0)] = 0
    is_urgent: bool = False  # others wait for the asker
    awaits_step: bool = False  # for states that are still being made
    is_last: bool = False  # for the result, so the seal pays
    begun: dict[Count, Beginning] = field(default_factory=dict)  # what has arrived of each payload


class Copy(Message, frozen=True, tag=55):
    """To a site of another cell. Answered with `Fetched`, which has payloads once it holds the chunks."""

    candidate: Candidate
    hold_s: Annotated[float, Meta(ge=0)] = 0


class Fetched(Message, frozen=True):
    pieces: dict[int, bytes] | None = None  # by their places. Under `~place`, the rest of one that was begun
    is_coming: bool = False  # so ask again
    held_s: float = 0  # before bulk was handed to the link

    @classmethod
    def of(cls, payloads: Iterable[bytes] | None) -> Self:
        return cls(None if payloads is None else dict(enumerate(payloads)))

    @property
    def payloads(self) -> tuple[bytes, ...] | None:
        return None if self.pieces is None else tuple(self.pieces[place] for place in sorted(self.pieces))


VisitRequest = Roster | RollCall | Probe | Offer | Fetch | Copy
