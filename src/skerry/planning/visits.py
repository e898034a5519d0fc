"""How many visits of whole passes the bytes and the time pay for. See journal/planning-visits.md."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.visits import VisitPlan
from skerry.formats.whole import PaceSettings, WholeSettings
from skerry.planning.costs import Costs
from skerry.planning.request import PlanRequest
from skerry.whole.cutting import block_shapes, runs


class Payloads(NamedTuple):
    change: float
    gradient: float
    state: float


_CODING = WholeSettings().coding
_CHANGE_BITS = math.log2(4.13 / _CODING.down_grid / (1 + _CODING.dead_zone / 2))
MATRIX_BITS = Payloads(_CHANGE_BITS, 1.17 * _CODING.up_bits, 9 + _CODING.momentum_bits)
VECTOR_BITS = Payloads(4.5, 5, 16)  # for each weight too
BLOCK_BYTES = 40  # of headers, in each message
CALLS_A_MEMBER = 5  # for the roll call, the roster and the next baton
HANDSHAKES_A_CELL = 12  # with the last cell's owners
ROUND_TRIPS = 12
CODING_S_A_VALUE = 1e-7
USUAL_ROWS, VALUES_A_ROW = 2048, 1024  # a larger model gets no more passes, so each takes more rows (journal/size.md)
BLOCK_VALUES = tuple(round(2 ** (halves / 2)) for halves in range(28, 47))  # the largest takes an owner 1 GB


@dataclass(frozen=True)
class VisitCosts:
    layout: Layout
    costs: Costs
    cut: WholeSettings

    @cached_property
    def _tensors(self) -> list[TensorSpec]:
        return [tensor for tensor in self.layout.own_tensors if tensor.moving and tensor.is_float]

    @cached_property
    def _values(self) -> int:
        return sum(tensor.size for tensor in self._tensors)

    @cached_property
    def _matrices(self) -> list[tuple[int, int]]:
        """The shapes of all blocks but those of vectors."""
        return [shape for tensor in self._tensors for shape in block_shapes(tensor.shape, self.cut)]

    @property
    def blocks(self) -> int:
        return 1 + len(self._matrices)

    @property
    def directions(self) -> float:
        """How many a gradient's factors have for the mean weight, up to a constant."""
        counts = (rows * columns * rows * columns / (rows + columns) for rows, columns in self._matrices)
        return 1 + sum(counts) / self._values

    @cached_property
    def payload_bytes(self) -> Payloads:
        values = sum(map(math.prod, self._matrices))
        bits = (values * m + (self._values - values) * v for m, v in zip(MATRIX_BITS, VECTOR_BITS, strict=True))
        return Payloads(*(each / 8 + BLOCK_BYTES * self.blocks for each in bits))

    @cached_property
    def owners(self) -> int:
        """As many as there would be if each had as much as the busiest."""
        largest = max(map(sum, runs(map(math.prod, self._matrices), self.cut)), default=self._values)
        return max(1, min(self.costs.columns, round(self._values / largest)))

    @property
    def pass_bytes(self) -> int:
        """What the changes and the gradients of one visit cost the mean member."""
        calls = CALLS_A_MEMBER + 2 * self.owners
        return self._billed(self.payload_bytes.change + self.payload_bytes.gradient) + calls * self.costs.call_bytes

    @property
    def handover_bytes(self) -> int:
        """And its part in passing the state on."""
        handshakes = min(HANDSHAKES_A_CELL, self.owners)
        cell_bytes = self._billed(self.payload_bytes.state) + handshakes * self.costs.handshake_bytes
        return cell_bytes * self.costs.cells // self.costs.sites

    @property
    def floor_s(self) -> float:
        """A member fetches its change, and only then sends its gradient."""
        return (self.pass_bytes + self.handover_bytes) / self.costs.rate_bytes_s + 3 * self.costs.round_trip_s

    def duration_s(self, work_s: float) -> float:
        """Each transfer takes as long as its busiest link. Few owners need relays, and get many gradients each."""
        (change, gradient, state), members, owners = self.payload_bytes, self.costs.columns, self.owners
        relayed = math.sqrt(members) / owners  # whole changes, that an owner sends to its relays and each passes on
        changes = min(members / owners, relayed + max(1.0, relayed))
        busiest_bytes = (state + members * gradient) / owners + changes * change
        waiting_s = ROUND_TRIPS * self.costs.round_trip_s + CODING_S_A_VALUE * self._values + work_s
        return self._billed(busiest_bytes) / self.costs.rate_bytes_s + waiting_s

    def plan(self, laps: int, closing_bytes: int, work_s: float, duration_s: float, request: PlanRequest) -> VisitPlan:
        """`work_s` is a guess at a gradient's time. A slower machine may take a share of the time that is spare."""
        visit_s = self.duration_s(work_s)
        spare_s = max(0.0, duration_s / (laps * self.costs.cells) - visit_s)
        change_bytes, gradient_bytes, state_bytes = map(round, self.payload_bytes)
        return VisitPlan(
            laps=laps,
            change_bytes=change_bytes,
            gradient_bytes=gradient_bytes,
            state_bytes=state_bytes,
            visit_bytes=self.pass_bytes + self.handover_bytes,
            closing_bytes=closing_bytes,
            visit_s=visit_s,
            gradient_s=work_s + min(spare_s / 4, max(1.0, visit_s / 2)),
            duration_s=duration_s,
            rows=request.split.visit_rows or max(USUAL_ROWS, self._values // VALUES_A_ROW),
            settings=WholeSettings(self.cut.most_values, pace=PaceSettings(has_parent=request.parent is not None)),
        )

    def _billed(self, payload_bytes: float) -> int:
        return self.costs.bulk_bytes(payload_bytes, self.costs.batch_bytes)
