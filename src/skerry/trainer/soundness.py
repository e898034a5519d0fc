"""Tells weights that explode from weights that learn.

A limit on growth since the last check lets a steady explosion through, a little at a time. But each honest step moves
the weights a bounded distance, so even under a rising rate their norm grows no faster than the square of the step
count, while an explosion is exponential. The limit is therefore a parabola through the lowest point seen so far, with
slack that can be used only once. Peers send nothing unsound, so what gossip does to the norm moves the limit too.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from skerry.formats.layout import Layout
from skerry.tasks.tracing.buffers import infinite_start

SLACK = 3.0
EARLY_STEPS = 8  # the initial weights say little about the scale that a model needs
EARLY_SLACK = 30.0
NORM_FLOOR = 10.0  # added to every norm, so that weights near zero are free to grow


class Soundness:
    """Build it while the model holds the initial weights. `scale` is its whole state."""

    def __init__(self, model: nn.Module, layout: Layout) -> None:
        self._model = model
        self._weights = [parameter for parameter in model.parameters() if parameter.requires_grad]
        tensors = model.state_dict()
        buffers = {spec.name: tensors[spec.name] for spec in layout.own_tensors if not spec.trainable}
        # An attention mask may hold infinities by design.
        self._masks = {name: _infinities(buffer) for name, buffer in buffers.items() if buffer.isinf().any()}
        self._finite_buffers = buffers.keys() - self._masks.keys()
        self._size = self._measure()
        self.scale = EARLY_SLACK * self._size / _parabola(0)

    def holds(self, steps: int) -> bool:
        """Raises `BadInput` for a model that no rollback could make fit to average."""
        self._size = self._measure()
        tensors = self._model.state_dict() if self._finite_buffers or self._masks else {}
        if not all(tensors[name].isfinite().all() for name in self._finite_buffers):
            return False
        if not self._size <= SLACK * self.scale * _parabola(steps):  # NaN fails too
            return False
        for name, infinities in self._masks.items():
            if not _infinities(tensors[name]).equal(infinities):
                raise infinite_start(name)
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

    @torch.no_grad()
    def _measure(self) -> float:
        norms = [torch.linalg.vector_norm(w, dtype=torch.promote_types(w.dtype, torch.float32)) for w in self._weights]
        return NORM_FLOOR + math.hypot(*map(float, norms))


def _infinities(buffer: Tensor) -> Tensor:
    return torch.stack([buffer.isfinite(), buffer.isposinf(), buffer.isneginf()]).cpu()


def _parabola(steps: int) -> int:
    return max(steps, EARLY_STEPS) ** 2
