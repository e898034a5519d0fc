"""The twin's rows and models. `gearbox` is drawn again here in torch, since 50M parameters need 55M rows."""

import importlib
import math
import os
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional as F

from .options import SITES

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
FOLDER = Path(os.environ.get("ROWS", "rows"))
SENSORS, SAMPLES, STRIDE, FAULTS, CAUSES, RESONANCES = 8, 16, 4, 40, 6, 3
WITHHELD, HELDOUT = 32, 30_000  # rows of each site, and of the fleet


class Rows(NamedTuple):
    x: Tensor  # site after site. The first `WITHHELD` of each never train
    y: Tensor
    counts: Tensor
    heldout_x: Tensor
    heldout_y: Tensor


@lru_cache(1)
def rows_for(task, width, seed, wrong, bad):
    rows = _gearbox(task == "narrow", (width / 256) ** 2, seed) if task in ("gearbox", "narrow") else _built(task, seed)
    x, y, counts = rows[:3]
    torch.manual_seed(seed)
    if wrong:
        y = torch.where((torch.rand(len(y)) < wrong).view(-1, *[1] * (y.ndim - 1)), y[torch.randperm(len(y))], y)
    for site in torch.randperm(SITES)[: round(bad * SITES)].tolist():
        own = x[int(counts[:site].sum()) :][: int(counts[site])]
        sensors = torch.randperm(x.shape[1])[: x.shape[1] // 4]
        own[:, sensors] = -own[:, sensors]
    return rows._replace(y=y)


def _gearbox(is_narrow, scale, seed):
    torch.manual_seed(seed)
    makes, own_makes = round(16 * scale), round((1 if is_narrow else 3) * scale)
    shape = FAULTS, makes, CAUSES, RESONANCES
    pickup = torch.complex(*torch.randn(2, *shape, SENSORS)) / math.sqrt(RESONANCES)
    poles = torch.complex(-0.06 * torch.rand(*shape, 1), 0.2 + (math.pi - 0.4) * torch.rand(*shape, 1))
    courses = torch.exp(poles * (torch.arange(SAMPLES) - SAMPLES / 2))
    counts = (2000 * scale * torch.exp(0.25 * torch.randn(SITES))).long()
    mixes = torch.tensor(np.random.default_rng(seed).dirichlet([0.04 if is_narrow else 0.3] * FAULTS, SITES))
    made, gains = torch.randint(makes, (SITES, own_makes)), torch.exp(0.1 * torch.randn(SITES, SENSORS, 1))

    def drawn(sites, is_even=False):
        count = len(sites)
        labels = (mixes.float().cumsum(1)[sites] < torch.rand(count, 1)).sum(1).clamp(max=FAULTS - 1)
        labels = torch.randint(FAULTS, (count,)) if is_even else labels
        kind = labels, made[sites, torch.randint(own_makes, (count,))], torch.randint(CAUSES, (count,))
        loads, phases = 0.2 * torch.randn(count, 1).expand(-1, RESONANCES), 0.7 * torch.randn(count, RESONANCES)
        picked, course = torch.exp(torch.complex(loads, phases))[..., None] * pickup[kind], courses[kind]
        windows = sum((picked[:, each, :, None] * course[:, each, None]).real for each in range(RESONANCES))
        return (windows * gains[sites] + 0.6 * torch.randn(windows.shape)).bfloat16(), labels

    sites = torch.arange(SITES).repeat_interleave(counts)
    x, y = torch.empty(len(sites), SENSORS, SAMPLES, dtype=torch.bfloat16), torch.empty_like(sites)
    for start in range(0, len(sites), step := 1 << (20 if DEVICE == "cuda" else 13)):
        x[start : start + step], y[start : start + step] = drawn(sites[start : start + step])
    return Rows(x, y, counts, *drawn(sites[torch.randint(len(sites), (HELDOUT,))], not is_narrow))


def _built(task, seed):
    """In standard units. Of a large site, only the first rows are kept."""
    if not (path := FOLDER / f"{task}-{seed}.pt").exists():
        from skerry.tasks.loading import FleetInfo, SiteInfo

        module = importlib.import_module(f"skerry.workloads.{task}")
        sites = [module.site_data(SiteInfo(site, SITES, "", "", seed)) for site in range(SITES)]
        x, y = (torch.from_numpy(np.concatenate([each[at][:48_000] for each in sites])) for at in (0, 1))
        heldout_x, heldout_y = map(torch.from_numpy, module.heldout(FleetInfo(SITES, seed)))
        x, heldout_x = (((each - heldout_x.mean(0)) / heldout_x.std(0)).half() for each in (x, heldout_x))
        counts = torch.tensor([min(48_000, len(each[1])) for each in sites], device="cpu")
        FOLDER.mkdir(parents=True, exist_ok=True)
        torch.save((x, y, counts, heldout_x, heldout_y), unfinished := path.with_suffix(f".{os.getpid()}"))
        unfinished.rename(path)
    return Rows(*(each.to(DEVICE) for each in torch.load(path, mmap=True)))


class Residual(nn.Sequential):
    def forward(self, states):
        return states + super().forward(states)


class Norm(nn.LayerNorm):
    def forward(self, states):
        return F.layer_norm(states, self.normalized_shape, self.weight.to(states.dtype), self.bias.to(states.dtype))


class Wide(nn.Linear):
    """A layer of the body, which computes in bfloat16."""

    taps = None  # a list that takes each layer's inputs and its outputs' gradients

    def forward(self, inputs):
        outputs = F.linear(inputs, self.held, self.bias.bfloat16())
        if Wide.taps is not None:
            outputs.register_hook(lambda slopes, taps=Wide.taps: taps.append((self, inputs.detach(), slopes)))
        return outputs


class Attention(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.heads = width // (64 if width % 64 == 0 else 16)
        self.fused, self.out = Wide(width, 3 * width), Wide(width, width)

    def forward(self, tokens):
        """Four tokens are too few for the fused kernels."""
        queries, keys, values = self.fused(tokens).unflatten(2, (3, self.heads, -1)).unbind(2)
        return self.out(_attended(queries, keys, values).flatten(2))


def _attended(queries, keys, values):
    weights = ((queries[:, :, None] * keys[:, None]).sum(-1, keepdim=True) / math.sqrt(keys.shape[-1])).softmax(2)
    return (weights.to(values.dtype) * values[:, None]).sum(2, dtype=values.dtype)


class Net(nn.Module):
    def __init__(self, options, rows):
        super().__init__()
        width, self.is_transformer = options.width, options.model == "transformer"
        self.is_windowed = rows.x.ndim == 3
        if self.is_transformer:
            width = max(16, round(width / math.sqrt(3) / (grain := 64 if width > 512 else 16)) * grain)
            self.stem = nn.Linear(SENSORS * STRIDE, width)
            self.places = nn.Parameter(0.3 * torch.randn(SAMPLES // STRIDE * width))
        else:
            self.stem = nn.Linear(SENSORS * STRIDE, 64) if self.is_windowed else nn.Linear(rows.x.shape[1], width)
        layers = [Wide(64 * SAMPLES // STRIDE, width)] if self.is_windowed and not self.is_transformer else []
        for _ in range(4):
            if self.is_transformer:
                layers.append(Residual(Norm(width), Attention(width)))
            hidden = (4 if self.is_transformer else 2) * width
            layers.append(Residual(Norm(width), Wide(width, hidden), nn.GELU(), Wide(hidden, width)))
        outputs = int(rows.y.max()) + 1 if rows.y.ndim == 1 else rows.y.shape[1]
        self.body, self.head = nn.Sequential(*layers), nn.Sequential(nn.LayerNorm(width), nn.Linear(width, outputs))
        self.wide = [each for each in self.modules() if isinstance(each, Wide)]

    def hold(self, matrices):
        for layer, matrix in zip(self.wide, matrices, strict=True):
            layer.held = matrix.bfloat16()

    def forward(self, x):
        x = x.unflatten(2, (-1, STRIDE)).transpose(1, 2).flatten(2) if self.is_windowed else x
        states = self.stem(x.float())
        states = states + self.places.view(states.shape[1:]) if self.is_transformer else states.flatten(1)
        states = self.body(states.bfloat16())
        return self.head((states.mean(1) if self.is_transformer else states).float())


def losses(outputs, targets):
    if targets.ndim == 1:
        return F.cross_entropy(outputs, targets, reduction="none")
    return (outputs - targets).square().mean(1)


@torch.no_grad()
def scores(model, rows):
    """Accuracy and balanced accuracy, or R²."""
    outputs, targets = torch.cat([*map(model, rows.heldout_x.split(4096))]), rows.heldout_y
    if targets.ndim > 1:
        return [100 * float(1 - ((outputs - targets).square().mean(0) / targets.var(0)).mean())]
    right = (outputs.argmax(1) == targets).float()
    return [100 * float(right.mean()), 100 * float((targets.bincount(right) / targets.bincount()).nanmean())]
