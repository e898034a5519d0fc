"""What each encoding would have cost a finished rehearsal, in bytes and in accuracy.

Takes every site's last checkpoint, which is not rounded, and merges them again in each way. Sizes are in bits a value.
Usage: python experiments/merge/encodings_of_a_run.py DIR TASK [--bits 2 3 4] [--seeds 3]
"""

import argparse
from pathlib import Path

import numpy as np

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.fleet.cells import KEEPERS
from skerry.tasks.loading import FleetInfo, load_task
from skerry.tasks.model import initial_model, load_state
from skerry.tasks.scoring import score
from skerry.tensors.codec import Codec
from skerry.tensors.files import read_state
from skerry.verify.record import INITIAL_FILE, RunRecord

BLOCK = 256
HEADERS = 1.07


class Run:
    def __init__(self, folder, task, pieces):
        run = RunRecord(folder)
        self.plan, self.initial = run.plan, read_state(folder / INITIAL_FILE)
        self.pieces = pieces or self.plan.merge.pieces
        stores = (Checkpoints(StateFolder(site.folder / "state").checkpoints, print) for site in run.sites)
        self.sites = [last for store in stores if (last := store.last(weights_only=True))]
        self.weights = [site.label.weight for site in self.sites]
        self.task = load_task(task)
        self.model = initial_model(self.task, self.plan.seed)
        self.heldout = self.task.heldout(FleetInfo(len(self.plan.sites), self.plan.seed))
        self.trainable = [tensor.name for tensor in self.plan.layout.tensors if tensor.trainable]
        self.exact = self.average(lambda change: change)

    def average(self, rounded):
        """Buffers stay exact, as they do in the shipped encoding."""

        def mean_change(name, start):
            sent = rounded if name in self.trainable else np.asarray
            changes = (site.label.weight * sent(site.weights[name].astype(float) - start) for site in self.sites)
            return sum(changes) / sum(self.weights)

        return {name: (start + mean_change(name, start)).astype(start.dtype) for name, start in self.initial.items()}

    def accuracy(self, state):
        load_state(self.model, state)
        return score(self.task, self.model, self.heldout)["accuracy"]

    def error(self, state):
        """The distance from the exact average, as a share of that average's distance from the start."""
        squares = [
            sum(np.square(s[name] - self.exact[name]).sum() for name in self.trainable) for s in (state, self.initial)
        ]
        return np.sqrt(squares[0] / squares[1])

    def bits(self, pieces):
        return 8 * sum(map(len, pieces)) / self.plan.layout.size


def on_a_shared_grid(run, bits, seed):
    """As shipped."""
    codec = Codec(run.plan.layout, bits, run.pieces)
    parts = [
        codec.encode(site.weights, run.initial, site.label.weight, site.label.typical_weight, 10_000 * seed + index)
        for index, site in enumerate(run.sites)
    ]

    def add(group):
        weights = [run.weights[site] for site in group]
        return [
            codec.add_parts(piece, [parts[site][piece] for site in group], weights) for piece in range(codec.pieces)
        ]

    cells = len(run.plan.cells)
    sums = [add(range(cell, len(parts), cells)) for cell in range(cells)]
    totals = [codec.add_sums(piece, [s[piece] for s in sums], sum(run.weights)) for piece in range(codec.pieces)]
    groups = [add(range(first, first + 4)) for first in range(0, min(len(parts) - 3, 32), 4)]
    sizes = {
        "largest": max(map(run.bits, parts)),
        "mean": np.mean([run.bits(part) for part in parts]),
        "four added": np.mean([run.bits(group) for group in groups]),
        "cell sum": run.bits(sums[0]),
        "final": run.bits(totals),
    }
    return codec.assemble(totals, sum(run.weights), run.initial), sizes


def in_fixed_blocks(run, bits, seed):
    """Whole bits, and a float16 scale for each block. The sum has no common grid, so the result goes out as float32."""
    random, top = np.random.default_rng(seed), 2 ** (int(bits) - 1) - 0.5

    def rounded(change):
        blocks = np.pad(change.reshape(-1), (0, -change.size % BLOCK)).reshape(-1, BLOCK)
        step = np.abs(blocks).max(1, keepdims=True) / top + 1e-30
        blocks = (np.floor(blocks / step - 0.5 + random.random(blocks.shape)) + 0.5) * step
        return blocks.reshape(-1)[: change.size].reshape(change.shape)

    size = int(bits) + 16 / BLOCK
    return run.average(rounded), {"largest": size, "mean": size, "four added": 32, "cell sum": 32, "final": 32}


def merge_models(run, sizes):
    """The busiest site's bulk bytes on the wire, in M."""
    members, cells = len(run.plan.cells[0]), len(run.plan.cells)
    summing = sizes["mean"] * (1 - 4 / members) + 2 * sizes["cell sum"] / members * (1 - 1 / cells)
    return HEADERS * (KEEPERS * sizes["largest"] + summing + sizes["final"]) / 32


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("task")
    parser.add_argument("--bits", type=float, nargs="+", default=[1.5, 2, 2.5, 3, 4, 6, 10])
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--pieces", type=int, help="for a small model standing in for a large one")
    options = parser.parse_args()
    run = Run(options.folder, options.task, options.pieces)
    exact = run.accuracy(run.exact)
    print(f"{len(run.sites)} sites, {run.plan.layout.size:,} values; the exact average scores {exact:.2f}")
    trials = [(on_a_shared_grid, bits) for bits in (*options.bits, None)]
    for encoding, bits in trials + [(in_fixed_blocks, bits) for bits in (2, 3, 4, 8)]:
        merges = [encoding(run, bits, seed) for seed in range(options.seeds if bits and bits <= 4 else 1)]
        costs = " ".join(f"{exact - run.accuracy(state):+.2f}" for state, _ in merges)
        state, sizes = merges[0]
        listed = ", ".join(f"{name} {size:.2f}" for name, size in sizes.items())
        print(
            f"{encoding.__name__} {bits or 'lossless'}: {listed}; merge {merge_models(run, sizes):.2f} M;"
            f" error {run.error(state):.2%}; costs {costs} points",
            flush=True,
        )


if __name__ == "__main__":
    main()
