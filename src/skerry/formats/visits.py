"""The plan of whole passes. `merge.align.visits` explains the terms."""

from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType

from skerry.formats.whole import WholeSettings

LAST_CELLS = 3
LINK_SHARE = 0.85  # of its rate, that a busy link carries
CHANGES_KEPT = 4  # of each view. A whole view costs about as much as one more


class Lineage(NamedTuple):
    """Names one view of one part."""

    changes: int = 0  # that led to it from the average
    mark: int = 0  # a checksum of them all, of 32 bits


class VisitPlan(Struct, frozen=True):
    """Sizes are expected payloads, for all parts together. The fleet goes by what visits really cost."""

    laps: int  # the visits that each cell should make
    change_bytes: int
    gradient_bytes: int
    state_bytes: int
    visit_bytes: int  # what one should cost the mean member, as billed
    closing_bytes: int  # of aligning's allowance, which visits leave for what follows them
    visit_s: float  # how long one should take, with its gradient
    gradient_s: float  # the most time that a member may spend on that
    duration_s: float  # visits that are late are made fewer, to end within this
    rows: int  # the most that a member takes in a visit
    settings: WholeSettings = WholeSettings()
    result_bytes: int = 0  # that the members of `last_cells` keep too, to share the result among themselves
    absence_s: float | UnsetType = UNSET  # for which the average waits for a silent site, if longer than the grace
    standby_bytes: int | UnsetType = UNSET  # of the total that a standby is sent. Unset, each visit's members own
    shift_cells: int | UnsetType = UNSET  # the fewest that rotate at a time. Unset, all do
    hub_share: float | UnsetType = UNSET  # of the changes, that unmetered sites should send to the members
    least_gradient_s: float | UnsetType = UNSET  # in place of `gradient_s` whenever no time is spare

    @property
    def is_standing(self) -> bool:
        """Whether owners keep their lots from visit to visit, each with a standby."""
        return self.standby_bytes is not UNSET

    @property
    def total_bytes(self) -> int:
        return self.standby_bytes or 0


def cell_of(number: int, cells: int) -> int:
    """That makes the visit of this number."""
    return (number - 1) % cells


def last_cells(cells: int) -> set[int]:
    """One of these ends the visits, unless all are dark."""
    return {cells * place // LAST_CELLS for place in range(LAST_CELLS)}
