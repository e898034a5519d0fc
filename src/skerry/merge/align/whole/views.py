"""A block's weights as one cell last saw them: the base, plus integers on a lattice.

A change scales the view by one number, for the decay, and adds a coarsely rounded difference. What that leaves out is
part of the next change. Every operation is one that all processors round alike, so members and their owner hold the
same integers. The lattice is a few times finer than the change, and makes a view cheap to copy exactly.
"""

from dataclasses import dataclass
from functools import cached_property, partial
from typing import Self

import numpy as np

from skerry.formats.whole import CodingSettings
from skerry.merge.align.whole import rounding, wire
from skerry.merge.align.whole.blocks import Block, spread
from skerry.merge.align.whole.rounding import Rounded
from skerry.merge.align.whole.shaping import shaped
from skerry.merge.align.whole.wire import Damaged, Integers
from skerry.tensors.addends import Values

WHOLE_SCALE, FROM_BASE = 4096, -1
FINER_RUNGS = 2 * wire.LADDER  # the lattice, against a change's spacing
RANGE_RUNGS = 22 * wire.LADDER  # a row's largest distance from the base, against its lattice
ARRAYS = 3  # that a view is copied as


@dataclass(frozen=True, eq=False)
class View:
    block: Block
    rungs: Integers  # of each row's lattice
    points: Integers
    lineage: bytes  # the checksum of the last change, which covers all before it

    @classmethod
    def first(cls, block: Block) -> Self:
        lineage = block.number.to_bytes(wire.CHECKSUM_BYTES, "little")
        return cls(block, np.zeros(block.shape[0], np.int32), np.zeros(block.shape, np.int32), lineage)

    @cached_property
    def weights(self) -> Values:
        with np.errstate(all="ignore"):
            moved = self.points.astype(np.float32) * wire.size_of(self.rungs)[:, None]
        return self.block.freed(self.block.base + moved)

    def change_to(
        self, weights: Values, settings: CodingSettings, steep: Values | None = None, coarser: float = 1.0
    ) -> bytes:
        """No bytes if there is no change. Rounding spares the directions of `steep`."""
        block, scale = self.block, WHOLE_SCALE
        if block.kind == "matrix" and (energy := float(np.vdot(self.weights, self.weights))):
            scale += round(WHOLE_SCALE * min(1, max(-1, float(np.vdot(weights - self.weights, self.weights)) / energy)))
        behind = weights - self._scaled(scale)
        if 2 * spread(weights - block.base) < spread(behind):
            scale, behind = FROM_BASE, weights - block.base
        grid = coarser * settings.down_grid / block.fineness
        if steep is not None and settings.shaping and spread(steep):
            shape = partial(shaped, steep=steep, ridge=settings.shaping, dead_zone=settings.dead_zone)
            rounded = Rounded.on(behind, int(wire.rung_of(grid * spread(behind))), shape)
        else:
            rounded = Rounded.of(behind, grid, by_row=block.is_packed, dead_zone=settings.dead_zone)
        if not rounded.live.any() and scale != FROM_BASE:
            return b""
        return wire.pack(self._label, np.array([scale - WHOLE_SCALE]), *rounded.arrays)

    def changed(self, message: bytes) -> Self:
        """Raises `Damaged` also for a change to another view, as after one that was missed."""
        if not message:
            return self
        growth, *arrays = wire.unpack(self._label, message, 1 + rounding.ARRAYS, self.block.size)
        rounded, scale = Rounded.read(arrays, self.block.shape), WHOLE_SCALE + int(wire.shaped(growth, 1)[0])
        if not FROM_BASE <= scale <= 2 * WHOLE_SCALE:
            raise Damaged("the scale is out of range")
        moved, rungs = self._scaled(scale) + rounded.values() - self.block.base, self.rungs.copy()
        if scale != WHOLE_SCALE:
            rungs[:] = rounded.unit - FINER_RUNGS
        rungs[rounded.live] = rounded.rungs - FINER_RUNGS
        is_kept = ~rounded.live & (scale == WHOLE_SCALE)
        coarsest = np.frexp(np.abs(moved).max(axis=1) + np.float32(1e-20))[1] * wire.LADDER - RANGE_RUNGS
        rungs = np.where(is_kept, rungs, np.maximum(rungs, coarsest))
        points = wire.whole_numbers(moved / wire.size_of(rungs)[:, None])
        points[is_kept] = self.points[is_kept]
        return type(self)(self.block, rungs, points, message[: wire.CHECKSUM_BYTES])._sound()

    def write(self) -> bytes:
        """An exact copy, for a site that has lost its own."""
        return wire.pack(b"view %d" % self.block.number, *self.arrays(View.first(self.block)))

    @classmethod
    def read(cls, block: Block, message: bytes) -> Self:
        longest = max(block.size, wire.CHECKSUM_BYTES)
        return cls.first(block).beside(wire.unpack(b"view %d" % block.number, message, ARRAYS, longest))

    def arrays(self, near: "View") -> list[Integers]:
        """For a reader that has the `near` one."""
        lineage = np.frombuffer(self.lineage, np.uint8).astype(np.int32)
        return [lineage, np.diff(self.rungs, prepend=np.int32(0)), self.points - near._on(self.rungs)]

    def beside(self, arrays: list[Integers]) -> Self:
        """The view whose `arrays` were made with this one as near."""
        lineage = wire.shaped(arrays[0], wire.CHECKSUM_BYTES).astype(np.uint8).tobytes()
        rungs = np.cumsum(wire.shaped(arrays[1], self.block.shape[0])).clip(-wire.LARGEST, wire.LARGEST)
        points = wire.shaped(arrays[2], *self.block.shape) + self._on(rungs)
        return type(self)(self.block, rungs.astype(np.int32), points, lineage)._sound()

    @property
    def _label(self) -> bytes:
        return b"change " + self.lineage

    def _scaled(self, scale: int) -> Values:
        return self.block.base if scale == FROM_BASE else self.weights * np.float32(scale / WHOLE_SCALE)

    def _on(self, rungs: Integers) -> Integers:
        """Its points on another lattice, within the range of a view's."""
        with np.errstate(all="ignore"):
            points = (self.weights - self.block.base) / wire.size_of(rungs)[:, None]
        return wire.whole_numbers(points.clip(-wire.LARGEST // 2, wire.LARGEST // 2))

    def _sound(self) -> Self:
        if np.abs(self.points).max() > wire.LARGEST // 2:
            raise Damaged("a weight is out of range")
        rounding.require_sound(self.weights)
        return self
