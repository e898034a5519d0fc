"""The preview: a rounded weighted average of the sites' models, which every pass starts from.

Weights that never trained have often faded, all by the same factor. So a site sends each tensor as a multiple of its
initial values, exactly, and the rest rounded. The rest is zero wherever nothing was learned, and costs nothing there.
"""

import math
from collections.abc import Sequence

import numpy as np

from skerry.formats.align import SumSize, preview_parts
from skerry.formats.layout import Layout, TensorSpec
from skerry.learning.align.slices import deal, gather
from skerry.tensors.addends import Values
from skerry.tensors.state import State

SAMPLED_VALUES = 4096
SAME = 1e-4  # a value this near its faded initial one differs only by float32's rounding
MOST_EXTRA_BITS = 6


class Preview:
    def __init__(self, layout: Layout, initial: State, size: SumSize) -> None:
        self._initial, self._size = initial, size
        self._exact, self._rounded = preview_parts(layout)
        self._largest = max(tensor.size for tensor in self._rounded if tensor.trainable)

    def addends(self, own: State, weight: float) -> list[bytes]:
        fades = [_fade(self._flat(own, t), self._flat(self._initial, t)) for t in self._rounded]
        exact = np.concatenate([fades, *(self._change(own, tensor, 1.0) for tensor in self._exact)], dtype=np.float32)
        changes = [self._change(own, t, fade) * self._zoom(t) for t, fade in zip(self._rounded, fades, strict=True)]
        return deal(np.array_split(exact, self._size.slices), np.concatenate(changes), weight, self._size)

    def average(self, totals: Sequence[bytes]) -> tuple[dict[str, Values], float] | None:
        """Every float tensor that can change, and the weight of its sites. None if a slice holds no site."""
        exact_sizes, sizes = [len(self._rounded), *(t.size for t in self._exact)], [t.size for t in self._rounded]
        means = gather(totals, sum(sizes))
        if not all(means.weights):
            return None
        fades, *changes = np.split(np.concatenate(means.exact), np.cumsum(exact_sizes[:-1]))
        state = {t.name: self._flat(self._initial, t) + change for t, change in zip(self._exact, changes, strict=True)}
        for t, fade, change in zip(self._rounded, fades, np.split(means.rounded, np.cumsum(sizes[:-1])), strict=True):
            state[t.name] = fade * self._flat(self._initial, t) + change / self._zoom(t)
        return {t.name: state[t.name].reshape(t.shape) for t in (*self._exact, *self._rounded)}, max(means.weights)

    def has_changed(self, average: State, name: str) -> bool:
        return name in average and not np.array_equal(average[name], self._initial[name].astype(np.float32))

    def _change(self, own: State, tensor: TensorSpec, fade: float) -> Values:
        """Unchanged values give zero, even the infinities of an attention mask."""
        now, faded = self._flat(own, tensor), np.float32(fade) * self._flat(self._initial, tensor)
        with np.errstate(invalid="ignore"):
            change = now - faded
            change[~(np.abs(change) > (SAME * np.abs(faded) if fade != 1 else 0)) | np.isinf(change)] = 0
        return change

    def _zoom(self, tensor: TensorSpec) -> float:
        """One more bit for each factor of four by which a tensor is smaller than the largest."""
        return max(1.0, min(math.sqrt(self._largest / tensor.size), 1 << MOST_EXTRA_BITS))

    @staticmethod
    def _flat(state: State, tensor: TensorSpec) -> Values:
        return state[tensor.name].astype(np.float32, copy=False).ravel()


def _fade(now: Values, initial: Values) -> float:
    """The factor by which many of the initial values have shrunk alike, or 1."""
    places = np.random.default_rng(0).integers(len(now), size=SAMPLED_VALUES)
    places = places[np.isfinite(initial[places]) & (initial[places] != 0)]
    if len(places) < SAMPLED_VALUES // 2 or len(now) < SAMPLED_VALUES:
        return 1.0
    ratios = np.sort(now[places] / initial[places])
    span = len(ratios) // 8
    start = int(np.argmin(ratios[span:] - ratios[:-span]))
    low, middle, high = ratios[[start, start + span // 2, start + span]].tolist()
    return middle if 0 <= middle < 1 and high - low <= SAME * middle else 1.0
