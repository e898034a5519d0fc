"""The members' summed gradient of a block, rounded so that the block's standby can be sent it.

The owner steps with the rounded total too, so the two keep the same state.
"""

import numpy as np

from skerry.formats.whole import CodingSettings
from skerry.merge.align.whole import rounding, wire
from skerry.merge.align.whole.blocks import Block
from skerry.merge.align.whole.rounding import Rounded, spacing_for
from skerry.merge.align.whole.states import FINEST_BITS, cube, cube_root
from skerry.tensors.addends import Values


def write(block: Block, total: Values, coding: CodingSettings) -> bytes:
    """Matrices and tables are rounded like their momentum. The rest is small, and of very unequal sizes."""
    bits = coding.momentum_bits if block.kind in ("matrix", "table") else FINEST_BITS
    total = total / np.float32(max(1.0, float(np.abs(total).max()) / rounding.LARGEST))  # which a reader would refuse
    values = cube_root(total) if block.kind == "matrix" else total
    rounded = Rounded.of(values, spacing_for(bits) / block.fineness, by_row=block.kind != "matrix")
    return wire.pack(_label(block), *rounded.arrays)


def read(block: Block, message: bytes) -> Values:
    values = Rounded.read(wire.unpack(_label(block), message, rounding.ARRAYS, block.size), block.shape).values()
    return block.freed(cube(values) if block.kind == "matrix" else values)


def _label(block: Block) -> bytes:
    return b"total %d" % block.number
