"""What TF32 would do to gossip's measurements, emulated on a CPU by rounding both factors to ten bits.

python -m experiments.training.rough_products
"""

from unittest.mock import patch

import torch

from skerry.learning.gossip import blocks
from tests.learning.fleet import Site, mlp, plan_for, play_round


def to_tf32(values):
    return ((values.contiguous().view(torch.int32) + 0x1000) & ~0x1FFF).view(torch.float32)


def times_in_tf32(left, matrix):
    return (to_tf32(torch.from_numpy(left)) @ to_tf32(matrix)).numpy()


def distance_left(gap):
    """Of two sites that start `gap` apart in each weight, after 60 exchanges."""
    start = mlp(256)
    a, b = (Site(start, plan_for(start, round_bytes=20_000)) for _ in range(2))
    for index, site in enumerate((a, b)):
        site.wander(40 * gap, 100)
        site.wander(gap, index)
    before = (a.weights - b.weights).norm()
    for round in range(60):
        play_round([a.mixer, b.mixer], round)
    return (a.weights - b.weights).norm() / before


if __name__ == "__main__":
    for gap in (1e-3, 5e-5, 5e-6, 1e-6):
        exact = distance_left(gap)
        with patch.object(blocks, "_times", times_in_tf32):
            print(f"{gap:g}: float32 {exact:.3f}, TF32 {distance_left(gap):.3f}")
