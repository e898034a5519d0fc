"""Every request that a site answers, and its answer. On the wire each is a MessagePack array."""

from enum import IntEnum
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

from skerry.formats.align import Candidate, Outcome
from skerry.formats.align_messages import AlignRequest, Beginning
from skerry.formats.manifest import FULL_TRAINING, Decision, Flaw, Record, Seal
from skerry.formats.orders import Order, Seconds
from skerry.formats.plan import OBSERVER
from skerry.formats.status import Phase
from skerry.formats.task_version import TaskVersion
from skerry.formats.traces import Traces
from skerry.formats.visit_messages import Fetch, VisitRequest, Wanted
from skerry.formats.withheld import Withheld

Count = Annotated[int, Meta(ge=0)]

ORDERER = -3  # the observer's index when it brings an order, which a spent allowance for watching must not keep out
OBSERVERS = OBSERVER, ORDERER


class Message(Struct, frozen=True, array_like=True, omit_defaults=True):
    pass


class Ballot(NamedTuple):
    """No two incarnations of any sites share one."""

    round: int
    site: int
    incarnation: int


class Slot(Message, frozen=True):
    """One acceptor's memory of a write-once slot: a site's, or the seal's."""

    promised: Ballot | None = None
    accepted: tuple[Ballot, Decision | Seal] | None = None
    decided: Decision | Seal | None = None


class Incarnation(NamedTuple):
    """One run of a site's daemon. The nonce keeps two runs from claiming the same number."""

    number: int
    nonce: int


class Memory(Message, frozen=True):
    """All that one member remembers for its cell."""

    incarnations: dict[int, Incarnation]
    ceilings: dict[int, int]
    slots: dict[int, Slot]
    metered: dict[int, int] = {}  # the newest incarnation of each member that has had a ceiling recorded


class Vote(Message, frozen=True):
    """The answer to `Join`, `Witness`, `Prepare` and `Accept`."""

    granted: bool
    incarnation: int  # the voter's; 0 while it has not caught up
    restarts: dict[int, int]  # the crash vector: the newest incarnation that it knows of each member, where above 1
    slot: Slot | None = None
    clock_unix_s: float | None = None
    memory: Memory | None = None
    orders: tuple[Order, ...] = ()  # those that a joining site lacks


class Standing(Message, frozen=True):
    """The answer to `Hello`."""

    averaged: bool = False  # it has the average, or knows that there is none
    slow: bool = False  # its share of the work is better given to others
    late: bool = False  # and only because it has just come back: its link is sound
    short: bool = False  # it cannot pay for both its own copies and its share of the sum
    has_order: bool = False  # to finish early
    sealed: bool = False  # it has the final model too
    silent: tuple[Count, ...] = ()  # the few members of its cell that it cannot reach, which other cells need not try
    leaving: bool = False  # its cell may soon have no quorum
    task: TaskVersion | None = None  # the newest that it has heard of
    orders: Count = 0  # the mark of those that it has


class Hello(Message, frozen=True, tag=0):
    """A probe, and the notice that the sender has a model or is slow."""

    standing: Standing


class Join(Message, frozen=True, tag=1):
    incarnation: Incarnation
    held: tuple[Count, ...] = ()  # the ids of its orders
    admission: tuple[Order, ...] = ()  # of a site that the voter may not know yet


class Witness(Message, frozen=True, tag=2):
    ceiling_bytes: Count
    incarnation: int = 0


class ClockMoved(Message, frozen=True, tag=39):
    """The sender's run clock has, so read yours again."""


class Prepare(Message, frozen=True, tag=3):
    site: int
    ballot: Ballot


class Accept(Message, frozen=True, tag=4):
    ballot: Ballot
    value: Decision | Seal


class Learn(Message, frozen=True, tag=5):
    """Answered with None, as is `Announce`."""

    value: Decision | Seal


class Announce(Message, frozen=True, tag=6):
    """The sender has all but stored this contribution, so its pieces can be pulled ahead of the decision."""

    record: Record
    keepers: tuple[int, ...]


class AskOpinion(Message, frozen=True, tag=7):
    site: int


class Opinion(Message, frozen=True):
    """The answer to `AskOpinion`: may this site be excluded?"""

    decided: Decision | None
    overdue: bool
    holding: bool  # the member has a whole copy and will get it saved, or needs to hear of the site's weights
    third_of: bytes | None = None  # the digest of a contribution whose site has sent the member all of its third
    pressed: bool = False  # to wait any longer would make the rest miss the run's deadline
    at_fault: bool = False  # from the site itself: it has not stored for a reason of its own


class AskFlaw(Message, frozen=True, tag=90):
    """Are your weights fit for the average? Answered with `Flawed`, or after `hold_s` with None."""

    hold_s: Seconds


class Flawed(Message, frozen=True):
    flaw: Flaw
    training: int = FULL_TRAINING


class Keep(Message, frozen=True, tag=8):
    """Fetch a whole copy, sharing the work with `keepers`; or stop, if not among them. May be held for `hold_s`."""

    record: Record
    decided: bool  # the record is the slot's decision, and an acknowledgement is wanted
    keepers: tuple[int, ...]
    hold_s: Seconds
    announced: bool = False  # the cell's members are pulling its pieces, to add them


class Hold(Message, frozen=True, tag=30):
    """Fetch these pieces of the caller's contribution. Answered with `Kept`, which counts only those."""

    record: Record
    pieces: list[Count]
    hold_s: Seconds


class Kept(Message, frozen=True):
    willing: bool
    pieces_held: int = 0
    whole: bool = False  # every piece is on disk, and they match the digest
    decided: Decision | None = None  # as it is on disk: with `whole`, an acknowledgement


class Urgency(IntEnum):
    """Of bulk transfers that want the same link, those with the lower number have all of it."""

    KEEPING = 0  # a decision waits for it
    FORWARDING = 0  # a sum that a whole cell waits for; none exists until storing is over
    ADDING = 1  # a sum waits for it, or a peer that is to get it from us
    SPREADING = 2  # only this site waits for it
    RESTORING = 3  # one more copy of a decided contribution, or of a lot's state


class Pull(Message, frozen=True, tag=9):
    """Send these pieces, making them first if need be. The answer may be held for `hold_s`."""

    series: str
    pieces: list[Count]
    hold_s: Seconds
    keeping: bool = False  # the pieces of a contribution are wanted for keeping, not for adding
    urgency: Urgency = Urgency.KEEPING
    begun: dict[Count, Beginning] = {}


class Pieces(Message, frozen=True):
    pieces: dict[int, bytes]  # under `~piece`, only the rest of one that was begun
    coming: bool  # whether asking again for the rest is worthwhile
    standing: Standing


class Gossip(Message, frozen=True, tag=10):
    """One turn of an exchange between two trainers. Answered with the peer's turn, or with None."""

    round: int
    turn: int
    payload: bytes
    task: str = ""  # in an opening: the digest of the sender's


class Inspect(Message, frozen=True, tag=11):
    """A question from the observer or from `doctor`. Answered with bytes, or with None."""

    topic: str


MODEL = Inspect("model")  # the one question whose answer is bulk


class PullParent(Message, frozen=True, tag=40):
    """Asks for a part of the model that the run starts from. Answered with bytes, the seconds to wait, or None."""

    start: Annotated[int, Meta(ge=0, lt=1 << 50)]


class Trade(Message, frozen=True, tag=26):
    """Passes orders on. The answer is another `Trade`, with those that the sender lacks."""

    held: tuple[Count, ...] = ()  # the ids of all that the sender has
    orders: tuple[Order, ...] = ()


class Finish(Message, frozen=True, tag=22):
    """Passes on an order to finish. Without one, it only asks. Answered with `FinishReply`."""

    order: Order | None
    returned: tuple[Count, ...] = ()  # of the sites that it excuses


Readiness = Literal["untrained", "unjudged", "ready"]  # to contribute. Only releases up to 0.13.0 said the second


class FinishReply(Message, frozen=True):
    cutoff_s: float
    elapsed_s: float | None  # None until the site has its cell's clock
    aligning: bool = False  # it has the average, and not yet the final model
    quick: bool = False  # it has such an order
    awaited: tuple[int, ...] = ()  # the members of its cell that are down, if those leave it without a quorum
    readiness: Readiness = "ready"
    is_holding: bool = False  # its passes wait for absent sites, or go at the pace of its slow link
    absent: tuple[Count, ...] = ()  # those that it waits for, and those already excused
    number: Count = 0  # of its order
    is_stalled: bool = False  # its passes wait for a majority of the cells, or for trainers
    down: tuple[Count, ...] = ()  # the members that it cannot reach
    lacks_trainer: bool = False  # for whole passes that are not over
    since_start_s: float = 0.0  # with the time of pauses. By its own clock, if it has not its cell's
    phase: Phase = "training"
    spent_bytes: Count = 0


class Survey(Message, frozen=True, tag=12):
    """Has aligning ended, and how? Answered with `Assessment`, as is `Assess`. Both may be held for `hold_s`."""

    hold_s: Seconds
    waited_s: Seconds = 0  # how long proposers have waited in vain for scores, so that the next need not begin anew


class Assess(Message, frozen=True, tag=13):
    """Get this correction's bytes, and score it against the average. Without one, score the average alone."""

    candidate: Candidate | None
    hold_s: Seconds
    heard: tuple[Count, ...] = ()  # by cell, of how many sites the proposer has sums. A relay sends none of fewer
    barred: tuple[Count, ...] = ()  # as surveys have told
    task: str = ""  # the digest of the version to score by


class Barred(Message, frozen=True, tag=70):
    """Whether the passes have left the sender out for wrong data. Its cell remembers that, in case it forgets."""

    is_barred: bool


class Assessment(Message, frozen=True):
    """One site's, or the sum of many."""

    ready: int = 0  # sites that have ended aligning, or that hold the correction
    pending: int = 0  # sites that have more to add, unless their disks refuse the correction
    outcome: Outcome | None = None
    chunks: int = 0  # of the correction, that are held
    scorers: tuple[int, ...] = ()  # the sites that have scored it
    withheld: Withheld | None = None
    decliners: tuple[int, ...] = ()  # those that have tried, and have no score to give
    trainerless: int = 0  # the weight of those that run, but lack a trainer to score it or the room to hold it
    unread: tuple[int, ...] = ()  # those that could not read rows which judge, and go on trying
    stand_ins: tuple[int, ...] = ()  # those that had only training rows to score it on
    working: int = 0  # of the pending sites, those whose trainers are scoring
    waited_s: Seconds = 0  # the most that a survey has told
    traces: Traces | None = None  # of the sites that are not in the average
    barred: tuple[Count, ...] = ()  # for a survey: the sites whose rows must not judge


class Detour(Message, frozen=True, tag=41):
    """Have a relay of another cell answer this, since the proposer may not reach that cell."""

    cell: Count
    request: Assess


class Relay(Message, frozen=True, tag=14):
    """Put this request of the seal to your cell. Answered within `hold_s`."""

    request: Survey | Assess | Prepare | Accept | Learn | Detour
    hold_s: Seconds


class Relayed(Message, frozen=True):
    has_majority: bool = False  # of the cell's members
    slot: Slot = Slot()  # with the newest accepted value that any voter knows of
    refused: bool = False  # for a higher ballot, or because the seal is decided
    assessment: Assessment = Assessment()


def goes_on_in_a_pause(request: "Request") -> bool:
    """Those that spread orders, that a site needs to start, and that an operator asks."""
    return isinstance(request, Hello | Join | Witness | Trade | Finish | Inspect)


def urgency_of(request: "Request") -> Urgency:
    if isinstance(request, Fetch):
        is_spare = request.wanted in (Wanted.STATES, Wanted.STEP)  # for a standby
        return Urgency.ADDING if request.is_urgent else Urgency.RESTORING if is_spare else Urgency.SPREADING
    return request.urgency if isinstance(request, Pull) else Urgency.KEEPING


class Refused(Message, frozen=True, tag=98):
    rows: int  # all of the caller's, if the run's scales do not suit them. The answer is True


Request = (
    Hello
    | Join
    | Witness
    | ClockMoved
    | Prepare
    | Accept
    | Learn
    | Announce
    | AskOpinion
    | AskFlaw
    | Keep
    | Hold
    | Pull
    | Gossip
    | Inspect
    | PullParent
    | Survey
    | Barred
    | Refused
    | Assess
    | Relay
    | Finish
    | Trade
    | AlignRequest
    | VisitRequest
)
