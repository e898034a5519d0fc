"""An autoencoder of two hours of a healthy turbine's 13 signals, through a code of 24 numbers."""

from itertools import pairwise

from torch import nn

from skerry.workloads.scada import RANGES, Series, Turbine, stacked
from skerry.workloads.workload import Arrays, data_hooks

WINDOW, CODE = 12, 24
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 20_000, 600


def build_model(width: int = 256, depth: int = 2) -> nn.Module:
    def perceptron(*widths: int) -> nn.Module:
        layers = [layer for inputs, outputs in pairwise(widths) for layer in (nn.Linear(inputs, outputs), nn.GELU())]
        return nn.Sequential(*layers[:-1])

    readings, hidden = WINDOW * len(RANGES), [width] * depth
    encoder, decoder = perceptron(readings, *hidden, CODE), perceptron(CODE, *hidden, readings)
    return nn.Sequential(nn.Flatten(), encoder, decoder, nn.Unflatten(1, (WINDOW, len(RANGES))))


class _Turbine(Turbine):
    window = WINDOW

    def cut(self, windows: dict[str, Series]) -> Arrays:
        readings = stacked(windows, list(RANGES))
        return readings, readings


site_data, site_heldout, heldout = data_hooks(_Turbine, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
