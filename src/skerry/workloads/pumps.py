"""Rare faults of hydraulic pumps, in raw units, for a residual MLP. Judge it by balanced accuracy.

Over 97% of rows are healthy. Sensors read from thousandths to millions, far from zero. Each of 48 makes has its own
healthy readings, which swing with the duty by more than a fault moves them, and its own signatures for each fault.
A site has two makes and a few of the faults, and sites' sizes and rates of faults differ widely.
"""

import math
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from torch import nn

from skerry.workloads.workload import Arrays, Source, data_hooks, draw_labels, residual_blocks

SENSORS, DUTIES, CURVES = 32, 3, 6
HEALTHY, FAULTS, MAKES, CAUSES, MAKES_A_SITE = 0, 16, 48, 4, 2
FAULT_SHARE, LABEL_ALPHA = 0.025, 0.3
MAKE_SIGMA, FAULT_SIZE, SEVERITY_SIGMA, NOISE = 0.6, 0.25, 0.2, 0.1
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 12_000, 0.8, 200
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 160_000, 4000


def build_model(width: int = 256, depth: int = 4) -> nn.Module:
    layers = [nn.Linear(SENSORS, width), *residual_blocks(width, depth)]
    return nn.Sequential(*layers, nn.LayerNorm(width), nn.Linear(width, 1 + FAULTS))


class _Physics(NamedTuple):
    units: NDArray[np.float64]  # by sensor
    zeros: NDArray[np.float64]
    levels: NDArray[np.float64]  # by make and sensor
    bends: NDArray[np.float64]  # by make, duty and curve
    swings: NDArray[np.float64]  # by make, curve and sensor
    signatures: NDArray[np.float64]  # by make, label, cause and sensor


@cache
def _physics(seed: int) -> _Physics:
    rng = np.random.default_rng([seed, 0])
    units = 10 ** rng.uniform(-3, 5, SENSORS)
    signatures = rng.normal(0, FAULT_SIZE, (MAKES, 1 + FAULTS, CAUSES, SENSORS))
    signatures[:, HEALTHY] = 0
    return _Physics(
        units,
        units * rng.uniform(0, 30, SENSORS),
        rng.normal(0, MAKE_SIGMA, (MAKES, SENSORS)),
        rng.normal(0, 1 / math.sqrt(DUTIES), (MAKES, DUTIES, CURVES)),
        rng.normal(0, 1 / math.sqrt(CURVES), (MAKES, CURVES, SENSORS)),
        signatures,
    )


class Station(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        self._fault_share = rng.beta(2, 2 * (1 - FAULT_SHARE) / FAULT_SHARE)
        self._fault_mix = rng.dirichlet(np.full(FAULTS, LABEL_ALPHA))
        self._makes, self._duty = rng.choice(MAKES, MAKES_A_SITE, replace=False), rng.normal(0, 0.4, DUTIES)

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        """Held-out rows have any fault at any site, at the fleet's rate of faults."""
        physics, faults = _physics(self.fleet.seed), 1 + draw_labels(self._fault_mix, count, rng, is_heldout)
        labels = np.where(rng.random(count) < (FAULT_SHARE if is_heldout else self._fault_share), faults, HEALTHY)
        makes, duties = rng.choice(self._makes, count), self._duty + rng.normal(size=(count, DUTIES))
        readings = physics.signatures[makes, labels, rng.integers(CAUSES, size=count)]
        readings *= rng.lognormal(0, SEVERITY_SIGMA, (count, 1))
        for make in self._makes:
            rows = makes == make
            readings[rows] += physics.levels[make] + np.tanh(duties[rows] @ physics.bends[make]) @ physics.swings[make]
        readings += rng.normal(0, NOISE, readings.shape)
        return (physics.zeros + physics.units * readings).astype(np.float32), labels


site_data, site_heldout, heldout = data_hooks(Station, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
