"""Which rows count towards `least_rows`. A row without a target adds nothing to a sum, and so hides no other."""

import math
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from functools import partial
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.data.batches import IGNORED, Data, for_model, labels_of, row_count
from skerry.data.devices import device_of, ranges_checked, tolerated
from skerry.data.nested import leaves, rows_in, with_leaves
from skerry.data.usable import counted
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

BATCH_ROWS = 16
BESIDE_TOKENS = {"attention_mask", "token_type_ids", "position_ids"}
MOST_SPARSE = 0.05  # the share of the targets that a score may leave out with their columns


def share_that_counts(batch: Any, model: nn.Module | None = None, own_loss: Loss | None = None) -> float:
    """Of its rows: those that `own_loss` may use, or without one those whose labels are not all -100 or NaN."""
    if own_loss is not None and model is not None:
        if (used := _used_rows(own_loss, model, batch)) is not None:
            return min(1.0, used / rows_in(batch))
        if not isinstance(batch, Mapping):  # whose "labels" a model that has its own loss masks as usual
            return 1.0
    return 1.0 if (labels := labels_in(batch)) is None else int(are_known(labels).any(1).sum()) / len(labels)


def labels_in(batch: Any) -> Tensor | None:
    """If it plainly has some for each row, and nothing else in it could be a target."""
    if isinstance(batch, Mapping):
        labels = batch.get("labels") if len(batch.keys() - BESIDE_TOKENS) == 2 else None
    else:
        labels = labels_of(batch) if isinstance(batch, tuple | list) and len(batch) == 2 else None
    if not (isinstance(labels, Tensor) and labels.layout == torch.strided and not labels.is_nested):
        return None
    return labels if labels.numel() and labels.shape[:1] == (rows_in(batch),) else None


def hiding_rows(rows: int, data: Data, model: nn.Module, own_loss: Loss | None, least_rows: int) -> int:
    """A site's usable `rows`, unless so many do not count that too few are left: then those."""
    found = read = 0
    with random_state_kept():
        for count, batch in islice(counted(data, BATCH_ROWS), row_count(data) // BATCH_ROWS + 1):
            found, read = found + round(count * share_that_counts(batch, model, own_loss)), read + count
            if found >= least_rows:
                return rows
    is_seen = found or own_loss is None  # a loss that seems to use no row at all has not been understood
    return max(1, min(rows, found)) if is_seen and found < read else rows


def are_known(targets: Tensor) -> Tensor:
    """With a line for each row."""
    return (targets.isfinite() if targets.is_floating_point() else targets.long() != IGNORED).reshape(len(targets), -1)


def sparse_columns(counts: Sequence[float], least_rows: int) -> tuple[NDArray[np.bool_], float]:
    """Each target has sums of its own, so each needs its own `least_rows`. `counts` are their rows.

    Returns the columns to leave out, and the rows of the sparsest that stays. If that would leave out much, all stay.
    """
    rows = np.asarray(counts, float)
    sparse = (rows < least_rows) & (rows[rows < least_rows].sum() <= MOST_SPARSE * rows.sum())
    return sparse, float(rows[~sparse & (rows > 0)].min(initial=math.inf))


class _Used(NamedTuple):
    outputs: Tensor  # whether each row of each call of the model has a gradient
    rows: int  # how many of those are surely different rows


def _used_rows(loss: Loss, model: nn.Module, batch: Any) -> int | None:
    """None if that cannot be seen, or if it depends on the outputs or on chance, as where hard rows are mined."""
    with tolerated(), modes_kept(model), buffers_kept(model), random_state_kept(), ranges_checked(model):
        tried = partial(_rows_with_gradient, loss, model.eval(), for_model(batch, model))
        if (found := tried(_like_chances)).rows >= rows_in(batch):
            return found.rows
        others = [tried(Tensor.detach)]
        with tolerated():  # a loss may refuse such outputs, and on a GPU that would break the device
            others += [tried(_of_any_size)] if device_of(model).type == "cpu" else []
        are_more = any((each.outputs & ~found.outputs).any() for each in others)
        if found.outputs.equal(tried(_like_chances).outputs) and not are_more:
            return found.rows
    return None


def _like_chances(outputs: Tensor) -> Tensor:
    return torch.empty_like(outputs).uniform_(0.25, 0.75)


def _of_any_size(outputs: Tensor) -> Tensor:
    return torch.empty_like(outputs).uniform_(-9, 9).sinh()


def _rows_with_gradient(loss: Loss, model: nn.Module, batch: Any, make_up: Callable[[Tensor], Tensor]) -> _Used:
    """The loss gets made-up outputs, since a row that the model has just right may have no gradient either."""
    calls, shapes = list[list[Tensor]](), {each.shape[1:] for each in leaves(batch) if isinstance(each, Tensor)}
    begun, inputs = list[None](), dict[int, Any]()

    def made_up(_: nn.Module, arguments: tuple[Any, ...], outputs: Any) -> Any:
        (rows,) = {len(head) for head in leaves(outputs)}
        is_picked = arguments and rows == len(arguments[0]) and arguments[0].shape[1:] in shapes
        if not (is_picked or rows == rows_in(batch)):
            raise LookupError("the outputs do not show their rows")
        calls.append([make_up(head).requires_grad_() for head in leaves(outputs)])
        return with_leaves(outputs, (head.clone() for head in calls[-1]))

    def note_inputs(_: nn.Module, arguments: tuple[Any, ...], named: dict[str, Any]) -> None:
        inputs[len(calls)] = arguments, named

    def within_a_call(*_: object) -> None:
        if len(begun) == len(calls):
            raise LookupError("the loss also runs a part of the model, which may see the other rows")

    def are_used(head: Tensor) -> Tensor:
        return next(slopes).nan_to_num(0).reshape(len(head), head.shape[1:].numel()).ne(0).any(1)

    inner = model.model if isinstance(model, Standardized) else model
    with torch.enable_grad(), torch.compiler.set_stance("force_eager"), inner.register_forward_hook(made_up):
        with ExitStack() as hooks:
            hooks.enter_context(inner.register_forward_pre_hook(lambda *_: begun.append(None)))
            hooks.enter_context(model.register_forward_pre_hook(note_inputs, with_kwargs=True))
            for part in islice(inner.modules(), 1, None):
                hooks.enter_context(part.register_forward_pre_hook(within_a_call))
            value = loss(model, batch)
        if not value.requires_grad:  # as for a batch without any target
            return _Used(torch.zeros(0, dtype=torch.bool), 0)
        slopes = iter(torch.autograd.grad(value, [*leaves(calls)], materialize_grads=True))
    used = [torch.stack([*map(are_used, heads)]).any(0) for heads in calls]
    return _Used(torch.cat(used), _different_rows(batch, inputs, used))


def _different_rows(batch: Any, inputs: Mapping[int, Any], used: Sequence[Tensor]) -> int:
    """Calls may get the same rows again, perhaps noised. So only unchanged rows add up, or a batch dealt out."""
    if sum(map(len, used)) == rows_in(batch):
        return sum(int(each.sum()) for each in used)
    places = set[int]()
    for call, given in inputs.items() if len(used) > 1 else ():
        rows = next((each for each in leaves(given) if isinstance(each, Tensor)), torch.empty(0))
        for part in leaves(batch) if rows.shape[:1] == used[call].shape else ():
            if isinstance(part, Tensor) and part.shape == (rows_in(batch), *rows.shape[1:]):
                same = (rows[used[call], None] == part).unsqueeze(-1).flatten(2).all(2)
                places.update(same.int().argmax(1)[same.any(1)].tolist())
    views = (math.ceil(len(each) / rows_in(batch)) or 1 for each in used)  # several may be stacked in one call
    return max(len(places), *(math.ceil(int(each.sum()) / count) for each, count in zip(used, views, strict=True)))
