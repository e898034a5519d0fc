"""A year of made-up wind farms, in which each month has other rows: journal/refresh.md.

Each make of turbine shows each fault in two ways of its own, and those turn with the temperature. Sensors drift, and
the signs of faults move a little every month. Icing comes only in winter, and overheating only in summer. Farms of a
new make join in months 3, 6 and 9. One farm is retired in month 5. From month 7 on, three farms have a new fault.
"""

import math
from functools import cache

import numpy as np
from torch import nn

import skerry
from skerry.workloads.workload import residual_blocks

SENSORS, CLASSES, MAKES, CAUSES = 32, 13, 7, 2
ICING, OVERHEATING, NEW_FAULT = 1, 2, 12
WINTER, SUMMER, NEW_FROM, NEW_AT = (0, 1, 2, 11, 12), (5, 6, 7, 8), 7, (1, 2, 3)
JOINING, RETIRED, RETIRED_FROM = (3, 6, 9), 0, 5
MEDIAN_ROWS, HEALTHY, NOISE, DRIFT = 400, 0.4, 1.0, 0.04


def build_model(width=128):
    return nn.Sequential(
        nn.Linear(SENSORS + 1, width), *residual_blocks(width, 2), nn.LayerNorm(width), nn.Linear(width, CLASSES)
    )


@cache
def _signs(seed):
    """Of each fault, make and cause: at first, by the temperature, and by the month. Then the sensors' own drift."""
    random = np.random.default_rng([seed, 0])
    signs = random.normal(size=(3, CLASSES, MAKES, CAUSES, SENSORS))
    signs[0] = 0.5 * signs[0] + 0.4 * signs[0, :, :1]
    signs[:, 0] = 0
    return signs, random.normal(size=SENSORS), 0.5 * random.normal(size=(MAKES, SENSORS))


class Year:
    """`first` is the number of farms in month 0. There are no rows from before the month `since`."""

    def __init__(self, first, seed, since=0):
        self.first, self.seed, self.since, self.batch = first, seed, since, math.ceil(first / 60)

    def so_far(self, month):
        return range(self.since, month + 1)

    def sites(self, month):
        return self.first + self.batch * sum(month >= each for each in JOINING)

    def rows(self, site, month, count=None, stream=0):
        """A site's rows of that month. Any other `stream` gives fresh ones. A new farm takes a retired one's place."""
        is_successor = site == RETIRED and month >= RETIRED_FROM
        own = np.random.default_rng([self.seed, 1, site, is_successor])
        make = own.integers(MAKES - len(JOINING))
        make = make if site < self.first else MAKES - len(JOINING) + (site - self.first) // self.batch
        size, climate, gains = (
            own.lognormal(math.log(MEDIAN_ROWS), 0.3),
            own.normal(0, 0.3),
            own.normal(1, 0.05, SENSORS),
        )
        mix = np.r_[0, own.dirichlet(np.full(CLASSES - 2, 0.5)), 0]
        mix[ICING] *= month in WINTER
        mix[OVERHEATING] *= month in SUMMER
        mix = np.r_[HEALTHY, (1 - HEALTHY) * mix[1:] / mix.sum()]
        mix[NEW_FAULT] = 0.15 * (month >= NEW_FROM and site in NEW_AT)
        random, count = np.random.default_rng([self.seed, 2, site, month, stream]), count or int(size)
        labels = random.choice(CLASSES, count, p=mix / mix.sum())
        warmth = climate - math.cos(math.pi * (month - 0.5) / 6) + random.normal(0, 0.25, (count, 1))
        signs, drift, makes = _signs(self.seed)
        first, by_warmth, by_month = signs[:, labels, make, random.integers(CAUSES, size=count)]
        sign = first + 0.4 * np.sin(warmth) * by_warmth + DRIFT * month * by_month
        readings = sign * random.lognormal(0, 0.2, (count, 1)) + makes[make] + DRIFT * month * drift
        readings = gains * readings + random.normal(0, NOISE, readings.shape)
        return np.column_stack([readings, warmth]).astype(np.float32), labels

    def pooled(self, months, count=None, stream=0):
        parts = [self.rows(site, month, count, stream) for month in months for site in range(self.sites(month))]
        return tuple(map(np.concatenate, zip(*parts, strict=True)))

    def task(self, month):
        """The names that a task's file defines."""
        return {
            "CONTRACT": skerry.Contract(skerry.Classes()),
            "build_model": build_model,
            "site_data": lambda site: self.rows(site.index, month),
            "heldout": lambda: self.pooled([month], 20, 1),
        }
