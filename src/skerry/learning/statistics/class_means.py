"""Keeps a sample of the rows that a site trains on, and sums it up as `formats.class_means`.

Only rows with one class each have such means. The sample is never written down.
"""

from collections.abc import Callable
from functools import cache
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from skerry.data.batches import IGNORED
from skerry.formats.class_means import FEATURES, Mean, encode_means
from skerry.learning.retention.odds import labels_in
from skerry.tasks.scaling.readings import tensors_by_place
from skerry.tensors.scales import Floats

MOST_ROWS, MOST_VALUES, MOST_COLUMNS = 4096, 2**20, 4096
HIDDEN = 128
FURTHEST = 16.0  # in the fleet's spreads, so that no spike decides a mean

Rows = NDArray[np.float32]
Scales = Callable[[int], Floats | None]  # of the tensor at a place in the batches, if all sites have the same


class ClassMeans:
    def __init__(self, least_rows: int, most_classes: int) -> None:
        self._least_rows, self._most_classes = max(2, least_rows), most_classes
        self._parts: list[tuple[int, int, bool]] | None = None  # each input's place and size, and whether it is codes
        self._chunks: list[Rows] = []  # the label is the last column
        self._held = self._seen = 0
        self._encoded, self._encoded_of = b"", 0  # and of how many rows that were seen, perhaps in an earlier life
        self._is_suited = most_classes > 1

    def see(self, batch: Any) -> None:
        if not self._is_suited or (labels := labels_in(batch)) is None or not (count := labels.numel()):
            return
        tensors = tensors_by_place(batch)
        inputs = {place: each for place, each in tensors.items() if each is not labels}
        parts = [(place, each.numel() // count, not each.is_floating_point()) for place, each in inputs.items()]
        self._parts, columns = self._parts or parts, sum(size for _, size, _ in parts)
        are_plain = all(_is_plain(each, count) for each in tensors.values())
        if not (are_plain and parts == self._parts and 0 < columns <= MOST_COLUMNS):
            return self._give_up()
        rows = np.hstack(
            [each.detach().reshape(count, -1).float().cpu().numpy() for each in (*inputs.values(), labels)]
        )
        rows = rows[np.isfinite(rows[:, -1]) & (rows[:, -1] != IGNORED)]
        if (rows[:, -1] != rows[:, -1].round().clip(0, 2**16 - 1)).any():
            return self._give_up()
        self._chunks.append(rows)
        self._held, self._seen = self._held + len(rows), self._seen + len(rows)
        if self._held > 2 * _room(rows):
            self._sample()

    def encoded(self, scales: Scales, site_rows: int) -> bytes:
        """Of the commonest classes with enough rows to hide one. After a restart, the longer life's count."""
        if self._chunks and self._seen >= self._encoded_of:
            rows, means = self._sample(), {}
            labels, held = np.unique(rows[:, -1], return_counts=True)
            counts = held * min(1, site_rows / len(rows))  # a loop may noise its rows
            inputs = self._inputs(rows, scales)
            for at in np.argsort(-counts, kind="stable")[: self._most_classes]:
                if inputs is not None and counts[at] >= self._least_rows:
                    found = _features(inputs[rows[:, -1] == labels[at]])
                    means[int(labels[at])] = Mean(found.mean(0), found.var(0, ddof=1).sum() / counts[at])
            self._encoded, self._encoded_of = encode_means(means), self._seen
        return self._encoded

    def state_dict(self) -> dict[str, Any]:
        return {"encoded": self._encoded, "of": self._encoded_of}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._encoded, self._encoded_of = state["encoded"], state["of"]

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


def _room(rows: Rows) -> int:
    return min(MOST_ROWS, MOST_VALUES // int(rows.shape[1]))


def _features(inputs: Floats) -> Floats:
    first, second = _layers(inputs.shape[1])
    hidden = inputs @ first
    return np.asarray((hidden + np.abs(hidden)) @ second)


@cache
def _layers(columns: int) -> tuple[Floats, Floats]:
    """`RandomState` draws the same numbers in every version of NumPy."""
    random = np.random.RandomState(0)
    return random.normal(0, HIDDEN**-0.5, (columns, HIDDEN)), random.normal(0, FEATURES**-0.5, (HIDDEN, FEATURES))
