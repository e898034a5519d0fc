"""A block's weights as members see them: a share of the base, plus integers on a lattice.

Members change only the integers, so they hold the same weights to the last bit, whatever their processors. Weights that
have not left the base are exact, and cost nothing. The lattice stays as it is for a turn.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Self

import numpy as np

from skerry.merge.align.whole import wire
from skerry.merge.align.whole.blocks import Block, spread
from skerry.merge.align.whole.rounding import spacing_for
from skerry.merge.align.whole.wire import Damaged, Integers
from skerry.tensors.addends import Values

WHOLE_BASE = 64
LEAST_SPREAD, LEAST_PACKED_SPREAD = 0.25, 0.1  # against the block's sizes: weights near 0 get no finer lattice
HIGHEST_RUNG = 60 * wire.LADDER  # of a spacing, so that every weight is finite
MORE_SLACK = 1.3


@dataclass(frozen=True, eq=False)
class Snapshot:
    block: Block
    shares: Integers  # of each row's base, in parts of `WHOLE_BASE`
    rungs: Integers  # of each row's spacing
    points: Integers
    lineage: bytes  # the checksum of the last message, which covers all before it

    @classmethod
    def read(cls, block: Block, message: bytes) -> Self:
        shares, rungs, points = wire.unpack(_label(block), message, 3, block.base.size)
        shares, rungs = (np.cumsum(wire.shaped(each, block.shape[0])) for each in (shares, rungs))
        if np.abs(shares).max() > 2 * WHOLE_BASE or np.abs(rungs).max() > HIGHEST_RUNG:
            raise Damaged("a scale is out of range")
        lineage = message[: wire.CHECKSUM_BYTES]
        return cls(block, shares, rungs, wire.shaped(points, *block.shape), lineage)

    @cached_property
    def spacings(self) -> Values:
        return wire.size_of(self.rungs)[:, None]

    @cached_property
    def weights(self) -> Values:
        return self.block.freed(self.points.astype(np.float32) * self.spacings + _origin(self.block, self.shares))

    def changes_to(self, weights: Values, slack: float = 0.0, most_bytes: int | None = None) -> bytes:
        """A weight moves once it is `slack` spacings past halfway. If bytes are short, only the furthest do."""
        behind = (weights - self.weights) / self.spacings
        while True:
            moves = np.copysign(np.maximum(np.abs(behind) - np.float32(slack), 0), behind) if slack else behind
            changes = np.clip(self.points + wire.whole_numbers(moves), -wire.LARGEST, wire.LARGEST) - self.points
            changes = changes.clip(-wire.LARGEST, wire.LARGEST)
            if not (live := changes.any(axis=1)).any():
                return b""
            message = wire.pack(self.lineage, (~live).astype(np.int32), changes[live])
            if most_bytes is None or len(message) <= most_bytes:
                return message
            slack = (slack + 0.5) * MORE_SLACK - 0.5

    def changed(self, message: bytes) -> Self:
        """Raises `Damaged` also for changes to another snapshot, as after a message that was missed."""
        if not message:
            return self
        absent, changes = wire.unpack(self.lineage, message, 2, self.points.size)
        live, points = wire.shaped(absent, len(self.points)) == 0, self.points.copy()
        points[live] += wire.shaped(changes, int(np.count_nonzero(live)), points.shape[1])
        if np.abs(points).max() > wire.LARGEST:
            raise Damaged("a weight is out of range")
        return replace(self, points=points, lineage=message[: wire.CHECKSUM_BYTES])


def take(block: Block, weights: Values, bits: float) -> bytes:
    """The message that begins a turn. It has about `bits` for each weight that owes nothing to the base."""
    overlaps, energies = np.vecdot(block.base, weights), np.vecdot(block.base, block.base)
    if block.kind != "table":  # whose rows fade one by one
        overlaps[:], energies[:] = overlaps.sum(), energies.sum()
    shares = wire.whole_numbers(WHOLE_BASE * (overlaps / (energies + 1e-30)).clip(0, 2))
    if block.is_packed:
        sizes = np.maximum(np.sqrt(np.square(weights).mean(axis=1)), LEAST_PACKED_SPREAD * block.units[:, 0])
    else:
        sizes = np.maximum(spread(weights), LEAST_SPREAD * block.units[:, 0])
    rungs = wire.rung_of(sizes * spacing_for(bits) / block.fineness).clip(-HIGHEST_RUNG, HIGHEST_RUNG)
    rest = (weights - _origin(block, shares)) / wire.size_of(rungs)[:, None]
    return wire.pack(_label(block), np.diff(shares, prepend=0), np.diff(rungs, prepend=0), wire.whole_numbers(rest))


def _origin(block: Block, shares: Integers) -> Values:
    return np.asarray(block.base * (shares.astype(np.float32)[:, None] / WHOLE_BASE))


def _label(block: Block) -> bytes:
    return b"snapshot %d" % block.number
