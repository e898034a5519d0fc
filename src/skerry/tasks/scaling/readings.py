"""The columns of a site's batches, which is how a user knows its readings. It knows nothing of the model."""

from collections.abc import Container, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor

from skerry.data import agreement, nested
from skerry.tasks.scaling.meter import MOST_COLUMNS, Meter
from skerry.tasks.scaling.moments import Moments

MOST_CODES = 16  # columns of them that are measured


class Columns(Meter):
    """Of one tensor of the batches: the last axes that have had the same size in all of them."""

    def __init__(self, shape: torch.Size, *, of_features: bool = False) -> None:
        """`shape` is that of a row."""
        self.shape = next(shape[axis:] for axis in range(len(shape) + 1) if shape[axis:].numel() <= MOST_COLUMNS)
        super().__init__(self.shape.numel(), of_features=of_features)
        self.had_far = np.zeros(self.size, bool)  # since this program started, also once it had stopped measuring

    def fitted(self, shape: torch.Size) -> "Columns":
        tails = (self.shape[axis:] for axis in range(len(self.shape) + 1))
        shared = next(tail for tail in tails if shape[len(shape) - len(tail) :] == tail)
        return self if shared == self.shape else Columns(shared, of_features=self.of_features)


class Readings:
    """`columns` has the tensors of floats, by their places from a batch's end. They grow while it is `measuring`."""

    def __init__(self, batches: Iterable[Any] = (), *, has_real_targets: bool = False) -> None:
        self.columns: dict[int, Columns] = {}
        self.codes = Moments.none(0)  # of the inputs that are no floats, such as a machine's type
        self.has_real_targets = has_real_targets  # `target_range` vouches for the far ones
        self.has_logits = False  # the task predicts classes or flags, so no layer has targets to be scaled by
        self.measuring = False
        self.keeps_classes = False  # the model holds on to its parent's, so it must go on reading as that did
        self.is_far = False  # the last batch that it saw has a far value
        for batch in batches:
            self._measure(batch)

    def _measure(self, batch: Any) -> None:
        for place, values in floats_by_place(batch).items():
            shape = values.shape[1:]
            columns = self.columns.get(place) or Columns(shape, of_features=place != -1)
            columns = self.columns[place] = columns.fitted(shape)
            columns.add(values.reshape(-1, columns.size))
        if codes := _codes_in(batch):
            found = Moments.of(torch.cat(codes, 1)[:, :MOST_CODES])
            self.codes = self.codes.pooled(found) if len(self.codes.mass) == len(found.mass) else found

    def see(self, batch: Any) -> bool:
        """Returns whether it has a far value. Targets that the user has vouched for do not count."""
        if self.measuring:
            self._measure(batch)
        self.is_far = False
        for place, values in floats_by_place(batch).items():
            columns, is_real = self.columns.get(place), self.has_real_targets and place == -1
            if columns and columns.fitted(values.shape[1:]) is columns and not is_real:
                columns.had_far |= (far := columns.far_in(values.reshape(-1, columns.size)))
                self.is_far |= bool(far.any())
        return self.is_far

    def state_dict(self) -> dict[int, Any]:
        return {place: [list(each.shape), each.state_dict()] for place, each in self.columns.items()}

    def load_state_dict(self, state: dict[int, Any]) -> None:
        self.columns = {
            place: Columns(torch.Size(shape), of_features=place != -1) for place, (shape, _) in state.items()
        }
        for place, columns in self.columns.items():
            columns.load_state_dict(state[place][1])

    def name(self, place: int, column: int, read: Container[int] = ()) -> str:
        """First layers `read` so many features."""
        shape = self.columns[place].shape if place in self.columns else torch.Size()
        width = shape[-1] if shape else 1
        if place == -1 and len(self.columns) > 1:
            return "the target" if width == 1 else f"target {column % width}"
        if axes := [axis for axis, length in enumerate(shape) if length in read]:  # a convolution's steps come last
            width, column = shape[axes[-1]], column // shape[axes[-1] + 1 :].numel()
        names = next((each.columns for each in agreement.reads.values() if len(each.columns) == width), None)
        return f"the feature {names[column % width]}" if names else f"feature {column % width}"


def tensors_by_place(batch: Any) -> dict[int, Tensor]:
    """The last one has the place -1."""
    tensors = [leaf for leaf in nested.leaves(batch) if isinstance(leaf, Tensor)]
    return dict(enumerate(tensors, -len(tensors)))


def floats_by_place(batch: Any) -> dict[int, Tensor]:
    dense = ((place, each) for place, each in tensors_by_place(batch).items() if each.layout == torch.strided)
    return {place: each for place, each in dense if each.is_floating_point() and each.ndim and each.numel()}


def _codes_in(batch: Any) -> list[Tensor]:
    """The narrowest first. A wide tensor may be a text, so only the mean of each row is taken."""
    *inputs, last = tensors_by_place(batch).values() or [torch.empty(())]
    dense = (each for each in inputs if each.layout == torch.strided and not (each.is_nested or last.is_nested))
    whole = (each for each in dense if not (each.is_floating_point() or each.is_complex()) and each.numel())
    by_row = [each.reshape(len(each), -1) for each in whole if each.ndim and each.shape[:1] == last.shape[:1]]
    numbers = (each.cpu().double() for each in sorted(by_row, key=Tensor.numel))
    return [each if each.shape[1] <= MOST_CODES else each.mean(1, keepdim=True) for each in numbers]


def with_tensors(batch: Any, others: dict[int, Tensor]) -> Any:
    """The batch with those tensors in their places."""
    tensors = iter((tensors_by_place(batch) | others).values())
    return nested.with_leaves(batch, (next(tensors) if isinstance(x, Tensor) else x for x in nested.leaves(batch)))
