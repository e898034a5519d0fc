"""Whole passes against a model's size: `gearbox` at any width, with makes and rows that grow as its parameters do.

    python -m experiments.whole.size FOLDER "width=512 rows=512" "width=512 rows=512 rate=0.03"

A copy of the step, with the shipped factors if `up` is set, and plainly rounded views if `down` is. FOLDER keeps the
rows. journal/size.md has past runs.
"""

import math
import multiprocessing
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
from torch.nn import functional as F

from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.whole.factors import Factors
from skerry.workloads import gearbox
from skerry.workloads.workload import data_hooks

OPTIONS = {"width": 256, "rows": 128, "passes": 1000, "side": 512, "rate": 0.06, "decay": 8.0, "momentum": 0.92}
OPTIONS |= {"end": 0.25, "vector": 0.01, "power": 1.0, "stem": 1.0, "seed": 1}
OPTIONS |= {"up": 0.0, "up_side": 512, "kept": 0.85, "rest": 0.0, "down": 0.0}  # 0 rounds nothing
SITES, MEMBERS = 600, 30
ADDING = threading.Lock()


def hooks(width):
    sizes = {
        name: round(getattr(gearbox.Farm, name) * (width / 256) ** 2)
        for name in ("makes", "makes_a_site", "median_rows")
    }
    return data_hooks(type("Farm", (gearbox.Farm,), sizes), gearbox.SITE_HELDOUT_ROWS, gearbox.HELDOUT_ROWS)


def site_rows(width, seed, site):
    return hooks(width)[0](SiteInfo(site, SITES, "", "", seed))


def rows_file(folder, run):
    if not (path := Path(folder, f"{run.width}-{run.seed}.pt")).exists():
        with multiprocessing.get_context("spawn").Pool(min(16, len(os.sched_getaffinity(0)))) as pool:
            sites = pool.starmap(site_rows, [(run.width, run.seed, site) for site in range(SITES)])
        arrays = *map(np.concatenate, zip(*sites, strict=True)), np.array([len(y) for _, y in sites])
        x, *rest = map(torch.from_numpy, (*arrays, *hooks(run.width)[2](FleetInfo(SITES, run.seed))))
        torch.save((x.bfloat16(), *rest), path)
    return path


def blocks(matrix, side):
    down, across = (math.ceil(each / side) for each in matrix.shape)
    return matrix.unflatten(1, (across, -1)).unflatten(0, (down, -1)).transpose(1, 2)


def rounded(values, grid):
    spacing = grid * float(values.norm()) / math.sqrt(values.numel()) + 1e-30
    return F.softshrink(values / spacing, 0.2).round_().mul_(spacing)


def sent(gradient, left_out, run):
    wanted, received = gradient.add_(left_out), torch.empty_like(gradient)
    for row, places in zip(blocks(wanted, run.up_side), blocks(received, run.up_side), strict=True):
        for block, place in zip(row, places, strict=True):
            rank = math.ceil(run.up * block.numel() / sum(block.shape) / 2.8 - 0.3)
            place.copy_(torch.from_numpy(Factors.of(block.numpy(), rank, 2.8, 0.8).values()))
    if run.rest:
        received += rounded(wanted - received, run.rest)
    left_out.copy_(wanted.sub_(received).mul_(run.kept))
    return received


def add_member(model, x, y, left_out, run):
    with torch.autocast("cpu", torch.bfloat16):
        loss = F.cross_entropy(model(x).float(), y)
    parameters = list(model.parameters())
    for each, gradient in zip(parameters, torch.autograd.grad(loss, parameters), strict=True):
        if each.ndim == 2 and min(each.shape) > gearbox.FAULTS:
            if each not in left_out:
                left_out[each] = torch.zeros_like(gradient, dtype=torch.bfloat16)
            gradient = sent(gradient, left_out[each], run)
        with ADDING:
            each.grad = gradient if each.grad is None else each.grad.add_(gradient)


def direction(matrix, side):
    x = blocks(matrix, side)
    x = x.mT if (is_tall := x.shape[2] > x.shape[3]) else x
    x = F.normalize(x, dim=(2, 3)).bfloat16()
    for _ in range(5):
        gram = x @ x.mT
        x = 3.4445 * x + (-4.775 * gram + 2.0315 * gram @ gram) @ x
    x = (x.mT if is_tall else x).float()
    return (F.normalize(x, dim=3) * math.sqrt(x.shape[3])).transpose(1, 2).reshape(matrix.shape)


def train(path, run, device):
    x, y, counts, held_x, held_y = (each.to(device) for each in torch.load(path, mmap=True))
    torch.manual_seed(run.seed)
    model, starts, scores = gearbox.build_model(run.width).to(device), counts.cumsum(0) - counts, []
    matrices = [each for each in model.parameters() if each.ndim > 1]
    aspects = [run.end, *(min(max(each.shape[1] / len(each), 1 / 1.5), 1.5) for each in matrices[1:-1]), run.end]
    aspects[1] *= run.stem
    strides = [run.rate * aspect * float(each.detach().std()) for aspect, each in zip(aspects, matrices, strict=True)]
    momenta = [torch.zeros_like(each) for each in matrices]
    adam = torch.optim.Adam([each for each in model.parameters() if each.ndim == 1], betas=(run.momentum, 0.95))
    views = [[each.data.clone() for each in matrices[1:-1] if run.down] for _ in range(SITES // MEMBERS)]
    left_out, threads = [{} for _ in range(SITES)], ThreadPoolExecutor(len(os.sched_getaffinity(0)))
    for visit in range(run.passes):
        lap, cell = divmod(visit, SITES // MEMBERS)
        sites, progress = slice(cell, SITES, SITES // MEMBERS), (visit + 0.5) / run.passes
        drawn = starts[sites, None] + (lap * run.rows + torch.arange(run.rows, device=device)) % counts[sites, None]
        exact = [each.data for each in matrices]
        for each, view in zip(matrices[1:-1], views[cell], strict=False):
            view *= (view * each.data).sum() / view.square().sum()
            each.data = view.add_(rounded(each.data - view, run.down))
        if run.up:
            members = zip(drawn, left_out[sites], strict=True)
            list(threads.map(lambda each: add_member(model, x[each[0]], y[each[0]], each[1], run), members))
        else:
            with torch.autocast(device, torch.bfloat16):
                for at in drawn.flatten().split(4096 if device == "cpu" else 1 << 17):
                    F.cross_entropy(model(x[at]).float(), y[at], reduction="sum").backward()
        for each, weights in zip(matrices, exact, strict=True):
            each.data = weights
        pace = min(1, progress / 0.03, ((1 - progress) / 0.9) ** run.power)
        adam.param_groups[0]["lr"] = pace * run.vector
        adam.step()
        with torch.no_grad():
            for each, momentum, stride in zip(matrices, momenta, strides, strict=True):
                total = each.grad / each.grad.norm()
                step = direction(momentum.lerp_(total, 1 - run.momentum).lerp(total, 0.1).flatten(1), run.side)
                each.mul_(1 - (run.decay if progress > 0.2 else 0.3) * pace / run.passes / 0.535)
                each.sub_(step.view_as(each), alpha=pace * stride)
            model.zero_grad()
            if (visit + 1) % (run.passes // 5) == 0:
                scores.append(100 * float((model(held_x).argmax(1) == held_y).float().mean()))
    return scores


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    runs = {}
    for text in sys.argv[2:]:
        given = {name: type(OPTIONS[name])(value) for name, value in (each.split("=") for each in text.split())}
        runs[text] = rows_file(sys.argv[1], run := SimpleNamespace(**OPTIONS | given)), run
    for text, each in runs.items():
        began, found = time.time(), train(*each, "cuda" if torch.cuda.is_available() else "cpu")
        print(text, "=>", *(f"{score:.2f}" for score in found), f"| {time.time() - began:.0f} s", flush=True)
