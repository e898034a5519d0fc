"""Does a workload need all of its width and depth? Trains one size of its model on the pooled rows, with AdamW.

Usage: python sizes.py TASK WIDTH DEPTH [STEPS [RATE [NAME=VALUE ...]]]   (NAME is a constant of the workload)
"""

import ast
import importlib
import sys
import time

import numpy as np
import torch
from torch.nn import functional

from skerry.tasks.loading import FleetInfo, SiteInfo

SITES, SEED, BATCH = 200, 0, 256


def loss(output, labels):
    if labels.is_floating_point():
        return functional.mse_loss(output, labels)
    if output.shape == labels.shape:
        return functional.binary_cross_entropy_with_logits(output, labels.float())
    return functional.cross_entropy(output.flatten(0, -2), labels.flatten())


def scores(output, labels):
    if labels.is_floating_point():
        return f"R2 {100 * (1 - (output - labels).square().mean(0) / labels.var(0)).mean():.2f}"
    if output.shape == labels.shape:
        raised, true = output > 0, labels.bool()
        return f"F1 {100 * (2 * (raised & true).sum(0) / (raised.sum(0) + true.sum(0))).mean():.2f}"
    right, labels = (output.argmax(-1) == labels).flatten().float(), labels.flatten()
    balanced = (labels.bincount(right) / labels.bincount()).nanmean()
    return f"accuracy {100 * right.mean():.2f} balanced {100 * balanced:.2f}"


def main(name, width, depth, steps="4000", rate="0.003", *constants):
    task = importlib.import_module(f"skerry.tasks.{name}")
    for constant, value in (each.split("=") for each in constants):
        setattr(task, constant, ast.literal_eval(value))
    sites = [task.site_data(SiteInfo(index, SITES, "", "", SEED)) for index in range(SITES)]
    features, labels = (torch.from_numpy(np.concatenate(parts)) for parts in zip(*sites, strict=True))
    torch.manual_seed(SEED)
    torch.set_flush_denormal(True)
    model, began = task.build_model(int(width), int(depth)), time.process_time()
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.99), weight_decay=0.1, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, float(rate), int(steps), pct_start=0.05)
    for _ in range(int(steps)):
        chosen = torch.randint(len(labels), (BATCH,))
        optimizer.zero_grad()
        loss(model(features[chosen]), labels[chosen]).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        schedule.step()
    features, held = map(torch.from_numpy, task.heldout(FleetInfo(SITES, SEED)))
    with torch.no_grad():
        result = scores(torch.cat([model.eval()(part) for part in features.split(1024)]), held)
    weights, seconds = sum(parameter.numel() for parameter in model.parameters()), time.process_time() - began
    print(*sys.argv[1:], f"| {weights:,} weights, {len(labels):,} rows | {result} | {seconds:.0f} s")


if __name__ == "__main__":
    main(*sys.argv[1:])
