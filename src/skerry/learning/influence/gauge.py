"""Finds the layers whose gradients are out of all proportion to other sites', and brings them back to that size.

A sound site's gradient can be a hundred times its peers', as when it alone has some class. But then so is its loss. So
a larger loss excuses a gradient that is as many times larger. A loss that was just as much too large for the run's
initial weights excuses nothing: it is in other units. A smaller loss excuses any small gradient: it may be at its
floor, as with label smoothing, and the model is not neglecting those rows. Except in a classifier, a modest factor in
all layers is excused too: an absolute error or a likelihood pulls hardest where rows are alike or precise.
No gradient is too small if its loss is unknown or has vanished, since a few rows may then make all of it. Nor is
one beside another that is too large: the site's rows take another way through the model.

All sizes are natural logarithms, and NaN where they are unknown.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

Logs = NDArray[np.float64]

MOST_GROUPS = 6  # of consecutive layers, each with one reading
LOSS, FIRST_LOSS = -2, -1  # their places in a reading, after the groups'
LEAST_PEERS = 2  # of two sites that disagree, either may be the faulty one
ABOVE, BELOW = math.log(4), math.log(6)  # how far a site may be beyond the spread of its peers
UNKNOWN_LOSS = math.log(8)  # is excused where the losses cannot be compared
ALIKE, PRECISE = math.log(2), math.log(16)  # is excused in all layers together; the second with a smaller loss
OTHER_UNITS = math.log(200)  # of a first loss: a site whose readings lie 12 spreads from the rest has nearly that
OTHER_UNITS_OF_CLASSES = math.log(6)  # an untrained classifier has about the same loss on any rows
OTHER_UNITS_OF_PARENT = math.log(1e5)  # which may know the other sites' rows ever so well, and a new site's not at all
IN_PROPORTION = 0.85  # other units make a gradient as large as the loss, and large errors only as its root
VANISHED = math.log(0.01)  # of the first loss, or of 1 if that is more
UNTRAINED_LOSS = math.log(0.25)  # a model that begins below this may know all but one site's rows


class Peers(NamedTuple):
    """Of their readings, place by place."""

    counts: Logs
    sums: Logs
    squares: Logs

    @classmethod
    def of(cls, readings: Sequence[Logs] | Logs) -> "Peers":
        return cls(np.isfinite(readings).sum(0) * 1.0, np.nansum(readings, 0), np.nansum(np.square(readings), 0))

    def mean_and_spread(self) -> tuple[Logs, Logs]:
        counts = np.where(self.counts > LEAST_PEERS - 0.5, self.counts, np.nan)
        mean = self.sums / counts
        return mean, np.sqrt(np.maximum(self.squares / counts - mean**2, 0))


class Gauge:
    """`memory` is the weight of a reading's past. The site is named after `patience` hearings in a row at fault."""

    def __init__(self, weights: Mapping[str, Tensor], memory: float, patience: int, pretrained: bool) -> None:
        self._is_pretrained, self.has_classes = pretrained, False
        self._memory, self._patience, self._groups = memory, patience, _groups(weights)
        self._group_of = {name: number for number, names in enumerate(self._groups) for name in names}
        self.reading: Logs = np.full(len(self._groups) + 2, np.nan)
        self.errors: Logs = np.zeros(len(self._groups))  # by which each group's gradients are too large
        self.suspicion: str | None = None  # kept once it is set
        self.has_other_units = False
        self._peers: tuple[Logs, Logs] | None = None
        self._strikes = 0

    @property
    def is_correcting(self) -> bool:
        return bool(self.errors.any())

    @torch.no_grad()
    def hold(self, gradients: Mapping[str, Tensor], loss: float, weight: float = 1.0) -> None:
        """Measures a batch's gradients, times `weight`, and corrects them in place if the site is at fault."""
        squares = [0.0] * len(self._groups)
        for name, norm in zip(gradients, _norms(gradients.values()), strict=True):
            squares[self._group_of[name]] += norm * norm
        if loss == 0 or not math.isfinite(sum(squares)):  # a loss that was rounded away cannot be compared
            return
        now = np.array([*(logarithm(weight * math.sqrt(each)) for each in squares), logarithm(loss), math.nan])
        blend = self._memory * self.reading + (1 - self._memory) * now
        self.reading = np.where(np.isnan(blend), np.fmax(self.reading, now), blend)
        self._compare()
        if self.is_correcting:
            jumps = np.nan_to_num(now - self.reading)[:LOSS]  # a reading lags behind a fault that begins or ends
            errors = np.where(self.errors, self.errors + np.maximum(jumps - ABOVE / 2, 0), 0)
            for name, gradient in gradients.items():
                gradient.mul_(math.exp(-errors[self._group_of[name]]))

    def hear(self, peers: Peers) -> None:
        self._peers = peers.mean_and_spread()
        self._compare()
        self._strikes = self._strikes + 1 if self.is_correcting else 0
        if self._strikes >= self._patience:
            self.suspicion = self._describe()

    def forget(self) -> None:
        """For other weights, at which the readings so far say nothing. A correction stands until peers are heard."""
        self.reading[:FIRST_LOSS], self._peers = np.nan, None

    def state_dict(self) -> dict[str, Any]:
        return {"reading": torch.tensor(self.reading), "errors": torch.tensor(self.errors), "reason": self.suspicion}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if len(state["reading"]) == len(self.reading):
            self.reading, self.errors = (state[name].numpy().copy() for name in ("reading", "errors"))
            self.suspicion = state["reason"]

    def _compare(self) -> None:
        if self._peers is None:
            return
        mean, spread = self._peers
        gaps = self.reading - mean
        untrained = OTHER_UNITS_OF_CLASSES if self.has_classes else OTHER_UNITS
        least = OTHER_UNITS_OF_PARENT if self._is_pretrained else untrained
        self.has_other_units = bool(
            gaps[FIRST_LOSS] > least + spread[FIRST_LOSS]
            and mean[FIRST_LOSS] > UNTRAINED_LOSS
            and np.fmin.reduce(gaps[:LOSS]) > gaps[LOSS] * (0.5 if self.is_correcting else IN_PROPORTION)
        )
        loss = gaps[LOSS] - (gaps[FIRST_LOSS] if self.has_other_units else 0)
        more, less = (UNKNOWN_LOSS, -UNKNOWN_LOSS) if math.isnan(loss) else (max(loss, 0), min(loss, 0))
        expected = (more + less) / 2  # a gradient grows about as the root of the loss
        gaps, spread = gaps[:LOSS], spread[:LOSS]
        if not (self.has_classes or self.has_other_units):
            more = max(more, np.fmin.reduce(gaps, initial=PRECISE if loss < 0 else ALIKE))
        slack = np.where(self.errors, 0.5, 1)  # so that a fault near the bound is not let go every other step
        has_loss = self.reading[LOSS] - np.fmax(mean[FIRST_LOSS], 0) > VANISHED
        is_small = (gaps < less - slack * (BELOW + spread)) & ((self.errors < 0) | (loss >= 0)) & has_loss
        is_large = gaps > more + slack * (ABOVE + spread)
        errors = np.where(is_large if is_large.any() else is_small, gaps - expected, 0)
        self.errors = np.where(np.isnan(gaps), self.errors, errors)

    def _describe(self) -> str:
        worst = int(np.abs(self.errors).argmax())
        names, error = self._groups[worst], self.errors[worst]
        place = names[0] if len(names) == 1 else f"{names[0]} to {names[-1]}"
        size = f"about {float(f'{math.exp(abs(error)):.2g}'):,.0f} times too {'large' if error > 0 else 'small'}"
        cause = "its loss, which was out of scale from the start" if self.has_other_units else "its machine and code"
        return f"its gradients of {place} were {size} beside its peers', and were scaled to match. Check {cause}"


def logarithm(size: float) -> float:
    return math.log(size) if 0 < size < math.inf else math.nan


def _groups(weights: Mapping[str, Tensor]) -> list[list[str]]:
    """A layer is a matrix with the vectors that follow it."""
    layers: list[list[str]] = []
    for name, weight in weights.items():
        if weight.ndim > 1 or not layers:
            layers.append([])
        layers[-1].append(name)
    parts = np.array_split(np.arange(len(layers)), min(len(layers), MOST_GROUPS) or 1)
    return [[name for layer in part for name in layers[layer]] for part in parts]


def _norms(gradients: Iterable[Tensor]) -> list[float]:
    """With one wait for the device."""
    values = (each.coalesce().values() if each.is_sparse else each for each in gradients)
    norms = [torch.linalg.vector_norm(v, dtype=torch.promote_types(v.dtype, torch.float32)) for v in values]
    return torch.stack([each.to(norms[0].device, torch.float32) for each in norms]).tolist() if norms else []
