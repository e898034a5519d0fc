"""A member's gradient for one block, on its way to the owner: a matrix as factors, and anything else rounded."""

import math

import numpy as np

from skerry.formats.whole import CodingSettings
from skerry.merge.align.whole import factors, rounding, wire
from skerry.merge.align.whole.blocks import Block, spread
from skerry.merge.align.whole.factors import Factors
from skerry.merge.align.whole.rounding import Rounded
from skerry.tensors.addends import Values

MOST_LEFT_OUT = 4.0  # against the newest gradient, so that one wild gradient does not fill all later messages
COARSER, MOST_COARSER = 1.25, 64.0  # of a message that was too long


class Sender:
    """What one message leaves out of a matrix goes into the member's next (error feedback, Seide et al. 2014).

    That is all its state, and a fresh one may take its place at any time.
    """

    def __init__(self, block: Block, settings: CodingSettings) -> None:
        self._block, self._settings = block, settings
        self._left_out: Values | None = None

    def send(self, gradient: Values, most_bytes: int | None = None, size: float = 1.0) -> bytes:
        """Of about `size` times the usual length. No bytes if the gradient is 0, or if nothing of it fits.

        Raises ValueError if it is unsound.
        """
        with np.errstate(all="ignore"):
            if not (length := spread(gradient)) <= rounding.LARGEST:
                raise ValueError("the gradient is too large, or not finite")
        wanted = gradient if self._left_out is None else gradient + self._left_out
        coarser = 1 / max(size, 1 / MOST_COARSER)
        while length and coarser <= MOST_COARSER:
            rounded = self._rounded(wanted, coarser)
            message = wire.pack(_label(self._block), *rounded.arrays)
            if most_bytes is None or len(message) <= most_bytes:
                if isinstance(rounded, Factors) and self._settings.kept:
                    left_out = self._left_out = rounded.values()
                    np.subtract(wanted, left_out, out=left_out)
                    left_out *= min(self._settings.kept, MOST_LEFT_OUT * length / (spread(left_out) or length))
                return message
            coarser *= COARSER
        return b""

    def _rounded(self, values: Values, coarser: float) -> Factors | Rounded:
        block, settings = self._block, self._settings
        if block.kind != "matrix":
            return Rounded.of(values, coarser * settings.row_grid / block.fineness, by_row=True)
        rank = max(1, round(_rank(block, settings) / coarser))
        return Factors.of(values, rank, settings.factor_bits, settings.slope)


def read(block: Block, message: bytes) -> Values:
    """Raises `Damaged` unless the message is a gradient for this block."""
    if block.kind == "matrix":
        return Factors.read(wire.unpack(_label(block), message, factors.ARRAYS, 2 * block.size), block.shape).values()
    return Rounded.read(wire.unpack(_label(block), message, rounding.ARRAYS, block.size), block.shape).values()


def _rank(block: Block, settings: CodingSettings) -> int:
    rank = settings.up_bits * block.size / sum(block.shape) / settings.factor_bits
    return math.ceil(rank * (block.load // block.size) - 0.3)


def _label(block: Block) -> bytes:
    return b"gradient %d" % block.number
