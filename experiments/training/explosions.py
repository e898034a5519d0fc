"""Three ways to tell exploding weights: how far each lets an explosion get, and how near honest training comes to it.

python -m experiments.training.explosions
"""

from functools import partial

import torch

from skerry.data.batches import label_counts, shuffled
from skerry.learning.recipe import Recipe
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, layout_of
from skerry.trainer import soundness

STEPS = 300
OPTIMIZERS = {
    "default": None,
    "Adam 1e-2": partial(torch.optim.Adam, lr=1e-2),
    "SGD 0.3, momentum 0.9": partial(torch.optim.SGD, lr=0.3, momentum=0.9),
}


def norm(model):
    return float(torch.cat([p.detach().flatten() for p in model.parameters()]).norm())


class SinceLastCheck:
    def __init__(self, model):
        self.model, self.last = model, norm(model)

    def holds(self, steps):
        before, self.last = self.last, norm(self.model)
        return self.last <= 8 * before + 10


class AgainstInitial:
    def __init__(self, model):
        self.model, self.first = model, norm(model)

    def holds(self, steps):
        return norm(self.model) <= 8 * self.first + 10


def parabola(model):
    return soundness.Soundness(model, layout_of(model))


GUARDS = {"8 x the last": SinceLastCheck, "8 x the initial": AgainstInitial, "parabola": parabola}


def honest(name, optimizer, steps=STEPS):
    task = load_task(f"skerry.tasks.{name}")
    model, data = initial_model(task, 1), task.site_data(SiteInfo(3, 16, "site", None, 1))
    recipe = Recipe(model, label_counts(data), OPTIMIZERS[optimizer], task.loss)
    guards, first = {label: make(model) for label, make in GUARDS.items()}, norm(model)
    alarms = set()
    for step, batch in zip(range(1, steps + 1), shuffled(data, 32, [1]), strict=False):
        recipe.step(batch, step / steps)
        alarms |= {label for label, guard in guards.items() if not guard.holds(step)}
    print(f"{name}, {optimizer}, {steps} steps: norm x{norm(model) / first:.1f}, false alarms: {sorted(alarms)}")


def explosion(factor, label):
    model = initial_model(load_task("skerry.tasks.tiny"), 1)
    guard, first = GUARDS[label](model), norm(model)
    assert all(guard.holds(step) for step in range(STEPS))
    passed = 1.0
    for step in range(STEPS, 20 * STEPS):
        for parameter in model.parameters():
            parameter.data *= factor
        if not guard.holds(step):
            break
        passed = norm(model) / first
    print(f"x{factor} a step, {label:16} lets through x{passed:.3g}")


if __name__ == "__main__":
    torch.set_num_threads(1)
    for factor in (1.02, 1.5, 50):
        for label in GUARDS:
            explosion(factor, label)
    for name in ("turbine", "vibration", "alarms", "digits", "places"):
        for optimizer in OPTIMIZERS:
            honest(name, optimizer)
    honest("tiny", "Adam 1e-2", 20_000)
    honest("turbine", "Adam 1e-2", 4096)
