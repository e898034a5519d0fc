"""The weights that all sites share during the passes, and all else that is a function of the totals alone.

Matrix products differ in their last bits between processors, and so do the weights. Whatever decides the layout of a
pass (rates, sizes and ranks) is kept in plain Python floats that are computed from decoded totals by exactly rounded
operations only, so that it is the same everywhere.
"""

import math
from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor

from skerry.learning.align.optimizer import Optimizer
from skerry.learning.align.settings import AlignSettings
from skerry.learning.align.sketch import TINY, Directions, RankScheduler, Shape, Sketch
from skerry.learning.align.slices import spread
from skerry.tensors.addends import Values

LEAST_MATRIX_SPREAD, LEAST_VECTOR_SPREAD = 0.3, 0.05  # the first is against one over the root of a matrix's inputs
CLIP = 2.0  # the largest gradient, in recent typical ones
NEGLIGIBLE = 1e-5  # against the largest tensor's gradient: rounding noise, as in a bias before a norm


class Track:
    """One tensor, as a matrix.

    A pass carries its `sketch`, if it has one, and the slope of the loss along its `last_step`, if it just took one.
    Each of these parts is sent in `units` of its recent size, so that one grid suits all tensors.
    """

    def __init__(self, values: Values, settings: AlignSettings, seed: int, device: torch.device) -> None:
        self.shape: Shape = (len(values), values[0].size) if values.ndim else (1, 1)
        self.weights = torch.tensor(values.reshape(self.shape), device=device)
        self.sketch: Sketch | None = None
        self.last_step: Tensor | None = None  # of length 1
        self.units: dict[str, float] = {}
        self.directions = Directions(self.shape, seed, device)
        self.optimizer = Optimizer(self.shape, settings, seed, device)
        least = LEAST_MATRIX_SPREAD / math.sqrt(self.shape[1]) if values.ndim > 1 else LEAST_VECTOR_SPREAD
        self.rate = settings.rate * max(spread(values), least) * (1 if values.ndim > 1 else settings.vector_rate)
        self.boost, self.waited, self.stepped_at = 1.0, 1, 0
        self.typical_norm, self.gain = 0.0, 0.0

    @property
    def parts(self) -> dict[str, int]:
        """The number of values in each."""
        sizes = self.sketch.sizes if self.sketch else []
        parts = dict(zip(("left", "right") if len(sizes) > 1 else ("whole",), sizes, strict=False))
        return parts if self.last_step is None else parts | {"slope": 1}


class Descent:
    def __init__(
        self, start: Mapping[str, Values], pass_bytes: int, settings: AlignSettings, seed: int, device: torch.device
    ) -> None:
        self._settings, self.device = settings, device
        self.tracks = {name: Track(start[name], settings, seed + k, device) for k, name in enumerate(start)}
        self._scheduler = RankScheduler([t.shape for t in self.tracks.values()], int(8 * pass_bytes / settings.bits))
        self._typical_unit, self._passes = 1.0, 0
        self._lay_out()

    def split(self, values: Values) -> dict[str, dict[str, Values]]:
        """A pass's values, by tensor and part, no longer in their units."""
        parts, start = {name: dict[str, Values]() for name in self.tracks}, 0
        scaled = values * self.units
        for name, track in self.tracks.items():
            for part, size in track.parts.items():
                parts[name][part], start = scaled[start : start + size], start + size
        return parts

    def step(self, means: Values, pace: float, overfit: float) -> None:
        """`pace` scales every rate."""
        self._passes += 1
        for track, parts in zip(self.tracks.values(), self.split(means).values(), strict=True):
            spreads = {part: spread(values) for part, values in parts.items()}
            for part, size in spreads.items():
                unit = track.units.get(part, size or self._typical_unit)
                track.units[part] = unit + (0.1 if part == "slope" else 0.3) * (size - unit)
            if (slope := parts.pop("slope", None)) is not None:
                self._adapt_rate(track, float(slope[0]) / (track.units["slope"] + TINY), overfit)
            track.last_step = None
            norm = math.sqrt(math.fsum(spreads[part] * spreads[part] * len(parts[part]) for part in parts))
            track.gain += 0.1 * (track.rate * track.boost * norm * math.sqrt(track.weights.numel()) - track.gain)
            if norm:
                self._descend(track, [torch.from_numpy(part).to(self.device) for part in parts.values()], norm, pace)
        self._lay_out()

    def _adapt_rate(self, track: Track, slope: float, overfit: float) -> None:
        """Hypergradient descent (Baydin et al. 2018): a rate rises while the loss still falls along the last step.

        By itself that is short-sighted, and ends at far too low a rate. So falls count for more than rises.
        """
        settings, slope = self._settings, max(-2.0, min(2.0, slope))
        overshoot = settings.overshoot - settings.calm * overfit
        change = min(0.4, settings.rate_gain * track.waited**settings.late_gain) * (slope + overshoot * abs(slope))
        boost = track.boost * (1 + change if change > 0 else 1 / (1 - change))
        track.boost = max(settings.least_boost, min(settings.most_boost, boost))

    def _descend(self, track: Track, parts: list[Tensor], norm: float, pace: float) -> None:
        assert track.sketch is not None
        track.waited, track.stepped_at = self._passes - track.stepped_at, self._passes
        track.directions.follow(parts)
        allowed = min(norm, CLIP * track.typical_norm or norm)
        track.typical_norm += (allowed - track.typical_norm) * (0.1 if track.typical_norm else 1)
        gradient = track.sketch.add_to(torch.zeros_like(track.weights), parts, allowed / norm)
        step = track.optimizer.direction(gradient, sum(track.sketch.sizes) / gradient.numel())
        track.weights.add_(step, alpha=-pace * track.rate * track.boost)
        track.last_step = step.div_(step.norm() + TINY)

    def _lay_out(self) -> None:
        """Give out the next pass's ranks by what each tensor has lately gained for a value."""
        tracks, adapt = (
            list(self.tracks.values()),
            self._settings.adapt * self._passes / (self._passes + self._settings.even + TINY),
        )
        gains = [track.gain / sum(track.shape) for track in tracks]
        mean = math.fsum(track.gain for track in tracks) / sum(sum(track.shape) for track in tracks) + TINY
        for track, rank in zip(
            tracks, self._scheduler.ranks([1 - adapt + adapt * g / mean for g in gains]), strict=True
        ):
            track.sketch = track.directions.sketch(rank) if rank else None
        known = sorted(unit for track in tracks for unit in track.units.values()) or [1.0]
        self._typical_unit, least = known[len(known) // 2], NEGLIGIBLE * known[-1] + TINY
        parts = [(track.units.get(part, self._typical_unit), n) for track in tracks for part, n in track.parts.items()]
        self.units = np.repeat(np.array([max(unit, least) for unit, _ in parts], np.float32), [n for _, n in parts])
