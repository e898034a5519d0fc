"""Keeps a sample of the rows that a site trains on, and sums it up as `formats.class_means`.

Only rows with one class each, or with quantities, have such means. The sample is never written down.
"""

from collections.abc import Callable
from functools import cache
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from skerry.data.batches import IGNORED
from skerry.data.devices import tolerated
from skerry.formats.class_means import FEATURES, MOST_CLASSES, Half, Mean, encode_halves, encode_means
from skerry.tasks.counting import labels_in
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.readings import tensors_by_place
from skerry.tensors.scales import Floats

MOST_ROWS, MOST_VALUES, MOST_COLUMNS = 4096, 2**20, 4096
HIDDEN = 128
FURTHEST = 16.0  # in the fleet's spreads, so that no spike decides a mean
EXTREME_SHARE = 0.02  # of a half's targets at either end, likewise
NARROWEST = 0.5  # of the usual column's spread, to which narrower directions are stretched
CONSTANT = 1e-3  # likewise, under which a direction holds only rounding
WIDEST, LEADING = 2.0, 16  # columns that move together count as no more than this, in so many directions

Rows = NDArray[np.float32]
Scales = Callable[[int], Floats | None]  # of the tensor at a place in the batches, if all sites have the same


class ClassMeans:
    def __init__(self, least_rows: int, most_classes: int) -> None:
        self._least_rows, self._most_classes = max(2, least_rows), most_classes
        self._parts: list[tuple[int, int, bool]] | None = None  # each input's place and size, and whether it is codes
        self._chunks: list[Rows] = []  # the label is the last column
        self._held = self._seen = 0
        self._encoded, self._encoded_of = b"", 0  # and of how many rows that were seen, perhaps in an earlier life
        self._targets = 0  # the last columns of the inputs, if a row has several targets
        self._is_suited = most_classes > 1
        self._may_be_classes = self._may_be_quantities = True  # whole numbers in floats are both, and the seal chooses

    def see(self, batch: Any, objective: Objective) -> None:
        """A batch that the contract cannot read is left out."""
        with tolerated():
            if self._is_suited and (labels := labels_in(batch, objective)) is not None:
                self._see(objective.readings(batch), labels)

    def _see(self, batch: Any, labels: torch.Tensor) -> None:
        tensors, count = tensors_by_place(batch), labels.size(0)
        inputs = {place: each for place, each in tensors.items() if place != -1 or labels.numel() > count}
        if labels.numel() > count:  # their sum would hide a change in one
            self._targets = labels.numel() // count
        parts = [(place, each.numel() // count, not each.is_floating_point()) for place, each in inputs.items()]
        self._parts, columns = self._parts or parts, sum(size for _, size, _ in parts)
        are_plain = all(_is_plain(each, count) for each in tensors.values())
        self._may_be_classes &= labels.numel() == count
        self._may_be_quantities &= tensors[-1].is_floating_point()
        has_targets = self._may_be_classes or self._may_be_quantities
        if not (are_plain and has_targets and parts == self._parts and 0 < columns <= MOST_COLUMNS):
            return self._give_up()
        *values, targets = (each.detach().reshape(count, -1).float().cpu() for each in (*inputs.values(), labels))
        rows = np.hstack([each.numpy() for each in (*values, targets.sum(1, keepdim=True))])
        rows = rows[np.isfinite(rows[:, -1]) & (rows[:, -1] != IGNORED)]
        self._may_be_classes &= bool((rows[:, -1] == rows[:, -1].round().clip(0, 2**16 - 1)).all())
        self._chunks.append(rows)
        self._held, self._seen = self._held + len(rows), self._seen + len(rows)
        if self._held > 2 * _room(rows):
            self._sample()

    def encoded(self, scales: Scales, site_rows: int) -> bytes:
        """Of the commonest classes with enough rows to hide one. After a restart, the longer life's count."""
        if self._is_suited and self._held and self._seen >= self._encoded_of:
            inputs = self._inputs(rows := self._sample(), scales)
            real = min(1, site_rows / len(rows))  # a loop may noise its rows
            self._encoded = b"" if inputs is None else self._summed_up(inputs, rows[:, -1], real)
            self._encoded_of = self._seen
        return self._encoded

    def state_dict(self) -> dict[str, Any]:
        return {"encoded": self._encoded, "of": self._encoded_of}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._encoded, self._encoded_of = state["encoded"], state["of"]

    def _summed_up(self, inputs: Floats, targets: Rows, real: float) -> bytes:
        """That share of the rows are `real` ones."""

        def mean_of(chosen: NDArray[np.bool_]) -> Mean:
            return Mean(features[chosen].mean(0), features[chosen].var(0, ddof=1).sum() / (real * chosen.sum()))

        if self._targets:
            targets = inputs[:, -self._targets :].sum(1, np.float32)
        labels, held = np.unique(targets, return_counts=True)
        is_low, halves = targets <= labels[np.abs(held.cumsum() - len(targets) / 2).argmin()], b""
        are_classes = self._may_be_classes and not (self._may_be_quantities and len(labels) > MOST_CLASSES)
        groups = labels.searchsorted(targets) if are_classes else is_low.astype(np.intp)
        features = _features(_stretched(inputs if are_classes else _evened(inputs, groups), groups))
        is_hidden = real * min(is_low.sum(), (~is_low).sum()) >= self._least_rows
        if self._may_be_quantities and len(labels) > 2 and is_hidden:
            halves = encode_halves(*(Half(mean_of(each), _usual(targets[each])) for each in (is_low, ~is_low)))
        commonest = np.argsort(-held, kind="stable")[: self._most_classes - 2 * bool(halves)]
        shown = commonest[(real * held[commonest] >= self._least_rows) & self._may_be_classes]
        rests = (real * (each & ~np.isin(targets, labels[shown])).sum() for each in (is_low, ~is_low))
        if any(0 < rest < self._least_rows for rest in rests):  # a half less its classes would show those rows
            halves = b""
        return encode_means({int(labels[at]): mean_of(targets == labels[at]) for at in shown}) + halves

    def _give_up(self) -> None:
        self._is_suited, self._chunks, self._encoded = False, [], b""

    def _sample(self) -> Rows:
        """The rows with the least hashes, so each counts once however often it has trained."""
        rows = np.concatenate(self._chunks)
        factors = np.random.default_rng(0).integers(2**63, size=rows.shape[1], dtype=np.uint64) * 2 + 1
        _, firsts = np.unique(rows.view(np.uint32) @ factors, return_index=True)
        self._chunks = [rows[firsts[: _room(rows)]]]
        self._held = len(self._chunks[0])
        return self._chunks[0]

    def _inputs(self, rows: Rows, scales: Scales) -> Floats | None:
        """Readings are standardised, and a code becomes a point on a circle."""
        found, start = [], 0
        for place, size, are_codes in self._parts or ():
            values, start = rows[:, start : start + size].astype(np.float64), start + size
            if are_codes:
                angles = values * np.random.RandomState(size).uniform(1, 3, size)
                found += [np.cos(angles), np.sin(angles)]
            elif (table := scales(place)) is None or size % table.shape[1]:
                return None
            else:
                means, spreads = np.tile(table, size // table.shape[1])
                found.append(np.nan_to_num((values - means) / spreads).clip(-FURTHEST, FURTHEST))
        return np.hstack(found)


def _is_plain(values: torch.Tensor, rows: int) -> bool:
    is_dense = values.layout == torch.strided and not (values.is_nested or values.is_complex() or values.is_quantized)
    return is_dense and values.shape[:1] == (rows,) and values.numel() > 0


def _usual(targets: Rows) -> float:
    ends = np.quantile(values := targets.astype(np.float64), [EXTREME_SHARE, 1 - EXTREME_SHARE])
    return float(values.clip(*ends).mean())


def _room(rows: Rows) -> int:
    return min(MOST_ROWS, MOST_VALUES // int(rows.shape[1]))


def _evened(inputs: Floats, groups: NDArray[np.intp]) -> Floats:
    """Many sensors that follow one state would outweigh a lone one. It goes by correlations, which hide no unit.

    It would make sites with other mixes of classes look unlike: journal/bug-means-miss-a-lone-sensor.md.
    """
    within = _within(inputs, groups)
    variances, directions = _widest(within / within.std(0).clip(CONSTANT))
    less = np.sqrt(1 / (variances / max(WIDEST, variances.min() / WIDEST)).clip(1)) - 1
    return np.asarray(inputs + inputs @ directions * less @ directions.T)


def _stretched(inputs: Floats, groups: NDArray[np.intp]) -> Floats:
    """A model can go by a small difference between sensors that move together, so that must move the means too.

    Few rows make some directions narrow by chance, and those stay as they are.
    """
    if (free := len(inputs) - len(np.unique(groups))) < 2 * (columns := inputs.shape[1]):
        return inputs
    within = _within(inputs, groups)
    variances, directions = np.linalg.eigh(within.T @ within / free)
    usual, spreads = min(1, np.sqrt(np.mean(within**2))), np.sqrt(variances.clip(0)) / (1 - np.sqrt(columns / free))
    are_narrow = (spreads > CONSTANT * usual) & (spreads < NARROWEST * usual)
    narrow, more = directions[:, are_narrow], NARROWEST * usual / spreads[are_narrow] - 1
    return np.asarray(inputs + inputs @ narrow * more @ narrow.T)


def _within(inputs: Floats, groups: NDArray[np.intp]) -> Floats:
    sums = np.stack([np.bincount(groups, column) for column in inputs.T], 1)
    return np.asarray(inputs - sums[groups] / np.bincount(groups)[groups, None])


def _widest(rows: Floats) -> tuple[Floats, Floats]:
    """The variances of the leading directions, and those, by subspace iteration."""
    basis = _layers(rows.shape[1])[0][:, :LEADING]
    for _ in range(6):
        basis = np.linalg.qr(rows.T @ (rows @ basis))[0]
    variances, turn = np.linalg.eigh((rows @ basis).T @ (rows @ basis) / len(rows))
    return variances, basis @ turn


def _features(inputs: Floats) -> Floats:
    first, second = _layers(inputs.shape[1])
    hidden = inputs @ first
    return np.asarray((hidden + np.abs(hidden)) @ second)


@cache
def _layers(columns: int) -> tuple[Floats, Floats]:
    """`RandomState` draws the same numbers in every version of NumPy."""
    random = np.random.RandomState(0)
    return random.normal(0, HIDDEN**-0.5, (columns, HIDDEN)), random.normal(0, FEATURES**-0.5, (HIDDEN, FEATURES))
