"""Eight faults that may be present at once, from four hours of a turbine's signals, for a temporal convolutional net.

A flag is up while its fault lasts, from the first reading on, so the earliest cannot be seen yet. A site suffers its
own Dirichlet(0.3) mix of the faults, and never sees most of them.
"""

import numpy as np
from torch import Tensor, nn

from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.tasks.scada import FAULTS, RANGES, Series, Turbine, stacked
from skerry.tasks.workload import Arrays, pool_heldout

WINDOW = 24
FAULT_RATE = 2.5  # episodes in a day and a third
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 20_000, 600


class FaultReader(nn.Module):
    def __init__(self, width: int, depth: int) -> None:
        super().__init__()
        layers: list[nn.Module] = [nn.Conv1d(len(RANGES), width, 1), nn.GELU()]
        for _ in range(depth):
            layers += [nn.Conv1d(width, width, 4, stride=2, padding=1), nn.GELU()]
        self.convolutions = nn.Sequential(*layers, nn.Flatten())
        flat = width * (WINDOW >> depth)
        self.head = nn.Sequential(nn.Linear(flat, 2 * width), nn.GELU(), nn.Linear(2 * width, len(FAULTS)))

    def forward(self, windows: Tensor) -> Tensor:
        logits: Tensor = self.head(self.convolutions(windows.transpose(1, 2)))
        return logits


def build_model(width: int = 64, depth: int = 3) -> nn.Module:
    return FaultReader(width, depth)


def site_data(site: SiteInfo) -> Arrays:
    return _turbine(site.index, site.seed).training_rows()


def site_heldout(site: SiteInfo) -> Arrays:
    return _turbine(site.index, site.seed).heldout_rows(SITE_HELDOUT_ROWS)


def heldout(fleet: FleetInfo) -> Arrays:
    return pool_heldout([_turbine(index, fleet.seed) for index in range(fleet.count)], HELDOUT_ROWS)


def _turbine(index: int, seed: int) -> Turbine:
    return Turbine(index, seed, WINDOW, _cut, FAULT_RATE)


def _cut(windows: dict[str, Series]) -> Arrays:
    return stacked(windows, list(RANGES)), stacked(windows, FAULTS)[:, -1].astype(np.int64)
