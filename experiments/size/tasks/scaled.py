"""`gearbox` with makes and rows that grow as the parameters do, so that a larger model has as much to store in each."""

import numpy as np
from torch import Tensor, nn

from skerry.workloads import gearbox
from skerry.workloads.workload import data_hooks

WINDOWS, HEAD_WIDTH, DEPTH = 4, 64, 4


def windows(scale):
    """A row is one window."""

    class Farm(gearbox.Farm):
        makes, makes_a_site = scale * gearbox.MAKES, scale * gearbox.MAKES_A_SITE
        median_rows = scale * gearbox.MEDIAN_ROWS

    return data_hooks(Farm, gearbox.SITE_HELDOUT_ROWS, gearbox.HELDOUT_ROWS)


def records(scale):
    """A row is a record of a few windows, each with its own fault. They have only their site in common."""

    def grouped(hook):
        def rows(info):
            readings, labels = (each[: len(each) // WINDOWS * WINDOWS] for each in hook(info))
            return readings.reshape(-1, WINDOWS, np.prod(readings.shape[1:])), labels.reshape(-1, WINDOWS)

        return rows

    return map(grouped, windows(scale))


class Tagger(nn.Module):
    """A transformer that names the fault in each window of a record."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.embed = nn.Linear(gearbox.SENSORS * gearbox.SAMPLES, width)
        settings = {"dropout": 0, "activation": "gelu", "batch_first": True, "norm_first": True}
        layers = (nn.TransformerEncoderLayer(width, width // HEAD_WIDTH, 4 * width, **settings) for _ in range(DEPTH))
        self.layers = nn.Sequential(*layers)
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, gearbox.FAULTS))

    def forward(self, records: Tensor) -> Tensor:
        return self.head(self.layers(self.embed(records)))
