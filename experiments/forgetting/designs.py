"""Ways to keep a class that has no rows this month, tried on one site that holds all rows: journal/forgetting.md.

    python experiments/forgetting/designs.py WORKLOAD DESIGN...

A design is a list such as `mask,real=0.1,made=0.1`. Month one lacks the last class.
Month two has it, and lacks two others. It needs release 0.13.0.
"""

import copy
import sys
import tempfile
import time
import traceback
from importlib import import_module
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.nn import functional as F

from skerry.formats.learning import LearningSettings
from skerry.learning.optimizer import FleetSGD
from skerry.learning.retention import keeper, made_rows, matching
from skerry.tasks.loading import FleetInfo
from skerry.tasks.objective import Objective

ABSENT, BATCH, CACHE = [1, 3], 32, Path(tempfile.gettempdir(), "forgetting")
USUAL = {module: dict(vars(module)) for module in (keeper, made_rows, matching)}


def faults(count, seed):
    random = torch.Generator().manual_seed(seed)
    labels = (torch.rand(count, generator=random) / (0.003 if count > 20_000 else 0.16)).long() + 1
    labels[labels > 4] = 0
    features = torch.randn(count, 16, generator=random)
    for fault in range(1, 5):
        features[labels == fault, 4 * fault - 4 : 4 * fault] += 3
    return features, labels


def workload(name):
    """The model, the rows of two months, and rows to score by."""
    if name in ("faults", "drift"):
        model = nn.Sequential(nn.Linear(16, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, 5))
        months = faults(120_000, 1), faults(120_000, 2), faults(10_000, 3)
        for features, labels in months[1:] if name == "drift" else ():  # healthy rows that the parent takes for a fault
            features[(labels == 0) & (torch.rand(len(labels)) < 0.1), :4] += torch.tensor([5.0, 5, 2, -1])
        return model, *months
    task = import_module(f"skerry.workloads.{name}")
    sizes = {"turbine": [(256, 256)], "gearbox": [128, 4]}.get(name, [])
    if name == "digits":
        features, labels = task._images()
    else:
        task.HELDOUT_ROWS = 0
        hooks = getattr(
            task, {"turbine": "Turbine", "gearbox": "Farm", "vibration": "Bearing", "alarms": "Controller"}[name]
        )
        parts = [
            hooks(site, FleetInfo(4 if name == "gearbox" else 32, 0)).heldout_rows(
                20_000 if name == "gearbox" else 4000 if name == "alarms" else 1500
            )
            for site in range(2 if name == "gearbox" else 32)
        ]
        features, labels = (np.concatenate(column) for column in zip(*parts, strict=True))
    order = np.random.default_rng(0).permutation(len(labels))
    features, labels = torch.from_numpy(features[order]), torch.from_numpy(labels[order])
    cuts = [round(len(labels) * share) for share in (0.3, 0.85)]
    return task.build_model(*sizes), *zip(features.tensor_split(cuts), labels.tensor_split(cuts), strict=True)


def margins(outputs):
    """The log odds of each absent class against all that are present."""
    others = outputs.index_fill(1, torch.tensor(ABSENT), -torch.inf)
    return outputs[:, ABSENT] - others.logsumexp(1, keepdim=True)


def over_rivals(outputs, known):
    """Against only the classes that the parent would choose in their place, which leaves a new class free."""
    rivals = known.index_fill(1, torch.tensor(ABSENT), -torch.inf).softmax(1)
    return outputs[:, ABSENT] - (rivals * outputs).sum(1, keepdim=True)


class Runs:
    """A model on rows that were moved: its features if they are floats, or else their embeddings."""

    def __init__(self, model):
        self.model = model

    def __call__(self, features, moves):
        if features.is_floating_point():
            return self.model(features + moves)
        with self.model.embedding.register_forward_hook(lambda _, __, output: output + moves):
            return self.model(features)


def moved_rows(parent, features, count, far, steps, step, noise, along, blend, student, against):
    """Real rows, each moved until the parent is as sure of an absent class as was drawn for it."""
    rows = features[torch.randint(len(features), (count,))]
    with torch.no_grad():
        like = rows if rows.is_floating_point() else parent.embedding(rows)
        sure = parent(rows).topk(2).values.diff().neg().median()
    spread, moves = like.std(0), torch.zeros_like(like)
    moves += noise * spread * torch.randn_like(moves)
    if blend:  # start from noise with the mean and covariance of real rows
        centred = (like - like.mean(0)).flatten(1)
        moves = like.mean(0) - like + blend * (torch.randn(count, count) @ centred / count**0.5).view_as(like)
    wanted, goal = torch.arange(count) % len(ABSENT), far * sure * torch.rand(count)
    ways = ((like - like.mean(0)) / (spread + 1e-12)).flatten(1)
    shape = (-1, *[1] * (like.ndim - 1))
    for _ in range(steps):
        found = margins(Runs(parent)(rows, moves.requires_grad_())).gather(1, wanted[:, None])[:, 0]
        slope = torch.autograd.grad(found.sum(), moves)[0] * spread
        length = slope.flatten(1).norm(dim=1) + 1e-12
        if along:  # the ways in which real rows differ
            turned = slope.flatten(1) @ ways.T @ ways
            turned = turned / (turned.norm(dim=1, keepdim=True) + 1e-12)
            length = (turned * slope.flatten(1)).sum(1) + 1e-12
            slope = (turned * length[:, None]).view_as(slope)
        size = ((goal - found.detach()).clamp(min=0) / length).clamp(max=step * slope[0].numel() ** 0.5)
        moves = moves.detach() + spread * slope * (size / length).view(shape)
    for _ in range(int(against or 0)):  # and on to where the new model disagrees most
        lead = margins(Runs(parent)(rows, moves.requires_grad_())) - margins(Runs(student)(rows, moves))
        slope = (
            (torch.autograd.grad(lead.gather(1, wanted[:, None]).sum(), moves)[0] * spread).flatten(1) @ ways.T @ ways
        )
        moves = moves.detach() + spread * (
            step * slope / (slope.square().mean(1, keepdim=True).sqrt() + 1e-12)
        ).view_as(moves)
    with torch.no_grad():
        return rows, moves, Runs(parent)(rows, moves)


def seeds_of(parent, rows):
    chosen = torch.randint(len(rows[0]), (512,))
    return rows[0][chosen][parent(rows[0][chosen]).argmax(1) == rows[1][chosen]]


def train(model, rows, steps, design=None, stored=None):
    design, parent = design or {}, copy.deepcopy(model).eval().requires_grad_(False)
    settings = LearningSettings(normalised_decay=0) if "no_decay" in design else LearningSettings()
    optimizer = FleetSGD(model, pretrained=stored is not None, settings=settings)
    if "adam" in design:
        optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    rate, get = optimizer.param_groups[0]["lr"], design.get
    for step in range(steps):
        optimizer.param_groups[0]["lr"] = rate * min(1, (step + 1) / 50, (1 - step / steps) / 0.3)
        features, labels = (each[chosen] for chosen in [torch.randint(len(rows[0]), (BATCH,))] for each in rows)
        outputs = model.train()(features)
        masked = outputs.index_fill(1, torch.tensor(ABSENT), -torch.inf) if "mask" in design else outputs
        if "shift" in design:
            is_old = (labels[:, None] < outputs.shape[1] - 1) | ("old" not in design)
            masked = outputs - design["shift"] * is_old * F.one_hot(torch.tensor(ABSENT), outputs.shape[1]).sum(0)
        loss = F.cross_entropy(masked, labels)
        model.eval()
        if "real" in design:
            loss += design["real"] * F.huber_loss(margins(outputs), margins(parent(features)))
        if "right" in design:  # only on rows that the parent gets right
            known = parent(features)
            weights = (known.argmax(1) == labels)[:, None]
            loss += (
                design["right"] * (weights * F.huber_loss(margins(outputs), margins(known), reduction="none")).mean()
            )
        if "rival" in design:
            known = parent(features)
            loss += design["rival"] * F.huber_loss(over_rivals(outputs, known), over_rivals(known, known))
        if "anchor" in design:
            loss += design["anchor"] * sum(
                (a - b).square().sum() for a, b in zip(model.parameters(), parent.parameters(), strict=True)
            )
        if "replay" in design:
            chosen = torch.randint(int(design["replay"]), (8,))
            loss += 0.05 * F.cross_entropy(model(stored[0][chosen]), stored[1][chosen])
        if "made" in design:
            if step % int(get("every", 200)) == 0:
                pool = moved_rows(
                    parent,
                    seeds_of(parent, rows) if "known" in design else rows[0],
                    256,
                    get("far", 1),
                    int(get("steps", 12)),
                    get("step", 0.15),
                    get("noise", 0),
                    get("along"),
                    get("blend"),
                    model,
                    get("against"),
                )
            seeds, moves, wanted = (
                each[chosen] for chosen in [torch.randint(256, (int(get("rows", 16)),))] for each in pool
            )
            if "joint" in design:  # BatchNorm goes by these and the real rows together
                both = torch.cat([seeds, features]), torch.cat([moves, moves.new_zeros(BATCH, *moves.shape[1:])])
                got = Runs(model.train())(*both)[: len(seeds)]
            else:
                got = Runs(model)(seeds, moves)
            if "soft" in design:
                loss += design["made"] * F.binary_cross_entropy_with_logits(margins(got), margins(wanted).sigmoid())
            elif "free" in design:
                loss += design["made"] * F.huber_loss(over_rivals(got, wanted), over_rivals(wanted, wanted))
            elif "whole" in design:  # all old classes' outputs
                errors = (got - wanted)[:, :-1]
                loss += design["made"] * F.huber_loss(margins(got), margins(wanted))
                loss += design["whole"] * F.huber_loss(errors, errors.mean(1, keepdim=True).expand_as(errors))
            elif "hard" in design:
                loss += design["made"] * F.cross_entropy(got, wanted.argmax(1))
            else:
                loss += design["made"] * F.huber_loss(margins(got), margins(wanted) + get("lift", 0))
        loss.backward()
        keeper.see(model.train(), (features, labels))
        keeper.add_gradient(model, is_step=True)
        optimizer.step_if_finite(step / steps) if isinstance(optimizer, FleetSGD) else optimizer.step()
        optimizer.zero_grad()
    return model


@torch.no_grad()
def scores(model, rows):
    guesses, labels = torch.cat([model.eval()(part).argmax(1) for part in rows[0].split(500)]), rows[1]
    recall = 100 * labels[guesses == labels].bincount(minlength=int(labels.max()) + 1) / labels.bincount()
    present = [each for each in range(len(recall) - 1) if each not in ABSENT]
    old = f"absent {recall[1]:5.1f} {recall[3]:5.1f}  present {recall[present].mean():5.1f}  first {recall[0]:5.1f}"
    return f"{old}  new {recall[-1]:5.1f}"


def main(name, *designs):
    torch.manual_seed(0)
    torch.set_flush_denormal(True)
    model, first, second, heldout = workload(name)
    steps = {"faults": 4000, "drift": 4000, "turbine": 3000, "gearbox": 3000}.get(name, 1200)
    first = [each[first[1] != first[1].max()] for each in first]
    if not (path := CACHE / f"{name}.pt").exists():
        CACHE.mkdir(exist_ok=True)
        torch.save(train(model, first, steps * (3 if name == "alarms" else 1)).state_dict(), path)
    model.load_state_dict(torch.load(path))
    print(f"{name:10}{'parent':40}{scores(model, heldout)}", flush=True)
    stored = [each[torch.isin(first[1], torch.tensor(ABSENT))] for each in first]
    for text in designs:
        design = {key: float(value or 1) for key, _, value in (each.partition("=") for each in text.split(","))}
        torch.manual_seed(design.get("seed", 1))
        rows = second if "all" in design else [each[~torch.isin(second[1], torch.tensor(ABSENT))] for each in second]
        began_s = time.process_time()
        child = copy.deepcopy(model)
        if "shipped" in design:
            for module, usual in USUAL.items():  # such as WEIGHT=0.1
                vars(module).update(usual | {key: type(usual[key])(design[key]) for key in design.keys() & usual})
            keeper.keep(
                child, lambda: copy.deepcopy(model), lambda _: Objective("classes"), len(rows[0]), 1
            ).on_error = traceback.print_exception
        found = scores(train(child, rows, steps, design, stored), heldout)
        print(f"{name:10}{text:40}{found}  {time.process_time() - began_s:.0f} s", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
