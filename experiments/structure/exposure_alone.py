"""The worst case of `exposure.py`: a wide layer, independent features and no gossip. See journal/small-sites.md.

Usage: python experiments/structure/exposure_alone.py FEATURES
"""

import sys

import numpy as np
import torch
from torch import nn
from torch.nn.functional import normalize

from skerry.data.batches import Rows, shuffled
from skerry.learning.recipe import Recipe

SIZES, TRIALS, STEPS, UNITS, READ = (16, 24, 32, 48, 64), 20, (1, 16, 256), 1024, 0.95


def best_cosines(width, size, seed):
    torch.manual_seed(seed)
    model, features = nn.Sequential(nn.Linear(width, UNITS), nn.ReLU(), nn.Linear(UNITS, 4)), torch.randn(size, width)
    rows, initial = Rows(features, torch.randint(4, (size,))), model[0].weight.detach().clone()
    recipe = Recipe(model, rows.label_counts())
    for step, batch in zip(range(1, max(STEPS) + 1), shuffled(rows, 32, [seed]), strict=False):
        recipe.step(batch, step / 2048)
        if step in STEPS:
            change = model[0].weight.detach() - initial
            change -= initial * (change * initial).sum() / initial.square().sum()  # a keeper can take out the decay
            yield float((normalize(change, dim=1) @ normalize(features, dim=1).T).abs().max())


def main(width):
    print(f"rows | after {STEPS} steps: the best cosine, and the share of sites that show a row")
    for size in SIZES:
        cosines = np.array([list(best_cosines(int(width), size, seed)) for seed in range(TRIALS)]).T
        print(size, *(f"| {each.max():.2f} {(each > READ).mean():.0%}" for each in cosines))


if __name__ == "__main__":
    main(*sys.argv[1:])
