"""Defects in synthetic ultrasound echoes, with a long tail of classes, for a deep residual convolutional net.

A defect is three pulses in a set order, at uncertain distances, among stray pulses and noise. The model must tell many
pulses apart (width) and then read their order (depth). The classes' frequencies follow Zipf's law, and each of eight
regions favours its own. Site sizes vary so widely that a quarter of the sites have about 20 rows or fewer.
"""

import math
from functools import cache

import numpy as np
from numpy.typing import NDArray
from torch import nn

from skerry.workloads.workload import Arrays, Labels, Residual, Source, data_hooks

CHANNELS, SLOTS, PULSE_SAMPLES = 8, 12, 4
CLASSES, VARIANTS, PULSES, STAGES, REGIONS = 100, 4, 64, 3, 8
STRAY_SHARE, NOISE = 0.6, 0.7
REGION_SIGMA, SITE_SIGMA = 1.5, 1.0
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS, MOST_ROWS = 90, 2.2, 4, 10_000
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 10_000, 300


def build_model(width: int = 64, depth: int = 6) -> nn.Module:
    def convolution() -> list[nn.Module]:
        return [nn.Conv1d(width, width, 3, padding=1, bias=False), nn.BatchNorm1d(width)]

    stem = [nn.Conv1d(CHANNELS, width, PULSE_SAMPLES, PULSE_SAMPLES, bias=False), nn.BatchNorm1d(width), nn.ReLU()]
    blocks = [nn.Sequential(Residual(*convolution(), nn.ReLU(), *convolution()), nn.ReLU()) for _ in range(depth)]
    return nn.Sequential(*stem, *blocks, nn.AdaptiveMaxPool1d(1), nn.Flatten(), nn.Linear(width, CLASSES))


@cache
def _defects(seed: int) -> tuple[NDArray[np.float64], Labels]:
    """Each pulse's shape, and the pulses of each variant of each class."""
    rng = np.random.default_rng([seed, 0])
    return rng.normal(size=(PULSES, CHANNELS, PULSE_SAMPLES)), rng.integers(PULSES, size=(CLASSES, VARIANTS, STAGES))


class Probe(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        self._shapes, self._pulses = _defects(self.fleet.seed)
        self.size = int(np.clip(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA), FEWEST_ROWS, MOST_ROWS))
        region = np.random.default_rng([self.fleet.seed, 4, int(rng.integers(REGIONS))])
        mix = region.lognormal(0, REGION_SIGMA, CLASSES) * rng.lognormal(0, SITE_SIGMA, CLASSES)
        mix /= 1 + np.arange(CLASSES)
        self._class_mix = mix / mix.sum()
        self._gain = region.lognormal(0, 0.15, (CHANNELS, 1)) * rng.lognormal(0, 0.05, (CHANNELS, 1))

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        labels = rng.choice(CLASSES, count, p=self._class_mix)
        places = rng.integers(1, 4, (count, STAGES)).cumsum(1) + rng.integers(-1, SLOTS - 3 * STAGES, (count, 1))
        pulses = rng.integers(PULSES, size=(count, SLOTS))
        sounding = rng.random(pulses.shape) < STRAY_SHARE
        np.put_along_axis(pulses, places, self._pulses[labels, rng.integers(VARIANTS, size=count)], 1)
        np.put_along_axis(sounding, places, True, 1)
        waves = self._shapes[pulses] * (sounding * rng.uniform(0.6, 1.2, pulses.shape))[..., None, None]
        waves = waves.transpose(0, 2, 1, 3).reshape(count, CHANNELS, -1)
        return ((waves + NOISE * rng.normal(size=waves.shape)) * self._gain).astype(np.float32), labels


site_data, site_heldout, heldout = data_hooks(Probe, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
