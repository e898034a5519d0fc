"""Bearing faults in synthetic two-axis vibration, for a convolutional net with BatchNorm.

A fault sounds a few multiples of the shaft's speed. Sites differ in their Dirichlet(0.1) mix of faults, and in speed,
gain, sensor bias, noise and a resonance of their own, so a site's batch statistics are far from the fleet's. A few
giant sites hold a third of all rows.
"""

import math
from itertools import pairwise

import numpy as np
from torch import nn

from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.tasks.workload import Arrays, Labels, giant_count, pool_heldout

AXES, SAMPLES, CLASSES = 2, 128, 10
VARIANTS, TONES = 3, 3
LABEL_ALPHA = 0.1
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 500, 0.8, 20
NOISE = 1.3
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 10_000, 500


def build_model() -> nn.Module:
    layers: list[nn.Module] = []
    for inputs, outputs in pairwise((AXES, 16, 32, 64, 128, 192)):
        layers += [nn.Conv1d(inputs, outputs, 5, stride=2, padding=2, bias=False), nn.BatchNorm1d(outputs), nn.ReLU()]
    head = [nn.Linear(192 * 4, 1024, bias=False), nn.BatchNorm1d(1024), nn.ReLU(), nn.Linear(1024, CLASSES)]
    return nn.Sequential(*layers, nn.Flatten(), *head)


def site_data(site: SiteInfo) -> Arrays:
    return Bearing(site.index, site.count, site.seed).training_rows()


def site_heldout(site: SiteInfo) -> Arrays:
    return Bearing(site.index, site.count, site.seed).heldout_rows(SITE_HELDOUT_ROWS)


def heldout(fleet: FleetInfo) -> Arrays:
    return pool_heldout([Bearing(index, fleet.count, fleet.seed) for index in range(fleet.count)], HELDOUT_ROWS)


class Bearing:
    def __init__(self, index: int, count: int, seed: int) -> None:
        self._key = (seed, index)
        shared = np.random.default_rng([seed, 0])
        self._cycles_a_sample = np.exp(shared.uniform(math.log(0.03), math.log(0.4), (CLASSES, VARIANTS, TONES)))
        self._axis_phases = shared.uniform(0, math.tau, (CLASSES, VARIANTS, TONES, AXES))

        rng = np.random.default_rng([seed, 1, index])
        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        if index < (giants := giant_count(count)):
            mean_rows = MEDIAN_ROWS * math.exp(ROWS_SIGMA**2 / 2)
            self.size = max(FEWEST_ROWS, int(mean_rows * (count - giants) / 2 / giants))
        self._fault_mix = rng.dirichlet(np.full(CLASSES, LABEL_ALPHA))
        self._speed, self._noise = rng.lognormal(0, 0.03), NOISE * rng.lognormal(0, 0.15)
        self._gain, self._bias = rng.lognormal(0, 0.3, (AXES, 1)), rng.normal(0, 0.3, (AXES, 1))
        self._resonance = rng.uniform(0.03, 0.4)

    def training_rows(self) -> Arrays:
        rng = np.random.default_rng([2, *self._key])
        return self._record(rng.choice(CLASSES, self.size, p=self._fault_mix), rng)

    def heldout_rows(self, count: int) -> Arrays:
        rng = np.random.default_rng([3, *self._key])
        return self._record(rng.integers(CLASSES, size=count), rng)

    def _record(self, labels: Labels, rng: np.random.Generator) -> Arrays:
        count, time = len(labels), math.tau * np.arange(SAMPLES)
        variants = rng.integers(VARIANTS, size=count)
        cycles = self._cycles_a_sample[labels, variants] * self._speed * rng.lognormal(0, 0.03, (count, 1))
        phases = self._axis_phases[labels, variants] + rng.uniform(0, math.tau, (count, TONES, 1))
        tones = np.sin(cycles[..., None, None] * time + phases[..., None], dtype=np.float32)
        waves = (tones * rng.uniform(0.4, 1.0, (count, TONES, 1, 1))).sum(1)
        waves += 0.5 * np.sin(self._resonance * time + rng.uniform(0, math.tau, (count, AXES, 1)))
        waves += self._noise * rng.normal(size=waves.shape)
        return (0.6 * waves * self._gain + self._bias).astype(np.float32), labels
