"""The weights that all sites share during the passes, and all else that is a function of the totals alone.

Matrix products differ in their last bits between processors, and so do the weights. Whatever decides the layout of a
pass (rates, sizes and ranks) is kept in plain Python floats that are computed from decoded totals by exactly rounded
operations only, so that it is the same everywhere.
"""

import itertools
import math
from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor

from skerry.learning.align.optimizer import Optimizer
from skerry.learning.align.settings import AlignSettings
from skerry.learning.align.sketch import TINY, Directions, RankScheduler, Shape, Sketch
from skerry.learning.align.slices import spread
from skerry.tensors.addends import Values

LEAST_MATRIX_SPREAD, LEAST_VECTOR_SPREAD = 0.3, 0.05  # the first is against one over the root of a matrix's inputs
LONGEST_SIDE = 0.4  # of a pass's values; a tensor with a longer side is cut into blocks
CLIP = 2.0  # the largest gradient, in recent typical ones
NEGLIGIBLE = 1e-5  # against the largest tensor's gradient: rounding noise, as in a bias before a norm
EVEN_PASSES = 10  # ranks start even, and are halfway to following the gains after this many passes
MOST_RATE_GAIN = 0.4


class Block:
    """A tensor as a matrix, or a part of one that is too long for a pass.

    A pass carries its `sketch`, if it has one, and the slope of the loss along its `last_step`, if it just took one.
    Each of these parts is sent in `units` of its recent size, so that one grid suits all tensors.
    """

    def __init__(
        self, name: str, matrix: Tensor, place: tuple[slice, slice], rate: float, settings: AlignSettings, seed: int
    ) -> None:
        self.name, self.weights, self._place, self._whole_shape = name, matrix[place], place, matrix.shape
        self.shape: Shape = (len(self.weights), self.weights.shape[1])
        self.sketch: Sketch | None = None
        self.last_step: Tensor | None = None  # of length 1
        self.units: dict[str, float] = {}
        self.boost, self.gain, self.typical_norm = 1.0, 0.0, 0.0
        self._rate, self._settings, self._waited, self._stepped_at = rate, settings, 1, 0
        self.directions = Directions(self.shape, seed, matrix.device)
        self._optimizer = Optimizer(self.shape, settings, seed, matrix.device)

    @property
    def parts(self) -> dict[str, int]:
        """The number of values in each."""
        sizes = self.sketch.sizes if self.sketch else []
        parts = dict(zip(("left", "right") if len(sizes) > 1 else ("whole",), sizes, strict=False))
        return parts if self.last_step is None else parts | {"slope": 1}

    def of(self, tensor: Tensor) -> Tensor:
        """The block's place in a tensor like its own."""
        return tensor.view(self._whole_shape)[self._place]

    def adapt_rate(self, slope: float, overfit: float, most_boost: float) -> None:
        """Hypergradient descent (Baydin et al. 2018): a rate rises while the loss still falls along the last step.

        By itself that is short-sighted, and ends at far too low a rate. So falls of the loss count for more than rises.
        """
        settings, slope = self._settings, max(-2.0, min(2.0, slope / (self.units["slope"] + TINY)))
        overshoot, least = settings.overshoot - settings.calm * overfit, settings.stir * overfit * overfit
        change = min(MOST_RATE_GAIN, settings.rate_gain * math.sqrt(self._waited)) * (slope + overshoot * abs(slope))
        boost = self.boost * (1 + change) if change > 0 else self.boost / (1 - change)
        self.boost = max(settings.least_boost + least, min(most_boost, boost))

    def step(self, parts: list[Values], norm: float, pace: float, now: int) -> None:
        self.last_step = None
        self.gain += 0.1 * (self._rate * self.boost * norm * math.sqrt(self.weights.numel()) - self.gain)
        if not (self.sketch and norm):
            return
        self._waited, self._stepped_at = now - self._stepped_at, now
        allowed = min(norm, CLIP * self.typical_norm or norm)
        self.typical_norm += (allowed - self.typical_norm) * (0.1 if self.typical_norm else 1)
        totals = [torch.from_numpy(part * np.float32(allowed / norm)).to(self.weights.device) for part in parts]
        step = self._optimizer.direction(*self.sketch.factors(totals), sum(self.sketch.sizes) / self.weights.numel())
        self.weights.add_(step, alpha=-pace * self._rate * self.boost)
        self.last_step = step.div_(step.norm() + TINY)
        self.directions.follow(totals)


class Descent:
    """`weights` has each tensor as a matrix."""

    def __init__(
        self, start: Mapping[str, Values], pass_bytes: int, settings: AlignSettings, seed: int, device: torch.device
    ) -> None:
        self._settings, values = settings, int(8 * pass_bytes / settings.bits)
        self.weights: dict[str, Tensor] = {}
        self.blocks: list[Block] = []
        for name, tensor in start.items():
            matrix = self.weights[name] = torch.tensor(tensor.reshape(*tensor.shape[:1] or (1,), -1), device=device)
            least = LEAST_MATRIX_SPREAD / math.sqrt(matrix.shape[1]) if tensor.ndim > 1 else LEAST_VECTOR_SPREAD
            rate = settings.rate * max(spread(tensor), least)
            for rows, columns in itertools.product(*(_cuts(side, LONGEST_SIDE * values) for side in matrix.shape)):
                self.blocks.append(Block(name, matrix, (rows, columns), rate, settings, seed + len(self.blocks)))
        self._scheduler = RankScheduler([block.shape for block in self.blocks], values)
        self._typical_unit, self._passes = 1.0, 0
        self._lay_out()

    def split(self, values: Values) -> list[dict[str, Values]]:
        """A pass's values, by block and part, no longer in their units."""
        scaled, start, split = values * self.units, 0, [dict[str, Values]() for _ in self.blocks]
        for block, parts in zip(self.blocks, split, strict=True):
            for part, size in block.parts.items():
                parts[part], start = scaled[start : start + size], start + size
        return split

    def step(self, means: Values, pace: float, overfit: float, most_boost: float) -> None:
        """`pace` scales every rate."""
        self._passes += 1
        for block, parts in zip(self.blocks, self.split(means), strict=True):
            spreads = {part: spread(values) for part, values in parts.items()}
            for part, size in spreads.items():
                unit = block.units.get(part, size or self._typical_unit)
                block.units[part] = unit + (0.1 if part == "slope" else 0.3) * (size - unit)
            if (slope := parts.pop("slope", None)) is not None:
                block.adapt_rate(float(slope[0]), overfit, most_boost)
            norm = math.sqrt(math.fsum(spreads[part] * spreads[part] * len(parts[part]) for part in parts))
            block.step(list(parts.values()), norm, pace, self._passes)
        self._lay_out()

    def _lay_out(self) -> None:
        """Give out the next pass's ranks by what each block has lately gained for a value."""
        blocks, adapt = self.blocks, self._settings.adapt * self._passes / (self._passes + EVEN_PASSES)
        mean = math.fsum(block.gain for block in blocks) / sum(sum(block.shape) for block in blocks) + TINY
        worths = [1 - adapt + adapt * block.gain / sum(block.shape) / mean for block in blocks]
        for block, rank in zip(blocks, self._scheduler.ranks(worths), strict=True):
            block.sketch = block.directions.sketch(rank) if rank else None
        known = sorted(unit for block in blocks for unit in block.units.values()) or [1.0]
        self._typical_unit, least = known[len(known) // 2], NEGLIGIBLE * known[-1] + TINY
        parts = [(block.units.get(part, self._typical_unit), n) for block in blocks for part, n in block.parts.items()]
        self.units = np.repeat(np.array([max(unit, least) for unit, _ in parts], np.float32), [n for _, n in parts])


def _cuts(length: int, longest: float) -> list[slice]:
    size = math.ceil(length / math.ceil(length / longest))
    return [slice(start, start + size) for start in range(0, length, size)]
