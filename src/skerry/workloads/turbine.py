"""The reference workload: synthetic turbine faults, skewed by label, size, turbine family, sensor vendor and climate.

A fault is one of a few signatures in a hidden state, which the turbine's family and the weather shift and the sensors
distort. Each site sees its own Dirichlet(0.1) mix of the 12 faults.
"""

import math
from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.typing import NDArray
from torch import nn

from skerry.workloads.workload import Arrays, Labels, Source, data_hooks, draw_labels

FEATURES, CLASSES = 96, 12
LATENT, LIFTED, SIGNATURES, FAMILIES, VENDORS = 16, 128, 4, 4, 3
LABEL_ALPHA = 0.1
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 1400, 0.85, 50
STATE_NOISE, SENSOR_NOISE = 0.55, 0.1
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 30_000, 600


def build_model(hidden: tuple[int, int] = (1024, 896)) -> nn.Module:
    first, second = hidden
    return nn.Sequential(
        nn.Linear(FEATURES, first), nn.ReLU(), nn.Linear(first, second), nn.ReLU(), nn.Linear(second, CLASSES)
    )


@dataclass(frozen=True)
class Physics:
    """What all sites share."""

    signatures: NDArray[np.float64]
    family_shifts: NDArray[np.float64]
    weather: NDArray[np.float64]
    lift: NDArray[np.float64]
    sensors: NDArray[np.float64]  # for each family
    vendors: NDArray[np.float64]  # for each vendor, a log gain and an offset


@cache
def _physics(seed: int) -> Physics:
    normal = np.random.default_rng([seed, 0]).normal
    return Physics(
        signatures=normal(size=(CLASSES, SIGNATURES, LATENT)) * 0.8,
        family_shifts=normal(size=(FAMILIES, LATENT)) * 0.4,
        weather=normal(size=(3, LATENT)) * 0.3,
        lift=normal(size=(LATENT, LIFTED)) / math.sqrt(LATENT),
        sensors=(normal(size=(LIFTED, FEATURES)) * 1.6 + normal(size=(FAMILIES, LIFTED, FEATURES)) * 0.5)
        / math.sqrt(LIFTED),
        vendors=normal(size=(VENDORS, 2, FEATURES)) * 0.15,
    )


class Turbine(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        self._physics = _physics(self.fleet.seed)
        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        self._fault_mix = rng.dirichlet(np.full(CLASSES, LABEL_ALPHA))
        self._family, self._climate = rng.integers(FAMILIES), rng.normal(size=3)
        vendor = self._physics.vendors[rng.integers(VENDORS)]
        self._log_gain, self._offset = vendor + rng.normal(size=(2, FEATURES)) * 0.01

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        return self.observe(draw_labels(self._fault_mix, count, rng, is_heldout), rng)

    def observe(self, labels: Labels, rng: np.random.Generator) -> Arrays:
        physics, count = self._physics, len(labels)
        state = physics.signatures[labels, rng.integers(SIGNATURES, size=count)]
        state += physics.family_shifts[self._family]
        state += (self._climate + rng.normal(size=(count, 3))) @ physics.weather
        state += rng.normal(size=state.shape) * STATE_NOISE
        readings = np.tanh(state @ physics.lift) @ physics.sensors[self._family]
        readings = readings * np.exp(self._log_gain) + self._offset + rng.normal(size=readings.shape) * SENSOR_NOISE
        return readings.astype(np.float32), labels


ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = data_hooks(Turbine, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
