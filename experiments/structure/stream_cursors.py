"""Reads a stream that is too large to shuffle at several places at once. See journal/streams-at-several-places.md."""

import itertools

import torch
from torch import nn

from experiments.structure import stream_order

BATCHES, ROWS, HELD = 1080, 32, 40  # as 6.7 GB to 256 MB


def log(seed):
    """The weather drifts from cold to hot."""
    random = torch.Generator().manual_seed(seed)
    x = torch.randn(BATCHES * ROWS, 4, generator=random)
    x[:, 0] = torch.linspace(-2, 2, len(x))
    return x, (2 * x[:, :1]).sin() + x[:, :1] * x[:, 1:2]


class Stream:
    """With `shares`, all its iterators read through one handle, as a Dataset that keeps its file open does."""

    def __init__(self, shares):
        self.shares, self.reads, self.place = shares, 0, [0]

    def batches_from(self, start):
        self.reads += start % BATCHES
        place = self.place if self.shares else [0]
        place[0] = start % BATCHES
        while True:
            self.reads, place[0] = self.reads + 1, place[0] + 1
            yield torch.tensor((place[0] - 1) % BATCHES)


def at_places(stream, count):
    return map(next, itertools.cycle([stream.batches_from(n * BATCHES // count) for n in range(count)]))


def r2(order, seed):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(4, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 1))
    optimizer, (x, y) = torch.optim.Adam(model.parameters(), 3e-3, fused=True), log(0)
    for number in order:
        optimizer.zero_grad()
        nn.functional.mse_loss(model(x.view(BATCHES, ROWS, 4)[number]), y.view(BATCHES, ROWS, 1)[number]).backward()
        optimizer.step()
    x, y = log(1)
    return round(100 - 100 * float((model(x).detach() - y).square().mean() / y.var()), 1)


if __name__ == "__main__":
    stream_order.MOST_BYTES = HELD * (8 + stream_order.UPKEEP_BYTES)
    for places, shares in (0, False), (4, False), (16, False), (16, True):
        stream = Stream(shares)
        mixed = at_places(stream, places) if places else stream_order.mixed(stream.batches_from, BATCHES, [0], 1e9, 0)
        order = [int(each) for each in itertools.islice(mixed, 2 * BATCHES)]
        print(places, shares, [r2(order, seed) for seed in range(3)], f"{stream.reads / BATCHES:.1f} passes read")
