"""Passes without some sites, with and without the absent rows' classes taken out of the loss.

python -m experiments.seal.present "task=experiments.seal.zoo sites=8 away=0,3 shift=0,1 seed=1,2 steps=60 budget=12"

The last sites leave after a twentieth of the passes. See journal/bug-passes-without-much-of-the-weight.md.
"""

import json
import sys

import torch

from experiments.seal.watching import watched_run
from skerry.data.batches import label_counts
from skerry.learning.simulate import aligning, members
from skerry.learning.simulate.sweep import grid


def compare(settings):
    found, settings = dict(settings), dict(settings, **{"align.dead": 0.25})
    away, floor, apply = int(settings.pop("away")), float(settings.pop("shift")), members.Members.apply
    hear, last, shift = aligning._Run.hear, [], []

    def deaths(trial, _):
        return dict.fromkeys(range(trial.sites - away, trial.sites), 0.05)

    def step(self, totals, progress):
        apply(self, totals, progress)
        if floor and progress > 0.05 and not shift:
            rows = torch.nn.utils.rnn.pad_sequence([label_counts(each) for each in self._rows.values()], True).float()
            shift.append((rows[: len(rows) - away].sum(0) / rows.sum(0).clamp(1)).clamp(floor).log())
            self._model.register_forward_hook(lambda _, __, out: out + shift[0])

    def listen(self, correction, **others):
        last.append(self.own.corrected(correction))
        shift[:] = [0]
        return hear(self, correction, **others)

    def align(setup, averaged, scores):
        result = aligning.align(setup, averaged, scores)
        found.update(average=round(scores(averaged)["accuracy"], 1), last=round(scores(last[0])["accuracy"], 1))
        found.update(passes=result[1].get("passes"))
        return result

    watched_run(settings, deaths, step, listen, align)
    print(json.dumps(found), flush=True)


if __name__ == "__main__":
    for each in grid(sys.argv[1]):
        compare(each)
