"""Shortcuts for an owner's step, which leave its arithmetic as it is but for the last bits of floats."""

from collections import Counter

import numpy as np
import torch

from skerry.whole import gradients, states, steps, totals, wire
from skerry.whole.blocks import spread

MEASURED = 50  # of so many states and totals, one is really packed, for its length


class Unpacked:
    """Stands for a message that never leaves its process. Packing loses nothing, so it can be left out."""

    counts, lengths = Counter(), {}

    def __init__(self, label, arrays):
        self.label, self.arrays = label, [each.ravel().astype(np.int32, copy=False) for each in arrays]
        if self.counts[label] % MEASURED == 0:
            self.lengths[label] = len(_pack(label, *arrays))
        self.counts[label] += 1

    def __len__(self):
        return self.lengths[self.label]

    def __reduce__(self):
        return bytes, (_pack(self.label, *self.arrays),)


class Ahead(list):
    """A gradient's message, which a thread is reading already. The owner changes what it reads, so that serves once."""

    def __init__(self, pool, block, message):
        super().__init__([message, pool.submit(_read, block, message)] if message else [])


def install(product, pool):
    """`product` multiplies two matrices on many threads. The three functions below follow the shipped ones."""
    roots = {}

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
        energies, turn = (each.numpy() for each in torch.linalg.eigh(torch.from_numpy(product(unit, unit.T))))
        gains = np.cbrt(size / (np.maximum(energies, 1e-6 * energies[-1]) + steps.TINY)).astype(np.float32)
        return product(product(turn * gains, turn.T), unit)

    def cube(root):
        is_tall = root.shape[0] > root.shape[1]
        return product(root, product(root.T, root)) if is_tall else product(product(root, root.T), root)

    def with_momentum(rule, total):
        """The momentum's root is begun as soon as the momentum is known."""
        ahead = steps.Rule._with_momentum(rule, total)
        momentum = rule.state["momentum"]
        roots[id(momentum)] = momentum, pool.submit(cube_root, momentum)
        return ahead

    steps.newton_schulz, steps.Muon._with_momentum = newton_schulz, with_momentum
    states.cube_root = lambda matrix: roots.pop(id(matrix))[1].result() if id(matrix) in roots else cube_root(matrix)
    totals.cube_root, totals.cube, states.cube = cube_root, cube, cube
    gradients.read = lambda block, ahead: ahead.pop().result() if len(ahead) > 1 else _read(block, ahead[0])
    wire.pack = lambda label, *arrays: (
        Unpacked(label, arrays) if label.startswith((b"state", b"total")) else _pack(label, *arrays)
    )
    wire.unpack = lambda label, message, *limits: (
        message.arrays if isinstance(message, Unpacked) else _unpack(label, message, *limits)
    )


_pack, _unpack, _read = wire.pack, wire.unpack, gradients.read
