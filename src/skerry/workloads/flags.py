"""Eight faults that may be present at once, from four hours of a turbine's signals, for a temporal convolutional net.

A flag is up while its fault lasts, from the first reading on, so the earliest cannot be seen yet. A site suffers its
own Dirichlet(0.3) mix of the faults, and never sees most of them.
"""

import numpy as np
from torch import Tensor, nn

from skerry.workloads.scada import FAULTS, RANGES, Series, Turbine, stacked
from skerry.workloads.workload import Arrays, data_hooks

WINDOW = 24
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


class _Turbine(Turbine):
    window, fault_rate = WINDOW, 2.5

    def cut(self, windows: dict[str, Series]) -> Arrays:
        return stacked(windows, list(RANGES)), stacked(windows, FAULTS)[:, -1].astype(np.int64)


site_data, site_heldout, heldout = data_hooks(_Turbine, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
