"""Centralized training of a large built-in classifier, with large batches, on a GPU or on many cores.

    python -m experiments.size.central "task=large_gearbox seed=811 epochs=4,8 optimizer=muon,adamw"

`skerry baseline` races many settings on a core each, which would take weeks at these sizes. As there, logits are
shifted by each site's mix of labels. Every line is a whole run, whose rate falls to nothing.
"""

import importlib
import math
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import lru_cache, partial
from itertools import product
from multiprocessing import get_context

import torch
from torch.nn import functional as F

from skerry.lab.rehearsal.muon import Muon
from skerry.tasks.loading import FleetInfo, SiteInfo

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
SITES, CLASSES, WARM_UP, TAIL = 600, 40, 0.02, 0.8
AT_ONCE = 1 << (16 if DEVICE == "cuda" else 12)  # labels
DEFAULTS = {"seed": "811", "optimizer": "muon", "rate": "0.003", "decay": "5", "epochs": "4", "labels": "16384"}


def module_of(task):
    return importlib.import_module(task if "." in task else f"skerry.workloads.{task}")


def site_rows(task, seed, site):
    readings, labels = module_of(task).site_data(SiteInfo(site, SITES, "", "", seed))
    return readings.astype("float16"), labels


@lru_cache(1)
def pooled(task, seed):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as pool:
        heldout = module_of(task).heldout(FleetInfo(SITES, seed))
        sites = pool.map(partial(site_rows, task, seed), range(SITES))
        sites = [[torch.from_numpy(each).to(DEVICE) for each in rows] for rows in sites]
    shifts = torch.stack([labels.flatten().bincount(minlength=CLASSES) for _, labels in sites]).log1p()
    owners = torch.repeat_interleave(torch.tensor([len(labels) for _, labels in sites], device=DEVICE))
    return *map(torch.cat, zip(*sites, strict=True)), owners, shifts, [torch.tensor(x, device=DEVICE) for x in heldout]


@torch.no_grad()
def accuracy(model, readings, labels):
    return 100 * float((torch.cat([model(each).argmax(-1) for each in readings.split(2048)]) == labels).float().mean())


def train(task, seed, optimizer, rate, decay, epochs, labels):
    """`decay` is how far the weights fade over the whole run, as a logarithm. A batch has so many `labels`."""
    readings, targets, owners, shifts, heldout = pooled(task, int(seed))
    torch.manual_seed(int(seed))
    model, rate, a_row = module_of(task).build_model().to(DEVICE), float(rate), targets[0].numel()
    rows = int(labels) // a_row
    steps = round(float(epochs) * len(targets) / rows)
    decay = float(decay) / steps / rate / (1 - (WARM_UP + TAIL) / 2)
    matrices = [each for each in model.parameters() if each.ndim > 1]
    inner, others = matrices[1:-1], [matrices[0], matrices[-1], *(x for x in model.parameters() if x.ndim == 1)]
    adamw = partial(torch.optim.AdamW, lr=rate, betas=(0.9, 0.95), fused=True)
    first = Muon(inner, rate, decay, torch.bfloat16) if optimizer == "muon" else adamw(inner, weight_decay=decay)
    optimizers, batches, trace = [first, adamw(others, weight_decay=0)], [], []
    for step in range(steps):
        batches = batches or list(torch.randperm(len(targets), device=DEVICE).split(rows)[:-1])
        for some in batches.pop().split(AT_ONCE // a_row):
            with torch.autocast(DEVICE, torch.bfloat16):
                logits = model(readings[some].float()).float().view(len(some), -1, CLASSES)
            logits = (logits + shifts[owners[some], None]).flatten(0, 1)
            (F.cross_entropy(logits, targets[some].flatten()) * len(some) / rows).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        for each in optimizers:
            each.param_groups[0]["lr"] = rate * min(1, (step + 1) / steps / WARM_UP, (1 - step / steps) / TAIL)
            each.step()
        model.zero_grad()
        if (step + 1) % math.ceil(steps / 5) == 0 or step + 1 == steps:
            trace.append(accuracy(model, *heldout))
            print(f"step {step + 1} of {steps}: {trace[-1]:.2f}", file=sys.stderr, flush=True)
    return trace


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    torch.set_num_threads(len(os.sched_getaffinity(0)))
    for line in sys.argv[1:]:
        choices = {
            name: each.split(",") for name, each in (DEFAULTS | dict(x.split("=") for x in line.split())).items()
        }
        for values in product(*choices.values()):
            began_s, settings = time.monotonic(), dict(zip(choices, values, strict=True))
            trace = " ".join(f"{each:.2f}" for each in train(**settings))
            said = " ".join(f"{name}={each}" for name, each in settings.items())
            print(f"{said} => {trace} | {DEVICE} {time.monotonic() - began_s:.0f} s", flush=True)
