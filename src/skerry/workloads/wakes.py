"""How much wind do its neighbours' wakes take from each of a farm's 25 turbines? A regression, for a residual MLP.

The inputs are the wind, the farm's spacing, and each turbine's yaw and thrust. The targets come from Gaussian wakes
(Bastankhah and Porte-Agel 2014) that yaw deflects, so they change sharply with the wind's direction. Sites are of
similar sizes. Each has its own spacing, turbulence and prevailing wind.
"""

import math

import numpy as np
from numpy.typing import NDArray
from torch import nn

from skerry.workloads.workload import Arrays, Source, data_hooks, residual_blocks

SIDE = 5
GRID = np.indices((SIDE, SIDE)).reshape(2, -1)
TURBINES, CONDITIONS = SIDE * SIDE, 6
SPACING, SPACING_SIGMA, SHEAR_SIGMA, SCATTER = 6.0, 0.12, 0.15, 1.0  # lengths are in rotor diameters
WIND_CONCENTRATION, YAW_RADIANS, GROWTH, NOISE = 2.0, 0.3, 0.025, 0.003
MEDIAN_ROWS, ROWS_SIGMA = 2000, 0.25
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 30_000, 600


def build_model(width: int = 256, depth: int = 4) -> nn.Module:
    layers = [nn.Linear(CONDITIONS + 2 * TURBINES, width), *residual_blocks(width, depth)]
    return nn.Sequential(*layers, nn.LayerNorm(width), nn.Linear(width, TURBINES))


class Farm(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        self.size = int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA))
        self._shape, self._turbulence, self._wind = rng.normal(size=3), rng.normal(), rng.uniform(0, 2 * math.pi)
        columns, rows = GRID * SPACING * np.exp(SPACING_SIGMA * self._shape[:2, None])
        design = np.random.default_rng([self.fleet.seed, 0])  # the same for all farms
        scatter = design.normal(0, SCATTER, (2, TURBINES))
        self._places = columns + SHEAR_SIGMA * self._shape[2] * rows + scatter[0] + 1j * (rows + scatter[1])

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        wind = np.exp(1j * rng.vonmises(self._wind, WIND_CONCENTRATION, count))
        turbulence = 0.7 * (self._turbulence + rng.normal(size=count))
        yaw, thrust = rng.uniform(-1.7, 1.7, (2, count, TURBINES))
        deficits = self._deficits(wind, GROWTH * np.exp(0.25 * turbulence), YAW_RADIANS * yaw, 0.6 + 0.15 * thrust)
        conditions = [1.4 * wind.real, 1.4 * wind.imag, turbulence, *np.broadcast_to(self._shape[:, None], (3, count))]
        targets = 10 * (deficits + rng.normal(0, NOISE, deficits.shape)) - 0.5
        return np.column_stack([*conditions, yaw, thrust]).astype(np.float32), targets.astype(np.float32)

    def _deficits(
        self,
        wind: NDArray[np.complex128],
        growth: NDArray[np.float64],
        yaw: NDArray[np.float64],
        thrust: NDArray[np.float64],
    ) -> NDArray[np.float64]:
        """Arrays go by row, by the turbine that makes a wake, and by the one that stands in it."""
        apart = (self._places - self._places[:, None]) / wind[:, None, None]
        behind, yaw, thrust = apart.real.clip(0), yaw[..., None], (thrust * np.cos(yaw) ** 2)[..., None]
        width = 0.35 + growth[:, None, None] * behind
        aside = apart.imag - 0.5 * thrust * np.sin(yaw) * behind / (1 + 0.1 * behind)
        deficits = (1 - np.sqrt(1 - thrust / (8 * width**2))) * np.exp(-0.5 * (aside / width) ** 2) * (behind > 0)
        combined: NDArray[np.float64] = np.sqrt(np.square(deficits).sum(1))
        return combined


site_data, site_heldout, heldout = data_hooks(Farm, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
