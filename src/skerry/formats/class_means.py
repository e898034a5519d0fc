"""Where a site's rows of each class lie: the means of a few random features, which are the same at all sites.

They go with its contribution, so that a seal from which the site is missing knows whether the judges have such rows.
Quantities have two classes: the halves of the rows with the lower and the higher targets. Those follow the others.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from skerry.formats.tally import Floats

FEATURES, MOST_CLASSES = 32, 16
BUDGET_SHARE = 1 / 400  # of the smallest, for all copies that a site sends
_LINE = np.dtype([("label", "<u2"), ("error", "<f2"), ("step", "<f2"), ("steps", "i1", FEATURES)])
_TARGETS_BYTES = 2 * 4


class Mean(NamedTuple):
    features: Floats
    noise: float  # its squared distance from the true mean, by chance


class Half(NamedTuple):
    mean: Mean
    target: float  # the mean of its rows' targets. Several targets of a row are standardised, and added up


def affordable_classes(budget_bytes: int, cells: Sequence[Sequence[int]]) -> int:
    """A site sends its record twice to each member of its cell, and the cell's records to each other cell."""
    copies = sum(map(len, cells)) + max(map(len, cells))
    return min(MOST_CLASSES, int(BUDGET_SHARE * budget_bytes / copies / _LINE.itemsize))


def encode_means(means: Mapping[int, Mean]) -> bytes:
    lines = np.zeros(len(means), _LINE)
    for at, (label, (features, noise)) in enumerate(means.items()):
        step = max(float(np.abs(features).max()) / 126, 1e-4)
        lines[at] = label, (noise + FEATURES * step**2 / 12) ** 0.5, step, np.round(features / np.float16(step))
    return lines.tobytes()


def decode_means(encoded: bytes) -> dict[int, Mean]:
    lines = np.frombuffer(_parts(encoded)[0], _LINE)
    return {int(label): Mean(steps * float(step), float(error) ** 2) for label, error, step, steps in lines}


def encode_halves(low: Half, high: Half) -> bytes:
    return encode_means({0: low.mean, 1: high.mean}) + np.array([low.target, high.target], "<f4").tobytes()


def decode_halves(encoded: bytes) -> list[Half]:
    """Both or none."""
    part = _parts(encoded)[1]
    means, targets = decode_means(part[:-_TARGETS_BYTES]), np.frombuffer(part[-_TARGETS_BYTES:], "<f4")
    return [*map(Half, means.values(), targets.tolist())]


def _parts(encoded: bytes) -> tuple[bytes, bytes]:
    end = len(encoded) - (2 * _LINE.itemsize + _TARGETS_BYTES) * bool(len(encoded) % _LINE.itemsize)
    return encoded[:end], encoded[end:]
