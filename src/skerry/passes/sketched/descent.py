"""The weights that all sites share during the passes, and all else that is a function of the totals alone.

Matrix products differ in their last bits between processors, and so do the weights. Whatever decides the layout of a
pass (rates, sizes and ranks) is kept in plain Python floats that are computed from decoded totals by exactly rounded
operations only, so that it is the same everywhere.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import astuple

import msgspec
import numpy as np
import torch
from torch import Tensor

from skerry.formats.align import AlignSettings
from skerry.formats.roles import Weights
from skerry.passes.sketched.sketch import Directions, RankScheduler, Shape, Sketch
from skerry.passes.sketched.slices import spread
from skerry.passes.sketched.whitening import TINY, Side
from skerry.tensors.addends import Values
from skerry.tensors.masks import masks_in, unmasked

LEAST_MATRIX_SPREAD, LEAST_VECTOR_SPREAD = 0.3, 0.05  # the first is against one over the root of a matrix's inputs
LONGEST_SIDE = 0.4  # of a pass's values; a tensor with a longer side is cut into blocks
NEGLIGIBLE = 1e-5  # against the largest tensor's gradient: rounding noise, as in a bias before a norm
EVEN_PASSES = 10  # ranks start even, and are halfway to following the gains after this many passes
MOST_RATE_GAIN = 0.4
SHORT_RUN, MOST_OVERSHOOT = 1024, 0.97  # passes. In a longer run, ever less of the slope need be downhill
PARTS = "left", "right", "whole", "slope"


class Block:
    """A tensor as a matrix, or a part of one that is too long for a pass.

    A pass carries its `sketch`, if it has one, and the slope of the loss along its `last_step`, if it just took one.
    Each of these parts is sent in `units` of its recent size, so that one grid suits all tensors.
    """

    def __init__(
        self, name: str, matrix: Tensor, place: tuple[slice, slice], size: float, settings: AlignSettings, seed: int
    ) -> None:
        self.name, self.weights, self._place, self._whole_shape = name, matrix[place], place, matrix.shape
        self.shape: Shape = (len(self.weights), self.weights.shape[1])
        self.sketch: Sketch | None = None
        self.last_step: tuple[Tensor, Tensor] | None = None  # the factors of a matrix of length 1
        self.units: dict[str, float] = {}
        self.rate, self.gain = settings.rate, 0.0  # the rate is against the `size`
        self._length, self._settings = size * math.sqrt(self.weights.numel()), settings
        self._waited, self._stepped_at = 1, 0
        self.directions, random = Directions(self.shape, seed, matrix.device), torch.Generator().manual_seed(seed)
        count = settings.directions if min(self.shape) > 1 else 0
        self.sides = [Side(length, count, settings, random, matrix) for length in self.shape]

    @property
    def parts(self) -> dict[str, int]:
        """The number of values in each."""
        sizes = self.sketch.sizes if self.sketch else []
        parts = dict(zip(("left", "right") if len(sizes) > 1 else ("whole",), sizes, strict=False))
        return parts if self.last_step is None else parts | {"slope": 1}

    def of(self, tensor: Tensor) -> Tensor:
        """The block's place in a tensor like its own."""
        return tensor.view(self._whole_shape)[self._place]

    @property
    def numbers(self) -> list[float]:
        """Those that outlast a turn."""
        return [self.rate, self.gain, *(self.units.get(part, math.nan) for part in PARTS)]

    @numbers.setter
    def numbers(self, numbers: list[float]) -> None:
        self.rate, self.gain, *units = numbers
        self.units = {part: unit for part, unit in zip(PARTS, units, strict=True) if not math.isnan(unit)}

    def adapt_rate(self, slope: float, passes: float) -> None:
        """Hypergradient descent (Baydin et al. 2018): a rate rises while the loss still falls along the last step.

        By itself that is short-sighted, and ends at far too low a rate. So falls of the loss count for more than rises,
        and the more so the more `passes` the run has: see journal/rates-in-long-runs.md.
        """
        settings, slope = self._settings, max(-2.0, min(2.0, slope / (self.units["slope"] + TINY)))
        gain = min(MOST_RATE_GAIN, settings.rate_gain * math.sqrt(self._waited))
        in_the_long_run = min(MOST_OVERSHOOT, 1 - (1 - settings.overshoot) * SHORT_RUN / max(passes, 1))
        change = gain * (slope + max(settings.overshoot, in_the_long_run) * abs(slope))
        rate = self.rate * (1 + change) if change > 0 else self.rate / (1 - change)
        self.rate = max(settings.least_rate, rate)

    def step(self, parts: list[Values], norm: float, pace: float, now: int) -> None:
        self.last_step = None
        self.gain += 0.1 * (self._length * self.rate * norm - self.gain)
        if not (self.sketch and norm):
            return
        self._waited, self._stepped_at, (rows, columns) = now - self._stepped_at, now, self.sides
        totals = [torch.from_numpy(part / np.float32(norm)).to(self.weights.device) for part in parts]
        left, right = self.sketch.factors(totals)
        left, right = rows.unscaled(left), columns.unscaled(right)
        left, right = rows.damp(rows.learn(left, right)), columns.damp(columns.learn(right, left))
        left /= ((left @ left.T) * (right @ right.T)).sum().clamp_min(TINY).sqrt()
        self.weights.addmm_(left.T, right, alpha=-pace * self.rate * self._length)
        self.last_step = left, right
        self.directions.follow(totals)


class Descent:
    """`weights` has each tensor as a matrix."""

    def __init__(
        self,
        start: Mapping[str, Values],
        pass_bytes: int,
        settings: AlignSettings,
        seed: int,
        device: torch.device,
        stated: Mapping[str, Weights] = {},
    ) -> None:
        self._settings, values = settings, int(8 * pass_bytes / settings.bits)
        self.weights: dict[str, Tensor] = {}
        self.blocks: list[Block] = []
        for name, tensor in start.items():
            role, rate = astuple(stated.get(name, Weights()))
            sides = (tensor.size,) if role == "values" else tensor.shape or (1,)
            shape = (-1, sides[-1]) if role == "stack" and sides[1:] else (sides[0], -1)
            matrix = self.weights[name] = torch.tensor(tensor.reshape(shape), device=device)
            least = LEAST_MATRIX_SPREAD / math.sqrt(matrix.shape[1]) if sides[1:] else LEAST_VECTOR_SPREAD
            size = rate * (max(spread(rest), least) if (rest := unmasked(tensor, masks_in(tensor))).size else least)
            for rows, columns in itertools.product(*(_cuts(side, LONGEST_SIDE * values) for side in matrix.shape)):
                self.blocks.append(Block(name, matrix, (rows, columns), size, settings, seed + len(self.blocks)))
        self._matrices = [block for block in self.blocks if min(block.shape) > 1]
        self._scheduler = RankScheduler([block.shape for block in self.blocks], values)
        self._typical_unit, self._passes = 1.0, 0
        self._lay_out()

    def save(self, room_bytes: int) -> list[bytes]:
        """What the next turn needs besides the weights: each block's numbers, and the strongest directions that fit."""
        numbers = np.array([self._passes, *(n for block in self.blocks for n in block.numbers)], "<f4").tobytes()
        for halves in itertools.count():
            sides = ([side.save(2 ** (halves / 2)) for side in block.sides] for block in self._matrices)
            saved = list(sides)
            chunks = [numbers, *map(msgspec.msgpack.encode, saved)]
            if sum(map(len, chunks)) <= room_bytes or not any(map(any, saved)):
                break
        return chunks

    def load(self, chunks: Sequence[bytes]) -> None:
        numbers = np.frombuffer(chunks[0], "<f4")
        self._passes = int(numbers[0])
        for block, own in zip(self.blocks, numbers[1:].reshape(len(self.blocks), -1).tolist(), strict=True):
            block.numbers = own
        for block, chunk in zip(self._matrices, chunks[1:], strict=True):
            for side, saved in zip(block.sides, msgspec.msgpack.decode(chunk, type=list[bytes]), strict=True):
                side.load(saved)
        self._lay_out()

    def split(self, values: Values) -> list[dict[str, Values]]:
        """A pass's values, by block and part, no longer in their units."""
        scaled, start, split = values * self.units, 0, [dict[str, Values]() for _ in self.blocks]
        for block, parts in zip(self.blocks, split, strict=True):
            for part, size in block.parts.items():
                parts[part], start = scaled[start : start + size], start + size
        return split

    def step(self, means: Values, pace: float, passes: float) -> None:
        """`pace` scales every rate. `passes` is how many the run has at this speed, and limits the rates.

        Where a gradient is mostly noise, no slope ever says that a rate is too high. But noise adds up as the root of
        the number of steps, and a run's steps may not add up to more than `reach` times a tensor's size.
        """
        self._passes += 1
        most_rate = self._settings.reach / math.sqrt(max(passes, self._passes))
        for block, parts in zip(self.blocks, self.split(means), strict=True):
            spreads = {part: spread(values) for part, values in parts.items()}
            for part, size in spreads.items():
                unit = block.units.get(part, size or self._typical_unit)
                block.units[part] = unit + (0.1 if part == "slope" else 0.3) * (size - unit)
            if (slope := parts.pop("slope", None)) is not None:
                block.adapt_rate(float(slope[0]), passes)
            block.rate = min(block.rate, most_rate)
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
