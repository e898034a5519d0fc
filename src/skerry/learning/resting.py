"""Weights that may train, but that no site's training has moved, such as a layer that no optimizer holds.

They ship as they began. A *place* is a whole trained tensor, or the padding row of an embedding. It rests for as long
as it has its initial values to the last bit, unless a contributor has recorded that it trains it.
See journal/resting-weights.md.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import reduce
from operator import or_
from types import EllipsisType
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from torch import Tensor, nn
from torch.optim import Optimizer

from skerry.tasks.model import layout_of, to_numpy, to_torch
from skerry.tensors.state import State


class Place(NamedTuple):
    name: str
    weight: Tensor
    row: int | EllipsisType

    @property
    def values(self) -> Tensor:
        return self.weight.data[self.row]


class RestingInGossip:
    """Build it while the model holds the initial weights. It needs no checkpoint, since the weights say all."""

    def __init__(self, model: nn.Module) -> None:
        self._places = _places(model)
        self._digests = {number: digest(place.values) for number, place in enumerate(self._places)}

    def encode(self) -> bytes:
        """A bit for each place that rests, as far as this site knows. Empty if none does."""
        bits = sum(1 << number for number in list(self._digests) if self._rests(number))
        return bits.to_bytes((bits.bit_length() + 7) // 8, "little")

    def meet(self, peers: bytes) -> None:
        bits = int.from_bytes(peers[: len(self._places)], "little")
        self._digests = {number: each for number, each in self._digests.items() if bits >> number & 1}

    @contextmanager
    def kept(self, weight: Tensor) -> Iterator[None]:
        """Whatever a move brings to a place that rests is an error of sketches and of rounding."""
        own = [number for number in self._digests if self._places[number].weight is weight]
        views = [self._places[number].values for number in own if self._rests(number)]
        before = [view.clone() for view in views]
        yield
        for view, values in zip(views, before, strict=True):
            view.copy_(values)

    def _rests(self, number: int) -> bool:
        if digest(self._places[number].values) != self._digests[number]:
            del self._digests[number]
        return number in self._digests


class Unmoved:
    """The tensors that a site's optimizers train, and that have yet to move.

    Their steps were too small for their type, or their gradient had to pass a weight that was still all zeros.
    Build it while the model holds the initial weights.
    """

    def __init__(self, model: nn.Module) -> None:
        places = ((number, at) for number, at in enumerate(_places(model)) if at.row is ...)
        self._places = {at.weight: (number, digest(at.values)) for number, at in places}
        self._zeros = [weight for weight in self._places if not weight.detach().any()]
        self._stepped, self._pushed, self._blocked, self._moved = (set[Tensor]() for _ in range(4))

    def before_step(self, optimizer: Optimizer) -> None:
        for group in optimizer.param_groups if len(self._pushed) < len(self._places) else ():
            held = {each for each in group["params"] if each.grad is not None and each in self._places}
            if group.get("lr") != 0:
                self._stepped |= held
                self._pushed.update(each for each in held - self._pushed if each.grad.any())

    def end_update(self) -> None:
        if self._stepped:
            zeros = [weight for weight in self._zeros if not weight.detach().any()]
            has_opened = len(zeros) < len(self._zeros)
            self._blocked = self._blocked | self._stepped if has_opened else self._blocked - self._stepped
            self._zeros, self._stepped = zeros if has_opened else [], set()

    def encode(self) -> str:
        """In hexadecimal, a bit for each place. Empty if none is set."""
        trained = (self._pushed | self._blocked) - self._moved
        self._moved.update(weight for weight in trained if digest(weight.data) != self._places[weight][1])
        bits = sum(1 << self._places[weight][0] for weight in trained - self._moved)
        return f"{bits:x}" if bits else ""

    def resume(self, encoded: str) -> None:
        """Once the model holds the checkpoint's weights."""
        self._zeros = [weight for weight in self._zeros if not weight.detach().any()]
        self._blocked = {weight for weight, (number, _) in self._places.items() if _bits([encoded]) >> number & 1}


class RestingInPasses:
    """All sites find the same places in the average. If it has trained nowhere, it says nothing, and none rests.

    Only a parent's frozen norms then keep their statistics, and those that the model itself holds in eval mode.
    """

    def __init__(self, model: nn.Module, average: State, initial: State, unmoved: Iterable[str] = ()) -> None:
        """`unmoved` has each contributor's `Unmoved`."""
        places, trained = _places(model), _bits(unmoved)
        others = (at for number, at in enumerate(places) if not trained >> number & 1)
        resting = [at for at in others if np.array_equal(average[at.name][at.row], initial[at.name][at.row])]
        self._held = [(at, average[at.name][at.row]) for at in resting if len(resting) < len(places)]
        self.trained = {at.weight for at in places} - {at.weight for at in resting if at.row is ...}
        self.statistics: set[str] = set()  # of the BatchNorm layers that training kept in eval mode
        norms = model.named_modules() if len(resting) < len(places) else _frozen_norms(model)
        for path, norm in norms:
            own = [Place(f"{path}.{name}".lstrip("."), each, ...) for name, each in norm.named_buffers(recurse=False)]
            own = [at for at in own if at.name.endswith(("running_mean", "running_var")) and at.name in average]
            if all(np.array_equal(average[at.name], initial[at.name]) for at in own):
                self.statistics |= {at.name for at in own}
                self._held += [(at, average[at.name]) for at in own]

    def drop_gradients(self) -> None:
        """Or the other weights would step as if these followed."""
        for place, _ in self._held:
            if place.row is ...:
                place.weight.grad = None

    def restore(self) -> None:
        for place, values in self._held:
            place.values.copy_(to_torch(values))


def _frozen_norms(model: nn.Module) -> Iterator[tuple[str, nn.Module]]:
    """By the plan, so that all sites find the same."""
    layout = layout_of(model)
    specs = {spec.name: spec for spec in layout.tensors}
    for path, norm in model.named_modules() if layout.inherited else ():
        weight, mean = (specs.get(f"{path}.{name}".lstrip(".")) for name in ("weight", "running_mean"))
        if mean and ((weight and not weight.trainable) or (not layout.untraced and not mean.changes)):
            yield path, norm


def _bits(encoded: Iterable[str]) -> int:
    return reduce(or_, (int(each or "0", 16) for each in encoded), 0)


def digest(tensor: Tensor) -> bytes:
    return blake3(to_numpy(tensor).reshape(-1).view(np.uint8).data).digest()


def _places(model: nn.Module) -> list[Place]:
    tensors = model.state_dict(keep_vars=True)
    names = {tensors[spec.name]: spec.name for spec in layout_of(model).tensors if spec.trainable and spec.size}
    tables = (each for each in model.modules() if isinstance(each, nn.Embedding | nn.EmbeddingBag))
    rows = [(each.weight, each.padding_idx) for each in tables if each.padding_idx is not None]
    padding = [Place(names[weight], weight, row) for weight, row in rows if weight in names]
    return padding + [Place(name, weight, ...) for weight, name in names.items()]
