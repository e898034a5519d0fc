"""What each way of coding the commit costs a simulated fleet, in bytes and in accuracy.

    python experiments/merge/commit_codes.py '{"task": "places", "sites": 16, "align": {"models": 1.6}}' --bits 1 2 3

Trains and aligns the fleet once, and then commits its models in each way. Sizes are in bits a value.
"""

import argparse
import copy
import pickle
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import torch

from skerry.data.batches import for_model, in_order
from skerry.fleet.cells import KEEPERS
from skerry.learning.simulate.aligning import align
from skerry.learning.simulate.fleet import Fleet
from skerry.learning.simulate.training import train_or_load
from skerry.learning.simulate.trial import Trial, set_up
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.scoring import score
from skerry.tensors import rounding
from skerry.tensors.codec import Codec

HEADERS = 1.07
LOST = 0.05  # of the sites, whose contributions never arrive


def _state_and_rows(site):
    return state_of(site.model), site.rows


def trained_fleet(trial, cache):
    """The preview, and each site's model and weight after aligning."""
    if cache and cache.exists():
        return pickle.loads(cache.read_bytes())
    with Fleet(trial) as fleet:
        train_or_load(fleet)
        preview = mean(*zip(*fleet.each_site(_state_and_rows), strict=True))
        if trial.align.models:
            align(fleet)
        found = preview, *zip(*fleet.each_site(_state_and_rows), strict=True)
    if cache:
        cache.write_bytes(pickle.dumps(found))
    return found


def mean(states, weights):
    def of(name):
        return sum(w * state[name].astype(float) for state, w in zip(states, weights, strict=True)) / sum(weights)

    return {name: np.asarray(of(name)).astype(values.dtype) for name, values in states[0].items()}


class Run:
    def __init__(self, trial, cache):
        self.setup, (self.preview, states, weights) = set_up(trial), trained_fleet(trial, cache)
        self.all_weights, self.typical_weight = weights, np.mean(weights)
        self.sites = np.random.default_rng(0).permutation(trial.sites)[round(LOST * trial.sites) :].tolist()
        self.states, self.weights = [states[site] for site in self.sites], [weights[site] for site in self.sites]
        self.model, self.layout = copy.deepcopy(self.setup.initial).eval(), layout_of(self.setup.initial)
        self.initial, self.exact = state_of(self.model), mean(self.states, self.weights)
        self.heldout = self.setup.task.heldout(FleetInfo(trial.sites, trial.seed))
        self.exact_accuracy, self.exact_outputs = self.judge(self.exact)

    @torch.no_grad()
    def judge(self, state):
        load_state(self.model, state)
        *inputs, _ = for_model(next(iter(in_order(self.heldout, 2048))), self.model)
        return score(self.setup.task, self.model, self.heldout)["accuracy"], self.model(*inputs).softmax(1)

    def distance(self, first, second):
        trainable = (tensor.name for tensor in self.layout.tensors if tensor.trainable)
        return np.sqrt(sum(np.square(first[name] - second[name]).sum() for name in trainable))

    def commit(self, bits, reference, version=2):
        cells = self.setup.cells
        codec = Codec(self.layout, bits, max(1, self.layout.size // 1700), version=version)
        parts = [
            codec.encode(state, reference, weight, self.typical_weight / (3 - version), site)
            for site, state, weight in zip(self.sites, self.states, self.weights, strict=True)
        ]
        pieces, total_weight, step = range(codec.pieces), sum(self.weights), len(cells)
        sums = [
            [codec.add_parts(p, [part[p] for part in parts[cell::step]], self.weights[cell::step]) for p in pieces]
            for cell in range(step)
        ]
        totals = [codec.add_sums(p, [cell_sum[p] for cell_sum in sums], total_weight) for p in pieces]
        final = codec.assemble(totals, total_weight, reference)
        *sizes, cell_sum, total = (8 * sum(map(len, each)) / self.layout.size for each in (*parts, sums[0], totals))
        members = len(cells[0])
        summing = np.mean(sizes) * (1 - (KEEPERS + 1) / members) + 2 * cell_sum / members * (1 - 1 / step)
        accuracy, outputs = self.judge(final)
        return (
            f"largest {max(sizes):.2f}, mean {np.mean(sizes):.2f}, cell {cell_sum:.2f}, total {total:.2f};"
            f" commit {HEADERS * (KEEPERS * max(sizes) + summing + total) / 32:.3f} M;"
            f" error {self.distance(final, self.exact) / self.distance(self.exact, self.initial):.1%},"
            f" in probabilities {(outputs - self.exact_outputs).abs().sum(1).mean() / 2:.2%};"
            f" costs {self.exact_accuracy - accuracy:+.2f}"
        )


def independently(run, bits):
    random = np.random.default_rng(0)
    with mock.patch.object(rounding.Rounding, "_thresholds", lambda _, __, count: random.random(count)):
        return run.commit(bits, run.initial)


def at_one_scale(run, bits):
    with mock.patch.object(rounding, "_root_mean_square", lambda _: 1.0):
        return run.commit(bits, run.initial)


def without_fades(run, bits):
    with mock.patch.object(rounding, "_fade", lambda *_: 0.0):
        return run.commit(bits, run.initial)


def systematically(run, bits):
    """Each site's thresholds begin where those of the site before it ended, as in systematic sampling.

    A site would need the weights of those before it, and the aligned model. The sum would still decode without either.
    """
    every = np.array(run.all_weights, float)
    before, segment = every.cumsum() - every, rounding.Rounding._segment
    init = rounding.Rounding.__init__

    def with_reference(self, band, state, initial, site):
        init(self, band, state, initial, site)
        self.reference = rounding.Rounding.__new__(rounding.Rounding)
        init(self.reference, band, run.exact, initial, site)
        self._fades, self._offsets, self.before = self.reference._fades, self.reference._offsets, before[site]
        self.changes = self.reference._changes.astype(float)
        for (_, view), fade, start in zip(band.views(self.changes), self._fades, self._initial, strict=True):
            view -= fade * start

    def remembering_level(self, piece, level, weight, **options):
        self.level = level
        return segment(self, piece, level, weight, **options)

    def thresholds(self, piece, count):
        share = self._band.share(piece)
        levels = self.level / rounding._LEVELS_PER_BIT + self._offsets[share.tensors] + piece / self._band.pieces
        steps = self.before * self.changes[share.places] / np.exp2(np.floor(levels)).repeat(share.lengths)
        return (np.random.default_rng(piece).random(count) + steps) % 1

    patches = {"__init__": with_reference, "_segment": remembering_level, "_thresholds": thresholds}
    with mock.patch.multiple(rounding.Rounding, **patches), mock.patch.object(run, "typical_weight", every.max()):
        return run.commit(bits, run.initial)  # all sites must share one grid, which the heaviest then sets


WAYS = {
    "systematic": systematically,
    "shipped": lambda run, bits: run.commit(bits, run.initial),
    "version-1": lambda run, bits: run.commit(bits, run.initial, version=1),
    "independent": independently,
    "one-scale": at_one_scale,
    "no-fades": without_fades,
    "against-preview": lambda run, bits: run.commit(bits, run.preview),  # leaves out the cost of keeping the reference
    "against-aligned": lambda run, bits: run.commit(bits, run.exact),  # likewise, and of agreeing on its bytes
}


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("trial", type=lambda text: msgspec.json.decode(text, type=Trial))
    parser.add_argument("--bits", type=float, nargs="+", default=[0.5, 1, 1.5, 2, 3, 4])
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--cache", type=Path, help="a file that keeps the trained fleet")
    options = parser.parse_args()
    run = Run(options.trial, options.cache)
    change = run.distance(run.exact, run.initial)
    print(
        f"{run.layout.size:,} values; the exact average scores {run.exact_accuracy:.2f}. Beside its change,"
        f" a site is {np.median([run.distance(state, run.exact) for state in run.states]) / change:.2f} from it,"
        f" and the correction is {run.distance(run.exact, run.preview) / change:.2f}."
        f" Weights vary by {np.std(run.weights) / np.mean(run.weights):.2f} of their mean."
    )
    for way in options.ways:
        for bits in options.bits:
            print(f"{way} {bits}: {WAYS[way](run, bits)}", flush=True)


if __name__ == "__main__":
    main()
