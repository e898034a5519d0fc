"""Draws a visit's rows from a pool, by what the member's last view makes of them."""

import math

import torch
from torch.nn import functional as F

from .problems import losses


def needs(outputs, targets, options):
    loss = losses(outputs, targets)
    if options.score == "slope":
        wanted = targets if targets.ndim > 1 else F.one_hot(targets, outputs.shape[1])
        return ((outputs if targets.ndim > 1 else outputs.softmax(1)) - wanted).norm(dim=1)
    return loss.sqrt() if options.score == "root" or targets.ndim > 1 else -torch.expm1(-loss)


def are_doubtful(outputs, targets):
    """Whether a row's loss is above that of a blind guess."""
    return losses(outputs, targets) > (math.log(outputs.shape[1]) if targets.ndim == 1 else targets.var(0).mean())


def chosen(need, is_doubtful, rows, options, progress):
    """For each member: places in its pool, none of them twice, and their weights."""
    pool = need.shape[1]
    chances = rows * ((1 - options.uniform) * need / (need.sum(1, keepdim=True) + 1e-30) + options.uniform / pool)
    for _ in range(6):
        is_sure = chances >= 1
        others = (chances * ~is_sure).sum(1, keepdim=True)
        chances = torch.where(is_sure, 1, chances * (rows - is_sure.sum(1, keepdim=True)) / others)
    points = torch.arange(rows) + torch.rand(len(need), 1)
    places = torch.searchsorted(chances.cumsum(1), points).clamp(max=pool - 1)
    undo = options.undo + (1 - options.undo) * (progress**options.mend if options.mend else 0)
    undo = torch.where(is_doubtful.gather(1, places) & bool(options.doubt), 1.0, undo)
    return places, (chances.gather(1, places) * pool / rows).pow(-undo)
