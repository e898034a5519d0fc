"""Tells weights that explode from weights that learn.

A limit on growth since the last check lets a steady explosion through, a little at a time. But each honest step moves
the weights a bounded distance, so even under a rising rate their norm grows no faster than the square of the step
count, while an explosion is exponential. The limit is therefore a parabola through the lowest point seen so far, with
slack that can be used only once. Peers send nothing unsound, so what gossip does to the norm moves the limit too.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager

from torch import Tensor, nn

from skerry.formats.layout import Layout
from skerry.learning.masks import Norm
from skerry.tasks.tracing.buffers import check_start
from skerry.tensors.masks import LONGEST_ROUNDED_FALL

SLACK = 3.0
EARLY_STEPS = 8  # the initial weights say little about the scale that a model needs
EARLY_SLACK = 30.0
NORM_FLOOR = 10.0  # added to every norm, so that weights near zero are free to grow


class Soundness:
    """Build it while the model holds the initial weights. `scale` is its whole state."""

    def __init__(self, model: nn.Module, layout: Layout) -> None:
        self._model = model
        self._norm = Norm([parameter for parameter in model.parameters() if parameter.requires_grad])
        tensors = model.state_dict()
        buffers = {spec.name: tensors[spec.name] for spec in layout.own_tensors if not spec.trainable}
        self._starts = {name: buffer.clone() for name, buffer in buffers.items() if _has_sentinels(buffer)}
        # An attention mask may hold infinities by design.
        self._infinities = {name: int(buffer.isinf().sum()) for name, buffer in buffers.items()}
        self._size = self._measure()
        self.scale = EARLY_SLACK * self._size / _parabola(0)

    def holds(self, steps: int) -> bool:
        """Raises `BadInput` for a model that no rollback could make fit to average."""
        self._size = self._measure()
        if not self._size <= SLACK * self.scale * _parabola(steps):  # NaN fails too
            return False
        tensors = self._model.state_dict() if self._infinities else {}
        if any((~tensors[name].isfinite()).sum() > count for name, count in self._infinities.items()):
            return False
        for name, start in self._starts.items():
            check_start(name, tensors[name], start)
        if steps >= EARLY_STEPS:
            self.scale = min(self.scale, self._size / _parabola(steps))
        return True

    @contextmanager
    def gossiping(self) -> Iterator[None]:
        """Enter only while the weights are as `holds` last saw them."""
        yield
        before, self._size = self._size, self._measure()
        if math.isfinite(self._size):
            self.scale *= self._size / before

    def _measure(self) -> float:
        return NORM_FLOOR + self._norm()


def _has_sentinels(buffer: Tensor) -> bool:
    return bool((buffer.float().abs() > LONGEST_ROUNDED_FALL).any())


def _parabola(steps: int) -> int:
    return max(steps, EARLY_STEPS) ** 2
