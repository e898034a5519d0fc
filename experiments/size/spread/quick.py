"""Shortcuts that leave the arithmetic of a pass as it is."""

from collections import Counter

import numpy as np

from skerry.whole import gradients, wire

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


def install():
    gradients.read = lambda block, ahead: ahead.pop().result() if len(ahead) > 1 else _read(block, ahead[0])
    wire.pack = lambda label, *arrays: (
        Unpacked(label, arrays) if label.startswith((b"state", b"total")) else _pack(label, *arrays)
    )
    wire.unpack = lambda label, message, *limits: (
        message.arrays if isinstance(message, Unpacked) else _unpack(label, message, *limits)
    )


_pack, _unpack, _read = wire.pack, wire.unpack, gradients.read
