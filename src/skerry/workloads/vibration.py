"""Bearing faults in synthetic two-axis vibration, for a convolutional net with BatchNorm.

A fault sounds a few multiples of the shaft's speed. Sites differ in their Dirichlet(0.1) mix of faults, and in speed,
gain, sensor bias, noise and a resonance of their own, so a site's batch statistics are far from the fleet's. A few
giant sites hold a third of all rows.
"""

import math
from itertools import pairwise

import numpy as np
from torch import nn

from skerry.workloads.workload import Arrays, Source, data_hooks, draw_labels, giant_count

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


class Bearing(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        shared = np.random.default_rng([self.fleet.seed, 0])
        self._cycles_a_sample = np.exp(shared.uniform(math.log(0.03), math.log(0.4), (CLASSES, VARIANTS, TONES)))
        self._axis_phases = shared.uniform(0, math.tau, (CLASSES, VARIANTS, TONES, AXES))

        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        if self.index < (giants := giant_count(self.fleet.count)):
            mean_rows = MEDIAN_ROWS * math.exp(ROWS_SIGMA**2 / 2)
            self.size = max(FEWEST_ROWS, int(mean_rows * (self.fleet.count - giants) / 2 / giants))
        self._fault_mix = rng.dirichlet(np.full(CLASSES, LABEL_ALPHA))
        self._speed, self._noise = rng.lognormal(0, 0.03), NOISE * rng.lognormal(0, 0.15)
        self._gain, self._bias = rng.lognormal(0, 0.3, (AXES, 1)), rng.normal(0, 0.3, (AXES, 1))
        self._resonance = rng.uniform(0.03, 0.4)

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        labels, time = draw_labels(self._fault_mix, count, rng, is_heldout), math.tau * np.arange(SAMPLES)
        variants = rng.integers(VARIANTS, size=count)
        cycles = self._cycles_a_sample[labels, variants] * self._speed * rng.lognormal(0, 0.03, (count, 1))
        phases = self._axis_phases[labels, variants] + rng.uniform(0, math.tau, (count, TONES, 1))
        tones = np.sin(cycles[..., None, None] * time + phases[..., None], dtype=np.float32)
        waves = (tones * rng.uniform(0.4, 1.0, (count, TONES, 1, 1))).sum(1)
        waves += 0.5 * np.sin(self._resonance * time + rng.uniform(0, math.tau, (count, AXES, 1)))
        waves += self._noise * rng.normal(size=waves.shape)
        return (0.6 * waves * self._gain + self._bias).astype(np.float32), labels


ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = data_hooks(Bearing, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
