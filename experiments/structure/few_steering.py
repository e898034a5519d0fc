"""What it costs if no site reports a loss on fewer than `least_rows` steering rows. See journal/few-steering-rows.md.

    python -m experiments.structure.few_steering ROWS TURNS SEED

This file is the task too: a fifth of its labels are noise, so small sites overfit.
"""

import math
import os
import sys
from unittest.mock import patch

import torch
from torch import nn

CENTRES = 0.45 * torch.randn(24, 32, generator=torch.Generator().manual_seed(0))


def build_model():
    return nn.Sequential(nn.Linear(32, 192), nn.ReLU(), nn.Linear(192, 128), nn.ReLU(), nn.Linear(128, 8))


def rows(count, mix, seed, noise):
    random = torch.Generator().manual_seed(seed)
    clusters = torch.multinomial(mix.repeat(3), count, True, generator=random)
    features, is_wrong = (
        CENTRES[clusters] + torch.randn(count, 32, generator=random),
        torch.rand(count, generator=random),
    )
    return features, torch.where(is_wrong < noise, torch.randint(8, (count,), generator=random), clusters % 8)


def site_data(site):
    return rows(int(os.environ["ROWS"]), 1 + 9 * torch.eye(8)[site.index % 8], 1 + site.index, 0.2)


def heldout():
    return rows(8000, torch.ones(8), 0, 0)


def main():
    from skerry.lab.simulate.run import run
    from skerry.lab.simulate.sweep import grid, trial_of
    from skerry.passes.source.task_gradients import TaskGradients
    from skerry.validation import draw

    os.environ["ROWS"], turns, seed = sys.argv[1:]
    sites = "sites=16 cell_size=8" if turns == "whole" else "sites=8"
    line = f"task={__file__} {sites} seed={seed} steps=64 gossip=1 align.models=12 turns={turns}"
    told, sizes = TaskGradients.withheld_loss, draw._sizes

    def gated(gradients):
        return told(gradients) if len(gradients.cut.steering) >= 48 else (0.0, 0)

    def larger(new, *others):
        found = sizes(new, *others)
        return found._replace(steering=max(found.steering, 48 * (new >= math.ceil(48 / draw.LARGEST_SHARE))))

    for name, loss, size in ("as it is", told, sizes), ("silent", gated, sizes), ("48 rows", gated, larger):
        with patch.object(TaskGradients, "withheld_loss", loss), patch.object(draw, "_sizes", size):
            found = run(trial_of(next(grid(line))))
        print(*sys.argv[1:], name, found["plain_accuracy"], found["accuracy"], flush=True)


if __name__ == "__main__":
    main()
