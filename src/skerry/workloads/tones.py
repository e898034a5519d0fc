"""A workload that keeps improving with data: short vibration records, 200,000 or more a site, made as they are read.

A fault rings a few tones, each in a pattern of its own over the sensors, and at a phase that differs from row to row.
Each fault has many such signatures, of which most are rare. Sites differ in their rows, their Dirichlet(0.5) mix of
faults, and the gains of their sensors. A row depends only on the seed, its site and its number, and none is stored.
"""

import math
from functools import cache

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import Rows, Table
from skerry.tasks.loading import FleetInfo, SiteInfo

READINGS, SENSORS, CLASSES = 16, 8, 12
TONES, SIGNATURES = 4, 48
LABEL_ALPHA, NOISE, GAIN_SIGMA = 0.5, 0.5, 0.1
FEWEST_ROWS, ROWS_SIGMA = 200_000, 0.4
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 20_000, 600


def build_model(width: int = 512) -> nn.Module:
    return nn.Sequential(
        nn.Flatten(),
        nn.Linear(READINGS * SENSORS, width),
        nn.ReLU(),
        nn.Linear(width, width),
        nn.ReLU(),
        nn.Linear(width, CLASSES),
    )


def site_data(site: SiteInfo) -> Table:
    return Records(site.index, site.seed)


def site_heldout(site: SiteInfo) -> Table:
    return Rows(*Records(site.index, site.seed).heldout_rows(SITE_HELDOUT_ROWS, after=HELDOUT_ROWS))


def heldout(fleet: FleetInfo) -> Table:
    """The fleet's own mix of sites and faults."""
    sites = [Records(index, fleet.seed) for index in range(fleet.count)]
    total = sum(map(len, sites))
    parts = [site.heldout_rows(math.ceil(HELDOUT_ROWS * len(site) / total)) for site in sites]
    return Rows(*(torch.cat(column) for column in zip(*parts, strict=True)))


class Records(Table):
    def __init__(self, index: int, seed: int) -> None:
        rng = np.random.default_rng([seed, 1, index])
        self._size = int(FEWEST_ROWS * math.exp(ROWS_SIGMA * abs(rng.normal())))
        self._fault_bounds = torch.from_numpy(rng.dirichlet(np.full(CLASSES, LABEL_ALPHA)).cumsum()[:-1]).float()
        self._gains = torch.from_numpy(rng.lognormal(0, GAIN_SIGMA, SENSORS)).float()
        self._key, self._seed = rng.integers(2**63, dtype=np.uint64), seed

    def __len__(self) -> int:
        return self._size

    def take(self, indexes: Tensor) -> tuple[Tensor, Tensor]:
        patterns, signature_bounds, angles = _physics(self._seed)
        parts = [1, 1, TONES, READINGS * SENSORS]
        fault, signature, phases, noise = torch.split(self._draws(indexes, sum(parts)), parts, dim=1)
        labels = torch.bucketize(fault.flatten().contiguous(), self._fault_bounds)
        pattern = patterns[labels, torch.bucketize(signature.flatten().contiguous(), signature_bounds)]
        waves = (angles + 2 * math.pi * phases[:, None]).sin()
        return (waves @ pattern + NOISE * torch.special.ndtri(noise).view(-1, READINGS, SENSORS)) * self._gains, labels

    def label_counts(self) -> Tensor:
        draws = (self._draws(some, 1).flatten() for some in torch.split(torch.arange(len(self)), 2**20))
        counts = [torch.bucketize(each, self._fault_bounds).bincount(minlength=CLASSES) for each in draws]
        return torch.stack(counts).sum(0)

    def heldout_rows(self, count: int, after: int = 0) -> tuple[Tensor, Tensor]:
        return self.take(len(self) + after + torch.arange(count))

    def _draws(self, indexes: Tensor, count: int) -> Tensor:
        """The first uniform numbers of each row, by the SplitMix64 hash of their places."""
        places = (indexes.numpy().astype(np.uint64)[:, None] << np.uint64(10)) + np.arange(count, dtype=np.uint64)
        bits = places * np.uint64(0x9E3779B97F4A7C15) + self._key
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            bits = (bits ^ bits >> np.uint64(shift)) * np.uint64(factor)
        return torch.from_numpy(((bits >> np.uint64(41)).astype(np.float32) + 0.5) / 2**23)


@cache
def _physics(seed: int) -> tuple[Tensor, Tensor, Tensor]:
    """What all sites share: the signatures' patterns, their Zipf shares as bounds, and each tone's angle over time."""
    patterns = np.random.default_rng([seed, 0]).normal(size=(CLASSES, SIGNATURES, TONES, SENSORS)) / math.sqrt(TONES)
    shares = 1 / torch.arange(1.0, SIGNATURES + 1)
    angles = torch.arange(READINGS)[:, None] * torch.linspace(0.5, 2.6, TONES)
    return torch.from_numpy(patterns).float(), (shares / shares.sum()).cumsum(0)[:-1], angles
