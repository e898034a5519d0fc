"""Time and peak memory of the codec, from a simulator's tiny pieces to a model of 50M values.

Usage: python experiments/merge/codec_speed.py VALUES PIECES [BITS]
"""

import resource
import sys
import time

import numpy as np

from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors.codec import Codec

MEMBERS, CELLS = 32, 18


def timed(label, work, calls=1):
    began_s = time.process_time()
    result = work()
    print(f"{label}: {1000 * (time.process_time() - began_s) / calls:.3f} ms of CPU")
    return result


def main(values, pieces, bits=None):
    layout = Layout((TensorSpec("weight", (int(values),), "float32"),))
    codec, random = Codec(layout, bits, int(pieces)), np.random.default_rng(0)
    initial, state = ({"weight": random.standard_normal(layout.size, np.float32)} for _ in range(2))
    parts = timed("encode", lambda: codec.encode(state, initial, 1000, 1000, 0))
    print(f"{sum(map(len, parts)) / codec.sizes.contribution_bytes:.1%} of the planned size")
    sums = timed("add_parts", lambda: [codec.add_parts(0, [p] * MEMBERS, [1000] * MEMBERS) for p in parts[:20]], 20)
    totals = timed("add_sums", lambda: [codec.add_sums(0, [s] * CELLS, 576_000) for s in sums], 20)
    totals = [bytes(bytearray(totals[0])) for _ in parts]
    timed("assemble", lambda: codec.assemble(totals, 576_000, initial))
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000:.0f} MB")


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
