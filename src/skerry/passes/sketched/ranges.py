"""The quantisers' ranges in sketched passes. A few bounds at a time take the place that losses have in judged ones."""

import weakref

import numpy as np
from torch import nn
from torch.utils.hooks import RemovableHandle

from skerry.formats.align import SumSize
from skerry.learning.quantizers import LEAST_WIDTH, Quantizers
from skerry.passes.sketched.batchnorm import remove_hooks
from skerry.tensors.addends import Values

ROOM_SHARE = 0.25  # of a slice
PULL = 0.5  # of the way to what the members have seen


class Ranges:
    """`statistics` has the fleet's bounds, by their names in the state dict."""

    def __init__(self, model: nn.Module, size: SumSize) -> None:
        self.quantizers = Quantizers(model)
        self.statistics = {name: model.get_buffer(name).float().clone() for name in self.quantizers.pooled}
        self.room = int(ROOM_SHARE * min(size.addend_bytes, size.total_bytes) / size.slices) // 4
        self._hooks: list[RemovableHandle] = []
        weakref.finalize(self, remove_hooks, self._hooks)

    def watch(self, is_on: bool) -> None:
        remove_hooks(self._hooks)
        self._hooks += self.quantizers.watch() if is_on else ()

    def take(self, step: int) -> Values:
        errors = self.quantizers.take()
        return np.array([float(errors.get(name, 0)) for name in self._due(step)], np.float32)

    def follow(self, step: int, means: Values) -> Values:
        """Returns the numbers that come after its own."""
        bounds = list(self.statistics.values())  # each low one, and then its high one
        widths = {name: bounds[at | 1] - bounds[at & ~1] for at, name in enumerate(self.statistics)}
        for name, error in zip(due := self._due(step), means.tolist(), strict=False):
            self.statistics[name] -= PULL * error * widths[name].clamp_min(LEAST_WIDTH)
        return means[len(due) :]

    def _due(self, step: int) -> list[str]:
        names = self.quantizers.pooled
        return [names[at] for at in np.random.default_rng(step).permutation(len(names))[: self.room]]
