"""An autoencoder of two hours of a healthy turbine's 13 signals, through a code of 24 numbers."""

from itertools import pairwise

from torch import nn

from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.tasks.scada import RANGES, Series, Turbine, stacked
from skerry.tasks.workload import Arrays, pool_heldout

WINDOW, CODE = 12, 24
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 20_000, 600


def build_model(width: int = 256, depth: int = 2) -> nn.Module:
    def perceptron(*widths: int) -> nn.Module:
        layers = [layer for inputs, outputs in pairwise(widths) for layer in (nn.Linear(inputs, outputs), nn.GELU())]
        return nn.Sequential(*layers[:-1])

    readings, hidden = WINDOW * len(RANGES), [width] * depth
    encoder, decoder = perceptron(readings, *hidden, CODE), perceptron(CODE, *hidden, readings)
    return nn.Sequential(nn.Flatten(), encoder, decoder, nn.Unflatten(1, (WINDOW, len(RANGES))))


def site_data(site: SiteInfo) -> Arrays:
    return _turbine(site.index, site.seed).training_rows()


def site_heldout(site: SiteInfo) -> Arrays:
    return _turbine(site.index, site.seed).heldout_rows(SITE_HELDOUT_ROWS)


def heldout(fleet: FleetInfo) -> Arrays:
    return pool_heldout([_turbine(index, fleet.seed) for index in range(fleet.count)], HELDOUT_ROWS)


def _turbine(index: int, seed: int) -> Turbine:
    return Turbine(index, seed, WINDOW, _cut)


def _cut(windows: dict[str, Series]) -> Arrays:
    readings = stacked(windows, list(RANGES))
    return readings, readings
