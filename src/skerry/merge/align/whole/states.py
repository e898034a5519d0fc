"""A block's weights and its optimizer. They are rounded after every step, so that they are cheap to hand on.

Weights are rounded about as coarsely as the last step was long, so they grow more precise as the rate falls.
"""

import math
from typing import Self

import numpy as np

from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole import rounding, wire
from skerry.merge.align.whole.blocks import Block, spread
from skerry.merge.align.whole.rounding import Rounded, require_sound, spacing_for
from skerry.merge.align.whole.steps import TINY, rule_for
from skerry.merge.align.whole.wire import Damaged, Integers
from skerry.tensors.addends import Values

FINEST_BITS = 12  # of a weight's distance from the base


class State:
    """With these `weights`, or else the base, and a fresh optimizer."""

    def __init__(self, block: Block, settings: WholeSettings, weights: Values | None = None) -> None:
        self.block, self.settings, self.rule = block, settings, rule_for(block, settings.step)
        self.weights = (block.base if weights is None else weights).copy()

    def write(self) -> bytes:
        block, rule, coding = self.block, self.rule, self.settings.coding
        moved = self.weights - block.base
        if block.kind == "matrix":
            spacing = max(coding.state_grid * rule.stride, spacing_for(FINEST_BITS) * spread(moved))
            weights = Rounded.on(moved, int(wire.rung_of(spacing)))
        elif block.kind == "table":  # on a power of two, so that a row that nobody uses stays where it is
            spacing = max(coding.state_grid * rule.stride / 2, spacing_for(FINEST_BITS) * spread(moved))
            weights = Rounded.on(moved, int(wire.rung_of(spacing)) // wire.LADDER * wire.LADDER)
        else:
            weights = Rounded.of(moved, spacing_for(FINEST_BITS), by_row=True)
        arrays = [np.array([min(rule.steps, wire.LARGEST)], np.int32), *weights.arrays]
        for name, values in rule.state.items():
            if name in rule.sizes:
                arrays += _sizes_as_arrays(values, rule.steps)
            elif (block.kind, name) == ("matrix", "momentum"):
                grid = spacing_for(coding.momentum_bits) / block.fineness
                arrays += Rounded.of(cube_root(values), grid, by_row=False).arrays
            else:
                arrays += Rounded.of(values, spacing_for(coding.momentum_bits) / block.fineness, by_row=True).arrays
        return wire.pack(self._label, *arrays)

    @classmethod
    def read(cls, block: Block, settings: WholeSettings, message: bytes) -> Self:
        """No bytes are the base."""
        state = cls(block, settings)
        if not message:
            return state
        rule = state.rule
        counts = [1, rounding.ARRAYS, *(3 if name in rule.sizes else rounding.ARRAYS for name in rule.state)]
        arrays = iter(wire.unpack(state._label, message, sum(counts), block.size))
        (steps,), weights, *parts = ([next(arrays) for _ in range(count)] for count in counts)
        rule.steps = int(wire.shaped(steps, 1)[0])
        if rule.steps < 0:
            raise Damaged("the count of steps is out of range")
        state.weights = block.freed(block.base + Rounded.read(weights, block.shape).values())
        for (name, like), part in zip(rule.state.items(), parts, strict=True):
            if name in rule.sizes:
                rule.state[name] = _read_sizes(part, like.size).reshape(like.shape)
            else:
                values = Rounded.read(part, (len(like), like.shape[1])).values()
                rule.state[name] = cube(values) if (block.kind, name) == ("matrix", "momentum") else values
        return state

    @property
    def _label(self) -> bytes:
        return b"state %d %s" % (self.block.number, " ".join(self.rule.state).encode())


def cube_root(matrix: Values) -> Values:
    """Of its singular values. Rounding adds even noise, which would drown the weak directions that Muon enlarges."""
    if matrix.shape[0] > matrix.shape[1]:
        return np.ascontiguousarray(cube_root(matrix.T).T)
    size = spread(matrix) + TINY
    unit = matrix / np.float32(size)
    energies, turn = np.linalg.eigh(unit @ unit.T)
    gains = np.cbrt(size / (np.maximum(energies, 1e-6 * energies[-1]) + TINY))
    return np.asarray(turn * gains @ turn.T @ unit, np.float32)


def cube(root: Values) -> Values:
    with np.errstate(all="ignore"):
        return require_sound(root @ (root.T @ root) if root.shape[0] > root.shape[1] else root @ root.T @ root)


def _sizes_as_arrays(sizes: Values, seed: int) -> list[Integers]:
    """They move by less than a rung in a step, so they are rounded up or down at random."""
    is_zero = sizes.ravel() < TINY
    logs = np.log2(sizes.ravel()[~is_zero]) * wire.LADDER
    rungs = np.floor(logs + np.random.default_rng(seed).random(len(logs))).astype(np.int32)
    middle = math.floor(np.median(rungs)) if len(rungs) else 0
    return [is_zero.astype(np.int32), np.array([middle], np.int32), rungs - middle]


def _read_sizes(arrays: list[Integers], count: int) -> Values:
    live, sizes = wire.shaped(arrays[0], count) == 0, np.zeros(count, np.float32)
    sizes[live] = wire.size_of(wire.shaped(arrays[1], 1) + wire.shaped(arrays[2], int(live.sum())))
    return require_sound(sizes)
