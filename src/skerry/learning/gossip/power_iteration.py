"""Two sites find the few directions in which their weights differ most, without sending the weights.

It is one power iteration on the difference D of each weight matrix, as in PowerGossip (Vogels et al. 2020):

1. The leader measures its matrix with random probes P, which both derive from a seed, and sends that folded.
2. The follower subtracts it from its own measurement, which gives D P, and sends a basis L of that. It measures its
   matrix along L, and adds a few of those values in full.
3. The leader measures along L too. The few values tell it how large the difference is, so it can fold tightly.
4. The follower subtracts again, and sends R, which is D along L.

Both now hold the same L and R, bit for bit, and move by opposite multiples of their product. So rounding cannot move
the fleet as a whole, and neither can training that goes on between the turns. Small tensors skip the probes.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta, Struct

from skerry.learning import coding
from skerry.learning.coding import BadTurn, Measurement, Values, typical
from skerry.learning.gossip.blocks import Block, Difference
from skerry.learning.gossip.drift import Estimate

GAUGE_VALUES = 24
OUT_OF_REACH = 3.0  # the factor by which expected gaps grow when the real ones were beyond them
LEAST_SCALE, MOST_SCALE = 0.01, 6.0  # of the real difference along L, against the expected one
RESOLUTION = 1e-5  # of a measurement in float32
VALUE_BYTES = (coding.FOLDED_BITS + coding.ROUNDED_BITS) / 16  # on average over the two roles


class Share(NamedTuple):
    """A block's part in one exchange."""

    rank: Annotated[int, Meta(ge=0)]
    sixteenths: Annotated[int, Meta(ge=0, le=2**31)]  # of a rank, that the block gets in an average round


class Opening(Struct, array_like=True):
    shares: list[Share]
    gaps: bytes
    folded: bytes


class Basis(Struct, array_like=True):
    gaps: bytes
    expected: bytes
    lefts: bytes
    gauge: bytes


class Along(Struct, array_like=True):
    scale: Annotated[float, Meta(ge=LEAST_SCALE, le=MOST_SCALE)]
    folded: bytes


def whole_rank(block: Block) -> int:
    """From this rank on, sending every value is no dearer."""
    return math.ceil(block.size / (block.rows + block.columns)) if block.rows > 1 else 1


def rank_bytes(block: Block) -> float:
    return VALUE_BYTES * block.size / whole_rank(block)


class Sketch:
    """One exchange, on either side. Its methods are the turns, in order."""

    def __init__(self, blocks: Sequence[Block], estimates: Sequence[Estimate], shares: list[Share], seed: int) -> None:
        if len(shares) != len(blocks) or not any(share.rank for share in shares):
            raise BadTurn("the peer sketches another model")
        self._shares, self._seed = shares, seed
        self._parts = [_Part(*each) for each in zip(blocks, estimates, shares, strict=True) if each[-1].rank]

    def open(self, gaps: Sequence[float]) -> Opening:
        probed = self._probe()
        guesses = [gap for gap, share in zip(gaps, self._shares, strict=True) if share.rank]
        expected = _resolvable(guesses, probed)
        return Opening(self._shares, expected.tobytes(), Measurement(probed, expected, self._seed).fold())

    def choose(self, opening: Opening) -> Basis:
        measured = Measurement(self._probe(), self._sizes(opening.gaps), self._seed)
        differences, within_reach = measured.minus(opening.folded)
        self._gaps = np.array([typical(d) for d in differences], np.float32) * (1 if within_reach else OUT_OF_REACH)
        bases = [np.linalg.qr(d.T).Q.T for part, d in zip(self._parts, differences, strict=True) if not part.whole]
        lefts = coding.pack(bases)
        along = self._along(lefts)
        expected = _resolvable(self._gaps * [part.estimate.found * part.spread for part in self._parts], along)
        self._measured = Measurement(along, expected, self._seed)
        gauge = self._measured.values[:GAUGE_VALUES].astype(np.float32)
        return Basis(self._gaps.tobytes(), expected.tobytes(), lefts, gauge.tobytes())

    def measure(self, basis: Basis) -> Along | None:
        """None if the sites are much further apart than expected. The next exchange will expect more."""
        self._gaps = self._sizes(basis.gaps)
        measured = Measurement(self._along(basis.lefts), self._sizes(basis.expected), self._seed)
        scale = typical(coding.floats(basis.gauge, GAUGE_VALUES) - measured.values[:GAUGE_VALUES])
        if scale <= MOST_SCALE:
            return Along(max(scale, LEAST_SCALE), measured.fold(max(scale, LEAST_SCALE)))
        for part, gap in zip(self._parts, self._gaps.tolist(), strict=True):
            part.estimate.gap, part.estimate.found = gap * OUT_OF_REACH, Estimate.found
        return None

    def subtract(self, along: Along) -> bytes | None:
        """None in the rare case that the few values misled the leader."""
        rights, within_reach = self._measured.minus(along.folded, along.scale)
        return coding.pack(rights) if within_reach else None

    def differences(self, rights: bytes) -> list[Difference]:
        """The follower's weights minus the leader's, as far as this exchange has found them."""
        shapes = [(part.block.rows if part.whole else part.rank, part.block.columns) for part in self._parts]
        gaps, found = np.maximum(self._gaps, coding.TINY).tolist(), []
        for part, gap, right in zip(self._parts, gaps, coding.unpack(rights, shapes), strict=True):
            part.estimate.note(gap, typical(right) / gap / part.spread)
            found.append(part.difference(right, gap))
        return found

    def _sizes(self, data: bytes) -> Values:
        return np.abs(coding.floats(data, len(self._parts), most=1e12))

    def _probe(self) -> list[Values]:
        random = np.random.default_rng(self._seed)
        return [part.probe(random) for part in self._parts]

    def _along(self, lefts: bytes) -> list[Values]:
        sketched = [part for part in self._parts if not part.whole]
        for part, left in zip(sketched, coding.unpack(lefts, [(p.rank, p.block.rows) for p in sketched]), strict=True):
            part.left = _orthonormal(left)
        return [part.block.values() if part.left is None else part.block.along(part.left) for part in self._parts]


class _Part:
    def __init__(self, block: Block, estimate: Estimate, share: Share) -> None:
        self.block, self.estimate, self.rank, self.pace = block, estimate, share.rank, share.sixteenths / 16
        self.whole = self.rank >= whole_rank(block)
        self.spread = 1.0 if self.whole else math.sqrt(block.rows / self.rank)
        self.left: Values | None = None

    def probe(self, random: np.random.Generator) -> Values:
        """Values whose differences between two sites are, on average, as large as those of the weights."""
        if self.whole:
            return self.block.values().ravel()[random.integers(self.block.size, size=coding.BLOCK)]
        signs = random.integers(2, size=(self.rank, self.block.columns)) * 2 - 1
        return self.block.across((signs / math.sqrt(self.block.columns)).astype(np.float32))

    def difference(self, right: Values, gap: float) -> Difference:
        """A probe finds a direction about as often as that direction's share of the whole difference."""
        if self.left is None:
            return Difference(self.block, None, right, np.full(1, min(1, 4 * self.pace / self.rank)))
        energies, turn = np.linalg.eigh(right.astype(np.float64) @ right.T)
        odds = self.pace * np.maximum(energies, 0) / (gap**2 * self.block.size)
        turn = turn.T.astype(np.float32)
        return Difference(self.block, turn @ self.left, turn @ right, odds / (1 + odds))


def _resolvable(gaps: Iterable[float], measured: Sequence[Values]) -> Values:
    pairs = zip(gaps, measured, strict=True)
    return np.array([max(gap, RESOLUTION * typical(values)) for gap, values in pairs], np.float32)


def _orthonormal(rows: Values) -> Values:
    """Rounding has bent the basis a little. The ridge keeps a degenerate one from blowing up."""
    energies, turn = np.linalg.eigh(rows.astype(np.float64) @ rows.T)
    straighten: Values = (turn / np.sqrt(np.maximum(energies, 0.1)) @ turn.T).astype(np.float32)
    return straighten @ rows
