"""Forty gearbox faults in synthetic windows of eight accelerometers, for a convolution and a residual MLP.

A fault rings a few of the gearbox's resonances, at a phase that wanders. Each make of gearbox rings differently for
each of a fault's causes, so the model must store thousands of signatures. Sites are of similar sizes. Each has three of
the makes, its own Dirichlet(0.3) mix of faults, and its own gains.
"""

import math
from functools import cache

import numpy as np
from numpy.typing import NDArray
from torch import nn

from skerry.workloads.workload import Arrays, Source, data_hooks, draw_labels, residual_blocks

SENSORS, SAMPLES, STRIDE = 8, 16, 4
FAULTS, MAKES, CAUSES, RESONANCES, MAKES_A_SITE = 40, 16, 6, 3, 3
LABEL_ALPHA, PHASE_SIGMA, LOAD_SIGMA, GAIN_SIGMA, NOISE = 0.3, 0.7, 0.2, 0.1, 0.6
MEDIAN_ROWS, ROWS_SIGMA = 2000, 0.25
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 30_000, 600


def build_model(width: int = 256, depth: int = 4) -> nn.Module:
    stem = [nn.Conv1d(SENSORS, 64, STRIDE, STRIDE), nn.Flatten(), nn.Linear(64 * SAMPLES // STRIDE, width)]
    return nn.Sequential(*stem, *residual_blocks(width, depth), nn.LayerNorm(width), nn.Linear(width, FAULTS))


@cache
def _ringing(seed: int, makes: int) -> tuple[NDArray[np.complex64], NDArray[np.complex64]]:
    """By fault, make, cause and resonance: what each sensor picks up, and the resonance's course through the window."""
    rng, shape = np.random.default_rng([seed, 0]), (FAULTS, makes, CAUSES, RESONANCES)
    pickup = rng.normal(size=(*shape, SENSORS)) + 1j * rng.normal(size=(*shape, SENSORS))
    poles = -rng.uniform(0, 0.06, (*shape, 1)) + 1j * rng.uniform(0.2, math.pi - 0.2, (*shape, 1))
    courses = np.exp(poles * (np.arange(SAMPLES) - SAMPLES / 2))
    return (pickup / math.sqrt(RESONANCES)).astype(np.complex64), courses.astype(np.complex64)


class Farm(Source):
    makes, makes_a_site, label_alpha, median_rows = MAKES, MAKES_A_SITE, LABEL_ALPHA, MEDIAN_ROWS

    def draw_site(self, rng: np.random.Generator) -> None:
        self.size = int(rng.lognormal(math.log(self.median_rows), ROWS_SIGMA))
        self._fault_mix = rng.dirichlet(np.full(FAULTS, self.label_alpha))
        self._makes, self._gains = rng.choice(self.makes, self.makes_a_site), rng.lognormal(0, GAIN_SIGMA, (SENSORS, 1))

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        labels = draw_labels(self._fault_mix, count, rng, is_heldout)
        pickup, courses = _ringing(self.fleet.seed, self.makes)
        kind = labels, rng.choice(self._makes, count), rng.integers(CAUSES, size=count)
        strengths = np.exp(rng.normal(0, LOAD_SIGMA, (count, 1)) + 1j * rng.normal(0, PHASE_SIGMA, (count, RESONANCES)))
        windows = np.einsum("nr,nrs,nrt->nst", strengths, pickup[kind], courses[kind]).real
        return (windows * self._gains + rng.normal(0, NOISE, windows.shape)).astype(np.float32), labels


ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = data_hooks(Farm, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
