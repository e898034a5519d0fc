"""What fatigue loads does a turbine bear? A regression over 160 designs, for a residual MLP.

The inputs are a design's nameplate and the operating conditions. All designs share a smooth response, but most of each
load comes from the design's own resonances, which its nameplate does not predict. So the model must store every design.
A site has three designs, its own climate, and 20,000 rows or more. Some designs are far more common than others.
"""

import math
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from torch import nn

from skerry.workloads.workload import Arrays, Source, data_hooks, long_tail, residual_blocks

NAMEPLATE, CONDITIONS, LOADS = 16, 8, 12
DESIGNS, DESIGNS_A_SITE, RESONANCES, SHARPNESS = 160, 3, 16, 1.2
SHARED_SHARE, CLIMATE_SIGMA, NOISE = 0.2, 0.4, 0.05
FEWEST_ROWS, MEDIAN_MORE_ROWS, ROWS_SIGMA = 20_001, 4000, 1.2
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 30_000, 600


def build_model(width: int = 256, depth: int = 4) -> nn.Module:
    layers = [nn.Linear(NAMEPLATE + CONDITIONS, width), *residual_blocks(width, depth)]
    return nn.Sequential(*layers, nn.LayerNorm(width), nn.Linear(width, LOADS))


class _Design(NamedTuple):
    nameplate: NDArray[np.float32]
    directions: NDArray[np.float32]  # by condition and resonance
    phases: NDArray[np.float32]
    shapes: NDArray[np.float32]  # by resonance and load

    def response(self, conditions: NDArray[np.float32]) -> NDArray[np.float32]:
        return np.cos(conditions @ self.directions + self.phases) @ self.shapes


@cache
def _design(seed: int, number: int) -> _Design:
    """The one after the last is what all share."""
    rng = np.random.default_rng([seed, 0, number])
    parts = (
        rng.normal(size=NAMEPLATE),
        rng.normal(0, SHARPNESS / math.sqrt(CONDITIONS), (CONDITIONS, RESONANCES)),
        rng.uniform(0, 2 * math.pi, RESONANCES),
        rng.normal(0, math.sqrt(2 / RESONANCES), (RESONANCES, LOADS)),
    )
    return _Design(*(part.astype(np.float32) for part in parts))


class Farm(Source):
    site_stream = 4

    def draw_site(self, rng: np.random.Generator) -> None:
        self.size = FEWEST_ROWS + int(rng.lognormal(math.log(MEDIAN_MORE_ROWS), ROWS_SIGMA))
        self._designs = rng.choice(DESIGNS, DESIGNS_A_SITE, replace=False, p=long_tail(DESIGNS))
        self._mix, self._climate = rng.dirichlet(np.full(DESIGNS_A_SITE, 2.0)), rng.normal(size=CONDITIONS)

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        weather = math.sqrt(1 - CLIMATE_SIGMA**2) * rng.normal(size=(count, CONDITIONS))
        conditions = (CLIMATE_SIGMA * self._climate + weather).astype(np.float32)
        numbers, nameplates = rng.choice(self._designs, count, p=self._mix), np.empty((count, NAMEPLATE), np.float32)
        loads = math.sqrt(SHARED_SHARE) * _design(self.fleet.seed, DESIGNS).response(conditions)
        for number in self._designs.tolist():
            design, rows = _design(self.fleet.seed, number), numbers == number
            nameplates[rows] = design.nameplate
            loads[rows] += math.sqrt(1 - SHARED_SHARE) * design.response(conditions[rows])
        loads += NOISE * rng.standard_normal(loads.shape, np.float32)
        return np.column_stack([nameplates, conditions]), loads


site_data, site_heldout, heldout = data_hooks(Farm, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
