"""What a shuffle within a window costs a site whose log has long stretches of one fault.

python -m experiments.training.shuffle_window
"""

import itertools

import numpy as np
import torch

from skerry.learning.recipe import Recipe
from skerry.tasks import tiny
from skerry.tasks.loading import FleetInfo
from skerry.tasks.turbine import CLASSES, Turbine

STRETCH_ROWS, STRETCHES, BATCH = 4096, 2 * CLASSES, 32
ROWS = STRETCH_ROWS * STRETCHES


def shuffled_within(window, random):
    """Each row that leaves the window is a random one, and makes room for the next in the log."""
    log = iter(range(ROWS))
    held = list(itertools.islice(log, window))
    for row in log:
        place = random.integers(window)
        yield held[place]
        held[place] = row
    yield from random.permutation(held)


def accuracy(window, seed):
    torch.manual_seed(seed)
    random, turbine, model = np.random.default_rng(seed), Turbine(0, FleetInfo(1, seed)), tiny.build_model()
    faults = np.concatenate([random.permutation(CLASSES) for _ in range(STRETCHES // CLASSES)])
    features, labels = map(torch.from_numpy, turbine.observe(faults.repeat(STRETCH_ROWS), random))
    recipe, batches = Recipe(model, labels.bincount()), torch.tensor([*shuffled_within(window, random)]).split(BATCH)
    for step, batch in enumerate(batches):
        recipe.step((features[batch], labels[batch]), step / len(batches))
    features, labels = map(torch.from_numpy, turbine.heldout_rows(5000))
    return 100 * float((model(features).argmax(1) == labels).float().mean())


if __name__ == "__main__":
    for window in (1, STRETCH_ROWS // 4, STRETCH_ROWS, 4 * STRETCH_ROWS, ROWS):
        print(f"{window:6} rows:", *(f"{accuracy(window, seed):.1f}" for seed in (1, 2, 3)))
