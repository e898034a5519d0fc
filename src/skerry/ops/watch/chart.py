"""Where a line over time falls in a small drawing."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from skerry.fleet.units import format_duration

LEFT, RIGHT, TOP, BOTTOM = 56, 430, 14, 136


@dataclass(frozen=True)
class Chart:
    points: list[tuple[float, float]]
    level: float | None  # the height of a value to compare with
    times: list[tuple[float, str]]
    values: list[tuple[float, str]]


def chart_of(series: Iterable[tuple[float, float | None]], level: float | None = None) -> Chart | None:
    if not (points := [(time_s, value) for time_s, value in series if value is not None and math.isfinite(value)]):
        return None
    levels = [level] if level is not None and math.isfinite(level) else []
    times, values = _ticks([time_s for time_s, _ in points]), _ticks([value for _, value in points] + levels)

    def x(time_s: float) -> float:
        return _place(time_s, times, LEFT, RIGHT)

    def y(value: float) -> float:
        return _place(value, values, BOTTOM, TOP)

    return Chart(
        [(x(time_s), y(value)) for time_s, value in points],
        next(map(y, levels), None),
        [(x(time_s), format_duration(time_s)) for time_s in times],
        [(y(value), f"{value:.3g}") for value in values],
    )


def _ticks(values: list[float]) -> list[float]:
    return sorted({min(values), (min(values) + max(values)) / 2, max(values)})


def _place(value: float, ticks: list[float], first: float, last: float) -> float:
    return round(first + (last - first) * ((value - ticks[0]) / (ticks[-1] - ticks[0]) if len(ticks) > 1 else 0.5), 1)
