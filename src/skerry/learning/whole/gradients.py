"""A member's gradient for one block, on its way to the owner: a matrix as factors, and anything else rounded."""

import math

import numpy as np

from skerry.formats.whole import CodingSettings
from skerry.learning.whole import factors, rounding, wire
from skerry.learning.whole.blocks import Block, spread
from skerry.learning.whole.factors import Factors
from skerry.learning.whole.rounding import Rounded
from skerry.tensors.addends import Values

FINE_RANKS = 2  # a finely rounded matrix gets this many times its fineness as many directions
COARSER, MOST_COARSER = 1.25, 64.0  # of a message that was too long


def write(block: Block, gradient: Values, settings: CodingSettings, most_bytes: int | None = None) -> bytes:
    """No bytes if the gradient is 0, or if nothing of it fits. Raises ValueError if it is unsound."""
    with np.errstate(all="ignore"):
        if not (size := spread(gradient)) <= rounding.LARGEST:
            raise ValueError("the gradient is too large, or not finite")
    coarser = 1.0
    while size and coarser <= MOST_COARSER:
        rounded: Factors | Rounded
        if block.kind == "matrix":
            rank = max(1, round(_rank(block, settings) / coarser))
            rounded = Factors.of(gradient, rank, settings.factor_bits, settings.slope)
        else:
            rounded = Rounded.of(gradient, coarser * settings.row_grid / block.fineness, by_row=True)
        message = wire.pack(_label(block), *rounded.arrays)
        if most_bytes is None or len(message) <= most_bytes:
            return message
        coarser *= COARSER
    return b""


def read(block: Block, message: bytes) -> Values:
    """Raises `Damaged` unless the message is a gradient for this block."""
    if block.kind == "matrix":
        return Factors.read(wire.unpack(_label(block), message, factors.ARRAYS, 2 * block.size), block.shape).values()
    return Rounded.read(wire.unpack(_label(block), message, rounding.ARRAYS, block.size), block.shape).values()


def _rank(block: Block, settings: CodingSettings) -> int:
    rank = settings.up_bits * block.size / sum(block.shape) / settings.factor_bits
    return min(math.ceil(rank * (FINE_RANKS * block.fineness if block.fineness > 1 else 1) - 0.3), *block.shape)


def _label(block: Block) -> bytes:
    return b"gradient %d" % block.number
