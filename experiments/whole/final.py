"""One trial of the learning simulator, and the mean score of the tenth of the sites that its final model serves worst.

    python -m experiments.whole.final "task=gearbox sites=600 budget=5" [FILE]

FILE gets the final weights.
"""

import copy
import sys
from statistics import fmean

import torch

from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of, use_one_core
from skerry.tasks.model import load_tensors
from skerry.tasks.scoring import score


def worst_tenth(setup, weights, figures):
    for path in sys.argv[2:]:
        torch.save(weights, path)
    load_tensors(model := copy.deepcopy(setup.initial), weights)
    name, task = "r2" if "r2" in figures else setup.trial.metric or "accuracy", setup.task
    rows = (task.site_heldout(setup.info(site)) for site in range(setup.trial.sites))
    scores = sorted(score(task, model, each)[name] for each in rows)
    return {"worst_tenth": fmean(scores[: max(1, len(scores) // 10)])}


if __name__ == "__main__":
    use_one_core()
    found = run(trial_of(next(grid(sys.argv[1]))), worst_tenth)
    print(sys.argv[1], "|", *(f"{name}={each:.4g}" for name, each in found.items()))
