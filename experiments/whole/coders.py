"""The coders of whole passes beside those that lost: bits, error and time for one block. See journal/whole-passes.md.

python -m experiments.whole.coders
"""

import time

import numpy as np

from experiments.whole import snapshot
from experiments.whole.directions_and_rest import Rounded
from skerry.formats.whole import WholeSettings
from skerry.linux import keep_little_freed_memory
from skerry.merge.align.whole import wire
from skerry.merge.align.whole.blocks import cut, spread
from skerry.merge.align.whole.factors import Factors
from skerry.tensors import planes, rice

SIDE = 256


def timed(function, *arguments):
    began = time.process_time()
    results = [function(*arguments) for _ in range(100)]
    return results[0], 1e7 * (time.process_time() - began) / SIDE**2


def bits(message):
    return 8 * len(message) / SIDE**2


def entropy_coders(random):
    for scale in (0.15, 0.3, 0.6, 5):
        values = wire.whole_numbers(random.laplace(scale=scale, size=SIDE**2))
        shares, plane = np.unique_counts(values).counts / values.size, ((values << 1) ^ (values >> 31)).astype(np.uint8)
        coders = {
            "peeled": (lambda v=values: wire.pack(b"", v), lambda m: wire.unpack(b"", m, 1, SIDE**2)),
            "rice": (lambda v=values: rice.encode(v.astype(np.int64)), lambda m: rice.decode(m, SIDE**2)),
            "zstd": (
                lambda p=plane: planes.pack(p[None]).body,
                lambda m: planes.unpack(planes.Segment(0, 1, m), SIDE**2),
            ),
        }
        print(f"entropy {-shares @ np.log2(shares):.3f}", end="")
        for name, (write, read) in coders.items():
            message, write_ns = timed(write)
            print(f" | {name} {bits(message):.3f}, {write_ns:.1f} + {timed(read, message)[1]:.1f} ns", end="")
        print()


def gradient_coders(random):
    left, right = random.normal(size=(2, SIDE, 128)).astype(np.float32)
    gradient = left * np.arange(1, 129, dtype=np.float32) ** -0.7 @ right.T
    rest = Rounded.of(gradient, np.ones(SIDE, bool), 2.8, 4, 5)
    for name, rounded in {"4 directions and the rest": rest, "16 directions": Factors.of(gradient, 16, 4, 0.6)}.items():
        error = spread(rounded.values() - gradient) / spread(gradient)
        print(f"{name}: {bits(wire.pack(b'', *rounded.arrays)):.2f} bits, error {error:.2f}")
    [block] = cut({"weights": random.normal(size=(SIDE, SIDE)).astype(np.float32)}, WholeSettings(SIDE**2))
    print(f"a snapshot: {bits(snapshot.take(block, gradient, 5)):.2f} bits")


if __name__ == "__main__":
    keep_little_freed_memory(1 << 24)
    entropy_coders(np.random.default_rng(0))
    gradient_coders(np.random.default_rng(0))
