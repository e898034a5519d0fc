"""Where a site's rows of each class lie: the means of a few random features, which are the same at all sites.

They go with its contribution, so that a seal from which the site is missing knows whether the judges have such rows.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from skerry.formats.tally import Floats

FEATURES, MOST_CLASSES = 32, 16
BUDGET_SHARE = 1 / 400  # of the smallest, for all copies that a site sends
_LINE = np.dtype([("label", "<u2"), ("error", "<f2"), ("step", "<f2"), ("steps", "i1", FEATURES)])


class Mean(NamedTuple):
    features: Floats
    noise: float  # its squared distance from the true mean, by chance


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
    lines = np.frombuffer(encoded, _LINE)
    return {int(label): Mean(steps * float(step), float(error) ** 2) for label, error, step, steps in lines}
