"""Which of a row's values the parent never read, and which places of the model's tensors meet them.

A flattened window has a new sensor after each step, and readings may come before an embedding. So "last" among the
features is not last among a layer's columns. Those are found by changing the inputs and watching the layer's.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.options import column_key
from skerry.formats.lineage import Added, Names
from skerry.tasks.batchnorm import BatchNorm
from skerry.tasks.lineage.fingerprint import Inputs, Shape, noise
from skerry.tasks.scaling.scaler import channel_axis
from skerry.tasks.tracing.passes import floats_in

MOST_NEW = 64  # sensors that are tried along an axis, where no names say how many are new


def row_shape(names: Names) -> Shape:
    return (names.window, len(names.features)) if names.window else (len(names.features),)


def old_by_names(parents: Names, ours: Names) -> Tensor | None:
    """None unless the task has all of the parent's features, in order. A longer window has its new steps first."""
    old, new = ([*map(column_key, each.features)] for each in (parents, ours))
    if [each for each in new if each in old] != old:
        return None
    is_old = torch.zeros(ours.window or 1, len(new), dtype=torch.bool)
    is_old[-(parents.window or 1) :] = torch.tensor([each in old for each in new])
    return is_old.view(row_shape(ours))


def mean_the_same(old: Names, ours: Names) -> bool:
    """Features may have come or gone, but not both, since one might have been renamed. Outputs keep their places."""
    before, now = ({*map(column_key, each.features)} for each in (old, ours))
    outputs = zip(map(column_key, old.outputs), map(column_key, ours.outputs), strict=False)
    return (before <= now or now <= before) and all(theirs == own for theirs, own in outputs)


def placed_by_names(old: Tensor, names: Names, rows: Tensor, ours: Names) -> Tensor:
    """`rows` with the values of `old` wherever that has the same feature and step. `old` if either was reshaped."""
    if (old.shape[1:], rows.shape[1:]) != (row_shape(names), row_shape(ours)):
        return old
    before, steps = [*map(column_key, names.features)], min(names.window or 1, ours.window or 1)
    ours_by_step, old_by_step = (each.view(len(each), -1, each.shape[-1]) for each in (rows, old))
    for place, key in enumerate(map(column_key, ours.features)):
        if key in before:
            ours_by_step[:, -steps:, place] = old_by_step[:, -steps:, before.index(key)]
    return rows


def old_if_last(shape: Shape) -> Iterator[tuple[int, Tensor]]:
    """Each way in which new sensors could have been put last, with its axis."""
    for axis, size in enumerate(shape):
        for count in range(1, min(size, MOST_NEW + 1)):
            (is_old := torch.ones(shape, dtype=torch.bool)).narrow(axis, size - count, count).fill_(False)
            yield axis, is_old


class Readers:
    """`growth` has the tensors that have grown, and by how much along each axis."""

    def __init__(self, model: nn.Module, growth: Mapping[str, Shape], inputs: Inputs) -> None:
        self._model, self._growth, self._inputs = model, growth, inputs
        self._shapes = {name: each.shape for name, each in model.state_dict().items() if name in growth}
        self._usual = self._seen(inputs)

    def added(self, number: int, is_old: Tensor) -> dict[str, Added]:
        """For the tensors that have grown by just as many places as read only the new values of that input."""
        reads_old, reads_new, found = self.changed(number, is_old), self.changed(number, ~is_old), dict[str, Added]()
        for name in self._usual:
            places = tuple((reads_new[name] & ~reads_old[name]).nonzero()[:, 0].tolist())
            for axis, sizes in enumerate(zip(self._shapes[name], self._growth[name], strict=True)):
                found |= {name: Added(axis, places)} if places and sizes == (len(reads_new[name]), len(places)) else {}
        return found

    def changed(self, number: int, is_moved: Tensor) -> dict[str, Tensor]:
        """For each tensor, the columns of its layer's input that follow these values."""
        given = self._inputs.tensors[number]
        moved = torch.where(is_moved, torch.from_numpy(noise("moved", given.shape)).to(given), given)
        seen = self._seen(self._inputs.with_tensor(number, moved))
        return {name: (seen[name] != usual).any(0) for name, usual in self._usual.items()}

    def are_sensors(self, number: int, axis: int, name: str, added: Added, scales: Sequence[Sequence[float]]) -> bool:
        """Whether the parent's `scales` are alike for all columns that read one place along this axis of a row."""
        shape = self._inputs.tensors[number].shape[1:]
        for place in range(min(shape[axis], MOST_NEW)):
            (is_moved := torch.zeros(shape, dtype=torch.bool)).select(axis, place).fill_(True)
            if (columns := np.delete(self.changed(number, is_moved)[name].numpy(), added.places)).sum() > 1:
                if np.shape(scales) != (2, len(columns)):
                    return False
                means, spreads = np.array(scales)[:, columns]
                if max(np.ptp(means), np.ptp(spreads)) > spreads.min():
                    return False
        return True

    def _seen(self, inputs: Inputs) -> dict[str, Tensor]:
        """The rows and columns of what each tensor's layer is first called with."""
        seen: dict[str, Tensor] = {}

        def note(name: str, module: nn.Module, args: Any, kwargs: Any) -> None:
            if name not in seen and (given := [each for each in floats_in((args, kwargs)) if each.ndim > 1]):
                columns = given[0].movedim(1 if isinstance(module, BatchNorm) else channel_axis(module), -1)
                seen[name] = columns.flatten(0, -2).nan_to_num()

        with ExitStack() as hooks:
            for name in self._growth:
                layer = self._model.get_submodule(name.rpartition(".")[0])
                hooks.enter_context(layer.register_forward_pre_hook(partial(note, name), with_kwargs=True))
            inputs.outputs(self._model)
        return seen
