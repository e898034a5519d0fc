"""Ten-minute SCADA readings of simulated wind turbines, for the workloads `temperatures`, `signals` and `flags`.

Wind and air temperature drive a power curve, and power heats each part of the drive train with a lag of its own. Sites
differ in climate, by region, in the family of their turbine, and in the faults that they suffer. Readings are scaled by
the fixed ranges of a data sheet, which every site knows. Held-out rows come from other weeks than training rows.
"""

import math
from abc import abstractmethod
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skerry.workloads.workload import Arrays, Source

Series = NDArray[np.float64]

RANGES = {  # each signal's middle and spread
    "wind": (8, 4),
    "gusts": (0.8, 0.5),
    "air": (10, 8),
    "power": (0.45, 0.35),
    "rotor": (0.75, 0.25),
    "pitch": (4, 8),
    "yaw_error": (0, 6),
    "vibration": (0.5, 0.25),
    "nacelle": (22, 8),
    "gear_oil": (52, 9),
    "gear_bearing": (62, 13),
    "stator": (62, 25),
    "generator_bearing": (42, 13),
}
FAULTS = ("icing", "yaw", "blade_angle", "cooler", "bearing", "anemometer", "imbalance", "winding")
REGIONS, FAMILIES = 6, 3
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 1400, 0.85, 50
STRETCH_READINGS, WARM_UP_READINGS, STRIDE = 144, 48, 4
READINGS_A_DAY, FAULT_READINGS, FAULT_ALPHA = 144, (24, 96), 0.3


class Turbine(Source):
    window: int  # readings in a row
    fault_rate = 0.0  # episodes in a day and a third

    @abstractmethod
    def cut(self, windows: dict[str, Series]) -> Arrays:
        """Features and labels, from each signal's and fault's windows, of shape (rows, window)."""

    def draw_site(self, rng: np.random.Generator) -> None:
        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        region = np.random.default_rng([self.fleet.seed, 4, int(rng.integers(REGIONS))])
        self._mean_wind = region.uniform(5.5, 11) * rng.lognormal(0, 0.06)
        self._mean_air = region.uniform(-2, 24) + rng.normal(0, 1)
        self._turbulence = region.uniform(0.07, 0.14)
        family = rng.integers(FAMILIES)
        self._rated_wind, self._heating = 10.5 + 1.25 * family, (1.2 - 0.2 * family) * rng.lognormal(0, 0.03)
        self._lag = 0.7 + 0.3 * family
        self._fault_mix = rng.dirichlet(np.full(len(FAULTS), FAULT_ALPHA))

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        """Held-out rows have any fault at any site, so that recognising the site is no shortcut to a flag."""
        fault_mix = np.full(len(FAULTS), 1 / len(FAULTS)) if is_heldout else self._fault_mix
        windows_a_stretch = (STRETCH_READINGS - self.window) // STRIDE + 1
        shape = (math.ceil(count / windows_a_stretch), WARM_UP_READINGS + STRETCH_READINGS)
        faults = dict(zip(FAULTS, (_episodes(self.fault_rate * share, shape, rng) for share in fault_mix), strict=True))
        readings = self._simulate(faults, shape, rng)
        scaled = {name: (readings[name] - middle) / spread for name, (middle, spread) in RANGES.items()}
        windows = {
            name: sliding_window_view(series[:, WARM_UP_READINGS:], self.window, 1)[:, ::STRIDE]
            for name, series in (scaled | faults).items()
        }
        return self.cut({name: each.reshape(-1, self.window)[:count] for name, each in windows.items()})

    def _simulate(
        self, fault: dict[str, Series], shape: tuple[int, int], rng: np.random.Generator
    ) -> dict[str, Series]:
        def noise(spread: float, lag: float = 1.0) -> Series:
            return spread * math.sqrt(2 * lag - 1) * _lagged(rng.normal(size=shape), lag, start=0.0)

        wind = self._mean_wind * 0.8 * np.hypot(noise(1, 30), noise(1, 30)) * np.exp(noise(0.12, 2))
        hour = math.tau * (np.arange(shape[1]) / READINGS_A_DAY + rng.random((shape[0], 1)))
        air = self._mean_air + rng.normal(0, 5, (shape[0], 1)) + 2.5 * np.sin(hour) + noise(1, 20)
        yaw_error = noise(4, 2) + 9 * fault["yaw"]
        running = _lagged(((wind > 3) & (wind < 25)).astype(float), 1.2)
        available = (wind / self._rated_wind) ** 3 * 288 / (273 + air) * np.cos(np.radians(yaw_error)) ** 3
        available *= (1 - 0.35 * fault["icing"]) * (1 - 0.15 * fault["blade_angle"])
        power = running * available / (1 + available**6) ** (1 / 6)
        rotor = running * np.clip(1.15 * wind / self._rated_wind, 0.45, 1) * (1 - 0.06 * fault["icing"])
        pitch = 5.5 * np.maximum(wind - self._rated_wind, 0) ** 0.65 + 20 * (1 - running) + 2.5 * fault["blade_angle"]
        gusts = wind * self._turbulence * np.exp(noise(0.2))
        stuck = fault["anemometer"]
        return {
            "wind": wind * (1 - 0.2 * stuck) + noise(0.25),
            "gusts": gusts * (1 - 0.5 * stuck),
            "air": air + noise(0.2),
            "power": power * (1 + noise(0.02)) + noise(0.004),
            "rotor": rotor + noise(0.008),
            "pitch": pitch + noise(0.4),
            "yaw_error": yaw_error + noise(2),
            "vibration": (0.15 + 0.25 * gusts + 0.2 * rotor**2 * (1 + 1.2 * fault["imbalance"])) * np.exp(noise(0.1)),
            **{name: each + noise(0.4) + noise(0.6, 12) for name, each in self._heat(wind, air, power, rotor, fault)},
        }

    def _heat(
        self, wind: Series, air: Series, power: Series, rotor: Series, fault: dict[str, Series]
    ) -> list[tuple[str, Series]]:
        heating, lag = self._heating, self._lag
        nacelle = air + _lagged((7 + 16 * heating * power) / (1 + 0.03 * wind), 8 * lag)
        uncooled = nacelle + 14 + heating * (22 * power + 14 * rotor)
        thermostat = 0.7 - 0.55 * fault["cooler"]
        oil = _lagged(uncooled - thermostat * np.maximum(uncooled - 52, 0) + 4 * fault["cooler"], 6 * lag)
        windings = 12 + 62 * heating * power**2 * (1 + 0.25 * fault["winding"]) + 7 * fault["winding"]
        stator = nacelle + _lagged(windings, 4 * lag)
        return [
            ("nacelle", nacelle),
            ("gear_oil", oil),
            ("gear_bearing", oil + _lagged(heating * rotor * (6 + 12 * power) + 5 * fault["bearing"], 2 * lag)),
            ("stator", stator),
            ("generator_bearing", nacelle + _lagged(0.25 * (stator - nacelle) + 14 * rotor**2, 7 * lag)),
        ]


def stacked(windows: dict[str, Series], names: Sequence[str]) -> NDArray[Any]:
    """Of shape (rows, window, names)."""
    return np.stack([windows[name] for name in names], -1).astype(np.float32)


def _episodes(rate: float, shape: tuple[int, int], rng: np.random.Generator) -> Series:
    """1 while a fault lasts. Each stretch has one episode with the probability `rate`."""
    stretches, readings = shape
    since_onset = np.arange(readings) - rng.integers(readings, size=(stretches, 1))
    lasting = (since_onset >= 0) & (since_onset < rng.integers(*FAULT_READINGS, size=(stretches, 1)))
    return np.where(lasting & (rng.random((stretches, 1)) < rate), 1.0, 0.0)


def _lagged(drive: Series, lag: float, start: float | None = None) -> Series:
    """A first-order response to `drive`, with a time constant of `lag` readings."""
    response = np.empty_like(drive)
    level = drive[:, 0] if start is None else np.full(len(drive), start)
    for reading in range(drive.shape[1]):
        level = response[:, reading] = level + (drive[:, reading] - level) / lag
    return response
