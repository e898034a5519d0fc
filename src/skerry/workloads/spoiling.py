"""Gives a share of any task's sites wrong data, to measure what that costs and whether they are named.

In a task's file, for the learning simulator and for real nodes alike:

    site_data, site_heldout = (spoiled(each, "stuck", 0.05) for each in (site_data, site_heldout))
"""

import math
from collections.abc import Callable

import numpy as np
import torch
from numpy.random import Generator
from torch import Tensor

from skerry.data.batches import as_data, in_order
from skerry.errors import BadInput
from skerry.tasks.loading import SiteInfo

OF_SENSORS = ("flipped", "stuck", "units")  # in a quarter of them
OF_QUANTITIES = ("flipped_targets", "target_units")
OF_LABELS = ("random", "missed")  # drawn evenly; all 0, as if no fault was ever logged
ABSENT = "absent"  # too few rows to take part. This shows what leaving those sites out would cost
UNUSUAL = ("own_make", "noisy", "consumer", "larger")  # and sound. The last two are of quantities
SENSOR_SHARE, OTHER_UNIT = 0.25, 3.6  # km/h for m/s


def bad_sites(count: int, share: float, seed: int) -> list[int]:
    return sorted(np.random.default_rng([seed, 7]).permutation(count)[: math.ceil(share * count - 1e-9)].tolist())


def spoiled(rows_of: Callable[[SiteInfo], object], kind: str, share: float) -> Callable[[SiteInfo], object]:
    """A bad site's rows must be pairs of features and targets, and are held in memory."""

    def rows(site: SiteInfo) -> object:
        if site.index not in bad_sites(site.count, share, site.seed):
            return rows_of(site)
        features, targets = map(torch.cat, zip(*in_order(as_data(rows_of(site), site.name), 4096), strict=True))
        return spoil(features, targets, kind, np.random.default_rng([site.seed, 8, site.index]))

    return rows


def kinds_for(features: Tensor, targets: Tensor) -> tuple[str, ...]:
    """Codes have neither a sign nor a unit. Any targets can be shuffled among a site's rows."""
    sensors = OF_SENSORS if features.is_floating_point() else ("stuck",)
    return (*sensors, *(OF_QUANTITIES if targets.is_floating_point() else OF_LABELS), "shuffled")


def spoil(features: Tensor, targets: Tensor, kind: str, rng: Generator) -> tuple[Tensor, Tensor]:
    """The sensors are on a row's shortest axis."""
    if kind == ABSENT:
        return features[:2], targets[:2]
    if kind in UNUSUAL:
        return _unusual(features, targets, kind, rng)
    if kind not in (kinds := kinds_for(features, targets)):
        raise BadInput(f"These rows cannot be spoiled as {kind!r}. Choose one of: {', '.join(kinds)}.")
    if kind in OF_SENSORS:
        axis = min(range(1, features.ndim), key=lambda each: (features.shape[each] == 1, features.shape[each]))
        sensors = (features := features.clone()).movedim(axis, 0)
        for sensor in rng.permutation(len(sensors))[: math.ceil(SENSOR_SHARE * len(sensors))]:
            if kind == "stuck":
                sensors[sensor] = sensors[sensor].flatten()[0].item()
            else:
                sensors[sensor] *= -1 if kind == "flipped" else OTHER_UNIT
    elif kind in OF_QUANTITIES:
        targets = targets * (-1 if kind == "flipped_targets" else OTHER_UNIT)
    elif kind == "shuffled":
        targets = targets[torch.from_numpy(rng.permutation(len(targets)))]
    else:
        drawn = rng.integers(max(2, int(targets.max()) + 1) if kind == "random" else 1, size=tuple(targets.shape))
        targets = torch.where(targets < 0, targets, torch.from_numpy(drawn).to(targets.dtype))
    return features, targets


def _unusual(features: Tensor, targets: Tensor, kind: str, rng: Generator) -> tuple[Tensor, Tensor]:
    """All but a noisy site have rows like a bad one's, but their readings show that they are machines of their own."""
    if kind == "noisy":
        others = spoil(features, targets, "shuffled", rng)[1]
        if targets.is_floating_point():
            return features, targets + others - others.mean(0)
        return features, torch.where(torch.from_numpy(rng.random(tuple(targets.shape)) < 0.2), others, targets)
    like = {"own_make": "flipped", "consumer": "flipped_targets", "larger": "target_units"}[kind]
    features, targets = spoil(features, targets, like, rng)
    return features + features.std(0) * torch.from_numpy(rng.normal(size=tuple(features.shape[1:]))).float(), targets
