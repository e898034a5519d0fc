"""Whether a model with its parent's weights computes what the parent did, though the parent's code is gone.

Each run records what its model computes with made-up weights. The next places those weights as it places the real ones,
and must get the same.
"""

import math
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.data.devices import tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.formats.lineage import Fingerprint
from skerry.formats.structure import PROBE_TOLERANCE, Probe
from skerry.tasks.tracing.passes import ROWS, Call, calls_of, first_weight, floats_in, made_up, trial_pass
from skerry.tasks.tracing.probe import ROUGH_TOLERANCE, VALUES
from skerry.tensors.state import State

Shape = tuple[int, ...]


class Inputs(NamedTuple):
    """A made-up batch without its labels, and how the model is called with it."""

    batch: Any
    call: Call = calls_of(None)["unlabelled"]
    is_real: bool = False  # it has the shapes of the task's rows. A search finds a flat row for a flattened window

    @staticmethod
    def of(model: nn.Module, probe: Probe | None) -> "Inputs | None":
        """None for a model that only its loss can call, or that draws on chance."""
        if not probe:
            return None
        batch = made_up(probe.example, probe.integers, first_weight(model))
        if "labelled evaluating" in probe.results:
            return Inputs(batch[:-1])
        return Inputs(batch) if "unlabelled evaluating" in probe.results else None

    @property
    def tensors(self) -> list[Tensor]:
        return list(leaves(self.batch))

    def with_tensor(self, number: int, tensor: Tensor) -> "Inputs":
        tensors = (tensor if place == number else each for place, each in enumerate(self.tensors))
        return self._replace(batch=with_leaves(self.batch, tensors))

    def shaped(self, model: nn.Module, shapes: Sequence[Shape]) -> "Inputs":
        """With rows of these shapes, if the model takes such. A loss or a loop may reshape them first."""
        inputs = self._replace(is_real=bool(shapes))
        for number, (like, shape) in enumerate(zip(self.tensors, shapes, strict=False)):
            inputs = inputs.with_tensor(number, _values("", (len(like), *shape), like))
        with tolerated():
            inputs.outputs(model)
            return inputs
        return self

    def has_rows_of(self, shapes: Sequence[Shape]) -> bool:
        return [each.shape[1:] for each in self.tensors] == [*shapes]

    def outputs(self, model: nn.Module) -> list[Tensor]:
        with trial_pass(model, training=False), torch.no_grad():
            copies = with_leaves(self.batch, (each.clone() for each in self.tensors))
            return [each.detach().double() for each in floats_in(self.call(model, copies)) if each.ndim]


def noise(name: str, shape: Sequence[int]) -> NDArray[np.float32]:
    """Between 0 and 1, and the same on every machine."""
    return np.random.Generator(np.random.PCG64(zlib.crc32(name.encode()))).random(tuple(shape), np.float32)


def made_up_state(like: State) -> State:
    floats = ((name, values) for name, values in like.items() if "float" in values.dtype.name)
    return {**like, **{name: _made_up_weights(name, values.shape).astype(values.dtype) for name, values in floats}}


def _made_up_weights(name: str, shape: Shape) -> NDArray[np.float32]:
    """Such that a deep model's outputs still follow its inputs, and that no variance is negative."""
    if len(shape) > 1:
        return (2 * noise(name, shape) - 1) * np.float32(math.sqrt(4 / max(1, math.prod(shape[1:]))))
    return np.asarray((noise(name, shape) - 0.5) / 8 + (not any(word in name for word in ("bias", "mean"))), np.float32)


def fingerprint_of(model: nn.Module, inputs: Inputs) -> Fingerprint | None:
    """The model holds made-up weights."""
    shapes = tuple((ROWS, *each.shape[1:]) for each in inputs.tensors)
    outputs = _filled(inputs, shapes).outputs(model)
    values = _some(outputs)
    if not (values.isfinite().all() and values.any() and values.equal(_some(_filled(inputs, shapes).outputs(model)))):
        return None
    rounded = tuple(float(f"{value:.5g}") for value in values.tolist())
    return Fingerprint(shapes, tuple(tuple(each.shape) for each in outputs), rounded, inputs.is_real)


def gives(model: nn.Module, inputs: Inputs, is_old: Tensor | None, parents: Fingerprint) -> bool:
    """The model holds the parent's made-up weights. `is_old` marks the parent's values in a row of the first input."""
    outputs = _filled(inputs, parents.inputs, is_old).outputs(model)[: len(parents.outputs)]
    if len(outputs) < len(parents.outputs):
        return False
    pairs = zip(outputs, parents.outputs, strict=True)
    values = _some([each[_front((*shape, *[1] * (each.ndim - len(shape))))] for each, shape in pairs])
    if len(values) != len(wanted := torch.tensor(parents.values, dtype=torch.float64)):
        return False
    tolerance = PROBE_TOLERANCE if first_weight(model).element_size() >= 4 else ROUGH_TOLERANCE
    return bool((values - wanted).abs().quantile(0.9) <= tolerance * wanted.square().mean().sqrt())


def _filled(inputs: Inputs, shapes: Sequence[Shape], is_old: Tensor | None = None) -> Inputs:
    """Inputs that hold the made-up ones of these shapes."""
    for number, (like, shape) in enumerate(zip(inputs.tensors, shapes, strict=True)):
        whole, old = (
            _values(name, size, like) for name, size in (("new", (ROWS, *like.shape[1:])), (f"{number}", shape))
        )
        if not number and is_old is not None and int(is_old.sum()) == old[0].numel():
            whole[:, is_old] = old.flatten(1)
        elif whole.numel() == old.numel():
            whole = old.view(whole.shape)
        else:
            whole[_front(shape)] = old
        inputs = inputs.with_tensor(number, whole)
    return inputs


def _values(name: str, shape: Shape, like: Tensor) -> Tensor:
    draws = torch.from_numpy(noise(name, shape))
    if like.is_floating_point():
        return draws.to(like)
    allowed: Tensor = torch.unique(like)
    return allowed[(draws * len(allowed)).long()]


def _front(shape: Shape) -> tuple[slice, ...]:
    return tuple(map(slice, shape))


def _some(outputs: Sequence[Tensor]) -> Tensor:
    values = torch.cat([each.flatten().cpu() for each in outputs])
    return values[torch.from_numpy(noise("some", [len(values)]).argsort(kind="stable")[:VALUES])]
