"""Times a whole pass's own work on one block, beside its floor, and adds that up for a site. No gradient is taken.

    OMP_NUM_THREADS=1 python -m benchmarks.block [SIDE]

A floor counts products at the speed of a large one, coded bytes and eigenvectors at their libraries' speeds, and one
copy's time for each matrix that is read or written.
"""

import statistics
import sys
import time
from collections import defaultdict

import constriction
import numpy as np

from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole.blocks import cut
from skerry.merge.align.whole.gradients import Sender
from skerry.merge.align.whole.part_view import PartView
from skerry.merge.align.whole.parts import joined, parts_of
from skerry.merge.align.whole.steering import Steering
from skerry.merge.align.whole.steps import Pace

WEIGHTS, MEMBERS, PASSES, LINK_BYTES_S = 50e6, 32, 12, 250_000
SIDE = int(sys.argv[1]) if len(sys.argv) > 1 else 512
SETTINGS = WholeSettings(SIDE**2)
THIN = SETTINGS.coding.up_bits / SETTINGS.coding.factor_bits / 2  # a product with a factor, against a square one
CUBE, NEWTON_SCHULZ = 1.5, 10  # in square products. A symmetric one counts half


def main():
    random, times = np.random.default_rng(0), defaultdict(list)

    def timed(what, work, *arguments):
        began_s, result = time.process_time(), work(*arguments)
        times[what].append(time.process_time() - began_s)
        return result

    def noise():
        return random.standard_normal((SIDE, SIDE), np.float32)

    (part,) = parts_of(cut({"weight": noise() / 30}, WholeSettings(SIDE**2)), SETTINGS)
    sender, view, state = Sender(part.blocks[0], SETTINGS.coding), PartView(), b""
    steering = Steering(shares=dict.fromkeys(range(MEMBERS), 1 / MEMBERS), pace=Pace(1.0, 0.001))
    coder, even = (
        constriction.stream.stack.AnsCoder(),
        constriction.stream.model.Categorical(np.ones(256), perfect=False),
    )

    def step(state, gradients):
        return part.step(state, part.total(gradients, steering))

    for _ in range(PASSES):
        gradient = timed("product", np.matmul, noise() / np.arange(1, SIDE + 1, dtype=np.float32) ** 0.7, noise())
        timed("copy", np.copyto, noise(), gradient)
        timed("eigenvectors", np.linalg.eigh, gradient @ gradient.T)
        timed("encode", coder.encode_reverse, random.integers(256, size=10**6, dtype=np.int32), even)
        timed("decode", coder.decode, even, 10**6)

        sent = joined([timed("send", sender.send, gradient)])
        state = timed("step", step, state, dict.fromkeys(range(MEMBERS), sent))
        change = timed("follow", view.following, part, state).update_since(part, view.lineage)
        view = timed("apply", view.updated, part, change)

    took = {what: statistics.median(each) for what, each in times.items()}
    up, down, on = (len(each) / 1e6 for each in (sent, change, state))
    needs = {
        "apply": {"decode": down, "copy": 3},
        "send": {"product": 4 * THIN, "encode": up, "copy": 3},
        "follow": {"decode": on, "product": CUBE + 1.5, "encode": down, "copy": 4},
        "step": {"decode": on + MEMBERS * up, "encode": on, "eigenvectors": 1, "copy": MEMBERS + 4}
        | {"product": MEMBERS * THIN + NEWTON_SCHULZ + 2 * CUBE + 1},
    }
    blocks, site = WEIGHTS / SIDE**2, np.zeros(2)
    print(", ".join(f"{what} {1e3 * took[what]:.2f} ms" for what in took if what not in needs))
    for what, counts in needs.items():
        floor_s = sum(took[unit] * count for unit, count in counts.items())
        site += np.array([took[what], floor_s]) * blocks / (MEMBERS if what in ("follow", "step") else 1)
        print(f"{what:7}{1e3 * took[what]:6.1f} ms a block, and its floor {1e3 * floor_s:.1f}")
    link_s = 1e6 * blocks * (up + down + on / MEMBERS) / LINK_BYTES_S
    print(f"A site works for {site[0]:.2f} s a visit. The floor is {site[1]:.2f} s, and its link takes {link_s:.0f} s.")


if __name__ == "__main__":
    main()
