"""How many visits of whole passes the bytes and the time pay for. See journal/planning-visits.md."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.visits import LINK_SHARE, VisitPlan
from skerry.formats.whole import CodingSettings, PaceSettings, StepSettings, WholeSettings
from skerry.merge.align.visits.dealing import MOST_HUBS
from skerry.planning.costs import Costs
from skerry.planning.request import MANY_SITES, PlanRequest
from skerry.tensors.cutting import block_shapes, runs


class Payloads(NamedTuple):
    change: float
    gradient: float
    state: float
    total: float


VECTOR_BITS = Payloads(4.5, 5, 16, 12)  # for each weight
STEEP_BITS = 1.5  # that steep directions add to a matrix's state
UNBOOSTED_PASSES, MOST_BOOST = 1800, 2.2  # fewer passes take longer steps, by the root: journal/steep-directions.md
BLOCK_BYTES = 40  # of headers, in each message
CALLS_A_MEMBER = 5  # for the roll call, the roster and the next baton
HANDSHAKES_A_CELL = 12  # with the last cell's owners, if members own the lots
KEPT_CONNECTIONS = 100  # an owner in a larger fleet has closed a member's connection by its next visit
SEATS_SHARE = (
    0.4  # of a site's bytes: what a lot's owner and its standby spend together before they retire, in the mean
)
VIEW_CHANGES = 3.3  # what a cell's view costs a new owner, in the mean
STANDING_WORTH = 1.06  # in bytes, since a standby saves steps also where no outages are expected
ROUND_TRIPS = 12
ROW_S_A_VALUE = 3e-10  # a guess at a processor's time for each row of a gradient
OUTAGE_DELAY = 2.7  # of a visit, for each share of the time offline, if outages last about a visit
ABSENCE_SHARE = 0.03  # of the passes' time
CODING_S_A_VALUE = 1e-7
USUAL_ROWS, VALUES_A_ROW = 2048, 1024  # a larger model gets no more passes, so each takes more rows (journal/size.md)
NEEDED_ROWS, ROWS_FILL = 0.25, 0.85  # for that share of those rows, visits may fill this share of their time
# A larger block would take its owner over 0.3 GB and 20 s a step: journal/whole-matrices.md
BLOCK_VALUES = tuple(round(2 ** (halves / 2)) for halves in range(28, 45))


def settings_for(request: PlanRequest, most_values: int) -> WholeSettings:
    """Damping has not been tried from a parent, and gains a small fleet little. It needs finer views."""
    if len(request.sites) < MANY_SITES or request.parent:
        return WholeSettings(most_values, pace=PaceSettings(has_parent=request.parent is not None))
    coding = CodingSettings(up_bits=0.6, factor_bits=2.5, kept=0.95, down_grid=1.55)
    return WholeSettings(most_values, coding=coding, step=StepSettings(momentum=0.9, fresh=0.2, damping=1.0))


def _matrix_bits(settings: WholeSettings) -> Payloads:
    """For each weight."""
    coding = settings.coding
    change = math.log2(4.13 / coding.down_grid / (1 + coding.dead_zone / 2))
    state = 9 + coding.momentum_bits + STEEP_BITS * bool(settings.step.damping)
    return Payloads(change, 1.17 * coding.up_bits, state, coding.momentum_bits)


def directions(layout: Layout, cut: WholeSettings) -> float:
    """How many a gradient's factors have for the mean weight, up to a constant."""
    shapes = (shape for tensor in _moving(layout) for shape in block_shapes(tensor.shape, cut, tensor.role))
    values = sum(tensor.size for tensor in _moving(layout))
    return 1 + sum((rows * columns) ** 2 / (rows + columns) for rows, columns in shapes) / values


def _moving(layout: Layout) -> list[TensorSpec]:
    return [tensor for tensor in layout.own_tensors if tensor.moving and tensor.is_float]


@dataclass(frozen=True)
class VisitCosts:
    layout: Layout
    costs: Costs
    cut: WholeSettings
    allowance_bytes: float = 0.0  # of a site, for all passes
    offline: float = 0.0  # the share of the time
    outage_s: float | None = None
    hubs: tuple[float, ...] = ()  # the changes that each unmetered site can send in a visit
    relays: int = 0  # those among them that are in no cell, and so own no lot

    @cached_property
    def _values(self) -> int:
        return sum(tensor.size for tensor in _moving(self.layout))

    @cached_property
    def _matrices(self) -> list[tuple[int, int]]:
        """The shapes of all blocks but those of vectors."""
        return [shape for tensor in _moving(self.layout) for shape in block_shapes(tensor.shape, self.cut, tensor.role)]

    @property
    def blocks(self) -> int:
        return 1 + len(self._matrices)

    @cached_property
    def payload_bytes(self) -> Payloads:
        values = sum(map(math.prod, self._matrices))
        pairs = zip(_matrix_bits(self.cut), VECTOR_BITS, strict=True)
        bits = (values * matrix + (self._values - values) * vector for matrix, vector in pairs)
        return Payloads(*(each / 8 + BLOCK_BYTES * self.blocks for each in bits))

    @cached_property
    def owners(self) -> int:
        """As many as there would be if each had as much as the busiest."""
        largest = max(map(sum, runs(map(math.prod, self._matrices), self.cut)), default=self._values)
        return max(1, min(self.costs.columns, round(self._values / largest)))

    @cached_property
    def hub_share(self) -> float:
        """Of the changes. A hub serves whole lots."""
        lots = (int(each * self.owners / self.costs.members) for each in sorted(self.hubs)[-MOST_HUBS:])
        return min(1.0, sum(lots) / self.owners)

    @property
    def pass_bytes(self) -> int:
        return self.paid_bytes(self.hub_share)

    def paid_bytes(self, hub_share: float) -> int:
        """What the changes and the gradients of one visit cost the mean member. An owner sends a hub one copy."""
        (change, gradient, *_), costs = self.payload_bytes, self.costs
        sent_bytes = self._billed(gradient + change * (1 - hub_share + hub_share / costs.members))
        calls_bytes = (CALLS_A_MEMBER + 2 * self.owners) * costs.call_bytes
        return sent_bytes + costs.download_bytes(hub_share * change) + calls_bytes

    @cached_property
    def is_standing(self) -> bool:
        """Standing owners must dial every member, and fetch every cell's view. A small model cannot pay for that."""
        both = self._standing_bytes, self._visiting_bytes
        standing, visiting = (self.pass_bytes + self._for_a_member(each) for each in both)
        return standing < (STANDING_WORTH + self.offline) * visiting

    @property
    def handover_bytes(self) -> int:
        """The mean member's part in what keeps the states."""
        if not self.is_standing:
            return self._for_a_member(self._visiting_bytes)
        unmetered_share = min(1.0, (len(self.hubs) - self.relays) / self.owners)  # of the lots, since hubs own first
        return self._for_a_member(self._standing_bytes * (1 - unmetered_share))

    @property
    def floor_s(self) -> float:
        """A member fetches its change, and only then sends its gradient."""
        return self.paid_bytes(0) / self.costs.rate_bytes_s + 3 * self.costs.round_trip_s

    def duration_s(self, work_s: float) -> float:
        """Each transfer takes as long as its busiest link. Few owners need relays, and get many gradients each."""
        (change, gradient, state, _), members, owners = self.payload_bytes, self.costs.columns, self.owners
        relayed = math.sqrt(members) / owners  # whole changes, that an owner sends to its relays and each passes on
        changes = min(members / owners, relayed + max(1.0, relayed))
        busiest_bytes = (state * (not self.is_standing) + members * gradient) / owners + changes * change
        waiting_s = ROUND_TRIPS * self.costs.round_trip_s + CODING_S_A_VALUE * self._values + work_s
        return self._billed(busiest_bytes) / (LINK_SHARE * self.costs.rate_bytes_s) + waiting_s

    def delay(self, visit_s: float) -> float:
        """By which outages multiply a visit's time. A long one strikes fewer visits, and is not waited out."""
        return 1 + OUTAGE_DELAY * self.offline * min(1.0, math.sqrt(visit_s / (self.outage_s or visit_s)))

    def plan(self, laps: int, closing_bytes: int, work_s: float, duration_s: float, request: PlanRequest) -> VisitPlan:
        """`work_s` is the least time for a gradient. Its rows may take a share of the time that is spare.

        More than a quarter of a visit would make a slow member miss the steps of quick ones.
        """
        least_s, split = self.duration_s(work_s), request.split
        rows = split.visit_rows or max(USUAL_ROWS, self._values // VALUES_A_ROW)
        spare_s = max(0.0, duration_s / (laps * self.costs.cells) / self.delay(least_s) - least_s)
        rows_s, filling_s = ROW_S_A_VALUE * rows * self._values, ROWS_FILL * (least_s + spare_s) - least_s
        least_gradient_s = work_s + min(spare_s / 4, max(1.0, least_s / 2))
        gradient_s = max(least_gradient_s, min(NEEDED_ROWS * rows_s, work_s + min(filling_s, least_s / 4)))
        visit_s = self.duration_s(min(gradient_s, max(work_s, rows_s)))
        outage_s = min(self.outage_s or 0, spare_s * laps * self.costs.cells / 4)  # the average may wait four of them
        change_bytes, gradient_bytes, state_bytes, total_bytes = map(round, self.payload_bytes)
        shift_laps = min(split.shift_laps, split.damped_shift_laps) if self.cut.step.damping else split.shift_laps
        has_shifts = 0 < 2 * split.shift_cells <= self.costs.cells and laps >= shift_laps and not request.parent
        boost = min(MOST_BOOST, max(1.0, round(math.sqrt(UNBOOSTED_PASSES / (laps * self.costs.cells)), 2)))
        pace = replace(self.cut.pace, least_boost=boost if self.cut.step.damping else UNSET)
        return VisitPlan(
            laps=laps,
            change_bytes=change_bytes,
            gradient_bytes=gradient_bytes,
            state_bytes=state_bytes,
            visit_bytes=self.pass_bytes + self.handover_bytes,
            closing_bytes=closing_bytes,
            visit_s=visit_s * self.delay(visit_s),
            gradient_s=gradient_s,
            duration_s=duration_s,
            rows=rows,
            settings=replace(self.cut, pace=pace),
            absence_s=UNSET if request.grace_s else max(ABSENCE_SHARE * duration_s, outage_s),
            standby_bytes=total_bytes if self.is_standing else UNSET,
            least_gradient_s=least_gradient_s if least_gradient_s < gradient_s else UNSET,
            hub_share=self.hub_share or UNSET,
            shift_cells=split.shift_cells if has_shifts else UNSET,
        )

    @property
    def _visiting_bytes(self) -> float:
        """What a visit costs the fleet if its members own the lots, beside changes and gradients."""
        return self._billed(self.payload_bytes.state) + min(HANDSHAKES_A_CELL, self.owners) * self.costs.handshake_bytes

    @property
    def _standing_bytes(self) -> float:
        """The same with standing owners: the standbys' copies, the dials, and what each new owner must fetch."""
        (change, _, state, total), costs = self.payload_bytes, self.costs
        dials_bytes = (
            2 * (costs.members + 4) * self.owners * costs.handshake_bytes
        )  # the caller and the next one dial too
        relays = max(1.0, min(math.isqrt(costs.members), costs.members / self.owners + 1) * (1 - self.hub_share))
        owning_bytes = self._billed(total + (relays + 1) * change) + dials_bytes / 2
        term = max(1.0, SEATS_SHARE * self.allowance_bytes * self.owners / owning_bytes)  # in visits
        first_visits = min(1.0, costs.cells / term)
        joining_bytes = 2 * self._billed(state / term + first_visits * VIEW_CHANGES * change)
        dialled_share = 1 if costs.sites > KEPT_CONNECTIONS else first_visits
        return self._billed(total + change) + dialled_share * dials_bytes + joining_bytes

    def _for_a_member(self, cell_bytes: float) -> int:
        return round(cell_bytes * self.costs.cells / self.costs.sites)

    def _billed(self, payload_bytes: float) -> int:
        return self.costs.bulk_bytes(payload_bytes, self.costs.batch_bytes)
