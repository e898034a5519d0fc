"""A normal-behaviour model: four drive-train temperatures from the last four hours of weather and load, for an LSTM."""

from torch import Tensor, nn

from skerry.workloads.scada import Series, Turbine, stacked
from skerry.workloads.workload import Arrays, data_hooks

INPUTS = ("wind", "air", "power", "rotor", "pitch")
TARGETS = ("gear_oil", "gear_bearing", "stator", "generator_bearing")
WINDOW = 24
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 20_000, 600


class Thermometer(nn.Module):
    def __init__(self, width: int, depth: int) -> None:
        super().__init__()
        self.memory = nn.LSTM(len(INPUTS), width, depth, batch_first=True)
        self.head = nn.Sequential(nn.Linear(width, width), nn.ReLU(), nn.Linear(width, len(TARGETS)))

    def forward(self, windows: Tensor) -> Tensor:
        states, _ = self.memory(windows)
        temperatures: Tensor = self.head(states[:, -1])
        return temperatures


def build_model(width: int = 96, depth: int = 2) -> nn.Module:
    return Thermometer(width, depth)


class _Turbine(Turbine):
    window = WINDOW

    def cut(self, windows: dict[str, Series]) -> Arrays:
        return stacked(windows, INPUTS), stacked(windows, TARGETS)[:, -1]


site_data, site_heldout, heldout = data_hooks(_Turbine, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
