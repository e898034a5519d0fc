"""Whole passes against a model's size: `gearbox` at any width, with makes and rows that grow as its parameters do.

    python -m experiments.whole.size FOLDER "width=512 rows=512" "width=512 rows=512 rate=0.03"

A copy of the step, with factors if `up` is set, what they leave rounded if `rest` is, and rounded views if `down` is.
With `shared`, members send only what adds up under masks, in that many bits a value.
FOLDER keeps the rows. journal/size.md has past runs.
"""

import math
import multiprocessing
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
from torch.nn import functional as F

from experiments.whole import batched_coders
from experiments.whole.batched_coders import blocks, joined
from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.workloads import gearbox
from skerry.workloads.workload import data_hooks

OPTIONS = {"width": 256, "rows": 128, "passes": 1000, "side": 512, "rate": 0.06, "decay": 8.0, "momentum": 0.92}
OPTIONS |= {"end": 0.25, "vector": 0.01, "power": 1.0, "stem": 1.0, "seed": 1}
OPTIONS |= {"up": 0.0, "up_side": 0, "kept": 0.85, "rest": 0.0, "down": 0.0}  # 0 rounds nothing
OPTIONS |= {"bits": 2.8, "scaled": 0.0, "shared": 0.0}
SITES, MEMBERS = 600, 30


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


def rounded(values, grid):
    spacing = grid * float(values.norm()) / math.sqrt(values.numel()) + 1e-30
    return F.softshrink(values / spacing, 0.2).round_().mul_(spacing)


def sent(wanted, run):
    """What the owners read of all members' gradients for one matrix, and its bits."""
    cut = blocks(wanted, run.up_side or run.side)
    received, bits = torch.zeros_like(cut), 0
    if run.shared:
        rank = round(run.up * math.prod(cut.shape[-2:]) / sum(cut.shape[-2:]) / run.shared)
        received = batched_coders.along_shared(cut, rank)
        bits = run.shared * rank * sum(cut.shape[-2:]) * math.prod(cut.shape[:-2])
    elif run.up:
        rank = math.ceil(run.up * math.prod(cut.shape[-2:]) / sum(cut.shape[-2:]) / run.bits - 0.3)
        received, bits = batched_coders.factors(cut, max(1, rank), run.bits)
    if run.rest:
        rest, more = batched_coders.rounded(cut - received, run.rest, scaled=run.scaled)
        received, bits = received + rest, bits + more
    return joined(received), bits


def add_members(model, batches, left_out, run):
    """Leaves their total in `.grad`. Returns the bits for a weight of the coded matrices."""
    parameters, gradients, bits, values = list(model.parameters()), [], 0, 0
    for x, y in batches:
        with torch.autocast(x.device.type, torch.bfloat16, x.is_cuda):
            loss = F.cross_entropy(model(x.float()).float(), y)
        gradients.append(torch.autograd.grad(loss, parameters))
    for each, own in zip(parameters, zip(*gradients, strict=True), strict=True):
        received = wanted = torch.stack(own)
        if each.ndim == 2 and min(each.shape) > gearbox.FAULTS:
            received, more = sent(wanted.add_(left_out.get(each, 0)), run)
            left_out[each] = wanted.sub_(received).mul_(run.kept).bfloat16()
            bits, values = bits + more, values + wanted.numel()
        each.grad = received.sum(0)
    return float(bits / values)


def direction(matrix, side):
    x = blocks(matrix, side)
    x = x.mT if (is_tall := x.shape[2] > x.shape[3]) else x
    x = F.normalize(x, dim=(2, 3))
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
    left_out, bits = [{} for _ in range(SITES // MEMBERS)], 0.0
    for visit in range(run.passes):
        lap, cell = divmod(visit, SITES // MEMBERS)
        sites, progress = slice(cell, SITES, SITES // MEMBERS), (visit + 0.5) / run.passes
        drawn = starts[sites, None] + (lap * run.rows + torch.arange(run.rows, device=device)) % counts[sites, None]
        exact = [each.data for each in matrices]
        for each, view in zip(matrices[1:-1], views[cell], strict=False):
            view *= (view * each.data).sum() / view.square().sum()
            each.data = view.add_(rounded(each.data - view, run.down))
        if run.up or run.rest:
            bits += add_members(model, ((x[at], y[at]) for at in drawn), left_out[cell], run) / run.passes
        else:
            with torch.autocast(device, torch.bfloat16, x.is_cuda):
                for at in drawn.flatten().split(4096 if device == "cpu" else 1 << 17):
                    F.cross_entropy(model(x[at].float()).float(), y[at], reduction="sum").backward()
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
    return scores, bits


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    runs = {}
    for text in sys.argv[2:]:
        given = {name: type(OPTIONS[name])(value) for name, value in (each.split("=") for each in text.split())}
        runs[text] = rows_file(sys.argv[1], run := SimpleNamespace(**OPTIONS | given)), run
    for text, each in runs.items():
        began, (found, bits) = time.time(), train(*each, "cuda" if torch.cuda.is_available() else "cpu")
        scores = " ".join(f"{score:.2f}" for score in found)
        print(f"{text} => {scores} | {bits:.2f} bits up | {time.time() - began:.0f} s", flush=True)
