"""The learning simulator with a faulty site 0. It takes the simulator's grids, with these settings besides:

fault    hidden (the gradients of all but the last layer), first (of the first layer), all, loss (the loss itself),
         rate (an own loop's), swell (the weights, at each step) or none
factor   by which that is multiplied
onset    the share of training after which it begins; 1 is the first pass, and 1.5 the twentieth of the site's passes

    python -m experiments.influence.faults "task=tiny sites=4,96 budget=10 steps=512 fault=hidden factor=16,65536"
"""

import sys
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import torch

from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.run import run
from skerry.lab.simulate.site import Site
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.passes.sketched.feeder import Feeder
from skerry.passes.source.task_gradients import TaskGradients

LAYERS = {"hidden": slice(-2), "first": slice(2), "all": slice(None)}
PASSES_A_UNIT = 40


class Fault:
    def __init__(self, kind, factor, onset):
        self.kind, self.factor, self.onset = kind, factor, onset
        self._loss_factor = factor if kind == "loss" else 1
        self.named, self._passes = {}, Counter()

    def hooks(self, model):
        stack = ExitStack()
        for weight in list(model.parameters())[LAYERS.get(self.kind, slice(0))]:
            stack.enter_context(weight.register_hook(lambda gradient: gradient * self.factor))
        return stack

    def pass_loss(self, gradients, batch, present=(), sound=TaskGradients._loss):
        """Of withheld rows too, and in the seal."""
        return sound(gradients, batch, present) * (self._loss_factor if self._is_due(gradients) else 1)

    def train_until(self, site, progress, sound=Site.train_until):
        if site.index or progress <= self.onset:
            sound(site, progress)
        else:
            self._train_badly(site, progress, sound)
        self._note(site.index, "training", site.mixer)

    def add_to(self, feeder, aligner, sound=Feeder.add_to):
        gradients = feeder.gradients
        index = gradients.site.index
        self._passes[index] += 1
        if not self._is_due(gradients):
            sound(feeder, aligner)
        else:
            with self.hooks(gradients.model):
                sound(feeder, aligner)
        self._note(index, "passes", aligner)

    def _is_due(self, gradients):
        return not gradients.site.index and self._passes[0] > (self.onset - 1) * PASSES_A_UNIT

    def _train_badly(self, site, progress, sound):
        step, before = site.recipe.step, [weight.detach().clone() for weight in site.model.parameters()]

        def bad_step(*args):
            step(*args)
            for weight in site.model.parameters():
                weight.data *= self.factor if self.kind == "swell" else 1

        if self.kind == "rate":
            site.recipe.optimizer.param_groups[0]["lr"] = site.setup.trial.rate * self.factor
        loss = site.recipe._loss
        changes = {"step": bad_step, "_loss": lambda *args: loss(*args) * self._loss_factor}
        with self.hooks(site.model), patch.multiple(site.recipe, **changes):
            sound(site, progress)
        now, then = (torch.nn.utils.get_total_norm(list(each)) for each in (site.model.parameters(), before))
        if not now < 30 * then:  # stands in for a real site's rollback
            for weight, values in zip(site.model.parameters(), before, strict=True):
                weight.data.copy_(values)
            site.recipe.optimizer.state.clear()

    def _note(self, index, stage, part):
        self.named.pop((index, stage), None)
        if reason := getattr(part, "suspicion", None):
            self.named[index, stage] = reason


def run_with(settings):
    """The simulator's figures, and the reasons for which sites were named, by site and stage."""
    settings = dict(settings)
    fault = Fault(settings.pop("fault", "none"), float(settings.pop("factor", 1)), float(settings.pop("onset", 0)))
    with (
        patch.object(Site, "train_until", lambda *args: fault.train_until(*args)),
        patch.object(Feeder, "add_to", lambda *args: fault.add_to(*args)),
        patch.object(TaskGradients, "_loss", lambda *args: fault.pass_loss(*args)),
    ):
        return run(trial_of(settings)), fault.named


if __name__ == "__main__":
    use_one_core()
    for settings in (each for line in sys.argv[1:] for each in grid(line)):
        try:
            figures, named = run_with(settings)
            metric = "r2" if "r2" in figures else "balanced_accuracy"
            found = f"average {figures.get(f'plain_{metric}', 0):.1f} final {figures[metric]:.1f}"
            found += f" named {sorted(named)} {figures['s']} s"
        except Exception as error:
            found = repr(error)
        print(*(f"{name}={value}" for name, value in settings.items()), "|", found, flush=True)
