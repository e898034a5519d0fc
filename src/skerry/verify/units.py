"""Takes a final model back to the units in which it was averaged."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import Layout
from skerry.tensors.masks import masks_in, unmasked
from skerry.tensors.scales import Scales, unfold
from skerry.tensors.state import State

SLACK = 2.0**-12  # of a tensor's largest value: far more than the way there and back loses, and far less than rounding


def as_averaged(layout: Layout, final: State, scales: Scales) -> tuple[State, State]:
    """Also returns, for each tensor that scales were folded into, how far off its values may be.

    A bias in raw units is large, so it has lost digits that it had in the average.
    """
    pairs = [pair for scaling in layout.scalings if scaling.name in scales for pair in scaling.weights]
    nudged = {bias: np.nextafter(final[bias], np.inf) for _, bias in pairs if bias}
    averaged, beside = unfold(layout, final, scales), unfold(layout, {**final, **nudged}, scales)
    folded = {name for pair in pairs for name in pair if name}
    return averaged, {name: _slack(averaged[name], beside[name]) for name in folded}


def _slack(values: NDArray[Any], beside: NDArray[Any]) -> NDArray[Any]:
    """A mask widens only its own."""
    largest = np.abs(unmasked(values, masks_in(values))).max(initial=0)
    slack: NDArray[Any] = SLACK * np.maximum(largest, np.abs(values)) + 2 * np.abs(beside - values)
    return slack
