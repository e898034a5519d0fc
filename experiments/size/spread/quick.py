"""Shortcuts for an owner's step, which leave its arithmetic as it is but for the last bits of floats."""

import numpy as np
import torch

from skerry.merge.align.whole import gradients, states, steps, totals, wire
from skerry.merge.align.whole.blocks import spread


class Unpacked:
    """Stands for a state's or a total's message. Packing loses nothing, so it can be left out."""

    def __init__(self, label, arrays):
        self.label, self.arrays = label, [each.ravel() for each in arrays]

    def narrowed(self):
        """For sending."""
        kinds = (np.min_scalar_type(-1 - int(np.abs(each).max(initial=0))) for each in self.arrays)
        return Unpacked(self.label, map(np.ndarray.astype, self.arrays, kinds))

    def packed_bytes(self):
        return len(_pack(self.label, *_wide(self)))


class Ahead:
    """A gradient's message, which a thread is reading already. The owner may read and change it twice."""

    def __init__(self, pool, block, message):
        self.copies = pool.submit(lambda: [values := _read(block, message), values.copy()])


def install(product, eigh):
    """`product` multiplies two matrices on many threads. The three functions below follow the shipped ones."""

    def newton_schulz(matrix):
        (a, b, c), x = steps.NEWTON_SCHULZ, matrix.T if (is_tall := matrix.shape[0] > matrix.shape[1]) else matrix
        for _ in range(5):
            gram = product(x, x.T)
            x = a * x + product(b * gram + c * product(gram, gram), x)
        return x.T if is_tall else x

    def cube_root(matrix):
        if matrix.shape[0] > matrix.shape[1]:
            return np.ascontiguousarray(cube_root(matrix.T).T)
        unit = matrix / np.float32(size := spread(matrix) + steps.TINY)
        energies, turn = (each.numpy() for each in eigh(torch.from_numpy(product(unit, unit.T))))
        gains = np.cbrt(size / (np.maximum(energies, 1e-6 * energies[-1]) + steps.TINY)).astype(np.float32)
        return product(product(turn * gains, turn.T), unit)

    def cube(root):
        is_tall = root.shape[0] > root.shape[1]
        return product(root, product(root.T, root)) if is_tall else product(product(root, root.T), root)

    steps.newton_schulz = newton_schulz
    states.cube_root, totals.cube_root, totals.cube, states.cube = cube_root, cube_root, cube, cube
    gradients.read = lambda _, ahead: ahead.copies.result().pop()
    wire.pack = lambda label, *arrays: (
        Unpacked(label, arrays) if label.startswith((b"state", b"total")) else _pack(label, *arrays)
    )
    wire.unpack = lambda label, message, *limits: (
        _wide(message) if isinstance(message, Unpacked) else _unpack(label, message, *limits)
    )


def _wide(message):
    return [each.astype(np.int32, copy=False) for each in message.arrays]


_pack, _unpack, _read = wire.pack, wire.unpack, gradients.read
