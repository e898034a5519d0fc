"""The learning simulator's sketched turns, with other rules for uneven cells and for BatchNorm.

    python -m experiments.tail.turns "task=echoes sites=600 budget=5 align.pooled=true" power=1 fade=1

With `shipped=1` the decay is the source's own. journal/uneven-cells.md has past runs.
"""

import copy
import dataclasses
import sys

import torch
from msgspec.structs import replace
from torch.nn import functional as F

from experiments.tail import quick
from skerry.lab.simulate import aligning
from skerry.lab.simulate.members import Members
from skerry.lab.simulate.pooled import CellGradients
from skerry.lab.simulate.run import run_stages
from skerry.lab.simulate.sweep import grid, trial_of, use_one_core
from skerry.lab.simulate.trial import set_up
from skerry.passes.sketched.shared import SharedModel

X = {"power": 0.0, "rows": 30_000.0, "fade": 0.0, "fixed": 0.0, "mixed": 0.0, "size": 1.0, "live": 0.0}
X |= {"adjust": 0.0, "taught": 0.0, "shipped": 0.0}
X |= {name: float(value) for name, value in (each.split("=") for each in sys.argv[2:])}
_pace = SharedModel._pace


def pace(self, progress):
    """By this `power` of the turn's weight, against so many `rows`."""
    quick.use()
    if X["live"]:
        F.batch_norm = live_norm
        for name, values in self.norms.statistics.items():
            values.copy_(self._tensors[name])
    self.pace = _pace(self, progress) * (1 if self.turn.is_closing else min(1, self.weight / X["rows"]) ** X["power"])
    return self.pace


def fade(self, share, *_):
    """Layers before a BatchNorm fade too: by that share of the usual decay, or by a `fixed` one."""
    *others, last = (block for block in self.descent.blocks if min(block.shape) > 1)
    last.weights.mul_(1 - share)
    fixed = X["fixed"] * self.pace * (self.turn.end - self.turn.start) / self.turn.passes
    for block in others:
        block.weights.mul_(1 - X["fade"] * share - fixed)


def live_norm(values, mean, variance, weight, bias, training, momentum, eps):
    """By the statistics of the pooled batch, which no fleet can have."""
    return quick.batch_norm(values, mean, variance, weight, bias, torch.is_grad_enabled(), momentum, eps)


def mixed_members(self, setup, *others, begin=Members.__init__):
    """Every turn draws its rows from all sites, which no fleet can."""
    begin(self, setup, *others)
    gradients = CellGradients(setup.task, self._model, self._rows)
    self._cells = [{-1: (cell[-1][0], gradients, cell[-1][2])} for cell in self._cells]


def add_to(self, aligner, add=CellGradients.add_to):
    """A turn may `adjust` its loss for each site's classes, or be `taught` by the model that was handed in."""
    if not aligner.round:
        self.teacher = None if aligner.turn.is_closing or not aligner.turn.number else copy.deepcopy(self._model)
    if X["adjust"] and not aligner._shared.notes.is_surveying:
        aligner._shared.notes.adjusts = not aligner.turn.is_closing
    add(self, aligner)


def taught_loss(self, pool, chosen, plain=CellGradients._loss):
    """The odds among the wrong classes stay near the teacher's (Lee et al. 2022)."""
    if not (X["taught"] and self.teacher and torch.is_grad_enabled()):
        return plain(self, pool, chosen)
    outputs = []
    with self._model.register_forward_hook(lambda *call: outputs.append(call[-1])):
        loss = plain(self, pool, chosen)
    with torch.no_grad():
        outputs.append(self.teacher(pool.features[chosen]))
    own, taught = (
        (each.float().scatter(1, pool.labels[chosen, None], -1e4) / 2).log_softmax(1) for each in outputs[-2:]
    )
    pull = 4 * X["taught"] * F.kl_div(own, taught, reduction="batchmean", log_target=True)
    return loss + pull - pull.detach()


def with_larger_passes(setup):
    """Of that `size`, for free."""
    sums, size = setup.align.sums, int(X["size"] * setup.align.sums.each_pass.total_bytes)
    sums = replace(sums, each_pass=replace(sums.each_pass, addend_bytes=size, total_bytes=size))
    return dataclasses.replace(setup, align=replace(setup.align, sums=sums))


def report(found):
    """In place of the seal."""
    print(*sys.argv[1:], "|", *(f"{name}={each:.4g}" for name, each in found.items()))
    sys.exit()


if __name__ == "__main__":
    use_one_core()
    aligning._Run.hear = lambda run, correction, **_: report(run._scores(run.own.corrected(correction)))
    torch.set_flush_denormal(True)
    SharedModel._pace, SharedModel._fade = pace, SharedModel._fade if X["shipped"] else fade
    CellGradients.add_to, CellGradients._loss = add_to, taught_loss
    if X["mixed"]:
        Members.__init__ = mixed_members
    run_stages(with_larger_passes(set_up(trial_of(next(grid(sys.argv[1]))))))
