"""Which of a row's values the parent never read, and which places of the model's tensors meet them.

A flattened window has a new sensor after each step, and readings may come before an embedding. So "last" among the
features is not last among a layer's columns. Those are found by changing the inputs and watching the layer's.
"""

from collections.abc import Iterable, Mapping
from contextlib import ExitStack
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.options import column_key
from skerry.formats.lineage import Added, Names
from skerry.tasks.batchnorm import BatchNorm
from skerry.tasks.lineage.fingerprint import Inputs, Shape, noise
from skerry.tasks.scaling.scaler import channel_axis
from skerry.tasks.tracing.passes import floats_in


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


def placed_by_names(old: Tensor, names: Names, ours: Names) -> Tensor:
    """Old rows with our features and steps, and NaN for the new ones. `old` itself if it is not as `names` say."""
    is_same = (names.features, names.window) == (ours.features, ours.window)
    if is_same or not ours.features or old.shape[1:] != row_shape(names):
        return old
    before, steps = [*map(column_key, names.features)], min(names.window or 1, ours.window or 1)
    rows = torch.full((len(old), ours.window or 1, len(ours.features)), torch.nan)
    for place, key in enumerate(map(column_key, ours.features)):
        if key in before:
            rows[:, -steps:, place] = old.view(len(old), -1, len(before))[:, -steps:, before.index(key)]
    return rows.view(len(old), *row_shape(ours))


def added_places(model: nn.Module, growth: Mapping[str, Shape], inputs: Inputs, is_old: Tensor) -> dict[str, Added]:
    """For the tensors that have grown by just as many places as read only the new values of the first input."""
    given, tensors, found = inputs.tensors[0], model.state_dict(), dict[str, Added]()
    moves = torch.from_numpy(noise("moved", given.shape)).to(given)
    usual, old_moved, new_moved = (
        _columns(model, growth, inputs.with_tensor(0, each))
        for each in (given, moves.where(is_old, given), given.where(is_old, moves))
    )
    for name, columns in usual.items():
        is_new = (new_moved[name] != columns).any(0) & (old_moved[name] == columns).all(0)
        places = tuple(is_new.nonzero()[:, 0].tolist())
        for axis, sizes in enumerate(zip(tensors[name].shape, growth[name], strict=True)):
            found |= {name: Added(axis, places)} if places and sizes == (len(is_new), len(places)) else {}
    return found


def _columns(model: nn.Module, tensors: Iterable[str], inputs: Inputs) -> dict[str, Tensor]:
    """The rows and columns of what each tensor's layer is first called with."""
    seen: dict[str, Tensor] = {}

    def note(name: str, module: nn.Module, args: Any, kwargs: Any) -> None:
        if name not in seen and (given := [each for each in floats_in((args, kwargs)) if each.ndim > 1]):
            columns = given[0].movedim(1 if isinstance(module, BatchNorm) else channel_axis(module), -1)
            seen[name] = columns.flatten(0, -2).nan_to_num()

    with ExitStack() as hooks:
        for name in tensors:
            layer = model.get_submodule(name.rpartition(".")[0])
            hooks.enter_context(layer.register_forward_pre_hook(partial(note, name), with_kwargs=True))
        inputs.outputs(model)
    return seen
