"""Tells weights that explode from weights that learn.

A limit on growth since the last check lets a steady explosion through, a little at a time. But each honest step moves
the weights a bounded distance, so even under a rising rate their norm grows no faster than the square of the step
count, while an explosion is exponential. The limit is therefore a parabola through the lowest point seen so far, with
slack that can be used only once. Peers send nothing unsound, so what gossip does to the norm moves the limit too.

That slack is wide, since honest weights may set off in a new direction. They do not suddenly swell along the one
that they already have, so `_Swelling` stops that sooner.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from skerry.formats.layout import Layout
from skerry.learning.gossip.strides import ALONG
from skerry.learning.masks import Norm, blanked, masks_of
from skerry.tasks.tracing.buffers import check_start
from skerry.tensors.masks import LONGEST_ROUNDED_FALL

SLACK = 3.0
EARLY_STEPS = 8  # the initial weights say little about the scale that a model needs
EARLY_SLACK = 30.0
NORM_FLOOR = 10.0  # added to every norm, so that weights near zero are free to grow
SWELLING_SLACK, SAME_DIRECTION = 1.15, 0.98  # the second is a cosine
SWELLING_SPAN = 1 / 16  # of the steps so far
SAMPLED_VALUES, FEWEST_VALUES = 4096, 256  # fewer weights have too few directions to tell by


class Soundness:
    """Build it while the model holds the initial weights. `scale` is all that a checkpoint keeps."""

    def __init__(self, model: nn.Module, layout: Layout) -> None:
        self._model = model
        weights = [parameter for parameter in model.parameters() if parameter.requires_grad]
        self._norm, self._swelling = Norm(weights), _Swelling(weights)
        tensors = model.state_dict()
        buffers = {spec.name: tensors[spec.name] for spec in layout.own_tensors if not spec.trainable}
        self._starts = {name: buffer.clone() for name, buffer in buffers.items() if _has_sentinels(buffer)}
        # An attention mask may hold infinities by design.
        self._infinities = {name: int(buffer.isinf().sum()) for name, buffer in buffers.items()}
        self._size = self._measure()
        self.scale = EARLY_SLACK * self._size / _parabola(0)

    def resume(self, scale: float, steps: int) -> None:
        """The model has been loaded from a checkpoint. Its very next steps must not swell it."""
        self.scale = scale
        self._swelling.restart(steps)

    def swells(self) -> bool:
        """Whether the latest steps have made the weights much larger, or have done little else."""
        return self._swelling.has_begun()

    def holds(self, steps: int) -> bool:
        """Raises `BadInput` for a model that no rollback could make fit to average."""
        self._size = self._measure()
        if not self._size <= SLACK * self.scale * _parabola(steps):  # NaN fails too
            return False
        if self._swelling.shows(steps):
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
        with self._swelling.excused():
            yield
        before, self._size = self._size, self._measure()
        if math.isfinite(self._size):
            self.scale *= self._size / before

    def _measure(self) -> float:
        return NORM_FLOOR + self._norm()


class _Swelling:
    """Compares a sample of the weights with the same sample a little earlier."""

    def __init__(self, weights: list[nn.Parameter]) -> None:
        self._weights, self._stride = weights, sum(weight.numel() for weight in weights) // SAMPLED_VALUES | 1
        self._masks = [None if (masks := masks_of(weight)) is None else self._picked(masks) for weight in weights]
        self.restart(0)

    def restart(self, steps: int) -> None:
        self._earlier, self._earlier_steps = self._sample(), steps

    def has_begun(self) -> bool:
        now, earlier = self._sample(), self._earlier
        is_along = (now - earlier).dot(earlier) > ALONG * (now - earlier).norm() * earlier.norm()
        has_grown = is_along or now.norm() > SWELLING_SLACK * earlier.norm()
        return bool(has_grown and earlier.count_nonzero() >= FEWEST_VALUES)

    def shows(self, steps: int) -> bool:
        now, earlier = self._sample(), self._earlier
        if self._earlier_steps >= EARLY_STEPS and earlier.count_nonzero() >= FEWEST_VALUES:
            is_fast = now.norm() > SWELLING_SLACK * earlier.norm() * _parabola(steps) / _parabola(self._earlier_steps)
            if is_fast and now.dot(earlier) > SAME_DIRECTION * now.norm() * earlier.norm():
                return True
        if steps - self._earlier_steps > max(SWELLING_SPAN * steps, 4 * EARLY_STEPS):
            self._earlier, self._earlier_steps = now, steps
        return False

    @contextmanager
    def excused(self) -> Iterator[None]:
        before = self._sample()
        yield
        self._earlier += self._sample() - before

    def _sample(self) -> Tensor:
        pairs = zip(self._weights, self._masks, strict=True)
        return torch.cat([blanked(self._picked(weight.detach()), masks).cpu().double() for weight, masks in pairs])

    def _picked(self, values: Tensor) -> Tensor:
        return values.reshape(-1)[:: self._stride]


def _has_sentinels(buffer: Tensor) -> bool:
    return bool((buffer.float().abs() > LONGEST_ROUNDED_FALL).any())


def _parabola(steps: int) -> int:
    return max(steps, EARLY_STEPS) ** 2
