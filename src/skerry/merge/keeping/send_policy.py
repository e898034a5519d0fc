"""What a site sends when its bytes are short. No I/O. The budget is a hard cap, so a holder must sometimes say no.

Every answer has a *claim*, and the site has *debts*: what it still expects to send. An answer goes out only if it
leaves room for the debts that rank before it. An *orphan* is a copy whose other holders are out of reach or have lost
it.

    claim        what is sent                                      if it is refused
    LAST_COPY    new pieces of a decided orphan, or a cell's sum   the merge waits, or the sum is made again
    OWN          the site's contribution, to its two best keepers  the site is excluded
    RESCUE       an undecided orphan, to a keeper                  a dead site is excluded
    SHARE        pieces to add, and the finished sum               another member sends them
    STAND_IN     a down or short site's contribution, to a keeper  the keeper asks another, or the site is excluded
    RELAY        any other undecided contribution, to a keeper     the keeper asks the contribution's site
    RESTORE      one more copy of a decided contribution           the copy is made after the merge

A site's own contribution thus comes before its share of the work, which its peers can take over. When most of them are
short too, nobody can, and the share comes first.
"""

from dataclasses import dataclass
from enum import Enum, auto

# What must be left for whatever goes wrong next, in contributions:
ORPHAN_RESERVE = 0.5  # once the orphans have been sent
SPARE_WORK_RESERVE = 1.25  # once pieces have been sent that the merge could do without
SHORT_CELL_SHARE = 1.25  # times its share, which a site keeps when no peer can make up for what goes to waste


class Claim(Enum):
    LAST_COPY = auto()
    OWN = auto()
    RESCUE = auto()
    SHARE = auto()
    STAND_IN = auto()
    RELAY = auto()
    RESTORE = auto()


@dataclass(frozen=True, kw_only=True)
class Debts:
    """In bytes as billed."""

    last_copies: float = 0
    own: float = 0
    rescues: float = 0
    share: float = 0
    restarts: float = 0  # not a debt yet, but likely to become one

    @property
    def total(self) -> float:
        return self.last_copies + self.own + self.rescues + self.share


def held_back_bytes(claim: Claim, debts: Debts, contribution_bytes: int, *, cell_is_short: bool) -> float:
    """What must be left once an answer with this claim has been sent."""
    reserve_bytes = ORPHAN_RESERVE * contribution_bytes if debts.last_copies or debts.rescues else 0
    match claim:
        case Claim.LAST_COPY:
            return 0
        case Claim.OWN:
            return debts.last_copies + (SHORT_CELL_SHARE * debts.share if cell_is_short else 0)
        case Claim.RESCUE | Claim.SHARE:  # half a rescue is worth nothing, so it needs room for the whole
            return debts.last_copies + debts.own + debts.rescues + reserve_bytes
        case Claim.STAND_IN:
            return debts.total + ((SHORT_CELL_SHARE - 1) * debts.share if cell_is_short else 0)
        case Claim.RELAY | Claim.RESTORE:
            return debts.total + debts.restarts + SPARE_WORK_RESERVE * contribution_bytes
