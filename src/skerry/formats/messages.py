"""Every request that a site answers, and its answer. On the wire each is a MessagePack array."""

from enum import IntEnum
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from skerry.formats.manifest import Decision, Record
from skerry.formats.plan import OBSERVER

Count = Annotated[int, Meta(ge=0)]
Seconds = Annotated[float, Meta(ge=0, le=1e9)]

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
    """One acceptor's memory of one site's write-once slot."""

    promised: Ballot | None = None
    accepted: tuple[Ballot, Decision] | None = None
    decided: Decision | None = None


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


class Standing(Message, frozen=True):
    """The answer to `Hello`."""

    finished: bool = False
    slow: bool = False  # its share of the work is better given to others
    late: bool = False  # and only because it has just come back: its link is sound
    collecting: bool = False  # it will make all of its cell's sums: see `merge.keeping.sender`
    short: bool = False  # it cannot pay for both its own copies and its share of the sum
    has_order: bool = False  # to finish early


class Hello(Message, frozen=True, tag=0):
    """A probe, and the notice that the sender has finished or is slow."""

    standing: Standing


class Join(Message, frozen=True, tag=1):
    incarnation: Incarnation


class Witness(Message, frozen=True, tag=2):
    ceiling_bytes: Count
    incarnation: int = 0


class Prepare(Message, frozen=True, tag=3):
    site: int
    ballot: Ballot


class Accept(Message, frozen=True, tag=4):
    ballot: Ballot
    value: Decision


class Learn(Message, frozen=True, tag=5):
    """Answered with None, as is `Announce`."""

    value: Decision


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
    holding: bool  # the member has a whole copy, and will get it saved
    third_of: bytes | None = None  # the digest of a contribution whose site has sent the member all of its third
    pressed: bool = False  # to wait any longer would make the rest miss the run's deadline
    at_fault: bool = False  # from the site itself: it has not stored for a reason of its own


class Keep(Message, frozen=True, tag=8):
    """Fetch a whole copy, sharing the work with `keepers`; or stop, if not among them. May be held for `hold_s`."""

    record: Record
    decided: bool  # the record is the slot's decision, and an acknowledgement is wanted
    keepers: tuple[int, ...]
    hold_s: Seconds
    announced: bool = False  # the cell's members are pulling its pieces, to add them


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
    RESTORING = 3  # one more copy of a decided contribution


class Beginning(NamedTuple):
    """What has arrived of a piece: see `merge.pieces.resume`."""

    size_bytes: Count
    digest: bytes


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


class Inspect(Message, frozen=True, tag=11):
    """A question from the observer or from `doctor`. Answered with bytes, or with None."""

    topic: str


class SliceName(NamedTuple):
    """One slice of one round of the align stage."""

    round: Count
    slice: Count
    lineage: bytes | None  # of the rounds before it: see `merge.align.log`. None asks for a round of any lineage


class Addend(Message, frozen=True, tag=20):
    """The sum of a subtree. The answer is held until the total is known."""

    name: SliceName
    payload: bytes
    sites: Count  # that were heard from, with or without a payload
    short: Count  # of those, the ones that lack the time, the bytes or the need for all planned rounds
    rounds_left: Count  # the sum of how many more rounds each of those wants
    missing: tuple[int, ...] = ()  # sites that were given up on, or that can relay no more
    back: tuple[int, ...] = ()  # absent sites that ask to be counted in again


class PollTotal(Message, frozen=True, tag=21):
    """Answered at once, with the total if the peer has it."""

    name: SliceName
    least_rounds: Count = 0  # the total is wanted only from a log of this length or more


class Total(Message, frozen=True):
    payload: bytes
    lineage: bytes  # under which it was added up
    progress: float  # the share of the stage that is over after this round
    elapsed_s: float  # on the run's clock, when it was added up
    missing: tuple[int, ...] = ()
    back: tuple[int, ...] = ()


class AlignReply(Message, frozen=True):
    """The answer to `Addend` and `PollTotal`."""

    rounds: int  # in the peer's log
    total: Total | None = None
    working: bool = False  # the peer is at work on the slice, or soon will be
    forked: bool = False  # its log has another lineage
    lineage: bytes = b""  # of its whole log, if forked


MODEL = Inspect("model")  # the one question whose answer is bulk


class Order(Message, frozen=True):
    """The observer's order to end training at this time on the run's clock. The signature also covers the plan."""

    cutoff_s: Seconds
    certificate: bytes
    signature: bytes


class Finish(Message, frozen=True, tag=22):
    """Passes an order on. Without one, it only asks. Answered with `FinishReply`."""

    order: Order | None


class FinishReply(Message, frozen=True):
    cutoff_s: float
    elapsed_s: float | None  # None until the site has its cell's clock


def urgency_of(request: "Request") -> Urgency:
    return request.urgency if isinstance(request, Pull) else Urgency.KEEPING


Request = (
    Hello
    | Join
    | Witness
    | Prepare
    | Accept
    | Learn
    | Announce
    | AskOpinion
    | Keep
    | Pull
    | Gossip
    | Inspect
    | Finish
    | Addend
    | PollTotal
)
